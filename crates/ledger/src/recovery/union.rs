//! What several copies of the ledger know together, when they are not known to be of one history.
//!
//! A placeholder, which is the outcome that a restore gives to a lost id, is no knowledge. So it replaces nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::records::{Age, Kind, Records, requests_in};
use crate::pruning::Skipped;
use crate::requests::{Pack, Request};
use crate::schema::{self, Record, Standing, decode};
use crate::store::Key;
use crate::tip::LostSets;
use crate::{BatchId, Cancel, Digest, Error, KeySetRecord, LastIds, Progress, QueueName, QueueRecord, Tip};

/// Makes the placeholder for an id.
pub type LostOutcome = fn(BatchId) -> Bytes;

/// The latest age at which a queue's record was seen, and whether the ledger of that age surely had it. A restore's copy
/// may lack a change from before its age, if that change's entry was damaged.
pub type Date = (Age, bool);

#[derive(Clone, Default)]
pub struct Known {
    pub queues: BTreeMap<QueueName, KnownQueue>,
    pub permanent: BTreeMap<Key, Bytes>,
}

#[derive(Clone, Default)]
pub struct KnownQueue {
    pub record: Option<QueueRecord>,
    pub record_date: Date,
    /// The date of the record's sets of keys, if those are from another source than the rest of it.
    pub(super) sets_date: Option<Date>,
    /// The sets of the records that have given way. Outcomes may name those.
    pub(super) other_sets: Vec<KeySetRecord>,
    pub last_pruned: BatchId,
    pub outcomes: BTreeMap<BatchId, Bytes>,
    pub standing: Standing,
    pub batches: BTreeMap<BatchId, Record>,
    requests: BTreeMap<Digest, Request>,
    /// The ids whose idempotency keys some source holds beside a placeholder, since an earlier restore has kept them.
    keeps_keys: BTreeSet<BatchId>,
    /// The [holes](super::holes) that are to be proven again.
    pub reopened: BTreeSet<BatchId>,
}

impl Known {
    /// What one source knows. Of two values under one key, the later counts.
    pub fn of<'a>(entries: impl IntoIterator<Item = (&'a Key, &'a Bytes)>, lost: LostOutcome) -> Result<Self, Error> {
        let (mut known, mut placeholders) = (Self::default(), BTreeSet::new());
        for (key, value) in entries {
            match Kind::of(key)? {
                Kind::Batch(queue, id) => {
                    let (queue, record) = (known.queue(queue), decode(key, value)?);
                    if queue.batches.insert(id, record).is_some_and(|earlier| !earlier.is_same_batch(&record)) {
                        queue.outcomes.remove(&id); // It is of a history that was given up.
                    }
                }
                Kind::Outcome(queue, id) if schema::verify_checksum(key, value)? == lost(id) => {
                    _ = placeholders.insert((queue, id))
                }
                Kind::Outcome(queue, id) => _ = known.queue(queue).outcomes.insert(id, value.clone()),
                Kind::Queue(queue) => known.queue(queue).record = Some(decode(key, value)?),
                Kind::Standing(queue) => known.queue(queue).standing = decode(key, value)?,
                Kind::Pruned(queue) => known.queue(queue).last_pruned = decode(key, value)?,
                Kind::Requests(queue) => known.queue(queue).requests.extend(requests_in(key, value)?),
                Kind::Permanent => _ = known.permanent.insert(key.clone(), value.clone()),
                Kind::Other => {}
            }
        }
        for (name, queue) in &mut known.queues {
            let ids = queue.requests.values().map(|&(id, _)| id);
            queue.keeps_keys = ids.filter(|&id| placeholders.contains(&(&**name, id))).collect();
        }
        Ok(known)
    }

    pub fn queue(&mut self, name: &str) -> &mut KnownQueue {
        self.queues.entry(name.into()).or_default()
    }

    pub fn last_ids(&self) -> LastIds {
        LastIds(self.queues.iter().map(|(name, queue)| (name.clone(), queue.last_id())).collect())
    }

    /// Adds what another source knows to what the archive does. The error names what the two disagree on.
    pub fn join(&mut self, other: Known, is_newer: bool) -> Result<(), String> {
        self.permanent.extend(other.permanent);
        for (name, queue) in other.queues {
            self.queue(&name).join(queue, is_newer).map_err(|what| format!("{what} of `{name}`"))?;
        }
        Ok(())
    }

    /// Something that is known here and not in `other`, in words. The ids up to `last_excused` of each queue do not count.
    pub fn first_beyond(&self, other: &Known, last_excused: &LastIds) -> Option<String> {
        let none = KnownQueue::default();
        let of_queue = |(name, queue): (&QueueName, &KnownQueue)| {
            let what = queue.first_beyond(other.queues.get(name).unwrap_or(&none), last_excused.of(name))?;
            Some(format!("{what} of `{name}`"))
        };
        let permanent = || self.permanent.keys().find(|&key| !other.permanent.contains_key(key)).cloned();
        self.queues.iter().find_map(of_queue).or_else(permanent)
    }

    /// A queue whose record here is a later one than in `other`, in words.
    pub fn first_later_record(&self, other: &Known) -> Option<String> {
        let is_later = |(name, own): &(&QueueName, &KnownQueue)| {
            let theirs = other.queues.get(*name);
            own.record.is_some() && theirs.is_some_and(|it| own.record != it.record && own.record_date > it.record_date)
        };
        self.queues.iter().find(is_later).map(|(name, _)| format!("a change of `{name}` or of its keys"))
    }

    pub fn last_pruned(&self) -> LastIds {
        LastIds(self.queues.iter().map(|(name, queue)| (name.clone(), queue.last_pruned)).collect())
    }
}

impl KnownQueue {
    fn last_id(&self) -> BatchId {
        let last_batch = self.batches.keys().next_back().copied().unwrap_or(0);
        self.standing.progress.last_accepted.max(last_batch).max(self.last_concluded())
    }

    /// The last id that is known to have had an outcome of its own, or to be pruned.
    fn last_concluded(&self) -> BatchId {
        let last_published = self.standing.progress.last_published;
        let published = self.batches.iter().rfind(|&(&id, record)| id <= last_published || record.is_concluded());
        let published = published.map(|(id, _)| id);
        published.max(self.outcomes.keys().next_back()).copied().unwrap_or(0).max(self.last_pruned)
    }

    /// The last id of which clients may have read an outcome or a placeholder.
    pub fn last_shown(&self) -> BatchId {
        self.standing.progress.last_published.max(self.last_concluded())
    }

    /// The error is what the two disagree on.
    fn join(&mut self, other: KnownQueue, is_newer: bool) -> Result<(), String> {
        self.join_record(&other)?;
        self.join_standing(&other);
        self.last_pruned = self.last_pruned.max(other.last_pruned);
        for (id, theirs) in other.batches {
            let ours = self.batches.entry(id).or_insert(theirs);
            if !ours.is_same_batch(&theirs) {
                return Err(format!("batch {id}"));
            }
            let (own, batch) = (ours.batch, theirs.batch);
            let takes_theirs = match (self.outcomes.get(&id), other.outcomes.get(&id)) {
                // A batch that was proven twice has one proof, but its two outcomes have other timings.
                (Some(one), Some(another)) if one == another || own.cancel == batch.cancel => false,
                (Some(_), Some(_)) if own.is_in_doubt() || batch.is_in_doubt() => !batch.is_in_doubt(),
                (Some(_), Some(_)) => return Err(format!("batch {id}")),
                (None, None) => !own.is_cancelled() && (batch.is_cancelled() || is_newer),
                (_, outcome) => outcome.is_some(),
            };
            if takes_theirs {
                *ours = theirs;
                self.outcomes.remove(&id);
            }
            ours.batch.seed = own.seed.or(batch.seed);
        }
        for (id, outcome) in other.outcomes {
            self.outcomes.entry(id).or_insert(outcome);
        }
        self.keeps_keys.extend(other.keeps_keys);
        // A key whose batch showed as lost may have been sent again. Its client was last told the higher id.
        for (hash, request) in other.requests {
            self.requests.entry(hash).and_modify(|own| *own = request.max(*own)).or_insert(request);
        }
        Ok(())
    }

    fn join_standing(&mut self, other: &KnownQueue) {
        let reach = |queue: &KnownQueue| queue.last_concluded().min(queue.standing.progress.last_published);
        let (ours, theirs) = (&self.standing, &other.standing);
        let (further, nearer) = if reach(other) > reach(self) { (theirs, ours) } else { (ours, theirs) };
        let mut tips = further.tips.clone();
        let proven = |tip: Option<&Tip>| if let Some(&Tip::Proof { id, .. }) = tip { id } else { 0 };
        tips.extend(nearer.tips.iter().filter(|&(chain, tip)| proven(Some(tip)) > proven(further.tips.get(chain))));
        // Clients have read the archive's placeholders, so those ids wait no more. Another source's bind nobody.
        let progress = Progress {
            last_accepted: ours.progress.last_accepted.max(theirs.progress.last_accepted),
            last_published: ours.progress.last_published.max(other.last_concluded()),
        };
        self.standing = Standing { progress, tips, deadlines_missed: further.deadlines_missed };
    }

    fn first_beyond(&self, other: &KnownQueue, last_excused: BatchId) -> Option<String> {
        let ids = last_excused.saturating_add(1)..;
        let lacks_batch = |&(id, own): &(&BatchId, &Record)| match other.batches.get(id) {
            Some(theirs) if !theirs.is_same_batch(own) => true,
            _ if other.outcomes.contains_key(id) => {
                let ends_otherwise = |theirs: &Record| theirs.batch.is_cancelled() != own.batch.is_cancelled();
                self.outcomes.contains_key(id) && other.batches.get(id).is_some_and(ends_otherwise)
            }
            theirs => theirs.is_none_or(|theirs| own.batch.is_cancelled() && !theirs.batch.is_cancelled()),
        };
        if let Some((id, _)) = self.outcomes.range(ids.clone()).find(|(id, _)| !other.outcomes.contains_key(id)) {
            Some(format!("the outcome of batch {id}"))
        } else if let Some((id, _)) = self.batches.range(ids).find(lacks_batch) {
            Some(format!("batch {id}"))
        } else if let Some((_, (id, _))) = self.requests.iter().find(|(hash, _)| !other.requests.contains_key(*hash)) {
            Some(format!("the idempotency key of batch {id}"))
        } else if self.last_id() > other.last_id() {
            Some(format!("the ids up to {}", self.last_id()))
        } else {
            (self.used_sets() > other.used_sets()).then(|| "the keys".into())
        }
    }

    /// Moves each chain's tip past the outcomes that came after the last standing that is known.
    pub fn follow_chains(&mut self, is_proof: fn(&[u8]) -> bool) -> Result<(), Error> {
        let mut lost_sets = BTreeMap::<Digest, LostSets>::new();
        for (&id, Record { batch, .. }) in self.batches.iter().filter(|(_, record)| record.batch.link.is_some()) {
            let Some(outcome) = self.outcomes.get(&id) else { continue };
            let is_proof = is_proof(&schema::verify_checksum("an outcome", outcome)?);
            if let Some(set) = self.record.as_ref().and_then(|queue| queue.sets.of_batch(id, batch.key_set)) {
                let tip = self.standing.tips.entry(set.chain).or_default();
                *tip = tip.after(id, batch.link, is_proof);
            } else if is_proof {
                for (&chain, tip) in &mut self.standing.tips {
                    if lost_sets.entry(chain).or_default().is_of_chain(*tip, batch) {
                        *tip = tip.after(id, batch.link, true);
                    }
                }
            }
        }
        Ok(())
    }

    /// Cancels each batch without an outcome that `was_cancelled` while it was lost.
    pub fn cancel_waiting(&mut self, was_cancelled: impl Fn(BatchId) -> bool) {
        for (&id, Record { batch, .. }) in &mut self.batches {
            if !self.outcomes.contains_key(&id) && !batch.is_cancelled() && was_cancelled(id) {
                batch.cancel = Cancel::InDoubt;
            }
        }
    }

    /// Drops each record that can be of no use: its outcome is lost for good, or its keys are not known.
    pub fn drop_lost_batches(&mut self) {
        let last_published = self.last_shown();
        self.standing.progress = Progress { last_accepted: self.last_id(), last_published };
        let sets = self.record.as_ref().map_or(0, |record| record.sets.all.len());
        self.batches.retain(|id, record| {
            (*id > last_published || self.outcomes.contains_key(id) || self.reopened.contains(id))
                && (record.batch.key_set as usize) < sets
        });
        // A placeholder tells its client to send the batch again, and that must save it.
        self.requests.retain(|_, (id, _)| {
            *id <= self.last_pruned
                || self.batches.contains_key(id)
                || self.outcomes.contains_key(id)
                || self.keeps_keys.contains(id)
        });
    }

    /// Writes the queue as it goes on after `last_id`, and returns the ids that got a placeholder. A pruned outcome is
    /// written only if it `is_needed`. Any ids after `last_pruned` no longer count as pruned, but keep their idempotency keys.
    pub fn write(
        mut self,
        (name, last_id): (&str, BatchId),
        last_pruned: Option<BatchId>,
        is_needed: impl Fn(BatchId) -> bool,
        lost_outcome: LostOutcome,
        records: &mut Records,
    ) -> Vec<BatchId> {
        self.drop_lost_batches();
        self.last_pruned = last_pruned.unwrap_or(self.last_pruned);
        let is_kept = |id: BatchId| id > self.last_pruned || is_needed(id);
        let (mut lost, mut first_waiting) = (Vec::new(), None);
        for id in self.last_pruned + 1..=last_id {
            match self.batches.get_mut(&id) {
                _ if self.outcomes.contains_key(&id) => {}
                Some(Record { batch, .. }) => {
                    first_waiting.get_or_insert(id);
                    // Only a queue in service has a batch that waits, so the change that added it again is lost.
                    if let Some(queue) = self.record.as_mut().filter(|queue| queue.is_removed)
                        && let Ok(sets) = queue.sets.clone().resumed_with(queue.sets[batch.key_set].clone(), id)
                    {
                        (queue.sets, queue.is_removed) = (sets, false);
                    }
                    // The lost batch may have been proven, and this one after it.
                    if lost.last() == Some(&(id - 1)) && batch.cancel == Cancel::None {
                        batch.cancel = Cancel::BehindDoubt;
                    }
                }
                None => lost.push(id),
            }
        }
        let mut skipped = Skipped::default();
        let without_batch = (self.last_pruned + 1..=last_id).rev().filter(|id| !self.batches.contains_key(id));
        without_batch.for_each(|id| skipped.push(id));
        if !skipped.is_empty() {
            records.put(schema::skipped(name), &skipped);
        }
        let placeholders = lost.iter().map(|&id| (id, schema::append_checksum(&lost_outcome(id))));
        for (id, outcome) in self.outcomes.into_iter().chain(placeholders).filter(|&(id, _)| is_kept(id)) {
            records.0.insert(schema::outcome(name, id), outcome);
        }
        for (id, record) in self.batches.into_iter().filter(|&(id, _)| is_kept(id)) {
            let is_early = first_waiting.is_some_and(|first| first < id) && records.has(&schema::outcome(name, id));
            records.put(schema::batch(name, id), &if is_early { record.concluded() } else { record });
        }
        let last_published = first_waiting.map_or(last_id, |id| id - 1);
        let progress = Progress { last_accepted: last_id, last_published };
        records.put(schema::standing(name), &Standing { progress, ..self.standing });
        records.put(schema::pruned(name), &self.last_pruned);
        if let Some(mut record) = self.record {
            self.other_sets.into_iter().for_each(|set| record.sets.remember(set));
            records.put(schema::queue(name), &record);
        }
        let mut pack = Pack { requests: self.requests, ..Pack::empty() };
        while let Some(first) = pack.split() {
            records.put(first.key(name), &first);
        }
        if !pack.requests.is_empty() {
            records.put(pack.key(name), &pack);
        }
        lost
    }
}
