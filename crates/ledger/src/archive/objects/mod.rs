//! The narrow interface under the archive: whole objects with names, and a write that succeeds only if the name is free.

mod bucket;
mod folder;
mod memory;
mod threads;

use std::io;

use async_trait::async_trait;
pub use bucket::Bucket;
use bytes::Bytes;
pub use folder::Folder;
pub use memory::MemoryObjects;

/// The size of a store's disk.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// How much more can be written.
    pub free_bytes: u64,
    /// How much the disk holds when it is full.
    pub total_bytes: u64,
}

/// A durable store of objects, each named `TOP/FOLDER/NAME`. An object appears whole or not at all. After an error, a write
/// may have been applied, or may be yet.
#[async_trait]
pub trait Objects: Send + Sync + 'static {
    /// The object, if there is one.
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>>;

    /// Writes the object only if there is none, and says whether it did. Of several calls at once, at most one does.
    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool>;

    /// Writes the object, in place of any other.
    async fn put(&self, path: &str, object: Bytes) -> io::Result<()>;

    /// Deletes the object, if there is one.
    async fn delete(&self, path: &str) -> io::Result<()>;

    /// The names in `TOP/FOLDER` that sort after `after`, in order. A store that does not exist has none.
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>>;

    /// The top folders, in any order.
    async fn tops(&self) -> io::Result<Vec<String>>;

    /// Makes a top folder, and the store itself if need be. No write does that: where a top folder is missing, the store
    /// may be another's, or a disk that is not mounted.
    async fn make(&self, _top: &str) -> io::Result<()> {
        Ok(())
    }

    /// The size of the disk, if the store has a limit.
    async fn space(&self) -> io::Result<Space> {
        Ok(Space { free_bytes: u64::MAX, total_bytes: u64::MAX })
    }

    /// Deletes what writes under `top` that were cut short have left behind.
    async fn tidy(&self, _top: &str) -> io::Result<()> {
        Ok(())
    }
}
