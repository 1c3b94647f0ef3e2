//! An engine in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use async_trait::async_trait;
use bytes::Bytes;

use super::{Key, Store, StoreError, Transaction};

/// A store that never fails and keeps nothing on disk. Tests and simulators wrap it to add faults.
#[derive(Debug, Default)]
pub struct MemoryStore(Mutex<BTreeMap<Key, Bytes>>);

impl MemoryStore {
    /// [`Store::read`], at once.
    pub fn scan(&self, keys: Range<Key>, limit: usize) -> Vec<(Key, Bytes)> {
        self.entries().range(keys).take(limit).map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    /// [`Store::commit`], at once.
    pub fn apply(&self, transaction: Transaction) -> bool {
        let mut entries = self.entries();
        if transaction.checks.iter().any(|(key, value)| entries.get(key) != value.as_ref()) {
            return false;
        }
        for keys in transaction.deletes {
            entries.extract_if(keys, |_, _| true).for_each(drop);
        }
        entries.extend(transaction.puts);
        true
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<Key, Bytes>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[async_trait]
impl Store for MemoryStore {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        Ok(self.scan(keys, limit))
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        transaction.check_keys()?;
        Ok(self.apply(transaction))
    }
}
