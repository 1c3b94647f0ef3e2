//! Adding, changing and removing queues.

use std::collections::BTreeMap;

use super::head::{Head, Queue};
use super::writer::Writer;
use crate::queue::{QUEUES_MAX, check_queue_name};
use crate::schema::{self, Standing, encode};
use crate::store::Transaction;
use crate::tip::FIRST_KEYS_CHAIN;
use crate::{Error, KeySetRecord, KeySets, QueueChange, QueueName, QueueRecord, QueueSettings};

enum Changed {
    Now(QueueRecord),
    Already(QueueRecord),
}

impl Writer {
    pub(super) async fn change_queue(&self, name: QueueName, change: QueueChange) -> Result<QueueRecord, Error> {
        let answer = self.change_queue_in_head(name, change).await;
        // A refusal, and a change that seems made already, rest on this term's memory alone.
        if matches!(answer, Ok(Changed::Already(_)) | Err(Error::Unchanged(_) | Error::NoSuchQueue(_))) {
            self.confirm_with_archive().await.map_err(|error| self.end(error))?;
        }
        answer.map(|(Changed::Now(record) | Changed::Already(record))| record)
    }

    async fn change_queue_in_head(&self, name: QueueName, change: QueueChange) -> Result<Changed, Error> {
        let mut head = self.head.lock().await;
        let queue = match (self.queue(&head, &name), change) {
            (Err(Error::NoSuchQueue(_)), QueueChange::Add { settings, keys }) => {
                self.new_queue(&head, name.clone(), settings, keys).await?
            }
            (Err(error), _) => return Err(error),
            (Ok(queue), change) => {
                let record = queue.record_after(change, head.next_rank())?;
                if record == queue.record {
                    return Ok(Changed::Already(record));
                }
                Queue { record, ..queue }
            }
        };
        let writes = Transaction::default().put(schema::queue(&name), encode(&queue.record));
        self.advance_queue(&mut head, &queue, writes).await?;
        self.report(queue.to_change());
        Ok(Changed::Now(queue.record))
    }

    async fn new_queue(
        &self,
        head: &Head,
        name: QueueName,
        settings: QueueSettings,
        keys: KeySetRecord,
    ) -> Result<Queue, Error> {
        check_queue_name(&name).map_err(Error::Unchanged)?;
        let mut standings = self.ledger.standings().await?;
        let mut standing = match standings.remove(&name) {
            // A restore has left ids to carry on from, under a name that its backup did not hold.
            Some(restored) => restored?,
            None if standings.len() < QUEUES_MAX => Standing::default(),
            None => {
                let why = format!("a ledger holds at most {QUEUES_MAX} queues, counting those that were removed");
                return Err(Error::Unchanged(format!("{why}; use the name of a removed one")));
            }
        };
        if let Some(tip) = standing.tips.remove(&FIRST_KEYS_CHAIN) {
            standing.tips.entry(keys.chain).or_insert(tip);
        }
        let record =
            QueueRecord { name, rank: head.next_rank(), settings, sets: KeySets::only(keys), is_removed: false };
        Ok(Queue { record, standing, backlog: BTreeMap::new() })
    }
}

impl Queue {
    /// The queue's record after a change. `next_rank` is its rank if it is added again.
    fn record_after(&self, change: QueueChange, next_rank: u64) -> Result<QueueRecord, Error> {
        let mut record = self.record.clone();
        let name = &self.record.name;
        let next_id = self.standing.progress.last_accepted + 1;
        match change {
            QueueChange::Add { settings, keys } if record.is_removed => {
                let sets = record.sets.resumed_with(keys, next_id).map_err(Error::Unchanged)?;
                record = QueueRecord { name: record.name, rank: next_rank, settings, sets, is_removed: false };
            }
            QueueChange::Add { settings, keys } => {
                if settings != record.settings || keys.manifest != record.sets[record.sets.current].manifest {
                    let advice = "change its settings with `tutti queue set`, or its keys with `tutti keys`";
                    return Err(Error::Unchanged(format!("there is a queue `{name}` already; {advice}")));
                }
            }
            QueueChange::Remove => {
                if let Some(last) = self.backlog.keys().next_back() {
                    let advice = "stop submitting to it, and wait for the outcomes or cancel the batches";
                    return Err(Error::Unchanged(format!("`{name}` has saved batches, up to {last}; {advice}")));
                }
                record.is_removed = true;
            }
            QueueChange::Set(_) | QueueChange::Keys(_) if record.is_removed => {
                return Err(Error::NoSuchQueue(name.clone()));
            }
            QueueChange::Set(settings) => record.settings = settings,
            QueueChange::Keys(change) => {
                let waiting = self.backlog.iter().map(|(&id, record)| (id, record.batch.key_set));
                record.sets = record.sets.after(change, next_id, waiting).map_err(Error::Unchanged)?;
            }
        }
        Ok(record)
    }
}
