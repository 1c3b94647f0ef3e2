//! Filling a new or halted ledger from a backup's items.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::checked::Backup;
use super::cover::{Cover, Origin};
use super::file::{Head, Item, Reader, SavedQueue};
use super::{BackupError, BulkWrites, before_queues, last_ids, restore_fence};
use crate::archive::SLOT_UNKNOWN;
use crate::pruning::Skipped;
use crate::requests::{Pack, hash_in};
use crate::schema::{
    self, ARCHIVE_BEHIND, ARCHIVE_LOST, ARCHIVE_SLOT, BINDING, Binding, FORMAT, HALT, IMPORTING, LastRestore, REPLAYED,
    RESTORE, RESTORED_FROM, RESTORING, REVISION, Record, SEAT, Seat, Upload, decode, encode,
};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Cancel, Error, Halt, LastIds, Ledger, Progress, QueueName};

/// How often a restore tries for the seat. Each coordinator that knows of later ids than the last may halt the ledger anew.
const CLAIMS_MAX: u32 = 10;
/// How long the guards get to free the room that an earlier try took, and how often a restore looks whether they have.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(120);
const ROOM_PAUSE: Duration = Duration::from_millis(500);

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
    /// A halted ledger is left as it is, unless the backup holds all that it does.
    ///
    /// A restore that is cut short can be run again; until it ends, no coordinator can use the ledger.
    pub async fn restore(
        &self,
        backup: Option<&Path>,
        last_ids: &LastIds,
        lost_outcome: impl Fn(BatchId) -> Bytes,
    ) -> Result<BTreeMap<QueueName, Restored>, BackupError> {
        let patient = self.patient(); // The members may have only just started.
        patient.check_format().await?;
        let mut backup = match backup.map(Reader::open).transpose()? {
            Some(file) if file.format == before_queues::TITLE_FORMAT => {
                Backup::of_items(before_queues::convert(file, &lost_outcome)?)?
            }
            Some(file) => Backup::of_file(file)?,
            None => Backup::of_items(vec![Item::Head(Head::default())])?,
        };
        let last_ids = last_ids::complete(last_ids, &backup)?;
        let mut restore = Restore::begin_with_room(&patient, &mut backup, &last_ids).await?;
        backup.rewind()?;
        while let Some(mut item) = backup.item()? {
            if let Item::Batch { queue, id, record, outcome: outcome @ None, has_cancel } = &mut item {
                let last_lost = backup.lost_bodies.range((queue.clone(), 0)..=(queue.clone(), *id)).next_back();
                match (last_lost, &mut *record) {
                    (Some((_, lost)), _) if lost == id => {
                        *has_cancel = record.take().is_some_and(|record| record.batch.is_cancelled());
                        *outcome = Some(lost_outcome(*id));
                    }
                    (Some(_), Some(Record { batch, .. })) if batch.cancel == Cancel::None => {
                        batch.cancel = Cancel::BehindDoubt
                    }
                    _ => {}
                }
            }
            // A placeholder tells its client to send the batch again, and that must save it.
            if !matches!(&item, Item::Request { queue, id, .. } if backup.lost_bodies.contains(&(queue.clone(), *id))) {
                restore.add(item).await?;
            }
        }
        let (mut restored, mut last_pruned) = (BTreeMap::new(), LastIds::default());
        for (name, &last_id) in &last_ids.0 {
            let queue = backup.queues.remove(name).unwrap_or_default();
            last_pruned.0.insert(name.clone(), queue.last_pruned);
            restored.insert(name.clone(), restore.finish_queue(name, queue, last_id, &lost_outcome).await?);
        }
        restore.finish(&backup, last_ids, last_pruned).await?;
        Ok(restored)
    }

    /// Whether a restore with these last ids has filled this ledger, and has ended.
    pub async fn was_restored_with(&self, last_ids: &LastIds) -> Result<bool, Error> {
        // The record of the last restore stays while the next is under way.
        if self.record(BINDING).await? == Some(Binding::Restoring) {
            return Ok(false);
        }
        let restored = self.record::<LastRestore>(RESTORE).await?.map(|restore| restore.last_ids);
        Ok(restored.is_some_and(|restored| last_ids.0.iter().all(|(queue, id)| restored.0.get(queue) == Some(id))))
    }

    /// Whether a restore has left this ledger waiting for the archive that it has had, and it has changed in no way since.
    pub async fn awaits_archive_since_restore(&self) -> Result<bool, Error> {
        Ok(self.record(ARCHIVE_SLOT).await? == Some(SLOT_UNKNOWN) && self.get(REVISION).await?.is_none())
    }

    /// Checks that this ledger may be erased for the backup, and returns its binding and its seat as they were.
    async fn check_erasable(
        &self,
        backup: &mut Backup,
        last_ids: &LastIds,
    ) -> Result<(Option<Bytes>, Option<Bytes>), BackupError> {
        let (binding, seat) = (self.record::<Binding>(BINDING).await?, self.get(SEAT).await?);
        // An import that has not erased the store has left records there that no other copy may have.
        if self.get(IMPORTING).await?.is_some() && self.get(FORMAT).await?.is_some() {
            return Err(BackupError::HalfJoined);
        }
        let is_bound = matches!(binding, Some(Binding::Bound { .. }));
        if let Some(halt) = self.record::<Halt>(HALT).await? {
            if is_bound {
                self.check_covered_by(backup).await?;
            }
            if let Some((queue, seen)) = halt.last_ids.first_beyond(last_ids) {
                return Err(BackupError::IdSeen { queue, seen });
            }
        } else if is_bound || (binding.is_none() && seat.is_some()) {
            return Err(BackupError::InUse);
        }
        Ok((binding.as_ref().map(encode), seat))
    }

    /// Stops a restore that has not ended, and erases what it has written. Says whether there was one.
    ///
    /// A full store takes no put, so this cannot take that restore's seat. It deletes the copy that its writes check.
    async fn erase_unfinished_restore(&self) -> Result<bool, Error> {
        let Some(seat) = self.get(RESTORING).await? else { return Ok(false) };
        let mut erase = restore_fence(seat).delete(only(RESTORING));
        erase.deletes.extend(schema::contents());
        Ok(self.commit(&erase).await?)
    }

    async fn check_covered_by(&self, backup: &mut Backup) -> Result<(), BackupError> {
        if let Some((queue, held)) = LastIds::of_standings(&self.standings().await?).first_beyond(&backup.last_ids()) {
            return Err(BackupError::OlderBackup { queue, held });
        }
        // What the backup has pruned may have gone only into an archive, which this restore has not seen.
        let is_pruned_on_purpose = !backup.head.has_had_archive;
        let mut cover = Cover::new(backup, Origin::default())?;
        let check = |item| match item {
            Item::Revocation { .. } | Item::VerifyingKey { .. } => Ok(()), // A restore keeps these.
            Item::Batch { queue, id, record: Some(_), outcome: Some(_), .. }
                if !is_pruned_on_purpose && cover.has_pruned(&queue, id) =>
            {
                let lack = format!("the outcome of batch {id} of `{queue}`, since pruned into an archive");
                Err(BackupError::LedgerHoldsMore(lack))
            }
            item => cover.lack(&item)?.map_or(Ok(()), |lack| Err(BackupError::LedgerHoldsMore(lack))),
        };
        self.list_items(self.head().await?, check).await
    }
}

/// A restore under way. It holds the seat like a term, so that a second restore, or its own late writes, spoil nothing.
struct Restore<'a> {
    ledger: &'a Ledger,
    fenced: Transaction,
    epoch: u64,
    writes: BulkWrites<'a>,
    /// How many chunks each restored body took.
    chunks: BTreeMap<(QueueName, BatchId), u32>,
    /// By queue, the ids that have no outcome, from the newest.
    waiting: BTreeMap<QueueName, Vec<BatchId>>,
    /// Each queue's last pack of idempotency keys, which is not yet written. The keys come in order.
    packs: BTreeMap<QueueName, Pack>,
    /// By queue, the ids in the backup that have no batch.
    skipped: BTreeMap<QueueName, Skipped>,
}

impl<'a> Restore<'a> {
    /// Begins, even if an earlier try has filled the store.
    async fn begin_with_room(ledger: &'a Ledger, backup: &mut Backup, last_ids: &LastIds) -> Result<Self, BackupError> {
        let is_full = |begun: &Result<Self, _>| matches!(begun, Err(BackupError::Ledger(Error::Full)));
        let mut begun = Self::begin(ledger, backup, last_ids).await;
        if is_full(&begun) && ledger.erase_unfinished_restore().await? {
            let deadline = Instant::now() + ROOM_WAIT_MAX;
            while is_full(&begun) && Instant::now() < deadline {
                sleep(ROOM_PAUSE).await;
                begun = Self::begin(ledger, backup, last_ids).await;
            }
        }
        begun
    }

    /// Erases the ledger, and takes its seat.
    async fn begin(ledger: &'a Ledger, backup: &mut Backup, last_ids: &LastIds) -> Result<Self, BackupError> {
        for _ in 0..CLAIMS_MAX {
            let (binding, seat) = ledger.check_erasable(backup, last_ids).await?;
            // Workers obey the highest epoch they have seen, which may be later than the backup's. No ledger goes through
            // a term a millisecond, so the clock is above them all.
            let now_ms = (ledger.options.new_id)().made_ms;
            let last_try = seat.as_ref().map(|seat| decode::<Seat>(SEAT, seat)).transpose()?;
            let epoch = now_ms.max(backup.head.epoch).max(last_try.map_or(0, |seat| seat.epoch())).saturating_add(1);
            let mine = encode(&Seat::Vacant { epoch });
            let mut claim = Transaction::default().check(BINDING, binding).check(SEAT, seat).delete(only(FORMAT));
            claim.deletes.extend(schema::contents().into_iter().chain([schema::restore_steps()]));
            claim.deletes.extend([ARCHIVE_BEHIND, IMPORTING, REPLAYED].map(only));
            let claim = match backup.head.has_had_archive || ledger.has_had_archive().await? {
                true => claim.put(ARCHIVE_SLOT, encode(&SLOT_UNKNOWN)),
                false => claim.delete(only(ARCHIVE_SLOT)),
            };
            let claim = claim.put(BINDING, encode(&Binding::Restoring)).put(SEAT, mine.clone());
            let claim = claim.put(RESTORING, mine.clone());
            // If only the answer was lost, the next claim takes the seat from this one.
            if ledger.commit(&claim).await.map_err(Error::from)? {
                let fenced = restore_fence(mine);
                let (chunks, waiting, packs, skipped) = Default::default();
                let writes = BulkWrites::new(ledger, fenced.clone());
                return Ok(Self { ledger, fenced, epoch, writes, chunks, waiting, packs, skipped });
            }
        }
        Err(BackupError::InUse)
    }

    async fn add(&mut self, item: Item) -> Result<(), BackupError> {
        match item {
            Item::Head(_) | Item::Queue { .. } => {} // These are written last.
            Item::LostBody { .. } => {}
            Item::Body { queue, id, body } => {
                let chunks = self.ledger.put_body(&self.fenced, &queue, self.upload(id), body).await?;
                self.chunks.insert((queue, id), chunks);
            }
            Item::Batch { queue, id, record, outcome, has_cancel } => {
                if has_cancel {
                    self.put_record(schema::skipped_cancel(&queue, id), &()).await?;
                }
                if let Some(record) = record {
                    let chunks = self.chunks.remove(&(queue.clone(), id)).unwrap_or(0);
                    let upload = if record.is_concluded() { record.upload } else { self.upload(id) };
                    let record = Record { upload, chunks, ..record };
                    self.put_record(schema::batch(&queue, id), &record).await?;
                } else {
                    self.skipped.entry(queue.clone()).or_default().push(id);
                }
                match outcome {
                    Some(outcome) => self.put(schema::outcome(&queue, id), &outcome).await?,
                    None => self.waiting.entry(queue).or_default().push(id),
                }
            }
            Item::Request { queue, hash, id, digest } => {
                let pack = self.packs.entry(queue.clone()).or_insert_with(Pack::empty);
                pack.requests.insert(hash_in(&hash)?, (id, digest));
                if let Some(first) = pack.split() {
                    self.put_record(first.key(&queue), &first).await?;
                }
            }
            Item::VerifyingKey { digest, key } => self.put(schema::verifying_key(&digest), &key).await?,
            Item::Revocation { worker } => self.put(schema::revocation(&worker), &[]).await?,
        }
        Ok(())
    }

    /// Gives the queue's lost ids their outcomes, and writes the queue itself.
    async fn finish_queue(
        &mut self,
        name: &QueueName,
        SavedQueue { record, mut standing, last_pruned }: SavedQueue,
        last_id: BatchId,
        lost_outcome: impl Fn(BatchId) -> Bytes,
    ) -> Result<Restored, BackupError> {
        if let Some(pack) = self.packs.remove(name) {
            self.put_record(pack.key(name), &pack).await?;
        }
        let mut waiting = self.waiting.remove(name).unwrap_or_default();
        waiting.reverse();
        let lost = standing.progress.last_accepted + 1..=last_id;
        for id in lost.clone() {
            self.put(schema::outcome(name, id), &lost_outcome(id)).await?;
        }
        if let Some(skipped) = self.skipped.remove(name).unwrap_or_default().and(lost.clone()) {
            self.put_record(schema::skipped(name), &skipped).await?;
        }
        let last_published = waiting.first().map_or(last_id, |first| first.saturating_sub(1));
        standing.progress = Progress { last_accepted: last_id, last_published };
        self.put_record(schema::standing(name), &standing).await?;
        self.put_record(schema::pruned(name), &last_pruned).await?;
        if let Some(record) = record {
            self.put_record(schema::queue(name), &record).await?;
        }
        Ok(Restored { waiting, lost })
    }

    /// Opens the ledger to coordinators.
    async fn finish(self, backup: &Backup, last_ids: LastIds, last_pruned: LastIds) -> Result<(), BackupError> {
        let open = self.writes.finish().await.map_err(displaced)?;
        let restore = encode(&LastRestore { epoch: self.epoch, last_ids });
        let open = open.put(FORMAT, encode(&backup.format)).put(RESTORE, restore.clone());
        let open = open.put(RESTORED_FROM, encode(&backup.head.age));
        // No backup says which of its pruned outcomes were deleted on purpose, and which went into an archive that is lost.
        let open = open.put(ARCHIVE_LOST, encode(&last_pruned));
        let open = open.delete(only(HALT)).delete(only(REVISION));
        let open = match backup.head.binding {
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

    async fn put_record(&mut self, key: Key, record: &impl serde::Serialize) -> Result<(), BackupError> {
        self.put(key, &postcard::to_stdvec(record).expect("records are plain data")).await
    }

    async fn put(&mut self, key: Key, value: &[u8]) -> Result<(), BackupError> {
        self.writes.put(key, schema::append_checksum(value)).await.map_err(displaced)
    }
}

/// A restore loses its fence only to another.
fn displaced(error: Error) -> BackupError {
    if error == Error::Deposed { BackupError::InUse } else { error.into() }
}
