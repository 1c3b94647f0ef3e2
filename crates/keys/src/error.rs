//! What can be wrong with keys, and what to do about it.

use std::path::PathBuf;

/// Why keys could not be made, fetched or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Error {
    #[error("{location} is no key store ({reason}); give a folder, or an http://, https:// or s3:// URL")]
    Location { location: String, reason: String },
    #[error(
        "a store's URL may hold no user's name, password or query, since logs and the status show it; take that out. Keys \
         are public, and S3 takes its credentials from the AWS_ variables"
    )]
    SecretInUrl,
    #[error("{0:?} cannot name a set of keys; give the name of a folder in the key store, in letters, digits and ._-")]
    Name(String),
    #[error("the keys in {0} are not those that were added to the cluster; put those back, or check --keys")]
    Replaced(String),
    #[error("{0} is missing; make the keys with `tutti setup`, or check --keys")]
    Missing(String),
    #[error("the key store does not answer for {place}: {reason}")]
    Unreachable { place: String, reason: String },
    #[error(
        "a setup must be able to write a file only if it is absent, and the store refuses: {0}. Check that you may write \
         there. If it lacks hard links or `If-None-Match`, make the keys in a folder on a local disk, and copy them"
    )]
    Unwritable(String),
    #[error("{0} names several mirrors; make the keys in one place, and then copy them to the others")]
    Mirrored(String),
    #[error("{0} already holds keys; they may be in use, so choose another place for new ones")]
    Occupied(String),
    #[error(
        "{0} is the verifying key of another setup; choose another place, or delete that file if no setup is running \
         there and no verifier depends on it"
    )]
    OtherVerifyingKey(String),
    #[error("the key file {file} is damaged: {reason}; put back a good copy")]
    Damaged { file: String, reason: String },
    #[error(
        "the keys have format {found}, and this release reads {expected}; use the release that made them, or see docs/operating/upgrading.md"
    )]
    Format { found: u64, expected: u64 },
    #[error("cannot build the circuit: {0:#}")]
    Circuit(anyhow::Error),
    #[error(transparent)]
    Asset(#[from] tutti_circuit::Unavailable),
    #[error(
        "this release lays the circuit out otherwise than the one that made these keys; make new keys with \
         `tutti setup`, which gives a new verifying key, or use the release that made them"
    )]
    CircuitChanged,
    #[error("cannot use the key cache {path}: {source}; check --data-dir and its free space")]
    Cache { path: PathBuf, source: std::io::Error },
}

impl Error {
    pub(crate) fn damaged(file: impl ToString, reason: impl ToString) -> Self {
        Error::Damaged { file: file.to_string(), reason: reason.to_string() }
    }

    pub(crate) fn wrong_hash(file: impl ToString) -> Self {
        Error::damaged(file, "it does not match its hash")
    }
}
