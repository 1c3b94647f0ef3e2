//! A *segment*: the outcomes of 64 ids in a row, as one object. Its copies are merged by a pure function.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;

use super::{Fault, Found, Shelf, hex, number_in};
use crate::schema::{self, Record, decode};
use crate::store::Key;
use crate::{BatchId, QueueName};

const FOLDER: &str = "outcomes";
/// Segment k has the ids from k times this, plus 1. A usual one has 230 kB, and a read of one old outcome fetches it all.
pub const SEGMENT_IDS: u64 = 64;

/// The outcomes and the batches' records, as the store had them, but with no seeds.
pub type Segment = BTreeMap<Key, Bytes>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub queue: QueueName,
    pub index: u64,
}

/// How much an outcome tells of its batch. One that tells less never replaces one that tells more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Worth {
    /// A restore wrote it for an id of which it found nothing.
    Placeholder,
    /// A ledger that was lost may have published another outcome first.
    InDoubt,
    Certain,
}

/// The rules for the copies of one segment.
pub(crate) struct Merger<'a> {
    pub name: &'a SegmentName,
    pub lost_outcome: fn(BatchId) -> Bytes,
}

impl SegmentName {
    /// The segment that has `id`, which must not be 0.
    pub fn of(queue: &str, id: BatchId) -> Self {
        Self { queue: queue.into(), index: (id - 1) / SEGMENT_IDS }
    }

    pub fn ids(&self) -> RangeInclusive<BatchId> {
        self.index * SEGMENT_IDS + 1..=(self.index + 1) * SEGMENT_IDS
    }

    pub fn path(&self) -> String {
        format!("{FOLDER}/{}", self.file())
    }

    pub fn file(&self) -> String {
        format!("{}.{}", self.queue, hex(self.index))
    }

    fn in_file(file: &str) -> Option<Self> {
        let (queue, index) = file.rsplit_once('.')?;
        let name = Self { queue: queue.into(), index: number_in(index).filter(|&it| it < u64::MAX / SEGMENT_IDS)? };
        (name.file() == file).then_some(name)
    }
}

impl Shelf {
    /// The segment that has `id`.
    pub(crate) async fn segment(&self, queue: &str, id: BatchId) -> Result<Found<Segment>, Fault> {
        let path = SegmentName::of(queue, id).path();
        Ok(Found::open(&path, self.get_small(&path).await?))
    }

    /// The same. Damage counts only at a second reading.
    pub(crate) async fn confirmed_segment(&self, name: &SegmentName) -> Result<Found<Segment>, Fault> {
        let read = || self.segment(&name.queue, *name.ids().start());
        match read().await? {
            Found::Absent | Found::Damaged(_) => read().await,
            sound => Ok(sound),
        }
    }

    /// What the segment and its second copy have together. Nothing is written.
    pub(crate) async fn best_segment(&self, name: &SegmentName) -> Result<Found<Segment>, Fault> {
        let copy = match self.second_copies() {
            Some(copies) => copies.confirmed_segment(name).await?,
            None => Found::Absent,
        };
        Ok(match (self.confirmed_segment(name).await?, copy) {
            (Found::Sound(one), Found::Sound(other)) => Found::Sound(self.merger(name).merge(&[&one, &other])),
            (_, found @ Found::Sound(_)) | (found, _) => found,
        })
    }

    /// Every segment that is here or has a second copy.
    pub(crate) async fn segments_of_both(&self) -> Result<BTreeSet<SegmentName>, Fault> {
        let mut all = self.segments().await?;
        if let Some(copies) = self.second_copies() {
            all.extend(copies.segments().await?);
        }
        Ok(all.iter().map(|(queue, id)| SegmentName::of(queue, *id)).collect())
    }

    /// Every segment that is here, sound or not, as its queue and its first id.
    pub(crate) async fn segments(&self) -> Result<Vec<(QueueName, BatchId)>, Fault> {
        let names = self.list_all(FOLDER).await?.into_iter().filter_map(|file| SegmentName::in_file(&file));
        Ok(names.map(|name| (name.queue.clone(), *name.ids().start())).collect())
    }
}

impl Merger<'_> {
    /// For each id, the outcome that is worth most, with its batch's record. Among equals, the earlier of `copies` counts.
    pub fn merge(&self, copies: &[&Segment]) -> Segment {
        let mut merged = Segment::new();
        for id in self.name.ids() {
            let [outcome, batch] = [schema::outcome, schema::batch].map(|key| key(&self.name.queue, id));
            let best = copies.iter().rev().max_by_key(|copy| self.worth(copy, id));
            if let Some(value) = best.and_then(|copy| copy.get(&outcome)) {
                let mut agreeing = copies.iter().filter(|copy| copy.get(&outcome) == Some(value));
                merged.extend(agreeing.find_map(|copy| Some((batch.clone(), copy.get(&batch)?.clone()))));
                merged.insert(outcome, value.clone());
            }
        }
        merged
    }

    /// Whether `new` has every outcome of `old`, but for its placeholders.
    pub fn covers(&self, new: &Segment, old: &Segment) -> bool {
        let mut outcomes = self.name.ids().filter(|&id| self.worth(old, id) > Some(Worth::Placeholder));
        outcomes.all(|id| self.outcome(old, id) == self.outcome(new, id))
    }

    /// Whether no other copy can have an outcome that is worth more than this one's.
    pub fn is_complete(&self, segment: &Segment) -> bool {
        self.name.ids().all(|id| self.worth(segment, id) == Some(Worth::Certain))
    }

    pub fn worth(&self, segment: &Segment, id: BatchId) -> Option<Worth> {
        if *self.outcome(segment, id)? == schema::append_checksum(&(self.lost_outcome)(id)) {
            return Some(Worth::Placeholder);
        }
        let key = schema::batch(&self.name.queue, id);
        let record = segment.get(&key).and_then(|value| decode::<Record>(&key, value).ok());
        Some(if record.is_some_and(|record| record.batch.is_in_doubt()) { Worth::InDoubt } else { Worth::Certain })
    }

    pub fn outcome<'s>(&self, segment: &'s Segment, id: BatchId) -> Option<&'s Bytes> {
        segment.get(&schema::outcome(&self.name.queue, id))
    }
}
