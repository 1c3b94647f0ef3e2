//! The forecast of one worker's part in a round, and how a move would change it. Times are in seconds from now.

use std::sync::Arc;

use tutti_protocol::{SliceId, TaskId, TaskSet};

use super::View;
use crate::costs::Costs;

/// Whether a worker can be given tasks, from the best case to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Availability {
    Available,
    /// It keeps what it has, and is given only what nobody else can take.
    Draining,
    /// It is gone, silent or hung, so its tasks go to others.
    Unavailable,
}

/// A worker's part in one slice.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub slice: SliceId,
    pub wanted: TaskSet,
    /// This includes the task that is running, whose time is in [`Forecast::busy_for`].
    pub done: TaskSet,
    /// Whether tasks were taken from the worker in this round while its own task was overdue.
    pub was_relieved: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Forecast {
    pub availability: Availability,
    pub host: Arc<str>,
    /// How often its replies to this batch have been in doubt.
    pub doubts: u32,
    /// The seconds that the worker takes for a cost of 1, using all its cores.
    pub seconds_per_cost: f32,
    /// The time until the worker can start on these shares: the rest of its running task, and of its work for earlier
    /// batches.
    pub busy_for: f32,
    /// How many slices fit in its memory.
    pub runs_max: usize,
    pub shares: Vec<Share>,
    /// The cost of all that it must still do for the round, if the round is waiting for it.
    pub due_cost: Option<f32>,
}

impl Share {
    /// The sets of tasks that could be handed over: for each task that is due, that task and all the wanted ones after
    /// it.
    pub fn cuts(&self, due: TaskSet) -> impl Iterator<Item = TaskSet> {
        let (wanted, later) = (self.wanted, self.wanted - due);
        let from = move |cut: TaskId| later | wanted.iter().filter(|&task| task >= cut).collect::<TaskSet>();
        (wanted & due).iter().map(from)
    }

    fn cost(&self, tasks: TaskSet, costs: &Costs) -> f32 {
        costs.remaining(self.slice, tasks, self.done)
    }
}

impl Forecast {
    /// Works out [`Forecast::due_cost`] from the shares.
    pub fn update_due_cost(&mut self, costs: &Costs, due: TaskSet) {
        let owing = self.shares.iter().filter(|share| !(share.wanted & due).is_empty());
        self.due_cost = owing.map(|share| share.cost(share.wanted & due, costs)).reduce(|sum, cost| sum + cost);
    }

    /// When the round will stop waiting for this worker.
    pub fn end(&self) -> f32 {
        if self.due_cost.is_some() { self.free_in() } else { 0.0 }
    }

    /// When it would end its part in all the rounds, if it never had to wait and had `extra_cost` more to do.
    pub fn end_of_proof(&self, extra_cost: f32, view: &View) -> f32 {
        let cost: f32 = self.shares.iter().map(|share| share.cost(share.wanted, view.costs)).sum();
        self.busy_for + (cost + extra_cost) * self.seconds_per_cost
    }

    /// When it could begin on one more slice.
    pub fn free_in(&self) -> f32 {
        self.busy_for + self.due_cost.unwrap_or(0.0) * self.seconds_per_cost
    }

    pub fn done(&self, slice: SliceId) -> TaskSet {
        self.share(slice).map_or(TaskSet::NONE, |share| share.done)
    }

    pub fn was_relieved_of(&self, slice: SliceId) -> bool {
        self.share(slice).is_some_and(|share| share.was_relieved)
    }

    /// What these tasks would add to its work, in this round and in later ones.
    pub fn cost_of_taking(&self, slice: SliceId, tasks: TaskSet, view: &View) -> f32 {
        let share = self.share(slice);
        let wanted = share.map_or(TaskSet::NONE, |share| share.wanted);
        // Where a slice does not fit in memory, one is dropped to make room, and all but its replies are built again.
        let rebuilding = if wanted.is_empty() && self.is_full() {
            let table = &view.costs.table;
            view.costs.of(slice, table.with_needs(table.replies()) - table.replies())
        } else {
            0.0
        };
        self.added_cost(slice, wanted, tasks, view) + rebuilding
    }

    pub fn end_after_taking(&self, slice: SliceId, tasks: TaskSet, view: &View) -> f32 {
        let wanted = self.share(slice).map_or(TaskSet::NONE, |share| share.wanted);
        self.free_in() + self.added_cost(slice, wanted & view.due, tasks & view.due, view) * self.seconds_per_cost
    }

    /// What it would be spared by handing these tasks over, in this round and in later ones.
    pub fn saving_of_giving(&self, share: &Share, tasks: TaskSet, view: &View) -> f32 {
        share.cost(share.wanted, view.costs) - share.cost(share.wanted - tasks, view.costs)
    }

    pub fn end_after_giving(&self, share: &Share, tasks: TaskSet, view: &View) -> f32 {
        let (before, after) = (share.wanted & view.due, (share.wanted - tasks) & view.due);
        let owes_other = |other: &Share| other.slice != share.slice && !(other.wanted & view.due).is_empty();
        if after.is_empty() && !self.shares.iter().any(owes_other) {
            return 0.0;
        }
        self.end() - (share.cost(before, view.costs) - share.cost(after, view.costs)) * self.seconds_per_cost
    }

    pub fn give(&mut self, slice: SliceId, tasks: TaskSet, costs: &Costs, due: TaskSet) {
        self.shares.iter_mut().filter(|share| share.slice == slice).for_each(|share| share.wanted -= tasks);
        self.update_due_cost(costs, due);
    }

    pub fn take(&mut self, slice: SliceId, tasks: TaskSet, costs: &Costs, due: TaskSet, recruiting: f32) {
        match self.shares.iter_mut().find(|share| share.slice == slice) {
            Some(share) => share.wanted |= tasks,
            None => {
                self.shares.push(Share { slice, wanted: tasks, done: TaskSet::NONE, was_relieved: false });
                self.busy_for += recruiting * self.seconds_per_cost;
            }
        }
        self.update_due_cost(costs, due);
    }

    /// The cost of `more` tasks, on top of those that are `wanted` already.
    fn added_cost(&self, slice: SliceId, wanted: TaskSet, more: TaskSet, view: &View) -> f32 {
        match self.share(slice) {
            Some(share) => share.cost(wanted | more, view.costs) - share.cost(wanted, view.costs),
            None => view.tuning.recruiting_tasks + view.costs.remaining(slice, more, TaskSet::NONE),
        }
    }

    fn is_full(&self) -> bool {
        self.shares.iter().filter(|share| !share.wanted.is_empty()).count() >= self.runs_max
    }

    fn share(&self, slice: SliceId) -> Option<&Share> {
        self.shares.iter().find(|share| share.slice == slice)
    }
}
