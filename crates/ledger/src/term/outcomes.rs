//! What becomes of a saved batch: it may be cancelled, it gets its outcome, and in the end that may be pruned.

use bytes::Bytes;

use super::head::{Head, Queue};
use super::writer::Writer;
use crate::archive::SEGMENT_IDS;
use crate::pruning::Skipped;
use crate::requests::{LooseKeys, Packing};
use crate::schema::{self, Record, Standing, encode};
use crate::store::Transaction;
use crate::{Batch, BatchId, Cancel, Change, Error, LastIds, Progress, QueueName, StateTransition, Tip};

/// The largest outcome. Each is stored as one value, and a whole page of them must fit in one answer from the store.
pub(super) const OUTCOME_BYTES_MAX: usize = 256 << 10;
/// With an archive, the store holds at most about this many of a queue's outcomes beyond those that the queue keeps.
const SURPLUS_IDS_MAX: u64 = 4096;

/// What became of a request to cancel a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancellation {
    /// The batch waits for its turn, and its outcome will be a failure.
    Recorded,
    /// The same, but it [may have been proven](Cancel::InDoubt) before the ledger was restored.
    InDoubt,
    /// The batch has its outcome already, and keeps it.
    HasOutcome,
    /// The id was never given out.
    NoSuchBatch,
}

/// The arguments of [`crate::Term::publish`].
pub(super) struct Publication {
    pub id: BatchId,
    pub outcome: Bytes,
    pub is_proof: bool,
    pub is_late: bool,
}

impl Writer {
    pub(super) async fn publish(&self, name: QueueName, publication: Publication) -> Result<(), Error> {
        let Publication { id, outcome, is_proof, is_late } = publication;
        if outcome.len() > OUTCOME_BYTES_MAX {
            return Err(Error::Refused(format!("an outcome has at most {OUTCOME_BYTES_MAX} bytes")));
        }
        let mut head = self.head.lock().await;
        let mut queue = self.queue(&head, &name)?;
        let Progress { last_accepted, last_published } = queue.standing.progress;
        if id <= last_published && self.ledger.outcome(&name, id).await?.as_ref() == Some(&outcome) {
            return Ok(());
        }
        let Some((_, Record { batch, upload, .. })) = queue.backlog.pop_first().filter(|&(oldest, _)| oldest == id)
        else {
            return Err(Error::Refused(format!("batch {id} is not the oldest without an outcome")));
        };
        if is_proof && batch.is_cancelled() {
            return Err(Error::Cancelled);
        }
        // Ids between this batch and the next were lost in a restore, which wrote their outcomes.
        let last_published = queue.backlog.keys().next().map_or(last_accepted, |next| next - 1);
        queue.standing.progress.last_published = last_published;
        queue.standing.deadlines_missed += u64::from(is_late);
        let tip = queue.standing.tips.entry(queue.record.sets[batch.key_set].chain).or_default();
        if is_proof && batch.link.is_some_and(|link| !tip.before(id).admits(link)) {
            return Err(self.distrust_memory("a proof that was to be published breaks its chain"));
        }
        let tip_if_cancelled = tip.after(id, batch.link, false);
        *tip = tip.after(id, batch.link, is_proof);

        let mut writes = Transaction::default()
            .put(schema::outcome(&name, id), schema::append_checksum(&outcome))
            .delete(upload.until(&name, upload.next()));
        let cancel = match batch.cancel {
            Cancel::Reopened if is_proof => Cancel::None,
            Cancel::Reopened => Cancel::BehindDoubt,
            Cancel::ReopenedCancelled { is_in_doubt: true } => Cancel::InDoubt,
            Cancel::ReopenedCancelled { is_in_doubt: false } => Cancel::Confirmed,
            cancel => cancel,
        };
        if cancel != batch.cancel {
            let batch = Batch { cancel, ..batch };
            writes = writes.put(schema::batch(&name, id), encode(&Record { batch, upload, chunks: 0 }));
        }
        // A ledger that was lost may have cancelled this batch, and proven a rival. From a batch in doubt on, the chain may
        // not be that ledger's, so each passes its doubt to the next.
        let is_rival = |link| tip_if_cancelled.admits(link) && !tip.admits(link);
        let takes_doubt =
            |later: &Batch| !later.is_cancelled() && (batch.is_in_doubt() || later.link.is_some_and(is_rival));
        let mut from_backup = queue.backlog.iter_mut().take_while(|&(&later, _)| self.predates_restore(&name, later));
        if let Some((&next, record)) = from_backup.find(|(_, record)| takes_doubt(&record.batch))
            && !record.batch.is_in_doubt()
        {
            record.batch.cancel = Cancel::BehindDoubt;
            writes = writes.put(schema::batch(&name, next), encode(record));
        }
        self.advance_queue(&mut head, &queue, writes).await?;
        self.uploads().release(&name, upload);
        self.ledger.release_chunks(&[upload.until(&name, upload.next())]);
        let Standing { tips, deadlines_missed, .. } = queue.standing;
        self.report(Change::Published { queue: name, last_published, tips, deadlines_missed });
        Ok(())
    }

    pub(super) async fn cancel(&self, name: QueueName, id: BatchId) -> Result<Cancellation, Error> {
        // Holding the lock orders this before or after the batch's publication, never during it.
        let mut head = self.head.lock().await;
        let mut queue = match self.queue(&head, &name) {
            // A restore may have left ids under a name that is not yet added again.
            Err(Error::NoSuchQueue(_)) if (1..=self.ledger.progress(&name).await?.last_published).contains(&id) => {
                return Ok(Cancellation::HasOutcome);
            }
            queue => queue?,
        };
        let Some(record) = queue.backlog.get_mut(&id) else {
            drop(head);
            if self.predates_restore(&name, id) && self.ledger.is_skipped(&name, id).await? {
                self.put_unless_there(schema::skipped_cancel(&name, id), encode(&())).await?;
            }
            self.confirm_with_archive().await?;
            let was_given_out = (1..=queue.standing.progress.last_accepted).contains(&id);
            return Ok(if was_given_out { Cancellation::HasOutcome } else { Cancellation::NoSuchBatch });
        };
        let was_cancelled = record.batch.is_cancelled();
        record.batch.cancel = match record.batch.cancel {
            cancel if was_cancelled => cancel,
            Cancel::Reopened => Cancel::ReopenedCancelled { is_in_doubt: true },
            _ if self.predates_restore(&name, id) => Cancel::InDoubt,
            _ => Cancel::Confirmed,
        };
        let is_in_doubt = record.batch.is_in_doubt();
        if !was_cancelled {
            let writes = Transaction::default().put(schema::batch(&name, id), encode(record));
            self.advance_queue(&mut head, &queue, writes).await?;
            self.report(Change::Cancelled { queue: name, id });
        }
        Ok(if is_in_doubt { Cancellation::InDoubt } else { Cancellation::Recorded })
    }

    pub(super) async fn correct_link(&self, name: &str, id: BatchId, link: StateTransition) -> Result<bool, Error> {
        let mut head = self.head.lock().await;
        let mut queue = self.queue(&head, name)?;
        let Some(record) = queue.backlog.get_mut(&id) else { return Ok(false) };
        let corrected = record.batch.link.map(|saved| StateTransition { rewinds: saved.rewinds, ..link });
        if corrected == record.batch.link {
            return Ok(false);
        }
        record.batch.link = corrected;
        let writes = Transaction::default().put(schema::batch(name, id), encode(record));
        self.advance_queue(&mut head, &queue, writes).await?;
        Ok(true)
    }

    pub(super) async fn prune(&self, name: QueueName, last: BatchId) -> Result<(), Error> {
        let pruned = self.prune_in_steps(&name, last).await;
        if pruned.is_err() {
            self.put_pruning_off(&name, last);
        }
        pruned
    }

    fn put_pruning_off(&self, name: &str, last: BatchId) {
        self.failed_prunings().entry(name.into()).and_modify(|known| *known = last.max(*known)).or_insert(last);
    }

    /// The leader asks for a pruning after each outcome, and a ledger that is full for lack of one gets no more of those.
    pub(super) async fn retry_failed_prunings(&self) {
        let failed = std::mem::take(&mut *self.failed_prunings());
        for (queue, last) in failed {
            let is_in_service = self.uploads().throttle(&queue).is_some();
            if is_in_service && let Err(error) = self.prune(queue.clone(), last).await {
                tracing::warn!(%queue, %error, "still cannot prune old outcomes");
            }
        }
    }

    /// A run of failures, or of ids that a restore skipped, holds up the prunings that the leader asks for, and would fill
    /// the store for every queue. An archive serves what is pruned, so with one such a run is cut short.
    pub(super) async fn prune_surplus(&self, name: &str) -> Result<(), Error> {
        let last = self.last_surplus(&self.queue(&*self.head.lock().await, name)?)?;
        if last > 0 && last >= self.ledger.last_pruned(name).await? + SEGMENT_IDS {
            self.prune_in_steps(name, last).await?;
        }
        Ok(())
    }

    async fn prune_in_steps(&self, name: &str, last: BatchId) -> Result<(), Error> {
        let mut loose = LooseKeys::of(name);
        let skipped: Skipped = self.ledger.record(&schema::skipped(name)).await?.unwrap_or_default();
        loop {
            let mut head = self.head.lock().await;
            let last = last.min(self.last_prunable(&self.queue(&head, name)?, &skipped)?);
            let (mut prepared, mut may_pack) = (last, last > 0);
            if self.ledger.archive.is_some() {
                // Outcomes stay while the archive is behind.
                if head.archived.is_none() {
                    self.put_pruning_off(name, last);
                }
                let published = self.queue(&head, name)?.standing.progress.last_published;
                let (last, published) = if head.archived.is_some() { (last, published) } else { (0, 0) };
                drop(head); // No other change waits for the copy.
                self.copy_outcomes_early(name, published).await?;
                prepared = self.ledger.prepare_pruning(name, last).await?;
                may_pack = may_pack && self.learn_archived_requests().await.is_ok();
                head = self.head.lock().await;
            }
            if self.queue(&head, name)?.record.is_removed {
                return Ok(());
            }
            // Packing needs room, and must not keep pruning from making some.
            may_pack &= !self.ledger.is_full();
            let packing = if may_pack { self.next_packing(name, &mut loose).await? } else { None };
            // This comes last, so that its ranges do not wait without a checksum.
            let step = self.ledger.pruning_step(name, prepared).await?;
            match packing {
                Some(packing) => self.advance_and_pack(&mut head, step, &packing).await?,
                None if step == Transaction::default() => return Ok(()),
                None => self.advance(&mut head, step, LastIds::default()).await?,
            }
        }
    }

    /// Damage stops only the packing.
    async fn next_packing(&self, queue: &str, loose: &mut LooseKeys) -> Result<Option<Packing>, Error> {
        match self.ledger.next_packing(queue, loose).await {
            Err(error @ Error::Damaged(_)) => {
                tracing::warn!(queue, %error, "cannot pack idempotency keys");
                Ok(None)
            }
            packing => packing,
        }
    }

    async fn advance_and_pack(&self, head: &mut Head, pruning: Transaction, packing: &Packing) -> Result<(), Error> {
        let mut step =
            packing.writes().ok_or_else(|| self.distrust_memory("a pack of idempotency keys has changed"))?;
        step.deletes.extend(pruning.deletes);
        step.puts.extend(pruning.puts);
        self.advance(head, step, LastIds::default()).await
    }

    /// The last id whose outcome the queue need not keep. Unlike the leader's figure, it rests only on checksummed values.
    fn last_prunable(
        &self,
        queue @ Queue { record, standing, .. }: &Queue,
        skipped: &Skipped,
    ) -> Result<BatchId, Error> {
        let Some(keep) = self.outcomes_to_keep(queue)? else { return Ok(0) };
        let mut last = skipped.count_back(standing.progress.last_published, keep.max(1));
        for set in record.sets.in_service() {
            if let Some(Tip::Proof { id, .. }) = standing.tips.get(&record.sets[set].chain) {
                last = last.min(id - 1);
            }
        }
        Ok(last.max(self.last_surplus(queue)?))
    }

    /// The last id that is to leave for the archive, whatever else holds pruning up; 0 if there is none.
    fn last_surplus(&self, queue: &Queue) -> Result<BatchId, Error> {
        let keep = self.outcomes_to_keep(queue)?.filter(|_| self.shelf.is_some() && !queue.record.is_removed);
        let published = queue.standing.progress.last_published;
        Ok(keep.map_or(0, |keep| published.saturating_sub(keep).saturating_sub(SURPLUS_IDS_MAX)))
    }

    fn outcomes_to_keep(&self, queue: &Queue) -> Result<Option<u64>, Error> {
        let default = self.ledger.keep_outcomes.get();
        let default = default.ok_or_else(|| self.distrust_memory("its --keep-outcomes does not match its checksum"))?;
        Ok(queue.record.settings.keep_outcomes.or(default))
    }
}
