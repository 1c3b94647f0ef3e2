//! A term's copy of what it may change: each queue's record, standing and backlog.
//!
//! Every write is made from this copy, which may lie in memory for months. So it is kept under a checksum, like a value
//! in the store, and a bad bit in it is noticed instead of being saved.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::archiving::Level;
use crate::archive::Freshness;
use crate::revision::Revision;
use crate::schema::{Record, Standing, decode, encode};
use crate::{BatchId, Change, Error, KeySetIndex, Ledger, QueueName, QueueRecord, Tip};

pub struct Head {
    /// The ledger's revision, which every write checks and raises. `None` before its first change.
    pub revision: Option<Revision>,
    /// `None` if there is no archive, or it is behind.
    pub archived: Option<Level>,
    queues: BTreeMap<QueueName, ChecksummedQueue>,
}

/// All that a term knows of one queue.
#[derive(Serialize, Deserialize)]
pub struct Queue {
    pub record: QueueRecord,
    pub standing: Standing,
    /// The batches that wait for an outcome.
    pub backlog: BTreeMap<BatchId, Record>,
}

/// A [`Queue`] with its checksum.
pub struct ChecksummedQueue {
    name: QueueName,
    rank: u64,
    bytes: Bytes,
}

impl Head {
    pub fn new(revision: Option<Revision>) -> Self {
        Self { revision, archived: None, queues: BTreeMap::new() }
    }

    /// The name that a queue is listed under has no checksum. So the answer is `None` only if every name is right.
    pub fn get(&self, name: &str) -> Result<Option<Queue>, Error> {
        match self.queues.get(name) {
            Some(checksummed) => checksummed.open(name).map(Some),
            None => {
                self.queues.iter().try_for_each(|(name, checksummed)| checksummed.open(name).map(drop)).map(|()| None)
            }
        }
    }

    pub fn put(&mut self, queue: ChecksummedQueue) {
        self.queues.insert(queue.name.clone(), queue);
    }

    /// The rank of the next queue to be added.
    pub fn next_rank(&self) -> u64 {
        self.queues.values().map(|queue| queue.rank + 1).max().unwrap_or(0)
    }
}

impl ChecksummedQueue {
    fn open(&self, name: &str) -> Result<Queue, Error> {
        let queue = Some(decode::<Queue>(name, &self.bytes)?).filter(|queue| *queue.record.name == *name);
        queue.ok_or_else(|| Error::Damaged(format!("another queue is listed as `{name}`")))
    }
}

impl Queue {
    /// Reads the queues, from the oldest. Those with a damaged or missing record are listed apart, each with its error.
    pub async fn read_all(ledger: &Ledger) -> Result<(Vec<Queue>, BTreeMap<QueueName, Error>), Error> {
        let (mut queues, mut damaged) = (Vec::new(), BTreeMap::new());
        let mut standings = ledger.checked_standings(Freshness::Recent).await?;
        for (name, record) in ledger.queue_records().await? {
            let missing = || Err(Error::Damaged(format!("the progress of `{name}` is missing")));
            let standing = standings.remove(&name).unwrap_or_else(missing);
            match Self::read(ledger, record, standing).await {
                Ok(queue) => queues.push(queue),
                Err(error @ Error::Damaged(_)) => {
                    damaged.insert(name, error);
                }
                Err(error) => return Err(error),
            }
        }
        for (name, standing) in standings {
            match ledger.check_never_added(&name).await.and(standing) {
                Ok(_) => {}
                Err(error @ Error::Damaged(_)) => _ = damaged.insert(name, error),
                Err(error) => return Err(error),
            }
        }
        queues.sort_by_key(|queue| queue.record.rank);
        Ok((queues, damaged))
    }

    async fn read(
        ledger: &Ledger,
        record: Result<QueueRecord, Error>,
        standing: Result<Standing, Error>,
    ) -> Result<Queue, Error> {
        let (record, standing) = (record?, standing?);
        let backlog = ledger.backlog(&record.name, standing.progress).await?;
        backlog.values().try_for_each(|waiting| record.check_has_set(waiting.batch.key_set))?;
        if standing.progress.last_published > standing.progress.last_accepted {
            return Err(Error::Damaged(format!("`{}` has more outcomes than ids", record.name)));
        }
        Ok(Queue { record, standing, backlog })
    }

    /// The last proof of a set's chain, if so many outcomes follow it that pruning waits for the next.
    pub fn tip_that_holds_pruning(&self, set: KeySetIndex, ledger: &Ledger) -> Option<Tip> {
        let set = self.record.sets.taking_batches().find(|&taking| taking == set)?;
        let tip = *self.standing.tips.get(&self.record.sets[set].chain)?;
        let prunable = self.standing.progress.last_published.saturating_sub(self.keep_outcomes(ledger)?);
        matches!(tip, Tip::Proof { id, .. } if id <= prunable).then_some(tip)
    }

    pub fn keep_outcomes(&self, ledger: &Ledger) -> Option<u64> {
        self.record.settings.keep_outcomes.or(ledger.keep_outcomes.get().flatten())
    }

    pub fn checksummed(&self) -> ChecksummedQueue {
        ChecksummedQueue { name: self.record.name.clone(), rank: self.record.rank, bytes: encode(self) }
    }

    pub fn to_change(&self) -> Change {
        Change::Queue {
            record: self.record.clone(),
            last_accepted: self.standing.progress.last_accepted,
            last_published: self.standing.progress.last_published,
            tips: self.standing.tips.clone(),
            deadlines_missed: self.standing.deadlines_missed,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::store::MemoryStore;
    use crate::{KeySetRecord, Options, QueueChange, QueueSettings};

    #[tokio::test]
    async fn a_bad_bit_in_a_queues_name_has_it_neither_denied_nor_taken_for_another() {
        for (asked, is_added_again) in [("q0", false), ("q0", true), ("q1", false)] {
            let term = Ledger::new(Arc::<MemoryStore>::default(), Options::default()).campaign("a", "").await;
            let add = QueueChange::Add { settings: QueueSettings::default(), keys: KeySetRecord::default() };
            term.change_queue("q0", add.clone()).await.unwrap();
            let mut head = term.writer.head.lock().await;
            let queue = head.queues.remove("q0").unwrap();
            head.queues.insert("q1".into(), queue);
            drop(head);
            let answer = match is_added_again {
                true => term.change_queue(asked, add).await.map(drop),
                false => term.cancel(asked, 1).await.map(drop),
            };
            assert_eq!((answer, term.bad_memory().is_some()), (Err(Error::Deposed), true));
        }
    }

    #[tokio::test]
    async fn a_record_that_names_no_set_of_keys_stops_only_its_queue() {
        use crate::schema;
        for is_of_a_batch in [false, true] {
            let ledger = Ledger::new(Arc::<MemoryStore>::default(), Options::default());
            let term = ledger.campaign("a", "").await;
            let add = QueueChange::Add { settings: QueueSettings::default(), keys: KeySetRecord::default() };
            term.change_queue("sound", add.clone()).await.unwrap();
            let mut queue = term.change_queue("bad", add).await.unwrap();
            term.accept(crate::NewBatch::of_body("bad", Bytes::new())).await.unwrap();
            let mut batch: Record = ledger.record(&schema::batch("bad", 1)).await.unwrap().unwrap();
            (queue.sets.current, batch.batch.key_set) = (1, 1);
            let put = match is_of_a_batch {
                true => (schema::batch("bad", 1), encode(&batch)),
                false => (schema::queue("bad"), encode(&queue)),
            };
            ledger.commit(&crate::store::Transaction::default().put(put.0, put.1)).await.unwrap();
            let term = ledger.campaign("a", "").await;
            assert_eq!(Vec::from_iter(term.damaged_queues().keys().map(|name| &**name)), ["bad"]);
            assert_eq!(ledger.queue("bad").await.is_ok(), is_of_a_batch);
        }
    }
}
