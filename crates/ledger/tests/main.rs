//! The tests are one program, since each program compiles the crate's generic and async code again.

mod backups;
mod both_ways;
mod common;
mod conditions;
mod damage;
mod divergence;
mod elections;
mod formats;
mod holders;
mod names;
mod neighbours;
mod obstacles;
mod pauses;
mod pruning;
mod queues;
mod replaced_stores;
mod rivals;
mod rollback;
mod room;
mod saving;
mod terms;
