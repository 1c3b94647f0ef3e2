//! Mutual TLS: each end shows a certificate, and trusts one authority, or two while it is being replaced.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};

/// Every certificate is valid from 1 January 1975, which is this long after the Unix epoch.
const VALID_FROM: Duration = Duration::from_hours((5 * 365 + 1) * 24);

/// A node's certificate and key, and the authorities that it trusts.
pub struct Identity {
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
}

impl Identity {
    /// An identity that shows `certificate`, and trusts only those that one of `authorities` has signed.
    pub fn from_pem(authorities: &str, certificate: &str, key: &str) -> Result<Self, rustls::Error> {
        Ok(Identity { roots: roots(authorities)?.into(), certificate: decode(certificate)?, key: decode(key)? })
    }

    /// The settings for the end that dials.
    pub fn client_config(&self) -> Result<ClientConfig, rustls::Error> {
        ClientConfig::builder_with_details(provider(), Arc::new(Clock))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.roots.clone())
            .with_client_auth_cert(vec![self.certificate.clone()], self.key.clone_key())
    }

    /// The same, where the other end shows a client's certificate too, which names no host.
    pub fn client_config_for_equals(&self) -> Result<ClientConfig, rustls::Error> {
        let mut config = self.client_config()?;
        config.dangerous().set_certificate_verifier(Arc::new(AsClient(self.client_verifier()?)));
        Ok(config)
    }

    fn client_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, rustls::Error> {
        WebPkiClientVerifier::builder_with_provider(self.roots.clone(), provider())
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))
    }

    /// The settings for the end that accepts. It turns away a caller with no certificate.
    pub fn server_config(&self) -> Result<ServerConfig, rustls::Error> {
        let verifier = self.client_verifier()?;
        ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![self.certificate.clone()], self.key.clone_key())
    }

    /// The settings for an end that accepts callers with no certificate.
    pub(crate) fn server_config_for_anyone(&self) -> Result<ServerConfig, rustls::Error> {
        server_config_for_anyone(self.certificate.clone(), self.key.clone_key())
    }

    /// The same certificate and key, with other authorities to trust.
    pub(crate) fn trusting_only(&self, authorities: &str) -> Result<Self, rustls::Error> {
        Ok(Identity {
            roots: roots(authorities)?.into(),
            certificate: self.certificate.clone(),
            key: self.key.clone_key(),
        })
    }
}

/// Holds a server's certificate to the rules for a client's.
#[derive(Debug)]
struct AsClient(Arc<dyn ClientCertVerifier>);

impl ServerCertVerifier for AsClient {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.0.verify_client_cert(certificate, intermediates, now).map(|_| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

/// The settings for a server whose callers show no certificate.
pub(crate) fn public_server_config(certificate: &str, key: &str) -> Result<ServerConfig, rustls::Error> {
    server_config_for_anyone(decode(certificate)?, decode(key)?)
}

fn server_config_for_anyone(
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, rustls::Error> {
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate], key)
}

/// The settings for a caller that has no certificate yet, and trusts only those that one of `authorities` has signed.
pub(crate) fn anonymous_client_config(authorities: &str) -> Result<ClientConfig, rustls::Error> {
    decode::<CertificateDer>(authorities)?; // A file with none is damaged.
    Ok(ClientConfig::builder_with_details(provider(), Arc::new(Clock))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots(authorities)?)
        .with_no_client_auth())
}

/// Whether one of `authorities` has signed a coordinator's certificate, as a handshake at that time would find.
pub(crate) fn is_signed_by(
    authorities: &str,
    certificate: &CertificateDer,
    at: UnixTime,
) -> Result<bool, rustls::Error> {
    decode::<CertificateDer>(authorities)?; // A file with none is damaged.
    let (roots, certificate) = (roots(authorities)?, ParsedCertificate::try_from(certificate)?);
    let algorithms = provider().signature_verification_algorithms.all;
    Ok(verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &[], at, algorithms).is_ok())
}

/// The time by which a certificate is judged when the clock says `now`. A clock that was never set says 1970.
pub(crate) fn judged_at(now: SystemTime) -> UnixTime {
    UnixTime::since_unix_epoch(now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().max(VALID_FROM))
}

#[derive(Debug)]
struct Clock;

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(judged_at(SystemTime::now()))
    }
}

fn roots(authorities: &str) -> Result<RootCertStore, rustls::Error> {
    let mut roots = RootCertStore::empty();
    for authority in CertificateDer::pem_slice_iter(authorities.as_bytes()) {
        roots.add(authority.map_err(malformed)?)?;
    }
    Ok(roots)
}

fn decode<T: PemObject>(text: &str) -> Result<T, rustls::Error> {
    T::from_pem_slice(text.as_bytes()).map_err(malformed)
}

#[expect(clippy::needless_pass_by_value, reason = "it is given to map_err")]
fn malformed(error: pem::Error) -> rustls::Error {
    rustls::Error::General(format!("a certificate or key is missing or malformed: {error}"))
}

#[allow(deprecated, reason = "a post-quantum key share alone would take a third of the budget for a reconnection")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
