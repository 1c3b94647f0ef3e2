//! Objects in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Fault, Page, Store};

/// A store that never fails, and uses neither threads nor a clock. Tests and simulators wrap it to add faults.
#[derive(Debug, Default)]
pub struct Memory(Mutex<BTreeMap<String, Bytes>>);

impl Memory {
    /// Every object, by its name.
    pub fn snapshot(&self) -> BTreeMap<String, Bytes> {
        self.0.lock().clone()
    }

    /// Forgets every object, and holds those of `snapshot` instead.
    pub fn replace(&self, snapshot: BTreeMap<String, Bytes>) {
        *self.0.lock() = snapshot;
    }
}

#[async_trait]
impl Store for Memory {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        let mut objects = self.0.lock();
        let is_free = !objects.contains_key(name);
        objects.entry(name.into()).or_insert(bytes);
        Ok(is_free)
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.0.lock().insert(name.into(), bytes);
        Ok(())
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        Ok(self.0.lock().get(name).cloned())
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.list_page(Page::all(prefix), Duration::MAX).await
    }

    async fn list_page(&self, page: Page<'_>, _: Duration) -> Result<Vec<String>, Fault> {
        let objects = self.0.lock();
        let names = objects.range(page.prefix.max(page.after).to_owned()..).map(|(name, _)| name);
        let names = names.take_while(|name| name.starts_with(page.prefix) && !page.ends_before(name));
        Ok(names.filter(|name| page.spans(name)).take(page.names_max).cloned().collect())
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.0.lock().remove(name);
        Ok(())
    }
}
