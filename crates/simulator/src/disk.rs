//! A copy of the ledger that remembers its past, so that it can be put back to any instant.

use std::collections::BTreeMap;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use tutti_store::{Fault, Memory, Store};

pub type Objects = BTreeMap<String, Bytes>;

/// The archive, or a mirror's disk. It answers at once, and never fails.
#[derive(Default)]
pub struct Disk {
    present: Memory,
    /// Every write, those that put an earlier state back too. So a past that was undone can return.
    writes: Mutex<Vec<(Instant, String, Option<Bytes>)>>,
}

impl Disk {
    pub fn of(objects: Objects) -> Disk {
        let disk = Disk::default();
        disk.replace(objects);
        disk
    }

    pub fn objects(&self) -> Objects {
        self.present.snapshot()
    }

    pub fn objects_at(&self, instant: Instant) -> Objects {
        let mut objects = Objects::new();
        for (_, name, bytes) in self.writes.lock().iter().take_while(|(at, ..)| *at <= instant) {
            match bytes {
                Some(bytes) => objects.insert(name.clone(), bytes.clone()),
                None => objects.remove(name),
            };
        }
        objects
    }

    pub fn replace(&self, objects: Objects) {
        self.objects().keys().for_each(|name| self.note(name, None));
        objects.iter().for_each(|(name, bytes)| self.note(name, Some(bytes.clone())));
        self.present.replace(objects);
    }

    fn note(&self, name: &str, bytes: Option<Bytes>) {
        self.writes.lock().push((Instant::now(), name.into(), bytes));
    }
}

#[async_trait]
impl Store for Disk {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        let is_created = self.present.create(name, bytes.clone()).await?;
        if is_created {
            self.note(name, Some(bytes));
        }
        Ok(is_created)
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.note(name, Some(bytes.clone()));
        self.present.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.present.get(name).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.present.list(prefix).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.note(name, None);
        self.present.delete(name).await
    }
}
