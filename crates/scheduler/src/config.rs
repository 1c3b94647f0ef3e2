//! What the scheduler is told of the circuit and the cluster.

use std::sync::Arc;
use std::time::Duration;

use tutti_protocol::TaskTable;

use crate::Tuning;

/// The scheduler's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The work on each slice.
    pub tasks: Arc<TaskTable>,
    /// One entry for each slice that needs a worker: how long it takes, where 1 is an ordinary slice.
    pub slice_costs: Arc<[f32]>,
    /// How many workers the cluster has when all is well. More may join.
    pub workers_expected: u32,
    /// The fewest live workers with which new batches are admitted, however fast the workers are. With 0, only a full
    /// backlog refuses a batch.
    pub workers_min: u32,
    /// How often a batch is expected. With too few workers to keep this up, new batches are refused.
    pub cadence: Duration,
    /// With this many batches unpublished, new ones are refused.
    pub backlog_max: u32,
    /// The tuning constants. They affect how long a proof takes, and never its result.
    pub tuning: Tuning,
}

impl Config {
    /// The default settings for `slices` slices of equal cost, on a cluster of `workers`.
    pub fn new(tasks: TaskTable, slices: u32, workers: u32) -> Config {
        Config {
            tasks: Arc::new(tasks),
            slice_costs: vec![1.0; slices as usize].into(),
            workers_expected: workers,
            workers_min: 1,
            cadence: Duration::from_secs(90),
            backlog_max: 16,
            tuning: Tuning::default(),
        }
    }

    /// How many slices need a worker.
    pub fn slices(&self) -> u32 {
        self.slice_costs.len() as u32
    }

    /// The most keys that a worker is asked to hold for each of its cores, and so the most slices that it serves. It is
    /// four times an even share, so that a quarter of the expected workers can still hold every copy of every key.
    pub fn keys_per_core_max(&self) -> usize {
        4 * self.tuning.key_copies * self.slices().div_ceil(self.workers_expected) as usize
    }
}
