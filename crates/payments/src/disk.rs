//! Reads and writes whole files, with errors that name them.

use std::fs;
use std::path::Path;

use tutti_files::Access;

use crate::FileError;

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, FileError> {
    fs::read(path).map_err(|error| FileError::Read { path: path.into(), error })
}

pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    tutti_files::replace(path, bytes, Access::Usual).map_err(|error| FileError::Write { path: path.into(), error })
}

pub(crate) fn create_folder(path: &Path) -> Result<(), FileError> {
    tutti_files::create_folder(path).map_err(|error| FileError::Write { path: path.into(), error })
}

pub(crate) fn json_error(path: &Path) -> impl FnOnce(serde_json::Error) -> FileError {
    move |error| FileError::Json { path: path.into(), error }
}
