//! What things take in memory. The unit is mostly a *column*: one scalar for each row.

use std::ops::RangeInclusive;

use tutti_circuit::{Footprint, Shape};
use tutti_kernels::msm_thread_bytes;

use crate::slice::rounds::quotient::{FixedPolynomial, LOW_COSETS};
use crate::{Curve, SliceKey};

/// The columns that a run holds between tasks, not counting its witness: `z`, and five of the quotient.
pub const BETWEEN_TASKS_COLUMNS: usize = 6;
/// The columns that a run holds between tasks once its quotient is folded into one.
pub const FOLDED_COLUMNS: usize = 2;
/// What all folded runs share: the Lagrange polynomials at `α`.
const AT_ALPHA_COLUMNS: usize = 1;
/// What a task adds to its run at the peak, if it keeps nothing that it could work out again. The peak is in
/// `QuotientLow`: three wires, `z` and the linear terms on a coset, and the two sides of an NTT.
pub const WORKING_COLUMNS: usize = 7;
/// The most coefficients that a task can use again: those of the three wires, `z`, `Qm` and the three `S`.
pub const COEFFICIENT_COLUMNS_MAX: usize = 8;
/// A and B on the cosets that `QuotientHigh` and `QuotientLow` both read.
pub const WIRE_COLUMNS: usize = 2 * LOW_COSETS;

/// The most shifted copies of a key: one for each window of a large MSM.
pub const COPIES_MAX: usize = 16;

/// For each row of a template: 16 bytes of its own, 28 in the tables, and up to 22 in the wires' sets.
const TEMPLATE_ROW_BYTES: usize = 66;
/// For each distinct gate: seven selectors, in the template and again in the selector table.
const GATE_BYTES: usize = 2 * 7 * 32;
/// For each link: as the layout gives it, and as a change to `S`.
const LINK_BYTES: usize = 64;
/// What the allocator keeps of freed memory, for each row and each task that runs at once.
const ALLOCATOR_ROW_BYTES: usize = 4;
/// For threads' stacks, and small allocations that come and go.
const OVERHEAD_BYTES: usize = 1 << 20;
/// Caches leave this much of a budget unspent, in case these sizes are a little short.
const SLACK_BYTES: usize = 2 << 20;

/// No worker holds more runs than this, however small they are.
const RUNS_MAX: usize = 1 << 12;

/// The sizes of things for one circuit, on one curve and so many threads.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub rows: usize,
    pub footprint: Footprint,
    /// The most runs that were ever alive at once. The allocator may still hold the memory of all their witnesses.
    pub runs_peak: usize,
    threads: usize,
    scalar_bytes: usize,
    key_bytes: usize,
    /// The buckets of the MSMs that run at once.
    bucket_bytes: usize,
}

/// What must be in memory, whatever is cached.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// Runs that are alive or expected.
    pub runs: usize,
    /// How many of those have folded their quotient.
    pub folded_runs: usize,
    /// The distinct slices of those runs. Each has a key.
    pub slices: usize,
    /// The distinct templates of those slices.
    pub templates: usize,
}

impl Sizes {
    pub fn new<C: Curve>(shape: &Shape, footprint: Footprint, threads: usize) -> Self {
        let threads = threads.max(1);
        let alone = msm_thread_bytes::<C::G1>(shape.rows(), 1);
        let together = msm_thread_bytes::<C::G1>(shape.rows(), threads);
        Sizes {
            rows: shape.rows(),
            footprint,
            runs_peak: 0,
            threads,
            scalar_bytes: size_of::<C::Scalar>(),
            key_bytes: SliceKey::<C>::bytes(shape),
            bucket_bytes: threads * alone.max(together),
        }
    }

    /// The least budget that holds `slices` runs of as many slices.
    pub fn bytes_min(&self, slices: usize) -> usize {
        let demand = self.demand_of(slices);
        self.bytes_outside_pool(&demand) + self.columns_needed(&demand) * self.column_bytes()
    }

    /// The budget in which `slices` runs also keep every cache that saves them NTTs.
    pub fn bytes_with_all_caches(&self, slices: usize) -> usize {
        let demand = self.demand_of(slices);
        let fixed = demand.templates * FixedPolynomial::all(false).map(FixedPolynomial::cosets).sum::<usize>();
        let columns = self.tasks_at_once(&demand) * COEFFICIENT_COLUMNS_MAX + fixed + slices * WIRE_COLUMNS;
        self.bytes_min(slices) + columns * self.column_bytes() + SLACK_BYTES
    }

    /// The most runs that fit in a budget, and at least one.
    pub fn runs_max(&self, budget_bytes: usize) -> usize {
        last_where(1..=RUNS_MAX, |runs| self.bytes_min(runs) <= budget_bytes)
    }

    /// How many columns a budget has room for, beside all that is not a column.
    pub fn columns_within(&self, budget_bytes: usize, demand: &Demand) -> usize {
        let columns =
            |spare| budget_bytes.saturating_sub(self.bytes_outside_pool(demand) + spare) / self.column_bytes();
        columns(SLACK_BYTES).max(self.columns_needed(demand)).min(columns(0))
    }

    /// The columns that the runs hold between tasks, and those that the running tasks add.
    pub fn columns_needed(&self, demand: &Demand) -> usize {
        let between_tasks =
            (demand.runs - demand.folded_runs) * BETWEEN_TASKS_COLUMNS + demand.folded_runs * FOLDED_COLUMNS;
        let shared = if demand.folded_runs > 0 { AT_ALPHA_COLUMNS } else { 0 };
        between_tasks + shared + self.tasks_at_once(demand) * WORKING_COLUMNS
    }

    pub fn tasks_at_once(&self, demand: &Demand) -> usize {
        self.threads.min(demand.runs)
    }

    fn bytes_outside_pool(&self, demand: &Demand) -> usize {
        let Footprint { variables, gates, links, other_bytes, .. } = self.footprint;
        let witnesses = demand.runs.max(self.runs_peak) * variables as usize * self.scalar_bytes;
        let slices = demand.slices * (self.key_bytes + links as usize * LINK_BYTES);
        let templates = demand.templates * (self.rows * TEMPLATE_ROW_BYTES + gates as usize * GATE_BYTES + other_bytes);
        let allocator = self.tasks_at_once(demand) * self.rows * ALLOCATOR_ROW_BYTES;
        witnesses + slices + templates + allocator + self.bucket_bytes + OVERHEAD_BYTES
    }

    pub fn demand_of(&self, slices: usize) -> Demand {
        let templates = if self.footprint.own_templates { slices } else { 1 };
        Demand { runs: slices, folded_runs: 0, slices, templates }
    }

    pub fn column_bytes(&self) -> usize {
        self.rows * self.scalar_bytes
    }
}

/// The last count for which `holds` is true, found by bisection, or the first count if there is none.
pub fn last_where(counts: RangeInclusive<usize>, holds: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = counts.into_inner();
    while low < high {
        let middle = (low + high).div_ceil(2);
        if holds(middle) { low = middle } else { high = middle - 1 }
    }
    low
}
