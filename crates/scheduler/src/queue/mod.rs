//! One rollup's queue, which owns each of its batches from the upload to the publication.
//!
//! A queue decides which of its batches are in memory, which are being proven, which must fail without a proof, and
//! which outcome goes out next. `batch` has the stages of one batch, `chain` the rule that ties a batch to the one
//! before, `priority` how urgent a batch is, and `queues` all the queues of the fleet. The ledger reports its writes in
//! the order in which it made them, so saved batches come in id order.

mod batch;
mod chain;
mod history;
mod priority;
mod queues;

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{JobId, KeySetId, SliceId, SrsId};
use tutti_records::{BatchId, KeySetIndex, QueueName, QueueRecord, Tips};

use self::batch::{Batch, Saved, Stage};
pub use self::chain::why_chain_is_broken;
use self::history::History;
pub(crate) use self::priority::LARGE_TIMES_MIN;
use self::priority::Reservation;
pub(crate) use self::queues::Queues;
use crate::event::Outbox;
use crate::key_sets::KeySets;
use crate::rounds::ProvingBatch;
use crate::{Action, Config, Failure, Note, Outcome, Publication, Settings, Stats};

/// The most open batches of one queue that get early work. A client needs one, and another while it replaces a lost
/// connection.
const OPEN_AT_ONCE_MAX: usize = 4;

#[derive(Debug)]
pub(crate) struct Queue {
    pub record: QueueRecord,
    pub settings: Settings,
    pub last_published: BatchId,
    pub deadlines_missed: u64,
    /// The time of all the tasks that workers have reported for this queue's ended batches, under this leader.
    pub core_time: Duration,
    pub history: History,
    /// How many older queues have current keys of the same SRS.
    pub place_among_sharers: usize,
    /// The saved batches in id order, then the other sealed ones, and then the open ones.
    batches: Vec<Batch>,
    /// The last id that the ledger has given out. After a restore, no batch need have it.
    last_given: BatchId,
    /// Where the published outcomes have left each chain.
    tips: Tips,
    reservation: Reservation,
}

impl Queue {
    fn new(record: QueueRecord, config: &Config) -> Queue {
        Queue {
            settings: config.settings(&record.settings),
            record,
            last_published: 0,
            deadlines_missed: 0,
            core_time: Duration::ZERO,
            history: History::default(),
            place_among_sharers: 0,
            batches: Vec::new(),
            last_given: 0,
            tips: Tips::new(),
            reservation: Reservation::default(),
        }
    }

    pub fn name(&self) -> &QueueName {
        &self.record.name
    }

    pub fn set_id(&self, index: KeySetIndex) -> KeySetId {
        KeySetId::of(&self.record.sets[index].manifest)
    }

    /// The keys that a new batch is saved under, if it fits them.
    pub fn current_set(&self) -> KeySetId {
        self.set_id(self.record.sets.current)
    }

    pub fn current_srs(&self) -> SrsId {
        SrsId(self.record.sets[self.record.sets.current].srs)
    }

    /// How many batches are sealed and have no published outcome.
    pub fn len(&self) -> usize {
        self.batches.len() - self.open()
    }

    /// How many batches are sealed, and have yet to come to their outcome.
    pub fn unfinished(&self) -> usize {
        self.batches.iter().filter(|batch| !batch.has_ended() && !batch.is_open()).count()
    }

    /// How many uploads are open.
    pub fn open(&self) -> usize {
        self.batches.iter().filter(|batch| batch.is_open()).count()
    }

    /// How many batches are saved and have no published outcome.
    pub fn backlog(&self) -> usize {
        self.batches.iter().filter(|batch| batch.saved.is_some()).count()
    }

    /// Whether a saved batch has yet to be proven with these keys.
    pub fn awaits_proof_with(&self, set: KeySetId) -> bool {
        self.awaited_sets().any(|awaited| awaited == set)
    }

    /// The keys of each saved batch that has no outcome yet.
    pub fn awaited_sets(&self) -> impl Iterator<Item = KeySetId> {
        self.batches.iter().filter(|batch| batch.saved.is_some() && !batch.has_ended()).map(|batch| batch.set)
    }

    /// The batch whose outcome is next.
    pub fn oldest(&self) -> Option<JobId> {
        self.batches.first().map(|batch| batch.job)
    }

    /// Whether that batch waits to start, behind those of other queues.
    pub fn is_held_back(&self) -> bool {
        self.batches.first().is_some_and(|batch| batch.is_ready && !batch.has_ended())
    }

    pub fn last_accepted(&self) -> BatchId {
        self.batches.iter().rev().find_map(Batch::id).unwrap_or(self.last_published)
    }

    /// The id that the ledger will give out next.
    pub fn next_id(&self) -> BatchId {
        self.last_given + 1
    }

    /// The keys that an upload was split for, unless it should now be tried against others first.
    pub fn keys_to_save_under(&self, job: JobId) -> Option<KeySetId> {
        let batch = self.batches.iter().find(|batch| batch.job == job)?;
        (batch.first_choice == self.current_set()).then_some(batch.set)
    }

    /// As [`crate::Scheduler::unsaved_uploads`].
    pub fn unsaved_uploads(&self) -> impl Iterator<Item = (JobId, &str, Duration)> {
        let unsaved = self.batches.iter().filter(|batch| batch.saved.is_none());
        unsaved.map(|batch| (batch.job, &*batch.idempotency_key, batch.first_opened_at))
    }

    /// The keys of a batch that is not saved, if workers have begun on it.
    pub fn keys_of_unsaved_work(&self, job: JobId) -> Option<KeySetId> {
        let batch = self.batches.iter().find(|batch| batch.job == job && batch.saved.is_none())?;
        (batch.proving().is_some() || batch.has_ended()).then_some(batch.set)
    }

    /// How long the oldest saved batch has waited since its upload ended.
    pub fn oldest_wait(&self, now: Duration) -> Duration {
        let oldest = self.batches.first().filter(|batch| batch.saved.is_some());
        oldest.and_then(|batch| batch.sealed_at).map_or(Duration::ZERO, |sealed_at| now.saturating_sub(sealed_at))
    }

    /// Whether the oldest batch has waited for longer than the deadline.
    pub fn is_late(&self, now: Duration) -> bool {
        self.settings.deadline.is_some_and(|deadline| self.oldest_wait(now) > deadline)
    }

    /// The batches being proven, the oldest first.
    pub fn proving(&self) -> impl Iterator<Item = &ProvingBatch> {
        self.batches.iter().filter_map(Batch::proving)
    }

    /// Those of them whose uploads have ended.
    pub fn proving_sealed(&self) -> impl Iterator<Item = &ProvingBatch> {
        self.batches.iter().filter(|batch| !batch.is_open()).filter_map(Batch::proving)
    }

    /// The others, each with the time at which the cadence would have it sealed.
    pub fn proving_open(&self) -> impl Iterator<Item = (&ProvingBatch, Duration)> {
        let open = self.batches.iter().filter(|batch| batch.is_open());
        open.filter_map(|batch| Some((batch.proving()?, batch.first_opened_at + self.settings.cadence)))
    }

    /// How many slices a batch will have. An open one is taken to be like the queue's recent ones.
    pub fn likely_slices(&self, batch: &ProvingBatch) -> usize {
        let recent = self.history.sizes.with(batch.set).max().filter(|_| batch.is_open);
        recent.map_or(batch.slices.len(), |slices| batch.slices.len().min(slices as usize))
    }

    fn first_unfinished(&self) -> Option<JobId> {
        self.batches.iter().find(|batch| !batch.has_ended()).map(|batch| batch.job)
    }

    /// Takes the queue's new settings or keys. Forgets the uploads for keys that take no more batches, and returns those
    /// of them that are being saved.
    fn on_record(&mut self, record: QueueRecord, config: &Config, now: Duration, out: &mut Outbox) -> Vec<JobId> {
        self.settings = config.settings(&record.settings);
        self.record = record;
        let taking = Vec::from_iter(self.record.sets.taking_batches().map(|index| self.set_id(index)));
        let is_removed = self.record.is_removed;
        let is_out_of_service = |set| is_removed || !taking.contains(&set);
        let being_saved = self.batches.iter().filter(|batch| !batch.is_open() && batch.saved.is_none());
        let forgotten = being_saved.filter(|batch| is_out_of_service(batch.set)).map(|batch| batch.job).collect();
        self.withdraw(|_, set| is_out_of_service(set), now, out);
        forgotten
    }

    /// An upload has begun. Returns the earlier open uploads with the same idempotency key, which the caller must
    /// withdraw: their client has given up on them, and is sending the batch again.
    pub fn on_opened(&mut self, job: JobId, set: KeySetId, idempotency_key: String, opened_at: Duration) -> Vec<JobId> {
        let earlier = self.batches.iter().filter(|batch| batch.is_open() && batch.opened_at < opened_at);
        let copies = Vec::from_iter(earlier.filter(|batch| batch.idempotency_key == idempotency_key));
        let replaced = copies.iter().map(|batch| batch.job).collect();
        let first_opened_at = copies.iter().map(|batch| batch.first_opened_at).fold(opened_at, Duration::min);
        self.batches.push(Batch {
            job,
            set,
            first_choice: self.current_set(),
            idempotency_key,
            opened_at,
            first_opened_at,
            sealed_at: None,
            named_id: None,
            saved: None,
            stage: Stage::Loaded(Vec::new()),
            is_ready: false,
        });
        replaced
    }

    pub fn on_inputs(&mut self, job: JobId, inputs: Vec<(SliceId, Bytes)>) {
        let Some(batch) = self.batches.iter_mut().find(|batch| batch.job == job) else { return };
        match &mut batch.stage {
            Stage::Loading => batch.stage = Stage::Loaded(inputs),
            Stage::Loaded(earlier) => earlier.extend(inputs),
            Stage::Proving(proving) => proving.on_inputs(inputs),
            Stage::Waiting | Stage::Ended { .. } => {}
        }
    }

    /// An upload has ended and is admitted. Its save begins.
    pub fn on_sealed(
        &mut self,
        job: JobId,
        named_id: Option<BatchId>,
        inputs: Vec<Bytes>,
        now: Duration,
        out: &mut Outbox,
    ) {
        self.on_inputs(job, (0..).zip(inputs).collect());
        let Some(index) = self.batches.iter().position(|batch| batch.job == job && batch.is_open()) else { return };
        let mut batch = self.batches.remove(index);
        batch.sealed_at = Some(now);
        batch.named_id = named_id;
        self.history.sealed_at = Some(now);
        if let Some(proving) = batch.proving_mut() {
            proving.on_sealed(named_id, now);
        }
        self.batches.insert(self.len(), batch);
        out.note(Note::Sealed { job });
    }

    fn on_saved(&mut self, id: BatchId, record: &tutti_records::Batch, now: Duration, out: &mut Outbox) {
        let job = JobId(record.job);
        let mut batch = match self.batches.iter().position(|batch| batch.job == job) {
            Some(index) => self.batches.remove(index),
            None => {
                let [opened_at, sealed_at] =
                    [record.accepted_at_ms, record.sealed_at_ms].map(|ms| Duration::from_millis(ms).min(now));
                let set = self.set_id(record.key_set);
                Batch {
                    job,
                    set,
                    first_choice: set,
                    idempotency_key: String::new(),
                    opened_at,
                    first_opened_at: opened_at,
                    sealed_at: Some(sealed_at),
                    named_id: None,
                    saved: None,
                    stage: Stage::Waiting,
                    is_ready: false,
                }
            }
        };
        assert!(batch.named_id.is_none_or(|named| named == id), "the ledger saves a batch only under its named id");
        self.last_given = self.last_given.max(id);
        let chain = self.record.sets[record.key_set].chain;
        batch.saved = Some(Saved { id, chain, link: record.link, is_cancelled: record.is_cancelled() });
        if let Some(proving) = batch.proving_mut() {
            proving.on_saved(id, now);
        }
        assert!(id > self.last_accepted(), "the ledger reports its saves in order");
        self.batches.insert(self.backlog(), batch);
        self.reject_doomed(now, out);
    }

    fn on_cancelled(&mut self, id: BatchId, now: Duration, out: &mut Outbox) {
        for saved in self.batches.iter_mut().filter_map(|batch| batch.saved.as_mut()) {
            saved.is_cancelled |= saved.id == id;
        }
        self.reject_doomed(now, out);
    }

    /// Forgets the batches that have no id, if their job and their keys pass a test.
    pub fn withdraw(&mut self, is_withdrawn: impl Fn(JobId, KeySetId) -> bool, now: Duration, out: &mut Outbox) {
        let first = self.first_unfinished();
        for batch in self.batches.extract_if(.., |batch| batch.saved.is_none() && is_withdrawn(batch.job, batch.set)) {
            if batch.proving().is_some() {
                self.reservation.on_dropped(first == Some(batch.job), now);
            }
            out.push(Action::Forget { job: batch.job });
        }
    }

    /// The rounds of a batch have ended in this outcome.
    pub fn on_ended(&mut self, job: JobId, outcome: Outcome, stats: Stats, now: Duration, out: &mut Outbox) {
        let Some(batch) = self.batches.iter_mut().find(|batch| batch.job == job) else { return };
        let Some(proving) = batch.proving() else { return };
        self.core_time += proving.account.core_time;
        let is_proven = matches!(outcome, Outcome::Proof(_));
        if is_proven {
            self.history.on_proof(proving, batch.sealed_at.unwrap_or(now), now);
        }
        batch.stage = Stage::Ended { outcome, stats: stats.into(), is_publishing: false };
        self.reservation.on_ended(is_proven, now);
        self.reject_doomed(now, out);
    }

    /// The oldest batch has its outcome in the ledger.
    fn on_published(&mut self, last_published: BatchId, tips: Tips, now: Duration, out: &mut Outbox) {
        let batch = self.batches.remove(0);
        assert!(batch.has_ended() && batch.id() <= Some(last_published), "only this queue publishes its batches");
        out.push(Action::Forget { job: batch.job });
        self.last_published = last_published;
        self.tips = tips;
        self.reject_doomed(now, out);
    }

    /// Fails the batches that were cancelled, and those that break the chain. A batch is judged by the chain only once
    /// every earlier one is published or sure to fail. So the verdict depends neither on timing nor on who leads.
    fn reject_doomed(&mut self, now: Duration, out: &mut Outbox) {
        let first = self.first_unfinished();
        let mut known_tips = Some(self.tips.clone());
        for batch in &mut self.batches {
            let Some(Saved { id, chain, link, is_cancelled }) = batch.saved else { break };
            let tip = known_tips.as_mut().map(|tips| tips.entry(chain).or_default());
            let was_proving = batch.proving().is_some();
            if is_cancelled {
                batch.reject(Failure::Cancelled, out);
            } else if let (Some(tip), Some(link)) = (&tip, link)
                && let Some(why) = why_chain_is_broken(**tip, link)
            {
                batch.reject(Failure::BreaksChain(why), out);
            }
            if was_proving && batch.has_failed() {
                self.reservation.on_dropped(first == Some(batch.job), now);
            }
            match tip {
                Some(tip) if batch.has_failed() => *tip = tip.after(id, link, false),
                _ => known_tips = None,
            }
        }
    }

    /// Loads the first few batches and keeps the rest out of memory. With `may_start`, marks those whose turn it is as ready.
    fn advance(&mut self, may_start: bool, at_once: usize, sets: &KeySets, out: &mut Outbox) {
        let unfinished = self.unfinished();
        // A batch's *place* is the number of unfinished batches ahead of it. Those in the first `at_once` places are
        // proven, and the next one is loaded. An ended batch stays in memory until it is published, so to bound the
        // memory, at most `at_once + 1` of those are left out of the count.
        let least_place = |batches_ahead: usize| batches_ahead.saturating_sub(at_once + 1);
        let next_place = unfinished.max(least_place(self.len()));
        let open_started = self.batches.iter().filter(|batch| batch.is_open() && batch.proving().is_some()).count();
        let mut open_turns = if next_place < at_once { OPEN_AT_ONCE_MAX.saturating_sub(open_started) } else { 0 };
        let mut have_earlier_started = may_start;
        let not_ended = self.batches.iter_mut().enumerate().filter(|(_, batch)| !batch.has_ended());
        for (place, (index, batch)) in not_ended.enumerate() {
            let place = place.max(least_place(index));
            let (job, set, id, is_open) = (batch.job, batch.set, batch.id(), batch.is_open());
            // The tasks that need no challenge need no id either, so a batch can start before it is saved.
            let has_turn = have_earlier_started && if is_open { open_turns > 0 } else { place < at_once };
            batch.is_ready = false;
            match (&mut batch.stage, id, sets.costs(set)) {
                (Stage::Loaded(inputs), _, Some(_)) if has_turn && !inputs.is_empty() => {
                    open_turns -= usize::from(is_open);
                    batch.is_ready = true;
                }
                (Stage::Loaded(_), ..) if place > at_once && !is_open => {
                    batch.stage = Stage::Waiting;
                    out.push(Action::Unload { job });
                }
                (Stage::Waiting, Some(id), Some(_)) if place <= at_once => {
                    batch.stage = Stage::Loading;
                    out.push(Action::Load { job, queue: self.record.name.clone(), id, set });
                }
                _ => {}
            }
            have_earlier_started &= is_open || batch.is_ready || batch.proving().is_some();
        }
    }

    /// Publishes the oldest batch, if it has its outcome.
    fn publish(&mut self, now: Duration, out: &mut Outbox) {
        let is_late = self.is_late(now);
        let Some(Batch { job, set, saved: Some(saved), stage, .. }) = self.batches.first_mut() else { return };
        let Stage::Ended { outcome, stats, is_publishing: is_publishing @ false } = stage else { return };
        *is_publishing = true;
        out.push(Action::Publish(Box::new(Publication {
            job: *job,
            queue: self.record.name.clone(),
            id: saved.id,
            set: *set,
            // A batch that fails has no proof to be late with.
            is_late: is_late && matches!(outcome, Outcome::Proof(_)),
            deadline: self.settings.deadline,
            outcome: outcome.clone(),
            stats: Stats::clone(stats),
        })));
    }
}
