//! A state's file, which one command at a time may change.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tutti_files::{Held, follow_links, found};

use crate::FileError;

/// The right to change a state and its undo log, until this is dropped. The state need not exist yet.
///
/// The lock is on `STATE.lock`, since the state's own file may be replaced.
pub struct StateFile {
    path: PathBuf,
    lock: Held,
}

impl StateFile {
    /// Waits until nobody else has the state.
    pub fn lock(path: &Path) -> Result<Self, FileError> {
        let file = Self::open(path)?;
        file.lock.lock().map_err(|error| FileError::Write { path: path.into(), error })?;
        Ok(file)
    }

    /// Fails if somebody else has the state.
    pub fn try_lock(path: &Path) -> Result<Self, FileError> {
        let file = Self::open(path)?;
        match file.lock.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(FileError::InUse(path.into())),
            Err(TryLockError::Error(error)) => Err(FileError::Write { path: path.into(), error }),
        }
    }

    /// Waits until nobody has the state, and keeps them out until the file that it gives is dropped. It writes nothing,
    /// since a backup may be read-only. So it gives no file if no command has ever had the state.
    pub(crate) fn hold_still(path: &Path) -> Result<Option<Held>, FileError> {
        let path = own_name(path)?.with_added_extension("lock");
        match File::open(&path).and_then(|lock| lock.lock_shared().map(|()| lock.into())) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            lock => lock.map(Some).map_err(|error| FileError::Read { path, error }),
        }
    }

    /// Where the state is, after any symbolic links.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The state at `path`, and the files and folders that are kept beside it.
    pub fn paths(path: &Path) -> Vec<PathBuf> {
        let path = follow_links(path);
        let beside = ["lock", "undo", "blobs"].map(|extension| path.with_added_extension(extension));
        [path].into_iter().chain(beside).collect()
    }

    fn open(path: &Path) -> Result<Self, FileError> {
        let path = own_name(path)?;
        let lock_path = path.with_added_extension("lock");
        let lock = File::options().create(true).append(true).open(&lock_path).map(Held::from);
        Ok(StateFile { path, lock: lock.map_err(|error| FileError::Write { path: lock_path, error })? })
    }
}

/// The name beside which the state's lock and its undo log lie.
fn own_name(path: &Path) -> Result<PathBuf, FileError> {
    let path = follow_links(path);
    match found(path.symlink_metadata()) {
        Ok(Some(link)) if link.is_symlink() => {
            Err(FileError::Read { path, error: io::Error::other("the link cannot be followed") })
        }
        Ok(_) => Ok(path),
        Err(error) => Err(FileError::Read { path, error }),
    }
}
