//! Workers' certificates. Each names one worker, and a coordinator accepts no other name from its holder.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustls::ClientConfig;
use tutti_files::{entries, exists};

use super::authority::Authority;
use super::certificate::Certificate;
use super::error::Error;
use super::files::{check_name, read, read_if_sound, read_text};
use super::join_tokens::JoinToken;
use crate::tls::{self, Identity};

const AUTHORITIES_FILE: &str = "worker/ca.pem";
/// On a worker's machine: its copy of `workers/NAME.pem`.
pub(super) const OWN_FILE: &str = "worker/own.pem";

/// Writes `workers/NAME.pem` for each of `names`, unless the present authority has signed the one that is there.
/// Returns how many it wrote.
pub fn issue(dir: &Path, names: &[String]) -> Result<usize, Error> {
    names.iter().try_for_each(|name| check_worker_name(name))?;
    if !can_issue(dir)? {
        return Err(Error::Refused(format!(
            "there is no {}. Use the operator's own folder",
            dir.join(Authority::Nodes.key_file()).display()
        )));
    }
    let signer = Authority::Nodes.signer(dir)?;
    let mut written = 0;
    for name in names {
        let file = file_of(dir, name);
        if read_if_sound(&file, Certificate::parse_all)?.is_none_or(|there| there[0].expires != signer.expires) {
            signer.certify_worker(name)?.save_as(&file)?;
            written += 1;
        }
    }
    Ok(written)
}

/// The workers that have a certificate in `workers/`.
pub fn issued(dir: &Path) -> Result<Vec<String>, Error> {
    let files = entries(dir.join("workers"))?;
    Ok(files.iter().filter_map(|file| Some(file.file_name()?.to_str()?.strip_suffix(".pem")?.to_owned())).collect())
}

/// The name in this machine's own certificate, if it has one.
pub fn own_name(dir: &Path) -> Result<Option<String>, Error> {
    Ok(read_if_sound(&dir.join(OWN_FILE), Certificate::parse_all)?.and_then(|mut all| all.swap_remove(0).worker))
}

/// The identity of the worker called `name`, from the credentials in `dir`.
///
/// A worker that has no certificate of its own, but has the authority's key, certifies itself. That suits a cluster on
/// one machine, or a benchmark, where every node is given the operator's whole folder.
pub fn identity(dir: &Path, name: &str) -> Result<Identity, Error> {
    let own = dir.join(OWN_FILE);
    let pem = if exists(&own)? {
        read_text(&own)?
    } else if can_issue(dir)? {
        let issued = Authority::Nodes.signer(dir)?.certify_worker(name)?;
        issued.certificate + &issued.key
    } else {
        return Err(Error::Refused(format!(
            "this worker has no certificate; give it --join-token-file, or run `tutti credentials add-worker {name}`, and \
             copy workers/{name}.pem to {}",
            own.display()
        )));
    };
    identity_with(dir, &pem, &pem)
}

/// An identity that shows `certificate`, and trusts the authorities in `dir`.
pub(crate) fn identity_with(dir: &Path, certificate: &str, key: &str) -> Result<Identity, Error> {
    Identity::from_pem(&read_text(&dir.join(AUTHORITIES_FILE))?, certificate, key)
        .map_err(|error| Error::Read { path: dir.join("worker"), reason: error.to_string() })
}

/// TLS for a worker that trusts the authorities in `dir`, and has no certificate yet.
pub(crate) fn anonymous_config(dir: &Path) -> Result<ClientConfig, Error> {
    read(&dir.join(AUTHORITIES_FILE), tls::anonymous_client_config)
}

/// Refuses a name that no worker's certificate may have.
pub(crate) fn check_worker_name(name: &str) -> Result<(), Error> {
    let why = match name {
        "." | ".." => "no URL could revoke it",
        _ if JoinToken::is_in(name) => return Err(Error::Refused("a join token cannot be a name".into())),
        _ if JoinToken::resembles_id(name) => "it could be the id of a join token",
        _ => return check_name(name),
    };
    Err(Error::Refused(format!("{name:?} cannot be a name, since {why}; choose another")))
}

/// Whether the authorities in `dir` no longer include that of a coordinator whose certificate was accepted at this time.
/// A file that cannot be read shows nothing.
pub fn has_stopped_trusting(dir: &Path, coordinator: &Certificate, accepted_at: SystemTime) -> bool {
    let at = tls::judged_at(accepted_at);
    read_text(&dir.join(AUTHORITIES_FILE))
        .is_ok_and(|trusted| tls::is_signed_by(&trusted, &coordinator.der, at) == Ok(false))
}

fn can_issue(dir: &Path) -> Result<bool, Error> {
    Ok(exists(dir.join(Authority::Nodes.key_file()))?)
}

fn file_of(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("workers/{name}.pem"))
}
