//! Objects as files, in a folder that only its owner can read.

mod files;
mod threads;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::timeout;

pub use self::files::Space;
use self::files::{Naming, Root, SyncedFolders};
use self::threads::Threads;
use crate::{BODIES, Fault, Page, RESERVE_BYTES, Store};

const CHAIN: &str = "chain/";
/// A cold disk looks up so many names in under a second.
const NAMES_IN_A_JOB: usize = 128;

/// A folder on a local disk, or on a network's file system that has hard links.
pub struct Folder {
    root: PathBuf,
    threads: Arc<Threads>,
    synced: Arc<SyncedFolders>,
    inherited: Arc<Inherited>,
}

/// The log that was in the folder before this process. Nothing is added to that log until it is synced.
#[derive(Default)]
struct Inherited {
    has_sync_begun: AtomicBool,
    is_synced: AtomicBool,
}

impl Inherited {
    /// Callers do not wait for each other, since one may hang on a mount that has been replaced since.
    fn sync(&self, root: &Root) -> io::Result<()> {
        if !self.is_synced.load(Ordering::Acquire) {
            root.sync_recent(CHAIN)?;
            self.is_synced.store(true, Ordering::Release);
        }
        Ok(())
    }
}

impl Folder {
    /// The objects under `root`. Nothing is read or made yet. While `root` is missing, the store is down: its disk may
    /// not be mounted.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into(), threads: Threads::new(), synced: Arc::default(), inherited: Arc::default() }
    }

    /// The same, but it makes `root`, and the folders above it, if they are missing. It blocks.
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
        self.run("", |root, _| root.space()).await
    }

    /// Runs `job` off the async threads.
    async fn run<T: Send + 'static>(
        &self,
        name: &str,
        job: impl FnOnce(&Root, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        refuse_way_out(name)?;
        let (path, name) = (self.root.clone(), name.to_owned());
        let done = self.threads.run(move || job(&Root::open(&path)?, &name)).await;
        done.flatten().map_err(|error| match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Fault::Full,
            io::ErrorKind::InvalidData => Fault::Damaged,
            _ => Fault::Down(format!("{}: {error}", self.root.display())),
        })
    }

    async fn write(&self, name: &str, bytes: Bytes, naming: Naming) -> Result<bool, Fault> {
        let (synced, inherited) = (self.synced.clone(), self.inherited.clone());
        let write = move |root: &Root, name: &str| {
            if name.starts_with(BODIES) && root.space()?.free_bytes < RESERVE_BYTES + bytes.len() as u64 {
                return Err(io::ErrorKind::StorageFull.into());
            }
            if name.starts_with(CHAIN) {
                inherited.sync(root)?;
            }
            root.write(name, &bytes, naming, &synced)
        };
        self.run(name, write).await
    }
}

fn refuse_way_out(name: &str) -> Result<(), Fault> {
    let leads_out = name.starts_with('/') || name.split('/').any(|part| part == "..");
    if leads_out { Err(Fault::Down("an object's name leads out of its folder".into())) } else { Ok(()) }
}

#[async_trait]
impl Store for Folder {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.write(name, bytes, Naming::IfFree).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.write(name, bytes, Naming::Replace).await.map(drop)
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        let found = self.run(name, Root::read).await?;
        // Begun now, the sync does not hold up a standby's first write, which is its takeover.
        if found.is_some() && name.starts_with(CHAIN) && !self.inherited.has_sync_begun.swap(true, Ordering::Relaxed) {
            let (root, inherited) = (self.root.clone(), self.inherited.clone());
            let _else_a_write_syncs = std::thread::Builder::new().spawn(move || inherited.sync(&Root::open(&root)?));
        }
        Ok(found.map(Bytes::from))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.run(prefix, Root::list).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        let (after, last, names_max) = (page.after.to_owned(), page.last.map(String::from), page.names_max);
        let listing = self.run(page.prefix, move |root, prefix| {
            root.list_page(Page { prefix, after: &after, last: last.as_deref(), names_max })
        });
        timeout(silence_max, listing).await.map_err(|_| Fault::silent_for(silence_max))?
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        let mut has = Vec::new();
        for some in names.chunks(NAMES_IN_A_JOB).map(<[String]>::to_vec) {
            some.iter().try_for_each(|name| refuse_way_out(name))?;
            let job =
                self.run("", move |root, _| some.iter().map(|name| root.has(name)).collect::<io::Result<Vec<_>>>());
            has.extend(timeout(silence_max, job).await.map_err(|_| Fault::silent_for(silence_max))??);
        }
        Ok(has)
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.run(name, Root::delete).await
    }
}
