//! The last id that each queue has given out, which is what a restore must skip.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::reads::ByQueue;
use crate::schema::Standing;
use crate::{BatchId, DEFAULT_QUEUE, QueueName};

/// An id for each queue. It is shown as the flags that give it to `tutti ledger restore`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastIds(pub BTreeMap<QueueName, BatchId>);

impl LastIds {
    /// The queue's id; 0 if it has none.
    pub fn of(&self, queue: &str) -> BatchId {
        self.0.get(queue).copied().unwrap_or(0)
    }

    /// The last ids in those standings that can be read.
    pub(crate) fn of_standings(standings: &ByQueue<Standing>) -> LastIds {
        let mut last_ids = LastIds::default();
        for (queue, standing) in standings {
            if let Ok(standing) = standing {
                last_ids.0.insert(queue.clone(), standing.progress.last_accepted);
            }
        }
        last_ids
    }

    /// For each queue, the higher of the two ids.
    #[must_use]
    pub(crate) fn raised_to(mut self, other: &LastIds) -> LastIds {
        for (queue, &id) in &other.0 {
            self.0.insert(queue.clone(), id.max(self.of(queue)));
        }
        self
    }

    /// The first queue whose id here is higher than in `other`, with that id.
    pub(crate) fn first_beyond(&self, other: &LastIds) -> Option<(QueueName, BatchId)> {
        let (queue, &id) = self.0.iter().find(|&(queue, &id)| id > other.of(queue))?;
        Some((queue.clone(), id))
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
            return write!(f, "--last-id {}", self.of(DEFAULT_QUEUE));
        }
        let flags: Vec<_> = self.0.iter().map(|(queue, id)| format!("--last-id {queue}={id}")).collect();
        f.write_str(&flags.join(" "))
    }
}
