//! Where the provers with one budget find each other's caches.

use std::any::Any;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// A digest of what a cache is made from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Origin(pub blake3::Hash);

/// The caches of all the provers with one budget. It keeps none of them alive.
#[derive(Default)]
pub struct SharedCaches(Mutex<HashMap<Origin, Weak<dyn Any + Send + Sync>>>);

impl SharedCaches {
    /// The cache of this origin that some prover has, or else a new one.
    pub fn get_or_insert_with<T: Any + Send + Sync>(&self, origin: Origin, new: impl FnOnce() -> T) -> Arc<T> {
        let mut caches = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        caches.retain(|_, cache| cache.strong_count() > 0);
        if let Some(cache) = caches.get(&origin).and_then(Weak::upgrade) {
            return cache.downcast().expect("an origin names the field and the kind of cache");
        }
        let cache = Arc::new(new());
        let weak: Weak<T> = Arc::downgrade(&cache);
        caches.insert(origin, weak);
        cache
    }
}
