//! The two passes over a batch.

use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};

use super::ordered::read;
use super::points::{Offsets, Point, SOURCE, TARGET, lift, load, store};
use super::slot::Slot;
use crate::buffer::prefetch;
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{Modulus, times};
use crate::ifma::vector::{Vector, each, ifma};
use crate::interface::batch::{Addition, LANES};

/// The backward pass takes this many groups through all of its steps, so that they stay in the first-level cache.
const BLOCK_LEN: usize = 16;

/// A batch's points, where each addition finds its two, and what to fetch for the next batch.
pub(super) struct Passes<'a, const W: usize> {
    pub sums: &'a mut [Point<W>],
    pub bases: &'a [Point<W>],
    pub groups: &'a [[Addition; LANES]],
    pub base_groups: usize,
    /// For each group.
    pub offsets: &'a [Offsets],
    /// As many, of the next batch.
    pub later: &'a [Offsets],
    /// Digits that will be read next.
    pub words: &'a [u32],
}

impl<const W: usize> Passes<'_, W> {
    ifma! {
        /// Fills a slot for each group. Even and odd groups each multiply their runs into a product of their own, so
        /// that none waits for the one before. Gives both products, or None if some y may be zero.
        ///
        /// # Safety
        /// The offsets must be those of points in the arrays.
        #[inline(never)]
        pub(super) unsafe fn forward<F: Modulus<N>, const N: usize>(
            &self,
            slots: &mut [Slot<F, N>],
        ) -> Option<[Lanes<F, N>; 2]> {
            let (mut products, mut lowest_y) = ([Lanes::splat(&F::R); 2], Vector::splat(!0));
            for index in 0..=slots.len() {
                if let Some(slot) = slots.get_mut(index) {
                    let (sources, bound) = if index < self.base_groups {
                        (self.bases, const { &Lanes::<F, N>::constant(F::P) })
                    } else {
                        (&*self.sums, const { &Lanes::<F, N>::constant(times(F::P, 4)) })
                    };
                    // SAFETY: the caller vouches for the offsets.
                    let [x2, y2] = unsafe { load::<F, N, W>(sources.as_ptr(), &self.offsets[index], SOURCE) };
                    // SAFETY: as above.
                    let [x1, y1] = unsafe { load::<F, N, W>(self.sums.as_ptr(), &self.offsets[index], TARGET) };
                    lowest_y = lowest_y.min(y1.0[0]).min(y2.0[0]);
                    let subtract = bytemuck::must_cast::<_, Vector>(self.groups[index]).negative();
                    slot.prepare([x1, y1], [x2, y2.blend(!subtract, bound.get() - y2)]);
                    self.fetch::<0>(&self.later[index]);
                }
                if let Some(next) = self.offsets.get(index + 1) {
                    each!(lane in 0..8 => self.prefetch_points::<_MM_HINT_T0>(&next[lane]));
                }
                if let Some(before) = index.checked_sub(1) {
                    slots[before].multiply(&mut products[before % 2]);
                }
            }
            (lowest_y.nonzero() == u8::MAX).then_some(products)
        }

        /// Takes minus the inverses of those products apart, and writes the sums.
        ///
        /// # Safety
        /// The targets' offsets must be those of points in `sums`.
        #[inline(never)]
        pub(super) unsafe fn backward<F: Modulus<N>, const N: usize>(
            &mut self,
            slots: &mut [Slot<F, N>],
            mut inverses: [Lanes<F, N>; 2],
        ) {
            for (block, slots) in slots.chunks_mut(BLOCK_LEN).enumerate().rev() {
                let first = block * BLOCK_LEN;
                let (offsets, later) = (&self.offsets[first..], &self.later[first..][..slots.len()]);
                for (index, (slot, later)) in slots.iter_mut().zip(later).enumerate().rev() {
                    self.fetch::<1>(later);
                    prefetch(self.words.as_ptr().wrapping_add(self.words.len().min(16 * (first + index))));
                    slot.multiply(&mut inverses[index % 2]);
                }
                for (slot, later) in slots.iter_mut().zip(later) {
                    self.fetch::<2>(later);
                    slot.find_x();
                }
                for (index, ((slot, offsets), later)) in (first..).zip(slots.iter().zip(offsets).zip(later)) {
                    self.fetch::<3>(later);
                    let [x, mut y] = slot.sum();
                    // With a base, y is below 3p already.
                    if index >= self.base_groups {
                        y = lift(y);
                    }
                    // SAFETY: the caller vouches for the offsets.
                    unsafe { store(self.sums.as_mut_ptr(), offsets, [x, y]) };
                }
            }
        }
    }

    /// Asks for a quarter of a later group's points. In one burst they would fill the processor's queues and stall it.
    #[inline(always)]
    fn fetch<const QUARTER: usize>(&self, offsets: &Offsets) {
        each!(lane in 0..2 => self.prefetch_points::<_MM_HINT_T1>(&offsets[2 * QUARTER + lane]));
    }

    /// Asks for an addition's two points, taking its source for a base.
    #[inline(always)]
    fn prefetch_points<const HINT: i32>(&self, offsets: &[u32; 2]) {
        each!(half in 0..2 => {
            let points = if half == SOURCE { self.bases.as_ptr() } else { self.sums.as_ptr() };
            let point = points.wrapping_byte_add(read(&offsets[half]) as usize);
            each!(line in 0..size_of::<Point<W>>().div_ceil(64) => {
                // SAFETY: a prefetch is only a hint, at any address.
                unsafe { _mm_prefetch::<HINT>(point.wrapping_byte_add(64 * line).cast()) };
            });
        });
    }
}
