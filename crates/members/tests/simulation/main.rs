//! The real member and client, with seeded faults, in one thread, on tokio's paused clock.

mod disk;
mod faults;
mod mounts;
mod oracle;
mod races;
mod storm;
mod upkeep;
mod world;
