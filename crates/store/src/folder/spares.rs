//! *Spares*: empty files whose names are durable already, so that a write into one needs a single sync.
//!
//! A mirror writes an entry or a body into a spare, syncs that file, and renames it. If a power cut undoes the rename, the
//! bytes are still in the spare, and [`misplaced`] finds them. That takes a rename that a cut leaves done or undone, as on
//! every file system with a journal. An entry's spare is named for its slot, and a bundle names its own folder.
//!
//! ```text
//! spare-files/LOT/chain+log+ERA+SLOT    for that slot
//! spare-files/LOT/NUMBER                for any body
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::bundle::{BUNDLE, Index, STAGED};
use super::files::{Root, folders_down_to, in_background};
use super::label;
use crate::{BODIES, envelope};

pub const SPARES: &str = "spare-files";
pub const LOG: &str = "chain/log/";

/// So many spares share the syncs of their names. The next lot is made once half as many are left.
const LOT_FILES: u64 = if cfg!(test) { 8 } else { 64 };

/// Spares that were made together. Its folder goes once their new names are durable.
struct Lot {
    root: PathBuf,
    folder: String,
    /// The folders into which its spares have been moved.
    targets: Mutex<BTreeSet<String>>,
}

pub struct Spare {
    lot: Arc<Lot>,
    own_name: String,
}

impl Spare {
    /// One that shares the syncs of its name with no other.
    pub fn make(root: &Path) -> Option<Spare> {
        make_lot(root.into(), vec!["0".into()]).ok()?.pop()
    }

    pub fn open(&self, root: &Root) -> io::Result<File> {
        root.open_to_fill(&self.path())
    }

    /// False if the name is taken.
    pub fn rename(&self, root: &Root, name: &str) -> io::Result<bool> {
        self.lot.targets.lock().extend(folders_down_to(name).rev().skip(1).chain(["."]).map(String::from));
        root.rename_if_free(&self.path(), name)
    }

    /// Makes sure that nobody takes what it holds for written.
    pub fn discard(&self, root: &Root) {
        let _may_be_gone = root.unlink(&self.path());
    }

    fn path(&self) -> String {
        format!("{}/{}", self.lot.folder, self.own_name)
    }
}

impl Drop for Lot {
    fn drop(&mut self) {
        let (root, folder, targets) = (self.root.clone(), self.folder.clone(), std::mem::take(self.targets.get_mut()));
        in_background(move || {
            let root = Root::open(&root)?;
            targets.iter().try_for_each(|target| root.sync_folder(target))?;
            remove_lot(&root, &folder)
        });
    }
}

/// The spares of one kind, in the order of their use.
#[derive(Default)]
pub struct Pool(Arc<Mutex<Stock>>);

#[derive(Default)]
struct Stock {
    ready: VecDeque<Spare>,
    /// The last slot that has had a spare. None gets two, so a power cut leaves no rivals.
    last_slot: String,
    is_growing: bool,
}

impl Pool {
    pub fn for_body(&self, root: &Path) -> Option<Spare> {
        let spare = self.0.lock().ready.pop_front();
        self.grow(root, |_| Some((0..LOT_FILES).map(|number| number.to_string()).collect()));
        spare
    }

    pub fn for_slot(&self, root: &Path, name: &str) -> Option<Spare> {
        let own_name = name.replace('/', "+");
        let passed = {
            let ready = &mut self.0.lock().ready;
            let count = ready.partition_point(|spare| spare.own_name <= own_name);
            Vec::from_iter(ready.drain(..count))
        };
        self.grow(root, |stock| {
            let (era, slot) = own_name.as_str().max(&stock.last_slot).rsplit_once('+')?;
            let (width, slot) = (slot.len(), slot.parse::<u64>().ok().filter(|&slot| slot < u64::MAX - LOT_FILES)?);
            let names = Vec::from_iter((1..=LOT_FILES).map(|ahead| format!("{era}+{:0width$}", slot + ahead)));
            stock.last_slot = names.last()?.clone();
            Some(names)
        });
        passed.into_iter().find(|spare| spare.own_name == own_name)
    }

    /// For spares that have turned out to be gone, as after the disk was replaced.
    pub fn clear(&self) {
        let ready = std::mem::take(&mut self.0.lock().ready);
        drop(ready);
    }

    /// Has the next lot made, if that is due. No write waits for it.
    fn grow(&self, root: &Path, names: impl FnOnce(&mut Stock) -> Option<Vec<String>>) {
        let mut stock = self.0.lock();
        let is_due = !stock.is_growing && stock.ready.len() as u64 <= LOT_FILES / 2;
        let Some(names) = is_due.then(|| names(&mut stock)).flatten() else { return };
        stock.is_growing = true;
        drop(stock);
        let (growing, root) = (Growing(self.0.clone()), root.to_owned());
        in_background(move || {
            let spares = make_lot(root, names)?;
            growing.0.lock().ready.extend(spares);
            drop(growing);
            Ok(())
        });
    }
}

struct Growing(Arc<Mutex<Stock>>);

impl Drop for Growing {
    fn drop(&mut self) {
        self.0.lock().is_growing = false;
    }
}

fn make_lot(path: PathBuf, names: Vec<String>) -> io::Result<Vec<Spare>> {
    let root = Root::open(&path)?;
    if !label::is_marked(&root)? {
        return Ok(Vec::new());
    }
    let folder = format!("{SPARES}/{:032x}", rand::random::<u128>());
    root.make_folders(&folder)?;
    let lot = Arc::new(Lot { root: path, folder, targets: Mutex::default() });
    let spares = Vec::from_iter(names.into_iter().map(|own_name| Spare { lot: lot.clone(), own_name }));
    spares.iter().try_for_each(|spare| root.make_empty(&spare.path()))?;
    [&*lot.folder, SPARES, "."].into_iter().try_for_each(|folder| root.sync_folder(folder))?;
    Ok(spares)
}

pub fn remove_lot(root: &Root, folder: &str) -> io::Result<()> {
    root.children(folder)?.iter().try_for_each(|spare| root.unlink(&format!("{folder}/{spare}")))?;
    root.remove_folder(folder);
    Ok(())
}

/// The folder of each lot.
pub fn lots(root: &Root) -> io::Result<Vec<String>> {
    Ok(root.children(SPARES)?.iter().map(|lot| format!("{SPARES}/{lot}")).collect())
}

/// The files that were written whole and have not got their names: for each name, where its file is.
pub fn misplaced(root: &Root, lots: &[String]) -> io::Result<BTreeMap<String, String>> {
    let mut found = BTreeMap::new();
    let mut bundles = Vec::from_iter(root.children(BODIES)?.iter().map(|body| format!("{BODIES}{body}/{STAGED}")));
    for lot in lots {
        for spare in root.children(lot)? {
            let (path, name) = (format!("{lot}/{spare}"), spare.replace('+', "/"));
            if !name.starts_with(LOG) || name.contains("..") {
                bundles.push(path);
                continue;
            }
            // Most spares are empty, and hold no entry even if the disk fails their reads.
            if root.read_with(&path, |file| Ok(file.metadata()?.len() == 0))? != Some(false) {
                continue;
            }
            let is_written = match root.read(&path) {
                Ok(bytes) => bytes.is_some_and(|bytes| envelope::open(bytes.into()).is_some()),
                // It may hold an entry, which must then read as damaged.
                Err(error) if error.kind() == ErrorKind::InvalidData => true,
                Err(error) => return Err(error),
            };
            found.extend(is_written.then_some((name, path)));
        }
    }
    for path in bundles {
        let whole = |file: &File| {
            if file.metadata()?.len() == 0 {
                return Ok(None);
            }
            let index = Index::of(file)?;
            Ok(index.is_whole_in(file)?.then_some(index.folder))
        };
        match root.read_with(&path, whole) {
            Ok(Some(Some(folder))) if folder.starts_with(BODIES) && !folder.contains("..") => {
                found.insert(format!("{folder}{BUNDLE}"), path);
            }
            Err(error) if ![ErrorKind::InvalidData, ErrorKind::NotADirectory].contains(&error.kind()) => {
                return Err(error);
            }
            _ => {}
        }
    }
    Ok(found)
}
