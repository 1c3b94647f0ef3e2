//! How a worker's cores are shared. Each running task has one of its own, and the others help whichever tasks are running.
//!
//! So a free core starts a task only if no more urgent one could use its help. A witness is the exception: it is built in
//! another process, on as many threads as it was given at its start.

use super::Agenda;

/// The place of a task's batch in the order, and whether no round is waiting for the task. Less is more urgent.
pub(super) type Urgency = (usize, bool);

impl<S> Agenda<S> {
    pub(super) fn has_free_core(&self) -> bool {
        self.running.len() < self.machine.cores as usize
    }

    pub(super) fn is_crowded(&self, place: usize) -> bool {
        place < self.crowded as usize
    }

    /// The cores that are left for new tasks of this urgency. Help is wasteful: a task on eight cores loses a third of them.
    /// So no task of a crowded batch keeps more than its own, unless the leader expects that batch's round to end.
    pub(super) fn cores_left_for(&self, urgency: Urgency) -> u32 {
        let taken = self.running.iter().map(|running| {
            let place = self.place_of(running.job);
            let is_helped = !self.is_crowded(place) || self.expected == Some(running.job);
            if (place, !running.is_due) < urgency && is_helped { running.cores_max } else { 1 }
        });
        self.machine.cores.saturating_sub(taken.sum())
    }
}
