//! Keeping one member's files in step with the ledger: a sound copy of each waiting body, and in the end nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::{BodyFiles, Chunk, Holder};
use crate::schema::{BINDING, Binding, HALT, Record, SEAT, Seat, Upload, decode, encode};
use crate::store::StoreError;
use crate::{BatchId, Digest, Error, Ledger, QueueName};

/// A body is checked again after this long, and a second more for each chunk. So checks read about 1 MB/s of each.
const RECHECK_AFTER_MIN: Duration = Duration::from_secs(2);
const RECHECK_AFTER_MAX: Duration = Duration::from_secs(60);

/// Looks after a member's [`BodyFiles`].
pub struct Keeper {
    ledger: Ledger,
    files: BodyFiles,
    /// When each waiting body is next to be checked.
    due: BTreeMap<(QueueName, Upload, Digest), Instant>,
    /// The uploads that were seen to wait, until they are seen to be published.
    seen: BTreeMap<(QueueName, Upload), BatchId>,
}

/// What [`Keeper::catch_up`] has found.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The batches whose bodies were damaged here, and are sound again.
    pub mended: Vec<(QueueName, BatchId)>,
    /// The waiting batches whose bodies this member still lacks, though another member may have them.
    pub lacking: Vec<(QueueName, BatchId)>,
    /// Why this member's disk takes no chunks, if it does not.
    pub disk_fault: Option<StoreError>,
}

/// What the ledger's records say of the bodies.
#[derive(Default)]
struct Backlog {
    waiting: Vec<(QueueName, BatchId, Record)>,
    last_published: BTreeMap<QueueName, BatchId>,
    /// The queues whose records are damaged, so that any of their bodies may be waiting.
    unread: BTreeSet<QueueName>,
}

impl Keeper {
    /// A keeper that has checked nothing yet.
    pub fn new(ledger: Ledger, files: BodyFiles) -> Self {
        Self { ledger, files, due: BTreeMap::new(), seen: BTreeMap::new() }
    }

    /// Copies each waiting body that this member lacks or has damaged. It is an error if the ledger cannot be read.
    pub async fn catch_up(&mut self) -> Result<Findings, Error> {
        let Backlog { waiting, last_published, .. } = self.backlog().await?;
        self.seen.extend(waiting.iter().map(|(queue, id, record)| ((queue.clone(), record.upload), *id)));
        self.release_published(&last_published).await;
        let (before, mut findings) = (std::mem::take(&mut self.due), Findings::default());
        findings.disk_fault = self.files.check_writable().await.err();
        for (queue, id, record) in waiting {
            let name = (queue.clone(), record.upload, record.batch.digest);
            if let Some(&due) = before.get(&name).filter(|&&due| due > Instant::now()) {
                self.due.insert(name, due);
                continue;
            }
            if self.complete(&queue, id, record, &mut findings).await {
                let rest = RECHECK_AFTER_MIN + Duration::from_secs(record.chunks.into());
                self.due.insert(name, Instant::now() + rest.min(RECHECK_AFTER_MAX));
            } else {
                findings.lacking.push((queue, id));
            }
        }
        Ok(findings)
    }

    /// The leader releases a published body too, but may not reach this member.
    async fn release_published(&mut self, last_published: &BTreeMap<QueueName, BatchId>) {
        let is_published = |queue: &QueueName, id: &BatchId| Some(id) <= last_published.get(queue);
        let published = self.seen.iter().filter(|((queue, _), id)| is_published(queue, id));
        let ranges = Vec::from_iter(published.map(|((queue, upload), _)| upload.until(queue, upload.next())));
        if !ranges.is_empty() && self.files.release(ranges).await.is_ok() {
            self.seen.retain(|(queue, _), id| !is_published(queue, id));
        }
    }

    /// Says whether this member has a sound copy of a body now, or else needs none.
    async fn complete(&self, queue: &str, id: BatchId, record: Record, findings: &mut Findings) -> bool {
        if matches!(self.ledger.chunks_of(&self.files, queue, record).await, Ok(Some(_))) {
            return true;
        }
        if findings.disk_fault.is_some() {
            return false;
        }
        let found = match self.ledger.chunks_around(&self.files, queue, record).await {
            Ok(Some(chunks)) => Ok(Some(chunks)),
            _ => self.ledger.stored_chunks(queue, id, record).await,
        };
        let chunks = match found {
            Ok(Some(chunks)) => chunks,
            Ok(None) | Err(Error::BodyLost(..)) => return true,
            Err(_) => return false,
        };
        let replace = |(index, bytes): (u32, Bytes)| async move {
            let sound = Chunk::new(record.upload.chunk(queue, index), bytes);
            let own = self.files.get(sound.key.clone()).await;
            if own != Ok(Some(sound.clone())) {
                self.files.put(sound).await?;
            }
            Ok::<_, StoreError>(!own.is_ok_and(|own| own.is_none_or(|own| own.is_intact())))
        };
        let replaced = stream::iter((0..).zip(chunks)).map(replace).buffered(self.ledger.options.chunks_in_flight);
        match replaced.try_collect::<Vec<bool>>().await {
            Ok(were_damaged) => findings.mended.extend(were_damaged.contains(&true).then(|| (queue.into(), id))),
            Err(fault) => findings.disk_fault = Some(fault),
        }
        findings.disk_fault.is_none()
    }

    /// Deletes the chunks that no waiting batch names, and that no batch can come to name: those that the leader has
    /// released, and those of other terms than the present one.
    pub async fn delete_garbage(&self) -> Result<(), Error> {
        // These come before the records, so an upload among them that was to get an id has got it by then.
        let released = self.files.released().clone();
        let keys = self.files.keys().await.map_err(|error| self.files.explain(error))?;
        if keys.is_empty() {
            return Ok(());
        }
        let Some(seat) = self.ledger.get(SEAT).await? else { return Ok(()) };
        let epoch = decode::<Seat>(SEAT, &seat)?.epoch();
        let uploads = keys.iter().filter_map(|key| Some((key, Upload::of_chunk(key)?)));
        let mut ended = Vec::from_iter(uploads);
        ended.retain(|(key, (_, upload))| upload.epoch != epoch || released.contains(*key));
        // A restore or an import writes bodies before their records. Each takes the seat as it begins, and so does a halt.
        if ended.is_empty()
            || self.ledger.get(BINDING).await? == Some(encode(&Binding::Restoring))
            || self.ledger.get(HALT).await?.is_some()
        {
            return Ok(());
        }
        let Backlog { waiting, unread, .. } = self.backlog().await?;
        if self.ledger.get(SEAT).await? != Some(seat) {
            return Ok(());
        }
        let needed = BTreeSet::from_iter(waiting.iter().map(|(queue, _, record)| (&**queue, record.upload)));
        let mut result = Ok(());
        for (key, name @ (queue, _)) in ended {
            if !needed.contains(&name) && !unread.contains(queue) {
                result = self.files.delete(key.clone()).await.and(result);
            }
        }
        Ok(result.map_err(|error| self.files.explain(error))?)
    }

    async fn backlog(&self) -> Result<Backlog, Error> {
        // A queue's record is read first, and is written with its standing. So a standing that is missing is damage.
        let mut backlog =
            Backlog { unread: self.ledger.queue_records().await?.into_keys().collect(), ..Backlog::default() };
        for (queue, standing) in self.ledger.standings().await? {
            let batches = match standing {
                Ok(standing) => {
                    backlog.last_published.insert(queue.clone(), standing.progress.last_published);
                    self.ledger.backlog(&queue, standing.progress).await
                }
                Err(error) => Err(error),
            };
            match batches {
                Ok(batches) => {
                    backlog.unread.remove(&queue);
                    backlog.waiting.extend(batches.into_iter().map(|(id, record)| (queue.clone(), id, record)));
                }
                Err(Error::Damaged(_)) => _ = backlog.unread.insert(queue),
                Err(error) => return Err(error),
            }
        }
        Ok(backlog)
    }
}
