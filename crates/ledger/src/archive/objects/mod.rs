//! The narrow interface under the archive: whole objects with names, and a write that succeeds only if the name is free.

mod bucket;
mod folder;
mod memory;

use std::io;

use async_trait::async_trait;
pub use bucket::Bucket;
use bytes::Bytes;
pub use folder::Folder;
pub use memory::MemoryObjects;

/// A durable store of objects, each named `FOLDER/NAME`. An object appears whole or not at all. After an error, a write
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

    /// The names in `folder` that sort after `after`, in order. A store that does not exist has none.
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>>;

    /// Makes the store itself, if it does not exist. No write does that: a missing folder may be a disk that is not mounted.
    async fn make(&self) -> io::Result<()> {
        Ok(())
    }

    /// Deletes what writes that were cut short have left behind.
    async fn tidy(&self) -> io::Result<()> {
        Ok(())
    }
}
