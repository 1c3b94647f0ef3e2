//! Splits a compiled circom circuit over slices, as it is. docs/building/circom.md is the guide.
//!
//! ```text
//! setup    X.r1cs ─sort─▶ runs of constraints ─lower─▶ rows ─cut─▶ slices, tied by copies    Lowered
//! pack     X.wtns ─check every constraint, and pick out each slice's hints─▶ batch           Circom::pack_witness
//! worker   a slice's hints ─solve its rows─▶ its witness                                     Circom, as a Circuit
//! ```
//!
//! A *hint* is a value that a slice's rows do not determine, so that the batch must carry it. Setup stores all that
//! the others need with the keys, as assets, so nobody lowers twice or holds the whole circuit:
//!
//! | Asset | Holds | Read by |
//! |---|---|---|
//! | `slice-N` | rows, gates, links, and the plan that solves them | that slice's workers; a coordinator that checks it |
//! | `hints-N` | which wires that slice's hints come from | `pack` |
//! | `constraints-N`, `names-N` | a run of the R1CS; signals' names | `pack`, to check a witness and explain its fault |
//! | `step.wasm` or `circuit.wasm` | the witness calculator | `pack` |
//! | `signals` | the names of a step's inputs | `pack` |
//! | `common` | a step's wasm, constraints and names, and the plan that solves it | every worker and coordinator |
//! | `vetted-2` | nothing: its name says which checks setup made | nobody |
//!
//! A step circuit is the same with one small R1CS repeated: see [`Steps`]. If the steps' states are given, a batch holds
//! the steps' inputs, and each worker works its own hints out: see [`InCluster`].
//!
//! Only the `.r1cs` decides what can be proven. This crate knows nothing of curves, proving or networks.
//!
//! # Example
//!
//! A circuit that multiplies two private numbers, and a witness for 6 and 7.
//!
//! ```
//! use std::path::Path;
//! use ark_bn254::Fr;
//! use tutti_circom::{Circom, Files, Lowered};
//! use tutti_circuit::{Circuit, check};
//!
//! let lowered = Lowered::<Fr>::new(&Files::find(Path::new("tests/multiply/multiply.r1cs")), None)?;
//! let recipe = lowered.cut(8, None)?; // Into slices of 2^8 rows.
//!
//! let circuit = Circom::<Fr>::new(&recipe)?;
//! let split = circuit.split(&circuit.pack_witness(Path::new("tests/multiply/multiply.wtns"))?)?;
//! assert_eq!(split.public_inputs, [Fr::from(42)]);
//! check(&circuit, &split)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod audit;
mod bn254_gadgets;
mod calculator;
mod circuit;
mod encoding;
mod error;
mod explain;
mod files;
mod hints;
mod lower;
mod run;
mod setup;
mod signals;
mod slice;
mod solver;
mod steps;
mod sum;
#[cfg(test)]
mod tiny;

pub use audit::excused_assets;
pub use calculator::Limits;
pub use circuit::{BatchStart, Circom, KIND, Params, RunBy, StepPacker};
pub use error::{PackError, SetupError, StepError};
pub use files::Files;
pub use setup::{Estimate, Lowered};
pub use slice::HintCounts;
pub use steps::{InCluster, STEP_ROWS_MAX, Steps};
pub use tutti_files::{Ending, Sink};
