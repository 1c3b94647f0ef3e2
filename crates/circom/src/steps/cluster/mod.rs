//! Steps that the cluster runs. A slice's input then has its own steps' inputs and states, in place of hints.
//!
//! ```text
//! pack     inputs and states ─▶ for each slice, those of the steps that have a row in it      SliceSteps
//! worker   ─run each wasm, or solve its step─▶ wires ─▶ hints ─solve the rows─▶ witness       Runner
//! ```
//!
//! A step that a cut runs through is run for both slices. Its wires depend only on the keys and on that step's inputs and
//! states, so the two agree. A step must end at the state that the next one is given, so a wrong state is refused by the
//! slice that has its step, and never shows only as a broken copy.

mod input;
mod runner;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tutti_circuit::Shape;

pub(crate) use self::input::{Placement, SliceSteps, read_input, write_input};
pub(crate) use self::runner::{GivenStep, Kit, Runner};
use super::Steps;
use super::names::Names;
use crate::Limits;
use crate::slice::bits::VALUE_BITS_MAX;

/// With keys whose steps the cluster can run, the byte after any public inputs says what the rest of an input is.
pub(crate) const HINTS_FOLLOW: u8 = 0;
pub(crate) const STEPS_FOLLOW: u8 = 1;
/// Steps that may be solved from the constraints, which skips their `assert`s.
pub(crate) const STEPS_TO_SOLVE_FOLLOW: u8 = 2;

/// The asset with the step's [`SignalTable`](super::names::SignalTable).
pub(crate) const SIGNALS_ASSET: &str = "signals";

/// Each slice runs every step that it has a row of. So the cluster runs no step that is larger than one slice, or than
/// this many if the constraints give its wires. Beyond that, the repeated work would near that of proving.
const SOLVED_STEP_SLICES_MAX: u64 = 4;
/// The cluster runs no step with more rows than this, whose constraints every executor would have to hold.
pub const STEP_ROWS_MAX: u64 = 1 << 22;

/// A step's fuel is a few seconds, and more for each row. circomlib's templates need a fifth of the latter. An endless
/// loop must run out of fuel, and so be named, well before a coordinator's check runs out of time.
const FUEL_BASE: u64 = 10_000_000_000;
const FUEL_PER_ROW: u64 = 100_000;
/// Half of the least that an executor may take.
const MEMORY_MIB_MAX: u32 = 1024;

/// Steps are solved side by side, up to this many and up to this many bytes of wires.
const LANES_MAX: usize = 64;
const LANES_BYTES_MAX: usize = 24 << 20;

/// What a wire takes on a core, and an instance of the wasm to start: journal/circom-in-the-cluster.md.
const WASM_WIRE_SECONDS: f64 = 2.2e-6;
const WASM_START_SECONDS: f64 = 25e-6;

/// How the cluster runs a circuit's steps. The keys fix it, so that all nodes judge a step alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InCluster {
    /// What a step's wasm may use.
    pub limits: Limits,
    /// Whether the constraints give a step's wires, so that a batch which skips its `assert`s seldom needs the wasm.
    pub is_solvable: bool,
    /// The rows of a slot.
    pub(crate) step_rows: u64,
    pub(crate) private_inputs: usize,
    /// What a slice's witness takes in memory, beyond what it takes from hints.
    pub(crate) other_bytes: usize,
}

impl InCluster {
    /// `None` if a step is too large for slices of this shape.
    pub(crate) fn new<F>(kit: &Kit<F>, steps: &Steps, step_rows: u64, shape: Shape) -> Option<Self> {
        let is_solvable = kit.solver.is_some();
        let slices_max = if is_solvable { SOLVED_STEP_SLICES_MAX } else { 1 };
        let fits = step_rows <= slices_max << shape.rows_log2 && kit.instance_bytes >> 20 < MEMORY_MIB_MAX as usize;
        fits.then(|| InCluster {
            limits: Limits { fuel_max: FUEL_BASE + FUEL_PER_ROW * step_rows, memory_mib_max: MEMORY_MIB_MAX },
            is_solvable,
            step_rows,
            private_inputs: kit.signals.private_inputs(),
            other_bytes: lanes::<F>(steps) * steps.step_wires as usize * size_of::<F>() + kit.instance_bytes,
        })
    }

    /// About how long one core takes to run the steps of a full batch, by the wasm.
    pub(crate) fn time(&self, steps: &Steps, shape: Shape) -> Duration {
        let step_seconds = WASM_START_SECONDS + f64::from(steps.step_wires) * WASM_WIRE_SECONDS;
        Duration::from_secs_f64(runs_max(steps, shape) as f64 * step_seconds)
    }

    /// The most that the slices' steps take in a batch.
    pub(crate) fn bytes_max(&self, steps: &Steps, shape: Shape) -> u64 {
        let (state, constants) = (u64::from(steps.carried()), u64::from(steps.constants));
        let of_slices = u64::from(shape.active) * (1 + constants + 2 * state);
        (of_slices + runs_max(steps, shape) * (self.private_inputs as u64 + state)) * VALUE_BITS_MAX / 8
    }
}

/// Each step is run once, and once more for each cut through it.
fn runs_max(steps: &Steps, shape: Shape) -> u64 {
    u64::from(steps.capacity) + u64::from(shape.active) - 1
}

pub(crate) fn lanes<F>(steps: &Steps) -> usize {
    (LANES_BYTES_MAX / (steps.step_wires as usize * size_of::<F>())).clamp(1, LANES_MAX)
}
