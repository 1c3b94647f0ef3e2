//! Pipes in place of files. `-` names the standard input or output, and a named pipe serves as well.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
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

/// The same for writing. Dropping it closes the pipe, so that its reader need not wait for this process to end.
pub fn writer(path: &Path) -> Result<Option<Box<dyn Write>>> {
    if is_standard_output(path) {
        let pipe = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        rustix::stdio::dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        Ok(Some(Box::new(pipe)))
    } else if is_named_pipe(path) {
        let pipe = File::options().write(true).open(path);
        Ok(Some(Box::new(pipe.with_context(|| format!("cannot write {}", path.display()))?)))
    } else {
        Ok(None)
    }
}

/// Prints a command's result, on the standard error if its batch went to the standard output.
pub fn print_beside(out: &Path, result: &serde_json::Value) {
    if is_standard_output(out) {
        eprintln!("{result}");
    } else {
        println!("{result}");
    }
}

fn is_standard_output(path: &Path) -> bool {
    path == Path::new("-") || path == Path::new("/dev/stdout")
}

fn is_named_pipe(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo())
}
