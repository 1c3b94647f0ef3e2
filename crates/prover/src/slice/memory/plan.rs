//! What to spend spare memory on: a function from what must be held to what may be cached.
//!
//! Coefficients come first, since without them a polynomial is interpolated again for every coset. The rest goes to
//! whatever saves the most NTTs in a batch for each column that it takes.

use std::collections::{BTreeMap, BTreeSet};

use super::budget::{COEFFICIENT_COLUMNS_MAX, COPIES_MAX, Demand, Sizes, WIRE_COLUMNS};
use crate::slice::rounds::quotient::FixedPolynomial;

/// What keeping A and B from `QuotientHigh` to `QuotientLow` saves: two interpolations, and their six cosets.
const WIRE_NTTS: f32 = 8.0;
/// `L_0` on a coset takes a batch inversion, which costs about this share of an NTT.
const FIRST_ROW_NTTS: f32 = 0.5;

/// With fewer shifted copies than this, an MSM is no faster.
const COPIES_MIN: usize = 3;
/// About one run in this many has `QuotientHigh` done early, to fill a wait.
const RUNS_PER_EARLY_HIGH: usize = 4;

/// A fixed polynomial's cosets, as one entry of the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub polynomial: FixedPolynomial,
    pub owner: Owner,
}

/// Which slices have the same polynomial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// All of the circuit's.
    Circuit,
    /// Those with the template at this address.
    Template(usize),
    /// Only this one.
    Slice(tutti_circuit::SliceId),
}

/// How a budget is spent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// How many polynomials' coefficients each task may keep.
    pub coefficients_max: usize,
    /// The fixed polynomials to keep on their cosets.
    pub cached: BTreeSet<Entry>,
    /// How many runs may keep A and B on their cosets.
    pub wire_sets_max: usize,
    /// How many columns all of this takes, with the runs and the tasks.
    pub columns_used: usize,
    /// How many columns the budget has room for.
    pub columns_max: usize,
}

enum Candidate {
    Fixed(Entry),
    Wires,
}

impl Plan {
    /// `readers` says how many slices read each entry.
    pub fn new(sizes: &Sizes, budget_bytes: usize, demand: &Demand, readers: &BTreeMap<Entry, usize>) -> Self {
        let columns_max = sizes.columns_within(budget_bytes, demand);
        let columns_needed = sizes.columns_needed(demand);
        let tasks = sizes.tasks_at_once(demand).max(1);
        let coefficients_max = COEFFICIENT_COLUMNS_MAX.min(columns_max.saturating_sub(columns_needed) / tasks);
        let columns_used = columns_needed + tasks * coefficients_max;
        let mut plan = Plan { coefficients_max, columns_used, columns_max, ..Plan::default() };

        // Each candidate, with its columns and the NTTs that it saves in a batch.
        let mut candidates = Vec::new();
        for (&entry, &readers) in readers {
            let cosets = entry.polynomial.cosets();
            let ntts = match entry.polynomial {
                FixedPolynomial::FirstRow => FIRST_ROW_NTTS * cosets as f32,
                _ => 1.0 + cosets as f32,
            };
            candidates.push((Candidate::Fixed(entry), cosets, ntts * readers as f32));
        }
        // With plain gates there is no `QuotientHigh` to take the wires from.
        if readers.keys().any(|entry| matches!(entry.polynomial, FixedPolynomial::Fifth(_))) {
            // A thread's set serves each run whose two tasks come one after the other. Any other set serves one run.
            let runs_served = |set: usize| if set < tasks { demand.runs as f32 / tasks as f32 } else { 1.0 };
            candidates
                .extend((0..demand.runs).map(|set| (Candidate::Wires, WIRE_COLUMNS, WIRE_NTTS * runs_served(set))));
        }
        candidates.sort_by(|(_, a_columns, a_ntts), (_, b_columns, b_ntts)| {
            (b_ntts / *b_columns as f32).total_cmp(&(a_ntts / *a_columns as f32))
        });
        for (candidate, columns, _) in candidates {
            if plan.columns_used + columns <= columns_max {
                plan.columns_used += columns;
                match candidate {
                    Candidate::Fixed(entry) => _ = plan.cached.insert(entry),
                    Candidate::Wires => plan.wire_sets_max += 1,
                }
            }
        }
        plan
    }
}

/// The memory that shifted copies of keys may take. They save less time for each column than the other caches, so they
/// get only what is left after the coefficients, the fixed polynomials, and the sets of wires that a usual batch keeps.
pub fn bytes_for_copies(
    sizes: &Sizes,
    budget_bytes: usize,
    demand: &Demand,
    readers: &BTreeMap<Entry, usize>,
) -> usize {
    let tasks = sizes.tasks_at_once(demand);
    let fixed: usize = readers.keys().map(|entry| entry.polynomial.cosets()).sum();
    let wire_sets = demand.runs.min(tasks + demand.runs / RUNS_PER_EARLY_HIGH);
    let others = sizes.columns_needed(demand) + tasks * COEFFICIENT_COLUMNS_MAX + fixed + wire_sets * WIRE_COLUMNS;
    sizes.columns_within(budget_bytes, demand).saturating_sub(others) * sizes.column_bytes()
}

/// How many runs to leave room for before making shifted copies, which one run too many would evict. A fast worker is
/// given about half as many slices again as it expects.
pub fn runs_with_slack(expected: usize) -> usize {
    expected + expected.div_ceil(2)
}

/// How many copies of a key to make, if `count_max` fit. Fewer than [`COPIES_MIN`] are not worth making.
pub fn copies_within(count_max: usize) -> Option<usize> {
    Some(count_max.min(COPIES_MAX)).filter(|&count| count >= COPIES_MIN)
}

#[cfg(test)]
mod tests {
    use tutti_circuit::{Footprint, Shape};

    use super::*;
    use crate::{Bls12_381, Bn254, Curve};

    /// The most runs, and for `slices` of one template: the coefficients, cached columns and sets of wires.
    fn spend<C: Curve>(budget_mib: usize, rows_log2: u32, slices: usize) -> (usize, [usize; 3]) {
        let shape = Shape { rows_log2, slices: 1, active: 1, public_inputs: 0 };
        let sizes = Sizes::new::<C>(&shape, Footprint::typical(&shape), 1);
        let readers =
            FixedPolynomial::all(false).map(|polynomial| (Entry { polynomial, owner: Owner::Circuit }, slices));
        let plan = Plan::new(&sizes, budget_mib << 20, &sizes.demand_of(slices), &readers.collect());
        assert!(plan.columns_used <= plan.columns_max);
        let cached = plan.cached.iter().map(|entry| entry.polynomial.cosets()).sum();
        (sizes.runs_max(budget_mib << 20), [plan.coefficients_max, cached, plan.wire_sets_max])
    }

    #[test]
    fn the_shapes_that_a_worker_is_sized_for_fit() {
        assert_eq!(spend::<Bn254>(3194, 18, 7), (43, [8, 28, 7]));
        assert_eq!(spend::<Bn254>(3194, 18, 28), (43, [8, 28, 16]));
        assert_eq!(spend::<Bn254>(3194, 19, 14), (21, [8, 28, 4]));
        assert_eq!(spend::<Bls12_381>(3194, 19, 14), (18, [8, 28, 2]));
        assert_eq!(spend::<Bn254>(3194, 21, 1), (4, [8, 15, 1]));
        assert_eq!(spend::<Bn254>(3194, 21, 2), (4, [8, 12, 0]));
        assert_eq!(spend::<Bn254>(2042, 21, 1), (2, [8, 3, 0]));
        // Two small slices, in a worker of 64 MiB.
        assert_eq!(spend::<Bn254>(59, 16, 2), (2, [0, 0, 0]));
    }
}
