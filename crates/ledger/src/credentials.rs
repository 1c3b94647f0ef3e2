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
use std::sync::Arc;
use std::{fs, io};

use rcgen::ExtendedKeyUsagePurpose;
use tokio_rustls::TlsConnector;
pub use tutti_net::credentials::create;
use tutti_net::credentials::{Authority, Issued, write_private};

/// The name in every member's certificate, by which clients know it.
pub const MEMBER_NAME: &str = "ledger.tutti";

/// Why credentials could not be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot read {path}: {source}; copy it from the credentials that `tutti setup` made")]
    Read { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Certificate(#[from] tutti_net::credentials::Error),
    #[error("cannot use the ledger's credentials: {0:?}; copy them again from those that `tutti setup` made")]
    Tls(#[from] tonic::transport::Error),
    #[error("cannot use the ledger's credentials: {0}; copy them again from those that `tutti setup` made")]
    Unusable(#[from] tokio_rustls::rustls::Error),
}

/// A certificate, its key, and the authorities to trust, all as PEM.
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
        Self::load_saved(&dir.join("ledger"))
    }

    /// The identity that [`Identity::save`] wrote in `folder`.
    pub fn load_saved(folder: &Path) -> Result<Self, Error> {
        let read = |name| read(folder.join(name));
        Ok(Self { authority: read("ca.pem")?, certificate: read("cert.pem")?, key: read("key.pem")? })
    }

    /// A new identity for the member that is known as `hosts`, from the credentials in `dir`.
    pub fn for_member(dir: &Path, hosts: &[&str]) -> Result<Self, Error> {
        let purposes = vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        let names = [MEMBER_NAME].iter().chain(hosts).map(|&name| name.into()).collect();
        let Issued { certificate, key } = Authority::Ledger.signer(dir)?.certify_hosts(names, purposes)?;
        Ok(Self { authority: read(dir.join("ledger/ca.pem"))?, certificate, key })
    }

    /// What dials a guard, and offers it these protocols.
    pub fn connector(&self, protocols: Vec<Vec<u8>>) -> Result<TlsConnector, Error> {
        let mut config = self.parse()?.client_config()?;
        config.alpn_protocols = protocols;
        Ok(Arc::new(config).into())
    }

    /// The same identity, decoded.
    pub fn parse(&self) -> Result<tutti_net::credentials::Identity, Error> {
        Ok(tutti_net::credentials::Identity::from_pem(&self.authority, &self.certificate, &self.key)?)
    }

    /// Writes ca.pem, cert.pem and key.pem in `folder`, for their owner alone.
    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        write_private(&folder.join("ca.pem"), &self.authority)?;
        write_private(&folder.join("cert.pem"), &self.certificate)?;
        Ok(write_private(&folder.join("key.pem"), &self.key)?)
    }
}

fn read(path: PathBuf) -> Result<String, Error> {
    fs::read_to_string(&path).map_err(|source| Error::Read { path, source })
}
