//! What to keep and what to compute again, given a memory budget. The unit is a column: one scalar for each row.
//!
//! Spare memory goes first to what saves the most NTTs for each column. journal/slice-memory.md has the sums.

use std::ops::RangeInclusive;

use tutti_circuit::Shape;

use super::prepared::{Caching, LOW_SELECTOR_COLUMNS, SELECTOR_COLUMNS, SIGMA_COLUMNS};
use crate::{Curve, SliceKey};

/// What runs share: the template and its tables, what the allocator keeps, and the digits of an MSM that was put aside.
const SHARED_COLUMNS: usize = 4;
/// An MSM's buckets grow more slowly than a column does. This much covers what the shared columns do not.
const SHARED_BYTES: usize = 2 << 20;
/// A run between stages: the witness, `z` and five quotient pieces.
const RESTING_COLUMNS: usize = 7;
/// What the quotient adds at its peak, if it keeps the coefficients of each column, and A and B on three cosets.
const WORKING_COLUMNS: usize = 11;
/// The same if it keeps neither.
const LEAN_WORKING_COLUMNS: usize = 6;

/// How a budget is spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    /// How many runs may be alive at once.
    pub runs_max: usize,
    /// How many runs may have a quotient half done at once.
    pub quotients_max: usize,
    /// With more runs than this alive, memory is so short that a column is interpolated again for each coset.
    pub roomy_runs_max: usize,
    pub caching: Caching,
    /// How many columns to take from the system ahead of time.
    pub warm_columns: usize,
}

impl Plan {
    pub fn new<C: Curve>(shape: &Shape, bytes_max: usize, runs_wanted: usize) -> Self {
        let resting = resting_columns::<C>(shape);
        let columns = bytes_max.saturating_sub(SHARED_BYTES) / column_bytes::<C>(shape);
        let mut spare = columns.saturating_sub(SHARED_COLUMNS + LEAN_WORKING_COLUMNS);
        // As many of `count_max` as there is room for.
        let mut take = |columns: usize, count_max: usize| {
            let count = count_max.min(spare / columns);
            spare -= count * columns;
            count
        };
        let runs = take(resting, runs_wanted.max(1)).max(1);
        // With room to spare, each run may put an MSM aside.
        if take(WORKING_COLUMNS - LEAN_WORKING_COLUMNS + LOW_SELECTOR_COLUMNS + runs - 1, 1) == 0 {
            let caching = Caching { selector_columns: take(1, SELECTOR_COLUMNS), sigmas: false };
            // Until the last run is there, the others can work in its memory.
            return Plan { runs_max: runs, quotients_max: 1, roomy_runs_max: runs - 1, caching, warm_columns: 0 };
        }
        let sigmas = take(SIGMA_COLUMNS, 1) == 1;
        let selector_columns = LOW_SELECTOR_COLUMNS + take(1, SELECTOR_COLUMNS - LOW_SELECTOR_COLUMNS);
        let (more_quotients, more_runs) =
            (take(WORKING_COLUMNS, runs - 1), take(resting + 1 + WORKING_COLUMNS, usize::MAX));
        Plan {
            runs_max: runs + more_runs,
            quotients_max: 1 + more_quotients + more_runs,
            roomy_runs_max: usize::MAX,
            caching: Caching { selector_columns, sigmas },
            // A witness is the circuit's own allocation.
            warm_columns: runs * (RESTING_COLUMNS - 1) + WORKING_COLUMNS,
        }
    }

    pub fn bytes_useful<C: Curve>(shape: &Shape, runs: usize) -> RangeInclusive<usize> {
        let runs = runs.max(1);
        let resting = SHARED_COLUMNS + runs * resting_columns::<C>(shape);
        let [least, most] = [LEAN_WORKING_COLUMNS, runs * (WORKING_COLUMNS + 1) - 1 + SELECTOR_COLUMNS + SIGMA_COLUMNS];
        let bytes = |working| SHARED_BYTES + (resting + working) * column_bytes::<C>(shape);
        bytes(least)..=bytes(most)
    }
}

fn column_bytes<C: Curve>(shape: &Shape) -> usize {
    shape.rows() * size_of::<C::Scalar>()
}

/// A resting run and its key.
fn resting_columns<C: Curve>(shape: &Shape) -> usize {
    RESTING_COLUMNS + SliceKey::<C>::bytes(shape).div_ceil(column_bytes::<C>(shape))
}
