//! Objects in a bucket of S3, or of any store that honours `If-None-Match: *`.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};

use super::Objects;

/// The objects under one prefix of a bucket.
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    prefix: Path,
}

impl Bucket {
    /// The objects under `prefix`. Nothing is sent yet.
    pub fn new(store: Arc<dyn ObjectStore>, prefix: Path) -> Self {
        Self { store, prefix }
    }

    fn path(&self, path: &str) -> Path {
        self.prefix.parts().chain(path.split('/').map(Into::into)).collect()
    }
}

#[async_trait]
impl Objects for Bucket {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        match self.store.get(&self.path(path)).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?)),
        }
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        match self.store.put_opts(&self.path(path), object.into(), PutMode::Create.into()).await {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            written => Ok(written.map(|_| true)?),
        }
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        Ok(self.store.put(&self.path(path), object.into()).await.map(drop)?)
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        match self.store.delete(&self.path(path)).await {
            Err(Error::NotFound { .. }) => Ok(()),
            deleted => Ok(deleted?),
        }
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let prefix = self.path(folder);
        let listing = match after {
            "" => self.store.list(Some(&prefix)),
            after => self.store.list_with_offset(Some(&prefix), &self.path(&format!("{folder}/{after}"))),
        };
        let found: Vec<_> = listing.try_collect().await?;
        let mut names = Vec::from_iter(found.iter().filter_map(|object| object.location.filename().map(String::from)));
        names.sort();
        Ok(names)
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        let found = self.store.list_with_delimiter(Some(&self.prefix)).await?;
        Ok(found.common_prefixes.iter().filter_map(|top| top.filename().map(String::from)).collect())
    }
}
