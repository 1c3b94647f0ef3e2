//! A compiled formula: a list of steps, each of which fills a register with a tile of rows.

use std::ops::Range;

use super::input::Input;
use crate::element::FourWords;

/// How many rows go through a step before the next step starts.
pub(crate) const TILE_ROWS: usize = 64;

/// The most terms that a [`Sum`] has, so that a backend can add them all up before it reduces.
pub(crate) const TERMS_MAX: usize = 32;

pub struct Program<'a, F> {
    pub(crate) steps: Vec<Step<'a, F>>,
    pub registers: usize,
    /// The register that holds each output after the last step.
    pub outputs: Vec<usize>,
}

/// The target is none of the step's own operands.
pub(crate) struct Step<'a, F> {
    pub target: usize,
    pub value: Value<'a, F>,
}

pub(crate) enum Value<'a, F> {
    Input(Input<'a, F>),
    Geometric { first: F, ratio: F },
    Sum(Sum<F>),
}

/// A sum whose terms are made of registers.
#[derive(Clone, Default)]
pub(crate) struct Sum<F> {
    pub products: Vec<[usize; 2]>,
    pub scaled: Vec<(usize, F)>,
    pub added: Vec<usize>,
    pub subtracted: Vec<usize>,
    pub constant: F,
}

/// A backend's form of a program.
pub trait Machine<F>: Sync {
    /// Computes the outputs on these rows.
    fn run(&self, rows: Range<usize>, sink: Sink<F>);
}

/// What becomes of the outputs on a range of rows. There is an entry for each output.
pub enum Sink<'s, 'c, F> {
    Store(&'s mut [&'c mut [F]]),
    Add(&'s mut [&'c mut [F]]),
    Sum(&'s mut [F]),
}

impl<F: FourWords> Sink<'_, '_, F> {
    /// Takes an output's values from `offset` in the range on.
    pub(crate) fn put(&mut self, output: usize, offset: usize, values: &[F]) {
        match self {
            Self::Store(cells) => cells[output][offset..][..values.len()].copy_from_slice(values),
            Self::Add(cells) => cells[output][offset..].iter_mut().zip(values).for_each(|(cell, value)| *cell += value),
            Self::Sum(sums) => sums[output] += values.iter().sum::<F>(),
        }
    }
}

/// A range of rows, cut into tiles.
pub(crate) fn tiles(rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    rows.clone().step_by(TILE_ROWS).map(move |start| start..rows.end.min(start + TILE_ROWS))
}
