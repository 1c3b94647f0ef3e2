//! A batch of point additions, eight at a time. Nearly all of an MSM is spent in this module's loops.
//!
//! With the run x1 - x2, the rise y1 - y2 and the slope s = rise / run, a sum is
//!
//! ```text
//! x3 = s² - x1 - x2          y3 = -s (x3 - x2) - y2
//! ```
//!
//! The first of two [`passes`] multiplies the runs together, and the second takes the inverse of that product apart.
//! Four of an addition's six products come in pairs with a factor in common, so each pair shares a [`ladder`]. The
//! steps of a [`slot`] come in [`pieces`], so that those with no products can fill the gaps of the others.

mod ladder;
mod limbs;
mod ordered;
mod passes;
mod pieces;
mod points;
mod rotate;
mod slot;
mod tall_ladder;

use std::arch::x86_64::*;
use std::sync::LazyLock;

use passes::{Passes, SPARE_GROUPS};
use points::{Offsets, Point};
pub(crate) use rotate::rotate;
use slot::Slot;

use super::field::Lanes;
use super::modulus::Modulus;
use super::vector::{Vector, ifma};
use crate::buffer::align_stack;
use crate::element::coordinate::Coordinate;
use crate::interface::batch::{Addition, BATCH_LEN, BATCH_LEN_MAX, Batch, LANES, LONG_BATCH_LEN};

/// Offsets have 32 bits, which is enough for 2^25 points.
const ARRAY_BYTES_MAX: usize = 1 << 32;

/// A batch's inversion takes as long as 60 additions. Long batches are 3% faster with 2 MiB of second-level cache, and
/// no faster with 1 MiB: journal/busy-cores.md.
pub(crate) fn batch_len() -> usize {
    static CACHE_KIB: LazyLock<u32> = LazyLock::new(|| __cpuid(0x8000_0006).ecx >> 16);
    if *CACHE_KIB >= 2 << 10 { LONG_BATCH_LEN } else { BATCH_LEN }
}

/// For each group, a slot and two lines of offsets.
pub(crate) const fn scratch_lines(limbs: usize) -> usize {
    (4 * limbs + 2) * (BATCH_LEN_MAX / LANES + SPARE_GROUPS)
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
    let (offsets, scratch) = scratch.split_at_mut(groups.len() + SPARE_GROUPS);
    let (later, scratch) = scratch.split_at_mut(groups.len());
    let (offsets, later) = (bytemuck::cast_slice_mut(offsets), bytemuck::cast_slice_mut(later));
    let slots = bytemuck::cast_slice_mut::<_, Slot<F, N>>(&mut scratch[..4 * N * (groups.len() + SPARE_GROUPS)]);
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    // Both passes need offsets of points in the arrays: each index is checked first, and no offset overflows.
    unsafe {
        check_indices(&groups[..*base_groups], sums.len(), bases.len());
        check_indices(&groups[*base_groups..], sums.len(), sums.len());
        find_offsets::<W>(groups, offsets);
        find_offsets::<W>(ahead.additions.as_chunks().0, later);
        let mut passes = Passes { sums, bases, groups, base_groups: *base_groups, offsets, later, words: ahead.words };
        let Some(inverses) = passes.forward(slots).and_then(|products| invert(products)) else {
            return false;
        };
        passes.backward(slots, inverses);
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

    /// Multiplies each index by the size of a point. The product wraps, which drops the sign. Any further
    /// offsets repeat the last group's.
    fn find_offsets<const W: usize>(groups: &[[Addition; LANES]], offsets: &mut [Offsets]) {
        let (size, mut groups, mut group) = (_mm512_set1_epi32(size_of::<Point<W>>() as i32), groups.iter(), Vector::ZERO);
        for offsets in offsets {
            group = groups.next().map_or(group, |group| bytemuck::must_cast(*group));
            *offsets = bytemuck::must_cast(Vector(_mm512_mullo_epi32(group.0, size)));
        }
    }

    /// Minus the inverses of sixteen lanes, for one inversion. None if any lane is zero.
    #[inline(never)]
    fn invert<F: Modulus<N> + Coordinate, const N: usize>([a, b]: [Lanes<F, N>; 2]) -> Option<[Lanes<F, N>; 2]> {
        align_stack();
        let (a, b) = (a.carry(), b.carry());
        let (mut all, mut others) = ((a * b).carry(), Lanes::ZERO);
        for bit in [1, 2, 4] {
            let partner = all.permute(Vector::new(std::array::from_fn(|lane| lane as u64 ^ bit)));
            (all, others) = ((all * partner).carry(), if bit == 1 { partner } else { (others * partner).carry() });
        }
        let inverse = -F::from_limbs(all.canonical().lane(0)).inverse_quickly()?;
        let inverses = (others * Lanes::splat(&inverse.to_limbs())).carry();
        Some([inverses * b, inverses * a])
    }
}
