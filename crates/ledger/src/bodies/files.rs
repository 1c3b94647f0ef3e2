//! A member's chunks on its disk.
//!
//! ```text
//! body.QUEUE.EPOCH.SEQUENCE.INDEX    the chunk's checksum in four bytes, little-endian, and then the chunk
//! .tmpXXXXXX                         a chunk that is being written; it gets its name once it is synced
//! ```

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use tempfile::NamedTempFile;

use super::{Chunk, Holder};
use crate::schema::Upload;
use crate::store::{Key, StoreError};

/// What bodies leave free on the disk, for etcd. A body goes only once etcd has written its outcome, and etcd's log grows
/// by 64 MB at a time.
const RESERVE_BYTES: u64 = 192 << 20;
const PARTIAL_PREFIX: &str = ".tmp";

/// A folder of chunks, for one process. Clones are the same folder.
#[derive(Clone)]
pub struct BodyFiles {
    folder: Arc<Path>,
    /// The chunks that a leader has [released](Holder::release).
    released: Arc<Mutex<BTreeSet<Key>>>,
    /// Held while the folder is made, so that nobody takes it for durable too soon.
    making: Arc<Mutex<()>>,
}

impl BodyFiles {
    /// The folder is made when the first chunk comes.
    pub fn new(folder: PathBuf) -> Self {
        Self { folder: folder.into(), released: Arc::default(), making: Arc::default() }
    }

    /// Deletes what a crash has left half written. Call it before any chunk is put.
    pub async fn delete_partial(&self) -> io::Result<()> {
        self.on_disk(|files| {
            let mut partial = files.names()?.into_iter().filter(|name| name.starts_with(PARTIAL_PREFIX));
            partial.try_for_each(|name| fs::remove_file(files.folder.join(name)))
        })
        .await
    }

    /// Gives each chunk a second name in `other`, on the same disk, unless `other` has one of that key.
    pub async fn link_into(&self, other: &Self) -> io::Result<()> {
        self.transfer(other, |from, to| match fs::hard_link(from, to) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(_) if fs::read(from).is_err() => Ok(()), // A chunk that cannot be read is of no use to keep.
            linked => {
                linked.map_err(|error| io::Error::new(error.kind(), format!("cannot link {}: {error}", to.display())))
            }
        })
        .await
    }

    /// Moves each chunk to `other`, on the same disk, in place of any of that key.
    pub async fn move_into(&self, other: &Self) -> io::Result<()> {
        // A rename does nothing if both names are of one file.
        self.transfer(other, |from, to| fs::rename(from, to).and_then(|()| fs::remove_file(from))).await
    }

    async fn transfer(&self, other: &Self, how: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
        let (keys, other) = (self.keys().await?, other.clone());
        if keys.is_empty() {
            return Ok(());
        }
        self.on_disk(move |files| {
            other.make_folder()?;
            for key in keys {
                if_present(how(&files.path_of(&key)?, &other.path_of(&key)?))?;
            }
            sync(&other.folder)
        })
        .await
    }

    pub(super) async fn keys(&self) -> io::Result<BTreeSet<Key>> {
        let keys = self.on_disk(Self::names).await?.into_iter().map(|name| name.replace('.', "/"));
        Ok(keys.filter(|key| Upload::of_chunk(key).is_some()).collect())
    }

    pub(super) fn released(&self) -> MutexGuard<'_, BTreeSet<Key>> {
        self.released.lock().expect("no holder of the lock panics")
    }

    pub(super) async fn delete(&self, key: Key) -> io::Result<()> {
        self.released().remove(&key);
        self.on_disk(move |files| if_present(fs::remove_file(files.path_of(&key)?)).map(drop)).await
    }

    /// Checks that a chunk could be put now.
    pub async fn check_writable(&self) -> Result<(), StoreError> {
        let probe = |files: &Self| files.check_room().and_then(|()| tempfile::tempfile_in(&files.folder)).map(drop);
        self.on_disk(probe).await.map_err(|error| self.explain(error))
    }

    fn check_room(&self) -> io::Result<()> {
        self.make_folder()?;
        let disk = rustix::fs::statvfs(&*self.folder)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < RESERVE_BYTES {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn write(&self, chunk: &Chunk) -> io::Result<()> {
        let path = self.path_of(&chunk.key)?;
        self.check_room()?;
        let mut partial = NamedTempFile::with_prefix_in(PARTIAL_PREFIX, &self.folder)?;
        partial.write_all(&chunk.checksum.to_le_bytes())?;
        partial.write_all(&chunk.bytes)?;
        // The check follows the write, so that it covers all the time for which the chunk was in a process's memory.
        if !chunk.is_intact() {
            return Err(io::Error::other("a body was damaged on its way; if this recurs, test the leader's memory"));
        }
        partial.as_file().sync_all()?;
        self.released().remove(&chunk.key);
        partial.persist(path)?;
        sync(&self.folder)
    }

    fn read(&self, key: Key) -> io::Result<Option<Chunk>> {
        let Some(mut bytes) = if_present(fs::read(self.path_of(&key)?))?.map(Bytes::from) else { return Ok(None) };
        Ok(Some(Chunk { key, checksum: bytes.try_get_u32_le().unwrap_or_default(), bytes }))
    }

    fn checksum_of(&self, key: &str) -> io::Result<u32> {
        let mut checksum = [0; 4];
        File::open(self.path_of(key)?)?.read_exact(&mut checksum)?;
        Ok(u32::from_le_bytes(checksum))
    }

    fn make_folder(&self) -> io::Result<()> {
        let _making = self.making.lock().expect("no holder of the lock panics");
        let folder = std::path::absolute(&self.folder)?;
        let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        folder.ancestors().skip(1).take(missing).try_for_each(sync)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let entries = if_present(fs::read_dir(&self.folder))?.into_iter().flatten();
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn path_of(&self, key: &str) -> io::Result<PathBuf> {
        Upload::of_chunk(key).ok_or_else(|| io::Error::other(format!("{key} is not the key of a chunk")))?;
        Ok(self.folder.join(key.replace('/', ".")))
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let files = self.clone();
        tokio::task::spawn_blocking(move || work(&files)).await?
    }

    pub(super) fn explain(&self, error: io::Error) -> StoreError {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StoreError::Full,
            _ => StoreError::Unavailable(format!("{}: {error}", self.folder.display())),
        }
    }
}

#[async_trait]
impl Holder for BodyFiles {
    async fn put(&self, chunk: Chunk) -> Result<(), StoreError> {
        self.on_disk(move |files| files.write(&chunk)).await.map_err(|error| self.explain(error))
    }

    async fn holds(&self, chunks: Vec<(Key, Option<u32>)>) -> Result<Vec<bool>, StoreError> {
        let look = move |files: &Self| {
            let has = |(key, wanted): (Key, Option<u32>)| match files.checksum_of(&key) {
                Ok(found) => Ok(wanted.is_none_or(|wanted| wanted == found)),
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(false),
                Err(error) => Err(error),
            };
            chunks.into_iter().map(has).collect()
        };
        self.on_disk(look).await.map_err(|error| self.explain(error))
    }

    async fn get(&self, key: Key) -> Result<Option<Chunk>, StoreError> {
        self.on_disk(move |files| files.read(key)).await.map_err(|error| self.explain(error))
    }

    async fn release(&self, ranges: Vec<Range<Key>>) -> Result<(), StoreError> {
        let keys = self.keys().await.map_err(|error| self.explain(error))?;
        self.released().extend(keys.into_iter().filter(|key| ranges.iter().any(|range| range.contains(key))));
        Ok(())
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
