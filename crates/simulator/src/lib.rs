//! A whole cluster in one thread, on a virtual clock, with faults that replay from a seed.
//!
//! The scheduler, the workers' agendas and the ledger are the real ones. The prover, the combiner, the network, the machines,
//! the archive and the mirrors' disks are models. [`run`] plays a [`Scenario`], checks each promise as it goes, then heals
//! everything and demands that every batch gets its outcome.
//!
//! The same scenario always takes the same steps. It knows nothing of curves or sockets, and runs no code of the coordinator's
//! daemon. It makes no restore: the ledger's own tests simulate those.
//!
//! # Example
//!
//! Eight workers prove two batches, and one of them dies during the second.
//!
//! ```
//! use std::time::Duration;
//! use tutti_simulator::{Fault, Machines, Scenario, Target, When, run};
//!
//! let mut scenario = Scenario::calm(1, 32, 8, Machines::FINE, 2);
//! let down = Duration::from_secs(60);
//! let kill = Fault::Kill { target: Target::Worker(3), down, loses_disk: true, is_quiet: false };
//! scenario.faults.push((When { batch: 1, after: Duration::from_secs(1) }, kill));
//!
//! let record = run(&scenario)?; // An error would name the promise that was broken.
//! assert!(record.batches[1].wait < down);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod chaos;
pub mod churn;
mod disasters;
mod disk;
pub mod loads;
mod model;
mod paths;
mod referee;
mod rollups;
mod scenario;
pub mod slots;
mod statement;
mod streams;
pub mod studies;
pub mod target;
mod world;
mod zones;

pub use model::{slice_cost, tasks};
pub use referee::{BatchRecord, CoreTime, QueueRecord, Record, Tally, Violation, WorkerRecord};
pub use scenario::{
    Archiving, Batch, Defect, Departure, Disaster, Downloads, Fault, Filling, Flaw, Interruption, Keys, Kind,
    LeaderCosts, Lie, Machines, Network, Operation, Outage, Queue, Scaling, Scenario, SlowPath, Target, When,
};

/// Plays a scenario to its end, or to the first broken promise.
pub fn run(scenario: &Scenario) -> Result<Record, Violation> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime with no I/O needs nothing from the system").block_on(world::World::play(scenario))
}
