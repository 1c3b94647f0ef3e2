//! The backend for any processor, on arkworks' arithmetic. The vector backends hand it whatever does not fill their
//! lanes, and the rare additions that their formulas do not cover.

pub(crate) mod affine;
pub(crate) mod digits;
mod formula;
mod ntt;
pub(crate) mod points;
pub(crate) mod scan;

use ark_ff::BigInt;

use crate::element::stored::Stored;
use crate::interface::batch::{Addition, Batch};
use crate::interface::digits::{Block, Window};
use crate::interface::points::PointJob;
use crate::interface::program::{Machine, Program};
use crate::interface::split::Splitter;
use crate::interface::transform::{Passes, Transform};
use crate::interface::{Kernels, Recurrence};

pub(crate) struct Portable;

impl<G: Stored> Kernels<G> for Portable {
    fn add_points(&self, batch: &mut Batch<G::Point>) {
        affine::add::<G>(batch);
    }

    fn scratch_lines(&self) -> usize {
        0
    }

    fn rotate_points(&self, points: &mut [G::Point]) {
        affine::rotate::<G>(points);
    }

    fn map_points(&self, job: PointJob<G>) {
        points::run(job);
    }

    fn recode(&self, scalars: &[G::ScalarField], bias: BigInt<4>, block: &mut Block) {
        digits::recode(scalars, 0, bias, block);
    }

    fn split(&self, scalars: &[G::ScalarField], splitter: &Splitter, block: &mut Block) {
        splitter.split(scalars, block);
    }

    fn list_digits(&self, window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>) {
        digits::list(window, first_source, first_target, list);
    }

    fn passes<'a>(&self, transform: &'a Transform<'a, G::ScalarField>) -> Box<dyn Passes<G::ScalarField> + 'a> {
        Box::new(ntt::Ntt(transform))
    }

    fn machine<'a>(&self, program: Program<'a, G::ScalarField>) -> Box<dyn Machine<G::ScalarField> + 'a> {
        Box::new(formula::Interpreter(program))
    }

    fn invert(&self, values: &mut [G::ScalarField]) {
        scan::invert(values);
    }

    fn sweep(
        &self,
        recurrence: Recurrence<G::ScalarField>,
        values: &mut [G::ScalarField],
        carries: &mut [G::ScalarField],
        write: bool,
    ) {
        scan::sweep(recurrence, values, carries, write);
    }
}
