//! The first pass over a batch: load the points, take their differences, and multiply the dx together.

use std::mem::swap;

use super::Slot;
use super::ladder::{Chores, pair_of_products};
use super::points::{Offsets, Point, SOURCE, TARGET, load};
use crate::ifma::field::Lanes;
use crate::ifma::modulus::{Modulus, times};
use crate::ifma::vector::{Vector, each, ifma};
use crate::interface::batch::{Addition, LANES};

/// A batch's points, and where each addition finds its two.
pub(super) struct Operands<'a, const W: usize> {
    pub sums: &'a [Point<W>],
    pub bases: &'a [Point<W>],
    pub groups: &'a [[Addition; LANES]],
    pub offsets: &'a [Offsets],
    pub base_groups: usize,
}

ifma! {
    /// Fills a slot for each group, and overwrites one more. Groups multiply their dx into two products in turn, so
    /// that none waits for the one before. Gives both products, the last group's first, or None if some y may be zero.
    ///
    /// # Safety
    /// The offsets must be those of points in the arrays.
    #[inline(never)]
    pub(super) unsafe fn run<F: Modulus<N>, const N: usize, const W: usize>(
        operands: &Operands<W>,
        slots: &mut [Slot<F, N>],
    ) -> Option<[Lanes<F, N>; 2]> {
        let mut products = [Lanes::splat(&F::R); 2];
        let [mut product, mut other] = products.each_mut();
        let mut first = Loader::new(operands, 0, &mut slots[0], Vector::splat(!0));
        each!(part in 0..4 => each!(step in 0..4 => first.chore(4 * part + step)));
        let (mut lowest_y, last) = (first.lowest_y, operands.groups.len() - 1);
        for index in 0..=last {
            let [slot, next, ..] = &mut slots[index..] else { unreachable!("there is a slot past the last group's") };
            let mut loader = Loader::new(operands, last.min(index + 1), next, lowest_y);
            let [rise, longer] = pair_of_products(product.get(), [&slot.rise, &slot.dx], &mut loader);
            slot.rise.set(rise.ripple());
            product.set(longer);
            lowest_y = loader.lowest_y;
            swap(&mut product, &mut other);
        }
        (lowest_y.nonzero() == u8::MAX).then_some([*other, *product])
    }
}

/// Fills one slot. Each of x1, y1, x2 and y2 has four steps, of which the second lets its loads arrive.
struct Loader<'a, F, const N: usize, const W: usize> {
    sums: *const Point<W>,
    sources: *const Point<W>,
    offsets: &'a Offsets,
    subtract: u8,
    slot: &'a mut Slot<F, N>,
    /// In each lane, the least of the lowest limbs of every y so far.
    lowest_y: Vector,
    words: [Vector; W],
    value: Lanes<F, N>,
}

impl<'a, F: Modulus<N>, const N: usize, const W: usize> Loader<'a, F, N, W> {
    #[inline(always)]
    fn new(operands: &Operands<'a, W>, index: usize, slot: &'a mut Slot<F, N>, lowest_y: Vector) -> Self {
        let Operands { sums, bases, groups, offsets, base_groups } = *operands;
        Self {
            sums: sums.as_ptr(),
            sources: if index < base_groups { bases.as_ptr() } else { sums.as_ptr() },
            offsets: &offsets[index],
            subtract: bytemuck::must_cast::<_, Vector>(groups[index]).negative(),
            slot,
            lowest_y,
            words: const { [Vector::ZERO; W] },
            value: Lanes::ZERO,
        }
    }
}

impl<F: Modulus<N>, const N: usize, const W: usize> Chores for Loader<'_, F, N, W> {
    #[inline(always)]
    fn chore(&mut self, step: usize) {
        const X1: usize = 0;
        const Y1: usize = 1;
        const X2: usize = 2;
        const Y2: usize = 3;
        let (slot, value, part) = (&mut *self.slot, self.value, step / 4);
        match (part, step % 4) {
            // SAFETY: only `run` makes a loader, and its caller vouches for the offsets.
            (X1 | Y1, 0) => self.words = unsafe { load(self.sums, self.offsets, TARGET, part % 2) },
            // SAFETY: as above.
            (X2 | Y2, 0) => self.words = unsafe { load(self.sources, self.offsets, SOURCE, part % 2) },
            (X1 | X2, 2) => self.value = Lanes::from_words(&self.words),
            (Y1 | Y2, 2) => {
                self.value = Lanes::from_words(&self.words);
                self.lowest_y = self.lowest_y.min(self.value.0[0]);
            }
            (X1, 3) => slot.minus_x.set(const { &Lanes::constant(times(F::P, 4)) }.get() - value),
            (Y1, 3) => slot.minus_y.set(const { &Lanes::constant(times(F::P, 5)) }.get() - value),
            (X2, 3) => slot.dx.set((slot.minus_x.get() + value).carry()),
            (Y2, 3) => slot.rise.set((slot.minus_y.get() + value.blend(self.subtract, Lanes::ZERO - value)).ripple()),
            _ => {}
        }
    }
}
