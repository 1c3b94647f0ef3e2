//! Which files hold an object. It is the file of its name, or else a part of its body's bundle. Every call here blocks.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use bytes::Bytes;

use super::bundle::{BUNDLE, Index, STAGED};
use super::files::{Naming, Root, SyncedFolders, sync_bytes};
use super::inherited::{CHAIN, Inherited};
use super::label::{self, LABEL};
use super::spares::{LOG, Pool, SPARES, Spare};
use super::staging::Stagings;
use crate::{BODIES, Page, RESERVE_BYTES, envelope};

#[derive(Default)]
pub struct Objects {
    pub root: PathBuf,
    /// Whether this process is the folder's one writer, and so may use spares.
    is_mirror: bool,
    synced: SyncedFolders,
    inherited: Inherited,
    slot_spares: Pool,
    body_spares: Pool,
    stagings: Stagings,
}

impl Objects {
    pub fn new(root: PathBuf, is_mirror: bool) -> Self {
        Self { root, is_mirror, ..Self::default() }
    }

    /// Marks the label that an earlier version has written.
    pub fn mark_label(&self, root: &Root) -> io::Result<()> {
        let Some(stored) = root.read(LABEL)? else { return Ok(()) };
        let marked = label::marked(label::unmarked(&stored).as_ref().unwrap_or(&stored));
        if marked != stored {
            root.write(LABEL, &marked, Naming::Replace)?;
        }
        root.sync_names(CHAIN, &self.synced)
    }

    pub fn sync_inherited(&self, root: &Root) -> io::Result<()> {
        self.inherited.sync(root, self.is_mirror)
    }

    pub fn get(&self, root: &Root, name: &str) -> io::Result<Option<Vec<u8>>> {
        if let Some(bytes) = self.find(root, name, |path| root.read(path))? {
            return Ok(Some((name == LABEL).then(|| label::unmarked(&bytes)).flatten().unwrap_or(bytes)));
        }
        let Some((folder, part)) = body_part(name) else { return Ok(None) };
        Ok(self.with_bundle(root, folder, |index, file| index.read(file, part))?.flatten())
    }

    pub fn has(&self, root: &Root, name: &str) -> io::Result<bool> {
        let has_file = self.find(root, name, |path| Ok(root.has(path)?.then_some(())))?.is_some();
        Ok(has_file || self.is_bundled(root, name)?)
    }

    pub fn list(&self, root: &Root, page: Page) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::new();
        let mut add = |file: String| {
            let parts = match body_part(&file) {
                Some((folder, BUNDLE | STAGED)) => self.bundled(root, folder)?,
                _ => Vec::new(),
            };
            // A bundle that shows no part is listed by its own name, so that a sweep can delete it.
            for name in if parts.is_empty() { vec![file] } else { parts } {
                if page.spans(&name) && names.insert(name) && names.len() > page.names_max {
                    names.pop_last();
                }
            }
            Ok(true)
        };
        if page.prefix.is_empty() || page.prefix.starts_with(CHAIN) {
            for (name, path) in &self.inherited.left(root, self.is_mirror)?.misplaced {
                if name.starts_with(page.prefix) && root.has(path)? {
                    add(name.clone())?;
                }
            }
        }
        root.walk(page.prefix, &format!("{SPARES}/"), add)?;
        Ok(Vec::from_iter(names))
    }

    /// Whether the bytes got the name. The name is durable either way: its first writer may have died before its sync.
    pub fn write(&self, root: &Root, name: &str, bytes: &[u8], naming: Naming) -> io::Result<bool> {
        self.prepare(root, name, bytes.len())?;
        if naming == Naming::IfFree && self.fill_spare(root, name, bytes)? {
            return Ok(true);
        }
        let is_named = self.write_file(root, name, bytes, naming)?;
        self.sync_names(root, name.rfind('/').map_or("", |end| &name[..=end]))?;
        Ok(is_named)
    }

    pub fn stage(&self, root: &Root, name: &str, bytes: &[u8]) -> io::Result<bool> {
        self.prepare(root, name, bytes.len())?;
        let Some(part) = body_part(name) else { return self.write(root, name, bytes, Naming::IfFree) };
        if !self.is_mirror {
            return self.write_file(root, name, bytes, Naming::IfFree);
        }
        // Without a bundle, each chunk would cost as many syncs as a spare does.
        let spare = || self.body_spare(root).or_else(|| open_spare(root, &self.body_spares, Spare::make(&self.root)));
        match self.stagings.stage(root, part, bytes, spare)? {
            Some(is_new) => Ok(is_new),
            None => self.write(root, name, bytes, Naming::IfFree),
        }
    }

    /// `None` if the body has no bundle. Each of the `last` parts is then for [`Objects::write_file`].
    pub fn commit_bundle(&self, root: &Root, folder: &str, last: &[(String, Bytes)]) -> io::Result<Option<Vec<bool>>> {
        self.prepare(root, folder, last.iter().map(|(_, bytes)| bytes.len()).sum())?;
        let is_part = |(name, _): &(String, Bytes)| body_part(name).is_some_and(|(its, _)| its == folder);
        if !self.is_mirror || last.is_empty() || !last.iter().all(is_part) {
            return Ok(None);
        }
        self.stagings.commit(root, folder, last, || self.body_spare(root))
    }

    /// Writes a file of the object's own, and syncs only its bytes.
    pub fn write_file(&self, root: &Root, name: &str, bytes: &[u8], naming: Naming) -> io::Result<bool> {
        if name == LABEL && (self.is_mirror || label::is_marked(root)?) {
            return root.write(name, &label::marked(bytes), naming);
        }
        if let Some((folder, _)) = body_part(name) {
            self.stagings.close(root, folder)?;
            if naming == Naming::IfFree && self.is_bundled(root, name)? {
                return Ok(false);
            }
        }
        root.write(name, bytes, naming)
    }

    /// Makes all durable that `folder` shows.
    pub fn sync_names(&self, root: &Root, folder: &str) -> io::Result<()> {
        self.stagings.close(root, folder)?;
        root.sync_names(folder, &self.synced)
    }

    /// A part of a bundle takes the other parts with it.
    pub fn delete(&self, root: &Root, name: &str) -> io::Result<()> {
        if name.starts_with(CHAIN) && !self.inherited.left(root, self.is_mirror)?.misplaced.is_empty() {
            self.sync_inherited(root)?;
        }
        if let Some((folder, part)) = body_part(name)
            && (part == STAGED || self.is_bundled(root, name)?)
        {
            self.stagings.forget(folder);
            root.unlink(&format!("{folder}{STAGED}"))?;
            root.unlink(&format!("{folder}{BUNDLE}"))?;
        }
        root.delete(name)
    }

    fn prepare(&self, root: &Root, name: &str, bytes: usize) -> io::Result<()> {
        if name.starts_with(BODIES) && root.space()?.free_bytes < RESERVE_BYTES + bytes as u64 {
            return Err(ErrorKind::StorageFull.into());
        }
        if name.starts_with(CHAIN) { self.sync_inherited(root) } else { Ok(()) }
    }

    /// Writes an entry with one sync. False if that cannot be done, and then nothing has been written.
    fn fill_spare(&self, root: &Root, name: &str, bytes: &[u8]) -> io::Result<bool> {
        // Only its envelope would show that it was written whole.
        if !self.is_mirror || !name.starts_with(LOG) || envelope::open(Bytes::copy_from_slice(bytes)).is_none() {
            return Ok(false);
        }
        let spare = self.slot_spares.for_slot(&self.root, name);
        let Some((spare, mut file)) = open_spare(root, &self.slot_spares, spare) else { return Ok(false) };
        let synced = file.write_all(bytes).and_then(|()| sync_bytes(&file));
        let is_named = synced.is_ok() && spare.rename(root, name).unwrap_or(false);
        if !is_named {
            spare.discard(root);
        }
        synced.map(|()| is_named)
    }

    fn body_spare(&self, root: &Root) -> Option<(Spare, File)> {
        open_spare(root, &self.body_spares, self.body_spares.for_body(&self.root))
    }

    /// Reads the file that has this name, or that is yet to get it.
    fn find<T>(&self, root: &Root, name: &str, read: impl Fn(&str) -> io::Result<Option<T>>) -> io::Result<Option<T>> {
        let left = name.starts_with(CHAIN).then(|| self.inherited.left(root, self.is_mirror)).transpose()?;
        let Some(path) = left.as_ref().and_then(|left| left.misplaced.get(name)) else { return read(name) };
        // It may be renamed at any time.
        [name, path, name].into_iter().find_map(|path| read(path).transpose()).transpose()
    }

    /// Reads the body's bundle, whether it is staged or durable.
    fn with_bundle<T>(
        &self,
        root: &Root,
        folder: &str,
        read: impl Fn(&Index, &File) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        if let Some(index) = self.stagings.shown(folder)
            && let Some(found) = root.read_with(&format!("{folder}{STAGED}"), |file| read(&index, file))?
        {
            return Ok(Some(found));
        }
        self.find(root, &format!("{folder}{BUNDLE}"), |path| root.read_with(path, |file| read(&Index::of(file)?, file)))
    }

    fn is_bundled(&self, root: &Root, name: &str) -> io::Result<bool> {
        let Some((folder, _)) = body_part(name) else { return Ok(false) };
        Ok(self.bundled(root, folder)?.iter().any(|it| it == name))
    }

    /// The names of the parts in the body's bundle. A damaged index has none.
    fn bundled(&self, root: &Root, folder: &str) -> io::Result<Vec<String>> {
        match self
            .with_bundle(root, folder, |index, _| Ok(index.names().map(|part| format!("{folder}{part}")).collect()))
        {
            Err(error) if error.kind() == ErrorKind::InvalidData => Ok(Vec::new()),
            names => Ok(names?.unwrap_or_default()),
        }
    }
}

fn open_spare(root: &Root, pool: &Pool, spare: Option<Spare>) -> Option<(Spare, File)> {
    let spare = spare?;
    let file = spare.open(root).inspect_err(|_| pool.clear()).ok()?;
    Some((spare, file))
}

/// The folder of the body that this object is a part of, with its last `/`, and the part's name in it.
fn body_part(name: &str) -> Option<(&str, &str)> {
    let (upload, _) = name.strip_prefix(BODIES)?.split_once('/')?;
    Some(name.split_at(BODIES.len() + upload.len() + 1)).filter(|(_, part)| !part.contains('/'))
}
