//! What can go wrong with credentials.

use std::io;
use std::path::PathBuf;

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
    #[error(transparent)]
    Unknown(#[from] tutti_files::Unknown),
    #[error("{0}")]
    Refused(String),
}
