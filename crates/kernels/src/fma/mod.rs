//! The backend for processors without IFMA: exact integer arithmetic in lanes of doubles, multiplied by FMA.
//!
//! It is written once, over a [`Vector`] that each instruction set implements. From the bottom up: a [`limb`] is an
//! integer with a known range, a [`column`] sums products of limbs, and [`field`] and [`product`] make elements of them.
//!
//! Its one rule: nothing here runs unless [`Vector::available`] is true. The only way in is through an [`Fma`], and
//! only [`Fma::detect`] gives one.

mod affine;
mod column;
mod digits;
mod field;
mod formula;
mod limb;
mod modulus;
mod ntt;
mod operand;
#[cfg(target_arch = "x86_64")]
pub(crate) mod pairs;
mod points;
mod product;
mod scalars;
mod scan;
#[cfg(test)]
mod tests;
pub(crate) mod vector;
mod words;

use std::marker::PhantomData;

use affine::Adder;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::BigInt;
use vector::{Vector, in_lanes};

use crate::element::stored::Stored;
use crate::interface::batch::{Addition, Batch};
use crate::interface::digits::{Block, Window};
use crate::interface::points::PointJob;
use crate::interface::program::{Machine, Program};
use crate::interface::split::Splitter;
use crate::interface::transform::{Passes, Transform};
use crate::interface::{Kernels, Recurrence};
use crate::portable;

pub(crate) struct Fma<V>(PhantomData<V>);

impl<V: Vector> Fma<V> {
    /// The backend, if this processor can run it.
    pub(crate) fn detect() -> Option<&'static Self> {
        V::available().then_some(&Self(PhantomData))
    }
}

macro_rules! kernels {
    ($curve:ident, coordinate_limbs: $limbs:literal, coordinate_words: $words:literal, add_in: $Lanes:ty) => {
        impl<V: Vector> Kernels<$curve::g1::Config> for Fma<V> {
            fn add_points(&self, batch: &mut Batch<[[u64; $words]; 2]>) {
                if !Adder::<$Lanes, $curve::Fq, $limbs, $words>::add::<{ $curve::g1::Config::FORM_BITS }>(batch) {
                    portable::affine::add::<$curve::g1::Config>(batch);
                }
            }

            fn scratch_lines(&self) -> usize {
                Adder::<$Lanes, $curve::Fq, $limbs, $words>::SCRATCH_LINES
            }

            fn rotate_points(&self, points: &mut [[[u64; $words]; 2]]) {
                Adder::<$Lanes, $curve::Fq, $limbs, $words>::rotate(points, $curve::g1::Config::ENDO_COEFFS[0]);
            }

            fn map_points(&self, job: PointJob<$curve::g1::Config>) {
                points::run::<V, _, $limbs, $words>(job);
            }

            fn recode(&self, scalars: &[$curve::Fr], bias: BigInt<4>, block: &mut Block) {
                let done = digits::recode::<V, _>(scalars, bias, block);
                portable::digits::recode(scalars, done, bias, block);
            }

            fn split(&self, scalars: &[$curve::Fr], splitter: &Splitter, block: &mut Block) {
                in_lanes!(V, splitter.split(scalars, block));
            }

            fn list_digits(&self, window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>) {
                digits::list::<V>(window, first_source, first_target, list);
            }

            fn passes<'a>(&self, transform: &'a Transform<'a, $curve::Fr>) -> Box<dyn Passes<$curve::Fr> + 'a> {
                Box::new(ntt::Ntt::<V, _>::new(transform))
            }

            fn machine<'a>(&self, program: Program<'a, $curve::Fr>) -> Box<dyn Machine<$curve::Fr> + 'a> {
                Box::new(formula::Interpreter::<V::Interleaved, _>::new(program))
            }

            fn invert(&self, values: &mut [$curve::Fr]) {
                scan::invert::<V::Interleaved, _>(values);
            }

            fn sweep(
                &self,
                recurrence: Recurrence<$curve::Fr>,
                values: &mut [$curve::Fr],
                carries: &mut [$curve::Fr],
                write: bool,
            ) {
                scan::sweep::<V::Interleaved, _>(recurrence, values, carries, write);
            }
        }
    };
}
kernels!(ark_bn254, coordinate_limbs: 5, coordinate_words: 4, add_in: V::Interleaved);
// Eight limbs give each column enough work without a twin.
kernels!(ark_bls12_381, coordinate_limbs: 8, coordinate_words: 6, add_in: V);
