//! What a backend has to do: the trait [`Kernels`], and the jobs that it is handed.
//!
//! The algorithms above this module cut their work into these jobs and share them among threads. The backends below
//! it do one job on one thread. Neither side imports the other.

pub(crate) mod assignment;
pub(crate) mod batch;
pub(crate) mod coordinates;
mod curve;
pub(crate) mod digits;
pub(crate) mod form;
pub(crate) mod input;
pub(crate) mod points;
pub(crate) mod program;
pub(crate) mod split;
pub(crate) mod transform;

use ark_ff::BigInt;
use assignment::{Assigner, Quintic};
use batch::{Addition, Batch};
use digits::{Block, Window};
use points::PointJob;
use program::{Machine, Program};
use split::Splitter;
use transform::{Passes, Transform};

use crate::element::stored::Stored;

/// How many rows a thread takes at a time: enough to hide the cost of a task, and few enough to share 2^16 rows evenly.
pub(crate) const ROWS_PER_TASK: usize = 1 << 12;

/// How many rows of a [`Recurrence`] one carry passes through.
pub(crate) const SEGMENT_ROWS: usize = ROWS_PER_TASK / 8;

/// One backend's arithmetic on the curve `G` and in its scalar field.
pub trait Kernels<G: Stored>: Sync {
    /// Does a batch of at most [`batch::BATCH_LEN_MAX`] point additions, whatever the points are.
    fn add_points(&self, batch: &mut Batch<G::Point>);

    /// About how many additions to buckets should share an inversion. At most [`batch::LONG_BATCH_LEN`].
    fn batch_len(&self) -> usize {
        batch::BATCH_LEN
    }

    /// How many cache lines of scratch [`Kernels::add_points`] needs.
    fn scratch_lines(&self) -> usize;

    /// Multiplies each point by λ: the curve's endomorphism. Any words are taken for a point.
    fn rotate_points(&self, points: &mut [G::Point]);

    /// Does the same to each of at most [`points::JOB_POINTS_MAX`] points.
    fn map_points(&self, job: PointJob<G>);

    /// Writes each scalar's representative nearest zero, plus `bias`, to a block. Zeros fill the last run.
    fn recode(&self, scalars: &[G::ScalarField], bias: BigInt<4>, block: &mut Block);

    /// As [`Splitter::split`].
    fn split(&self, scalars: &[G::ScalarField], splitter: &Splitter, block: &mut Block);

    /// Appends an addition for each digit d of the window that is not zero. Its source is `first_source` plus the
    /// digit's position, its target is `first_target + |d| - 1`, and it subtracts if d is negative.
    fn list_digits(&self, window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>);

    /// Prepares the two passes of a number-theoretic transform.
    fn passes<'a>(&self, transform: &'a Transform<'a, G::ScalarField>) -> Box<dyn Passes<G::ScalarField> + 'a>;

    /// Prepares a compiled formula for running.
    fn machine<'a>(&self, program: Program<'a, G::ScalarField>) -> Box<dyn Machine<G::ScalarField> + 'a>;

    /// Prepares polynomials for assignments, if the backend does those in lanes.
    fn assigner(&self, _polynomials: &[Quintic<G::ScalarField>]) -> Option<Box<dyn Assigner<G::ScalarField>>> {
        None
    }

    /// Replaces each of at most [`ROWS_PER_TASK`] values by its inverse. Zeros stay zero.
    fn invert(&self, values: &mut [G::ScalarField]);

    /// Takes a carry through each segment of at most [`ROWS_PER_TASK`] values. With `write`, each value is replaced by
    /// the carry that reached it.
    fn sweep(
        &self,
        recurrence: Recurrence<G::ScalarField>,
        values: &mut [G::ScalarField],
        carries: &mut [G::ScalarField],
        write: bool,
    );
}

/// How a carry passes from one row to the next.
#[derive(Clone, Copy)]
pub enum Recurrence<F> {
    /// From the first row on, the carry is multiplied by each value.
    Product,
    /// From the last row back, the carry is multiplied by this point and each value is added.
    Horner(F),
}
