//! The backend for AVX-512 IFMA: eight lanes of integers, in limbs of 52 bits.
//!
//! Its one rule: nothing here runs unless [`vector::available`] is true. The only way in is through an [`Ifma`], and
//! only [`Ifma::detect`] gives one.

mod affine;
mod assignment;
mod digits;
mod field;
mod formula;
mod modulus;
mod ntt;
mod points;
mod scalars;
mod scan;
mod transpose;
mod vector;

use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::BigInt;

use crate::interface::assignment::{Assigner, Quintic};
use crate::interface::batch::{Addition, Batch};
use crate::interface::digits::{Block, Window};
use crate::interface::points::PointJob;
use crate::interface::program::{Machine, Program};
use crate::interface::split::Splitter;
use crate::interface::transform::{Passes, Transform};
use crate::interface::{Kernels, Recurrence};
use crate::portable;

pub(crate) struct Ifma(());

impl Ifma {
    /// The backend, if this processor can run it.
    pub(crate) fn detect() -> Option<&'static Self> {
        vector::available().then_some(&Self(()))
    }
}

macro_rules! kernels {
    ($curve:ident, coordinate_limbs: $limbs:literal, coordinate_words: $words:literal) => {
        impl Kernels<$curve::g1::Config> for Ifma {
            fn add_points(&self, batch: &mut Batch<[[u64; $words]; 2]>) {
                if !affine::add::<$curve::Fq, $limbs, $words>(batch) {
                    portable::affine::add::<$curve::g1::Config>(batch);
                }
            }

            fn batch_len(&self) -> usize {
                affine::batch_len()
            }

            fn scratch_lines(&self) -> usize {
                affine::scratch_lines($limbs)
            }

            fn rotate_points(&self, points: &mut [[[u64; $words]; 2]]) {
                affine::rotate::<_, $limbs, $words>(points, $curve::g1::Config::ENDO_COEFFS[0]);
            }

            fn map_points(&self, job: PointJob<$curve::g1::Config>) {
                points::run::<_, $limbs, $words>(job);
            }

            fn recode(&self, scalars: &[$curve::Fr], bias: BigInt<4>, block: &mut Block) {
                let done = digits::recode(scalars, bias, block);
                portable::digits::recode(scalars, done, bias, block);
            }

            fn split(&self, scalars: &[$curve::Fr], splitter: &Splitter, block: &mut Block) {
                digits::split(scalars, splitter, block);
            }

            fn list_digits(&self, window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>) {
                digits::list(window, first_source, first_target, list);
            }

            fn passes<'a>(&self, transform: &'a Transform<'a, $curve::Fr>) -> Box<dyn Passes<$curve::Fr> + 'a> {
                Box::new(ntt::Ntt::new(transform))
            }

            fn machine<'a>(&self, program: Program<'a, $curve::Fr>) -> Box<dyn Machine<$curve::Fr> + 'a> {
                Box::new(formula::Interpreter::new(program))
            }

            fn assigner(&self, polynomials: &[Quintic<$curve::Fr>]) -> Option<Box<dyn Assigner<$curve::Fr>>> {
                Some(Box::new(assignment::Polynomials::new(polynomials)))
            }

            fn invert(&self, values: &mut [$curve::Fr]) {
                let (vectors, rest) = values.as_chunks_mut();
                scan::invert(vectors);
                portable::scan::invert(rest);
            }

            fn sweep(
                &self,
                recurrence: Recurrence<$curve::Fr>,
                values: &mut [$curve::Fr],
                carries: &mut [$curve::Fr],
                write: bool,
            ) {
                match (values.as_mut_array(), carries.as_mut_array()) {
                    (Some(values), Some(carries)) => scan::sweep(recurrence, values, carries, write),
                    _ => portable::scan::sweep(recurrence, values, carries, write),
                }
            }
        }
    };
}
kernels!(ark_bn254, coordinate_limbs: 5, coordinate_words: 4);
kernels!(ark_bls12_381, coordinate_limbs: 8, coordinate_words: 6);
