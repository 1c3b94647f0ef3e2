//! The narrow interface under the ledger: ordered keys, reads that are never stale, and compare-and-set.

mod answers;
mod chunk_files;
mod database;
mod embedded;
mod etcd;
mod gauge;
mod members;
mod memory;
mod neighbours;
mod overlay;
mod pacing;
mod reserve;
mod table;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
pub use embedded::EmbeddedStore;
pub use etcd::EtcdStore;
pub use memory::MemoryStore;
use tokio::sync::watch;

use crate::Digest;
use crate::bodies::Holder;
use crate::schema::SEAT;

/// Keys are text, and sort bytewise.
pub type Key = String;

/// A durable, linearizable map. Each call is one attempt: the ledger sets deadlines and tries again.
///
/// The ledger checks values, and an engine checks keys. If a bad bit has changed a key, no read gives its value under
/// the new key, or passes over the old one in silence: it fails, or gives an empty value, which the ledger's check refuses.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// The first `limit` entries in `keys`, in order, as of some moment during the call.
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError>;

    /// Whether one call shows all these entries, as surely as a read of each would. `false` says nothing, and is the answer
    /// of an engine whose reads are cheap.
    async fn is_seen_to_hold(&self, _entries: &[(Key, Bytes)]) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// The value of a key that is written once and never changed. It may be cheaper than [`Store::read`], at a price:
    /// it may miss a recent write, or return what has since been deleted.
    async fn peek(&self, key: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.read(only(key), 1).await?.pop().map(|(_, value)| value))
    }

    /// Whether a chunk that was written is still there.
    async fn has_chunk(&self, key: &str) -> Result<bool, StoreError> {
        Ok(self.peek(key).await?.is_some())
    }

    /// Each replica's holder of chunks, if the store is not to keep chunks itself.
    fn holders(&self) -> Vec<Arc<dyn Holder>> {
        Vec::new()
    }

    /// How many copies of the map there are, each on a disk of its own.
    fn replicas(&self) -> usize {
        1
    }

    /// As [`Store::read`], but from one replica's copy.
    async fn read_replica(
        &self,
        _replica: usize,
        keys: Range<Key>,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.read(keys, limit).await
    }

    /// If this key's value was damaged on its way to the replicas, stores the empty value that reads give, so that a check can match it.
    async fn correct(&self, _key: &str) -> Result<(), StoreError> {
        Ok(())
    }

    /// An estimate of how much more can be stored, made without waiting. Batches are refused by it, and nothing else.
    fn free_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Why every call fails until an operator acts, if the last call has shown that. It does not wait.
    fn why_ruined(&self) -> Option<String> {
        None
    }

    /// This process's [delay](crate::delay), without waiting. The first call begins to measure it.
    fn delay(&self) -> Option<Duration> {
        None
    }

    /// Applies all the writes, durably, if all the checks hold, and says whether they held.
    ///
    /// An engine may send a transaction along several paths, and each copy may arrive at any later time. So a
    /// transaction must be harmless when repeated, and `false` may mean that another copy came first.
    ///
    /// A copy of a [checksummed](Transaction::checksummed) transaction in which a key has changed is not applied.
    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError>;

    /// The number of the replicas' last election. They hold one whenever they have all been stopped.
    async fn election(&self) -> Result<u64, StoreError> {
        Ok(0)
    }

    /// What sets these replicas apart from others with the same entries, once they have answered. It lasts while any of
    /// their disks does.
    fn id(&self) -> watch::Receiver<Option<u64>> {
        watch::channel(None).1
    }
}

/// An atomic compare-and-set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transaction {
    /// Each key must have exactly this value, or be absent.
    pub checks: Vec<(Key, Option<Bytes>)>,
    /// Ranges to delete. They hold no key of `puts`.
    pub deletes: Vec<Range<Key>>,
    /// Values to write, each under a different key.
    pub puts: Vec<(Key, Bytes)>,
    /// Covers the checks, the ranges, the keys to write and any new seat, once the transaction is [checksummed](Transaction::checksummed).
    pub checksum: Option<Digest>,
}

impl Transaction {
    /// Adds a check.
    pub fn check(mut self, key: impl Into<Key>, value: Option<Bytes>) -> Self {
        self.checks.push((key.into(), value));
        self
    }

    /// Adds a range to delete.
    pub fn delete(mut self, keys: Range<Key>) -> Self {
        self.deletes.push(keys);
        self
    }

    /// Adds a value to write.
    pub fn put(mut self, key: impl Into<Key>, value: Bytes) -> Self {
        self.puts.push((key.into(), value));
        self
    }

    /// Gives a complete transaction its checksum, unless it has one. It may then wait for the store for seconds, and a bit
    /// that flips in a key meanwhile spoils no other entry.
    pub fn checksummed(self) -> Self {
        Self { checksum: self.checksum.or_else(|| Some(self.checksum_now())), ..self }
    }

    /// An engine calls this as late as it can. After an error, another copy may still be applied.
    fn check_keys(&self) -> Result<(), StoreError> {
        if self.checksum.is_some_and(|checksum| checksum != self.checksum_now()) {
            return Err(StoreError::Unavailable("a write was damaged as it waited; test this machine's memory".into()));
        }
        Ok(())
    }

    fn checksum_now(&self) -> Digest {
        // A term can mend its other values afterwards, but only while it has its seat.
        let puts = self.puts.iter().map(|(key, value)| (key, (key == SEAT).then_some(value)));
        crate::checksum(&(&self.checks, &self.deletes, Vec::from_iter(puts)))
    }
}

/// Why a store gave no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// There is no room. The transaction may have been applied, but will not be later: a read tells which.
    #[error("no space left")]
    Full,
    /// The transaction may have been applied, or may be yet.
    #[error("{0}")]
    Unavailable(String),
    /// The call has met an entry whose key is not the one that it was written under. Nothing was written.
    #[error("{0}")]
    Damaged(String),
}

/// The range that holds just `key`.
pub fn only(key: &str) -> Range<Key> {
    key.to_owned()..format!("{key}\0")
}
