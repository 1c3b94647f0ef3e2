//! Deleting old outcomes from the store, with their batches' records. An archive gets them first, and serves them from then on.
//!
//! Only the oldest go, so what is left has no gaps. The last id that has gone is written in the same transaction, so a
//! reader can tell an outcome that was pruned from one that is lost. Idempotency keys stay: a repeated request must
//! never get a second id, however late it comes. They are only [packed](crate::requests).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::archive::{SEGMENT_IDS, SegmentName};
use crate::reads::by_queue;
use crate::schema::{self, encode};
use crate::store::{Transaction, only};
use crate::{BatchId, Error, Ledger, QueueName};

/// The most ids that one transaction deletes, so that a first pruning of millions holds up no other write.
const STEP_IDS_MAX: u64 = 1000;

/// A queue's ids that have an outcome and no batch, in runs, from the newest. A restore may skip far more ids than the
/// queue keeps outcomes, so these do not count among those.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Skipped(Vec<RangeInclusive<BatchId>>);

impl Skipped {
    /// Adds an id that is below all the others.
    pub fn push(&mut self, id: BatchId) {
        match self.0.last_mut() {
            Some(run) if run.start().checked_sub(1) == Some(id) => *run = id..=*run.end(),
            _ => self.0.push(id..=id),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, id: BatchId) -> bool {
        self.0.iter().any(|run| run.contains(&id))
    }

    /// These, and `later` above them. `None` if there are none at all.
    pub fn and(mut self, later: RangeInclusive<BatchId>) -> Option<Self> {
        if !later.is_empty() {
            self.0.insert(0, later);
        }
        (!self.0.is_empty()).then_some(self)
    }

    /// The highest id after which there are `count` ids up to `last` that were not skipped; 0 if there are fewer in all.
    pub fn count_back(&self, last: BatchId, count: u64) -> BatchId {
        let mut before = last.saturating_sub(count);
        for run in self.0.iter().filter(|run| *run.start() <= last) {
            let end = last.min(*run.end());
            if end > before {
                before = before.saturating_sub(end - run.start() + 1);
            }
        }
        before
    }
}

impl Ledger {
    /// The queue's last id whose outcome has been pruned from the store; 0 if none has.
    pub async fn last_pruned(&self, queue: &str) -> Result<BatchId, Error> {
        Ok(self.queue_entry(queue, &schema::pruned(queue)).await?.unwrap_or_default())
    }

    /// [`Ledger::last_pruned`] for each queue that has a sound record of that.
    pub(crate) async fn all_last_pruned(&self) -> Result<BTreeMap<QueueName, BatchId>, Error> {
        let pruned = by_queue(self.read_all(schema::all_pruned()).await?).into_iter();
        Ok(pruned.filter_map(|(queue, last)| Some((queue, last.ok()?))).collect())
    }

    /// The queue's last id whose outcome is gone for good, since it was pruned with no archive; 0 if none is.
    pub async fn last_gone(&self, queue: &str) -> Result<BatchId, Error> {
        let pruned = self.last_pruned(queue).await?;
        Ok(self.record(&schema::gone(queue)).await?.unwrap_or(pruned))
    }

    /// Whether the last restore found no batch for this id.
    pub(crate) async fn is_skipped(&self, queue: &str, id: BatchId) -> Result<bool, Error> {
        Ok(self.record::<Skipped>(&schema::skipped(queue)).await?.is_some_and(|skipped| skipped.contains(id)))
    }

    /// Copies the outcomes that pruning would take next to the archive, up to `last` and in whole segments. Returns the
    /// last id that the store can now do without.
    pub(crate) async fn prepare_pruning(&self, queue: &str, last: BatchId) -> Result<BatchId, Error> {
        let Some(archive) = &self.archive else { return Ok(last) };
        let pruned = self.last_pruned(queue).await?;
        let mut copied = pruned;
        loop {
            let end = (copied / SEGMENT_IDS + 1) * SEGMENT_IDS;
            if end > last || end > pruned + STEP_IDS_MAX {
                break;
            }
            self.archive_outcomes(archive, queue, copied + 1..=end).await?;
            copied = end;
        }
        if copied > pruned {
            self.file_recovered_outcomes(queue).await?; // A pruning deletes from id 0.
        }
        Ok(copied)
    }

    /// Gives the archive the pruned outcomes that a recovery has left in the store, because their segments lacked them.
    pub(crate) async fn file_recovered_outcomes(&self, queue: &str) -> Result<(), Error> {
        let Some(archive) = &self.archive else { return Ok(()) };
        let pruned = self.last_pruned(queue).await?;
        let left = self.read_all(schema::outcome(queue, 1)..schema::outcome(queue, pruned + 1)).await?;
        let segments = left.iter().map(|(key, _)| Ok(SegmentName::of(queue, schema::id_in(key)?)));
        for segment in segments.collect::<Result<BTreeSet<_>, Error>>()? {
            self.archive_outcomes(archive, queue, segment.ids()).await?;
        }
        Ok(())
    }

    /// The next step in pruning the ids up to `last`, which must have their outcomes and be
    /// [prepared](Ledger::prepare_pruning). It is empty if they are all pruned.
    pub(crate) async fn pruning_step(&self, queue: &str, last: BatchId) -> Result<Transaction, Error> {
        let pruned = self.last_pruned(queue).await?;
        let mut step = Transaction::default();
        if pruned < last && self.archive.is_none() && self.last_gone(queue).await? < pruned {
            // Outcomes go for good only from the oldest on.
            let advice = "Give --archive again, or give that archive up as docs/ledger.md says";
            tracing::warn!(queue, "no outcome is pruned, since the archive has the older ones. {advice}");
        } else if pruned < last {
            let next = last.min(pruned.saturating_add(STEP_IDS_MAX));
            step = step.put(schema::pruned(queue), encode(&next));
            step = match self.archive {
                Some(_) => step.put(schema::gone(queue), encode(&self.last_gone(queue).await?)),
                None if self.get(&schema::gone(queue)).await?.is_some() => step.delete(only(&schema::gone(queue))),
                None => step,
            };
            // From id 0, since a repair that overlapped an earlier step may have written a value back.
            step.deletes.extend([schema::batch, schema::outcome].map(|key| key(queue, 0)..key(queue, next + 1)));
        }
        Ok(step)
    }
}
