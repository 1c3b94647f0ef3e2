//! The prover against the spec's vectors, against faults, and on circuits that the vectors do not cover.

mod cluster;
mod faults;
mod hiding;
mod pinned;
mod runs;
mod tasks;
mod vectors;
