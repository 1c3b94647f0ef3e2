//! A cluster's credentials. The operator keeps the whole folder, and copies parts of it to the machines.
//!
//! ```text
//! authority/     nodes.key                                    for the operator alone
//! workers/       NAME.pem                                     for that one worker, as worker/own.pem
//! worker/        ca.pem                                       for every worker
//! coordinator/   ca.pem cert.pem key.pem api-ca.key tokens    for coordinators
//!                join-tokens                                  for coordinators, once there is a join token
//! ledger/        ca.pem cert.pem key.pem                      for coordinators and the ledger's members
//!                ca.key                                       for the operator alone
//! api-ca.pem                                                  for coordinators, and for clients that use TLS
//! token                                                       the operator's own token for the API
//! ```

mod authority;
mod certificate;
mod creation;
mod error;
mod files;
mod join_authority;
mod join_tokens;
pub mod rotation;
mod tokens;
pub mod workers;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::ExtendedKeyUsagePurpose;
use rustls::ServerConfig;

pub(crate) use self::authority::COORDINATOR_NAME;
pub use self::authority::{Authority, Issued, Signer};
pub use self::certificate::Certificate;
pub use self::creation::{Created, create};
pub use self::error::Error;
use self::files::read_text;
pub use self::files::{lock, write_private};
pub(crate) use self::join_authority::{JOINED_LIFETIME, JoinAuthority, PublicKey};
pub use self::join_tokens::{JoinToken, JoinTokens};
pub use self::tokens::{Grant, TokenRole, Tokens, admin_token};
pub use crate::tls::Identity;

/// A coordinator's identity, from the credentials in `dir`.
pub fn coordinator(dir: &Path) -> Result<Identity, Error> {
    identity_in(dir.join("coordinator"))
}

/// The identity of the ledger's mirrors, members and commands, from the credentials in `dir`.
pub fn ledger(dir: &Path) -> Result<Identity, Error> {
    identity_in(dir.join("ledger"))
}

fn identity_in(path: PathBuf) -> Result<Identity, Error> {
    let read = |file| read_text(&path.join(file));
    let identity = Identity::from_pem(&read("ca.pem")?, &read("cert.pem")?, &read("key.pem")?);
    identity.map_err(|error| Error::Read { path, reason: error.to_string() })
}

/// The certificate that a coordinator with the credentials in `dir` shows.
pub fn coordinator_certificate(dir: &Path) -> Result<Certificate, Error> {
    Ok(files::read(&dir.join("coordinator/cert.pem"), Certificate::parse_all)?.swap_remove(0))
}

/// TLS for the API, with a new certificate for these host names and addresses.
pub fn api_tls(dir: &Path, names: Vec<String>) -> Result<Arc<ServerConfig>, Error> {
    let issued = Authority::Api.signer(dir)?.certify_hosts(names, vec![ExtendedKeyUsagePurpose::ServerAuth])?;
    Ok(Arc::new(crate::tls::public_server_config(&issued.certificate, &issued.key)?))
}
