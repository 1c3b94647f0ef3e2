//! What was in the folder before this process. It may have been left by a crash, or have just been copied there, and so
//! be only in the kernel's memory. Nothing is added to the log until that is synced.
//!
//! Callers do not wait for each other, since one may hang on a mount that has been replaced since.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use super::files::{Naming, Root, folders_down_to};
use super::spares::{self, LOG, SPARES};

pub const CHAIN: &str = "chain/";
const PACKS: &str = "chain/packs/";

/// The kernel has written a file out by itself long before this age.
const UNSYNCED_AGE_MAX: Duration = Duration::from_secs(300);
/// For more files than this the whole disk is synced, though that waits for other programs' writes too.
const SINGLE_SYNCS_MAX: usize = 4096;
/// The packs grow for ever, so only this many of their files are looked at.
const PACK_FILES_MAX: usize = 256;

#[derive(Default)]
pub struct Inherited {
    left: Mutex<Option<Arc<Left>>>,
    /// Whether each file's sync has passed. After a failure, the kernel would call the next one a success.
    verdicts: Mutex<BTreeMap<String, bool>>,
    is_synced: AtomicBool,
}

/// What a mirror's earlier processes have left of their spares.
#[derive(Default)]
pub struct Left {
    lots: Vec<String>,
    /// For each name that a file has not got, where that file is. Reads look there, and the first write renames them all.
    pub misplaced: BTreeMap<String, String>,
}

impl Inherited {
    pub fn left(&self, root: &Root, is_mirror: bool) -> io::Result<Arc<Left>> {
        if let Some(left) = self.left.lock().clone() {
            return Ok(left);
        }
        let mut left = Left::default();
        if root.has_folder(SPARES)? {
            left.lots = spares::lots(root)?;
            left.misplaced = spares::misplaced(root, &left.lots)?;
        }
        if is_mirror {
            // The last process may have died before a sync, and what a mirror shows counts as its vote. A disk that takes no
            // writes must still be read.
            let last_era = root.children(LOG)?.pop().map(|era| format!("{LOG}{era}"));
            left.misplaced.values().chain(&last_era).for_each(|name| drop(self.sync_one(root, name)));
        }
        Ok(self.left.lock().get_or_insert(Arc::new(left)).clone())
    }

    pub fn sync(&self, root: &Root, is_mirror: bool) -> io::Result<()> {
        if self.is_synced.load(Ordering::Acquire) {
            return Ok(());
        }
        let left = self.left(root, is_mirror)?;
        for (name, path) in &left.misplaced {
            self.sync_one(root, path)?;
            root.make_folders(name.rsplit_once('/').map_or(".", |(folder, _)| folder))?;
            match root.rename_if_free(path, name) {
                Ok(false) => root.unlink(path)?,
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.sync_recent(root)?;
        // Only the folder's owner knows that nobody uses them.
        left.lots.iter().filter(|_| is_mirror).for_each(|lot| drop(spares::remove_lot(root, lot)));
        *self.left.lock() = Some(Arc::default());
        self.is_synced.store(true, Ordering::Release);
        Ok(())
    }

    fn sync_recent(&self, root: &Root) -> io::Result<()> {
        let since = SystemTime::now().checked_sub(UNSYNCED_AGE_MAX).unwrap_or(SystemTime::UNIX_EPOCH);
        let is_recent = |name: &&String| root.has_changed_since(name, since);
        let files_in = |prefix, count_max| {
            let mut names = BTreeSet::new();
            root.walk(prefix, PACKS, |name| Ok(names.insert(name) && names.len() < count_max)).map(|()| names)
        };
        let (mut names, packs) = (files_in(CHAIN, usize::MAX)?, files_in(PACKS, PACK_FILES_MAX)?);
        // A writer syncs a pack's bytes before it names them, so only a copy has unsynced ones. Its oldest are new too.
        if packs.len() >= PACK_FILES_MAX && packs.first().filter(is_recent).is_some() {
            return root.sync_disk();
        }
        names.extend(packs);
        let files = Vec::from_iter(names.iter().filter(is_recent));
        if files.len() > SINGLE_SYNCS_MAX {
            return root.sync_disk();
        }
        files.iter().try_for_each(|name| self.sync_one(root, name))?;
        let last_packs = root.children(PACKS)?.pop().map(|era| format!("{PACKS}{era}/."));
        let above =
            files.into_iter().chain(&last_packs).flat_map(|name| folders_down_to(name).rev().skip(1).chain(["."]));
        BTreeSet::from_iter(above).into_iter().try_for_each(|folder| root.sync_folder(folder))
    }

    fn sync_one(&self, root: &Root, name: &str) -> io::Result<()> {
        let verdict = self.verdicts.lock().get(name).copied();
        let result = match verdict {
            Some(true) => return Ok(()),
            None => root.sync_existing(name),
            Some(false) => match root.read(name) {
                Ok(Some(bytes)) => root.write(name, &bytes, Naming::Replace).map(drop),
                Err(error) if error.kind() != io::ErrorKind::InvalidData => Err(error),
                _ => Ok(()),
            },
        };
        self.verdicts.lock().insert(name.into(), result.is_ok());
        result
    }
}
