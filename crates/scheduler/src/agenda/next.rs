//! Which task a worker starts next. The leader predicts by the same rules.

use std::cell::LazyCell;

use tutti_protocol::JobId;

use super::Agenda;
use super::memory::Room;
use super::run::Run;
use crate::next_task::NextTask;

impl<S> Agenda<S> {
    /// The task to start now, with its run's index and its share of the cores.
    pub(super) fn next_start(&self) -> Option<(usize, NextTask, u32)> {
        let runnable = self.has_free_core().then(|| self.runnable())?;
        let &(index, next) = runnable.first()?;
        let cores = self.cores_left_for((self.place(&self.runs[index]), !next.is_due));
        let even_share = self.machine.cores / (self.running.len() + runnable.len()) as u32;
        (cores > 0).then(|| (index, next, even_share.clamp(1, cores)))
    }

    /// The tasks that could start now for the most urgent batch that has any, each with its run's index. Those that a
    /// round is waiting for come first, then those that need evict no other run.
    pub(super) fn runnable(&self) -> Vec<(usize, NextTask)> {
        let mut is_most_urgent = true;
        for (place, &job) in self.batches.iter().enumerate() {
            let wanted = self.runs.iter().enumerate().filter(|(_, run)| run.id.job == job && run.is_wanted());
            let Some((_, first)) = wanted.clone().next() else { continue };
            let room = self.room(place, self.size_of(first));
            let spare_room = LazyCell::new(|| self.room(usize::MAX, self.size_of(first)));
            let mut runnable = Vec::new();
            for (index, run) in wanted.clone().filter(|(_, run)| self.is_on_disk(run.key)) {
                let Some(next) = run.next_task() else { continue };
                // A run that has given way while its batch waits must not push out the one that it gave way to.
                let has_given_way = run.was_built && run.is_early() && !next.is_due;
                let room = match run.is_in_memory() {
                    true => Room::Free,
                    false if has_given_way => *spare_room,
                    false => room,
                };
                // A run pushes out another that is still needed only if the most urgent round is waiting for it.
                if room == Room::Free || (room == Room::ByEviction && next.is_due && is_most_urgent) {
                    runnable.push((room, index, next));
                }
            }
            if !runnable.is_empty() || (self.expected == Some(job) && !self.is_crowded(place)) {
                runnable.sort_unstable_by_key(|&(room, index, next)| {
                    (!next.is_due, room, next.rank(self.is_crowded(place)), index)
                });
                return runnable.into_iter().map(|(_, index, next)| (index, next)).collect();
            }
            // A batch that waits for its first challenge may be an open upload, and nobody can say when that will be sealed.
            is_most_urgent &=
                wanted.clone().all(|(_, run)| run.is_early()) && self.running.iter().all(|it| it.job != job);
        }
        Vec::new()
    }

    /// The place of a run's batch in the order.
    pub(super) fn place(&self, run: &Run<S>) -> usize {
        self.place_of(run.id.job)
    }

    pub(super) fn place_of(&self, job: JobId) -> usize {
        self.batches.iter().position(|&other| other == job).unwrap_or(usize::MAX)
    }
}
