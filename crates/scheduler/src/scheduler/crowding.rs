//! Whether the fleet serves its most urgent batch as soon as it can, or gets as much done as it can.
//!
//! The first costs cores: they help one task at a loss, wait for a challenge, and repeat a late worker's tasks. That is free
//! while nothing else presses. A *crowded* fleet cannot afford it: journal/slowest-batches.md.

use tutti_protocol::Order;

use super::Scheduler;
use crate::queue::Queue;
use crate::rounds::ProvingBatch;
use crate::workers::Health;

impl Scheduler {
    /// Tells the workers if the fleet has become crowded, or has ceased to be.
    pub(super) fn update_crowding(&mut self) {
        let is_crowded = self.do_batches_press();
        if std::mem::replace(&mut self.is_crowded, is_crowded) != is_crowded {
            for worker in self.workers.iter().filter(|worker| worker.health != Health::Gone) {
                self.out.send(worker, Order::Crowded(is_crowded));
            }
        }
    }

    /// Whether sealed batches with deadlines wait for each other: behind one that is late, or else in several queues.
    fn do_batches_press(&self) -> bool {
        let queues = self.queues.iter().filter(|queue| pressing(queue).next().is_some());
        let batches = || queues.clone().flat_map(pressing);
        if queues.clone().any(|queue| queue.is_late(self.now)) {
            return batches().count() > 1;
        }
        queues.clone().count() > 1 && queues.clone().all(|queue| self.has_time_to_spare(queue))
    }

    /// A crowded fleet may give a slice only one core, so the deadline must allow for that.
    fn has_time_to_spare(&self, queue: &Queue) -> bool {
        pressing(queue).all(|batch| Some(self.slice_time(batch)) < queue.settings.deadline)
    }
}

/// A queue's batches that have a deadline, and wait only for workers.
fn pressing(queue: &Queue) -> impl Iterator<Item = &ProvingBatch> {
    queue.proving_sealed().filter(|batch| queue.settings.deadline.is_some() && !batch.is_blocked())
}
