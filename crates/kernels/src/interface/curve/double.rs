//! Each point times the same power of two.

use ark_ff::{AdditiveGroup, Field};

use super::jacobian::Jacobian;
use super::normalize::Results;
use super::{X, Y, constant, load};
use crate::element::stored::Stored;
use crate::interface::coordinates::Coordinates;

/// The subgroup's order is odd, so only infinity doubles to Z = 0. It is stored as (0, 0), and comes out so.
#[inline(always)]
pub(in crate::interface) fn double<G: Stored, C: Coordinates<G>>(points: &mut [G::Point], times: usize) {
    let one = constant::<G, C>(G::BaseField::ONE);
    let zero = constant::<G, C>(G::BaseField::ZERO);

    let mut results = Results::<C>::new(points.len());
    for group in points.chunks(C::LANES) {
        let mut result = Jacobian { x: load::<G, C>(group, X), y: load::<G, C>(group, Y), z: one };
        for _ in 0..times {
            result = result.double();
        }
        let infinite = result.z.zeros();
        result.x = result.x.blend(infinite, zero);
        result.y = result.y.blend(infinite, zero);
        result.z = result.z.blend(infinite, one);
        results.push(result);
    }
    results.store(points);
}
