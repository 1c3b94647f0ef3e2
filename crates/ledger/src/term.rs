//! One term of leadership: the only writer of batches and outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tokio::task::{JoinError, JoinHandle};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::high_water::{Fingerprint, Mark};
use crate::ledger::FREE_BYTES_MIN;
use crate::schema::{self, KEY_SETS, LastRestore, PROGRESS, Record, SEAT, Seat, Upload, decode, encode};
use crate::store::{Key, StoreError, Transaction};
use crate::uploads::Uploads;
use crate::{Batch, BatchId, Digest, Error, KeyChange, KeySetId, KeySets, Ledger, Progress, StateTransition};

/// The largest outcome. Each is stored as one value, and a whole page of them must fit in one answer from the store.
const OUTCOME_BYTES_MAX: usize = 256 << 10;
/// The most ranges deleted in one transaction. etcd allows 128 operations.
const DELETES_MAX: usize = 64;
/// How often chunks that belong to no batch are deleted. A failed upload's chunks are deleted at once, but some of its
/// writes may reach the store after that.
const SWEEP_PERIOD: Duration = Duration::from_secs(30);

/// A batch to save.
#[derive(Clone, Debug)]
pub struct NewBatch {
    /// See [`Batch::job`].
    pub job: u64,
    /// The client's name for this request, if it gave one.
    pub idempotency_key: Option<String>,
    /// The [`crate::digest`] of `body`.
    pub digest: Digest,
    /// The bytes to keep until the outcome is published.
    pub body: Bytes,
    /// See [`Batch::accepted_at_ms`].
    pub accepted_at_ms: u64,
    /// See [`Batch::link`].
    pub link: Option<StateTransition>,
    /// See [`Batch::key_set`]. It must be one of the sets that take batches in this term.
    pub key_set: KeySetId,
}

/// The result of [`Term::accept`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accepted {
    /// It is saved, with this id.
    New(BatchId),
    /// The same body was saved before with the same idempotency key.
    Repeat(BatchId),
    /// Another body was saved with this idempotency key.
    Conflict,
}

/// What became of a request to cancel a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancellation {
    /// The batch waits for its turn, and its outcome will be a failure.
    Recorded,
    /// The batch has its outcome already, and keeps it.
    HasOutcome,
    /// The id was never given out.
    NoSuchBatch,
}

/// The right to write, until it is [lost](Term::lost). Dropping the last clone ends it, as a crash would.
#[derive(Clone)]
pub struct Term {
    writer: Arc<Writer>,
    inherited: Arc<[(BatchId, Batch)]>,
    _end_on_drop: Arc<DropGuard>,
}

impl Term {
    /// Starts the term of whoever has just written `seat`. No earlier term can write now, so what it reads stays true.
    pub(crate) async fn begin(ledger: Ledger, epoch: u64, seat: Bytes, workers: Arc<AtomicU32>) -> Result<Self, Error> {
        let saved = ledger.get(PROGRESS).await?;
        let progress: Progress = saved.as_ref().map_or(Ok(Progress::default()), |bytes| decode(PROGRESS, bytes))?;
        let backlog = ledger.backlog(progress).await?;
        let inherited = backlog.iter().map(|(&id, record)| (id, record.batch)).collect();
        let uploads = Uploads::new(epoch, backlog.values().map(|record| (record.upload, record.batch.bytes)));
        let cancelled = backlog.iter().filter(|(_, record)| record.batch.is_cancelled).map(|(&id, _)| id);
        let cancelled = Mutex::new(cancelled.collect());
        let mut first_ids = BTreeMap::new();
        for (&id, record) in &backlog {
            first_ids.entry(record.batch.key_set).or_insert(id);
        }
        let first_ids = Mutex::new(first_ids);
        let over = CancellationToken::new();
        let head = Head { saved, progress, backlog }.into();
        let restore = ledger.high_water.mark().restore; // The campaign has just compared the ledger with the mark.
        let writer = Writer {
            ledger,
            epoch,
            seat,
            restore,
            head,
            uploads: uploads.into(),
            cancelled,
            first_ids,
            over: over.clone(),
        };
        let writer = Arc::new(writer);
        let term = Self { writer, inherited, _end_on_drop: Arc::new(over.drop_guard()) };
        term.spawn(|writer| async move { Err::<(), _>(writer.end(writer.ledger.beat(&writer.seat, &workers).await)) });
        term.spawn(|writer| async move { writer.keep_sweeping().await });
        Ok(term)
    }

    /// Higher than that of every earlier term.
    pub fn epoch(&self) -> u64 {
        self.writer.epoch
    }

    /// The batches that waited for an outcome when the term began, in order. After a restore, ids may be skipped.
    pub fn backlog(&self) -> &[(BatchId, Batch)] {
        &self.inherited
    }

    /// Whether a batch as large as the last would fit, both in the backlog's limit and in the store.
    pub fn has_room(&self) -> bool {
        let ledger = &self.writer.ledger;
        let free_bytes = ledger.store.free_bytes();
        let uploads = self.writer.uploads();
        uploads.has_room(ledger.options.backlog_bytes_max) && free_bytes >= uploads.last_bytes() + FREE_BYTES_MIN
    }

    /// Resolves once the term is known to be over.
    pub async fn lost(&self) {
        self.writer.over.cancelled().await;
    }

    /// Ends the term, and lets a standby take over at once.
    pub async fn resign(&self) {
        self.writer.over.cancel();
        let vacate = self.writer.fenced().put(SEAT, encode(&Seat::Vacant { epoch: self.epoch() }));
        if let Err(error) = self.writer.ledger.commit(&vacate).await {
            tracing::warn!(%error, "cannot give up the seat; a standby will take it");
        }
    }

    /// Saves a batch durably and gives it the next id. Calls may overlap. Dropping the future does not stop the save.
    pub async fn accept(&self, batch: NewBatch) -> Result<Accepted, Error> {
        self.spawn(|writer| async move { writer.accept(batch).await })
            .await
            .unwrap_or_else(|stop| Err(self.stopped(&stop)))
    }

    /// Publishes the outcome of the oldest batch that has none, and deletes its body. Dropping the future does not stop
    /// the write.
    ///
    /// After [`Error::Full`] or [`Error::Unavailable`], call again. Repeating a call that succeeded is harmless.
    /// A batch that is cancelled gets [`Error::Cancelled`].
    pub async fn publish(&self, id: BatchId, outcome: Bytes) -> Result<(), Error> {
        self.spawn(|writer| async move { writer.publish(id, outcome, false).await })
            .await
            .unwrap_or_else(|stop| Err(self.stopped(&stop)))
    }

    /// [`Term::publish`] for an outcome that is a failure, which a cancelled batch may have too.
    pub async fn publish_failure(&self, id: BatchId, outcome: Bytes) -> Result<(), Error> {
        self.spawn(|writer| async move { writer.publish(id, outcome, true).await })
            .await
            .unwrap_or_else(|stop| Err(self.stopped(&stop)))
    }

    /// Durably records that a batch's outcome must be a failure, in this term and all later ones. It does not read the
    /// batch's body. Dropping the future does not stop the write, and repeating the call is harmless.
    pub async fn cancel(&self, id: BatchId) -> Result<Cancellation, Error> {
        self.spawn(|writer| async move { writer.cancel(id).await })
            .await
            .unwrap_or_else(|stop| Err(self.stopped(&stop)))
    }

    /// Deletes the outcomes up to `last`, but never the latest. After an error, some may have gone: call again.
    pub async fn prune(&self, last: BatchId) -> Result<(), Error> {
        let last_published = self.writer.head.lock().await.progress.last_published;
        self.writer.ledger.prune(&self.writer.fenced(), last.min(last_published.saturating_sub(1))).await
    }

    /// Durably adds a worker's name to the revoked ones. Repeating it is harmless.
    pub async fn revoke(&self, worker: &str) -> Result<(), Error> {
        self.writer.ledger.revoke(self.writer.fenced(), worker).await
    }

    /// Whether this batch is cancelled and still waits for its outcome.
    pub fn is_cancelled(&self, id: BatchId) -> bool {
        self.writer.cancelled().contains(&id)
    }

    /// The first batch that is not for these keys, among those that this term has inherited or saved. It is known here
    /// before any later batch gets its id.
    pub fn first_batch_not_for(&self, key_set: KeySetId) -> Option<BatchId> {
        self.writer.first_ids().iter().filter(|&(&set, _)| set != key_set).map(|(_, &id)| id).min()
    }

    /// Makes a change to `sets`, which must be the cluster's sets of keys as this term found them, and returns the result.
    ///
    /// If the result differs from `sets`, the same write ends the term. So a term never sees its keys change, and an
    /// upload that is under way goes to the next term, which chooses its keys afresh. Dropping the future does not stop
    /// the write.
    pub async fn change_keys(&self, sets: KeySets, change: KeyChange) -> Result<KeySets, Error> {
        self.spawn(|writer| async move { writer.change_keys(sets, change).await })
            .await
            .unwrap_or_else(|stop| Err(self.stopped(&stop)))
    }

    fn stopped(&self, stop: &JoinError) -> Error {
        self.writer.end(Error::Unavailable(stop.to_string()))
    }

    /// Runs `work` until it or the term ends, so that no caller can abandon a write halfway.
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

/// The state of a term that its background tasks share.
struct Writer {
    ledger: Ledger,
    epoch: u64,
    /// The value that this term wrote under `seat`. Every write checks that it is still there.
    seat: Bytes,
    restore: LastRestore,
    /// Locked for the whole of each write that changes the progress, so that the result of at most one such write is
    /// ever unknown.
    head: tokio::sync::Mutex<Head>,
    uploads: Mutex<Uploads>,
    /// The cancelled batches of the backlog. It changes only while `head` is held, but can be read without waiting.
    cancelled: Mutex<BTreeSet<BatchId>>,
    /// For each set of keys, its first batch among those that this term has inherited or saved.
    first_ids: Mutex<BTreeMap<KeySetId, BatchId>>,
    over: CancellationToken,
}

/// The term's copy of the ledger's progress and of its backlog.
struct Head {
    /// `progress` as it is in the store.
    saved: Option<Bytes>,
    progress: Progress,
    backlog: BTreeMap<BatchId, Record>,
}

impl Writer {
    async fn accept(&self, new: NewBatch) -> Result<Accepted, Error> {
        if crate::digest(&new.body) != new.digest {
            return Err(Error::Refused("the digest is not that of the body".into()));
        }
        if let Some(earlier) = self.find_earlier(&new).await? {
            return Ok(earlier);
        }
        let bytes_max = self.ledger.options.backlog_bytes_max;
        let upload = self.uploads().begin(new.body.len() as u64, bytes_max).ok_or(Error::Full)?;
        let accepted = self.save(&new, upload).await;
        if !matches!(accepted, Ok(Accepted::New(_)) | Err(Error::Deposed)) {
            self.uploads().release(upload);
            self.sweep().await;
        }
        accepted
    }

    async fn save(&self, new: &NewBatch, upload: Upload) -> Result<Accepted, Error> {
        let chunks = self.ledger.put_chunks(&self.fenced(), upload, &new.body).await;
        let chunks = chunks.map_err(|error| if error == Error::Deposed { self.end(error) } else { error })?;
        let batch = Batch {
            job: new.job,
            digest: new.digest,
            bytes: new.body.len() as u64,
            accepted_at_ms: new.accepted_at_ms,
            link: new.link,
            is_cancelled: false,
            key_set: new.key_set,
        };
        let record = Record { batch, upload, chunks };

        let mut head = self.head.lock().await;
        // The same request may have been saved while this copy was uploading.
        if let Some(earlier) = self.find_earlier(new).await? {
            return Ok(earlier);
        }
        let id = head.progress.last_accepted + 1;
        let mut writes = self.fenced();
        if let Some(key) = &new.idempotency_key {
            writes = writes.put(schema::request(key), encode(&(id, new.digest)));
        }
        let progress = Progress { last_accepted: id, ..head.progress };
        self.advance(&mut head, progress, (schema::batch(id), encode(&record)), writes).await?;
        head.backlog.insert(id, record);
        self.first_ids().entry(new.key_set).or_insert(id);
        self.raise_mark(progress, Some(Fingerprint::of(&batch))).await;
        Ok(Accepted::New(id))
    }

    /// The answer to give if a batch was already saved under this idempotency key.
    async fn find_earlier(&self, new: &NewBatch) -> Result<Option<Accepted>, Error> {
        let Some(key) = &new.idempotency_key else { return Ok(None) };
        let found = self.ledger.find(key).await?;
        Ok(found.map(|(id, digest)| if digest == new.digest { Accepted::Repeat(id) } else { Accepted::Conflict }))
    }

    async fn cancel(&self, id: BatchId) -> Result<Cancellation, Error> {
        // Holding the lock orders this before or after the batch's publication, never during it.
        let mut head = self.head.lock().await;
        let Some(&record) = head.backlog.get(&id) else {
            let was_given_out = (1..=head.progress.last_accepted).contains(&id);
            return Ok(if was_given_out { Cancellation::HasOutcome } else { Cancellation::NoSuchBatch });
        };
        if !self.cancelled().contains(&id) {
            let record = Record { batch: Batch { is_cancelled: true, ..record.batch }, ..record };
            let unmoved = head.progress;
            self.advance(&mut head, unmoved, (schema::batch(id), encode(&record)), self.fenced()).await?;
            self.cancelled().insert(id);
        }
        Ok(Cancellation::Recorded)
    }

    async fn change_keys(&self, sets: KeySets, change: KeyChange) -> Result<KeySets, Error> {
        let mut head = self.head.lock().await;
        let waiting = head.backlog.iter().map(|(&id, record)| (id, record.batch.key_set));
        let changed = sets.clone().after(change, head.progress.last_accepted + 1, waiting);
        let changed = changed.map_err(Error::KeysUnchanged)?;
        if changed != sets {
            let vacate = self.fenced().put(SEAT, encode(&Seat::Vacant { epoch: self.epoch }));
            let unmoved = head.progress;
            self.advance(&mut head, unmoved, (KEY_SETS.into(), encode(&changed)), vacate).await?;
            self.over.cancel();
        }
        Ok(changed)
    }

    async fn publish(&self, id: BatchId, outcome: Bytes, is_failure: bool) -> Result<(), Error> {
        if outcome.len() > OUTCOME_BYTES_MAX {
            return Err(Error::Refused(format!("an outcome has at most {OUTCOME_BYTES_MAX} bytes")));
        }
        let mut head = self.head.lock().await;
        if id <= head.progress.last_published && self.ledger.outcome(id).await?.as_ref() == Some(&outcome) {
            return Ok(());
        }
        let mut waiting = head.backlog.iter();
        let Some((_, &Record { upload, .. })) = waiting.next().filter(|&(&oldest, _)| oldest == id) else {
            return Err(Error::Refused(format!("batch {id} is not the oldest without an outcome")));
        };
        if !is_failure && self.cancelled().contains(&id) {
            return Err(Error::Cancelled);
        }
        // Ids between this batch and the next were lost in a restore, which wrote their outcomes.
        let last_published = waiting.next().map_or(head.progress.last_accepted, |(next, _)| next - 1);
        let progress = Progress { last_published, ..head.progress };
        let writes = self.fenced().delete(upload.until(upload.next()));
        self.advance(&mut head, progress, (schema::outcome(id), schema::seal(&outcome)), writes).await?;
        head.backlog.remove(&id);
        self.cancelled().remove(&id);
        self.uploads().release(upload);
        self.raise_mark(Progress { last_accepted: 0, last_published }, None).await;
        Ok(())
    }

    /// Records progress on this coordinator's own disk, before any client hears of it.
    async fn raise_mark(&self, progress: Progress, last_batch: Option<Fingerprint>) {
        self.ledger.high_water.raise(self.restore, Mark { restore: self.restore, progress, last_batch }).await;
    }

    /// Sets the progress to `to`, in one transaction with `entry` and `writes`. It learns for certain whether that was
    /// applied, or else ends the term.
    async fn advance(
        &self,
        head: &mut Head,
        to: Progress,
        entry: (Key, Bytes),
        writes: Transaction,
    ) -> Result<(), Error> {
        let (key, value) = entry;
        let step = writes.check(PROGRESS, head.saved.clone()).put(PROGRESS, encode(&to)).put(&key, value.clone());
        let answer = match self.ledger.commit(&step).await {
            Err(StoreError::Unavailable(why)) => return Err(self.end(Error::Unavailable(why))),
            answer => answer,
        };
        // The store may have sent the transaction more than once, and an earlier copy may have been applied though this
        // one was not. No copy can be applied from now on. Only this transaction writes `entry`, so reading it settles
        // the matter.
        if answer != Ok(true) && self.ledger.get(&key).await.map_err(|error| self.end(error))? != Some(value) {
            return Err(if answer.is_err() { Error::Full } else { self.end(Error::Deposed) });
        }
        head.saved = Some(encode(&to));
        head.progress = to;
        Ok(())
    }

    async fn keep_sweeping(&self) -> Result<(), Error> {
        loop {
            self.sweep().await;
            sleep(SWEEP_PERIOD).await;
        }
    }

    /// Deletes the chunks that belong to no batch. If that fails, a later sweep does it.
    async fn sweep(&self) {
        let garbage = self.uploads().garbage();
        for deletes in garbage.chunks(DELETES_MAX) {
            if self.ledger.commit(&Transaction { deletes: deletes.to_vec(), ..self.fenced() }).await != Ok(true) {
                break;
            }
        }
    }

    /// A transaction that only this term can commit.
    fn fenced(&self) -> Transaction {
        Transaction::default().check(SEAT, Some(self.seat.clone()))
    }

    fn end(&self, why: Error) -> Error {
        tracing::warn!(epoch = self.epoch, %why, "the term is over");
        self.over.cancel();
        Error::Deposed
    }

    fn cancelled(&self) -> MutexGuard<'_, BTreeSet<BatchId>> {
        self.cancelled.lock().expect("no holder of the lock panics")
    }

    fn first_ids(&self) -> MutexGuard<'_, BTreeMap<KeySetId, BatchId>> {
        self.first_ids.lock().expect("no holder of the lock panics")
    }

    fn uploads(&self) -> MutexGuard<'_, Uploads> {
        self.uploads.lock().expect("no holder of the lock panics")
    }
}
