//! Where a ceremony's step keeps what it has done so far, so that the same command carries on after a kill.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tutti_ceremony::Store;
use tutti_keys::Hash;

use crate::private_folder;

/// How many commands of one user may work on one ceremony at once.
const COMMANDS_AT_ONCE_MAX: u32 = 64;

pub struct WorkFolder {
    pub store: Store,
    /// A folder of our own choice, and the lock on it.
    own: Option<(PathBuf, File)>,
}

impl WorkFolder {
    /// A store that several machines may share. Whoever can write there is trusted.
    pub fn shared(location: &str) -> Result<Self> {
        Ok(WorkFolder { store: Store::open(location)?, own: None })
    }

    /// The folder that a contributor named. Whoever could write there could choose her secrets, so it must be private.
    pub fn private(folder: &str) -> Result<Self> {
        ensure!(!folder.contains("://"), "--work must be a folder on this machine, since it holds unchecked results");
        let path = private_folder::open(Path::new(folder))?;
        Ok(WorkFolder { store: store_at(&path)?, own: None })
    }

    /// A private folder in the user's cache, for this command and ceremony.
    /// It is never inside the ceremony, whose keeper could then fake a check's results.
    pub fn in_cache(command: &str, ceremony: &str) -> Result<Self> {
        let cache = private_folder::cache().context("this user has no home folder; give --work")?;
        let place = std::fs::canonicalize(ceremony).unwrap_or_else(|_| ceremony.into());
        let place = Hash::of(place.as_os_str().as_encoded_bytes());
        for number in 0..COMMANDS_AT_ONCE_MAX {
            let path = private_folder::open(&cache.join(format!("{command}-{place:.16}-{number}")))?;
            let folder = File::open(&path).with_context(|| format!("cannot open {}; give --work", path.display()))?;
            if folder.try_lock().is_ok() {
                return Ok(WorkFolder { store: store_at(&path)?, own: Some((path, folder)) });
            }
        }
        bail!("cannot lock a folder in {}; give --work", cache.display())
    }

    /// Deletes a folder of our own choice, with whatever killed runs left there for earlier records.
    pub fn finish(self) {
        if let Some((path, _lock)) = &self.own {
            let _ = std::fs::remove_dir_all(path);
        }
    }
}

fn store_at(path: &Path) -> Result<Store> {
    let location = path.to_str().with_context(|| format!("{} is not UTF-8; give another --work", path.display()))?;
    Ok(Store::open(location)?)
}

impl Drop for WorkFolder {
    fn drop(&mut self) {
        // This fails if the folder holds something to carry on from.
        if let Some((path, _lock)) = &self.own {
            let _ = std::fs::remove_dir(path);
        }
    }
}
