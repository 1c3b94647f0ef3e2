//! Who computes what, and when: the pure cores of the leader and of the worker.
//!
//! The [`Scheduler`] places keys, runs each batch's rounds, moves work from late workers to early ones, traces wrong
//! replies and decides what is admitted. Each worker's [`Agenda`] turns its orders into tasks to run, and sends reports
//! back. Both take events and the time, and give actions, always in the same order, so the daemons and the simulator
//! take the same steps. docs/scheduling.md explains the design, and docs/glossary.md its words.
//!
//! Invariants:
//! - A reply is a pure function of its tag, so the first to arrive wins and a late one is harmless.
//! - Each missing reply is asked of at most one worker at a time.
//! - Only the combiner makes a proof. Only the coordinator's own check, or a rejection, fails a batch.
//! - Outcomes are published in id order, one at a time.
//! - A worker sends a bounded number of reports for a proof, however long it takes.
//! - Nothing here is saved: a new leader learns the placement and the kept replies from the workers.
//!
//! This crate knows nothing of sockets, clocks, disks or curves. It knows the proof system only as a table of tasks.
//!
//! # Example
//!
//! A scheduler with no workers keeps a saved batch waiting, and asks only for it to be read from the ledger.
//!
//! ```
//! use std::time::Duration;
//! use tutti_protocol::{JobId, Task, TaskSet, TaskTable};
//! use tutti_scheduler::{Action, Config, Event, Scheduler};
//!
//! let needs = TaskSet::NONE;
//! let task = Task { name: "commit", round: 0, challenges: 0, needs, needs_key: true, cost: 1.0, reply_bytes: 64 };
//! let config = Config::new(TaskTable::new(vec!["only"], vec![task]), 8, 2); // 8 slices, on 2 workers.
//! let mut scheduler = Scheduler::new(config, 0, Duration::ZERO);
//!
//! let mut actions = Vec::new();
//! scheduler.handle(Duration::ZERO, Event::Saved { job: JobId(7), id: 1 }, &mut actions);
//! scheduler.handle(scheduler.next_tick(), Event::Tick, &mut actions);
//! assert!(matches!(actions[..], [Action::Load { id: 1, .. }]));
//! ```

mod agenda;
mod assignments;
mod balancing;
mod blame;
mod config;
mod costs;
mod event;
mod placement;
mod queue;
mod refusal;
mod rounds;
mod scheduler;
mod tuning;
mod workers;

pub use agenda::{Agenda, KeyAction, Machine, TaskResult, Work};
pub use config::Config;
pub use event::{Action, Event, LinkId, Outcome};
pub use refusal::{Refused, Shortage};
pub use scheduler::Scheduler;
pub use tuning::Tuning;
// What the scheduler shows of itself goes out over the API as it is.
pub use tutti_api::{Cause, Note, ProvingStats as Stats, Snapshot, Summary, WorkerState};
