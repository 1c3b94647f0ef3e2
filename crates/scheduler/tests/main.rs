//! The tests are one program, since each program compiles the crate's generic and async code again.

mod admission;
mod agenda;
mod chain;
mod checks;
mod churn;
mod common;
mod crashers;
mod disputes;
mod draining;
mod flapping;
mod hostile;
mod keys;
mod liars;
mod probes;
mod restarts;
mod startup;
mod status;
mod tags;
mod ticks;
