//! What a batch takes under one set of keys.

use std::sync::Arc;

use tutti_protocol::{TaskSet, TaskTable};

/// What the scheduler must know of a set of keys to prove with it. The coordinator learns it by opening the set.
#[derive(Clone, Debug)]
pub struct Workload {
    /// The work on each slice.
    pub tasks: Arc<TaskTable>,
    /// One entry for each slice that needs a worker: how long it takes, where 1 is an ordinary slice.
    pub slice_costs: Arc<[f32]>,
    /// For each of those slices, the tasks that have nothing to do in it. They are run all the same.
    pub empty_tasks: Arc<[TaskSet]>,
    /// How many of those slices each of the circuit's smaller sizes has, the smallest first.
    pub smaller_sizes: Arc<[u32]>,
    /// The size of one slice's key on a worker's disk.
    pub key_bytes: u64,
    /// The size of a task of cost 1, as the points of a BN254 MSM that would take as long. It gives a first guess at
    /// the time of a batch, until one has been measured.
    pub msm_points: f32,
}

impl Workload {
    /// `slices` slices of equal cost, each of 2^18 rows on BN254.
    pub fn even(tasks: TaskTable, slices: u32) -> Workload {
        let slice_costs = vec![1.0; slices as usize].into();
        let empty_tasks = vec![TaskSet::NONE; slices as usize].into();
        Workload {
            tasks: Arc::new(tasks),
            slice_costs,
            empty_tasks,
            smaller_sizes: [].into(),
            key_bytes: 64 << 18,
            msm_points: (1 << 18) as f32,
        }
    }

    /// How many slices need a worker.
    pub fn slices(&self) -> u32 {
        self.slice_costs.len() as u32
    }
}
