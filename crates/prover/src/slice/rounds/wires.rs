//! Round 1: the commitments to the wires.
//!
//! Cells that hold one variable have one scalar, so their points are added first:
//!
//! ```text
//! [a] = Σ_row a(row)·key[row] = Σ_variable value·(Σ_(its rows) key[row])
//! ```
//!
//! That is one addition for such a cell, where the MSM would spend one in every window.

use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;

use ark_ec::short_weierstrass::Projective;
use tutti_circuit::{UNUSED, Variable};
use tutti_kernels::{Bases, Column, Group, Scalar, ShiftedBases};

use super::basis::OnDomain;
use super::{PreparedTemplate, Slice};

/// A slice's key: its points alone, or with shifted copies if those have been precomputed.
pub enum Key<'a, G: Group> {
    Plain(&'a Bases<G>),
    Shifted(Arc<ShiftedKey<G>>),
}

/// A slice's key with its shifted copies, and the same for the sums of each wire's sets.
pub struct ShiftedKey<G: Group> {
    rows: ShiftedBases<G>,
    sets: [Option<ShiftedBases<G>>; 3],
}

impl<G: Group> Key<'_, G> {
    /// The commitment to the polynomial with these values.
    pub fn commit(&self, values: &OnDomain<G::ScalarField>) -> Projective<G> {
        match self {
            Key::Plain(bases) => bases.msm(values),
            Key::Shifted(shifted) => shifted.rows.msm(values),
        }
    }

    /// The commitment to wire A, B or C: `column` 0, 1 or 2.
    pub fn commit_wire(&self, slice: &Slice<G::ScalarField>, column: usize) -> Projective<G> {
        let Some(RowSets { bounds, rows }) = &slice.fixed.prepared.sets[column] else {
            return self.commit(&on_domain(slice, column));
        };
        let variables = &slice.tables().variables[column];
        // Padded to a whole column, so that its memory comes from the pool.
        let values = |sets: Range<usize>| {
            let starts = &bounds[sets];
            let value = |&start: &u32| slice.witness[variables[rows[start as usize] as usize] as usize];
            Column::from_fn(variables.len(), |set| starts.get(set).map(value).unwrap_or_default())
        };
        let sets = bounds.len() - 1;
        match self {
            Key::Shifted(shifted) => shifted.sets[column].as_ref().expect("the wire has sets").msm(&values(0..sets)),
            Key::Plain(bases) => {
                // As many sets at a time as a column's memory has room for the points of.
                let parts = (0..sets).step_by(bases.sums_max()).map(|first| first..sets.min(first + bases.sums_max()));
                parts.map(|part| bases.sums(&bounds[part.start..=part.end], rows).msm(&values(part))).sum()
            }
        }
    }
}

impl<G: Group> ShiftedKey<G> {
    pub fn new(prepared: &PreparedTemplate<G::ScalarField>, rows: ShiftedBases<G>) -> Self {
        let sets = prepared.sets.each_ref().map(|sets| sets.as_ref().map(|sets| rows.sums(&sets.bounds, &sets.rows)));
        ShiftedKey { rows, sets }
    }
}

impl<F: Scalar> PreparedTemplate<F> {
    /// The points in one copy of a [`ShiftedKey`].
    pub fn shifted_points(&self) -> usize {
        self.tables.rows() + self.sets.iter().flatten().map(|sets| sets.bounds.len() - 1).sum::<usize>()
    }
}

/// One wire's values.
pub fn on_domain<F: Scalar>(slice: &Slice<F>, column: usize) -> OnDomain<F> {
    let variables = &slice.tables().variables[column];
    OnDomain(Column::from_fn(variables.len(), |row| slice.witness[variables[row] as usize]))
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
}
