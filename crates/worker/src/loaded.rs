//! The keys in memory. A key stays for as long as a run uses it, or its slice has its home on this worker.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use tracing::warn;
use tutti_keys::{Cache, NamedCurve};
use tutti_protocol::SliceId;
use tutti_prover::SliceKey;

pub(crate) struct LoadedKeys<C: NamedCurve> {
    pub cache: Arc<Cache>,
    state: Mutex<State<C>>,
}

struct State<C: NamedCurve> {
    in_use: HashMap<SliceId, Weak<SliceKey<C>>>,
    /// The home slices, each with its key once that is loaded.
    pinned: HashMap<SliceId, Option<Arc<SliceKey<C>>>>,
}

impl<C: NamedCurve> LoadedKeys<C> {
    pub fn new(cache: Arc<Cache>) -> Self {
        LoadedKeys { cache, state: Mutex::new(State { in_use: HashMap::new(), pinned: HashMap::new() }) }
    }

    /// A slice's key, from memory or from disk. `None` if it is missing or damaged, and is now gone from the disk.
    pub fn get(&self, slice: SliceId) -> Option<Arc<SliceKey<C>>> {
        let in_memory = self.lock().in_use.get(&slice).and_then(Weak::upgrade);
        let read = || self.cache.load(slice).inspect_err(|error| warn!(slice, "fetching a key again: {error}")).ok();
        let key = in_memory.or_else(|| read().map(Arc::new))?;
        let mut state = self.lock();
        // Another thread may have read it meanwhile.
        let key = state.in_use.get(&slice).and_then(Weak::upgrade).unwrap_or(key);
        state.in_use.insert(slice, Arc::downgrade(&key));
        state.pinned.entry(slice).and_modify(|pinned| *pinned = Some(key.clone()));
        Some(key)
    }

    /// From now on keeps just these slices' keys between batches.
    pub fn pin(&self, slices: &[SliceId]) {
        let mut state = self.lock();
        state.pinned.retain(|slice, _| slices.contains(slice));
        slices.iter().for_each(|&slice| _ = state.pinned.entry(slice).or_default());
    }

    /// Forgets the keys in memory, which may be corrupt, so that each is read from disk again before its next use.
    pub fn unload_all(&self) {
        let mut state = self.lock();
        state.in_use.clear();
        state.pinned.values_mut().for_each(|key| *key = None);
    }

    fn lock(&self) -> MutexGuard<'_, State<C>> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
