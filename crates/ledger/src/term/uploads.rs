//! Which bodies a term must keep, and how much of the store each queue may use. All other chunks are garbage.
//!
//! An upload that is neither open nor live never becomes so: its name is not used again, and an earlier term can commit nothing.
//! So deleting [`Uploads::garbage`] is safe however late the deletion arrives.
//!
//! A bad bit in the name of an upload would have a saved body deleted or overwritten. So the names have a checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};

use super::crowding::Crowding;
use crate::schema::{Upload, encode};
use crate::store::Key;
use crate::{Error, Ledger, QueueName};

/// The uploads that are under way or in the backlog, by queue.
pub struct Uploads {
    queues: BTreeMap<QueueName, QueueUploads>,
    next: Upload,
    /// Covers `next` and each upload that is live or open.
    checksum: Checksum,
    ledger: Ledger,
}

/// The exclusive or of the hashes of a set's members. It follows each change without reading the other members, so it
/// never comes to cover a damaged one.
#[derive(Default, PartialEq, Eq)]
struct Checksum(u64);

impl Checksum {
    /// Adds or removes an upload. The one that is yet to begin has no queue.
    fn toggle(&mut self, queue: Option<&str>, upload: Upload) {
        let hash = crate::digest(&encode(&(queue, upload)));
        self.0 ^= u64::from_le_bytes(*hash.first_chunk().expect("a digest is longer"));
    }
}

struct QueueUploads {
    /// Each upload's size.
    live: BTreeMap<Upload, u64>,
    /// The uploads whose bodies are still arriving, each with the bytes that were sent ahead. They take no batch's room.
    open: BTreeMap<Upload, u64>,
    /// The size of the last body that was offered, which is the best guess at the next.
    last_bytes: u64,
    is_in_service: bool,
    crowding: Crowding,
    throttle: Arc<Throttle>,
}

/// Keeps the uploads of one queue, however many, from taking more of the store's time than one upload would.
pub struct Throttle {
    /// For each lane, a permit for each chunk that may be on its way.
    pub chunks: Arc<[Semaphore]>,
    /// Held by the one upload that is asking for an id. The others wait here, and not ahead of other queues' writes.
    pub turn: Mutex<()>,
    /// How many batches this term has taken because their proofs would let pruning make room.
    pub rescues: AtomicU64,
    /// A lock for each idempotency key that is being saved. It holds the error, once the store has not answered a copy.
    requests: Mutex<BTreeMap<String, Weak<Mutex<Option<Error>>>>>,
}

impl Throttle {
    /// Waits until no other upload has this key. A client repeats a slow request, and each copy would slow the rest.
    pub async fn wait_for_earlier_copies(&self, idempotency_key: &str) -> OwnedMutexGuard<Option<Error>> {
        let mut requests = self.requests.lock().await;
        requests.retain(|_, lock| lock.strong_count() > 0);
        let lock = requests.get(idempotency_key).and_then(Weak::upgrade).unwrap_or_default();
        requests.insert(idempotency_key.into(), Arc::downgrade(&lock));
        drop(requests);
        lock.lock_owned().await
    }
}

impl Uploads {
    pub fn new(epoch: u64, ledger: Ledger) -> Self {
        let (next, mut checksum) = (Upload { epoch, sequence: 0 }, Checksum::default());
        checksum.toggle(None, next);
        Self { queues: BTreeMap::new(), next, checksum, ledger }
    }

    /// Whether the names match their checksum. Ask before [`Uploads::begin`] or [`Uploads::garbage`].
    pub fn is_intact(&self) -> bool {
        let mut checksum = Checksum::default();
        checksum.toggle(None, self.next);
        for (queue, uploads) in &self.queues {
            uploads.kept().into_iter().for_each(|upload| checksum.toggle(Some(queue), upload));
        }
        checksum == self.checksum
    }

    /// Notes a queue, if it is new, and whether it takes batches.
    pub fn set_in_service(&mut self, queue: &QueueName, is_in_service: bool) {
        let chunks = self.ledger.new_turns();
        let throttle =
            Arc::new(Throttle { chunks, turn: Mutex::default(), rescues: 0.into(), requests: Mutex::default() });
        let new = QueueUploads {
            live: BTreeMap::new(),
            open: BTreeMap::new(),
            last_bytes: 0,
            is_in_service,
            crowding: Crowding::Other,
            throttle,
        };
        self.queues.entry(queue.clone()).or_insert(new).is_in_service = is_in_service;
    }

    pub fn set_crowding(&mut self, queue: &str, crowding: Crowding) {
        if let Some(uploads) = self.queues.get_mut(queue) {
            uploads.crowding = crowding;
        }
    }

    pub fn takes_batches_while_crowded(&self, queue: &str) -> bool {
        let all = self.queues.values().map(|uploads| uploads.crowding);
        self.queues.get(queue).is_some_and(|uploads| uploads.crowding.takes_batches(all))
    }

    pub fn queues(&self) -> Vec<QueueName> {
        self.queues.keys().cloned().collect()
    }

    /// `None` if the queue takes no batches.
    pub fn throttle(&self, queue: &str) -> Option<Arc<Throttle>> {
        self.queues.get(queue).filter(|uploads| uploads.is_in_service).map(|uploads| uploads.throttle.clone())
    }

    /// The same, for a queue that is removed too.
    pub fn throttle_of_any(&self, queue: &str) -> Option<Arc<Throttle>> {
        self.queues.get(queue).map(|uploads| uploads.throttle.clone())
    }

    /// Names an upload whose body is still arriving. `None` if the queue takes no batches.
    pub fn open(&mut self, queue: &str) -> Option<(Upload, Arc<Throttle>)> {
        let throttle = self.throttle(queue)?;
        let upload = self.take_name(queue);
        self.queues.get_mut(queue)?.open.insert(upload, 0);
        Some((upload, throttle))
    }

    /// Says whether an open upload may send this much more ahead. Together, a queue's may send as much as its share.
    pub fn grow(&mut self, queue: &str, upload: Upload, bytes: u64) -> bool {
        let share_bytes = self.share_bytes();
        let Some(QueueUploads { open, .. }) = self.queues.get_mut(queue) else { return false };
        let has_room = open.len() == 1 || open.values().sum::<u64>() + bytes <= share_bytes;
        open.get_mut(&upload).filter(|_| has_room).map(|sent| *sent += bytes).is_some()
    }

    /// Makes an upload live, if there is room for it: the one that was `open`, or else a new one.
    pub fn begin(&mut self, queue: &QueueName, open: Option<Upload>, bytes: u64) -> Result<Upload, Error> {
        let share_bytes = self.share_bytes();
        let uploads = self.queues.get_mut(queue).ok_or_else(|| Error::NoSuchQueue(queue.clone()))?;
        uploads.last_bytes = bytes;
        if !uploads.has_room(share_bytes) {
            return Err(Error::Full);
        }
        let open = open.filter(|upload| uploads.open.remove(upload).is_some());
        let upload = open.unwrap_or_else(|| self.take_name(queue));
        self.queues.get_mut(queue).expect("it was just found").live.insert(upload, bytes);
        Ok(upload)
    }

    fn take_name(&mut self, queue: &str) -> Upload {
        let upload = self.next;
        self.next = upload.next();
        self.checksum.toggle(None, upload);
        self.checksum.toggle(None, self.next);
        self.checksum.toggle(Some(queue), upload);
        upload
    }

    /// Keeps a body that an earlier term saved.
    pub fn inherit(&mut self, queue: &str, upload: Upload, bytes: u64) {
        if self.queues.get_mut(queue).is_some_and(|uploads| uploads.live.insert(upload, bytes).is_none()) {
            self.checksum.toggle(Some(queue), upload);
        }
    }

    pub fn release(&mut self, queue: &str, upload: Upload) {
        if self
            .queues
            .get_mut(queue)
            .is_some_and(|uploads| uploads.live.remove(&upload).or(uploads.open.remove(&upload)).is_some())
        {
            self.checksum.toggle(Some(queue), upload);
        }
    }

    pub fn is_live(&self, queue: &str, upload: Upload) -> bool {
        self.queues.get(queue).is_some_and(|uploads| uploads.live.contains_key(&upload))
    }

    /// Whether the queue takes batches, and has room for a body like its last.
    pub fn has_room(&self, queue: &str) -> bool {
        self.queues.get(queue).is_some_and(|uploads| uploads.is_in_service && uploads.has_room(self.share_bytes()))
    }

    /// How many uploads are under way or in the backlog, in all the queues.
    pub fn count(&self) -> u64 {
        self.queues.values().map(|uploads| uploads.live.len() as u64).sum()
    }

    pub fn last_bytes(&self, queue: &str) -> u64 {
        self.queues.get(queue).map_or(0, |uploads| uploads.last_bytes)
    }

    /// The key ranges between the queue's live and open uploads, short of any that is yet to begin.
    pub fn garbage(&self, queue: &str) -> Vec<Range<Key>> {
        let Some(kept) = self.queues.get(queue).map(QueueUploads::kept) else { return Vec::new() };
        let starts = std::iter::once(Upload::default()).chain(kept.iter().map(|upload| upload.next()));
        let ends = kept.iter().copied().chain([self.next]);
        starts.zip(ends).filter(|(start, end)| start < end).map(|(start, end)| start.until(queue, end)).collect()
    }

    /// The queues in service have equal shares of the backlog.
    fn share_bytes(&self) -> u64 {
        let in_service = self.queues.values().filter(|uploads| uploads.is_in_service).count();
        self.ledger.options.backlog_bytes_max / in_service.max(1) as u64
    }
}

impl QueueUploads {
    fn kept(&self) -> BTreeSet<Upload> {
        self.live.keys().chain(self.open.keys()).copied().collect()
    }

    /// There always is room for one body, so that none is refused for good.
    fn has_room(&self, share_bytes: u64) -> bool {
        let bytes = self.live.values().fold(self.last_bytes, |sum, &more| sum.saturating_add(more));
        self.live.is_empty() || bytes <= share_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::MemoryStore;
    use crate::{KeySetRecord, Ledger, NewBatch, Options, QueueChange, QueueSettings, Seed, Term, digest};

    fn batch(body: &'static str) -> NewBatch {
        NewBatch {
            queue: "q".into(),
            job: 0,
            idempotency_key: None,
            digest: digest(body.as_bytes()),
            rewinds: false,
            conditions: Default::default(),
            body: body.into(),
            accepted_at_ms: 0,
            sealed_at_ms: 0,
            link: None,
            key_set: 0,
            seed: Seed::insecure([0; 32]),
        }
    }

    async fn with_a_saved_batch() -> (Ledger, Term) {
        let ledger = Ledger::new(Arc::<MemoryStore>::default(), Options::default());
        ledger.bind([1; 32]).await.unwrap();
        let keys = KeySetRecord {
            name: "first".into(),
            manifest: [2; 32],
            verifying_key: "key".into(),
            is_insecure: true,
            batch_bytes_max: 9,
            chain: [3; 32],
            srs: 4,
            slices: 1,
            first_id: None,
        };
        let term = ledger.campaign("a", "").await;
        term.change_queue("q", QueueChange::Add { settings: QueueSettings::default(), keys }).await.unwrap();
        term.accept(batch("saved")).await.unwrap();
        (ledger, term)
    }

    #[tokio::test]
    async fn a_bad_bit_in_the_name_of_a_live_upload_deletes_no_body() {
        let (ledger, term) = with_a_saved_batch().await;
        {
            let mut uploads = term.writer.uploads();
            let live = &mut uploads.queues.get_mut("q").unwrap().live;
            let (upload, bytes) = live.pop_first().unwrap();
            live.insert(Upload { sequence: upload.sequence ^ 2, ..upload }, bytes);
        }
        term.writer.sweep("q").await;
        assert_eq!(ledger.body("q", 1).await, Ok(Some("saved".into())));
        assert!(term.bad_memory().is_some());
    }

    #[tokio::test]
    async fn a_bad_bit_in_whether_a_queue_takes_batches_does_not_deny_it() {
        let (_, term) = with_a_saved_batch().await;
        term.writer.uploads().queues.get_mut("q").unwrap().is_in_service = false;
        assert_eq!(term.accept(batch("other")).await, Err(Error::Deposed));
        assert!(term.bad_memory().is_some());
    }

    #[tokio::test]
    async fn a_bad_bit_in_the_name_of_the_next_upload_overwrites_no_body() {
        let (ledger, term) = with_a_saved_batch().await;
        term.writer.uploads().next.sequence ^= 1;
        let _ = term.accept(batch("other")).await;
        assert_eq!(ledger.body("q", 1).await, Ok(Some("saved".into())));
        assert!(term.bad_memory().is_some());
    }
}
