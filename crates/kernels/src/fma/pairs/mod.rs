//! BLS12-381's base field as pairs c0 + c1 ω, where ω is a cube root of one. An addition then takes a fifth less arithmetic.
//!
//! With the curve's parameter z, let T = |z| - 1, A = |z|³ + z² - 1 and B = A - T. Then A B + T² = 3p, and both A + T ω
//! and -T + B ω are zero. So a half needs only four limbs, of 49 bits, and R is 2^196. A product is three products of
//! halves, and reductions are short since T has two limbs.
//!
//! In memory a coordinate is its product with R, in three words for each half.

mod affine;
mod constants;
mod field;
mod product;
#[cfg(test)]
mod tests;
mod words;

use ark_bls12_381::g1::Config as G1;

use super::Fma;
use super::vector::Vector;
use crate::element::stored::Stored;
use crate::interface::batch::Batch;
use crate::interface::form::Form;

type Point = [[u64; 6]; 2];

impl<V: Vector> Form<G1> for Fma<V> {
    fn encode(&self, stored: &Point) -> Point {
        G1::split(stored).map(words::encode_scaled)
    }

    fn decode(&self, point: &Point) -> Point {
        G1::join(point.map(|words| G1::root_scale(G1::root_scale(words::decode(&words)))))
    }

    fn negate(&self, point: &mut Point) {
        point[1] = words::negate(point[1]);
    }

    fn try_add(&self, batch: &mut Batch<Point>) -> bool {
        affine::add::<V>(batch)
    }

    fn scratch_len(&self) -> usize {
        affine::SCRATCH_LINES
    }

    fn rotate(&self, points: &mut [Point]) {
        affine::rotate::<V>(points);
    }
}
