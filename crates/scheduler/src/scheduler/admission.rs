//! Whether a new batch is admitted, and if not, when its client should try again.

use std::time::Duration;

use tutti_protocol::{Ability, KeySetId};

use super::capacity::ANY_SIZE;
use super::{Scheduler, Survey};
use crate::queue::Queue;
use crate::rounds::ProvingBatch;
use crate::workers::{Activity, WorkerId};
use crate::{Refused, Shortage};

/// The longest `Retry-After` for a shortage of workers, so that a client learns of their return within this time.
const HINT_MAX: Duration = Duration::from_secs(30);

/// The next proof is taken to need this many times as long as the recent ones, so that few clients are refused twice.
const HINT_MARGIN: f32 = 1.15;

/// For this long after a term starts, or after a new worker joins, the leader assumes that the missing workers are
/// still connecting. A refusal then says so, instead of asking for more workers.
const CONNECTING_TIME: Duration = Duration::from_secs(10);

/// For the first cadence of a shortage, this share of the needed workers is enough. Most losses are over by then, and a
/// refusal would delay the batch, and those after it, by more than the loss does.
const BRIEF_SHORTAGE_SHARE: f32 = 0.75;

/// While it may be growing again, a fleet with this many in a hundred of the needed workers admits what it can prove in
/// time. That covers the loss of one zone in three, even if the zones differ a little.
const ZONE_LOSS_PERCENT: u32 = 60;

impl Survey<'_> {
    /// Whether any batch may be saved in this queue now, under these keys: one of their smallest size.
    ///
    /// # Panics
    /// Unless the queue is in service with these keys.
    pub fn admission(&self, queue: &str, set: KeySetId) -> Result<(), Refused> {
        self.admission_at(queue, set, self.smallest_size(set))
    }

    /// Which of a queue's batches are refused, and why.
    pub(super) fn admission_problem(&self, queue: &Queue) -> Option<String> {
        let (name, set) = (queue.name(), queue.current_set());
        let of_largest = self.admission_at(name, set, ANY_SIZE).err()?;
        Some(match self.admission(name, set) {
            Ok(()) => format!("full batches are refused, though the smallest are admitted: {}", of_largest.why),
            Err(refused) => format!("batches are refused: {}", refused.why),
        })
    }

    /// The same for a batch that is known to have `size` slices. A fleet that is too small for the queue's usual batches
    /// still admits one that it can keep up with.
    pub fn admission_at(&self, queue: &str, set: KeySetId, size: u32) -> Result<(), Refused> {
        let queue = self.queues.named(queue).expect("the caller has looked the queue up");
        let (alive, needed) = (self.counted(set), self.workers_needed_at(queue, size));
        let slices = if needed == 0 { 0 } else { self.unserved_slices(set, size) };
        let batches = self.queues.places_taken(queue) as u32;
        let are_some_to_come = self.workers.len() < self.config.workers_expected as usize || self.is_any_arriving(set);
        let is_new = are_some_to_come && self.now < self.last_newcomer_at.max(self.keys_changed_at) + CONNECTING_TIME;
        let (why, wait) = if is_new && (alive < needed || slices > 0) {
            (Shortage::Connecting { alive, needed }, Duration::ZERO)
        } else if alive < needed {
            let why = self
                .why_none_can_open(queue, set)
                .map(|reason| Shortage::Unable { alive: self.census().alive, reason });
            (why.unwrap_or(Shortage::Workers { alive, needed }), self.wait_for_workers(queue))
        } else if slices > 0 && !self.has_room_for_keys(set, size) {
            (Shortage::Room { slices }, HINT_MAX)
        } else if slices > 0 {
            (Shortage::Keys { slices }, self.workers.task_time(self.key_sets[set].keys.srs))
        } else if batches >= queue.settings.backlog_max {
            (Shortage::Backlog { batches }, self.wait_for_outcome(queue))
        } else {
            return Ok(());
        };
        Err(Refused { why, retry_after: Duration::from_secs(wait.as_secs_f64().ceil().max(1.0) as u64) })
    }

    /// One worker's reason, if every live one has said that it cannot prove with these keys.
    fn why_none_can_open(&self, queue: &Queue, set: KeySetId) -> Option<String> {
        let own = &queue.record.sets[queue.record.sets.in_service().find(|&index| queue.set_id(index) == set)?].name;
        let live = self.troubled_by(set).filter(|worker| worker.is_alive());
        let reasons = Vec::from_iter(live.filter_map(|worker| match worker.ability(set)? {
            Ability::Unable(reason) => Some(reason),
            Ability::Able { .. } => None,
        }));
        reasons
            .first()
            .filter(|_| reasons.len() == self.census().alive as usize)
            .map(|reason| self.words_for(set, own, reason).into())
    }

    /// Whether a batch would be admitted only by counting on workers that may have died unnoticed, since probes grow rare
    /// while uploads stay open.
    pub(super) fn needs_roll_call(&self, queue: &str, set: KeySetId, size: u32) -> bool {
        if self.activity() != Activity::Filling || self.admission_at(queue, set, size).is_err() {
            return false;
        }
        let needed = self.queues.named(queue).map_or(0, |queue| self.workers_needed_at(queue, size));
        let is_heard = |id| !self.workers.is_long_unheard(id, self.now, &self.config.tuning);
        let (heard, unserved) = self.workers_and_unserved_slices(set, size, is_heard);
        needed > 0 && (heard < needed || unserved > 0)
    }

    /// The fewest live workers with which a queue admits a batch of any size now.
    pub(super) fn workers_needed(&self, queue: &Queue) -> u32 {
        self.workers_needed_at(queue, ANY_SIZE)
    }

    pub(super) fn workers_needed_at(&self, queue: &Queue, size: u32) -> u32 {
        let measured = self.workers_needed_as_measured(queue, size);
        if self.able_workers(queue) >= measured {
            return measured;
        }
        let short_for = self.short_for(queue);
        let to_remeasure = self.time_until_remeasuring(queue).is_zero().then_some(0);
        let if_brief =
            (short_for < queue.settings.cadence).then(|| (measured as f32 * BRIEF_SHORTAGE_SHARE).ceil() as u32);
        let may_ride_out = short_for < self.config.tuning.growth_time && self.could_prove_in_time(queue, size);
        let least = may_ride_out.then(|| self.least_workers_up_to(queue, size)).flatten();
        let to_ride_out = least.map(left_after_zone_loss);
        [to_remeasure, if_brief, to_ride_out]
            .into_iter()
            .flatten()
            .fold(measured, u32::min)
            .max(self.config.workers_min)
    }

    pub(super) fn smallest_size(&self, set: KeySetId) -> u32 {
        self.key_sets.costs(set).and_then(|costs| costs.workload.smaller_sizes.first().copied()).unwrap_or(ANY_SIZE)
    }

    /// How many of the workers that pass a test count for a new batch with these keys, and how many of the first
    /// `size` slices none of them holds.
    fn workers_and_unserved_slices(&self, set: KeySetId, size: u32, is_meant: impl Fn(WorkerId) -> bool) -> (u32, u32) {
        let counts =
            |id| self.workers[id].counts_for_admission(self.now) && self.workers[id].is_able(set) && is_meant(id);
        let counts = Vec::from_iter(self.workers.ids().map(counts));
        let holders = &self.key_sets.placement_of(set).holders[..self.key_sets[set].slices.min(size) as usize];
        let unserved = holders.iter().filter(|holders| !holders.iter().any(|id| counts[id.index()]));
        (counts.iter().filter(|&&counts| counts).count() as u32, unserved.count() as u32)
    }

    /// The live workers that can prove a queue's new batches.
    pub(super) fn able_workers(&self, queue: &Queue) -> u32 {
        self.able(queue.current_set())
    }

    /// Whether the live workers could prove one more batch by its deadline. A short deadline is stretched by up to a
    /// cadence, to two at most, since a refusal would cost the batch about as much.
    ///
    /// The batch waits for all that is sealed in its own queue, and for one batch of each other queue that has a deadline.
    pub(super) fn could_prove_in_time(&self, queue: &Queue, size: u32) -> bool {
        let of_others = self.work_in_hand() - self.first_work_of(queue);
        let ahead = of_others + queue.proving_sealed().map(|batch| self.work_left(batch)).sum::<f32>();
        let unstarted = (queue.unfinished() - queue.proving_sealed().count()) as f32 + 1.0 - queue.history.early_share;
        let work = ahead + unstarted * self.core_seconds(queue.current_set(), size, 0.0).unwrap_or(0.0);

        let (cadence, deadline) = (queue.settings.cadence, queue.settings.deadline.unwrap_or_default());
        let time = deadline.max(deadline.min(cadence) + cadence);
        work <= time.as_secs_f32() * self.census().cores as f32
    }

    /// The core-seconds that are left of the first sealed batch of each queue with a deadline.
    fn work_in_hand(&self) -> f32 {
        *self.work_in_hand.get_or_init(|| self.queues.busy().map(|queue| self.first_work_of(queue)).sum())
    }

    fn first_work_of(&self, queue: &Queue) -> f32 {
        queue.settings.deadline.and(queue.proving_sealed().next()).map_or(0.0, |batch| self.work_left(batch))
    }

    fn work_left(&self, batch: &ProvingBatch) -> f32 {
        self.core_seconds(batch.set, batch.slices.len() as u32, batch.account.work).unwrap_or(0.0)
    }

    fn core_seconds(&self, set: KeySetId, slices: u32, work_done: f32) -> Option<f32> {
        let costs = self.key_sets.costs(set)?;
        let left = costs.batch(slices.min(costs.slices()) as usize) - work_done;
        Some(left.max(0.0) * self.best_pace(self.key_sets[set].keys.srs, costs)?)
    }

    /// For how long a queue has had too few workers.
    fn short_for(&self, queue: &Queue) -> Duration {
        queue.history.short_since.map_or(Duration::ZERO, |since| self.now - since)
    }

    /// The least time until one batch is admitted although the workers were measured as too slow. Only a proof measures
    /// them, so a cluster that went on refusing would never learn that they have got faster.
    fn time_until_remeasuring(&self, queue: &Queue) -> Duration {
        let idle_for = if queue.len() == 0 { self.now - queue.history.proven_at } else { Duration::ZERO };
        let gap = queue.settings.cadence.mul_f32(self.config.tuning.remeasure_after_cadences);
        gap.saturating_sub(idle_for.min(self.short_for(queue)))
    }

    /// How long a client should wait after a refusal for want of workers.
    fn wait_for_workers(&self, queue: &Queue) -> Duration {
        let for_return = self.short_for(queue).mul_f32(self.config.tuning.hint_share_of_shortage).min(HINT_MAX);
        let is_below_floor = self.able_workers(queue) < self.config.workers_min;
        if is_below_floor { for_return } else { for_return.min(self.time_until_remeasuring(queue)) }
    }

    /// The time until a place in the backlog is free, going by the last few proofs.
    fn wait_for_outcome(&self, queue: &Queue) -> Duration {
        let history = &queue.history;
        let sealed_at = self.now - queue.oldest_wait(self.now);
        let waited = self.now.saturating_sub(history.turn_began_at(sealed_at, queue.proving_sealed().next(), self.now));
        // A client that comes back a little late leaves no worker idle, since the backlog is full. But one proof that stalled
        // says little of the next.
        let mut times = Vec::from_iter(history.proof_times.into_iter().filter(|time| !time.is_zero()));
        times.sort_unstable();
        let second_longest = times.iter().rev().take(2).next_back().copied().unwrap_or_default();
        // The longer a proof is overdue, the longer it is likely to be.
        let if_overdue = waited.mul_f32(self.config.tuning.hint_share_of_shortage).min(HINT_MAX);
        // The recent proofs do not show an overload that has just begun.
        let by_work = Duration::from_secs_f32(self.work_in_hand() / self.census().cores.max(1) as f32).min(HINT_MAX);
        second_longest.mul_f32(HINT_MARGIN).saturating_sub(waited).max(if_overdue).max(by_work)
    }
}

impl Scheduler {
    /// Notes which queues have too few workers.
    pub(super) fn record_shortages(&mut self) {
        let needed_max = self.config.workers_expected.max(self.config.workers_min);
        let survey = self.survey();
        let is_short = |queue: &Queue| {
            let able = survey.able_workers(queue);
            able < needed_max && able < survey.workers_needed_as_measured(queue, ANY_SIZE)
        };
        let shortages = Vec::from_iter(self.queues.iter().map(is_short));
        for (queue, is_short) in self.queues.list.iter_mut().zip(shortages) {
            queue.history.short_since = is_short.then(|| queue.history.short_since.unwrap_or(self.now));
        }
    }
}

pub(super) fn left_after_zone_loss(workers: u32) -> u32 {
    workers.saturating_mul(ZONE_LOSS_PERCENT).div_ceil(100)
}
