//! The two passes for coordinates of more than five limbs, in plain loops of one product at a time.
//!
//! At eight limbs a ladder, its two products and their chores need over forty registers, and the processor has 32.
//! Spilling the rest costs more than the ladder and the pipelining save.
//!
//! A product with a shared factor is below 5p here, and any other below 2p.

use super::Slot;
use super::backward::Ahead;
use super::forward::Operands;
use super::points::{Offsets, Point, SOURCE, TARGET, lift, load, pack, store};
use crate::ifma::field::{Columns, Lanes};
use crate::ifma::modulus::Modulus;
use crate::ifma::vector::{Vector, each, ifma};

ifma! {
    /// As [`forward::run`](super::forward::run).
    ///
    /// # Safety
    /// The offsets must be those of points in the arrays.
    #[inline(never)]
    pub(super) unsafe fn forward<F: Modulus<N>, const N: usize, const W: usize>(
        operands: &Operands<W>,
        slots: &mut [Slot<F, N>],
    ) -> Option<[Lanes<F, N>; 2]> {
        let Operands { sums, bases, groups, offsets, base_groups } = *operands;
        let slots = &mut slots[..groups.len()];
        let mut lowest_y = Vector::splat(!0);
        for (index, (slot, offsets)) in slots.iter_mut().zip(offsets).enumerate() {
            let sources = if index < base_groups { bases } else { sums };
            let subtract = bytemuck::must_cast::<_, Vector>(groups[index]).negative();
            // SAFETY: the caller vouches for the offsets.
            unsafe {
                let minus_x = Lanes::p_times::<4>() - Lanes::from_words(&load(sums.as_ptr(), offsets, TARGET, 0));
                slot.minus_x.set(minus_x);
                slot.dx.set((minus_x + Lanes::from_words(&load(sources.as_ptr(), offsets, SOURCE, 0))).carry());
                let y1 = Lanes::<F, N>::from_words(&load(sums.as_ptr(), offsets, TARGET, 1));
                let minus_y = Lanes::p_times::<5>() - y1;
                slot.minus_y.set(minus_y);
                let y2 = Lanes::<F, N>::from_words(&load(sources.as_ptr(), offsets, SOURCE, 1));
                slot.rise.set((minus_y + y2).blend(subtract, minus_y - y2).ripple());
                lowest_y = lowest_y.min(y1.0[0]).min(y2.0[0]);
            }
        }

        let mut products = [Lanes::splat(&F::R); 2];
        for (slot, groups_after) in slots.iter_mut().zip((0..groups.len()).rev()) {
            let product = &mut products[groups_after % 2];
            let shared = product.get().share();
            product.set(shared.times(&slot.dx).carry());
            slot.rise.set(shared.times(&slot.rise).ripple());
        }
        (lowest_y.nonzero() == u8::MAX).then_some(products)
    }

    /// As [`backward::run`](super::backward::run). Each of its three loops fetches a share of the next batch.
    ///
    /// # Safety
    /// The targets' offsets must be those of points in `sums`.
    #[inline(never)]
    pub(super) unsafe fn backward<F: Modulus<N>, const N: usize, const W: usize>(
        sums: &mut [Point<W>],
        offsets: &[Offsets],
        slots: &mut [Slot<F, N>],
        inverses: [Lanes<F, N>; 2],
        ahead: &Ahead<W>,
    ) {
        let slots = &mut slots[..offsets.len()];
        let mut inverses = [inverses[0].carry(), inverses[1].carry()];
        for (turn, (slot, later)) in slots.iter_mut().rev().zip(ahead.offsets).enumerate() {
            let inverse = &mut inverses[turn % 2];
            let shared = inverse.get().share();
            each!(lane in 0..2 => ahead.fetch(sums.as_ptr(), later, lane));
            inverse.set(shared.times(&slot.dx).carry());
            each!(lane in 2..4 => ahead.fetch(sums.as_ptr(), later, lane));
            slot.rise.set(shared.times(&slot.rise).carry());
            ahead.fetch_words(turn);
        }

        // A slot's rise is now minus the slope. Its dx becomes x3 - x1.
        for ((slot, offsets), later) in slots.iter_mut().zip(offsets).zip(ahead.offsets) {
            let mut square = Columns::before_clearing(N);
            square.start_with_square(&slot.rise.get());
            each!(lane in 4..6 => ahead.fetch(sums.as_ptr(), later, lane));
            each!(i in 0..N => square.clear(i));
            let minus_x = slot.minus_x.get();
            let x = lift(square.finish() + minus_x + minus_x - slot.dx.get());
            // SAFETY: the caller vouches for the offsets.
            unsafe { store(sums.as_mut_ptr(), offsets, 0, pack::<F, N, W>(x.ripple())) };
            slot.dx.set((x + minus_x).ripple());
        }

        for ((slot, offsets), later) in slots.iter().zip(offsets).zip(ahead.offsets) {
            each!(lane in 6..8 => ahead.fetch(sums.as_ptr(), later, lane));
            let y = lift(slot.dx * slot.rise + slot.minus_y.get());
            // SAFETY: the caller vouches for the offsets.
            unsafe { store(sums.as_mut_ptr(), offsets, 1, pack::<F, N, W>(y.ripple())) };
        }
    }
}
