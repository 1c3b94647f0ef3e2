//! A commitment under way. A wire's takes one point for each distinct variable in its column, not one for each row.

use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;

use ark_ec::AdditiveGroup;
use ark_ec::short_weierstrass::Projective;
use tutti_circuit::{UNUSED, Variable};
use tutti_kernels::{Bases, Column, Group, Msm};

use super::Slice;

/// Adding up one set takes a batch for each of its rows, so a variable with more rows gets several sets.
const SET_ROWS_MAX: u8 = 16;

/// A column with more sets than this share of its cells is not worth the summing.
const SETS_SHARE_MAX: f64 = 0.85;

/// The rows of one wire's column, in sets that each hold one variable.
pub(super) struct Sets {
    /// Set `k` is `rows[bounds[k]..bounds[k + 1]]`.
    bounds: Vec<u32>,
    rows: Vec<u32>,
}

impl Sets {
    /// The sets of a column whose variables are below `variables`, if they are few enough to help.
    pub fn new(column: &[Variable], variables: u32) -> Option<Self> {
        let cells = || (0..).zip(column).filter(|&(_, &variable)| variable != UNUSED);
        let mut open = vec![(0, SET_ROWS_MAX); variables as usize];
        let (mut bounds, mut set_of_cell) = (vec![0], Vec::with_capacity(column.len()));
        for (_, &variable) in cells() {
            let (set, len) = &mut open[variable as usize];
            if *len == SET_ROWS_MAX {
                (*set, *len) = (bounds.len() as u32, 0);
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
        Some(Sets { bounds, rows })
    }
}

/// An MSM against a slice's key, in steps. It borrows nothing, so it can be put aside.
pub(super) enum Commitment<G: Group> {
    ByRow(Msm<G>),
    BySet(BySet<G>),
}

/// The sets are taken as many at a time as a column's memory holds, so that they need no memory of their own.
pub(super) struct BySet<G: Group> {
    slice: Arc<Slice<G::ScalarField>>,
    column: usize,
    sets_left: Range<usize>,
    in_hand: Option<(Bases<G>, Msm<G>)>,
    sum: Projective<G>,
}

impl<G: Group> Commitment<G> {
    /// To a column with these values.
    pub fn to(values: &[G::ScalarField]) -> Self {
        Commitment::ByRow(Msm::start(values))
    }

    /// To one of a slice's wires.
    pub fn to_wire(slice: &Arc<Slice<G::ScalarField>>, column: usize) -> Self {
        let Some(sets) = &slice.prepared.sets[column] else { return Self::to(&slice.wire(column)) };
        let sets_left = 0..sets.bounds.len() - 1;
        Commitment::BySet(BySet { slice: slice.clone(), column, sets_left, in_hand: None, sum: Projective::ZERO })
    }

    /// Takes a step. Gives its cost in MSMs, and after the last one the commitment.
    pub fn step(&mut self, key: &Bases<G>) -> (f32, Option<Projective<G>>) {
        match self {
            Commitment::ByRow(msm) => step(msm, key),
            Commitment::BySet(by_set) => by_set.step(key),
        }
    }
}

impl<G: Group> BySet<G> {
    fn step(&mut self, key: &Bases<G>) -> (f32, Option<Projective<G>>) {
        let (bases, msm) = self.in_hand.get_or_insert_with(|| {
            let Sets { bounds, rows } = self.slice.prepared.sets[self.column].as_ref().expect("the wire has sets");
            let count = self.sets_left.len().min(key.sums_max());
            let bounds = &bounds[self.sets_left.start..][..=count];
            self.sets_left.start += count;
            let (witness, variables) = (&self.slice.witness, &self.slice.tables().variables[self.column]);
            let value = |set: usize| witness[variables[rows[bounds[set] as usize] as usize] as usize];
            // Padded to a whole column, so that its memory comes from the pool.
            let padded = |set| if set < count { value(set) } else { Default::default() };
            let msm = Msm::start(&Column::from_fn(key.len(), padded));
            (key.sums(bounds, rows), msm)
        });
        let (cost, sum) = step(msm, bases);
        let cost = cost * bases.len() as f32 / key.len() as f32;
        let Some(sum) = sum else { return (cost, None) };
        (self.in_hand, self.sum) = (None, self.sum + sum);
        (cost, self.sets_left.is_empty().then_some(self.sum))
    }
}

fn step<G: Group>(msm: &mut Msm<G>, bases: &Bases<G>) -> (f32, Option<Projective<G>>) {
    let before = msm.progress();
    let sum = msm.step(bases);
    (msm.progress() - before, sum)
}
