//! Filling a new or halted ledger from a backup's items.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use tokio::sync::Semaphore;

use super::BackupError;
use super::file::{Item, Reader};
use super::plan::Plan;
use crate::schema::{
    self, BINDING, Binding, FORMAT, HALT, LastRestore, RESTORE, REVISION, Record, SEAT, Seat, Upload, decode, encode,
};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Error, Halt, LastIds, Ledger, Progress, QueueName};

/// etcd takes 128 operations and 1.5 MiB in a transaction.
const PUTS_MAX: usize = 64;
const PUTS_BYTES_MAX: usize = 512 << 10;

/// What a restore did to one queue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restored {
    /// The batches that the backup held with no outcome yet. They will be proven.
    pub waiting: Vec<BatchId>,
    /// The ids given out after the backup was taken. The next batch gets the id after the end of this range.
    pub lost: RangeInclusive<BatchId>,
}

impl Ledger {
    /// Fills a new or halted ledger from a backup, or from none, so that each queue goes on after its id in `last_ids`.
    ///
    /// Those are the last ids that any client was given. Every queue in service in the backup needs one. A queue that
    /// is not in the backup may have one too, and goes on from there once it is added. Each id after the backup gets
    /// `lost_outcome(id)`, published in its turn.
    ///
    /// A restore that is cut short can be run again; until it ends, no coordinator can use the ledger.
    pub async fn restore(
        &self,
        backup: Option<&Path>,
        last_ids: &LastIds,
        lost_outcome: impl Fn(BatchId) -> Bytes,
    ) -> Result<BTreeMap<QueueName, Restored>, BackupError> {
        self.check_format().await?;
        let mut file = backup.map(Reader::open).transpose()?;
        let plan = Plan::new(file.as_mut(), last_ids)?;
        let mut restore = Restore::begin(self, &plan).await?;
        if let Some(file) = &mut file {
            file.rewind()?;
            while let Some(item) = file.item()? {
                restore.add(item).await?;
            }
        }
        let mut restored = BTreeMap::new();
        for queue in plan.last_ids.0.keys() {
            restored.insert(queue.clone(), restore.finish_queue(queue, &lost_outcome).await?);
        }
        restore.finish().await?;
        Ok(restored)
    }
}

/// A restore under way. It holds the seat like a term, so that a second restore, or its own late writes, spoil nothing.
struct Restore<'a> {
    ledger: &'a Ledger,
    plan: &'a Plan,
    fenced: Transaction,
    epoch: u64,
    puts: Vec<(Key, Bytes)>,
    /// How many chunks each restored body took.
    chunks: BTreeMap<(QueueName, BatchId), u32>,
    /// By queue, the ids that have a record and no outcome so far.
    waiting: BTreeMap<QueueName, BTreeSet<BatchId>>,
}

impl<'a> Restore<'a> {
    async fn begin(ledger: &'a Ledger, plan: &'a Plan) -> Result<Self, BackupError> {
        let restoring = encode(&Binding::Restoring);
        let binding = ledger.get(BINDING).await?;
        let seat = ledger.get(SEAT).await?;
        let is_bound = binding.as_ref().is_some_and(|binding| *binding != restoring);
        if let Some(halt) = ledger.record::<Halt>(HALT).await? {
            if is_bound
                && let Some((queue, held)) = LastIds::of_standings(&ledger.standings().await?).first_beyond(&plan.saved)
            {
                return Err(BackupError::OlderBackup { queue, held });
            }
            if let Some((queue, seen)) = halt.last_ids.first_beyond(&plan.last_ids) {
                return Err(BackupError::IdSeen { queue, seen });
            }
        } else if is_bound || (binding.is_none() && seat.is_some()) {
            return Err(BackupError::InUse);
        }
        // Workers obey the highest epoch they have seen, which may be later than the backup's. No ledger goes through
        // a term a millisecond, so the clock is above them all.
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |now| now.as_millis() as u64);
        let last_try = seat.as_ref().map(|seat| decode::<Seat>(SEAT, seat)).transpose()?.map_or(0, |seat| seat.epoch());
        let epoch = now_ms.max(plan.epoch).max(last_try).saturating_add(1);
        let mine = encode(&Seat::Vacant { epoch });
        let mut claim = Transaction::default().check(BINDING, binding).check(SEAT, seat).delete(only(FORMAT));
        claim.deletes.extend(schema::contents());
        ledger.commit(&claim.put(BINDING, restoring.clone()).put(SEAT, mine.clone())).await.map_err(Error::from)?;
        let fenced = Transaction::default().check(SEAT, Some(mine)).check(BINDING, Some(restoring));
        Ok(Self { ledger, plan, fenced, epoch, puts: Vec::new(), chunks: BTreeMap::new(), waiting: BTreeMap::new() })
    }

    async fn add(&mut self, item: Item) -> Result<(), BackupError> {
        match item {
            Item::Head { .. } | Item::Queue { .. } => Ok(()), // The plan has these.
            Item::Body { queue, id, body } => {
                let permits = Semaphore::new(self.ledger.options.chunks_in_flight);
                let chunks = self.ledger.put_chunks(&self.fenced, &queue, self.upload(id), &body, &permits).await?;
                self.chunks.insert((queue, id), chunks);
                Ok(())
            }
            Item::Entry { key, value } => self.add_entry(key, value).await,
        }
    }

    async fn add_entry(&mut self, key: Key, mut value: Bytes) -> Result<(), BackupError> {
        let mut parts = key.split('/');
        let (folder, queue) = (parts.next(), QueueName::from(parts.next().unwrap_or_default()));
        match folder {
            Some("revoked") => {}
            _ if !self.plan.standings.contains_key(&queue) => return Err(BackupError::NotABackup),
            Some("batch") => {
                let (id, record) = (schema::id_in(&key)?, decode::<Record>(&key, &value)?);
                self.waiting.entry(queue.clone()).or_default().insert(id);
                let chunks = self.chunks.get(&(queue, id)).copied().unwrap_or(0);
                value = encode(&Record { upload: self.upload(id), chunks, ..record });
            }
            Some("outcome") => {
                self.waiting.entry(queue).or_default().remove(&schema::id_in(&key)?);
            }
            Some("pruned" | "queue" | "request") => {}
            _ => return Err(BackupError::NotABackup),
        }
        self.put(key, value).await
    }

    /// Gives the queue's lost ids their outcomes, and writes its standing.
    async fn finish_queue(
        &mut self,
        queue: &QueueName,
        lost_outcome: impl Fn(BatchId) -> Bytes,
    ) -> Result<Restored, BackupError> {
        let waiting = Vec::from_iter(self.waiting.remove(queue).unwrap_or_default());
        if !waiting.iter().all(|&id| self.chunks.contains_key(&(queue.clone(), id))) {
            return Err(BackupError::NotABackup);
        }
        let last_id = self.plan.last_ids.of(queue);
        let lost = self.plan.saved.of(queue) + 1..=last_id;
        for id in lost.clone() {
            self.put(schema::outcome(queue, id), schema::seal(&lost_outcome(id))).await?;
        }
        let mut standing = self.plan.standings.get(queue).cloned().unwrap_or_default();
        let last_published = waiting.first().map_or(last_id, |first| first.saturating_sub(1));
        standing.progress = Progress { last_accepted: last_id, last_published };
        self.put(schema::standing(queue), encode(&standing)).await?;
        Ok(Restored { waiting, lost })
    }

    /// Opens the ledger to coordinators.
    async fn finish(mut self) -> Result<(), BackupError> {
        self.flush().await?;
        let restore = encode(&LastRestore { epoch: self.epoch, last_ids: self.plan.last_ids.clone() });
        let open = self.fenced.put(FORMAT, encode(&self.plan.format)).put(RESTORE, restore.clone());
        let open = open.delete(only(HALT)).delete(only(REVISION));
        let open = match self.plan.binding {
            Some(binding) => open.put(BINDING, encode(&binding)),
            None => open.delete(only(BINDING)),
        };
        if !self.ledger.commit(&open).await.map_err(Error::from)? && self.ledger.get(RESTORE).await? != Some(restore) {
            return Err(BackupError::InUse);
        }
        Ok(())
    }

    fn upload(&self, id: BatchId) -> Upload {
        Upload { epoch: self.epoch, sequence: id }
    }

    async fn put(&mut self, key: Key, value: Bytes) -> Result<(), BackupError> {
        self.puts.push((key, value));
        let bytes: usize = self.puts.iter().map(|(_, value)| value.len()).sum();
        if self.puts.len() >= PUTS_MAX || bytes >= PUTS_BYTES_MAX {
            self.flush().await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), BackupError> {
        let writes = Transaction { puts: std::mem::take(&mut self.puts), ..self.fenced.clone() };
        self.ledger.commit(&writes).await.map_err(Error::from)?.then_some(()).ok_or(BackupError::InUse)
    }
}
