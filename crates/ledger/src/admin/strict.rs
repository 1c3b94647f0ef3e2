//! A copy whose failed reads a command does not take for damage. A disk that fails a read now may serve it later.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tutti_store::{BODIES, Fault, Page, Store};

use crate::copies::Copies;
use crate::copying::Bounded;
use crate::layout::{self, Part, Position};

/// A body or a pack's entries that the disk cannot read count as silence, so they stop a command if no other copy has them.
pub struct Strict {
    store: Bounded,
    name: String,
}

impl Strict {
    /// The copy of this name, which is strict unless the operator has called what cannot be read lost.
    pub fn unless_lost(copies: &Copies, name: String, store: Arc<dyn Store>) -> Arc<dyn Store> {
        if copies.has_lost_mirrors {
            Arc::new(Bounded(store))
        } else {
            Arc::new(Strict { store: Bounded(store), name })
        }
    }

    pub fn fault(copy: &str, name: &str) -> Fault {
        let object = if name.starts_with(BODIES) { "a waiting batch's body" } else { name };
        Fault::Down(format!("{copy} fails to read {object}. Try again, or give --lost if that is gone for good"))
    }
}

#[async_trait]
impl Store for Strict {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.store.create(name, bytes).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.store.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        let is_pack = matches!(Position::of_part(name), Some((_, Part::Entries))) || layout::was_pack(name);
        match self.store.get(name).await {
            Err(Fault::Damaged) if is_pack || name.starts_with(BODIES) => Err(Strict::fault(&self.name, name)),
            result => result,
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.store.list(prefix).await
    }

    async fn list_within(&self, prefix: &str, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.store.list_within(prefix, silence_max).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.store.list_page(page, silence_max).await
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        self.store.has_each(names, silence_max).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.store.delete(name).await
    }
}
