//! Opening the ledger, and all that any coordinator may read.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use crate::high_water::HighWater;
use crate::rollback::CompareBatch;
use crate::schema::{self, BINDING, Binding, KEY_SETS, PROGRESS, Record, SEAT, Seat, decode, encode};
use crate::store::{EmbeddedStore, EtcdStore, Key, Store, StoreError, Transaction, only};
use crate::{Address, Batch, BatchId, Digest, Error, KeySets, LeaderRecord, Progress, credentials};

/// The most entries asked of the store at once.
pub(crate) const PAGE_ENTRIES_MAX: usize = 256;
/// What a store needs beyond a body's own bytes, for the batch's record and outcome and for its own index.
pub(crate) const FREE_BYTES_MIN: u64 = 256 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Sizes and times. None of them bears on safety.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Bodies are saved in chunks of this size.
    pub chunk_bytes: usize,
    /// How many chunks are on their way at once. More fill the link; fewer let small writes through sooner.
    pub chunks_in_flight: usize,
    /// A batch is refused if the bodies that wait for an outcome would pass this.
    pub backlog_bytes_max: u64,
    /// How long a leader may be silent before a standby takes over. `None` where there can be no standby.
    pub takeover_after: Option<Duration>,
    /// How long one read or write may take, retries included.
    pub deadline: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            chunk_bytes: 128 << 10,
            chunks_in_flight: 16,
            backlog_bytes_max: 2 << 30,
            takeover_after: Some(Duration::from_millis(1200)),
            deadline: Duration::from_secs(5),
        }
    }
}

/// A handle on the ledger. No answer is stale, and every call has a deadline. Clones share one coordinator's identity.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) options: Options,
    /// The last epoch that this process bid for; 0 before the first.
    pub(crate) last_bid: Arc<AtomicU64>,
    /// Whether [`Ledger::bind`] has succeeded. From then on, an empty store means that the ledger was lost, not that it
    /// is new.
    pub(crate) is_bound: Arc<AtomicBool>,
    pub(crate) high_water: HighWater,
}

impl Ledger {
    /// The ledger in any store.
    pub fn new(store: Arc<dyn Store>, options: Options) -> Self {
        Self { store, options, last_bid: Arc::default(), is_bound: Arc::default(), high_water: HighWater::default() }
    }

    /// The ledger of a lone coordinator, in `dir`, which is made if need be.
    pub fn embedded(dir: &Path) -> Result<Self, Error> {
        let options = Options {
            chunk_bytes: (4 << 20) - 4096, // redb rounds a value and its header up to a power of two.
            chunks_in_flight: 1,
            takeover_after: None,
            deadline: Duration::from_secs(60),
            ..Options::default()
        };
        Ok(Self::new(Arc::new(EmbeddedStore::open(dir)?), options))
    }

    /// The ledger in etcd, reached with the credentials in `dir`. It connects when first used.
    pub fn etcd(members: &[Address], dir: &Path) -> Result<Self, credentials::Error> {
        Ok(Self::new(Arc::new(EtcdStore::new(members, &credentials::Identity::load(dir)?)?), Options::default()))
    }

    /// Keeps this handle's high-water mark in a file too, and starts from the one that is there for this verifying key.
    pub fn with_mark_file(self, path: &Path, key: Digest) -> Self {
        Self { high_water: HighWater::open(path, key), ..self }
    }

    /// Ties a new ledger to a verifying key's digest, or checks that it is tied to this one and has not gone back.
    /// Call it before the rest, and again after losing contact with the store.
    pub async fn bind(&self, key: Digest) -> Result<(), Error> {
        if self.get(BINDING).await?.is_none() {
            self.progress().await?; // An empty store is not new if its ids are remembered.
            let progress = self.get(PROGRESS).await?; // A restore with no backup leaves one.
            let bind = Transaction::default().check(BINDING, None).put(BINDING, encode(&Binding::V2 { key }));
            let kept = progress.clone().unwrap_or_else(|| encode(&Progress::default()));
            self.commit(&bind.check(PROGRESS, progress).put(PROGRESS, kept)).await?;
        }
        match self.record(BINDING).await? {
            Some(Binding::V1 { key: bound } | Binding::V2 { key: bound }) if bound == key => {
                self.checked_progress(CompareBatch::Always).await?;
                self.raise_format(key).await?;
                self.is_bound.store(true, Relaxed);
                Ok(())
            }
            Some(Binding::V1 { key: bound } | Binding::V2 { key: bound }) => Err(Error::OtherKey(hex::encode(bound))),
            Some(Binding::Restoring) | None => Err(Error::Refused("a restore has not finished; run it again".into())),
        }
    }

    /// Whether the store has too little space for any batch, as far as is known without asking it.
    pub fn is_full(&self) -> bool {
        self.store.free_bytes() < FREE_BYTES_MIN
    }

    /// Who won the last campaign, unless it has resigned. It may have died since.
    pub async fn leader(&self) -> Result<Option<LeaderRecord>, Error> {
        match self.record(SEAT).await? {
            Some(Seat::Held(leader)) => Ok(Some(leader)),
            Some(Seat::Vacant { .. }) | None => self.progress().await.map(|_| None), // A halt vacates the seat.
        }
    }

    /// The cluster's sets of keys; `None` if it has never had more than its first.
    pub async fn key_sets(&self) -> Result<Option<KeySets>, Error> {
        self.record(KEY_SETS).await
    }

    /// The batch with this id; `None` if the id was never given out, or if the batch is pruned or a restore lost it.
    pub async fn batch(&self, id: BatchId) -> Result<Option<Batch>, Error> {
        Ok(self.record::<Record>(&schema::batch(id)).await?.map(|record| record.batch))
    }

    /// The batches with these ids, in order, but for those that are pruned or that a restore lost.
    pub async fn batches(&self, ids: Range<BatchId>) -> Result<Vec<(BatchId, Batch)>, Error> {
        let entries = self.read_all(schema::batch(ids.start)..schema::batch(ids.end)).await?;
        entries.iter().map(|(key, value)| Ok((schema::id_in(key)?, decode::<Record>(key, value)?.batch))).collect()
    }

    /// The body, checked against its digest; `None` if there is no such batch, or its outcome is published.
    pub async fn body(&self, id: BatchId) -> Result<Option<Bytes>, Error> {
        let Some(record) = self.record::<Record>(&schema::batch(id)).await? else { return Ok(None) };
        let body = self.get_chunks(record).await?.filter(|body| crate::digest(body) == record.batch.digest);
        if self.stored_progress().await?.last_published >= id {
            return Ok(None);
        }
        if body.is_some() { Ok(body) } else { self.body_from_replicas(id, record).await }
    }

    /// The outcome of this id, once it is published. Once it is pruned, that is an error.
    pub async fn outcome(&self, id: BatchId) -> Result<Option<Bytes>, Error> {
        let Some(before) = id.checked_sub(1) else { return Ok(None) };
        Ok(self.outcomes_after(before, 1).await?.pop().map(|(_, outcome)| outcome))
    }

    /// The published outcomes after `id`, in order and with no gaps: all of them, or the first `limit`.
    /// It is an error if the first is pruned.
    pub async fn outcomes_after(&self, id: BatchId, limit: usize) -> Result<Vec<(BatchId, Bytes)>, Error> {
        let last = self.progress().await?.last_published.min(id.saturating_add(limit as u64));
        if last <= id {
            return Ok(Vec::new());
        }
        let entries = self.read_all(schema::outcome(id + 1)..only(&schema::outcome(last)).end).await?;
        if entries.len() as u64 != last - id {
            return Err(match self.last_pruned().await? {
                pruned if pruned > id => Error::Pruned(pruned),
                _ => Error::Damaged(format!("an outcome between {id} and {last} is missing")),
            });
        }
        (id + 1..=last).zip(entries).map(|(id, (key, sealed))| Ok((id, schema::unseal(&key, &sealed)?))).collect()
    }

    /// The id and the body's digest of the batch that was saved with this key.
    pub async fn find(&self, idempotency_key: &str) -> Result<Option<(BatchId, Digest)>, Error> {
        self.record(&schema::request(idempotency_key)).await
    }

    /// The batches that wait for an outcome.
    pub(crate) async fn backlog(&self, progress: Progress) -> Result<BTreeMap<BatchId, Record>, Error> {
        if progress.last_published >= progress.last_accepted {
            return Ok(BTreeMap::new());
        }
        let keys = schema::batch(progress.last_published + 1)..schema::batch(progress.last_accepted.saturating_add(1));
        let entries = self.read_all(keys).await?;
        entries.iter().map(|(key, value)| Ok((schema::id_in(key)?, decode(key, value)?))).collect()
    }

    pub(crate) async fn record<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Error> {
        self.read_all(only(key)).await?.pop().map(|(_, bytes)| decode(key, &bytes)).transpose()
    }

    pub(crate) async fn get(&self, key: &str) -> Result<Option<Bytes>, Error> {
        Ok(self.retry(|| self.store.read(only(key), 1)).await?.pop().map(|(_, value)| value))
    }

    /// The entries in `keys`, which must not be chunks. A damaged value is taken from another replica if it can be.
    pub(crate) async fn read_all(&self, mut keys: Range<Key>) -> Result<Vec<(Key, Bytes)>, Error> {
        let mut entries = Vec::new();
        loop {
            let mut page = self.retry(|| self.store.read(keys.clone(), PAGE_ENTRIES_MAX)).await?;
            self.replace_damaged(&mut page).await?;
            let rest = page.get(PAGE_ENTRIES_MAX - 1).map(|(last, _)| only(last).end);
            entries.extend(page);
            match rest {
                Some(start) if start < keys.end => keys.start = start,
                _ => return Ok(entries),
            }
        }
    }

    pub(crate) async fn commit(&self, transaction: &Transaction) -> Result<bool, StoreError> {
        self.retry(|| self.store.commit(transaction.clone())).await
    }

    /// Repeats a call until it is answered or the deadline passes. It returns `Full` only if no earlier attempt might
    /// still be applied.
    pub(crate) async fn retry<T, F>(&self, call: impl Fn() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let deadline = Instant::now() + self.options.deadline;
        let mut doubt = None;
        while let Ok(answer) = timeout_at(deadline, call()).await {
            match answer {
                Err(StoreError::Unavailable(why)) => doubt = Some(why),
                Err(StoreError::Full) if doubt.is_some() => {}
                answer => return answer,
            }
            if timeout_at(deadline, sleep(RETRY_PAUSE)).await.is_err() {
                break;
            }
        }
        Err(StoreError::Unavailable(doubt.unwrap_or_else(|| format!("no answer in {:?}", self.options.deadline))))
    }
}
