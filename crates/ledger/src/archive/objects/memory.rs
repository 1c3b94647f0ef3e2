//! Objects in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};

use async_trait::async_trait;
use bytes::Bytes;

use super::Objects;

/// A store that never fails and keeps nothing on disk. Tests and simulators wrap it to add faults.
#[derive(Debug, Default)]
pub struct MemoryObjects(Mutex<BTreeMap<String, Bytes>>);

impl MemoryObjects {
    /// Every object, by its path, to read or to change.
    pub fn all(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[async_trait]
impl Objects for MemoryObjects {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        Ok(self.all().get(path).cloned())
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        let mut all = self.all();
        let is_free = !all.contains_key(path);
        all.entry(path.into()).or_insert(object);
        Ok(is_free)
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        self.all().insert(path.into(), object);
        Ok(())
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        self.all().remove(path);
        Ok(())
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (all, prefix) = (self.all(), format!("{folder}/"));
        let names = all.range(format!("{prefix}{after}\0")..).map_while(|(path, _)| path.strip_prefix(&prefix));
        Ok(names.map(String::from).collect())
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        let mut tops = Vec::from_iter(self.all().keys().filter_map(|path| Some(path.split_once('/')?.0.to_owned())));
        tops.dedup();
        Ok(tops)
    }
}
