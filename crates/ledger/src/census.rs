//! Accounting for every id of a queue. A record that is missing fails no checksum, so a listing of them proves nothing
//! by itself.
//!
//! An id that is published has its outcome, until it is pruned. A later id has its batch's record, or else the outcome
//! that a restore wrote for it.

use std::collections::{BTreeMap, BTreeSet};

use crate::schema;
use crate::store::Key;
use crate::{BatchId, Error, Ledger, Progress, QueueName};

/// The most missing ids that are named for one queue.
const MISSING_MAX: usize = 1000;

/// Which records a listing has held.
#[derive(Default)]
pub(crate) struct Census {
    /// By the folder that they are in, such as `outcome/QUEUE`.
    ids: BTreeMap<String, Runs>,
    /// The keys of the queues' records and standings.
    queues: BTreeSet<Key>,
}

/// The last id of each run of consecutive ones, by its first. It takes little memory, however old the ledger is.
#[derive(Default)]
struct Runs(BTreeMap<BatchId, BatchId>);

impl Census {
    pub fn note(&mut self, key: &Key) {
        if schema::queues().contains(key) || schema::standings().contains(key) {
            self.queues.insert(key.clone());
        } else if let (Some((folder, _)), Ok(id)) = (key.rsplit_once('/'), schema::id_in(key))
            && (folder.starts_with("batch/") || folder.starts_with("outcome/"))
        {
            self.ids.entry(folder.into()).or_default().insert(id);
        }
    }

    /// The keys that the listing lacks, if the queue had come as far as `progress` before it began, and was pruned only
    /// as far as `last_pruned` when it ended.
    pub fn missing(&self, queue: &str, progress: Progress, last_pruned: BatchId) -> Vec<Key> {
        let [batches, outcomes] = ["batch", "outcome"].map(|folder| self.ids.get(&format!("{folder}/{queue}")));
        let has = |runs: Option<&Runs>, id| runs.is_some_and(|runs| runs.contains(id));
        let ids = (last_pruned.saturating_add(1)..=progress.last_accepted).filter(|&id| !has(outcomes, id));
        let of_ids = ids.filter_map(|id| {
            if id <= progress.last_published {
                Some(schema::outcome(queue, id))
            } else {
                (!has(batches, id)).then(|| schema::batch(queue, id))
            }
        });
        // A restore may leave a standing under a name that has not been added. No batch has been saved under that.
        let of_queue = [Some(schema::standing(queue)), batches.map(|_| schema::queue(queue))];
        of_queue
            .into_iter()
            .flatten()
            .filter(|key| !self.queues.contains(key))
            .chain(of_ids)
            .take(MISSING_MAX)
            .collect()
    }
}

/// A census of every queue, from a listing of one copy's keys that begins after this does.
pub struct Count {
    census: Census,
    expected: BTreeMap<QueueName, Progress>,
}

impl Ledger {
    /// Notes how far each queue has come.
    pub async fn begin_count(&self) -> Result<Count, Error> {
        Ok(Count { census: Census::default(), expected: self.expected_progress().await? })
    }
}

impl Count {
    /// Takes the listing's next key.
    pub fn note(&mut self, key: &Key) {
        self.census.note(key);
    }

    /// The keys that the whole listing should have had, and did not.
    pub async fn missing(self, ledger: &Ledger) -> Result<Vec<Key>, Error> {
        let mut missing = Vec::new();
        for (queue, progress) in self.expected {
            let last_pruned = ledger.record(&schema::pruned(&queue)).await?.unwrap_or(0);
            missing.extend(self.census.missing(&queue, progress, last_pruned));
        }
        Ok(missing)
    }
}

impl Runs {
    fn insert(&mut self, id: BatchId) {
        match self.0.range_mut(..=id).next_back() {
            Some((_, last)) if id <= last.saturating_add(1) => *last = id.max(*last),
            _ => _ = self.0.insert(id, id),
        }
    }

    fn contains(&self, id: BatchId) -> bool {
        self.0.range(..=id).next_back().is_some_and(|(_, &last)| id <= last)
    }
}

/// The error for a key that should be there, and is not.
pub(crate) fn missing(key: &str) -> Error {
    Error::Damaged(format!("{key} is missing"))
}
