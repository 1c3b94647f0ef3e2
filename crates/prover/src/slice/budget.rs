//! What to keep and what to compute again, given a memory budget. The unit is a column: one scalar for each row.

use std::ops::RangeInclusive;

use tutti_circuit::Shape;

use super::cosets::CACHED_COLUMNS_MAX;
use crate::{Curve, SliceKey};

/// What runs share: the template and its tables, and an MSM's scratch.
const SHARED_COLUMNS: usize = 4;
/// A run between stages: the witness, `z` and five quotient pieces.
const RESTING_COLUMNS: usize = 7;
/// What a stage adds at its peak: four factors on a coset, their coefficients, and the linear terms' residue.
const WORKING_COLUMNS: usize = 9;
/// The same if coefficients are not kept, and there is only the one being transformed.
const LEAN_WORKING_COLUMNS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    pub runs_max: usize,
    /// Whether memory is short. A lean run interpolates a column again for each coset. It also finishes a stage that
    /// it has begun, so that all runs can share one stage's working memory.
    pub lean: bool,
    /// How many of the selectors' cosets are kept.
    pub cached_columns: usize,
    /// How many columns the wanted runs take from the kernels' pool at most.
    pub pooled_columns: usize,
}

impl Plan {
    pub fn new<C: Curve>(shape: &Shape, bytes_max: usize, runs_wanted: usize) -> Self {
        let runs_wanted = runs_wanted.max(1);
        let columns = (bytes_max / column_bytes::<C>(shape)).saturating_sub(SHARED_COLUMNS);
        let (resting, peak) = (resting_columns::<C>(shape), resting_columns::<C>(shape) + WORKING_COLUMNS);
        // The witness is the circuit's own allocation.
        let pooled = RESTING_COLUMNS - 1;
        if let Some(spare) = columns.checked_sub(runs_wanted.saturating_mul(peak)) {
            let cached_columns = spare.min(CACHED_COLUMNS_MAX);
            let runs_max = runs_wanted + (spare - cached_columns) / peak;
            Plan { runs_max, lean: false, cached_columns, pooled_columns: runs_wanted * (pooled + WORKING_COLUMNS) }
        } else {
            let runs_max = (columns.saturating_sub(LEAN_WORKING_COLUMNS) / resting).clamp(1, runs_wanted);
            Plan { runs_max, lean: true, cached_columns: 0, pooled_columns: 0 }
        }
    }

    pub fn bytes_useful<C: Curve>(shape: &Shape, runs: usize) -> RangeInclusive<usize> {
        let resting = SHARED_COLUMNS + runs * resting_columns::<C>(shape);
        let [least, most] = [LEAN_WORKING_COLUMNS, runs * WORKING_COLUMNS + CACHED_COLUMNS_MAX];
        (resting + least) * column_bytes::<C>(shape)..=(resting + most) * column_bytes::<C>(shape)
    }
}

fn column_bytes<C: Curve>(shape: &Shape) -> usize {
    shape.rows() * size_of::<C::Scalar>()
}

/// A resting run and its key.
fn resting_columns<C: Curve>(shape: &Shape) -> usize {
    RESTING_COLUMNS + SliceKey::<C>::bytes(shape).div_ceil(column_bytes::<C>(shape))
}
