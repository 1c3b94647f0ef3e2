//! The forecast of one worker's part in a round, and how a move would change it. Times are in seconds from now.

use std::cell::OnceCell;
use std::sync::Arc;

use tutti_protocol::{RunId, SliceId, TaskId, TaskSet};

use super::View;
use crate::assignments::Run;
use crate::costs::Costs;

/// Whether a worker can be given tasks, from the best case to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Availability {
    Available,
    /// It keeps what it has of a batch that can end soon, and is given only what nobody else can take.
    Draining,
    /// Its zone is slow. It keeps, and is given, only what nobody else can take.
    Far,
    /// It answers, but has passed the hard limit. Its tasks go to others, and it is given only what nobody else can take.
    Hung,
    /// It is gone or silent, so its tasks go to others.
    Unavailable,
}

impl Availability {
    /// Whether the worker is expected to finish the tasks that it has.
    pub fn is_working(self) -> bool {
        self <= Availability::Far
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Forecast {
    pub availability: Availability,
    pub host: Arc<str>,
    pub cores: u32,
    /// How often its replies to this batch have been in doubt.
    pub doubts: u32,
    /// The seconds that the worker takes for a cost of 1, using all its cores.
    pub seconds_per_cost: f32,
    /// It takes no more of the round's work while the round waits for this many of its runs.
    pub due_runs_max: usize,
    /// The time until the worker can start on these runs: the rest of its running task, and of its work for earlier
    /// batches.
    pub busy_for: f32,
    /// How many slices fit in its memory.
    pub runs_max: usize,
    /// Its runs of this batch, by slice. Here the task that is running counts as done, since its time is in `busy_for`.
    pub runs: Vec<Run>,
    pub totals: Totals,
}

/// Sums over a worker's runs. They are kept up to date, so that a move costs the same however many runs it has.
#[derive(Clone, Debug, Default)]
pub(crate) struct Totals {
    /// How many runs are wanted for anything, for this round, and for later ones.
    wanted: usize,
    due: usize,
    later: usize,
    /// The cost of all that it must still do for the round.
    due_cost: f32,
    /// The same for all rounds. Few plans need it.
    whole_cost: OnceCell<f32>,
}

impl Totals {
    /// Adds a run if `sign` is 1, and takes it out if that is -1.
    fn count(&mut self, sign: isize, run: &Run, costs: &Costs, due: TaskSet) {
        let count = |runs: usize, tasks: TaskSet| runs.strict_add_signed(sign * isize::from(!tasks.is_empty()));
        self.wanted = count(self.wanted, run.wanted);
        self.due = count(self.due, run.wanted & due);
        self.later = count(self.later, run.wanted - due);
        if !(run.wanted & due).is_empty() {
            let sum = self.due_cost + sign as f32 * run.cost(run.wanted & due, costs);
            self.due_cost = if self.due == 0 { 0.0 } else { sum };
        }
        if let Some(whole_cost) = self.whole_cost.get_mut() {
            *whole_cost += sign as f32 * run.cost(run.wanted, costs);
        }
    }
}

impl Run {
    /// The sets of tasks that could be handed over: for each task that is due, that task and all the wanted ones after
    /// it.
    pub fn cuts(&self, due: TaskSet) -> impl Iterator<Item = TaskSet> {
        let (wanted, later) = (self.wanted, self.wanted - due);
        let from = move |cut: TaskId| later | wanted.iter().filter(|&task| task >= cut).collect::<TaskSet>();
        (wanted & due).iter().map(from)
    }

    fn cost(&self, tasks: TaskSet, costs: &Costs) -> f32 {
        costs.remaining(self.id.slice, tasks, self.done)
    }
}

impl Forecast {
    /// Sorts the runs, and works out their totals. Call it once, before any other method.
    pub fn add_up(&mut self, costs: &Costs, due: TaskSet) {
        self.runs.sort_unstable_by_key(|run| run.id.slice);
        self.runs.iter().for_each(|run| self.totals.count(1, run, costs, due));
    }

    /// Whether the round is waiting for it.
    pub fn is_awaited(&self) -> bool {
        self.totals.due > 0
    }

    pub fn runs_wanted(&self) -> usize {
        self.totals.wanted
    }

    /// Whether it has work in later rounds.
    pub fn has_later_work(&self) -> bool {
        self.totals.later > 0
    }

    /// When the round will stop waiting for this worker.
    pub fn end(&self) -> f32 {
        if self.is_awaited() { self.free_in() } else { 0.0 }
    }

    /// When it would end its part in all the rounds, if it never had to wait and had `extra_cost` more to do.
    pub fn end_of_proof(&self, extra_cost: f32, view: &View) -> f32 {
        let cost =
            self.totals.whole_cost.get_or_init(|| self.runs.iter().map(|it| it.cost(it.wanted, view.costs)).sum());
        self.busy_for + (cost + extra_cost) * self.seconds_per_cost
    }

    /// When it could begin on one more slice.
    pub fn free_in(&self) -> f32 {
        self.busy_for + self.totals.due_cost * self.seconds_per_cost
    }

    pub fn done(&self, slice: SliceId) -> TaskSet {
        self.run(slice).map_or(TaskSet::NONE, |run| run.done)
    }

    pub fn can_take_more(&self) -> bool {
        self.totals.due < self.due_runs_max
    }

    pub fn was_relieved_of(&self, slice: SliceId) -> bool {
        self.run(slice).is_some_and(|run| run.was_relieved)
    }

    /// What these tasks would add to its work, in this round and in later ones.
    pub fn cost_of_taking(&self, slice: SliceId, tasks: TaskSet, view: &View) -> f32 {
        let run = self.run(slice);
        let wanted = run.map_or(TaskSet::NONE, |run| run.wanted);
        // Where a slice does not fit in memory, one is dropped to make room, and all but its replies are built again.
        let rebuilding = if wanted.is_empty() && self.is_full() {
            let table = &view.costs.workload.tasks;
            view.costs.of(slice, table.with_needs(table.replies()) - table.replies())
        } else {
            0.0
        };
        self.added_cost(slice, wanted, tasks, view) + rebuilding
    }

    pub fn end_after_taking(&self, slice: SliceId, tasks: TaskSet, view: &View) -> f32 {
        let wanted = self.run(slice).map_or(TaskSet::NONE, |run| run.wanted);
        // A slice's input and key are read by one core, while the others wait.
        let waiting_cores = if self.done(slice).is_empty() { self.cores - 1 } else { 0 };
        let waiting = view.tuning.recruiting_tasks * waiting_cores as f32;
        let cost = self.added_cost(slice, wanted & view.due, tasks & view.due, view);
        self.free_in() + (waiting + cost) * self.seconds_per_cost
    }

    /// What it would be spared by handing these tasks over, in this round and in later ones.
    pub fn saving_of_giving(&self, run: &Run, tasks: TaskSet, view: &View) -> f32 {
        run.cost(run.wanted, view.costs) - run.cost(run.wanted - tasks, view.costs)
    }

    pub fn end_after_giving(&self, run: &Run, tasks: TaskSet, view: &View) -> f32 {
        let (before, after) = (run.wanted & view.due, (run.wanted - tasks) & view.due);
        if after.is_empty() && self.totals.due == usize::from(!before.is_empty()) {
            return 0.0;
        }
        self.end() - (run.cost(before, view.costs) - run.cost(after, view.costs)) * self.seconds_per_cost
    }

    pub fn give(&mut self, slice: SliceId, tasks: TaskSet, costs: &Costs, due: TaskSet) {
        if let Ok(index) = self.position(slice) {
            self.set_wanted(index, self.runs[index].wanted - tasks, costs, due);
        }
    }

    pub fn take(&mut self, slice: SliceId, tasks: TaskSet, costs: &Costs, due: TaskSet, recruiting: f32) {
        let index = self.position(slice).unwrap_or_else(|index| {
            self.runs.insert(index, Run { id: RunId { slice, ..RunId::default() }, ..Run::default() });
            self.busy_for += recruiting * self.seconds_per_cost;
            index
        });
        self.set_wanted(index, self.runs[index].wanted | tasks, costs, due);
    }

    fn set_wanted(&mut self, index: usize, wanted: TaskSet, costs: &Costs, due: TaskSet) {
        let run = &mut self.runs[index];
        self.totals.count(-1, run, costs, due);
        run.wanted = wanted;
        self.totals.count(1, run, costs, due);
    }

    /// The cost of `more` tasks, on top of those that are `wanted` already.
    fn added_cost(&self, slice: SliceId, wanted: TaskSet, more: TaskSet, view: &View) -> f32 {
        match self.run(slice) {
            Some(run) => run.cost(wanted | more, view.costs) - run.cost(wanted, view.costs),
            None => view.tuning.recruiting_tasks + view.costs.remaining(slice, more, TaskSet::NONE),
        }
    }

    pub fn is_full(&self) -> bool {
        self.totals.wanted >= self.runs_max
    }

    pub fn run(&self, slice: SliceId) -> Option<&Run> {
        Some(&self.runs[self.position(slice).ok()?])
    }

    fn position(&self, slice: SliceId) -> Result<usize, usize> {
        self.runs.binary_search_by_key(&slice, |run| run.id.slice)
    }
}
