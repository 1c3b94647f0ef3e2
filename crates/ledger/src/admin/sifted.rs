//! A copy that reads each object before it admits to having it. Whatever goes by names then takes the damaged ones for missing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::Instant;
use tutti_store::{Fault, Store};

use crate::copying::Bounded;
use crate::indexes::next_batch_size;
use crate::layout::SET_ASIDE;
use crate::object::{self, Opened, Stored};

const READS_AT_ONCE_MAX: usize = 16;

pub struct Sifted {
    store: Bounded,
    passes: fn(&Opened) -> bool,
    has_met_damage: AtomicBool,
}

impl Sifted {
    /// An object that can be read still counts as damaged unless it `passes`.
    pub fn of(store: Arc<dyn Store>, passes: fn(&Opened) -> bool) -> Arc<Sifted> {
        Arc::new(Sifted { store: Bounded(store), passes, has_met_damage: false.into() })
    }

    pub fn has_met_damage(&self) -> bool {
        self.has_met_damage.load(Relaxed)
    }

    /// Those of these objects that are not damaged.
    async fn sift(&self, names: Vec<String>) -> Result<Vec<String>, Fault> {
        let (mut sound, mut rest, mut size) = (Vec::new(), &names[..], 1);
        while !rest.is_empty() {
            let (began, batch);
            (began, (batch, rest)) = (Instant::now(), rest.split_at(size.min(rest.len())));
            sound.extend(try_join_all(batch.iter().map(|name| self.is_sound(name))).await?);
            size = next_batch_size(size, began.elapsed()).min(READS_AT_ONCE_MAX);
        }
        Ok(names.into_iter().zip(sound).filter_map(|(name, is_sound)| is_sound.then_some(name)).collect())
    }

    async fn is_sound(&self, name: &str) -> Result<bool, Fault> {
        let is_sound = name.starts_with(SET_ASIDE)
            || match object::get(&self.store, name).await? {
                Stored::Absent => true,
                Stored::Damaged => false,
                Stored::Readable(opened) => (self.passes)(&opened),
            };
        self.has_met_damage.fetch_or(!is_sound, Relaxed);
        Ok(is_sound)
    }
}

#[async_trait]
impl Store for Sifted {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.store.create(name, bytes).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.store.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.store.get(name).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.list_within(prefix, Duration::MAX).await
    }

    async fn list_within(&self, prefix: &str, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.sift(self.store.list_within(prefix, silence_max).await?).await
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        let has = self.store.has_each(names, silence_max).await?;
        let sound =
            self.sift(names.iter().zip(has).filter(|(_, has)| *has).map(|(name, _)| name.clone()).collect()).await?;
        Ok(names.iter().map(|name| sound.binary_search(name).is_ok()).collect())
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.store.delete(name).await
    }
}
