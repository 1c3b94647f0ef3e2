//! What each task costs. The prover's figures are the first guess, and reports correct them.

use std::sync::Arc;

use tutti_protocol::{SliceId, TaskId, TaskSet, TaskTable};

use crate::Config;

/// A report counts as at most this many times slower or faster than its forecast. A task that was paused says little
/// about its worker's speed.
pub(crate) const TIME_RATIO_MAX: f32 = 4.0;

/// A task's time on a worker is its cost here, times that worker's pace.
#[derive(Clone, Debug)]
pub(crate) struct Costs {
    pub table: Arc<TaskTable>,
    by_task: Vec<f32>,
    by_slice: Arc<[f32]>,
}

impl Costs {
    pub fn new(config: &Config) -> Costs {
        let by_task = config.tasks.tasks().iter().map(|task| task.cost).collect();
        Costs { table: config.tasks.clone(), by_task, by_slice: config.slice_costs.clone() }
    }

    /// The cost of just these tasks.
    pub fn of(&self, slice: SliceId, tasks: TaskSet) -> f32 {
        self.of_ordinary_slice(tasks) * self.by_slice[slice as usize]
    }

    /// The cost of the `wanted` tasks and of all that they need, leaving out those that the worker has `done`.
    pub fn remaining(&self, slice: SliceId, wanted: TaskSet, done: TaskSet) -> f32 {
        self.of(slice, self.table.with_needs(wanted) - done)
    }

    /// The cost of all the work on an ordinary slice.
    pub fn whole_slice(&self) -> f32 {
        self.of_ordinary_slice(self.table.with_needs(self.table.replies()))
    }

    /// The cost of all the work on a batch.
    pub fn whole_batch(&self) -> f32 {
        self.whole_slice() * self.by_slice.iter().sum::<f32>()
    }

    /// Corrects a task's cost, given that it took `time_ratio` times as long as was forecast.
    pub fn learn(&mut self, task: TaskId, time_ratio: f32, rate: f32) {
        self.by_task[task.index()] *= time_ratio.clamp(1.0 / TIME_RATIO_MAX, TIME_RATIO_MAX).powf(rate);
    }

    /// Scales the learned costs so that their sum is again the sum of the prover's figures, and returns the factor that
    /// every pace must now be multiplied by. Reports show only the product of a cost and a pace, so without this the
    /// costs could rise for ever while the paces fell.
    pub fn normalise(&mut self) -> f32 {
        let nominal: f32 = self.table.tasks().iter().map(|task| task.cost).sum();
        let drift = self.by_task.iter().sum::<f32>() / nominal;
        self.by_task.iter_mut().for_each(|cost| *cost /= drift);
        drift
    }

    fn of_ordinary_slice(&self, tasks: TaskSet) -> f32 {
        tasks.iter().map(|task| self.by_task[task.index()]).sum()
    }
}
