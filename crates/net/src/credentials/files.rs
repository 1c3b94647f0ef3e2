//! Reading and writing the files of the credentials.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use super::error::Error;

/// Waits until no other command is changing the credentials in `dir`. None can until the result is dropped.
pub fn lock(dir: &Path) -> Result<File, Error> {
    let folder = File::open(dir).map_err(|reason| Error::Read { path: dir.into(), reason: reason.to_string() })?;
    let locked = match folder.try_lock() {
        Err(TryLockError::WouldBlock) => {
            tracing::info!(dir = %dir.display(), "waiting for another command that is changing the credentials");
            folder.lock()
        }
        other => other.map_err(io::Error::from),
    };
    locked.map_err(|source| Error::Write { path: dir.into(), source })?;
    // A command that was killed may have left a key in a folder that is copied to other machines.
    for part in ["", "authority", "coordinator", "ledger", "worker", "workers"] {
        let _may_be_read_only = tutti_files::delete_unfinished(&dir.join(part));
    }
    Ok(folder)
}

/// Writes a file that only its owner can read, and makes its folder if need be. Whoever reads the file meanwhile, or
/// after a crash, finds the old text or the new.
pub fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    tutti_files::replace_own(path, text.as_bytes()).map_err(|source| Error::Write { path: path.into(), source })
}

/// Removes a file, if it is there.
pub(super) fn remove(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(source) if source.kind() != io::ErrorKind::NotFound => Err(Error::Write { path: path.into(), source }),
        _ => Ok(()),
    }
}

pub(super) fn read<T, E: ToString>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T, Error> {
    let text = read_text(path)?;
    parse(&text).map_err(|reason| Error::Read { path: path.into(), reason: reason.to_string() })
}

/// What a file holds, or `None` if it is missing or damaged. A disk's error shows neither.
pub(super) fn read_if_sound<T, E>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<Option<T>, Error> {
    match tutti_files::found(tutti_files::text::read(path)) {
        Ok(text) => Ok(text.and_then(|text| parse(&text).ok())),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        Err(error) => Err(tutti_files::Unknown { path: path.into(), error }.into()),
    }
}

pub(super) fn read_text(path: &Path) -> Result<String, Error> {
    tutti_files::text::read(path).map_err(|reason| Error::Read { path: path.into(), reason: reason.to_string() })
}

/// Names become file names and go into logs, and a certificate has room for 64 characters.
pub(super) fn check_name(name: &str) -> Result<(), Error> {
    let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
    if is_plain && (1..=64).contains(&name.len()) {
        return Ok(());
    }
    Err(Error::Refused(format!("{name:?} cannot be a name: use 1 to 64 letters, digits, dots, dashes or underscores")))
}
