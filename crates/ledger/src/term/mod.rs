//! One term of leadership: the only writer of queues, batches and outcomes.
//!
//! [`Term`] is the handle. `writer` makes one durable change at a time, from the copy in `head`, and `accept`, `outcomes` and `queues` each make
//! one kind of change with it. `arriving` sends bodies ahead, `uploads` keeps count of them, and `sweep` deletes those that belong to no batch.
//! `archiving`, `export`, `archived_bodies`, `archive_upkeep` and `audit` keep the archive.

mod accept;
mod archive_upkeep;
mod archived_bodies;
mod archived_outcomes;
mod archiving;
mod arriving;
mod audit;
mod conditions;
mod crowding;
mod epoch;
mod export;
mod filed_outcomes;
mod head;
mod lost_bodies;
mod outcomes;
mod ownership;
mod queues;
mod requests;
mod seeds;
mod sweep;
mod uploads;
mod writer;

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

pub use accept::{Accepted, NewBatch};
pub use arriving::ArrivingBody;
use bytes::Bytes;
pub use conditions::{Conditions, GivenId, Unmet};
use futures::FutureExt;
pub use outcomes::Cancellation;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::{JoinHandle, JoinSet};
use tokio_util::sync::DropGuard;
use writer::Writer;

use crate::campaign::BEAT_PERIOD;
use crate::obstacle::PROBE_PERIOD;
use crate::schema::{LOAD, SEAT, Seat, encode};
use crate::{
    Batch, BatchId, Change, Error, Ledger, LoadRecord, QueueChange, QueueName, QueueRecord, Seed, StateTransition,
};

/// The right to write, until it is [lost](Term::lost). Dropping the last clone ends it, as a crash would.
///
/// Calls may overlap. Dropping a call's future does not stop its write.
#[derive(Clone)]
pub struct Term {
    writer: Arc<Writer>,
    changes: Arc<Mutex<Option<UnboundedReceiver<Change>>>>,
    /// Held for the whole of each revocation.
    revoking: Arc<tokio::sync::Mutex<()>>,
    _end_on_drop: Arc<DropGuard>,
}

impl Term {
    /// Starts the term of whoever has just written `seat`. No earlier term can write now, so what it reads stays true.
    pub(crate) async fn begin(ledger: Ledger, epoch: u64, seat: Bytes, workers: Arc<AtomicU32>) -> Result<Self, Error> {
        let (sender, changes) = unbounded_channel();
        // Reading a long backlog can take longer than a standby waits. The write of the seat serves as the first beat.
        // The beats have a task of their own, since this one may compute for seconds.
        let mut beat_meanwhile = JoinSet::new();
        beat_meanwhile.spawn({
            let (ledger, seat, workers) = (ledger.clone(), seat.clone(), workers.clone());
            async move {
                tokio::time::sleep(BEAT_PERIOD).await;
                ledger.beat(&seat, &workers).await
            }
        });
        let begin = async {
            let writer = Writer::begin(ledger.clone(), epoch, seat.clone(), sender).await?;
            writer.begin_archiving().await.map(|()| writer)
        };
        let writer = tokio::select! {
            biased;
            writer = ledger.noting_stalls(begin) => Arc::new(writer??),
            Some(ended) = beat_meanwhile.join_next() => return Err(ended.unwrap_or(Error::Deposed)),
        };
        let end_on_drop = Arc::new(writer.over.clone().drop_guard());
        let changes = Arc::new(Mutex::new(Some(changes)));
        let term = Self { writer, changes, revoking: Arc::default(), _end_on_drop: end_on_drop };
        term.spawn_vital(|writer| async move { Err(writer.end(writer.ledger.beat(&writer.seat, &workers).await)) });
        term.spawn_vital(|writer| async move {
            loop {
                tokio::time::sleep(PROBE_PERIOD).await;
                drop(writer.ledger.noting_stalls(writer.head.lock()).await?);
            }
        });
        term.spawn_vital(|writer| async move { writer.keep_sweeping().await });
        term.spawn_vital(|writer| async move { writer.end_once_a_queue_is_mended().await });
        if let Some(archive) = &term.writer.shelf {
            let [claimed, filed] = [archive; 2].map(Clone::clone);
            term.spawn_vital(|writer| async move { writer.keep_following_filed_proofs(filed).await });
            term.spawn_vital(|writer| async move { writer.keep_refusing_claims(claimed).await });
            let [first, second, third] = [archive; 3].map(Clone::clone);
            term.spawn_vital(|writer| async move { writer.keep_archive_level(first).await });
            term.spawn_vital(|writer| async move { writer.keep_deleting_bodies(second).await });
            term.spawn_vital(|writer| async move { writer.keep_auditing(third).await });
        }
        Ok(term)
    }

    /// Higher than that of every earlier term.
    pub fn epoch(&self) -> u64 {
        self.writer.epoch
    }

    /// Every change that this term makes, in order. What it inherited comes first: for each queue in service, from the
    /// oldest, a [`Change::Queue`] and then a [`Change::Saved`] for each waiting batch. After a restore, ids may be skipped.
    ///
    /// The channel has no bound, so that no write waits for its reader. It grows only as fast as the store can sync.
    ///
    /// # Panics
    ///
    /// If it is called twice in one term.
    pub fn take_changes(&self) -> UnboundedReceiver<Change> {
        self.changes.lock().expect("no holder of the lock panics").take().expect("a term's changes have one reader")
    }

    /// Returns once [`Term::take_changes`] has been sent every change that any coordinator had shown when the call began.
    pub async fn wait_for_reports(&self) {
        let mut is_due = self.writer.is_report_due.subscribe();
        if *is_due.borrow_and_update() {
            tokio::select! {
                _ = is_due.changed() => {}
                head = self.writer.head.lock() => self.writer.note_all_reported(&head),
            }
        }
    }

    /// The queues whose records could not be read when the term began, each with the reason. The term reports no change
    /// for them, and answers every call about one with that error. The other queues work.
    pub fn damaged_queues(&self) -> &BTreeMap<QueueName, Error> {
        &self.writer.damaged
    }

    /// Whether a batch as large as this queue's last would fit, both in its share of the backlog and in the store.
    pub fn has_room(&self, queue: &str) -> bool {
        let spare_bytes = self.writer.spare_bytes(queue);
        let uploads = self.writer.uploads();
        let needed_bytes = uploads.last_bytes(queue) + outcomes::OUTCOME_BYTES_MAX as u64;
        uploads.has_room(queue) && spare_bytes >= Some(needed_bytes)
    }

    /// Whether the archive has every change that this term has returned from.
    pub fn is_archiving(&self) -> bool {
        self.writer.is_archiving.load(Relaxed)
    }

    /// Resolves once the term is known to be over.
    pub async fn lost(&self) {
        self.writer.over.cancelled().await;
    }

    /// If the term ended because this process's memory is damaged, what showed that.
    pub fn bad_memory(&self) -> Option<&'static str> {
        self.writer.bad_memory.get().copied()
    }

    /// Ends the term, and lets a standby take over at once. A task that ends with the term may call this.
    pub async fn resign(&self) {
        self.writer.over.cancel();
        let vacate = self.writer.fenced().put(SEAT, encode(&Seat::Vacant { epoch: self.epoch() }));
        let ledger = self.writer.ledger.clone();
        let vacating = tokio::spawn(async move {
            if let Err(error) = ledger.commit(&vacate).await {
                tracing::warn!(%error, "cannot give up the seat; a standby will take it");
            }
        });
        let _ = vacating.await;
    }

    /// Starts to save a body, and to archive it, while it arrives. `job` is the one that it will be saved with.
    pub fn arriving_body(&self, queue: &str, job: u64) -> ArrivingBody {
        self.writer.arriving_body(crate::archive::BodyName { queue: queue.into(), job })
    }

    /// Records that this term acknowledges changes without the archive that the ledger has had, if it has had one. A
    /// leader that was given no archive calls this first.
    pub async fn leave_archive_behind(&self) -> Result<(), Error> {
        let leave = |writer: Arc<Writer>| async move {
            if writer.ledger.has_had_archive().await? { writer.record_archive_behind().await } else { Ok(()) }
        };
        self.run(leave).await
    }

    /// Saves a batch durably and gives it its queue's next id, if its [`Conditions`] hold. Unless the term
    /// [is archiving](Term::is_archiving) afterwards, call [`Ledger::wait_for_copies`] before a client is told.
    pub async fn accept(&self, batch: NewBatch) -> Result<Accepted, Error> {
        let accept = |writer: Arc<Writer>| async move {
            let job = batch.job;
            let accepted = writer.accept(batch).await;
            if accepted != Err(Error::Deposed) {
                writer.jobs_in_doubt().remove(&job);
            }
            accepted
        };
        self.run(accept).await
    }

    /// Call it once [`Term::accept`] has given [`Error::Deposed`]. If it is false, the term ended before it began the change
    /// that gives this batch an id, and the batch is not saved.
    pub fn may_have_saved(&self, job: u64) -> bool {
        self.bad_memory().is_some() || self.writer.jobs_in_doubt().contains(&job)
    }

    /// Saves a further idempotency key for a saved batch, with that batch's id and [`crate::request_digest`]. A key that is in
    /// use stays as it is, so look it up afterwards.
    pub async fn save_key(&self, queue: &str, key: &str, request: (BatchId, crate::Digest)) -> Result<(), Error> {
        let (queue, key) = (QueueName::from(queue), key.to_owned());
        self.run(|writer| async move { writer.save_key(&queue, &key, request).await }).await
    }

    /// Publishes the outcome of the queue's oldest batch that has none, and deletes its body. The same write moves
    /// the [tip](crate::Tip::after) of the batch's chain, and counts a missed deadline if the outcome `is_late`.
    ///
    /// After [`Error::Full`], [`Error::Unavailable`] or [`Error::Archive`], call again. Repeating a call that succeeded is harmless.
    /// A proof for a batch that is cancelled gets [`Error::Cancelled`]. One that its chain does not
    /// [admit](crate::Tip::admits) ends the term, since only a leader with [bad memory](Term::bad_memory) asks for that.
    pub async fn publish(
        &self,
        queue: &str,
        id: BatchId,
        outcome: Bytes,
        is_proof: bool,
        is_late: bool,
    ) -> Result<(), Error> {
        let queue = QueueName::from(queue);
        let publication = outcomes::Publication { id, outcome, is_proof, is_late };
        let publish = |writer: Arc<Writer>| async move {
            writer.check_files_before_outcome(&queue, id).await?;
            writer.publish(queue, publication).await
        };
        self.run(publish).await
    }

    /// Durably records that a batch's outcome must be a failure, in this term and all later ones. It does not read the
    /// batch's body. Repeating the call is harmless.
    pub async fn cancel(&self, queue: &str, id: BatchId) -> Result<Cancellation, Error> {
        let queue = QueueName::from(queue);
        self.run(|writer| async move { writer.cancel(queue, id).await }).await
    }

    /// Has a waiting batch's record name the states that `link` does, and says whether it named others, as it does if
    /// memory was damaged while the batch was being saved. It writes only then, and reports no [`Change`].
    pub async fn correct_link(&self, queue: &str, id: BatchId, link: StateTransition) -> Result<bool, Error> {
        let queue = QueueName::from(queue);
        self.run(|writer| async move { writer.correct_link(&queue, id, link).await }).await
    }

    /// The seed to prove a waiting batch with. If its record has none, the record gets the one that lies with the archive's
    /// copy of the body. If no copy of the seed is left, it gets a new one, unless a ledger that was lost may have proven it.
    /// It is then cancelled, [in doubt](Cancellation::InDoubt).
    pub async fn seed_of(&self, queue: &str, id: BatchId, record: &Batch) -> Result<Seed, Error> {
        if let Some(seed) = record.seed {
            return Ok(seed);
        }
        let queue = QueueName::from(queue);
        let seed = self.run(|writer| async move { writer.restore_seed(&queue, id).await }).await?;
        seed.ok_or_else(|| Error::Refused(format!("batch {id} has lost its seed in a restore, and is cancelled")))
    }

    /// Deletes the queue's outcomes up to `last`, but never those that its settings keep, nor its latest, nor the last
    /// proof of a chain that may go on. After an error, some may have gone, and the term tries again by itself.
    /// It stops if the queue is removed.
    pub async fn prune(&self, queue: &str, last: BatchId) -> Result<(), Error> {
        let queue = QueueName::from(queue);
        self.run(|writer| async move { writer.prune(queue, last).await }).await
    }

    /// Adds, changes or removes a queue, and returns what it is now. Repeating a change is harmless. A change that
    /// cannot be made gets [`Error::Unchanged`].
    pub async fn change_queue(&self, queue: &str, change: QueueChange) -> Result<QueueRecord, Error> {
        let queue = QueueName::from(queue);
        self.run(|writer| async move { writer.change_queue(queue, change).await }).await
    }

    /// Durably keeps a key for [`Ledger::verifying_key`], unless the ledger has that key already.
    pub async fn keep_verifying_key(&self, digest: &str, key: &[u8]) -> Result<(), Error> {
        let (name, checksummed) = (crate::schema::verifying_key(digest), crate::schema::append_checksum(key));
        self.run(|writer| async move { writer.put_unless_there(name, checksummed).await }).await
    }

    /// Durably adds a worker's name to the revoked ones. Repeating it is harmless.
    ///
    /// Revocations take turns, and a call that is dropped before its turn writes nothing. So callers that give up on a
    /// slow store, and try again, put at most one write ahead of a batch.
    pub async fn revoke(&self, worker: &str) -> Result<(), Error> {
        let (worker, turn) = (worker.to_owned(), self.revoking.clone().lock_owned().await);
        let revoke = |writer: Arc<Writer>| async move {
            let _turn = turn;
            writer.revoke(&worker).await
        };
        self.run(revoke).await
    }

    /// Leaves a hint for the next leader. It waits for no other change, and its failure does not end the term.
    pub async fn record_load(&self, load: &LoadRecord) -> Result<(), Error> {
        let is_written = self.writer.ledger.commit(&self.writer.fenced().put(LOAD, encode(load))).await?;
        is_written.then_some(()).ok_or(Error::Deposed)
    }

    /// Leaves this term's time, since 1970, for [`Ledger::time_for_new_term`]. It is a hint like the load.
    pub async fn record_clock(&self, now: std::time::Duration) -> Result<(), Error> {
        let write = self.writer.fenced().put(crate::clock::key(), encode(&crate::clock::Reading::of(now)));
        self.writer.ledger.commit(&write).await?.then_some(()).ok_or(Error::Deposed)
    }

    /// Runs `work` in a task of its own, so that no caller can abandon a write halfway.
    async fn run<T, F>(&self, work: impl FnOnce(Arc<Writer>) -> F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        match self.spawn(work).await {
            Ok(answer) => answer,
            Err(stop) => Err(self.writer.end(Error::Unavailable(stop.to_string()))),
        }
    }

    /// Starts `work` that the term cannot do without. If it fails or panics, the term ends, and the next starts it afresh.
    fn spawn_vital<F>(&self, work: impl FnOnce(Arc<Writer>) -> F)
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        self.spawn(|writer| {
            let work = AssertUnwindSafe(work(writer.clone())).catch_unwind();
            let panicked = |_| Err(Error::Unavailable("one of the term's tasks has panicked".into()));
            async move { work.await.unwrap_or_else(panicked).map_err(|why| writer.end(why)) }
        });
    }

    /// Starts `work`, which runs until it or the term ends.
    fn spawn<T, F>(&self, work: impl FnOnce(Arc<Writer>) -> F) -> JoinHandle<Result<T, Error>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let over = self.writer.over.clone();
        let work = work(self.writer.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = over.cancelled() => Err(Error::Deposed),
                answer = work => answer,
            }
        })
    }
}
