//! Who computes what, and when: the pure cores of the leader and of the worker.
//!
//! The [`Scheduler`] owns every queue's batches, from their admission to their publication. It places keys, runs each
//! batch's rounds, moves work from late workers to early ones and traces wrong replies. Each worker's [`Agenda`] turns
//! its orders into tasks to run, and sends reports back. Both take events and the time, and give actions, always in the
//! same order, so the daemons and the simulator take the same steps. docs/internals/scheduling.md explains the design, and
//! docs/concepts/glossary.md its words.
//!
//! Invariants:
//! - A reply is a pure function of its tag, so the first to arrive wins and a late one is harmless.
//! - Each missing reply is asked of at most one worker at a time.
//! - Only the combiner makes a proof. Only the coordinator's own check, the chain or a cancel fails a batch.
//! - Each queue's outcomes are published in id order, one at a time.
//! - A worker sends a bounded number of reports for a proof, however long it takes.
//! - Nothing here is saved but a hint of the load: a new leader learns the placement and the kept replies from the workers.
//!
//! This crate knows nothing of sockets, clocks, disks or curves. It knows the proof system only as a table of tasks, and
//! the ledger only by its records.
//!
//! # Example
//!
//! A scheduler tells each worker that joins which sets of keys are in service. With no queue yet, there are none.
//!
//! ```
//! use std::time::Duration;
//! use tutti_protocol::{Hello, Order};
//! use tutti_scheduler::{Action, Config, Event, LinkId, Scheduler};
//!
//! let mut scheduler = Scheduler::new(Config::new(2), Duration::ZERO); // Two workers are expected.
//! let hello = Hello { name: "ada".into(), ..Hello::default() };
//!
//! let mut actions = Vec::new();
//! scheduler.handle(Duration::ZERO, Event::Joined { link: LinkId(1), hello }, &mut actions);
//! assert!(matches!(&actions[..], [Action::Send(LinkId(1), Order::KeySets(sets))] if sets.is_empty()));
//! ```

mod agenda;
mod assignments;
mod balancing;
mod config;
mod costs;
mod damper;
mod event;
pub mod fate;
mod forwarding;
mod holding;
mod key_sets;
mod leftovers;
mod next_task;
mod placement;
mod queue;
mod recent_sizes;
mod refusal;
mod rounds;
mod scheduler;
mod tuning;
mod workers;
mod workload;

pub use agenda::{Agenda, KeyAction, Machine, TaskResult, Work};
pub use config::{Config, Settings};
pub use event::{Action, Event, Failure, LinkId, Outcome, Publication};
pub use forwarding::Forwarded;
pub use queue::why_chain_is_broken;
pub use refusal::{Refusal, Refused, Shortage};
pub use scheduler::{EARLIER_IDS_WAIT_MAX, Scheduler, Survey};
pub use tuning::Tuning;
pub use workload::Workload;
// What the scheduler shows of itself goes out over the API as it is.
pub use tutti_api::{Cause, Note, Snapshot, Stats, Summary, WorkerState};
