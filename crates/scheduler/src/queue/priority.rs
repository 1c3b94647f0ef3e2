//! Which batch goes first: earliest deadline first, with a reservation for each queue, as in Linux's `SCHED_DEADLINE`.
//!
//! A proof uses every machine, so the fleet acts as one processor. Once in each cadence, a queue's oldest batch is given
//! a due time, and such batches go before all others. So a queue that sends more than it reserved delays only itself.
//! A background queue reserves nothing, until the others' reservations have overloaded the fleet for a whole cadence of its own.

use std::time::Duration;

use tutti_protocol::JobId;

use super::Queue;
use super::batch::Batch;
use crate::key_sets::KeySets;
use crate::workers::Workers;

/// A batch loses its due time once it has taken this many times the work that a batch should.
const OVERRUN_MAX: f32 = 1.5;
/// A batch whose tasks have taken less than this in all keeps its due time, whatever `OVERRUN_MAX` says. A tiny batch's
/// tasks are given to many workers in turn while those are busy with long ones, and that repeated work delays nobody.
const OVERRUN_CORE_TIME_MIN: Duration = Duration::from_secs(5);
/// Once workers have begun on more batches than this that came to no proof, a queue's open batches go last until it has
/// one, and its sealed ones get a due time only once they are saved. A save would show nothing: a batch that is cancelled, or breaks the chain, costs its client no turn.
const BATCHES_WASTED_MAX: usize = 2;
/// A batch is *large* beside another, and that one *small*, if it has this many times the work.
pub(crate) const LARGE_TIMES_MIN: f32 = 4.0;
/// A batch is passed only by those that are due within this many of its deadlines after it. So none is held for ever.
const PASSED_FOR_DEADLINES: u32 = 3;

/// A batch is *tight* if it is forecast to end with less than this share of its deadline left. Forecasts assume perfect balance.
const TIGHT_SHARE: f32 = 0.35;
/// A small batch lets a tight one go first only if that leaves it this share of its deadline, and this much more than the other.
const SPARE_SHARE: f32 = 0.2;

/// A batch's place among those of all queues. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// It holds its queue's reservation, and is due at this time.
    Due(Duration),
    /// Its upload is still open and should end by this time, and no batch ahead of it in its queue lacks a due time. Its
    /// early work is a part of the queue's next reservation.
    Open(Duration),
    /// It is beyond what its queue has reserved. A background batch counts as such once it has waited a cadence, so
    /// that no flood can hold it for ever.
    Unreserved(Turn),
    Background(Turn),
    /// It cannot end until something else has happened, or its upload will probably be abandoned. So what is left of
    /// its work gets only idle workers.
    Blocked(Turn),
}

/// Queues take turns: each one's oldest batch comes first, and of those, the one whose queue was served longest ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    place_in_queue: usize,
    last_served_at: Duration,
}

/// A queue's claim on the fleet.
#[derive(Debug, Default)]
pub(super) struct Reservation {
    /// When a batch may next be given a due time.
    renews_at: Duration,
    holder: Option<Holder>,
    /// When the queue's last turn ended.
    last_served_at: Duration,
    /// How many batches got work and no proof, since the last proof.
    batches_wasted: usize,
}

impl Reservation {
    /// The rounds of a batch have ended.
    pub fn on_ended(&mut self, is_proven: bool, now: Duration) {
        self.last_served_at = now;
        self.batches_wasted = if is_proven { 0 } else { self.batches_wasted + 1 };
    }

    /// A batch was withdrawn or rejected while workers had it. If it `was_first` in its queue, that was the queue's turn.
    pub fn on_dropped(&mut self, was_first: bool, now: Duration) {
        self.batches_wasted += 1;
        if was_first {
            self.last_served_at = now;
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Holder {
    job: JobId,
    due_at: Duration,
    /// The work that the batch had taken when it got its due time.
    work_before: f32,
    /// Whether it has used the reservation up.
    is_charged: bool,
}

/// What a batch with a due time asks of the fleet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub job: JobId,
    due_at: Duration,
    sealed_at: Duration,
    deadline: Duration,
    /// All its work, in the points of an MSM.
    size: f32,
    /// The time of one core for what is left of that.
    pub work_left: Duration,
}

impl Claim {
    /// Whether it goes before a batch that is due sooner. By due times alone, one large batch that is late makes every
    /// queue late, though the small ones would hardly delay it.
    pub fn passes(self, ahead: Claim) -> bool {
        self.size * LARGE_TIMES_MIN <= ahead.size
            && self.deadline <= ahead.deadline
            && self.due_at < ahead.due_at + ahead.deadline * PASSED_FOR_DEADLINES
    }

    /// Whether it lets a batch that it could pass go first, since that one is tight. Both would then end by `ends_at`.
    pub fn yields_to(self, ahead: Claim, ends_at: Duration) -> bool {
        let is_tight = ends_at + ahead.deadline.mul_f32(TIGHT_SHARE) > ahead.due_at;
        // A batch that will be late anyway must not make others late too.
        let is_lost = ends_at > ahead.sealed_at + ahead.deadline;
        is_tight && !is_lost && ends_at.max(ahead.due_at) + self.deadline.mul_f32(SPARE_SHARE) <= self.due_at
    }
}

impl Queue {
    /// The claim of the batch that holds the reservation, once that is being proven or is ready to be.
    pub(super) fn claim(&self, sets: &KeySets, workers: &Workers) -> Option<Claim> {
        let Holder { job, due_at, .. } = self.reservation.holder?;
        let batch = self.batches.iter().find(|batch| batch.job == job)?;
        let costs = sets.costs(batch.set)?;
        let cost = costs.batch(batch.slices(sets)?);
        let cost_left = (cost - batch.proving().map_or(0.0, |batch| batch.account.work)).max(0.0);
        let work_left =
            Duration::from_secs_f32(cost_left * workers.typical_pace(sets[batch.set].keys.srs).unwrap_or(0.0));
        let deadline = self.settings.deadline.unwrap_or(self.settings.cadence);
        Some(Claim {
            job,
            due_at,
            sealed_at: batch.sealed_at?,
            deadline,
            size: cost * costs.workload.msm_points,
            work_left,
        })
    }

    /// Takes the due time from a batch that has ended or has overrun, and gives one to the oldest if a cadence has passed.
    /// Since `overloaded_since`, if ever, some batch with a due time has been late at every moment.
    pub(super) fn renew_reservation(&mut self, sets: &KeySets, overloaded_since: Option<Duration>, now: Duration) {
        self.charge_reservation(now);
        let Reservation { renews_at, holder, last_served_at, batches_wasted } = &mut self.reservation;
        let oldest = self.batches.iter().find(|it| !it.has_ended() && !it.is_open());
        let starved_since = overloaded_since.zip(oldest).map(|(since, it)| it.sealed_at.unwrap_or(now).max(since));
        let is_starved = starved_since.is_some_and(|since| now >= since.max(*last_served_at) + self.settings.cadence);
        let deadline = self.settings.deadline.or(is_starved.then_some(self.settings.cadence));
        let (Some(deadline), Some(oldest)) = (deadline, oldest) else {
            *holder = None;
            return;
        };
        let work = oldest.proving().map_or(0.0, |batch| batch.account.work);
        let cost = sets.costs(oldest.set).zip(oldest.proving()).map(|(costs, batch)| costs.batch(batch.slices.len()));
        let work_max = cost.map_or(f32::MAX, |cost| cost * OVERRUN_MAX);
        let is_tiny = oldest.proving().is_none_or(|batch| batch.account.core_time < OVERRUN_CORE_TIME_MIN);
        holder.take_if(|holder| holder.job != oldest.job || (work - holder.work_before > work_max && !is_tiny));
        // The rounds need not wait for the save, which slow disks may take seconds for.
        let is_trusted = oldest.saved.is_some() || *batches_wasted <= BATCHES_WASTED_MAX;
        if holder.is_none() && now >= *renews_at && is_trusted {
            let due_at = oldest.sealed_at.unwrap_or(now).max(*renews_at) + deadline;
            *holder = Some(Holder { job: oldest.job, due_at, work_before: work, is_charged: false });
            self.charge_reservation(now);
        }
    }

    /// The holder uses the reservation up once it is saved, or has ended. Until then it may yet be withdrawn, or be passed.
    fn charge_reservation(&mut self, now: Duration) {
        let Reservation { renews_at, holder, .. } = &mut self.reservation;
        let Some(holder) = holder.as_mut().filter(|holder| !holder.is_charged) else { return };
        let batch = self.batches.iter().find(|it| it.job == holder.job && (it.saved.is_some() || it.has_ended()));
        if let Some(sealed_at) = batch.and_then(|batch| batch.sealed_at) {
            holder.is_charged = true;
            // A token bucket: one due time in each cadence, but one may come half a cadence early. Otherwise a late seal, a
            // slow save or a change of leader would put off the due times of all the punctual batches that follow.
            let cadence = self.settings.cadence;
            *renews_at = (*renews_at + cadence).max(sealed_at + cadence / 2).max(now);
        }
    }

    /// Whether a batch that has a due time, and waits only for workers, is late.
    pub(super) fn is_overloaded(&self, now: Duration) -> bool {
        let holder = self.reservation.holder.and_then(|it| self.batches.iter().find(|batch| batch.job == it.job));
        self.is_late(now) && holder.is_some_and(|it| it.proving().map_or(it.is_ready, |proving| !proving.is_blocked()))
    }

    /// The batches that workers have or could get, each with its urgency. Once batches `may_start`, one that is not ready to
    /// is blocked: workers may still have orders for it from an earlier leader, and its keys or its body may be missing.
    pub(super) fn urgencies(&self, may_start: bool, now: Duration) -> impl Iterator<Item = (Urgency, JobId)> {
        let mut unfinished = 0;
        self.batches.iter().filter(|batch| !batch.has_failed()).filter_map(move |batch| {
            let turn = Turn { place_in_queue: unfinished, last_served_at: self.reservation.last_served_at };
            unfinished += usize::from(!batch.has_ended());
            // Most uploads of a flood are never started.
            let may_have_runs = batch.saved.is_some() || batch.proving().is_some() || batch.is_ready;
            may_have_runs.then(|| (self.urgency(batch, turn, may_start, now), batch.job))
        })
    }

    fn urgency(&self, batch: &Batch, turn: Turn, may_start: bool, now: Duration) -> Urgency {
        let is_next_to_reserve = turn.place_in_queue == usize::from(self.reservation.holder.is_some());
        let has_deadline = self.settings.deadline.is_some();
        let has_waited_a_cadence = batch.sealed_at.is_some_and(|sealed_at| now >= sealed_at + self.settings.cadence);
        match self.reservation.holder {
            // It wants no more work, so its place does not matter. Keeping it first spares the workers a new order.
            _ if batch.has_ended() => Urgency::Due(Duration::ZERO),
            _ if batch.proving().map_or(may_start && !batch.is_ready, |proving| proving.is_blocked()) => {
                Urgency::Blocked(turn)
            }
            _ if batch.is_open() && self.reservation.batches_wasted > BATCHES_WASTED_MAX => Urgency::Blocked(turn),
            Some(holder) if holder.job == batch.job => Urgency::Due(holder.due_at),
            _ if has_deadline && batch.is_open() && is_next_to_reserve => {
                Urgency::Open(batch.opened_at + self.settings.cadence)
            }
            _ if has_deadline || has_waited_a_cadence => Urgency::Unreserved(turn),
            _ => Urgency::Background(turn),
        }
    }
}
