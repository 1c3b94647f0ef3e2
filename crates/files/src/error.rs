//! Why an output was not written.

use std::io;
use std::path::{Path, PathBuf};

/// Why an output was not written. Unless the message says otherwise, every file is as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Error {
    #[error("cannot read {}: {error}", .path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {}: {error}", .path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("cannot write the batch to the pipe: {0}")]
    Pipe(io::Error),
    #[error("writing {} would destroy {what}, so nothing was changed; name another file", .output.display())]
    WouldDestroy { output: PathBuf, what: String },
    #[error("another output goes to {} too, so nothing was changed; name another file", .0.display())]
    SharedFile(PathBuf),
}

pub(crate) fn cannot_write(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::Write { path: path.into(), error }
}
