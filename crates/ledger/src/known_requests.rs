//! Which entries of idempotency keys the store must have.
//!
//! Any other lost record leaves a gap that shows. A lost key, or a queue's only pack, looks like one that never was, and its
//! batch would get a second id. So a term remembers those that it has seen in the archive or the store, or has written.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

/// A hash of the name of each loose key and each pack. Packed keys take no memory.
#[derive(Default)]
pub struct KnownRequests(Mutex<BTreeSet<[u8; 16]>>);

impl KnownRequests {
    /// Notes that the store has these keys, which may be of any kind.
    pub fn add(&self, keys: impl IntoIterator<Item = impl AsRef<str>>) {
        let hashes = Vec::from_iter(keys.into_iter().filter_map(|key| hash_of(key.as_ref())));
        self.hashes().extend(hashes);
    }

    pub fn remove(&self, key: &str) {
        if let Some(hash) = hash_of(key) {
            self.hashes().remove(&hash);
        }
    }

    pub fn has(&self, key: &str) -> bool {
        hash_of(key).is_some_and(|hash| self.hashes().contains(&hash))
    }

    fn hashes(&self) -> MutexGuard<'_, BTreeSet<[u8; 16]>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

fn hash_of(key: &str) -> Option<[u8; 16]> {
    crate::schema::holds_requests(key)
        .then(|| *crate::digest(key.as_bytes()).first_chunk().expect("a digest is longer"))
}
