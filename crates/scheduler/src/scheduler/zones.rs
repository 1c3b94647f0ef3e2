//! Weighing a slow zone's cores against its round trips, for the batches in hand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Scheduler;
use crate::Note;
use crate::queue::{LARGE_TIMES_MIN, Queue};
use crate::rounds::ProvingBatch;

impl Scheduler {
    /// Decides which zones are left out of every batch, and which only of the small ones.
    pub(super) fn weigh_slow_zones(&mut self) {
        if !self.workers.time_zones() {
            self.leave_out(Vec::new());
            return self.queues.proving_mut().for_each(|batch| batch.plan.slow_zones.clear());
        }
        let batches = self.queues.busy().flat_map(|queue| queue.proving().map(move |batch| (queue, batch)));
        let works = BTreeMap::from_iter(batches.map(|(queue, batch)| (batch.job, self.round_work(queue, batch))));
        let Some(largest) = works.values().copied().max() else { return };
        let of_sealed = self.queues.busy().flat_map(Queue::proving_sealed).map(|batch| works[&batch.job]).sum();
        // An open batch counts too, so that a zone which it will use from its seal on is not left out while it fills.
        self.leave_out(self.workers.zones_too_slow_for(largest.max(of_sealed)));
        // A zone that is worth its round trips to a large batch may not be to a small one, which then leaves the zone to the
        // large one. With no large one, the zone's cores would stand idle.
        for batch in self.queues.proving_mut() {
            let is_small = largest >= works[&batch.job].mul_f32(LARGE_TIMES_MIN);
            batch.plan.slow_zones =
                if is_small { self.workers.zones_too_slow_for(works[&batch.job]) } else { Vec::new() };
        }
    }

    fn leave_out(&mut self, zones: Vec<Arc<str>>) {
        let before = std::mem::replace(&mut self.workers.slow_zones, zones);
        let after = &self.workers.slow_zones;
        for (zones, others, is_left_out) in [(after, &before, true), (&before, after, false)] {
            for zone in zones.iter().filter(|zone| !others.contains(zone)) {
                self.out.note(Note::SlowZone { zone: zone.clone(), is_left_out });
            }
        }
    }

    /// The time of one core for an average round after the seal.
    fn round_work(&self, queue: &Queue, batch: &ProvingBatch) -> Duration {
        let cost = self.key_sets.costs_in_use(batch.set).after_seal(queue.likely_slices(batch));
        self.workers.task_time(batch.srs).mul_f32(cost / batch.table.rounds().len() as f32)
    }
}
