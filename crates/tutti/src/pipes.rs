//! Pipes in place of files. `-` names the standard input or output, and a named pipe serves as well.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::files;

/// The pipe that `path` names, unless it names a file.
pub fn reader(path: &Path) -> Result<Option<Box<dyn Read + Send>>> {
    if path == Path::new("-") {
        Ok(Some(Box::new(io::stdin())))
    } else if is_named_pipe(path) {
        Ok(Some(Box::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?)))
    } else {
        Ok(None)
    }
}

/// The same for writing a batch, where any stream serves as a pipe. Dropping it closes the pipe, so that its reader
/// need not wait for this process to end.
/// If it is the standard output, whatever is printed from now on goes to the standard error.
pub fn writer(path: &Path) -> Result<Option<Box<dyn Write>>> {
    if is_standard_output(path) {
        let pipe = files::open_standard_output(true)?;
        rustix::stdio::dup2_stdout(io::stderr())?;
        Ok(Some(Box::new(pipe)))
    } else if files::is_stream(path) {
        let pipe = files::open_stream(path, true);
        Ok(Some(Box::new(pipe.with_context(|| format!("cannot write {}", path.display()))?)))
    } else {
        Ok(None)
    }
}

/// Whether `path` is `-`, or leads to the standard output by any name, such as `/dev/fd/1`.
pub fn is_standard_output(path: &Path) -> bool {
    path == Path::new("-")
        || path == Path::new("/dev/stdout")
        || ((files::is_stream(path) || path.is_symlink()) && files::receives_standard_output(path))
}

fn is_named_pipe(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo())
}
