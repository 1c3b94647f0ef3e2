//! A cluster's credentials, made once and copied to its machines.
//!
//! ```text
//! worker/        ca.pem cert.pem key.pem               for each worker
//! coordinator/   ca.pem cert.pem key.pem api-ca.key    for each coordinator
//!                tokens
//! token                                                for the operator
//! api-ca.pem                                           for clients, when the API serves TLS
//! ```
//!
//! Certificates name a role, so that they can be made before the hosts are known. The key of the nodes' authority is
//! never written. The API has an authority of its own, with which a coordinator certifies its host's names at start.

mod tokens;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use rcgen::{ExtendedKeyUsagePurpose, Issuer, KeyPair};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName};

pub use self::tokens::{Grant, TokenRole, Tokens, admin_token};
use crate::certificates::{self, authority};
pub use crate::tls::Identity;
use crate::tls::provider;

const NAME_BYTES_MAX: usize = 128;
const API_AUTHORITY: &str = "Tutti API";

/// Why credentials could not be made or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot write {path}: {source}")]
    Write { path: PathBuf, source: io::Error },
    #[error("cannot use {path}: {reason}; copy it again from the credentials that `tutti setup` made")]
    Read { path: PathBuf, reason: String },
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("cannot set up TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("{0}")]
    Refused(String),
}

/// Makes a cluster's credentials in `dir`. The token is written last, so a folder with a token is complete.
pub fn create(dir: &Path) -> Result<(), Error> {
    let (ca, issuer) = new_authority("Tutti nodes")?;
    for role in [Role::Worker, Role::Coordinator] {
        let (certificate, key) = certify(&issuer, vec![role.dns_name().to_owned()], role.purposes())?;
        let dir = dir.join(role.folder());
        write(&dir.join("ca.pem"), &ca)?;
        write(&dir.join("cert.pem"), &certificate.pem())?;
        write(&dir.join("key.pem"), &key.serialize_pem())?;
    }
    let (api_ca, api_issuer) = new_authority(API_AUTHORITY)?;
    write(&dir.join("api-ca.pem"), &api_ca)?;
    write(&dir.join("coordinator/api-ca.key"), &api_issuer.key().serialize_pem())?;
    tokens::create(dir)
}

/// Names become file names, and go into logs.
fn check_name(name: &str) -> Result<(), Error> {
    let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
    if is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()) {
        return Ok(());
    }
    Err(Error::Refused(format!(
        "{name:?} cannot be a name: use 1 to {NAME_BYTES_MAX} letters, digits, dots, dashes or underscores"
    )))
}

/// TLS for the API, with a new certificate for these host names and addresses.
pub fn api_tls(dir: &Path, names: Vec<String>) -> Result<Arc<ServerConfig>, Error> {
    let issuer = Issuer::new(authority(API_AUTHORITY), read(&dir.join("coordinator/api-ca.key"), KeyPair::from_pem)?);
    let (certificate, key) = certify(&issuer, names, vec![ExtendedKeyUsagePurpose::ServerAuth])?;
    let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    let config = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(Arc::new(config.with_no_client_auth().with_single_cert(vec![certificate.into()], key)?))
}

/// What a node is allowed to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May only dial coordinators.
    Worker,
    /// May accept workers, and forward requests to other coordinators.
    Coordinator,
}

impl Role {
    fn folder(self) -> &'static str {
        match self {
            Role::Worker => "worker",
            Role::Coordinator => "coordinator",
        }
    }

    fn dns_name(self) -> &'static str {
        match self {
            Role::Worker => "worker.tutti",
            Role::Coordinator => "coordinator.tutti",
        }
    }

    pub(crate) fn server_name(self) -> ServerName<'static> {
        self.dns_name().try_into().expect("a role's name is a DNS name")
    }

    fn purposes(self) -> Vec<ExtendedKeyUsagePurpose> {
        match self {
            Role::Worker => vec![ExtendedKeyUsagePurpose::ClientAuth],
            Role::Coordinator => vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth],
        }
    }
}

impl Identity {
    /// Reads one role's part of the credentials in `dir`.
    pub fn load(dir: &Path, role: Role) -> Result<Self, Error> {
        let dir = dir.join(role.folder());
        let authority = read_pem(&dir.join("ca.pem"))?;
        Ok(Identity::new(authority, read_pem(&dir.join("cert.pem"))?, read_pem(&dir.join("key.pem"))?)?)
    }
}

fn new_authority(name: &str) -> Result<(String, Issuer<'static, KeyPair>), Error> {
    let (params, key) = (authority(name), KeyPair::generate()?);
    Ok((params.self_signed(&key)?.pem(), Issuer::new(params, key)))
}

fn certify(
    issuer: &Issuer<'_, KeyPair>,
    names: Vec<String>,
    purposes: Vec<ExtendedKeyUsagePurpose>,
) -> Result<(rcgen::Certificate, KeyPair), Error> {
    let mut params = certificates::node(names, purposes)?;
    params.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    Ok((params.signed_by(&key, issuer)?, key))
}

fn write(path: &Path, text: &str) -> Result<(), Error> {
    certificates::write_private(path, text).map_err(|source| Error::Write { path: path.into(), source })
}

fn read<T, E: ToString>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T, Error> {
    let text = fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| parse(&text).map_err(|error| error.to_string()))
        .map_err(|reason| Error::Read { path: path.into(), reason })
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, Error> {
    read(path, |text| T::from_pem_slice(text.as_bytes()))
}
