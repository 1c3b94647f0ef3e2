//! Writing a backup while the leader goes on saving, publishing and pruning.
//!
//! Each queue is copied as it was at one moment, except that batches which were saved during the copy may be left out.
//! Queues promise nothing about each other, so they need not share that moment.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

use bytes::Bytes;

use super::BackupError;
use super::file::{Item, Writer};
use crate::schema::{self, BINDING, Binding, FORMAT, SEAT, Seat, Standing, decode, encode};
use crate::store::{Key, only};
use crate::{BatchId, Digest, Error, FORMAT_WRITTEN, LastIds, Ledger, QueueName, QueueRecord};

/// How often a queue's outcomes are read, if pruning or an operator keeps spoiling the copy.
const ATTEMPTS_MAX: u32 = 20;

/// One queue's entries, which agree with its standing.
struct Snapshot {
    standing: Standing,
    is_removed: bool,
    entries: Vec<(Key, Bytes)>,
}

impl Ledger {
    /// Writes a backup to `path`, which is replaced only by a whole one. Returns the last ids that it holds.
    ///
    /// It blocks its thread on the file, so it is for a command, not a daemon.
    pub async fn backup(&self, path: &Path) -> Result<LastIds, BackupError> {
        self.check_format().await?;
        let Some(binding @ Binding::Bound { .. }) = self.record(BINDING).await? else {
            return Err(BackupError::Unused);
        };
        let format = self.record(FORMAT).await?.unwrap_or(FORMAT_WRITTEN);
        let epoch = self.record::<Seat>(SEAT).await?.map_or(0, |seat| seat.epoch());
        let partial = path.with_added_extension("partial");
        let mut file = Writer::create(&partial, format)?;
        file.item(&Item::Head { binding, epoch })?;
        let mut last_ids = LastIds::default();
        for queue in self.standings().await?.into_keys() {
            let last_id = self.back_up_queue(&queue, &mut file).await?;
            last_ids.0.insert(queue, last_id);
        }
        for (key, value) in self.read_all(schema::revocations()).await? {
            file.item(&Item::Entry { key, value })?;
        }
        if self.record(FORMAT).await?.unwrap_or(FORMAT_WRITTEN) != format {
            return Err(Error::Unavailable("its format was raised during the backup".into()).into());
        }
        file.finish()?;
        self.audit_backup(&partial).await?;
        std::fs::rename(partial, path)?;
        File::open(path.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()?;
        Ok(last_ids)
    }

    /// Writes one queue's items, and returns the last id that they hold.
    async fn back_up_queue(&self, queue: &QueueName, file: &mut Writer) -> Result<BatchId, BackupError> {
        // Bodies come first: one that is gone by now has an outcome, which the snapshot then holds.
        let progress = self.standing(queue).await?.progress;
        for id in self.backlog(queue, progress).await?.into_keys() {
            if let Some(body) = self.body(queue, id).await? {
                file.item(&Item::Body { queue: queue.clone(), id, body })?;
            }
        }
        let Snapshot { standing, is_removed, entries } = self.snapshot(queue, progress.last_accepted).await?;
        let last_id = standing.progress.last_accepted;
        file.item(&Item::Queue { name: queue.clone(), standing, is_removed })?;
        for (key, value) in entries {
            schema::unseal(&key, &value)?;
            file.item(&Item::Entry { key, value })?;
        }
        for (key, value) in self.read_all(schema::requests(queue)).await? {
            if decode::<(BatchId, Digest)>(&key, &value)?.0 <= last_id {
                file.item(&Item::Entry { key, value })?;
            }
        }
        Ok(last_id)
    }

    async fn snapshot(&self, queue: &str, last_body: BatchId) -> Result<Snapshot, Error> {
        for _ in 0..ATTEMPTS_MAX {
            if let Some(snapshot) = self.try_snapshot(queue, last_body).await? {
                return Ok(snapshot);
            }
        }
        Err(Error::Unavailable(format!("the queue `{queue}` changes faster than it can be read")))
    }

    /// The queue as it is now, without the waiting batches after `last_body`. `None` if a change has spoiled the copy.
    async fn try_snapshot(&self, queue: &str, last_body: BatchId) -> Result<Option<Snapshot>, Error> {
        let record: Option<QueueRecord> = self.record(&schema::queue(queue)).await?;
        // The tips follow from exactly the outcomes up to `last_published`, so the copy must end there too.
        let mut standing = self.standing(queue).await?;
        let last_published = standing.progress.last_published;
        let last_id = last_body.max(last_published);
        standing.progress.last_accepted = last_id;
        let batches = self.read_all(schema::batch(queue, 0)..only(&schema::batch(queue, last_id)).end).await?;
        let outcomes = self.read_all(schema::outcome(queue, 0)..only(&schema::outcome(queue, last_id)).end).await?;
        let last_pruned = self.last_pruned(queue).await?;
        let has_lost_latest = last_pruned > last_published.saturating_sub(1);
        if has_lost_latest || record != self.record(&schema::queue(queue)).await? {
            return Ok(None);
        }

        let mut entries = vec![(schema::pruned(queue), encode(&last_pruned))];
        entries.extend(record.as_ref().map(|record| (schema::queue(queue), encode(record))));
        let mut waiting = BTreeSet::new();
        for (key, value) in batches {
            let id = schema::id_in(&key)?;
            if id > last_published {
                waiting.insert(id);
            }
            if id > last_pruned {
                entries.push((key, value));
            }
        }
        // An outcome after `last_published` is kept only if it has no batch: an earlier restore wrote it.
        for (key, value) in outcomes {
            let id = schema::id_in(&key)?;
            if id > last_pruned && !waiting.contains(&id) {
                entries.push((key, value));
            }
        }
        Ok(Some(Snapshot { standing, is_removed: record.is_some_and(|record| record.is_removed), entries }))
    }
}
