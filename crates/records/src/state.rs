//! The ledger's state after some edit, and the questions that it answers.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tutti_protocol::LedgerId;

use crate::batch::{Batch, BodyRef, Outcome, UploadId};
use crate::change::Change;
use crate::earlier::Earlier;
use crate::edit::{LeaderRecord, Restore};
use crate::last_ids::LastIds;
use crate::queue::{Progress, QueueName, QueueRecord, Standing};
use crate::queues::{Queue, Queues};
use crate::tip::Tip;
use crate::{BatchId, Digest};

/// The most that the waiting bodies may take together, but that each queue always has room for one.
pub const BACKLOG_BYTES_MAX: u64 = 2 << 30;

/// All that follows from the log, but for outcomes and idempotency keys. A clone shares the queues that do not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub(crate) ledger: Option<LedgerId>,
    pub(crate) mirrors: u8,
    pub(crate) old_slot: Option<String>,
    pub(crate) binding: Option<Digest>,
    pub(crate) leader: Option<LeaderRecord>,
    pub(crate) uploads: Uploads,
    pub(crate) restores: Arc<Vec<Restore>>,
    pub(crate) revoked: Arc<BTreeSet<String>>,
    pub(crate) queues: Queues,
}

/// The uploads that can still be accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uploads {
    /// This one can, and so can every later one. Its epoch is the ledger's.
    pub from: UploadId,
    /// So can these earlier ones, which were spared or carried.
    pub spared: BTreeSet<UploadId>,
}

impl State {
    /// The ledger's id. It is all zeros before the first edit.
    pub fn ledger(&self) -> LedgerId {
        self.ledger.unwrap_or(LedgerId { made_ms: 0, random: 0 })
    }

    /// How many mirrors the ledger has.
    pub fn mirrors(&self) -> u8 {
        self.mirrors
    }

    /// The epoch of the latest term or restore.
    pub fn epoch(&self) -> u64 {
        self.uploads.from.epoch
    }

    /// The latest term's leader, unless a repair or a restore has followed. It may have died or resigned.
    pub fn leader(&self) -> Option<&LeaderRecord> {
        self.leader.as_ref()
    }

    /// The object that the imported ledger would have written next.
    pub fn old_slot(&self) -> Option<&str> {
        self.old_slot.as_deref()
    }

    /// The digest of the verifying key that the ledger belongs to, once it has one.
    pub fn binding(&self) -> Option<Digest> {
        self.binding
    }

    /// Every restore, oldest first. Each one's last ids include all those that had been given out before it.
    pub fn restores(&self) -> &[Restore] {
        &self.restores
    }

    /// The epoch of the last restore, or 0.
    pub fn restore_epoch(&self) -> u64 {
        self.restores.last().map_or(0, |restore| restore.epoch)
    }

    /// The names of the workers that may never connect again.
    pub fn revoked(&self) -> &BTreeSet<String> {
        &self.revoked
    }

    /// The last id of every queue, whether or not it is in service.
    pub fn last_ids(&self) -> LastIds {
        self.standings().map(|(queue, standing)| (queue, standing.progress.last_accepted)).collect()
    }

    /// The queue's record, even if the queue is removed.
    pub fn queue(&self, queue: &str) -> Option<&QueueRecord> {
        self.queues.get(queue)?.record.as_ref()
    }

    /// Every queue's record, in the order in which they were added. Removed queues are among them.
    pub fn queues(&self) -> Vec<&QueueRecord> {
        let mut records = Vec::from_iter(self.queues.iter().filter_map(|(_, queue)| queue.record.as_ref()));
        records.sort_by_key(|record| record.rank);
        records
    }

    /// `None` if the name has neither been added nor been left ids by a restore.
    pub fn standing(&self, queue: &str) -> Option<&Standing> {
        self.queues.get(queue).map(|queue| &queue.standing)
    }

    /// Every queue's standing, in the order of their names.
    pub fn standings(&self) -> impl Iterator<Item = (&QueueName, &Standing)> {
        self.queues.iter().map(|(name, queue)| (name, &queue.standing))
    }

    /// How far the queue has come. A name that the ledger lacks has given no id out.
    pub fn progress(&self, queue: &str) -> Progress {
        self.standing(queue).map_or_else(Progress::default, |standing| standing.progress)
    }

    /// The last id whose outcome had been deleted before the ledger was imported, or 0.
    pub fn last_deleted(&self, queue: &str) -> BatchId {
        self.queues.get(queue).map_or(0, |queue| queue.last_deleted)
    }

    /// Every verifying key of the queue's sets, and every other that its outcomes name.
    pub fn verifying_keys(&self, queue: &str) -> impl Iterator<Item = &[u8]> + use<'_> {
        let of_sets = self.queue(queue).into_iter().flat_map(|record| &record.sets.all);
        let others = self.queues.get(queue).into_iter().flat_map(|queue| &queue.verifying_keys);
        of_sets.map(|set| &set.verifying_key[..]).chain(others.map(|key| &key[..]))
    }

    /// Whether the queue has this verifying key for good. A set that no batch has used can still be removed without a trace.
    pub(crate) fn keeps_verifying_key(&self, queue: &str, key: &[u8]) -> bool {
        let mut sets = self.queue(queue).into_iter().flat_map(|record| &record.sets.all);
        sets.any(|set| set.first_id.is_some() && set.verifying_key == key)
            || self.queues.get(queue).is_some_and(|queue| queue.verifying_keys.contains(key))
    }

    /// The record of a batch that waits.
    pub fn batch(&self, queue: &str, id: BatchId) -> Option<&Batch> {
        self.queues.get(queue)?.waiting.get(&id).map(|(batch, _)| batch)
    }

    /// The queue's waiting batches, oldest first.
    pub fn batches(&self, queue: &str) -> impl DoubleEndedIterator<Item = (BatchId, &Batch)> + use<'_> {
        self.queues.get(queue).into_iter().flat_map(|queue| &queue.waiting).map(|(&id, (batch, _))| (id, batch))
    }

    /// The body of a batch that waits.
    pub fn body(&self, queue: &str, id: BatchId) -> Option<BodyRef> {
        self.queues.get(queue)?.waiting.get(&id).map(|&(_, body)| body)
    }

    /// The queues in which a batch waits, in the order of their names.
    pub fn busy_queues(&self) -> impl Iterator<Item = &QueueName> {
        self.queues.totals().busy.keys()
    }

    /// Every waiting batch's queue, id and body.
    pub fn waiting(&self) -> impl Iterator<Item = (&str, BatchId, BodyRef)> {
        let busy = self.busy_queues().filter_map(|name| Some((name, self.queues.get(name)?)));
        busy.flat_map(|(name, queue)| queue.waiting.iter().map(|(&id, &(_, body))| (&**name, id, body)))
    }

    /// Whether the upload may be deleted, if this state is confirmed: no batch waits on it, and none ever can.
    pub fn condemns(&self, upload: UploadId) -> bool {
        !self.uploads.may_be_accepted(upload) && !self.waits_on(upload)
    }

    pub(crate) fn waits_on(&self, upload: UploadId) -> bool {
        self.waiting().any(|(.., body)| body.upload == upload)
    }

    /// Whether the queue is in service, and [`BACKLOG_BYTES_MAX`] has room for this many more bytes of it.
    ///
    /// An idle queue holds no room. Any queue may take half of what the others leave, or an equal share if that is more. So a
    /// flood leaves room for the next queue. There always is room for one body, so that none is refused for good.
    pub fn has_room(&self, queue: &str, bytes: u64) -> bool {
        if self.queues.get(queue).and_then(Queue::in_service).is_none() {
            return false;
        }
        let totals = self.queues.totals();
        let Some(&own) = totals.busy.get(queue) else { return true };
        let left =
            BACKLOG_BYTES_MAX.saturating_sub(totals.busy.values().fold(0u64, |sum, &it| sum.saturating_add(it)) - own);
        own.saturating_add(bytes) <= (BACKLOG_BYTES_MAX / totals.in_service).clamp(left / 2, left)
    }

    /// What a new leader's scheduler must hear: each queue in service, and then that queue's waiting batches.
    pub fn backlog(&self) -> Vec<Change> {
        let mut changes = Vec::new();
        for record in self.queues().into_iter().filter(|record| !record.is_removed) {
            let name = &record.name;
            changes.extend(self.queues.get(name).and_then(Queue::to_change));
            changes.extend(self.batches(name).map(|(id, &batch)| Change::Saved { queue: name.clone(), id, batch }));
        }
        changes
    }

    /// The id's outcome, or `None` while it has none. It needs [`crate::Subject::Outcome`].
    ///
    /// A lost id has its outcome even while an earlier batch waits. A list must stop at [`Progress::last_published`].
    pub fn outcome(&self, earlier: &Earlier, queue: &str, id: BatchId) -> Option<Outcome> {
        let Queue { lost, last_deleted, .. } = self.queues.get(queue)?;
        earlier.outcome(queue, id).or_else(|| {
            if (1..=*last_deleted).contains(&id) {
                return Some(Outcome::Deleted { last: *last_deleted });
            }
            lost.iter().any(|ids| ids.contains(&id)).then_some(Outcome::Lost(None))
        })
    }

    /// Whether a waiting batch may leave a proof on an abandoned branch. One that goes on from the chain's end does not,
    /// even if its client allowed it to.
    pub fn may_rewind(&self, queue: &str, id: BatchId) -> bool {
        let Some(link) = self.batch(queue, id).and_then(|batch| batch.link).filter(|link| link.rewinds) else {
            return false;
        };
        let queue = self.queues.get(queue).expect("it has the batch");
        if queue.lost_ahead().is_some_and(|lost| *lost.start() < id) {
            return true;
        }
        let end_of = |tip: &Tip| if let Tip::Proof { end, .. } = tip { Some(*end) } else { None };
        let mut ends = BTreeSet::from_iter(queue.standing.tips.values().filter_map(end_of));
        let earlier =
            queue.waiting.range(..id).filter_map(|(_, (batch, _))| batch.link.filter(|_| !batch.is_cancelled()));
        for earlier in earlier {
            if ends.contains(&earlier.start) {
                ends = BTreeSet::from([earlier.end]);
            } else if earlier.rewinds {
                // The chain will end at one place or another, as that batch is proven or fails.
                return true;
            }
        }
        !ends.contains(&link.start)
    }
}

impl Uploads {
    pub fn may_be_accepted(&self, upload: UploadId) -> bool {
        upload >= self.from || self.spared.contains(&upload)
    }
}
