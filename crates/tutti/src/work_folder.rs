//! Where a ceremony's step keeps what it has done so far, so that the same command carries on after a kill.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tutti_ceremony::Store;
use tutti_keys::Hash;

/// How many commands of one user may work on one ceremony at once.
const COMMANDS_AT_ONCE_MAX: u32 = 64;

pub struct WorkFolder {
    pub store: Store,
    /// A folder of our own choice, and the lock on it.
    own: Option<(PathBuf, File)>,
}

impl WorkFolder {
    /// The folder that `--work` named, or else a private one in the user's cache, for this command and ceremony.
    /// It is never inside the ceremony, whose keeper could then fake a check's results.
    pub fn open(asked: Option<&str>, command: &str, ceremony: &str) -> Result<Self> {
        if let Some(location) = asked {
            return Ok(WorkFolder { store: Store::open(location)?, own: None });
        }
        let cache = std::env::var_os("XDG_CACHE_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
        let cache = cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
        let cache = cache.context("this user has no home folder; give --work")?.join("tutti");
        let place = std::fs::canonicalize(ceremony).unwrap_or_else(|_| ceremony.into());
        let place = Hash::of(place.as_os_str().as_encoded_bytes());
        for number in 0..COMMANDS_AT_ONCE_MAX {
            let path = cache.join(format!("{command}-{place:.16}-{number}"));
            let folder = DirBuilder::new().recursive(true).mode(0o700).create(&path).and_then(|()| File::open(&path));
            let folder = folder.with_context(|| format!("cannot make the folder {}; give --work", path.display()))?;
            if folder.try_lock().is_ok() {
                return Ok(WorkFolder { store: Store::open(&path.to_string_lossy())?, own: Some((path, folder)) });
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

impl Drop for WorkFolder {
    fn drop(&mut self) {
        // This fails if the folder holds something to carry on from.
        if let Some((path, _lock)) = &self.own {
            let _ = std::fs::remove_dir(path);
        }
    }
}
