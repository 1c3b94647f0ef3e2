//! Round 1: the commitments to the wires.
//!
//! Cells that hold one variable have one scalar, so their points are added first:
//!
//! ```text
//! [a] = Σ_row a(row)·key[row] = Σ_variable value·(Σ_(its rows) key[row])
//! ```
//!
//! That is one addition for such a cell, where the MSM would spend one in every window. The MSM does the same for
//! variables whose values happen to be equal: digits, padding, and the paths of busy accounts.

use std::mem::replace;
use std::ops::Range;

use ark_ec::short_weierstrass::Projective;
use tutti_circuit::{UNUSED, Variable};
use tutti_kernels::{Column, Group, PreparedBases, Scalar, ShiftedBases};

use super::Slice;
use super::basis::OnDomain;

/// The commitment to wire A, B or C, which is `column` 0, 1 or 2, if its rows are in sets. `shifted` holds the sums of
/// the sets' points, if those have been precomputed.
pub fn commit_by_sets<G: Group>(
    slice: &Slice<G::ScalarField>,
    column: usize,
    key: &PreparedBases<G>,
    shifted: Option<&ShiftedBases<G>>,
) -> Option<Projective<G>> {
    let of_wire @ RowSets { bounds, rows } = slice.fixed.prepared.sets[column].as_ref()?;
    let variables = &slice.tables().variables[column];
    let value = |set: usize| slice.witness[variables[rows[bounds[set] as usize] as usize] as usize];
    if let Some(shifted) = shifted {
        return Some(shifted.msm_with_repeats(value));
    }
    let sets = of_wire.count();
    // As many sets at a time as a column's memory has room for the points of.
    let parts = (0..sets).step_by(key.sums_max()).map(|first| first..sets.min(first + key.sums_max()));
    let commit = |part: Range<usize>| {
        key.sums(&bounds[part.start..=part.end], rows).msm_with_repeats(|index| value(part.start + index))
    };
    Some(parts.map(commit).sum())
}

/// One wire's value in each row.
pub fn by_row<F: Scalar>(slice: &Slice<F>, column: usize) -> impl Fn(usize) -> F + Sync {
    let variables = &slice.tables().variables[column];
    |row| slice.witness[variables[row] as usize]
}

/// One wire's values.
pub fn on_domain<F: Scalar>(slice: &Slice<F>, column: usize) -> OnDomain<F> {
    OnDomain(Column::from_fn(slice.tables().rows(), by_row(slice, column)))
}

/// The most rows in one set. Adding up the sets takes one batch of additions for each row of the largest, so a variable
/// with more rows gets several sets.
const SET_ROWS_MAX: u8 = 16;

/// A wire is committed to row by row if it would have more sets than this share of its cells, since summing would then
/// save too little.
const SETS_SHARE_MAX: f64 = 0.85;

/// The rows of one wire's column, in sets that each hold one variable.
pub struct RowSets {
    /// Set `k` is `rows[bounds[k]..bounds[k + 1]]`.
    bounds: Vec<u32>,
    rows: Vec<u32>,
}

impl RowSets {
    /// The sets of a column whose variables are below `variables`, if they are few enough to help.
    pub fn new(column: &[Variable], variables: u32) -> Option<Self> {
        let cells = || (0..).zip(column).filter(|&(_, &variable)| variable != UNUSED);
        let mut open = vec![(0, SET_ROWS_MAX); variables as usize];
        let mut bounds = vec![0];
        let mut set_of_cell = Vec::with_capacity(column.len());
        for (_, &variable) in cells() {
            let (set, len) = &mut open[variable as usize];
            if *len == SET_ROWS_MAX {
                *set = bounds.len() as u32;
                *len = 0;
                bounds.push(0);
            }
            *len += 1;
            bounds[*set as usize] += 1;
            set_of_cell.push(*set);
        }
        if (bounds.len() - 1) as f64 >= SETS_SHARE_MAX * set_of_cell.len() as f64 {
            return None;
        }
        // A counting sort: each size becomes its set's start, and filling the set moves that to its end.
        bounds.iter_mut().fold(0, |start, size| start + replace(size, start));
        let mut rows = vec![0; set_of_cell.len()];
        for ((row, _), set) in cells().zip(set_of_cell) {
            rows[bounds[set as usize] as usize] = row;
            bounds[set as usize] += 1;
        }
        bounds.shrink_to_fit();
        Some(RowSets { bounds, rows })
    }

    pub fn count(&self) -> usize {
        self.bounds.len() - 1
    }

    /// The sum of each set's points, in every shifted copy of a key.
    pub fn sums<G: Group>(&self, key: &ShiftedBases<G>) -> ShiftedBases<G> {
        key.sums(&self.bounds, &self.rows)
    }
}
