//! The one conversion: the latest copy, with the pruned outcomes and the bodies that lie elsewhere, as edits.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tutti_ledger::admin::Waiting;
use tutti_records::{BatchId, BodyRef, Edit, Imported, Outcome, QueueName, Restore, Seed, digest};

use crate::archive::{CALLS_IN_FLIGHT, SEGMENT_IDS};
use crate::choose::Restoring;
use crate::error::{At, Error, Flaw, Result};
use crate::old::{Old, Queue, Stored};
use crate::places::Findings;
use crate::schema::{LastRestore, Record};
use crate::summary::QueueSummary;

/// How every earlier program began the reason that it gave for an id of which a restore found nothing.
const PLACEHOLDER: &str = "the ledger was restored from a backup that does not hold this batch";

/// Takes the edits that follow `Start`.
pub trait Sink {
    async fn edit(&mut self, edit: Edit) -> Result<()>;
    async fn body(&mut self, queue: &str, id: BatchId, body: Bytes, seed: Seed) -> Result<BodyRef>;
}

pub struct Conversion<'a> {
    /// The latest copy comes first.
    pub findings: &'a Findings,
    pub restoring: Option<&'a Restoring>,
}

/// What a conversion has given its sink.
#[derive(Default)]
pub struct Converted {
    pub queues: BTreeMap<QueueName, QueueSummary>,
    pub unowned_keys: Vec<String>,
}

/// What one queue's ids have shown so far.
#[derive(Default)]
struct Tally {
    summary: QueueSummary,
    lost: Vec<RangeInclusive<BatchId>>,
    waiting: Vec<(BatchId, Record)>,
    /// The digests of the verifying keys that the outcomes name.
    named_keys: BTreeSet<String>,
}

/// What the conversion must know of an outcome's JSON.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Fields {
    state: String,
    reason: String,
    lost: bool,
    key: Option<String>,
}

/// How much an outcome tells of its batch.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Placeholder,
    /// A ledger that was lost may have published another outcome first.
    InDoubt,
    Certain,
}

impl Conversion<'_> {
    pub async fn run(&self, sink: &mut impl Sink) -> Result<Converted> {
        let head = &self.latest().head;
        let epoch = self.findings.copies.iter().map(|copy| copy.head.epoch).max().unwrap_or(0);
        sink.edit(Edit::Imported(Imported::Epoch(epoch))).await?;
        // A backup shows its ledger's restore only by its age, and until the next change only a mark does.
        let marked = self.findings.marks.iter().map(|(_, mark)| mark.restore.epoch);
        let restored_at = marked.fold(head.age.0, u64::max);
        let shown = (restored_at > 0).then(|| LastRestore { epoch: restored_at, ..LastRestore::default() });
        if let Some(restore) = head.restore.clone().or(shown) {
            sink.edit(Edit::Imported(Imported::Restore { epoch: restore.epoch, last_ids: restore.last_ids })).await?;
        }
        if let Some((_, key)) = head.binding {
            sink.edit(Edit::Bind(key)).await?;
        }
        for worker in &head.revoked {
            sink.edit(Edit::Revoke(worker.clone())).await?;
        }
        let mut converted = Converted::default();
        let mut unowned = BTreeSet::from_iter(head.verifying_keys.keys().filter(|name| !name.contains('.')));
        for (name, queue) in &head.queues {
            let Tally { summary, named_keys, .. } = self.queue(name, queue, sink).await?;
            // One queue's token must not read another's keys.
            let mut own_keys = BTreeSet::new();
            for (kept_as, key) in &head.verifying_keys {
                let (digest, owner) = kept_as.split_once('.').unwrap_or((kept_as, ""));
                if *owner == **name || named_keys.contains(digest) || head.queues.len() == 1 {
                    unowned.retain(|other| *other != digest);
                    own_keys.insert(key.clone());
                }
            }
            for key in own_keys {
                sink.edit(Edit::VerifyingKey { queue: name.clone(), key }).await?;
            }
            converted.queues.insert(name.clone(), summary);
        }
        converted.unowned_keys = unowned.into_iter().cloned().collect();
        if let Some(Restoring { last_ids, now_ms, .. }) = self.restoring {
            let epoch = epoch.max(head.age.0).max(*now_ms).saturating_add(1);
            sink.edit(Edit::Gap(Some(Restore { epoch, last_ids: last_ids.clone(), ..Restore::default() }))).await?;
        }
        Ok(converted)
    }

    fn latest(&self) -> &Old {
        &self.findings.copies[0]
    }

    async fn queue(&self, name: &QueueName, queue: &Queue, sink: &mut impl Sink) -> Result<Tally> {
        let (latest, progress) = (self.latest(), queue.standing.progress);
        // A backup does not know which pruned outcomes were deleted on purpose. Another copy may.
        let known_gone = self.findings.copies.iter().find_map(|copy| copy.head.queues.get(name)?.last_gone);
        let last_gone = known_gone.filter(|_| self.restoring.is_none() && !self.is_without_archive());
        let last_gone = last_gone.unwrap_or(queue.last_pruned);

        let mut tally = Tally::default();
        let segments = stream::iter(0..progress.last_accepted.div_ceil(SEGMENT_IDS));
        let mut segments = segments.map(|index| self.segment(name, queue, index)).buffered(CALLS_IN_FLIGHT);
        while let Some(segment) = segments.try_next().await? {
            for (id, stored) in segment {
                match stored {
                    Stored { outcome: Some(outcome), record } if id != progress.last_published + 1 => {
                        // The new ledger keeps lost ids as ranges, but would take one among the deleted ids for deleted.
                        let outcome = tally.classify(id, outcome);
                        if outcome != Outcome::Lost(None) || id <= last_gone {
                            let batch = record.map(|record| record.batch().fingerprint());
                            sink.edit(Edit::Imported(Imported::Outcome { queue: name.clone(), id, batch, outcome }))
                                .await?;
                        }
                    }
                    Stored { outcome: None, record: Some(record) } if id > progress.last_published => {
                        match self.restoring.and_then(|restoring| restoring.waiting) {
                            Some(Waiting::Lose) => tally.lose(id),
                            Some(Waiting::Prove) | None => tally.waiting.push((id, record)),
                        }
                    }
                    _ if id <= last_gone => {
                        (tally.summary.deleted, tally.summary.last_deleted) = (tally.summary.deleted + 1, id)
                    }
                    _ => return Err(Error::MissingId { queue: name.clone(), id }),
                }
            }
        }
        let (record, standing, last_deleted) =
            (queue.record.clone(), queue.standing.clone(), tally.summary.last_deleted);
        sink.edit(Edit::Imported(Imported::Queue { queue: name.clone(), record, standing, last_deleted })).await?;
        for ids in &tally.lost {
            sink.edit(Edit::Imported(Imported::Lost { queue: name.clone(), ids: ids.clone() })).await?;
        }
        // A backup does not say how far its ledger's last restore went, but the ids that the restore lost do.
        let last_restored = latest.head.restore.as_ref().map(|restore| restore.last_ids.get(name));
        let last_restored = last_restored.or(tally.lost.last().map(|ids| *ids.end())).unwrap_or(0);
        for &(id, record) in &tally.waiting {
            let (body, seed) = self.secrets(name, id, &record).await?;
            let (mut batch, body) = (record.batch(), sink.body(name, id, body, seed).await?);
            batch.is_in_doubt |= id <= last_restored && !batch.is_cancelled();
            sink.edit(Edit::Imported(Imported::Waiting { queue: name.clone(), id, batch, body })).await?;
            tally.summary.waiting += 1;
        }
        for request in latest.contents.requests(name) {
            let (hash, (id, request)) = request.at(&latest.name)?;
            sink.edit(Edit::Key { queue: name.clone(), hash, id, request }).await?;
            tally.summary.keys += 1;
        }
        Ok(tally)
    }

    /// Whether the ledger never had an archive. An earlier copy may then have outcomes that were since deleted on purpose.
    fn is_without_archive(&self) -> bool {
        self.findings.shelves.is_empty() && !self.latest().head.has_had_archive
    }

    /// Every id of a segment that was given out, with the outcome that tells most. Among equals, the latest copy's counts.
    async fn segment(&self, name: &str, queue: &Queue, index: u64) -> Result<BTreeMap<BatchId, Stored>> {
        let (latest, progress) = (self.latest(), queue.standing.progress);
        let ids = index * SEGMENT_IDS + 1..=progress.last_accepted.min((index + 1) * SEGMENT_IDS);
        let mut best = BTreeMap::from_iter(ids.clone().map(|id| (id, Stored::default())));
        best.extend(latest.contents.ids(name, ids).at(&latest.name)?);
        let may_improve = |id: BatchId, stored: &Stored| {
            (id <= progress.last_published || stored.outcome.is_some()) && worth(stored) < Some(Worth::Certain)
        };
        let mut damage = Ok(());
        for shelf in &self.findings.shelves {
            if !best.iter().any(|(&id, stored)| may_improve(id, stored)) {
                return Ok(best);
            }
            let filed = match shelf.segment(name, index).await {
                Err(flaw @ Flaw::Damaged(_)) => {
                    damage = Err(flaw).at(&shelf.name);
                    continue;
                }
                filed => filed.at(&shelf.name)?,
            };
            for (id, filed) in filed {
                if let Some(stored) = best.get_mut(&id).filter(|it| may_improve(id, it) && worth(it) < worth(&filed)) {
                    *stored = filed;
                }
            }
        }
        if best.iter().any(|(&id, stored)| may_improve(id, stored)) {
            damage?;
        }
        Ok(best)
    }

    /// A waiting batch's body and seed, from whichever copies have them.
    async fn secrets(&self, queue: &QueueName, id: BatchId, record: &Record) -> Result<(Bytes, Seed)> {
        let refusal = |why| Error::Waiting { queue: queue.clone(), id, why };
        if record.is_reopened() {
            return Err(refusal("only since a restore lost its outcome"));
        }
        if self.restoring.is_some_and(|restoring| restoring.waiting.is_none()) && !record.batch().is_cancelled() {
            return Err(Error::MayBeCancelled { queue: queue.clone(), id });
        }
        let is_sound = |body: &Bytes| digest(body) == record.digest;
        let (mut body, mut seed) = (None, None);
        for copy in &self.findings.copies {
            let own = copy.contents.ids(queue, id..=id).at(&copy.name)?.remove(&id).and_then(|stored| stored.record);
            let Some(own) = own.filter(|own| (own.job, own.digest) == (record.job, record.digest)) else { continue };
            seed = seed.or(own.seed.seed());
            if body.is_none() {
                let whole = copy.contents.body(queue, id).at(&copy.name)?.filter(is_sound);
                body = if whole.is_some() { whole } else { self.chunks(queue, &own)?.filter(is_sound) };
            }
        }
        for shelf in &self.findings.shelves {
            if body.is_none() || seed.is_none() {
                let archived = shelf.body(queue, record).await.at(&shelf.name)?;
                (seed, body) = (seed.or(archived.0), body.or(archived.1.filter(is_sound)));
            }
        }
        let body = body.ok_or_else(|| refusal("no copy that was given has its body"))?;
        Ok((body, seed.ok_or_else(|| refusal("no copy that was given has its seed"))?))
    }

    /// Each chunk may be on another member.
    fn chunks(&self, queue: &str, record: &Record) -> Result<Option<Bytes>> {
        let mut body = Vec::new();
        for key in record.chunk_keys(queue) {
            let mut chunks = self.findings.copies.iter().map(|copy| copy.contents.chunk(&key).at(&copy.name));
            let Some(chunk) = chunks.find_map(Result::transpose) else { return Ok(None) };
            body.extend_from_slice(&chunk?);
        }
        Ok(Some(body.into()))
    }
}

impl Tally {
    fn classify(&mut self, id: BatchId, outcome: Bytes) -> Outcome {
        let Fields { state, reason, lost, key } = Fields::of(&outcome);
        if reason.starts_with(PLACEHOLDER) {
            self.lose(id);
            return Outcome::Lost(None);
        }
        self.named_keys.extend(key);
        *(if lost { &mut self.summary.lost } else { &mut self.summary.outcomes }) += 1;
        match state.as_str() {
            "published" => Outcome::Proof(outcome),
            _ if lost => Outcome::Lost(Some(outcome)),
            _ => Outcome::Failure(outcome),
        }
    }

    fn lose(&mut self, id: BatchId) {
        self.summary.lost += 1;
        match self.lost.last_mut() {
            Some(ids) if ids.end() + 1 == id => *ids = *ids.start()..=id,
            _ => self.lost.push(id..=id),
        }
    }
}

impl Fields {
    fn of(outcome: &[u8]) -> Self {
        serde_json::from_slice(outcome).unwrap_or_default()
    }
}

fn worth(Stored { record, outcome }: &Stored) -> Option<Worth> {
    Some(match record {
        None if Fields::of(outcome.as_ref()?).reason.starts_with(PLACEHOLDER) => Worth::Placeholder,
        Some(record) if outcome.as_ref().map(|_| record.batch().is_in_doubt)? => Worth::InDoubt,
        _ => Worth::Certain,
    })
}
