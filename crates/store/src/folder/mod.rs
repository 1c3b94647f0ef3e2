//! Objects as files, in a folder that only its owner can read.
//!
//! | Syncs | An entry | A body of N chunks |
//! |---|---|---|
//! | In a folder that others write to as well | 2: its bytes, and then its name | N + 3 |
//! | In a mirror's own | 1, in a spare | 1, in a bundle |

mod bundle;
mod files;
mod inherited;
mod label;
mod objects;
mod spares;
mod staging;
mod threads;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::timeout;

pub use self::files::Space;
use self::files::{Naming, Root, in_background};
use self::inherited::CHAIN;
use self::objects::Objects;
use self::threads::Threads;
use crate::{Committed, Fault, Page, Store};

/// A cold disk looks up so many names in under a second.
const NAMES_IN_A_JOB: usize = 128;

/// A folder on a local disk, or on a network's file system that has hard links.
pub struct Folder {
    objects: Arc<Objects>,
    threads: Arc<Threads>,
    /// Whether the next read of the ledger begins the sync of what the folder has inherited.
    syncs_ahead: AtomicBool,
}

impl Folder {
    /// The objects under `root`. Nothing is read or made yet. While `root` is missing, the store is down: its disk may
    /// not be mounted.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self::of(Objects::new(root.into(), false))
    }

    /// The same, for a coordinator's own mirror. Nothing else may write to `root` meanwhile, and earlier versions will refuse
    /// it. It blocks.
    pub fn of_mirror(root: impl Into<PathBuf>) -> Self {
        let objects = Objects::new(root.into(), true);
        let _no_spares_until_marked = Root::open(&objects.root).and_then(|root| objects.mark_label(&root));
        Self::of(objects).syncing_ahead()
    }

    /// The first write waits for the sync of all that was here before. A standby's is its takeover, so it syncs that early.
    pub(crate) fn syncing_ahead(self) -> Self {
        Self { syncs_ahead: AtomicBool::new(true), ..self }
    }

    fn of(objects: Objects) -> Self {
        Self { objects: Arc::new(objects), threads: Threads::new(), syncs_ahead: AtomicBool::new(false) }
    }

    /// As [`Folder::new`], but it makes `root`, and the folders above it, if they are missing. It blocks.
    pub fn make(root: impl AsRef<Path>) -> io::Result<Self> {
        files::make_root(&std::path::absolute(&root)?)?;
        Ok(Self::new(root.as_ref()))
    }

    /// How much more the folder's disk can take.
    pub async fn free_bytes(&self) -> Result<u64, Fault> {
        Ok(self.space().await?.free_bytes)
    }

    /// The size of the folder's disk.
    pub async fn space(&self) -> Result<Space, Fault> {
        self.run("", |_, root, _| root.space()).await
    }

    /// Runs `job` off the async threads.
    async fn run<T: Send + 'static>(
        &self,
        name: &str,
        job: impl FnOnce(&Objects, &Root, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        refuse_way_out(name)?;
        let (objects, name) = (self.objects.clone(), name.to_owned());
        let done = self.threads.run(move || job(&objects, &Root::open(&objects.root)?, &name)).await;
        done.flatten().map_err(|error| match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Fault::Full,
            io::ErrorKind::InvalidData => Fault::Damaged,
            _ => Fault::Down(format!("{}: {error}", self.objects.root.display())),
        })
    }
}

fn refuse_way_out(name: &str) -> Result<(), Fault> {
    let leads_out = name.starts_with('/') || name.split('/').any(|part| part == "..");
    if leads_out { Err(Fault::Down("an object's name leads out of its folder".into())) } else { Ok(()) }
}

#[async_trait]
impl Store for Folder {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.run(name, move |objects, root, name| objects.write(root, name, &bytes, Naming::IfFree)).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.run(name, move |objects, root, name| objects.write(root, name, &bytes, Naming::Replace)).await.map(drop)
    }

    async fn jot(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.run(name, move |_, root, name| root.jot(name, &bytes)).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        let found = self.run(name, Objects::get).await?;
        if found.is_some() && name.starts_with(CHAIN) && self.syncs_ahead.swap(false, Ordering::Relaxed) {
            let objects = self.objects.clone();
            in_background(move || objects.sync_inherited(&Root::open(&objects.root)?));
        }
        Ok(found.map(Bytes::from))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.run(prefix, |objects, root, prefix| objects.list(root, Page::all(prefix))).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        let (after, last, names_max) = (page.after.to_owned(), page.last.map(String::from), page.names_max);
        let listing = self.run(page.prefix, move |objects, root, prefix| {
            objects.list(root, Page { prefix, after: &after, last: last.as_deref(), names_max })
        });
        timeout(silence_max, listing).await.map_err(|_| Fault::silent_for(silence_max))?
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        let mut has = Vec::new();
        for some in names.chunks(NAMES_IN_A_JOB).map(<[String]>::to_vec) {
            some.iter().try_for_each(|name| refuse_way_out(name))?;
            let job = self.run("", move |objects, root, _| {
                some.iter().map(|name| objects.has(root, name)).collect::<io::Result<Vec<_>>>()
            });
            has.extend(timeout(silence_max, job).await.map_err(|_| Fault::silent_for(silence_max))??);
        }
        Ok(has)
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.run(name, Objects::delete).await
    }

    async fn stage(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.run(name, move |objects, root, name| objects.stage(root, name, &bytes)).await
    }

    async fn commit(&self, folder: &str, staged: Vec<String>, last: Vec<(String, Bytes)>) -> Result<Committed, Fault> {
        let (names, parts) = (Vec::from_iter(last.iter().map(|(name, _)| name.clone())), last.clone());
        let bundled =
            self.run(folder, move |objects, root, folder| objects.commit_bundle(root, folder, &parts)).await?;
        let is_synced = bundled.is_some();
        let write = async |(name, bytes): (String, Bytes)| {
            self.run(&name, move |objects, root, name| objects.write_file(root, name, &bytes, Naming::IfFree)).await
        };
        let are_new =
            if let Some(are_new) = bundled { are_new } else { try_join_all(last.into_iter().map(write)).await? };
        let finish = move |objects: &Objects, root: &Root, folder: &str| {
            if !is_synced {
                objects.sync_names(root, folder)?;
            }
            let held = objects.list(root, Page::all(folder))?;
            if names.iter().any(|name| held.binary_search(name).is_err()) {
                return Err(io::Error::other("a body's folder was removed while it was written"));
            }
            Ok(Committed::new(are_new, staged, &held))
        };
        self.run(folder, finish).await
    }
}

#[cfg(test)]
#[path = "../../tests/unit/power.rs"]
mod tests;
