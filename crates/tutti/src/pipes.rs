//! Pipes in place of files to read. `-` names the standard input, and a named pipe serves as well.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{FileType, fstat};
use tutti_files::Ending;

/// The pipe that `path` names, unless it names a file.
pub fn reader(path: &Path) -> Result<Option<Box<dyn Read + Send>>> {
    if path == Path::new("-") {
        Ok(Some(Box::new(io::stdin())))
    } else if tutti_files::look(path)?.is_some_and(|found| found.file_type().is_fifo()) {
        Ok(Some(Box::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?)))
    } else {
        Ok(None)
    }
}

/// What shows that the pipe at `path` is whole. A file that stands in for the standard input has no writer that could die.
pub fn ending(path: &Path) -> Ending {
    let is_file = path == Path::new("-")
        && fstat(io::stdin()).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile);
    if is_file { Ending::Closed } else { Ending::Marked }
}
