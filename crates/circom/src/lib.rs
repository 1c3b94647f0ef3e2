//! Runs a compiled circom step circuit as a Tutti circuit. docs/circom.md is the guide.
//!
//! A step maps `step_in` to `step_out`. Its R1CS is lowered to rows once, each slice repeats those rows, and copy
//! constraints chain the state from step to step and from slice to slice. The public inputs are the first
//! state, the last state and the count of steps between them, which is from 1 to [`Circom::capacity`].
//!
//! Only the `.r1cs` decides what can be proven. The `.wasm` is untrusted advice: it runs with limits, and its answer is
//! checked. A refusal depends on the input alone, never on the machine or a clock.
//!
//! This crate knows nothing of curves, proving or networks: only a prime field.

mod batch;
mod calculator;
mod circuit;
mod error;
mod lower;
mod pack;
mod r1cs;
mod slot;
mod step;
mod sum;

pub use calculator::Limits;
pub use circuit::{Circom, KIND, Params};
pub use error::{LoadError, PackError, StepError};
pub use step::{Files, Signals, Step};
