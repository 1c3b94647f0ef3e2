//! When an open batch's early work waits, although some cores would be free for it.
//!
//! A task is never interrupted, so early work that begins in a sealed batch's gap goes on into that batch's next round.
//! While sealed batches fill the fleet, their gaps are too short to be worth that. An open batch that has the time is then
//! *postponed*: its new slices go to nobody. journal/sealed-work-first.md has the figures.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::JobId;

use super::Scheduler;
use super::crowding::pressing;
use crate::queue::Queue;
use crate::rounds::ProvingBatch;

impl Scheduler {
    /// Decides which open batches are postponed.
    pub(super) fn postpone_early_work(&mut self) {
        let postponed = self.batches_with_time_to_wait();
        self.queues.proving_mut().for_each(|batch| batch.plan.is_postponed = postponed.contains(&batch.job));
    }

    /// The open batches whose seals should come only after all the work in hand could be done, early work too.
    fn batches_with_time_to_wait(&self) -> BTreeSet<JobId> {
        let cores = self.workers.usable_cores().max(1);
        let sealed = || self.queues.busy().flat_map(|queue| pressing(queue).map(move |batch| (queue, batch)));
        // A batch that waits for its id leaves the fleet idle, and nobody can say for how long.
        let slices: usize = sealed().filter(|(_, it)| it.proof_id.is_some()).map(|(_, it)| it.slices.len()).sum();
        let is_filled = slices as f32 > cores as f32 * self.config.tuning.wide_slices_per_core;
        if !is_filled {
            return BTreeSet::new();
        }
        let open = || self.queues.busy().flat_map(|queue| queue.proving_open().map(move |open| (queue, open)));
        let batches = sealed().chain(open().map(|(queue, (batch, _))| (queue, batch)));
        let ends_at = self.now + batches.map(|(queue, batch)| self.work_left(queue, batch)).sum::<Duration>() / cores;
        open().filter(|&(_, (_, seal_at))| ends_at < seal_at).map(|(_, (batch, _))| batch.job).collect()
    }

    /// The time of one core for what is left of a sealed batch, or of an open one's early work.
    fn work_left(&self, queue: &Queue, batch: &ProvingBatch) -> Duration {
        let (costs, slices) = (self.key_sets.costs_in_use(batch.set), queue.likely_slices(batch));
        let cost = costs.batch(slices) - if batch.is_open { costs.after_seal(slices) } else { 0.0 };
        self.workers.task_time(batch.srs).mul_f32((cost - batch.account.work).max(0.0))
    }
}
