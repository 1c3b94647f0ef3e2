//! What things take in memory. The unit is mostly a *column*: one scalar for each row.

use std::ops::RangeInclusive;

use tutti_circuit::{Footprint, Shape};
use tutti_kernels::msm_thread_bytes;

use crate::budget::{Needs, OVERHEAD_BYTES, SLACK_BYTES, Size};
use crate::slice::rounds::quotient::LOW_COSETS;
use crate::{Curve, SliceKey};

/// What a task works in at its peak, if it keeps nothing that it could work out again. The peak is in `QuotientLow`:
/// three wires, `z` and the linear terms on a coset, and the two sides of an NTT.
const WORKING_COLUMNS: usize = 7;
/// The most that a task leaves for the next to commit to: the residues.
const RESULT_COLUMNS: usize = LOW_COSETS;
/// The coefficients that a task uses again: those of the three wires, `z`, `Qm` and the three `S`.
const COEFFICIENT_COLUMNS: usize = 8;
/// A template's fixed polynomials on their cosets.
const FIXED_COLUMNS: usize = 28;
/// All five parts of a quotient.
const PARTS_COLUMNS: usize = 5;
/// What `QuotientHigh` leaves: `H_3` and `H_4`, and A, B and the fifth powers on three cosets. `QuotientLow` leaves less.
const AFTER_HIGH_COLUMNS: usize = 2 + 3 * LOW_COSETS;
/// C and `z` on three cosets. They save no work, but let it be done earlier.
const EARLY_COLUMNS: usize = 2 * LOW_COSETS;

/// For each row of a template: 16 bytes of its own, 28 in the tables, and up to 22 in the wires' sets.
const TEMPLATE_ROW_BYTES: usize = 66;
/// For each distinct gate: seven selectors, in the template and again in the selector table.
const GATE_BYTES: usize = 2 * 7 * 32;
/// For each link: as the layout gives it, and as a change to `S`.
const LINK_BYTES: usize = 64;
/// What the allocator keeps of freed memory, for each row and each task that runs at once.
const ALLOCATOR_ROW_BYTES: usize = 4;

/// All 15 shifted copies of a key, with the wires' sums, which add up to 1.6 keys to each.
const SHIFTED_KEYS: usize = 39;

/// No worker holds more runs than this, however small they are.
const RUNS_MAX: usize = 1 << 12;

/// The sizes of things for one circuit, on one curve and so many threads.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub rows: usize,
    pub footprint: Footprint,
    pub threads: usize,
    /// The buckets that a thread keeps for its MSMs.
    pub thread_bytes: usize,
    scalar_bytes: usize,
    key_bytes: usize,
}

impl Sizes {
    pub fn new<C: Curve>(shape: &Shape, footprint: Footprint, threads: usize) -> Self {
        let threads = threads.max(1);
        let alone = msm_thread_bytes::<C::G1>(shape.rows(), 1);
        let together = msm_thread_bytes::<C::G1>(shape.rows(), threads);
        Sizes {
            rows: shape.rows(),
            footprint,
            threads,
            thread_bytes: alone.max(together),
            scalar_bytes: size_of::<C::Scalar>(),
            key_bytes: SliceKey::<C>::bytes(shape),
        }
    }

    /// The least budget that holds `slices` runs of as many slices.
    pub fn bytes_min(&self, slices: usize) -> usize {
        let template = self.template_bytes(self.footprint.gates as usize);
        let rare = self.footprint.rare.map_or(0, |rare| template + self.links_bytes(rare.links as usize));
        let templates = self.templates(slices) * template + rare;
        let of_slice = self.key_bytes + self.links_bytes(self.footprint.links as usize) + self.run_bytes();
        let tasks = self.tasks(slices) * (self.task_bytes() + self.column_bytes(RESULT_COLUMNS));
        slices * of_slice + templates + tasks + self.threads * self.thread_bytes + OVERHEAD_BYTES
    }

    /// What a prover needs of a budget that it shares. While it is idle it keeps the templates that slices share.
    pub(crate) fn needs(&self) -> Needs {
        let templates = if self.footprint.own_templates { 0 } else { self.shared_templates() };
        let idle_bytes = templates * self.template_bytes(self.footprint.gates as usize);
        Needs { idle_bytes, thread_bytes: self.thread_bytes, bytes_min: self.bytes_min(1) }
    }

    /// The budget in which `slices` runs also keep every cache that saves them NTTs.
    pub fn bytes_with_all_caches(&self, slices: usize) -> usize {
        let of_tasks = self.tasks(slices) * (COEFFICIENT_COLUMNS - RESULT_COLUMNS);
        let columns = self.templates(slices) * FIXED_COLUMNS + slices * AFTER_HIGH_COLUMNS + of_tasks;
        self.bytes_min(slices) + self.column_bytes(columns) + SLACK_BYTES
    }

    /// The same for a single batch whose runs take turns, a round each. A template's caches then help only if runs share it.
    pub fn bytes_for_one_batch(&self, slices: usize) -> usize {
        let fixed = if self.footprint.own_templates { 0 } else { self.templates(slices) * FIXED_COLUMNS };
        let columns = fixed + slices * PARTS_COLUMNS + AFTER_HIGH_COLUMNS + COEFFICIENT_COLUMNS;
        self.bytes_min(slices) + self.column_bytes(columns) + SLACK_BYTES
    }

    /// The most runs that fit in a budget, and at least one.
    pub fn runs_max(&self, budget_bytes: usize) -> usize {
        (2..=RUNS_MAX).take_while(|&runs| self.bytes_min(runs) <= budget_bytes).last().unwrap_or(1)
    }

    /// The budgets from which the keys of `slices` slices begin to get shifted copies, to that in which they have all.
    pub fn bytes_for_shifted_keys(&self, slices: usize) -> RangeInclusive<usize> {
        let template = self.template_bytes(self.footprint.gates as usize) + self.column_bytes(FIXED_COLUMNS);
        let lasting = slices * self.key_bytes + self.templates(slices) * template + self.threads * self.thread_bytes;
        let without = lasting + self.usual_batch_bytes(slices) + OVERHEAD_BYTES + SLACK_BYTES;
        without..=without + slices * SHIFTED_KEYS * self.key_bytes
    }

    /// [`Sizes::batch_bytes`] for a worker that expects `runs`. A fast one is given about half as many again.
    pub fn usual_batch_bytes(&self, runs: usize) -> usize {
        self.batch_bytes(runs) + runs.div_ceil(2) * self.stand_in_bytes()
    }

    /// What a batch of `runs` takes with every cache, not counting what outlasts it.
    pub fn batch_bytes(&self, runs: usize) -> usize {
        runs * self.witness_bytes() + self.column_bytes(self.batch_columns(runs))
    }

    /// The columns in that.
    pub fn batch_columns(&self, runs: usize) -> usize {
        runs * (1 + AFTER_HIGH_COLUMNS + EARLY_COLUMNS) + self.tasks(runs) * (WORKING_COLUMNS + COEFFICIENT_COLUMNS)
    }

    /// What standing in for one more slice adds to a batch.
    fn stand_in_bytes(&self) -> usize {
        let own_template = self.footprint.own_templates.then(|| self.template_bytes(self.footprint.gates as usize));
        self.key_bytes + own_template.unwrap_or(0) + self.run_bytes() + self.column_bytes(PARTS_COLUMNS)
    }

    /// How many templates the slices share, if they share any.
    pub fn shared_templates(&self) -> usize {
        self.footprint.shared_templates()
    }

    fn witness_bytes(&self) -> usize {
        self.footprint.variables as usize * self.scalar_bytes
    }

    pub fn template_bytes(&self, gates: usize) -> usize {
        self.rows * TEMPLATE_ROW_BYTES + gates * GATE_BYTES + self.footprint.other_bytes
    }

    pub fn links_bytes(&self, links: usize) -> usize {
        links * LINK_BYTES
    }

    pub fn task_bytes(&self) -> usize {
        self.column_bytes(WORKING_COLUMNS) + self.rows * ALLOCATOR_ROW_BYTES
    }

    pub fn column_bytes(&self, columns: usize) -> usize {
        columns * self.rows * self.scalar_bytes
    }

    /// So many columns, which go with their batch.
    pub fn columns(&self, columns: usize) -> Size {
        Size { bytes: self.column_bytes(columns), is_pooled: true, is_lasting: false }
    }

    /// All that a run must hold: its witness and `z`.
    fn run_bytes(&self) -> usize {
        self.witness_bytes() + self.column_bytes(1)
    }

    /// How many tasks of so many runs can run at once.
    fn tasks(&self, runs: usize) -> usize {
        self.threads.min(runs)
    }

    /// How many templates so many slices have, apart from that of the rare slices.
    fn templates(&self, slices: usize) -> usize {
        if self.footprint.own_templates { slices } else { (self.footprint.templates.max(1) as usize).min(slices) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bls12_381, Bn254};

    fn runs_max<C: Curve>(budget_mib: usize, rows_log2: u32) -> usize {
        let shape = Shape { rows_log2, slices: 1, active: 1, public_inputs: 0 };
        Sizes::new::<C>(&shape, Footprint::typical(&shape), 1).runs_max(budget_mib << 20)
    }

    #[test]
    fn the_shapes_that_a_worker_is_sized_for_fit() {
        assert_eq!([18, 19, 20, 21].map(|rows_log2| runs_max::<Bn254>(3194, rows_log2)), [96, 46, 21, 9]);
        assert_eq!(runs_max::<Bls12_381>(3194, 19), 37);
        assert_eq!(runs_max::<Bn254>(2042, 21), 4);
        // Small slices, in a worker of 64 MiB.
        assert_eq!(runs_max::<Bn254>(59, 16), 3);
    }
}
