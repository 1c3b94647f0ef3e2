//! All that any coordinator may read of the queues.
//!
//! Each read of one queue gives [`Error::NoSuchQueue`] for a name that was never added. A removed queue can be read.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::archive::{Fault, Freshness};
use crate::bodies::Lack;
use crate::census;
use crate::schema::{self, LastRestore, RESTORE, Record, Standing, decode};
use crate::store::{Key, only};
use crate::{Batch, BatchId, Digest, Error, Ledger, Progress, QueueName, QueueRecord, Tips};

/// A value for each queue, or why it cannot be read. One queue's damage hides nothing of another's.
pub(crate) type ByQueue<T> = BTreeMap<QueueName, Result<T, Error>>;

impl Ledger {
    /// Every queue, by name, and the removed ones too. One whose record is damaged is left out: see
    /// [`crate::Term::damaged_queues`].
    pub async fn queues(&self) -> Result<Vec<QueueRecord>, Error> {
        Ok(self.queue_records().await?.into_values().flatten().collect())
    }

    /// One queue, even if it was removed.
    pub async fn queue(&self, queue: &str) -> Result<QueueRecord, Error> {
        let key = schema::queue(queue);
        if let Some(record) = self.record::<QueueRecord>(&key).await? {
            return record.checked();
        }
        // A ledger that has gone back, or is being restored, may lack any queue. And a restore may have ended just now.
        let standings = self.checked_standings(Freshness::Answer).await?;
        // Only a restore leaves a standing with no record. Otherwise the store has gone back once more.
        let is_added =
            || standings.contains_key(queue) && !self.high_water.mark().restore.last_ids.0.contains_key(queue);
        match self.record(&key).await? {
            None if self.archive.is_some() && is_added() => {
                Err(Error::Unavailable("it changed while it was read".into()))
            }
            record => record.ok_or_else(|| Error::NoSuchQueue(queue.into())).and_then(QueueRecord::checked),
        }
    }

    /// The progress of every queue, from one read. It is an error if the ledger is behind what this coordinator, or any
    /// other, has seen of it. A queue whose progress is damaged is left out.
    ///
    /// It does not wait for the archive, so tell no client of an id or an outcome on its word alone.
    pub async fn all_progress(&self) -> Result<BTreeMap<QueueName, Progress>, Error> {
        let standings = self.checked_standings(Freshness::Recent).await?.into_iter();
        Ok(standings.filter_map(|(queue, standing)| Some((queue, standing.ok()?.progress))).collect())
    }

    /// The queue's last id given out, and its last with an outcome, with the same check as [`Ledger::all_progress`].
    pub async fn progress(&self, queue: &str) -> Result<Progress, Error> {
        let standing = self.checked_standings(Freshness::Answer).await?.remove(queue);
        match standing {
            Some(standing) => Ok(standing?.progress),
            None => Ok(self.standing(queue).await?.progress),
        }
    }

    /// How many batches wait at this `progress`. In a restored ledger, some of the open ids may have their outcomes already.
    pub async fn count_waiting(&self, queue: &str, progress: Progress) -> Result<u64, Error> {
        let Progress { last_accepted, last_published } = progress;
        let restore = self.record::<LastRestore>(RESTORE).await?.unwrap_or_default();
        let last_restored = restore.last_ids.of(queue).min(last_accepted).max(last_published);
        let mut records = Vec::new();
        if last_restored > last_published {
            let keys = schema::batch(queue, last_published + 1)..only(&schema::batch(queue, last_restored)).end;
            records = self.read_in_bulk(keys).await?;
        }
        records.retain(|(key, value)| !decode(key, value).is_ok_and(|record: Record| record.is_concluded()));
        Ok(records.len() as u64 + last_accepted.saturating_sub(last_restored))
    }

    /// Where the queue's published outcomes have left its chains.
    pub async fn tips(&self, queue: &str) -> Result<Tips, Error> {
        Ok(self.standing(queue).await?.tips)
    }

    /// The batch with this id; `None` if the id was never given out, or if the batch is gone for good or a restore lost it.
    /// One that has its outcome may have lost its seed.
    pub async fn batch(&self, queue: &str, id: BatchId) -> Result<Option<Batch>, Error> {
        let key = schema::batch(queue, id);
        let mut record = self.queue_entry::<Record>(queue, &key).await?;
        if record.is_none() {
            record = self.read_again(&key).await?.map(|value| decode(&key, &value)).transpose()?;
        }
        if record.is_none() && self.archive.is_some() && (1..=self.last_pruned(queue).await?).contains(&id) {
            record = match self.pruned_entries(queue, id).await {
                Err(Error::Pruned(_)) => None,
                entries => entries?.get(&key).map(|value| decode(&key, value)).transpose()?,
            };
        }
        if record.is_none() {
            record = self.record_behind_placeholder(queue, id).await?;
        }
        Ok(record.map(|record| record.batch))
    }

    /// The body, checked against its digest; `None` if there is no such batch, or its outcome is published. If the
    /// store gives no sound copy, the archive's serves.
    pub async fn body(&self, queue: &str, id: BatchId) -> Result<Option<Bytes>, Error> {
        let found = self.body_from_anywhere(queue, id).await;
        match &found {
            Ok(_) => self.note_lack(queue, id, None),
            Err(Error::BodyLost(..)) => self.note_lack(queue, id, Some(Lack::Lost)),
            Err(_) => {}
        }
        found
    }

    /// Whether an id that was given out is yet to get its outcome.
    pub async fn is_waiting(&self, queue: &str, id: BatchId) -> Result<bool, Error> {
        Ok(!self.is_published(queue, id).await?)
    }

    async fn body_from_anywhere(&self, queue: &str, id: BatchId) -> Result<Option<Bytes>, Error> {
        let Some(record) = self.queue_entry::<Record>(queue, &schema::batch(queue, id)).await? else { return Ok(None) };
        let found = self.stored_body(queue, id, record).await;
        let (Err(Error::BodyLost(..) | Error::Unavailable(_)), Some(archive)) = (&found, &self.archive) else {
            return found;
        };
        match archive.shelf(self.id_and_restore().await?.0).body(queue, &record.batch).await {
            Ok((_, body)) => Ok(Some(body)),
            Err(Fault::Damaged(_)) if self.progress(queue).await?.last_published >= id => Ok(None),
            Err(Fault::Damaged(_)) => found,
            Err(fault) => Err(archive.error(fault)),
        }
    }

    /// As [`Ledger::body`], from the store alone.
    pub(crate) async fn stored_body(&self, queue: &str, id: BatchId, record: Record) -> Result<Option<Bytes>, Error> {
        Ok(self.stored_chunks(queue, id, record).await?.map(|chunks| chunks.concat().into()))
    }

    /// As [`Ledger::stored_body`], in its chunks.
    pub(crate) async fn stored_chunks(
        &self,
        queue: &str,
        id: BatchId,
        record: Record,
    ) -> Result<Option<Vec<Bytes>>, Error> {
        if record.is_concluded() {
            return Ok(None);
        }
        let (chunks, silence) = match self.held_chunks(queue, record).await {
            Ok(Some(chunks)) => (Some(chunks), None),
            lack => (self.chunks_in_store(queue, record).await?, lack.err()),
        };
        if self.is_published(queue, id).await? {
            return Ok(None);
        }
        match (if chunks.is_some() { Ok(chunks) } else { self.chunks_from_replicas(queue, id, record).await }, silence)
        {
            (Err(Error::BodyLost(..)), Some(silence)) | (Err(silence @ Error::Unavailable(_)), _)
                if self.has_holders() =>
            {
                self.note_lack(queue, id, Some(Lack::OutOfReach));
                Err(silence)
            }
            (found, _) => found,
        }
    }

    /// The outcome of this id, once it is published. Once it is gone for good, that is an error.
    pub async fn outcome(&self, queue: &str, id: BatchId) -> Result<Option<Bytes>, Error> {
        let Some(before) = id.checked_sub(1) else { return self.progress(queue).await.map(|_| None) };
        Ok(self.outcomes_after(queue, before, 1).await?.pop().map(|(_, outcome)| outcome))
    }

    /// The published outcomes after `id`, in order and with no gaps: all of them, or the first `limit`.
    /// It is an error if the first is gone for good.
    pub async fn outcomes_after(&self, queue: &str, id: BatchId, limit: usize) -> Result<Vec<(BatchId, Bytes)>, Error> {
        let last = self.progress(queue).await?.last_published.min(id.saturating_add(limit as u64));
        if last <= id {
            return Ok(Vec::new());
        }
        let keys = schema::outcome(queue, id + 1)..only(&schema::outcome(queue, last)).end;
        let mut entries = BTreeMap::from_iter(self.read_all(keys).await?);
        let mut outcomes = Vec::new();
        for next in id + 1..=last {
            let key = schema::outcome(queue, next);
            if !entries.contains_key(&key) && next <= self.last_pruned(queue).await? {
                // A recovery may have left an outcome in the store for which the archive has only a placeholder.
                entries = self.pruned_entries(queue, next).await?.into_iter().chain(entries).collect();
            }
            if !entries.contains_key(&key) {
                entries.extend(self.read_again(&key).await?.map(|value| (key.clone(), value)));
            }
            let missing = || Error::Damaged(format!("an outcome of `{queue}` between {id} and {last} is missing"));
            outcomes.push((next, schema::verify_checksum(&key, &entries.remove(&key).ok_or_else(missing)?)?));
        }
        self.behind_placeholders(queue, outcomes).await
    }

    /// The id and the [`crate::request_digest`] of the batch that was saved with this key. A ledger that has gone
    /// back gives none, as in [`Ledger::all_progress`].
    pub async fn find(&self, queue: &str, idempotency_key: &str) -> Result<Option<(BatchId, Digest)>, Error> {
        // The comparison may bring keys back, or take back the one change that the archive lacks. So it comes first.
        if self.archive.is_some() {
            let last_accepted = self.progress(queue).await?.last_accepted;
            let read = || self.request(queue, idempotency_key);
            return match read().await?.filter(|&(id, _)| id <= last_accepted) {
                // A key can be saved long after its id, so the archive may lack it still.
                Some(_) => self.confirmed(read).await,
                None => Ok(None),
            };
        }
        match self.request(queue, idempotency_key).await? {
            Some(request) => self.confirm().await.map(|()| Some(request)),
            None => self.standing(queue).await.map(|_| None),
        }
    }

    /// A value that was not found, if that is because the store went back since it was last compared with its archive.
    async fn read_again(&self, key: &str) -> Result<Option<Bytes>, Error> {
        if self.archive.is_none() {
            return Ok(None);
        }
        self.checked_standings(Freshness::Answer).await?;
        Ok(self.read_all(only(key)).await?.pop().map(|(_, value)| value))
    }

    /// The value under one of a queue's keys. If there is none, this checks that there is such a queue.
    pub(crate) async fn queue_entry<T: DeserializeOwned>(&self, queue: &str, key: &str) -> Result<Option<T>, Error> {
        match self.record(key).await? {
            Some(value) => Ok(Some(value)),
            None => self.standing(queue).await.map(|_| None),
        }
    }

    pub(crate) async fn queue_records(&self) -> Result<ByQueue<QueueRecord>, Error> {
        let records = by_queue(self.read_all(schema::queues()).await?).into_iter();
        Ok(records.map(|(name, record)| (name, record.and_then(QueueRecord::checked))).collect())
    }

    /// Every queue's standing with no check for a rollback, for work that must go on in a halted ledger.
    pub(crate) async fn standings(&self) -> Result<ByQueue<Standing>, Error> {
        Ok(by_queue(self.read_all(schema::standings()).await?))
    }

    /// One queue's standing, with no check for a rollback.
    pub(crate) async fn standing(&self, queue: &str) -> Result<Standing, Error> {
        let key = schema::standing(queue);
        if let Some(standing) = self.record(&key).await? {
            return Ok(standing);
        }
        self.queue(queue).await?;
        // The queue may have been added since the first read.
        self.record(&key).await?.ok_or_else(|| census::missing(&key))
    }

    pub(crate) async fn is_published(&self, queue: &str, id: BatchId) -> Result<bool, Error> {
        Ok(self.standing(queue).await?.progress.last_published >= id)
    }

    /// The batches that wait for an outcome. It is an error if one is missing, since its body would be taken for garbage.
    pub(crate) async fn backlog(&self, queue: &str, progress: Progress) -> Result<BTreeMap<BatchId, Record>, Error> {
        if progress.last_published >= progress.last_accepted {
            return Ok(BTreeMap::new());
        }
        let first = schema::batch(queue, progress.last_published + 1);
        let entries = self.read_all(first..only(&schema::batch(queue, progress.last_accepted)).end).await?;
        let records = entries.iter().map(|(key, value)| Ok((schema::id_in(key)?, decode(key, value)?)));
        let mut backlog: BTreeMap<BatchId, Record> = records.collect::<Result<_, Error>>()?;
        backlog.retain(|_, record| !record.is_concluded());
        let mut gap_start = progress.last_published + 1;
        for gap_end in backlog.keys().copied().chain([progress.last_accepted.saturating_add(1)]) {
            self.account_for(queue, gap_start..gap_end).await?;
            gap_start = gap_end.saturating_add(1);
        }
        Ok(backlog)
    }

    /// Checks that ids which have no batch were lost in a restore, and so have outcomes, or else have been pruned.
    async fn account_for(&self, queue: &str, ids: Range<BatchId>) -> Result<(), Error> {
        if ids.is_empty() {
            return Ok(());
        }
        let outcomes = self.read_in_bulk(schema::outcome(queue, ids.start)..schema::outcome(queue, ids.end)).await?;
        let outcomes = BTreeMap::from_iter(outcomes);
        match ids.rev().find(|&id| !outcomes.contains_key(&schema::outcome(queue, id))) {
            Some(id) if id > self.last_pruned(queue).await? => Err(census::missing(&schema::batch(queue, id))),
            _ => Ok(()),
        }
    }

    /// Checks that a name with a standing and no record has only been left by a restore, and never had a batch since.
    pub(crate) async fn check_never_added(&self, queue: &str) -> Result<(), Error> {
        let batches = schema::batch(queue, 0)..schema::batch(queue, BatchId::MAX);
        let has_batch = !self.retry(|| self.store.read(batches.clone(), 1)).await?.is_empty();
        if has_batch { Err(census::missing(&schema::queue(queue))) } else { Ok(()) }
    }
}

/// Decodes entries whose keys end in a queue's name.
pub(crate) fn by_queue<T: DeserializeOwned>(entries: impl IntoIterator<Item = (Key, Bytes)>) -> ByQueue<T> {
    entries.into_iter().map(|(key, value)| (schema::last_part(&key).into(), decode(&key, &value))).collect()
}
