//! Writing a backup while the leader goes on saving, publishing and pruning.
//!
//! Each queue is copied as it was at one moment, except that batches which were saved during the copy may be left out,
//! and so may those that were pruned. Queues promise nothing about each other, so they need not share that moment.
//!
//! Outcomes are copied from the newest, a page at a time. So pruning, which takes the oldest, only ends the copy sooner.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

use bytes::Bytes;

use super::BackupError;
use super::checked::Backup;
use super::cover::Origin;
use super::file::{Draft, Head, Item, SavedQueue};
use crate::ledger::PAGE_ENTRIES_MAX;
use crate::pages::Pages;
use crate::requests::hash_in;
use crate::revision::Revision;
use crate::schema::{
    self, BINDING, Binding, FORMAT, HALT, LastRestore, REPLAYED, RESTORE, RESTORED_FROM, REVISION, Record, SEAT, Seat,
    decode,
};
use crate::store::{Key, only};
use crate::{Archive, BatchId, Digest, Error, FORMAT_WRITTEN, LastIds, Ledger, QueueName, census, format};

/// How often a queue's state is read, if pruning or an operator keeps spoiling the copy.
const ATTEMPTS_MAX: u32 = 20;
/// One less than a read can hold, so that it is seen to be the last of its range.
const PAGE_IDS: u64 = PAGE_ENTRIES_MAX as u64 - 1;

/// Whatever takes a ledger's items, in the order of a file.
pub trait Sink: FnMut(Item) -> Result<(), BackupError> {}

impl<F: FnMut(Item) -> Result<(), BackupError>> Sink for F {}

/// The records and the outcomes of some ids.
#[derive(Default)]
struct Page {
    records: BTreeMap<BatchId, Record>,
    outcomes: BTreeMap<BatchId, Bytes>,
}

/// All of a queue that can change, at one moment.
struct Snapshot {
    queue: SavedQueue,
    waiting: BTreeMap<BatchId, Record>,
    /// The latest outcome, which a queue always keeps.
    latest: Page,
}

impl Ledger {
    /// Writes a backup to `path`, and returns the last ids that it holds. A file that is there is replaced only by a whole
    /// backup that holds all that it does, but for the pruned outcomes that this handle sees in the archive. If it cannot look
    /// there, the earlier file stays beside the new one.
    ///
    /// It blocks its thread on the file, so it is for a command, not a daemon.
    pub async fn backup(&self, path: &Path) -> Result<LastIds, BackupError> {
        self.write_backup(path, self).await
    }

    /// As [`Ledger::backup`], for a handle on the store alone. It only looks up pruned outcomes and the last batch in
    /// `archive`, so the archive need not work, and is not replayed.
    pub async fn backup_beside(&self, path: &Path, archive: Option<Archive>) -> Result<LastIds, BackupError> {
        let archived = archive.map(|archive| self.clone().with_archive(archive));
        self.write_backup(path, archived.as_ref().unwrap_or(self)).await
    }

    async fn write_backup(&self, path: &Path, archived: &Ledger) -> Result<LastIds, BackupError> {
        self.check_format().await?;
        // A replay of the archive brings a ledger that has gone back to where it was, and leaves only its own note.
        let recoveries = async || Ok::<_, Error>([self.get(RESTORE).await?, self.get(REPLAYED).await?]);
        let (before, head) = (recoveries().await?, self.head().await?);
        let format = self.record(FORMAT).await?.unwrap_or(FORMAT_WRITTEN);
        let path = &tutti_files::follow_links(path);
        let mut draft = Draft::create(path, format::of_backup(format))?;
        self.list_items(head, |item| Ok(draft.item(&item)?)).await?;
        if self.record(FORMAT).await?.unwrap_or(FORMAT_WRITTEN) != format {
            return Err(Error::Unavailable("its format was raised during the backup".into()).into());
        }
        let now = self.head().await?;
        if now.binding != head.binding || now.age < head.age || recoveries().await? != before {
            return Err(Error::Unavailable("it went back, or was restored, during the backup".into()).into());
        }
        let mut backup = Backup::of_file(draft.finish()?)?;
        let mut origin = Origin { restored_from: self.record(RESTORED_FROM).await?, ..Origin::default() };
        for queue in backup.queues.keys() {
            origin.skipped.insert(queue.clone(), self.record(&schema::skipped(queue)).await?.unwrap_or_default());
        }
        let unconfirmed = archived.unconfirmed_batch(&backup.last_ids_that_wait()).await?;
        let path = if unconfirmed.is_some() { path.with_added_extension("unconfirmed") } else { path.clone() };
        archived.make_way(&path, &mut backup, origin).await?;
        draft.install(&path)?;
        unconfirmed
            .map_or(Ok(backup.last_ids()), |(queue, id)| Err(BackupError::Unconfirmed { queue, id, aside: path }))
    }

    pub(super) async fn head(&self) -> Result<Head, BackupError> {
        let binding @ Some(Binding::Bound { .. }) = self.record(BINDING).await? else {
            return Err(BackupError::Unused);
        };
        let epoch = self.record::<Seat>(SEAT).await?.map_or(0, |seat| seat.epoch());
        let restore: LastRestore = self.record(RESTORE).await?.unwrap_or_default();
        let age = match self.record::<Revision>(REVISION).await? {
            Some(revision) => (restore.epoch, revision.number),
            None => self.record(RESTORED_FROM).await?.unwrap_or_default(),
        };
        Ok(Head { binding, epoch, age, has_had_archive: self.has_had_archive().await? })
    }

    /// Gives `sink` all that a backup holds. It is an error if any id is not accounted for.
    pub(super) async fn list_items(&self, head: Head, mut sink: impl Sink) -> Result<(), BackupError> {
        sink(Item::Head(head))?;
        // A queue that has lost its standing must fail the backup, and not be left out.
        let mut queues = BTreeSet::from_iter(self.queue_records().await?.into_keys());
        queues.extend(self.standings().await?.into_keys());
        for queue in queues {
            let last_id = self.list_queue(&queue, &mut sink).await?;
            self.list_requests(&queue, last_id, &mut sink).await?;
        }
        for worker in self.revoked().await? {
            sink(Item::Revocation { worker })?;
        }
        for (digest, key) in self.verifying_keys().await? {
            sink(Item::VerifyingKey { digest, key })?;
        }
        Ok(())
    }

    /// Returns the last id that the items hold.
    async fn list_queue(&self, name: &QueueName, sink: &mut impl Sink) -> Result<BatchId, BackupError> {
        // Bodies come first: one that is gone by now has an outcome, which the snapshot then holds.
        let progress = self.standing(name).await?.progress;
        for id in self.backlog(name, progress).await?.into_keys() {
            match self.body(name, id).await {
                Ok(Some(body)) => sink(Item::Body { queue: name.clone(), id, body })?,
                Ok(None) => {}
                // An embedded file that has gone back names bodies that were deleted since. A halted ledger takes no
                // cancel, and only a backup leads out of the halt.
                Err(Error::BodyLost(..)) if self.get(HALT).await?.is_some() => {
                    tracing::warn!(queue = %name, batch = id, "its body is gone, so a restore will show it as lost");
                    sink(Item::LostBody { queue: name.clone(), id })?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        let Snapshot { mut queue, mut waiting, mut latest } = self.snapshot(name, progress.last_accepted).await?;
        if queue.record.is_none() {
            self.check_never_added(name).await?;
        }
        let progress = queue.standing.progress;
        let mut page = Page::default();
        let cancels = BTreeMap::from_iter(self.read_all(schema::skipped_cancels(name)).await?);
        for id in (queue.last_pruned + 1..=progress.last_accepted).rev() {
            let (record, outcome) = if let Some(record) = waiting.remove(&id) {
                (Some(record), None)
            } else if let Some(outcome) = latest.outcomes.remove(&id) {
                (latest.records.remove(&id), Some(outcome))
            } else {
                if !page.outcomes.contains_key(&id) {
                    page = self.page(name, id.saturating_sub(PAGE_IDS - 1)..=id).await?;
                }
                let Some(outcome) = page.outcomes.remove(&id) else {
                    self.check_pruned(name, id, progress.last_published).await?;
                    queue.last_pruned = id;
                    break;
                };
                (page.records.remove(&id), Some(outcome))
            };
            let has_cancel = record.is_none() && cancels.contains_key(&schema::skipped_cancel(name, id));
            sink(Item::Batch { queue: name.clone(), id, record, outcome, has_cancel })?;
        }
        sink(Item::Queue { name: name.clone(), queue })?;
        Ok(progress.last_accepted)
    }

    /// Checks that the copy can do without an id that has neither an outcome nor a waiting batch.
    async fn check_pruned(&self, queue: &str, id: BatchId, last_published: BatchId) -> Result<(), Error> {
        if self.last_pruned(queue).await? < id {
            return Err(census::missing(&schema::outcome(queue, id)));
        }
        if id < last_published { Ok(()) } else { Err(too_busy(queue)) }
    }

    /// Lists the idempotency keys in the order of their hashes, whether they are loose or packed. Pruning packs keys
    /// meanwhile, so the packs of each range of hashes are read after its loose keys.
    async fn list_requests(
        &self,
        queue: &QueueName,
        last_id: BatchId,
        sink: &mut impl Sink,
    ) -> Result<(), BackupError> {
        let mut pages = Pages::new(schema::requests(queue), PAGE_ENTRIES_MAX);
        let mut loose = BTreeMap::new();
        // The first hash that has not been listed.
        let mut next = Some(Digest::default());
        while let Some(first) = next {
            while loose.is_empty()
                && let Some(page) = self.read_page(&mut pages).await?
            {
                for (key, value) in page {
                    loose.insert(hash_in(&key)?, decode(&key, &value)?);
                }
            }
            let pack = self.pack_for(queue, first).await?;
            // Up to there, both kinds have been read.
            let last = loose.keys().next_back().map_or(pack.last, |&last_loose| pack.last.min(last_loose));
            let mut requests = pack.requests;
            requests.extend(loose.extract_if(..=last, |_, _| true));
            for (hash, &(id, digest)) in requests.range(first..=last).filter(|(_, (id, _))| *id <= last_id) {
                sink(Item::Request { queue: queue.clone(), hash: hex::encode(hash), id, digest })?;
            }
            next = hash_after(last);
        }
        Ok(())
    }

    /// The queue as it is now, without the waiting batches after `last_body`.
    async fn snapshot(&self, name: &str, last_body: BatchId) -> Result<Snapshot, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let record = self.record(&schema::queue(name)).await?;
            // The tips follow from exactly the outcomes up to `last_published`, so the copy must end there too.
            let mut standing = self.standing(name).await?;
            let last_published = standing.progress.last_published;
            standing.progress.last_accepted = last_body.max(last_published);
            let waiting = self.backlog(name, standing.progress).await?;
            let latest = self.page(name, last_published..=last_published).await?;
            let last_pruned = self.last_pruned(name).await?;
            if last_pruned <= last_published.saturating_sub(1) && record == self.record(&schema::queue(name)).await? {
                return Ok(Snapshot { queue: SavedQueue { record, standing, last_pruned }, waiting, latest });
            }
        }
        Err(too_busy(name))
    }

    async fn page(&self, queue: &str, ids: RangeInclusive<BatchId>) -> Result<Page, Error> {
        let keys = |key: fn(&str, BatchId) -> Key| key(queue, *ids.start())..only(&key(queue, *ids.end())).end;
        let mut page = Page::default();
        // Records come first, so that pruning cannot leave an outcome here without its record.
        for (key, value) in self.read_all(keys(schema::batch)).await? {
            page.records.insert(schema::id_in(&key)?, decode(&key, &value)?);
        }
        for (key, value) in self.read_all(keys(schema::outcome)).await? {
            page.outcomes.insert(schema::id_in(&key)?, schema::verify_checksum(&key, &value)?);
        }
        Ok(page)
    }
}

/// `None` after the last of all hashes.
fn hash_after(mut hash: Digest) -> Option<Digest> {
    let at = hash.iter().rposition(|&byte| byte < u8::MAX)?;
    hash[at] += 1;
    hash[at + 1..].fill(0);
    Some(hash)
}

fn too_busy(queue: &str) -> Error {
    Error::Unavailable(format!("the queue `{queue}` changes faster than it can be read"))
}
