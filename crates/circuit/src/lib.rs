//! Plonk circuits cut into slices: what a circuit is, how to write one, and how to check one.
//!
//! A [`Circuit`] gives each slice's [`Layout`], cuts a batch into one input for each slice, and turns an input into
//! that slice's [`Witness`]. All three are deterministic, so any machine gets the same bytes, and none needs more than
//! one slice in memory.
//!
//! This crate knows nothing of curves, commitments or networks: only a prime field.

mod check;
mod circuit;
mod gate;
mod layout;
mod template;

pub use check::{Broken, check};
pub use circuit::{BatchError, Circuit, Recipe, Refusal, Shape, ShapeError, Split, Witness};
pub use gate::{Gate, fifth_power};
pub use layout::{Layout, Link, Port, connect};
pub use template::{Cell, Row, Template, UNUSED, Variable};
pub use tutti_work::SliceId;
