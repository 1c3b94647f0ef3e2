//! Reading what a certificate says. Whether to believe it is decided by TLS.

use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::OffsetDateTime;

/// What Tutti needs to know of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// The one name that a worker with this certificate may go by. `None` in a coordinator's certificate.
    pub worker: Option<String>,
    /// When it stops working. Unless it is a joined worker's, that is when its authority expires, so it also tells one
    /// authority from the next.
    pub expires: OffsetDateTime,
    /// The subject's organizational unit. In a joined worker's certificate, that is the id of its token.
    pub(crate) unit: Option<String>,
    pub(crate) public_key: Vec<u8>,
    pub(super) der: CertificateDer<'static>,
}

impl Certificate {
    pub(crate) fn parse(der: &[u8]) -> Result<Self, String> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).map_err(|error| error.to_string())?;
        let is_for_role = parsed.subject_alternative_name().map_err(|error| error.to_string())?.is_some();
        let common_name = parsed.subject().iter_common_name().next().and_then(|name| name.as_str().ok());
        let unit = parsed.subject().iter_organizational_unit().next().and_then(|unit| unit.as_str().ok());
        Ok(Certificate {
            worker: if is_for_role { None } else { Some(common_name.ok_or("it names nobody")?.to_owned()) },
            expires: parsed.validity().not_after.to_datetime(),
            unit: unit.map(String::from),
            public_key: parsed.public_key().subject_public_key.data.to_vec(),
            der: der.to_vec().into(),
        })
    }

    /// The certificates in a PEM file, in order. There is at least one.
    pub(super) fn parse_all(pem: &str) -> Result<Vec<Self>, String> {
        let parse = |der: Result<CertificateDer, _>| Self::parse(&der.map_err(|error| format!("{error}"))?);
        let all: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).map(parse).collect::<Result<_, _>>()?;
        if all.is_empty() { Err("it holds no certificate".into()) } else { Ok(all) }
    }

    pub(super) fn is_for(&self, key: &KeyPair) -> bool {
        self.public_key == key.der_bytes()
    }
}
