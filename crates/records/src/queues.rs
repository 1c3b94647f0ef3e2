//! Every queue's state, with the totals that a request needs of them all. So no request looks at a queue that is idle.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::batch::{Batch, BodyRef};
use crate::change::Change;
use crate::queue::{Progress, QueueName, QueueRecord, Standing};
use crate::tip::Tip;
use crate::{BatchId, Digest};

/// A clone shares the queues, and a change copies only its own. It is stored as a plain map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Queues {
    by_name: RedBlackTreeMapSync<QueueName, Queue>,
    totals: Totals,
}

/// All of these follow from the queues.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Totals {
    /// The queues in which a batch waits, each with the bytes of those batches.
    pub busy: BTreeMap<QueueName, u64>,
    pub in_service: u64,
    /// One more than the newest queue's rank.
    pub next_rank: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Queue {
    /// `None` while a restore has left ids under a name that is not yet added again.
    pub record: Option<QueueRecord>,
    pub standing: Standing,
    pub waiting: BTreeMap<BatchId, (Batch, BodyRef)>,
    /// The ids that restores have skipped or given up. Any of them may have been found since.
    pub lost: Vec<RangeInclusive<BatchId>>,
    /// The last of those that has had its turn, until a later batch is proven. The restore may have lost sets of keys too,
    /// so the chain of a set that is added meanwhile has no known end either.
    pub last_lost: Option<BatchId>,
    pub last_deleted: BatchId,
    /// Those that are not in `record`.
    pub verifying_keys: BTreeSet<Bytes>,
}

impl Queue {
    pub fn in_service(&self) -> Option<&QueueRecord> {
        self.record.as_ref().filter(|record| !record.is_removed)
    }

    /// The digest of the chain that a batch of this queue belongs to.
    pub fn chain_of(&self, batch: &Batch) -> Option<Digest> {
        Some(self.record.as_ref()?.sets.all.get(batch.key_set as usize)?.chain)
    }

    pub fn tip_of(&self, batch: &Batch) -> Tip {
        self.chain_of(batch).and_then(|chain| self.standing.tips.get(&chain).copied()).unwrap_or_default()
    }

    /// The first lost ids that have not had their turn, since a batch waits before them.
    pub fn lost_ahead(&self) -> Option<&RangeInclusive<BatchId>> {
        let ahead = self.lost.iter().filter(|ids| *ids.end() > self.standing.progress.last_published);
        ahead.min_by_key(|ids| ids.start())
    }

    pub fn to_change(&self) -> Option<Change> {
        let Standing { progress: Progress { last_accepted, last_published }, tips, deadlines_missed } =
            self.standing.clone();
        Some(Change::Queue { record: self.record.clone()?, last_accepted, last_published, tips, deadlines_missed })
    }
}

impl Queues {
    pub fn get(&self, name: &str) -> Option<&Queue> {
        self.by_name.get(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&QueueName, &Queue)> {
        self.by_name.iter()
    }

    pub fn len(&self) -> usize {
        self.by_name.size()
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// Changes a queue, which begins empty if its name is new.
    pub fn change<T>(&mut self, name: &QueueName, change: impl FnOnce(&mut Queue) -> T) -> T {
        if !self.by_name.contains_key(name) {
            self.by_name.insert_mut(name.clone(), Queue::default());
        }
        let (queue, totals) = (self.by_name.get_mut(name).expect("it has just been seen"), &mut self.totals);
        totals.in_service -= u64::from(queue.in_service().is_some());
        let result = change(queue);
        totals.in_service += u64::from(queue.in_service().is_some());
        totals.next_rank = totals.next_rank.max(queue.record.as_ref().map_or(0, |record| record.rank + 1));
        match queue.waiting.values().map(|(batch, _)| batch.bytes).reduce(u64::saturating_add) {
            Some(bytes) => totals.busy.insert(name.clone(), bytes),
            None => totals.busy.remove(name),
        };
        result
    }
}

impl Serialize for Queues {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(&self.by_name)
    }
}

impl<'de> Deserialize<'de> for Queues {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut queues = Queues::default();
        for (name, stored) in BTreeMap::<QueueName, Queue>::deserialize(deserializer)? {
            queues.change(&name, |queue| *queue = stored);
        }
        Ok(queues)
    }
}
