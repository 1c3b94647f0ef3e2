//! Pipes in place of files to read. `-` names the standard input, and a named pipe serves as well.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result};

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

fn is_named_pipe(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo())
}
