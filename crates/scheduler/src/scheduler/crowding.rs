//! Whether a batch ends as soon as it can, or takes as few cores as it can.
//!
//! The first costs cores: they help one task at a loss, wait for a challenge, and repeat a late worker's tasks. That is free
//! while no other batch presses behind it. A *crowded* batch cannot afford it: journal/tail.md.

use std::collections::BTreeSet;

use super::Scheduler;
use super::capacity::sealed_and_proven_sizes;
use crate::queue::Queue;
use crate::rounds::ProvingBatch;

impl Scheduler {
    /// Decides which batches are crowded.
    pub(super) fn update_crowding(&mut self) {
        let crowded = self.count_crowded() as u32;
        self.queues
            .proving_mut()
            .for_each(|batch| batch.plan.is_crowded = self.assignments.place_of(batch.job) < crowded);
        self.must_brief_all |= std::mem::replace(&mut self.briefing.crowded, crowded) != crowded;
    }

    /// How many of the most urgent batches have another pressing behind them.
    fn count_crowded(&self) -> usize {
        let jobs = BTreeSet::from_iter(self.queues.busy().flat_map(pressing).map(|batch| batch.job));
        let jobs = &jobs - &self.queues.yielding;
        if !jobs.is_empty() && self.is_saturated() {
            self.briefing.batches.len().saturating_sub(1)
        } else if jobs.len() > 1 && self.do_batches_press() {
            self.briefing.batches.iter().rposition(|job| jobs.contains(job)).unwrap_or(0)
        } else if self.queues.proving().all(|batch| batch.is_open) {
            // No round waits for early work, so all that counts is how much of it gets done.
            self.queues.proving().last().map_or(0, |last| self.assignments.place_of(last.job) as usize)
        } else {
            0
        }
    }

    /// Whether the cadences take nearly all the cores. Then even an open batch presses: what it does not do now makes it late.
    fn is_saturated(&self) -> bool {
        self.share_in_use() > self.config.tuning.crowded_load && self.queues.busy().all(|it| self.has_time_to_spare(it))
    }

    /// Whether the sealed batches wait for each other: behind one that is late, or else in several queues.
    fn do_batches_press(&self) -> bool {
        let queues = self.queues.busy().filter(|queue| pressing(queue).next().is_some());
        queues.clone().any(|queue| queue.is_late(self.now))
            || (queues.clone().count() > 1 && queues.clone().all(|queue| self.has_time_to_spare(queue)))
    }

    /// The share of the usable cores that the queues take, if each has a batch like its recent ones in each cadence.
    fn share_in_use(&self) -> f32 {
        let cores_for = |queue: &Queue| {
            let set = queue.current_set();
            let (costs, pace) = (self.key_sets.costs(set)?, self.workers.typical_pace(self.key_sets[set].keys.srs)?);
            let slices = sealed_and_proven_sizes(queue).max()?.min(costs.slices());
            queue
                .settings
                .deadline
                .and(Some(costs.batch(slices as usize) * pace / queue.settings.cadence.as_secs_f32()))
        };
        self.queues.iter().filter_map(cores_for).sum::<f32>() / self.workers.usable_cores().max(1) as f32
    }

    /// A slice of a crowded batch may get only one core, so the deadline must allow for that.
    fn has_time_to_spare(&self, queue: &Queue) -> bool {
        pressing(queue).all(|batch| Some(self.slice_time(batch)) < queue.settings.deadline)
    }
}

/// A queue's batches that have a deadline, and wait only for workers.
pub(super) fn pressing(queue: &Queue) -> impl Iterator<Item = &ProvingBatch> {
    queue.proving_sealed().filter(|batch| queue.settings.deadline.is_some() && !batch.is_blocked())
}
