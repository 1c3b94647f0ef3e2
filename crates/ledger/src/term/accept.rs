//! Saving a batch: first its body, in chunks, and then one transaction that gives it an id.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;

use super::archived_bodies::BodyCopy;
use super::arriving::CheckedBody;
use super::conditions::{Conditions, Unmet};
use super::head::Queue;
use super::outcomes::OUTCOME_BYTES_MAX;
use super::uploads::Throttle;
use super::writer::Writer;
use crate::bodies::{Offers, damaged_in_saving};
use crate::ledger::FREE_BYTES_MIN;
use crate::requests::Request;
use crate::schema::{self, Record, encode};
use crate::store::Transaction;
use crate::{Batch, BatchId, Change, Digest, Error, KeySetIndex, QueueName, Seed, StateTransition};

/// How many batches a term takes for a queue, while the store is crowded, in the hope of a proof that lets pruning go on.
const RESCUES_MAX: u64 = 1000;

/// A batch to save.
#[derive(Clone, Debug)]
pub struct NewBatch {
    /// The queue that it is for.
    pub queue: QueueName,
    /// See [`Batch::job`].
    pub job: u64,
    /// The client's name for this request, if it gave one. Each queue has its own.
    pub idempotency_key: Option<String>,
    /// What must hold for it to be saved.
    pub conditions: Conditions,
    /// The [`crate::digest`] of `body`.
    pub digest: Digest,
    /// Whether the client asked to rewind. A repeat must ask the same, even if the circuit carries no state.
    pub rewinds: bool,
    /// The bytes to keep until the outcome is published.
    pub body: Bytes,
    /// See [`Batch::accepted_at_ms`].
    pub accepted_at_ms: u64,
    /// See [`Batch::sealed_at_ms`].
    pub sealed_at_ms: u64,
    /// See [`Batch::link`].
    pub link: Option<StateTransition>,
    /// See [`Batch::key_set`]. A set that no longer takes batches gets [`Error::KeysChanged`].
    pub key_set: KeySetIndex,
    /// See [`Batch::seed`].
    pub seed: Seed,
}

/// The result of [`crate::Term::accept`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accepted {
    /// It is saved, with this id.
    New(BatchId),
    /// The same request was saved before, with the same idempotency key or under the id that it names.
    Repeat(BatchId),
    /// Another body, or the same with another choice of rewinding, was saved with this idempotency key.
    Conflict,
    /// It is not saved, since one of its conditions does not hold.
    Unmet(Unmet),
}

impl NewBatch {
    #[cfg(test)]
    pub(super) fn of_body(queue: &str, body: Bytes) -> Self {
        NewBatch {
            queue: queue.into(),
            job: 1,
            idempotency_key: None,
            digest: crate::digest(&body),
            rewinds: false,
            conditions: Conditions::default(),
            body,
            accepted_at_ms: 0,
            sealed_at_ms: 0,
            link: None,
            key_set: 0,
            seed: Seed::random(),
        }
    }

    fn request_digest(&self) -> Digest {
        crate::request_digest(self.digest, self.rewinds)
    }

    /// The same for every copy of this request, if its copies can be told.
    fn name_of_copies(&self) -> Option<String> {
        let by_key = self.idempotency_key.as_deref().map(name_by_key);
        by_key.or_else(|| self.conditions.id.map(|id| format!("id {id}")))
    }

    fn to_batch(&self) -> Batch {
        Batch {
            job: self.job,
            digest: self.digest,
            bytes: self.body.len() as u64,
            accepted_at_ms: self.accepted_at_ms,
            sealed_at_ms: self.sealed_at_ms,
            link: self.link,
            cancel: crate::Cancel::None,
            key_set: self.key_set,
            seed: Some(self.seed),
        }
    }
}

fn name_by_key(key: &str) -> String {
    format!("key {key}")
}

impl Writer {
    pub(super) async fn accept(&self, new: NewBatch) -> Result<Accepted, Error> {
        let body = self.check_body(&new)?;
        let throttle = self.throttle(&new.queue).await?;
        let Some(name) = new.name_of_copies() else { return self.accept_alone(&new, &body, &throttle).await };
        let mut silence = throttle.wait_for_earlier_copies(&name).await;
        // If each copy that has waited took its own deadline to fail, they would pile up for as long as the store is silent.
        if let Some(error) = &*silence {
            return Err(error.clone());
        }
        let accepted = self.accept_alone(&new, &body, &throttle).await;
        *silence = accepted.clone().err().filter(|error| matches!(error, Error::Unavailable(_) | Error::Archive(_)));
        accepted
    }

    /// A client takes it as final that there is no such queue, so only the head, which has checksums, may say that.
    async fn throttle(&self, queue: &QueueName) -> Result<Arc<Throttle>, Error> {
        if let Some(throttle) = self.uploads().throttle(queue) {
            return Ok(throttle);
        }
        let head = self.head.lock().await;
        if self.queue(&head, queue)?.record.is_removed {
            return Err(Error::NoSuchQueue(queue.clone()));
        }
        self.uploads().throttle(queue).ok_or_else(|| self.distrust_memory("its list of queues lacks one"))
    }

    async fn accept_alone(&self, new: &NewBatch, body: &CheckedBody, throttle: &Throttle) -> Result<Accepted, Error> {
        if let Some(earlier) = self.find_earlier(new).await? {
            return Ok(earlier);
        }
        if new.conditions.chain_end.is_some() {
            self.check_files_for_tip(&new.queue, new.key_set).await?;
        }
        // This check only spares the store a body that would be refused. The one that counts is in `give_id`.
        if new.conditions != Conditions::default() {
            let queue = self.queue(&*self.head.lock().await, &new.queue)?;
            if let Err(unmet) = Self::check(new, &queue)? {
                return self.explain(new, unmet).await;
            }
        }
        let offers = self.begin_upload(new, body.take_offers(), throttle)?;
        let upload = offers.upload();
        let accepted = self.save(new, body, offers, throttle).await;
        if !matches!(accepted, Ok(Accepted::New(_)) | Err(Error::Deposed)) {
            self.uploads().release(&new.queue, upload);
            self.sweep(&new.queue).await;
        }
        match accepted? {
            Accepted::Unmet(unmet) => self.explain(new, unmet).await,
            accepted => Ok(accepted),
        }
    }

    /// Makes a batch's upload live, with the chunks that were sent `ahead`.
    fn begin_upload(&self, new: &NewBatch, ahead: Option<Offers>, throttle: &Throttle) -> Result<Offers, Error> {
        let (mut uploads, open) = (self.intact_uploads()?, ahead.as_ref().map(Offers::upload));
        let begun = uploads.begin(&new.queue, open, new.body.len() as u64);
        if let (Err(_), Some(open)) = (&begun, open) {
            uploads.release(&new.queue, open);
            self.sweep_wanted.notify_one();
        }
        let upload = begun?;
        let afresh = || self.ledger.offers(self.fenced(), &new.queue, upload, throttle.chunks.clone());
        Ok(ahead.filter(|_| open == Some(upload)).unwrap_or_else(afresh))
    }

    /// How much of the store's own space this much of a body takes. Members refuse the files that they have no room for.
    pub(super) fn bytes_in_store(&self, body_bytes: u64) -> u64 {
        if self.ledger.has_holders() { 0 } else { body_bytes }
    }

    /// An id that is taken may have been taken by this very batch.
    async fn explain(&self, new: &NewBatch, unmet: Unmet) -> Result<Accepted, Error> {
        let (Unmet::IdIsTaken { .. }, Some(id)) = (unmet, new.conditions.id) else {
            return self.confirm_with_archive().await.map(|()| Accepted::Unmet(unmet));
        };
        let lacks_id = || self.end(Error::Damaged(format!("the store lacks batch {id} of `{}`", new.queue)));
        let given = self.ledger.given_id(&new.queue, id).await?.ok_or_else(lacks_id)?;
        match (given.answer(new.digest, new.rewinds), &new.idempotency_key) {
            (Accepted::Repeat(_), Some(key)) => {
                let saved = self.save_key_alone(&new.queue, key, (id, new.request_digest())).await?;
                Ok(new.conditions.answer_to_key(saved, new.request_digest()))
            }
            (answer, _) => Ok(answer),
        }
    }

    /// See [`crate::Term::save_key`].
    pub(super) async fn save_key(&self, queue: &QueueName, key: &str, request: Request) -> Result<(), Error> {
        let throttle = self.uploads().throttle_of_any(queue);
        let throttle = if let Some(throttle) = throttle { throttle } else { self.throttle(queue).await? };
        let _turn = throttle.wait_for_earlier_copies(&name_by_key(key)).await;
        self.save_key_alone(queue, key, request).await.map(drop)
    }

    /// Returns what the key stands for from now on. No other request with that key may be under way.
    async fn save_key_alone(&self, name: &str, key: &str, request: Request) -> Result<Request, Error> {
        if let Some(saved) = self.request(name, key).await? {
            return self.confirm_with_archive().await.map(|()| saved);
        }
        self.spare_bytes(name).ok_or(Error::Full)?;
        let mut head = self.head.lock().await;
        let queue = self.queue(&head, name)?;
        let writes = Transaction::default().put(schema::request(name, key), encode(&request));
        self.advance_queue(&mut head, &queue, writes).await.map(|()| request)
    }

    /// The store's free space, beyond what it keeps for the outcome of every live upload. `None` if it lacks even that,
    /// or has no entries to spare for this queue.
    ///
    /// A body is freed only once its outcome is written. So a store that took batches to its last byte would never drain.
    pub(super) fn spare_bytes(&self, queue: &str) -> Option<u64> {
        self.spare_bytes_if_uncrowded()
            .filter(|_| !self.ledger.is_crowded() || self.uploads().takes_batches_while_crowded(queue))
    }

    fn spare_bytes_if_uncrowded(&self) -> Option<u64> {
        let reserved_bytes = FREE_BYTES_MIN + self.uploads().count() * OUTCOME_BYTES_MAX as u64;
        self.ledger.free_bytes().checked_sub(reserved_bytes)
    }

    /// Whether a crowded store takes this batch all the same, since its proof would let pruning make room.
    async fn is_rescue(&self, new: &NewBatch, throttle: &Throttle) -> Result<bool, Error> {
        let is_wanted = self.ledger.is_crowded() && throttle.rescues.load(SeqCst) < RESCUES_MAX;
        let Some(link) = new.link.filter(|_| is_wanted) else { return Ok(false) };
        let queue = self.queue(&*self.head.lock().await, &new.queue)?;
        Ok(queue.tip_that_holds_pruning(new.key_set, &self.ledger).is_some_and(|tip| tip.admits(link)))
    }

    async fn save(
        &self,
        new: &NewBatch,
        body: &CheckedBody,
        offers: Offers,
        throttle: &Throttle,
    ) -> Result<Accepted, Error> {
        let is_rescue = self.is_rescue(new, throttle).await?;
        let spare_bytes = || if is_rescue { self.spare_bytes_if_uncrowded() } else { self.spare_bytes(&new.queue) };
        // The bodies that are on their way must all fit together. Nobody can take the seat of a store that they overfill.
        let bytes = self.bytes_in_store(new.body.len() as u64);
        let with_this = |others: u64| Some(others + bytes).filter(|&all| Some(all) <= spare_bytes());
        self.arriving_bytes.fetch_update(SeqCst, SeqCst, with_this).map_err(|_| Error::Full)?;
        let (upload, batch) = (offers.upload(), new.to_batch());
        let archive = self.archive_body(&new.queue, &batch, &new.body, &body.in_archive);
        let (chunks, copy) = tokio::join!(biased; offers.finish(&body.cut), archive);
        self.arriving_bytes.fetch_sub(bytes, SeqCst);
        let chunks = chunks.map_err(|error| if error == Error::Deposed { self.end(error) } else { error })?;
        let copy = copy?;
        // The archive checks nothing that it is sent, and the body may have changed while it waited.
        if !body.cut.is_intact() {
            return Err(damaged_in_saving());
        }

        let _turn = throttle.turn.lock().await;
        spare_bytes().ok_or(Error::Full)?; // Other uploads may have taken the room meanwhile.
        throttle.rescues.fetch_add(is_rescue.into(), SeqCst);
        self.give_id(new, Record { batch, upload, chunks }, &copy).await
    }

    async fn give_id(&self, new: &NewBatch, record: Record, copy: &BodyCopy) -> Result<Accepted, Error> {
        let mut head = self.head.lock().await;
        let mut queue = self.queue(&head, &new.queue)?;
        if let Err(unmet) = Self::check(new, &queue)? {
            return Ok(Accepted::Unmet(unmet));
        }
        self.require_body(&mut head, copy, (&new.queue, &record.batch, &new.body)).await?;
        queue.standing.progress.last_accepted += 1;
        let id = queue.standing.progress.last_accepted;
        queue.backlog.insert(id, record);
        let mut writes = Transaction::default().put(schema::batch(&new.queue, id), encode(&record));
        if let Some(key) = &new.idempotency_key {
            writes = writes.put(schema::request(&new.queue, key), encode(&(id, new.request_digest())));
        }
        self.jobs_in_doubt().insert(new.job);
        self.advance_queue(&mut head, &queue, writes).await?;
        self.report(Change::Saved { queue: new.queue.clone(), id, batch: record.batch });
        Ok(Accepted::New(id))
    }

    /// Whether the batch may be this queue's next.
    fn check(new: &NewBatch, queue: &Queue) -> Result<Result<(), Unmet>, Error> {
        if queue.record.is_removed {
            return Err(Error::NoSuchQueue(new.queue.clone()));
        }
        if !queue.record.sets.taking_batches().any(|set| set == new.key_set) {
            return Err(Error::KeysChanged);
        }
        Ok(new.conditions.check(queue, new.key_set))
    }

    /// The answer to give if a batch was already saved under this idempotency key.
    async fn find_earlier(&self, new: &NewBatch) -> Result<Option<Accepted>, Error> {
        let Some(key) = &new.idempotency_key else { return Ok(None) };
        let saved = self.request(&new.queue, key).await?;
        if saved.is_some() {
            self.confirm_with_archive().await?;
        }
        Ok(saved.map(|saved| new.conditions.answer_to_key(saved, new.request_digest())))
    }
}
