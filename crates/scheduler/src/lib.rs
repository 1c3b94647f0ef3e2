//! Who computes what, and when: the pure cores of the leader and of the worker.
//!
//! The [`Scheduler`] places keys, runs each batch's rounds, finds stand-ins for lost and late workers, traces wrong
//! replies and decides what is admitted. Each worker's [`Agenda`] turns its [`Order`]s into one piece of work at a
//! time, and sends [`Report`]s back. Both take events and the time, and give actions, always in the same order, so
//! the daemons and the simulator take the same steps.
//!
//! Invariants:
//! - A piece is a pure function of its [`Tag`], so the first to arrive wins and a late one is harmless.
//! - Only the combiner's `Proven` makes a proof, and only the coordinator's own check fails a batch.
//! - Outcomes are published in id order, one at a time.
//! - A worker sends a bounded number of reports for a proof, however long it takes.
//! - Nothing here is saved: a new leader learns the placement and the kept replies from the workers.
//!
//! This crate knows nothing of sockets, clocks, disks or curves.

mod agenda;
mod cluster;
mod config;
pub mod cost;
mod event;
mod message;
mod proof;
mod scheduler;
mod view;

pub use agenda::{Agenda, Chore, Finish, KeyChore, Task};
pub use config::{Config, Tactics};
pub use event::{Action, Cause, Event, LinkId, Note, Outcome, Stats};
pub use message::{Assignment, Claim, Hello, JobId, Order, Progress, Report, RunId, Tag, Usage};
pub use scheduler::Scheduler;
pub use view::{BatchView, Refused, Shortage, SliceView, Snapshot, Summary, WorkerState, WorkerView};
