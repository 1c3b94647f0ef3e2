//! Short ways to write a scenario.

use std::time::Duration;

use tutti_simulator::{Fault, Record, Scenario, Target, When};

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// A worker dies, and is back with its disk after `down` seconds.
pub fn kill(worker: u32, down: f64) -> Fault {
    Fault::Kill { target: Target::Worker(worker), down: seconds(down), loses_disk: false, is_quiet: false }
}

pub fn hang(worker: u32, length: f64) -> Fault {
    Fault::Hang { target: Target::Worker(worker), length: seconds(length) }
}

pub fn slow(worker: u32, factor: f64, length: f64) -> Fault {
    Fault::Slow { target: Target::Worker(worker), factor, length: seconds(length) }
}

/// The scenario with more faults, which strike `after` seconds into a batch. It has no fixed floor on its workers.
pub fn with(mut scenario: Scenario, batch: usize, after: f64, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    scenario.config.workers_min = 1;
    scenario.faults.extend(faults.into_iter().map(|fault| (When { batch, after: seconds(after) }, fault)));
    scenario
}

/// In seconds.
pub fn wait(record: &Record, batch: usize) -> f64 {
    record.batches[batch].wait.as_secs_f64()
}
