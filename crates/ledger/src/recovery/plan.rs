//! The planner: from all that the sources hold, to what is to be written. It makes no call, and reads no clock.

use std::collections::{BTreeMap, BTreeSet};

use tutti_protocol::LedgerId;

use super::carry::{carry_over, check_replaceable};
use super::records::{Age, Kind, Records};
use super::union::{Known, LostOutcome};
use crate::archive::{Content, Fault, History, SEGMENT_IDS, SLOT_UNKNOWN, SegmentName};
use crate::high_water::Mark;
use crate::queue::QUEUES_MAX;
use crate::revision::Revision;
use crate::rollback::ProgressKeys;
use crate::schema::{
    self, ARCHIVE_BEHIND, ARCHIVE_SLOT, BINDING, Binding, FORMAT, HALT, IMPORTING, LastRestore, RESTORE,
    RESTORED_AGAIN, RESTORED_FROM, REVISION,
};
use crate::store::Key;
use crate::{BatchId, Digest, Error, FORMAT_WRITTEN, Halt, LastIds, QueueName, Seed, format};

/// Each id that is skipped gets an outcome, and a plan is made in memory.
const SKIPPED_IDS_MAX: u64 = 200_000;

/// All that a recovery goes by. Every read behind it has worked, so what is not here is absent or damaged.
pub struct Sources {
    pub keys: ProgressKeys,
    pub store: Stored,
    /// The log's last slot, and whether its entry is sound.
    pub slot: u64,
    pub is_tail_sound: bool,
    pub history: History,
    /// Only a restore looks for [these](super::unnamed).
    pub unnamed: Vec<Records>,
    pub filed: Filed,
    pub traces: Traces,
    /// The high-water mark of whoever asks.
    pub seen: Mark,
    /// The digest of the first keys, if a coordinator asks.
    pub key: Option<Digest>,
    /// The id in the name of the archive's folder.
    pub ledger: Option<LedgerId>,
    /// What an operator has asked for. A coordinator has none.
    pub order: Option<Order>,
    pub lost_outcome: LostOutcome,
    pub is_proof: fn(&[u8]) -> bool,
}

/// What the store holds.
#[derive(Default)]
pub struct Stored {
    pub records: Records,
    /// The keys whose values do not match their checksums.
    pub damaged: Vec<Key>,
    /// The damage to a key, if that has kept some records from being read.
    pub unlisted: Option<Error>,
}

/// Those of the archive's files of outcomes that bear on the plan.
#[derive(Default)]
pub struct Filed {
    pub records: Records,
    pub damaged: BTreeSet<SegmentName>,
}

/// What only a restore looks for.
#[derive(Default)]
pub struct Traces {
    /// The seed of each [hole](super::holes) whose body is in some source.
    pub seeds: BTreeMap<QueueName, BTreeMap<BatchId, Seed>>,
    /// The last ids that the damaged end of the log may have given out, to judge by the bodies that belong to no known batch.
    pub unlogged_ids: LastIds,
    /// Whether another ledger has refused the store's last restore the archive.
    pub is_refused: bool,
}

#[derive(Clone)]
pub struct Order {
    pub last_ids: LastIds,
    pub backup: Option<Records>,
}

pub enum Plan {
    /// The store has all that was asked for.
    Keep,
    Write(Target),
    /// The store has changes that the archive lacks, and only an operator can join the two.
    Halt {
        why: String,
        last_ids: LastIds,
    },
    /// Nothing can be done with this archive.
    Refuse(Fault),
}

/// What the store is to hold.
pub struct Target {
    pub records: Records,
    pub last_ids: LastIds,
    /// Whether the archive alone has all these records, so that the store may be erased first.
    pub is_archived: bool,
    /// The ids that show as lost from now on.
    pub lost: BTreeMap<QueueName, Vec<BatchId>>,
}

/// Why the store cannot simply be brought to the log's last entry.
enum Obstacle {
    Gap,
    StoreHasMore(String),
}

impl ProgressKeys {
    /// Whether the store was filled by a restore that had no archive, and has since neither changed nor met one.
    pub fn is_only_restored(&self) -> Result<bool, Error> {
        let Mark { restore, revision, .. } = self.mark()?;
        Ok(restore.epoch > 0 && revision.number == 0 && self.record(ARCHIVE_SLOT)? <= Some(SLOT_UNKNOWN))
    }
}

impl Sources {
    /// How to bring the store forward. A restore gets this `epoch`.
    pub fn plan_for_store(&self, epoch: u64) -> Result<Plan, Error> {
        let (archived, is_whole) = Records::of_history(&self.history)?;
        format::check_entries(&archived.0)?;
        let binding = self.binding(&archived)?;
        let mut plan = match self.replay(&archived, is_whole)? {
            _ if self.is_restore()? => self.restore(&archived, epoch)?,
            Ok(records) => {
                let is_archived = is_whole && records == archived;
                Plan::Write(Target { records, last_ids: self.archived().last_ids, is_archived, lost: BTreeMap::new() })
            }
            Err(Obstacle::Gap) => Plan::Refuse(self.history.why_not_whole()),
            Err(Obstacle::StoreHasMore(why)) => {
                Plan::Halt { why, last_ids: self.keys.mark()?.last_ids.raised_to(&self.archived().last_ids) }
            }
        };
        if let Plan::Write(Target { records, .. }) = &mut plan {
            records.0.remove(BINDING);
            binding.inspect(|binding| records.put(BINDING, binding));
        }
        Ok(plan)
    }

    /// The state to give to an archive that the store has passed. It has all that the archive's last state has.
    pub fn plan_for_archive(&self) -> Result<Result<Records, Fault>, Error> {
        let mut state = self.whole_store()?.clone();
        self.rebuild_damaged_queues(&mut state)?;
        check_replaceable(self.store.damaged.iter().filter(|key| !state.has(key)))?;
        if self.history.last.is_none() || self.keys.mark()?.restore == self.archived().restore {
            // The comparison may have found the last entry damaged, and it can be read after all.
            let (own, archived) = (self.keys.mark()?.revision, self.archived().revision);
            if archived.number > own.number || archived.is_bypassed_by(own, &state.0)? {
                return Ok(Err(Fault::Overtaken));
            }
            carry_over(&mut state, &Records::of_history(&self.history)?.0, |_| false)?;
            // An object that cannot be read may have the only copy of what the store lacks.
            return Ok(match &self.history.unread {
                Some(fault) if lacks_an_id(&state)? => Err(fault.clone()),
                _ => Ok(state),
            });
        }
        if let Some(fault) = &self.history.unread {
            return Ok(Err(fault.clone()));
        }
        let (mut union, store) = (self.known_to_archive()?, self.known_in(&state)?);
        if let Err(what) = union.join(store.clone(), true) {
            return Ok(Err(Fault::Disagrees(what)));
        }
        union.queues.values_mut().for_each(|queue| queue.drop_lost_batches());
        Ok(union.first_beyond(&store, &store.last_pruned()).map_or(Ok(state), |_| Err(Fault::Abandoned)))
    }

    /// Whether an operator has named the last ids: now, or in a restore that the archive has yet to hear of.
    pub fn is_restore(&self) -> Result<bool, Error> {
        let (store, archived) = (self.keys.mark()?, self.archived().restore);
        // A restore's epoch is its clock, so one that has met no archive may be the later, whatever its epoch.
        let is_later = store.restore.epoch > archived.epoch || self.keys.is_only_restored()?;
        Ok(self.order.is_some() || (store.restore != archived && store.revision.number == 0 && is_later))
    }

    /// How far the log's last sound entry had got.
    pub fn archived(&self) -> Mark {
        self.history.last.as_ref().map(|entry| entry.mark.clone()).unwrap_or_default()
    }

    pub fn backup(&self) -> Option<&Records> {
        self.order.as_ref()?.backup.as_ref()
    }

    /// The ledger's binding. It is an error if the coordinator that asks has other keys.
    fn binding(&self, archived: &Records) -> Result<Option<Binding>, Error> {
        for records in [archived, &self.store.records].into_iter().chain(self.backup()) {
            if let Some(binding @ Binding::Bound { key, .. }) = records.get(BINDING)? {
                let is_own = self.key.is_none_or(|own| own == key);
                return if is_own { Ok(Some(binding)) } else { Err(Error::OtherKey(hex::encode(key))) };
            }
        }
        Ok(self.key.zip(self.ledger).map(|(key, id)| Binding::Bound { key, id }))
    }

    fn whole_store(&self) -> Result<&Records, Error> {
        self.store.unlisted.clone().map_or(Ok(&self.store.records), Err)
    }

    /// The ledger exactly as it was at the log's last entry, with whatever of that only the store still has.
    fn replay(&self, archived: &Records, is_whole: bool) -> Result<Result<Records, Obstacle>, Error> {
        let state = match (self.is_tail_sound, is_whole) {
            (true, true) => Some(archived.clone()),
            (true, false) => self.replay_on_store(archived)?,
            (false, _) => None,
        };
        let Some(mut state) = state else { return Ok(Err(Obstacle::Gap)) };
        let (store, last) = (self.keys.mark()?, self.archived());
        let is_archived = |revision: Revision| {
            let is_reached = revision.number <= last.revision.number;
            Ok::<_, Error>(is_reached && !revision.is_bypassed_by(last.revision, &state.0)?)
        };
        let mut kept = self.store.records.clone();
        if store.restore != last.restore {
            // A restore takes changes back on purpose, but only because nobody had them.
            let known = self.known_in(self.whole_store()?)?;
            let gone = known.queues.keys().map(|queue| Ok((queue.clone(), state.last_gone(queue)?)));
            let gone = LastIds(gone.collect::<Result<_, Error>>()?);
            let in_archive = self.known_to_archive()?;
            if let Some(what) = known.first_beyond(&in_archive, &gone).or_else(|| known.first_later_record(&in_archive))
            {
                return Ok(Err(Obstacle::StoreHasMore(format!(
                    "it has {what}, which a restore of its archive lacked"
                ))));
            }
        } else if !is_archived(store.revision)? {
            // Only the last change can have been kept from clients, and only if the store was waiting for the archive.
            // A mark passes no such change, and a halt may be all that is left of another coordinator's mark.
            let before_last = kept.or_default(&schema::revision(store.revision.number.saturating_sub(1)))?;
            let is_known = before_last != Revision::default() || store.revision.number == 1;
            let may_be_told =
                self.keys.has(ARCHIVE_BEHIND) || self.keys.has(HALT) || self.seen.revision == store.revision;
            if may_be_told || !is_known || !is_archived(before_last)? {
                return Ok(Err(Obstacle::StoreHasMore("it has other changes than its archive".into())));
            }
            kept = before_last_outcomes(&kept)?;
        }
        // An import that was cut short may have written more than the archive has now.
        kept.0.retain(|key, _| !schema::standings().contains(key) && !schema::all_pruned().contains(key));
        carry_over(&mut state, &kept, |outcome| !self.filed.records.has(outcome))?;
        Ok(Ok(state))
    }

    /// The store with the log's later changes, if the store has come past every gap in the log.
    fn replay_on_store(&self, archived: &Records) -> Result<Option<Records>, Error> {
        let (entries, store) = (&self.history.entries, self.keys.mark()?);
        let next = entries.iter().rposition(|entry| {
            entry.mark.restore == store.restore
                && matches!(entry.content, Content::Change { after, .. } if after == store.revision)
        });
        // A store that has been erased has no format.
        let Some(next) = next.filter(|_| self.keys.has(FORMAT)) else { return Ok(None) };
        let mut state = self.whole_store()?.clone();
        if !state.replay(&entries[next..])? {
            return Ok(None);
        }
        check_replaceable(self.store.damaged.iter().filter(|key| !state.has(key)))?;
        carry_over(&mut state, archived, |_| false)?;
        Ok(Some(state))
    }

    /// Goes on from the union of the sources, after the highest id that any knows.
    fn restore(&self, archived: &Records, epoch: u64) -> Result<Plan, Error> {
        let (mut union, age) = match self.union()? {
            Ok(joined) => joined,
            Err(what) => return Ok(Plan::Refuse(Fault::Disagrees(what))),
        };
        let mut format = archived.get(FORMAT)?.unwrap_or(FORMAT_WRITTEN);
        for source in [&self.store.records].into_iter().chain(self.backup()).chain(&self.unnamed) {
            format = format.max(source.or_default(FORMAT)?);
        }
        let last_ids = self.last_ids(&union, self.archived().last_ids.raised_to(&self.traces.unlogged_ids))?;

        let (mut records, mut lost) = (Records(std::mem::take(&mut union.permanent)), BTreeMap::new());
        let mut filed = self.known_in(&self.filed.records)?;
        for (name, &last_id) in &last_ids.0 {
            let (mut queue, filed) = (std::mem::take(union.queue(name)), &filed.queue(name).outcomes);
            queue.follow_chains(self.is_proof)?;
            queue.cancel_waiting(|id| records.has(&schema::skipped_cancel(name, id)));
            let is_gone = |&id: &BatchId| {
                let segment = SegmentName::of(name, id);
                let is_filed =
                    self.filed.records.has(&schema::outcome(name, id)) || self.filed.damaged.contains(&segment);
                !is_filed && !queue.outcomes.contains_key(&id)
            };
            let filed_up_to = archived.last_pruned(name)?;
            let gone = Vec::from_iter((filed_up_to + 1..=queue.last_pruned).filter(is_gone));
            let unpruned = last_pruned_before_loss(&gone, filed_up_to, queue.last_pruned);
            let last_gone = gone.last().filter(|_| unpruned.is_none()).copied();
            records.put(schema::gone(name), &last_gone.unwrap_or(archived.last_gone(name)?));
            if let Some(seeds) = self.traces.seeds.get(name) {
                let has_served = self.keys.has(REVISION) || self.keys.has(ARCHIVE_BEHIND);
                let is_shown = |key: Key| archived.has(&key) || (has_served && self.store.records.has(&key));
                queue.reopen(
                    unpruned.unwrap_or(queue.last_pruned),
                    seeds,
                    |id| is_shown(schema::outcome(name, id)),
                    self.is_proof,
                )?;
            }
            let unfiled = queue.outcomes.iter().filter(|&(id, outcome)| filed.get(id) != Some(outcome));
            let unfiled = BTreeSet::from_iter(unfiled.map(|(&id, _)| id));
            let is_needed = |id| unfiled.contains(&id);
            let mut ids = queue.write((name, last_id), unpruned, is_needed, self.lost_outcome, &mut records);
            ids.retain(|&id| !archived.has(&schema::outcome(name, id)));
            lost.extend((!ids.is_empty()).then(|| (name.clone(), ids)));
        }
        self.check_keys_in_service(archived, &records)?;
        if self.is_repeat(&records)? && !self.backup_adds_a_body()? {
            return Ok(Plan::Keep);
        }
        records.put(FORMAT, &format);
        records.put(RESTORE, &LastRestore { epoch, last_ids: last_ids.clone() });
        records.put(RESTORED_FROM, &age);
        if let (1.., 0) = age {
            // That age names only the restore before this one, which made nothing newer.
            let backup = self.backup().map(Records::age).transpose()?.unwrap_or_default();
            let held = archived.date_as_state()?.0.max(self.store.records.age()?).max(backup);
            records.put(RESTORED_AGAIN, &(epoch, held));
        }
        Ok(Plan::Write(Target { records, last_ids, is_archived: false, lost }))
    }

    /// For every queue, the last id that will never be given out again.
    fn last_ids(&self, union: &Known, archived: LastIds) -> Result<LastIds, Error> {
        let known = archived.raised_to(&union.last_ids());
        let Some(Order { last_ids: given, .. }) = &self.order else { return Ok(known) };
        for (name, last_id) in &known.0 {
            let record = union.queues.get(name).and_then(|queue| queue.record.as_ref());
            if !given.0.contains_key(name) && !record.is_some_and(|record| record.is_removed) {
                let advice = format!("give --last-id {name}={last_id}, or the later id that it gave out");
                return Err(Error::Unchanged(format!("the ledger holds the queue `{name}` too; {advice}")));
            }
        }
        let seen = self.keys.record::<Halt>(HALT)?.map(|halt| halt.last_ids).unwrap_or_default();
        let last_ids = known.clone().raised_to(given).raised_to(&seen);
        let skipped = last_ids.0.iter().fold(0_u64, |count, (name, id)| count.saturating_add(id - known.of(name)));
        if skipped > SKIPPED_IDS_MAX {
            Err(Error::Unchanged(format!("a restore skips at most {SKIPPED_IDS_MAX} ids; give a lower --last-id")))
        } else if last_ids.0.len() > QUEUES_MAX {
            Err(Error::Unchanged(crate::BackupError::TooManyQueues.to_string()))
        } else {
            Ok(last_ids)
        }
    }

    /// Whether the store is in order, has had a restore with the ids that are asked for, and has all of `planned`.
    fn is_repeat(&self, planned: &Records) -> Result<bool, Error> {
        let (Some(order), store, archived) = (&self.order, self.keys.mark()?, self.archived()) else {
            return Ok(false);
        };
        let has_passed_archive = match store.restore == archived.restore {
            true => store.revision.number >= archived.revision.number,
            false => self.keys.was_restored_past(&archived)? && store.revision.number == 0 && !self.traces.is_refused,
        };
        let held = self.known_in(&self.store.records)?;
        Ok(store.restore.epoch > 0
            && has_passed_archive
            && !self.keys.has(HALT)
            && !self.keys.has(IMPORTING)
            && self.store.damaged.is_empty()
            && planned.0.range(schema::queues()).eq(self.store.records.0.range(schema::queues()))
            && self.keys.record(ARCHIVE_SLOT)? >= Some(self.slot)
            && order.last_ids.first_beyond(&store.restore.last_ids).is_none()
            && self.known_in(planned)?.first_beyond(&held, &LastIds::default()).is_none())
    }

    pub fn known_in(&self, records: &Records) -> Result<Known, Error> {
        let (mut known, date) = (Known::of(&records.0, self.lost_outcome)?, records.date()?);
        known.queues.values_mut().for_each(|queue| queue.record_date = date);
        Ok(known)
    }

    /// What all the sources know together, and the age of the newest. The inner error names what they disagree on.
    pub fn union(&self) -> Result<Result<(Known, Age), String>, Error> {
        let joined = self.union_with(&self.store_without_refused_change()?)?;
        if joined.is_ok() {
            return Ok(joined);
        }
        // The store's last change is taken back only if it contradicts another source, and no client can have heard of it.
        let (archived, is_whole) = Records::of_history(&self.history)?;
        self.replay(&archived, is_whole)?.map_or(Ok(joined), |replayed| self.union_with(&replayed))
    }

    /// The store, without a last change of a queue that no client heard of, if the archive has gone on without that change.
    /// A coordinator on this store would take the same change back.
    fn store_without_refused_change(&self) -> Result<Records, Error> {
        let (store, own, last) = (self.whole_store()?, self.keys.mark()?, self.archived());
        if own.restore == last.restore && own.revision.number <= last.revision.number {
            let (archived, is_whole) = Records::of_history(&self.history)?;
            if own.revision.is_bypassed_by(last.revision, &archived.0)?
                && let Ok(replayed) = self.replay(&archived, is_whole)?
            {
                let mut store = store.clone();
                let is_of_a_queue = |key: &Key| schema::queues().contains(key) || schema::standings().contains(key);
                store.0.retain(|key, _| !is_of_a_queue(key) || replayed.has(key));
                store.0.extend(replayed.0.into_iter().filter(|(key, _)| schema::queues().contains(key)));
                return Ok(store);
            }
        }
        Ok(store.clone())
    }

    fn union_with(&self, store: &Records) -> Result<Result<(Known, Age), String>, Error> {
        let Mark { restore, revision, .. } = self.archived();
        let (mut union, mut age) = (self.known_to_archive()?, (restore.epoch, revision.number));
        for source in [store].into_iter().chain(self.backup()) {
            let known = self.known_in(source)?;
            if let Err(what) = union.join(known, source.age()? > age) {
                return Ok(Err(what));
            }
            age = age.max(source.age()?);
        }
        // If an unnamed state disagrees with any source, none counts: nothing shows which of them is wrong.
        let mut widened = None;
        for state in &self.unnamed {
            let (union, age) = widened.get_or_insert_with(|| (union.clone(), age));
            if union.join(self.known_in(state)?, state.age()? > *age).is_err() {
                widened = None;
                break;
            }
            *age = state.age()?.max(*age);
        }
        Ok(Ok(widened.unwrap_or((union, age))))
    }

    /// What the files of outcomes, the last whole state and each sound change since have held.
    fn known_to_archive(&self) -> Result<Known, Error> {
        let changes = self.history.entries.iter().filter_map(|entry| match &entry.content {
            Content::Change { puts, .. } => Some((&entry.mark, puts)),
            Content::State(_) => None,
        });
        let base = self.history.base.iter().flatten();
        let logged = base.clone().chain(changes.clone().flat_map(|(_, puts)| puts)).map(|(key, value)| (key, value));
        let mut known = Known::of(self.filed.records.0.iter().chain(logged), self.lost_outcome)?;
        let date = Records(base.cloned().collect()).date_as_state()?;
        known.queues.values_mut().for_each(|queue| queue.record_date = date);
        for (mark, puts) in changes {
            for (key, _) in puts.iter().filter(|(key, _)| schema::queues().contains(key)) {
                known.queue(schema::last_part(key)).record_date = ((mark.restore.epoch, mark.revision.number), true);
            }
        }
        Ok(known)
    }
}

/// Some source has pruned up to `last_pruned`, and no file has the ids that are `gone`. If they are lost with a part of the
/// archive, they must show as lost, so this gives the id up to which the queue counts as pruned instead.
fn last_pruned_before_loss(gone: &[BatchId], filed_up_to: BatchId, last_pruned: BatchId) -> Option<BatchId> {
    let before = filed_up_to.max((gone.first()? - 1) / SEGMENT_IDS * SEGMENT_IDS);
    // Only a ledger that has left its archive prunes a part of a segment, and it deletes on purpose.
    (last_pruned.is_multiple_of(SEGMENT_IDS) && last_pruned - before <= SKIPPED_IDS_MAX).then_some(before)
}

/// The outcomes, with their records, that the last change of this copy cannot have written.
fn before_last_outcomes(records: &Records) -> Result<Records, Error> {
    let mut before = Records::default();
    for (key, value) in &records.0 {
        if let Kind::Batch(queue, id) | Kind::Outcome(queue, id) = Kind::of(key)?
            && id < records.progress(queue)?.last_published
        {
            before.0.insert(key.clone(), value.clone());
        }
    }
    Ok(before)
}

/// Whether an id that is not pruned lacks its outcome, or while it waits, its record.
fn lacks_an_id(records: &Records) -> Result<bool, Error> {
    for (key, _) in records.0.range(schema::standings()) {
        let queue = schema::last_part(key);
        let progress = records.progress(queue)?;
        let is_there = |id| {
            records.has(&schema::outcome(queue, id))
                || (id > progress.last_published && records.has(&schema::batch(queue, id)))
        };
        if !(records.last_pruned(queue)? + 1..=progress.last_accepted).all(is_there) {
            return Ok(true);
        }
    }
    Ok(false)
}
