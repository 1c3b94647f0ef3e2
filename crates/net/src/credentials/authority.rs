//! A cluster's three certificate authorities, and signing with them.
//!
//! Every certificate expires together with its authority, so an authority's date is the only one to watch.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use time::OffsetDateTime;

use super::certificate::Certificate;
use super::error::Error;
use super::files::{read, write_private};

/// The name in the coordinators' certificate. It is no host's, so that it can be made before the hosts are known.
pub(crate) const COORDINATOR_NAME: &str = "coordinator.tutti";

/// Each kind of link has an authority of its own, so that a certificate for one opens no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Authority {
    /// Signs for workers and coordinators. Only the operator has its key.
    Nodes,
    /// Signs for the API's host names. Each coordinator has its key, and certifies its own names when it starts.
    Api,
    /// Signs the one certificate of the ledger's mirrors, members and commands. Only the operator needs its key.
    Ledger,
}

/// A certificate and its private key, as PEM.
#[derive(Clone)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Issued {
    pub certificate: String,
    pub key: String,
}

/// An authority whose key is at hand.
pub struct Signer {
    issuer: Issuer<'static, KeyPair>,
    pub(super) expires: OffsetDateTime,
}

impl Authority {
    /// All three.
    pub const ALL: [Authority; 3] = [Authority::Nodes, Authority::Api, Authority::Ledger];

    /// A word for it, in file names and metrics.
    pub fn label(self) -> &'static str {
        match self {
            Authority::Nodes => "nodes",
            Authority::Api => "api",
            Authority::Ledger => "ledger",
        }
    }

    /// When each of the certificates that are trusted for this authority expires. There are two during a rotation,
    /// and the new one is the last.
    pub fn expiries(self, dir: &Path) -> Result<Vec<OffsetDateTime>, Error> {
        Ok(self.trusted(dir)?.iter().map(|certificate| certificate.expires).collect())
    }

    /// Reads the key that this authority signs with now.
    pub fn signer(self, dir: &Path) -> Result<Signer, Error> {
        let trusted = self.trusted(dir)?;
        let path = dir.join(self.key_file());
        let key = read(&path, KeyPair::from_pem)?;
        let Some(own) = trusted.iter().find(|certificate| certificate.is_for(&key)) else {
            return Err(Error::Read { path, reason: format!("it is not the key of {}", self.trust_files()[0]) });
        };
        Ok(Signer { expires: own.expires, issuer: Issuer::new(self.params(), key) })
    }

    /// A new self-signed certificate, which may sign for nodes but not for other authorities.
    pub(super) fn generate(self, expires: OffsetDateTime) -> Result<Issued, Error> {
        let key = new_key()?;
        let mut params = self.params();
        params.not_after = expires;
        Ok(Issued { certificate: params.self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    pub(super) fn trusted(self, dir: &Path) -> Result<Vec<Certificate>, Error> {
        read(&dir.join(self.trust_files()[0]), Certificate::parse_all)
    }

    /// The files that say which certificates of this authority to trust. They are copies of each other.
    pub(super) fn trust_files(self) -> &'static [&'static str] {
        match self {
            Authority::Nodes => &["coordinator/ca.pem", "worker/ca.pem"],
            Authority::Api => &["api-ca.pem"],
            Authority::Ledger => &["ledger/ca.pem"],
        }
    }

    pub(super) fn key_file(self) -> &'static str {
        match self {
            Authority::Nodes => "authority/nodes.key",
            Authority::Api => "coordinator/api-ca.key",
            Authority::Ledger => "ledger/ca.key",
        }
    }

    fn params(self) -> CertificateParams {
        let name = match self {
            Authority::Nodes => "Tutti nodes",
            Authority::Api => "Tutti API",
            Authority::Ledger => "Tutti ledger",
        };
        authority_params(name)
    }
}

/// A new key on P-256. The library's default is P-384, which costs each end of a handshake milliseconds, and a burst of uploads
/// brings hundreds of handshakes: journal/many-queues.md. Older keys on that curve still work.
pub(super) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// What an authority's own certificate says.
pub(super) fn authority_params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// What a worker's certificate says. The worker sends it on each connection, and that counts against its byte budget,
/// so it has a short serial number and no extension that can be left out.
pub(super) fn worker_params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    params.serial_number = Some((rand::random::<u64>() >> 1).into());
    params
}

impl Signer {
    /// A new key, certified for these host names and addresses.
    pub fn certify_hosts(&self, names: Vec<String>, purposes: Vec<ExtendedKeyUsagePurpose>) -> Result<Issued, Error> {
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, "Tutti");
        params.extended_key_usages = purposes;
        params.use_authority_key_identifier_extension = true;
        self.sign(params)
    }

    /// A new key, certified for one worker.
    pub(super) fn certify_worker(&self, name: &str) -> Result<Issued, Error> {
        self.sign(worker_params(name))
    }

    fn sign(&self, mut params: CertificateParams) -> Result<Issued, Error> {
        params.not_after = self.expires;
        let key = new_key()?;
        Ok(Issued { certificate: params.signed_by(&key, &self.issuer)?.pem(), key: key.serialize_pem() })
    }
}

impl Issued {
    /// Writes cert.pem and key.pem in `folder`.
    pub(super) fn save_in(&self, folder: &Path) -> Result<(), Error> {
        write_private(&folder.join("key.pem"), &self.key)?;
        write_private(&folder.join("cert.pem"), &self.certificate)
    }

    /// Writes both in one file, so that they are replaced together.
    pub(super) fn save_as(&self, file: &Path) -> Result<(), Error> {
        write_private(file, &format!("{}{}", self.certificate, self.key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_keys_are_on_the_quick_curve_even_under_an_older_authority() {
        let expires = OffsetDateTime::now_utc();
        let older = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
        let signer = Signer { expires, issuer: Issuer::new(Authority::Nodes.params(), older) };
        for issued in [Authority::Nodes.generate(expires), signer.certify_worker("w")] {
            assert_eq!(KeyPair::from_pem(&issued.unwrap().key).unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
        }
    }
}
