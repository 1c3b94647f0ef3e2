//! Which bodies a term must keep, and how much of the store each queue may use. All other chunks are garbage.
//!
//! An upload that is not live never becomes so: its name is not used again, and an earlier term can commit nothing.
//! So deleting [`Uploads::garbage`] is safe however late the deletion arrives.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};

use crate::schema::Upload;
use crate::store::Key;
use crate::{Error, Options, QueueName};

/// The uploads that are under way or in the backlog, by queue.
pub struct Uploads {
    queues: BTreeMap<QueueName, QueueUploads>,
    next: Upload,
    options: Options,
}

struct QueueUploads {
    /// Each upload's size.
    live: BTreeMap<Upload, u64>,
    /// The size of the last body that was offered, which is the best guess at the next.
    last_bytes: u64,
    is_in_service: bool,
    throttle: Arc<Throttle>,
}

/// Keeps the uploads of one queue, however many, from taking more of the store's time than one upload would.
pub struct Throttle {
    /// A permit for each chunk that may be on its way.
    pub chunks: Semaphore,
    /// Held by the one upload that is asking for an id. The others wait here, and not ahead of other queues' writes.
    pub turn: Mutex<()>,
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
    pub fn new(epoch: u64, options: Options) -> Self {
        Self { queues: BTreeMap::new(), next: Upload { epoch, sequence: 0 }, options }
    }

    /// Notes a queue, if it is new, and whether it takes batches.
    pub fn set_in_service(&mut self, queue: &QueueName, is_in_service: bool) {
        let chunks = Semaphore::new(self.options.chunks_in_flight);
        let throttle = Arc::new(Throttle { chunks, turn: Mutex::default(), requests: Mutex::default() });
        let new = QueueUploads { live: BTreeMap::new(), last_bytes: 0, is_in_service, throttle };
        self.queues.entry(queue.clone()).or_insert(new).is_in_service = is_in_service;
    }

    pub fn queues(&self) -> Vec<QueueName> {
        self.queues.keys().cloned().collect()
    }

    /// `None` if the queue takes no batches.
    pub fn throttle(&self, queue: &str) -> Option<Arc<Throttle>> {
        self.queues.get(queue).filter(|uploads| uploads.is_in_service).map(|uploads| uploads.throttle.clone())
    }

    /// Names a new upload, if there is room for it.
    pub fn begin(&mut self, queue: &QueueName, bytes: u64) -> Result<Upload, Error> {
        let share_bytes = self.share_bytes();
        let uploads = self.queues.get_mut(queue).ok_or_else(|| Error::NoSuchQueue(queue.clone()))?;
        uploads.last_bytes = bytes;
        if !uploads.has_room(share_bytes) {
            return Err(Error::Full);
        }
        let upload = self.next;
        self.next = upload.next();
        uploads.live.insert(upload, bytes);
        Ok(upload)
    }

    /// Keeps a body that an earlier term saved.
    pub fn inherit(&mut self, queue: &str, upload: Upload, bytes: u64) {
        if let Some(uploads) = self.queues.get_mut(queue) {
            uploads.live.insert(upload, bytes);
        }
    }

    pub fn release(&mut self, queue: &str, upload: Upload) {
        if let Some(uploads) = self.queues.get_mut(queue) {
            uploads.live.remove(&upload);
        }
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

    /// The key ranges between the queue's live uploads, short of any that is yet to begin.
    pub fn garbage(&self, queue: &str) -> Vec<Range<Key>> {
        let Some(QueueUploads { live, .. }) = self.queues.get(queue) else { return Vec::new() };
        let starts = std::iter::once(Upload::default()).chain(live.keys().map(|upload| upload.next()));
        let ends = live.keys().copied().chain([self.next]);
        starts.zip(ends).filter(|(start, end)| start < end).map(|(start, end)| start.until(queue, end)).collect()
    }

    /// The queues in service have equal shares of the backlog.
    fn share_bytes(&self) -> u64 {
        let in_service = self.queues.values().filter(|uploads| uploads.is_in_service).count();
        self.options.backlog_bytes_max / in_service.max(1) as u64
    }
}

impl QueueUploads {
    /// There always is room for one body, so that none is refused for good.
    fn has_room(&self, share_bytes: u64) -> bool {
        let bytes = self.live.values().fold(self.last_bytes, |sum, &more| sum.saturating_add(more));
        self.live.is_empty() || bytes <= share_bytes
    }
}
