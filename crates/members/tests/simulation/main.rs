//! The real member and client, with seeded faults, in one thread, on tokio's paused clock.

mod costs;
mod disk;
mod faults;
mod mounts;
mod oracle;
mod power;
mod races;
mod shelf;
mod storm;
mod upkeep;
mod world;
