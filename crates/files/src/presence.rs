//! Whether a file is there. Only "not found" means that it is absent. After any other failure nobody knows, so nothing may
//! be created, replaced, deleted or reported because of it. Clippy refuses [`Path::exists`] and its like, which say "no" then.

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The disk did not say whether a file is there.
#[derive(Debug, thiserror::Error)]
#[error("cannot tell whether {} is there: {error}", .path.display())]
pub struct Unknown {
    /// The name that was looked up.
    pub path: PathBuf,
    /// How that failed.
    pub error: io::Error,
}

impl From<Unknown> for io::Error {
    fn from(unknown: Unknown) -> Self {
        io::Error::new(unknown.error.kind(), unknown)
    }
}

/// The result of a call on a file, or `None` if there is no such file.
pub fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

/// What `path` leads to, if anything.
pub fn look(path: impl AsRef<Path>) -> Result<Option<Metadata>, Unknown> {
    found(path.as_ref().metadata()).map_err(|error| Unknown { path: path.as_ref().into(), error })
}

/// Whether `path` leads to anything.
pub fn exists(path: impl AsRef<Path>) -> Result<bool, Unknown> {
    Ok(look(path)?.is_some())
}

/// Whether `path` leads to a regular file.
pub fn is_file(path: impl AsRef<Path>) -> Result<bool, Unknown> {
    Ok(look(path)?.is_some_and(|found| found.is_file()))
}

/// Whether `path` leads to a folder.
pub fn is_dir(path: impl AsRef<Path>) -> Result<bool, Unknown> {
    Ok(look(path)?.is_some_and(|found| found.is_dir()))
}

/// The paths in a folder, in no order. There are none if there is no such folder.
pub fn entries(folder: impl AsRef<Path>) -> Result<Vec<PathBuf>, Unknown> {
    let list = || found(folder.as_ref().read_dir())?.into_iter().flatten().map(|entry| Ok(entry?.path())).collect();
    let listed: io::Result<_> = list();
    listed.map_err(|error| Unknown { path: folder.as_ref().into(), error })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_cannot_be_looked_up_is_not_absent() {
        let dir = tempfile::tempdir().unwrap();
        let (circle, missing) = (dir.path().join("circle"), dir.path().join("missing"));
        std::os::unix::fs::symlink(&circle, &circle).unwrap();
        assert!(exists(&circle).is_err() && is_file(&circle).is_err() && is_dir(&circle).is_err());
        assert!(entries(&circle).is_err());
        assert!(!exists(&missing).unwrap() && entries(&missing).unwrap().is_empty());
    }
}
