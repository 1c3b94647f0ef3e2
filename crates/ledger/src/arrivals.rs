//! Shows a coordinator each chunk that its mirror is sent, so that it has a body before the body is saved.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tutti_records::UploadId;
use tutti_store::{Committed, Fault, Page, Store};

use crate::{layout, object};

/// A part of a body. Chunks may come in any order, twice, or never.
pub struct Chunk {
    /// The upload that it belongs to.
    pub upload: UploadId,
    /// Its place in the body.
    pub offset: u64,
    /// Its bytes, which have the hash that their sender took.
    pub bytes: Bytes,
}

/// The same disk, which also calls `on_chunk` before it writes a chunk. That must not block.
pub fn watch_chunks(disk: Arc<dyn Store>, on_chunk: impl Fn(Chunk) + Send + Sync + 'static) -> Arc<dyn Store> {
    Arc::new(Watched { disk, on_chunk })
}

struct Watched<F> {
    disk: Arc<dyn Store>,
    on_chunk: F,
}

impl<F: Fn(Chunk)> Watched<F> {
    fn show(&self, name: &str, bytes: &Bytes) {
        if let Some(upload) = layout::upload_of(name)
            && let Some(offset) = offset_in(name)
            && let Some(opened) = object::open(bytes.clone())
        {
            (self.on_chunk)(Chunk { upload, offset, bytes: opened.payload });
        }
    }
}

#[async_trait]
impl<F: Fn(Chunk) + Send + Sync> Store for Watched<F> {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.show(name, &bytes);
        self.disk.create(name, bytes).await
    }

    async fn stage(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.show(name, &bytes);
        self.disk.stage(name, bytes).await
    }

    async fn commit(&self, folder: &str, staged: Vec<String>, last: Vec<(String, Bytes)>) -> Result<Committed, Fault> {
        last.iter().for_each(|(name, bytes)| self.show(name, bytes));
        self.disk.commit(folder, staged, last).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.disk.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.disk.get(name).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.disk.list(prefix).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.disk.list_page(page, silence_max).await
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        self.disk.has_each(names, silence_max).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.disk.delete(name).await
    }
}

/// The offset in a name from [`layout::chunk`]. A seal's has none.
fn offset_in(name: &str) -> Option<u64> {
    name.rsplit_once('/')?.1.split_once('-')?.0.parse().ok()
}
