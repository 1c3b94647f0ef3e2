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
    #[error("another packer is using {}; let it end, and then put what it leaves over first", .0.display())]
    LeftOverInUse(PathBuf),
    #[error(
        "a packer died at its seal. If its batch was saved, move {} over {}. Otherwise delete it, and pack its input again",
        .sealing.display(), .left_over.display()
    )]
    DiedSealing { left_over: PathBuf, sealing: PathBuf },
    #[error("the batch was written, but {} could not be replaced with what did not fit: {error}", .path.display())]
    LeftOverBehind { path: PathBuf, error: io::Error },
}

pub(crate) fn cannot_write(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::Write { path: path.into(), error }
}
