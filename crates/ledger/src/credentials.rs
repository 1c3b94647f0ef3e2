//! The ledger's credentials. They have an authority of their own, so that a worker's certificate opens nothing here.
//!
//! ```text
//! ledger/ca.pem cert.pem key.pem    for coordinators and members
//! ledger/ca.key                     for members only
//! ```
//!
//! etcd checks its peers' host names, which are not known when the credentials are made. So each member holds the
//! authority's key, and certifies its own host when it starts.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rcgen::{ExtendedKeyUsagePurpose, Issuer, KeyPair};
use tutti_net::certificates::{self, authority};

/// The name in every member's certificate, by which clients know it.
pub const MEMBER_NAME: &str = "ledger.tutti";
const AUTHORITY: &str = "Tutti ledger";

/// Why credentials could not be made or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot write {path}: {source}")]
    Write { path: PathBuf, source: io::Error },
    #[error("cannot read {path}: {source}; copy it from the credentials that `tutti setup` made")]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot make a certificate for the ledger: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("cannot use the ledger's credentials: {0:?}; copy them again from those that `tutti setup` made")]
    Tls(#[from] tonic::transport::Error),
}

/// Makes the ledger's credentials in `dir`/ledger.
pub fn create(dir: &Path) -> Result<(), Error> {
    let key = KeyPair::generate()?;
    let authority_pem = authority(AUTHORITY).self_signed(&key)?.pem();
    write(&dir.join("ledger/ca.key"), &key.serialize_pem())?;
    let client = certify(authority_pem, key, Vec::new(), vec![ExtendedKeyUsagePurpose::ClientAuth])?;
    client.save(&dir.join("ledger"))
}

/// A certificate, its key, and the authority to trust, all as PEM.
#[derive(Clone)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Identity {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Identity {
    /// A client's identity, from the credentials in `dir`.
    pub fn load(dir: &Path) -> Result<Self, Error> {
        Ok(Self { authority: read(dir, "ca.pem")?, certificate: read(dir, "cert.pem")?, key: read(dir, "key.pem")? })
    }

    /// A new identity for the member on `host`, from the credentials in `dir`.
    pub fn for_member(dir: &Path, host: &str) -> Result<Self, Error> {
        let purposes = vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        let names = vec![MEMBER_NAME.into(), host.into()];
        certify(read(dir, "ca.pem")?, KeyPair::from_pem(&read(dir, "ca.key")?)?, names, purposes)
    }

    /// Writes ca.pem, cert.pem and key.pem in `folder`, for their owner alone.
    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        write(&folder.join("ca.pem"), &self.authority)?;
        write(&folder.join("cert.pem"), &self.certificate)?;
        write(&folder.join("key.pem"), &self.key)
    }
}

fn certify(
    authority_pem: String,
    authority_key: KeyPair,
    names: Vec<String>,
    purposes: Vec<ExtendedKeyUsagePurpose>,
) -> Result<Identity, Error> {
    let params = certificates::node(names, purposes)?;
    let key = KeyPair::generate()?;
    let certificate = params.signed_by(&key, &Issuer::new(authority(AUTHORITY), authority_key))?.pem();
    Ok(Identity { authority: authority_pem, certificate, key: key.serialize_pem() })
}

fn read(dir: &Path, name: &str) -> Result<String, Error> {
    let path = dir.join("ledger").join(name);
    fs::read_to_string(&path).map_err(|source| Error::Read { path, source })
}

fn write(path: &Path, text: &str) -> Result<(), Error> {
    certificates::write_private(path, text).map_err(|source| Error::Write { path: path.into(), source })
}
