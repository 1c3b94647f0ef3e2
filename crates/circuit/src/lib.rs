//! Plonk circuits cut into slices: what a circuit is, how to write one, and how to check one.
//!
//! A [`Circuit`] gives each slice's [`Layout`], cuts a batch into one input for each slice, and turns an input into
//! that slice's [`Witness`]. All three are deterministic, so any machine gets the same bytes, and none needs more than
//! one slice in memory.
//!
//! To write one, make a [`Program`] with a [`Builder`]. Then either repeat it in a [`Chain`], which passes a state from
//! step to step and from slice to slice, or [`connect`] the slices yourself, with copies between any variables.
//! A step may also have public [`BatchValues`], which belong to one batch and do not pass to the next.
//! A circuit with several [`Sizes`] proves a part-full batch with only its first slices.
//! [`batch`] has a ready-made batch format, and [`check()`] names the constraint that a batch breaks.
//!
//! This crate knows nothing of curves, commitments or networks: only a prime field of at most 256 bits.
//!
//! # Example
//!
//! Cut a batch into one input for each slice, and check it. [`Builder`] has an example of writing gates.
//!
//! ```
//! use tutti_circuit::random::{Params, Random};
//! use tutti_circuit::{Circuit, check};
//!
//! let circuit = Random::<ark_bn254::Fr>::new(Params { rows_log2: 6, slices: 4, plain: false })?;
//! let split = circuit.split(&circuit.generate(1))?;
//! assert_eq!(split.inputs.len(), 4);
//! check(&circuit, &split)?;
//!
//! let broken = circuit.split(&circuit.generate_with_broken_copy(1, 2))?;
//! assert!(check(&circuit, &broken).is_err());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod at_size;
pub mod batch;
mod batch_values;
mod builder;
mod chain;
mod check;
mod circuit;
mod digest;
mod error;
mod footprint;
mod gate;
mod layout;
mod panics;
mod permutation;
mod program;
pub mod random;
mod recent;
mod recipe;
mod rewire;
mod shape;
mod sizes;
mod splitter;
mod steps;
mod template;

pub use at_size::AtSize;
pub use batch_values::{Accumulator, BatchValues};
pub use builder::Builder;
pub use chain::Chain;
pub use check::{check, check_slice, dry_run};
pub use circuit::{AtTheEnd, Circuit, Example, MACHINE_TROUBLE_EXIT_CODE, PLAIN_SLICE_COST};
pub use digest::digest;
pub use error::{BatchError, NoWitness, Refusal, Unavailable};
pub use footprint::{Footprint, RareSlices};
pub use gate::{Gate, fifth_power, scaled};
pub use layout::{Ends, Layout, Link, Port, connect};
pub use panics::catch_panic;
pub use permutation::check_links;
pub use program::{Program, RowSolver, Unsatisfied};
pub use recent::RecentTemplates;
pub use recipe::{AssetHash, AssetSource, Assets, COMMON_ASSET, Recipe, is_node_asset, slice_asset};
pub use shape::{Shape, ShapeError};
pub use sizes::{SIZES_MAX, Size, SizedLayouts, Sizes};
pub use splitter::{Split, Splitter, split_in_pieces};
pub use steps::{Ports, Step, Steps};
pub use template::{Broken, Cell, Row, Template, UNUSED, Variable, Witness};
pub use tutti_protocol::SliceId;
