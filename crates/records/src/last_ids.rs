//! The last id that each queue has given out, which is what a restore must skip.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::BatchId;
use crate::queue::{DEFAULT_QUEUE, QueueName};

/// An id for each queue. It is shown as the flags that give it to `tutti ledger restore`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastIds(pub BTreeMap<QueueName, BatchId>);

impl LastIds {
    /// The queue's id; 0 if it has none.
    pub fn get(&self, queue: &str) -> BatchId {
        self.0.get(queue).copied().unwrap_or(0)
    }

    /// Each queue with its id, in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (&QueueName, BatchId)> {
        self.0.iter().map(|(queue, &id)| (queue, id))
    }

    /// Makes the queue's id at least `id`.
    pub fn raise(&mut self, queue: &str, id: BatchId) {
        self.0.insert(queue.into(), id.max(self.get(queue)));
    }

    /// Whether no queue's id is higher in `other`.
    pub fn covers(&self, other: &LastIds) -> bool {
        other.iter().all(|(queue, id)| id <= self.get(queue))
    }
}

/// Raises each queue's id.
impl<Q: AsRef<str>> Extend<(Q, BatchId)> for LastIds {
    fn extend<I: IntoIterator<Item = (Q, BatchId)>>(&mut self, ids: I) {
        ids.into_iter().for_each(|(queue, id)| self.raise(queue.as_ref(), id));
    }
}

/// Keeps each queue's highest id.
impl<Q: AsRef<str>> FromIterator<(Q, BatchId)> for LastIds {
    fn from_iter<I: IntoIterator<Item = (Q, BatchId)>>(ids: I) -> Self {
        let mut last_ids = Self::default();
        last_ids.extend(ids);
        last_ids
    }
}

impl<const N: usize> From<[(QueueName, BatchId); N]> for LastIds {
    fn from(ids: [(QueueName, BatchId); N]) -> Self {
        Self(ids.into())
    }
}

impl fmt::Display for LastIds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.keys().all(|queue| **queue == *DEFAULT_QUEUE) {
            return write!(f, "--last-id {}", self.get(DEFAULT_QUEUE));
        }
        let flags: Vec<_> = self.0.iter().map(|(queue, id)| format!("--last-id {queue}={id}")).collect();
        f.write_str(&flags.join(" "))
    }
}
