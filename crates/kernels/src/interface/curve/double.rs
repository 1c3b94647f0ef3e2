//! Each point times the same power of two.

use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};

use super::jacobian::{Affine, Jacobian};
use super::{X, Y, constant, load, power, store};
use crate::element::stored::Stored;
use crate::interface::points::Coordinates;

/// The subgroup's order is odd, so only infinity doubles to Z = 0. It is stored as (0, 0), and comes out so.
#[inline(always)]
pub(in crate::interface) fn double<G: Stored, C: Coordinates<G>>(points: &mut [G::Point], times: usize) {
    let one = constant::<G, C>(G::BaseField::ONE);
    let zero = constant::<G, C>(G::BaseField::ZERO);

    // Each group's doubles, beside the product of the Z of all the groups before it.
    let mut results = Vec::with_capacity(points.len().div_ceil(C::LANES));
    let mut all_z = one;
    for group in points.chunks(C::LANES) {
        let mut result = Jacobian { x: load::<G, C>(group, X), y: load::<G, C>(group, Y), z: one };
        for _ in 0..times {
            result = result.double();
        }
        let infinite = result.z.zeros();
        result.x = result.x.blend(infinite, zero);
        result.y = result.y.blend(infinite, zero);
        result.z = result.z.blend(infinite, one);
        results.push((result, all_z));
        all_z = C::product(all_z.factor(), result.z.factor());
    }

    let mut exponent = G::BaseField::MODULUS;
    exponent.sub_with_borrow(&2u8.into());
    let [mut inverse] = power([all_z], exponent);
    for (group, (result, before)) in points.chunks_mut(C::LANES).zip(&results).rev() {
        let point = Affine { x: result.x, y: result.y }.scaled(C::product(inverse.factor(), before.factor()));
        inverse = C::product(inverse.factor(), result.z.factor());
        store(point.x, group, X);
        store(point.y, group, Y);
    }
}
