//! Which runs a worker holds in memory. Runs of different sets of keys differ in size, so each counts as a share of the
//! whole memory. A run pushes out one that a more urgent batch still needs only while that batch waits for its first challenge.

use super::Agenda;
use super::run::Run;

/// The whole memory, in units so small that a share of it can be rounded down.
const WHOLE: u64 = 1 << 40;

/// The share of the memory that one run of a set takes.
pub(super) type RunSize = u64;

/// How a run that is not in memory could get there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Room {
    /// It fits beside the runs that its own batch, and more urgent ones, still need.
    Free,
    /// It must push one of those out.
    ByEviction,
    /// The tasks that are running leave no room for it.
    None,
}

impl<S> Agenda<S> {
    /// The room for one more run of the batch at this place in the order.
    pub(super) fn room(&self, place: usize, size: RunSize) -> Room {
        let running: u64 = self.running.iter().map(|running| running.size).sum();
        let needed = self.runs.iter().filter(|run| run.is_between_tasks() && self.is_needed_by(run, place));
        let kept: u64 = needed.map(|run| self.size_of(run)).sum();
        if running + kept + size <= WHOLE {
            Room::Free
        } else if running + size <= WHOLE {
            Room::ByEviction
        } else {
            Room::None
        }
    }

    /// Evicts runs until one more run of this size fits: first those with nothing left to compute, then those of the
    /// least urgent batch. An evicted run keeps its replies.
    pub(super) fn make_room(&mut self, size: RunSize) {
        loop {
            let between_tasks = self.runs.iter().enumerate().filter(|(_, run)| run.is_between_tasks());
            let Some((victim, _)) = between_tasks.clone().max_by_key(|(_, run)| (!run.is_wanted(), self.place(run)))
            else {
                return;
            };
            let sizes = between_tasks.map(|(_, run)| self.size_of(run));
            let total: u64 = sizes.chain(self.running.iter().map(|running| running.size)).chain([size]).sum();
            if total <= WHOLE {
                return;
            }
            self.runs[victim].evict();
        }
    }

    pub(super) fn size_of(&self, run: &Run<S>) -> RunSize {
        WHOLE / self.open_sets[&run.set].runs_max.max(1) as u64
    }

    /// Whether the batch at `place`, or a more urgent one, still needs this run.
    fn is_needed_by(&self, run: &Run<S>, place: usize) -> bool {
        run.is_wanted() && self.place(run) <= place
    }
}
