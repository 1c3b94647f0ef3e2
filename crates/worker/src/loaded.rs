//! The keys in memory, on any curve. A key stays for as long as a run uses it, or its slice is a home slice of a set
//! that is kept warm. Sets with one SRS share their keys.

use std::any::Any;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tracing::warn;
use tutti_protocol::{KeyId, SrsId};

/// A slice's key. Its type depends on the curve, which its SRS fixes.
type Key = dyn Any + Send + Sync;

#[derive(Default)]
pub(crate) struct LoadedKeys(Mutex<State>);

#[derive(Default)]
struct State {
    in_use: HashMap<KeyId, Weak<Key>>,
    /// The keys that stay between batches, once they are loaded.
    pinned: HashMap<KeyId, Option<Arc<Key>>>,
}

impl LoadedKeys {
    /// A key, from memory or else by `read`. `None` if it is missing or damaged, and is now gone from the disk.
    pub fn get<K: Any + Send + Sync>(
        &self,
        id: KeyId,
        read: impl FnOnce() -> Result<K, tutti_keys::Error>,
    ) -> Option<Arc<K>> {
        let in_memory = self.0.lock().in_use.get(&id).and_then(Weak::upgrade);
        let key = match in_memory {
            Some(key) => key,
            None => {
                Arc::new(read().inspect_err(|error| warn!(slice = id.slice, "fetching a key again: {error}")).ok()?)
            }
        };
        let mut state = self.0.lock();
        // Another thread may have read it meanwhile.
        let key = state.in_use.get(&id).and_then(Weak::upgrade).unwrap_or(key);
        state.in_use.insert(id, Arc::downgrade(&key));
        state.pinned.entry(id).and_modify(|pinned| *pinned = Some(key.clone()));
        key.downcast().ok()
    }

    /// From now on keeps just these keys between batches.
    pub fn pin(&self, keys: &HashSet<KeyId>) {
        let mut state = self.0.lock();
        state.pinned.retain(|key, _| keys.contains(key));
        for &key in keys {
            state.pinned.entry(key).or_default();
        }
    }

    /// Lets go of the pinned keys of every SRS but these. Each is pinned again when it is next read.
    pub fn release_all_but(&self, kept: &[SrsId]) {
        for (_, key) in self.0.lock().pinned.iter_mut().filter(|(id, _)| !kept.contains(&id.srs)) {
            *key = None;
        }
    }

    /// Forgets the keys in memory, which may be corrupt, so that each is read from disk again before its next use.
    pub fn unload_all(&self) {
        self.0.lock().in_use.clear();
        self.release_all_but(&[]);
    }
}
