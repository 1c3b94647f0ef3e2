//! A batch of point additions, eight at a time. Nearly all of an MSM is spent in this module's two loops.
//!
//! With dx = x2 - x1, dy = y2 - y1 and slope s = dy / dx, a sum is x3 = s^2 - x1 - x2, y3 = s (x1 - x3) - y1.
//! The [`forward`] pass multiplies the dx together, and the [`backward`] pass takes the inverse of that product apart.
//! The six products of an addition come in three pairs with a factor in common, so each pair shares a [`ladder`].
//!
//! The processor multiplies on two pipes, shifts on two others, and looks only some forty instructions ahead for work.
//! So both loops are pipelined by hand: between the rows of one group's products go the *chores* of its neighbours,
//! their loads, carries and stores. The compiler keeps that order as long as memory is used through [`ordered`].
//! That is for five limbs. BLS12-381's eight would not fit the registers, and take the plain loops of [`wide`].
//!
//! Bounds, in multiples of p: a stored coordinate is below 3.7, a difference below 9, and a product below N + 1.

mod backward;
mod forward;
mod ladder;
mod ordered;
mod points;
mod wide;

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable};
use points::{Offsets, Point};

use super::field::Lanes;
use super::modulus::Modulus;
use super::vector::{Vector, ifma};
use crate::element::coordinate::Coordinate;
use crate::interface::batch::{Addition, BATCH_LEN_MAX, Batch, LANES};

/// Offsets have 32 bits, which is enough for 2^25 points.
const ARRAY_BYTES_MAX: usize = 1 << 32;

/// What the forward pass leaves for the backward pass, for one group.
#[derive(Clone, Copy)]
#[repr(C)]
struct Slot<F, const N: usize> {
    /// 4p - x1, loose.
    minus_x: Lanes<F, N>,
    /// 5p - y1, loose.
    minus_y: Lanes<F, N>,
    /// Carried.
    dx: Lanes<F, N>,
    /// dy, and once the forward pass is through, dy times the dx before it in its chain. Rippled.
    rise: Lanes<F, N>,
}

// SAFETY: four arrays of vectors, with no padding.
unsafe impl<F, const N: usize> Zeroable for Slot<F, N> {}
// SAFETY: as above.
unsafe impl<F: Copy + 'static, const N: usize> Pod for Slot<F, N> {}

/// For each group and one more, a slot and two lines of offsets.
pub(crate) const fn scratch_lines(limbs: usize) -> usize {
    (4 * limbs + 2) * (BATCH_LEN_MAX / LANES + 1)
}

/// Does the batch. False, with no sum written, if it may hold a doubling, a cancellation or a point at infinity.
pub(crate) fn add<F, const N: usize, const W: usize>(batch: &mut Batch<Point<W>>) -> bool
where
    F: Modulus<N> + Coordinate,
{
    let Batch { sums, bases, groups, base_groups, scratch, ahead } = batch;
    if size_of_val(*sums).max(size_of_val(*bases)) > ARRAY_BYTES_MAX {
        return false;
    }
    let (offsets, scratch) = scratch.split_at_mut(groups.len());
    let (later, scratch) = scratch.split_at_mut(groups.len() + 2);
    let (offsets, later) = (bytemuck::cast_slice_mut(offsets), bytemuck::cast_slice_mut(later));
    let slots = bytemuck::cast_slice_mut::<_, Slot<F, N>>(&mut scratch[..4 * N * (groups.len() + 1)]);
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    // Both passes need offsets of points in the arrays: each index is checked first, and no offset overflows.
    unsafe {
        check_indices(&groups[..*base_groups], sums.len(), bases.len());
        check_indices(&groups[*base_groups..], sums.len(), sums.len());
        find_offsets::<W>(groups, offsets);
        find_offsets::<W>(ahead.additions.as_chunks().0, later);
        let operands = forward::Operands { sums, bases, groups, offsets, base_groups: *base_groups };
        let products = if const { N > 5 } { wide::forward(&operands, slots) } else { forward::run(&operands, slots) };
        let Some(inverses) = products.and_then(|products| invert(products)) else {
            return false;
        };
        let ahead = backward::Ahead { offsets: later, bases, words: ahead.words };
        if const { N > 5 } {
            wide::backward(sums, offsets, slots, inverses, &ahead);
        } else {
            backward::run(sums, offsets, slots, inverses, &ahead);
        }
    }
    true
}

ifma! {
    fn check_indices(groups: &[[Addition; LANES]], targets: usize, sources: usize) {
        let mut largest = _mm512_setzero_si512();
        for group in groups {
            largest = _mm512_max_epu32(largest, (bytemuck::must_cast::<_, Vector>(*group) & Vector::splat(!0 >> 1)).0);
        }
        let largest: [Addition; LANES] = bytemuck::must_cast(Vector(largest));
        assert!(groups.is_empty() || largest.iter().all(|lane| lane.target() < targets && lane.source() < sources));
    }

    /// Multiplies each index by the size of a point. The product wraps, which drops the sign.
    fn find_offsets<const W: usize>(groups: &[[Addition; LANES]], offsets: &mut [Offsets]) {
        let (size, mut groups) = (_mm512_set1_epi32(size_of::<Point<W>>() as i32), groups.iter());
        for offsets in offsets {
            let group = groups.next().map_or(Vector::ZERO, |group| bytemuck::must_cast(*group));
            *offsets = bytemuck::must_cast(Vector(_mm512_mullo_epi32(group.0, size)));
        }
    }

    /// Minus the inverses of sixteen lanes, for one inversion. None if any lane is zero.
    #[inline(never)]
    fn invert<F: Modulus<N> + Coordinate, const N: usize>([a, b]: [Lanes<F, N>; 2]) -> Option<[Lanes<F, N>; 2]> {
        let (a, b) = (a.carry(), b.carry());
        let (mut all, mut others) = ((a * b).carry(), Lanes::splat(&F::R));
        for bit in [1, 2, 4] {
            let partner = all.permute(Vector::new(std::array::from_fn(|lane| lane as u64 ^ bit)));
            (all, others) = ((all * partner).carry(), (others * partner).carry());
        }
        let inverse = -F::from_limbs(all.canonical().lane(0)).inverse_quickly()?;
        let inverses = (others * Lanes::splat(&inverse.to_limbs())).carry();
        Some([inverses * b, inverses * a])
    }
}
