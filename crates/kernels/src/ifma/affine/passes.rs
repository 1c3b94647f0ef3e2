//! The two passes over a batch.

use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};

use super::ordered::read;
use super::points::{Offsets, Point, SOURCE, TARGET, lift, load, store};
use super::slot::Slot;
use crate::buffer::{align_stack, prefetch};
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
            align_stack();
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
            align_stack();
            for (block, slots) in slots.chunks_mut(BLOCK_LEN).enumerate().rev() {
                let first = block * BLOCK_LEN;
                self.find_slopes(first, slots, &mut inverses);
                // Five limbs are too few sums to keep the multipliers busy, so their slots go two at a time.
                let paired = if const { N <= 5 } { slots.len() / 2 * 2 } else { 0 };
                let (pairs, singles) = slots.split_at_mut(paired);
                // SAFETY: the caller vouches for the offsets.
                unsafe {
                    self.write_sums::<F, N, 2>(first, pairs.as_chunks_mut().0);
                    self.write_sums::<F, N, 1>(first + paired, singles.as_chunks_mut().0);
                }
            }
        }
    }

    /// The first step back, for the slots from `first` on.
    #[inline(always)]
    fn find_slopes<F: Modulus<N>, const N: usize>(
        &self,
        first: usize,
        slots: &mut [Slot<F, N>],
        inverses: &mut [Lanes<F, N>; 2],
    ) {
        let later = &self.later[first..][..slots.len()];
        for (index, (slot, later)) in slots.iter_mut().zip(later).enumerate().rev() {
            self.fetch::<0, 3>(later);
            prefetch(self.words.as_ptr().wrapping_add(self.words.len().min(16 * (first + index))));
            slot.multiply(&mut inverses[index % 2]);
        }
    }

    /// The other steps, for the slots from `first` on, `K` of them in lockstep.
    ///
    /// # Safety
    /// The targets' offsets must be those of points in `sums`.
    #[inline(always)]
    unsafe fn write_sums<F: Modulus<N>, const N: usize, const K: usize>(
        &mut self,
        first: usize,
        slots: &mut [[Slot<F, N>; K]],
    ) {
        let (offsets, later) = (self.offsets[first..].as_chunks::<K>().0, self.later[first..].as_chunks::<K>().0);
        for (slots, later) in slots.iter_mut().zip(later) {
            each!(k in 0..K => self.fetch::<3, 5>(&later[k]));
            Slot::find_x(slots);
        }
        for (index, (slots, (offsets, later))) in slots.iter().zip(offsets.iter().zip(later)).enumerate() {
            each!(k in 0..K => self.fetch::<5, 8>(&later[k]));
            let mut y = Slot::find_y(slots);
            // With a base, y is below 3p already.
            if first + K * (index + 1) > self.base_groups {
                each!(k in 0..K => y[k] = lift(y[k]));
            }
            // SAFETY: the caller vouches for the offsets.
            each!(k in 0..K => unsafe { store(self.sums.as_mut_ptr(), &offsets[k], [slots[k].x(), y[k]]) });
        }
    }

    /// Asks for the points of some lanes of a later group. In one burst they would fill the processor's queues and stall
    /// it. The forward pass keeps those queues full by itself, so it asks for none.
    #[inline(always)]
    fn fetch<const FROM: usize, const TO: usize>(&self, offsets: &Offsets) {
        each!(lane in FROM..TO => self.prefetch_points::<_MM_HINT_T1>(&offsets[lane]));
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
