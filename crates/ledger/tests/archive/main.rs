//! The archive, over a store and objects in memory that can be lost, rolled back, slowed, damaged or cut off at any step.

#[path = "../common/mod.rs"]
mod common;
mod each_call;
mod faults;
mod history;
mod last_copies;
mod late_backups;
mod limits;
mod losses;
mod lost_bodies;
mod lost_records;
mod names;
mod objects;
mod old_outcomes;
mod outages;
mod overlooked;
mod proving_again;
mod restores;
mod rig;
mod rot;
mod second_copies;
mod seeds;
mod stalls;
mod two_histories;
mod waits;
