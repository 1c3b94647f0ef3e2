//! Eight additions under way, and the steps that they go through.
//!
//! Bounds are in multiples of p. A stored coordinate is below 3.7, and that of a base below 1. A product from
//! [`pair_of_products`] is below N + 2, and any other below 2.

use bytemuck::{Pod, Zeroable};

use super::ladder::pair_of_products;
use super::limbs::{Ripple, Words, lift, lift_choice, lift_limb, limb};
use super::ordered::{constant, pin, read, write};
use super::pieces::Pieces;
use crate::ifma::field::{Columns, Lanes};
use crate::ifma::modulus::{LIMB_MASK, Modulus, times};
use crate::ifma::vector::{Vector, each};

/// The steps come in the order of this file, and the fields change their meaning on the way.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Slot<F, const N: usize> {
    /// Loose: 4p - x2, and after [`FindingX`] x3.
    x: Lanes<F, N>,
    /// Loose: -y2, and after [`FindingY`] y3.
    y: Lanes<F, N>,
    /// Rippled: x1 - x2, and after [`FindingX`] x3 - x2.
    run: Lanes<F, N>,
    /// Rippled: y1 - y2, then that times the runs before it, and then minus the slope.
    rise: Lanes<F, N>,
}

// SAFETY: four arrays of vectors, with no padding.
unsafe impl<F, const N: usize> Zeroable for Slot<F, N> {}
// SAFETY: as above.
unsafe impl<F: Copy + 'static, const N: usize> Pod for Slot<F, N> {}

impl<F: Modulus<N>, const N: usize> Slot<F, N> {
    /// Multiplies the rise by `chain`, and `chain` by the run, with other work `aside`.
    ///
    /// Forwards, `chain` is the product of the runs before this one. Backwards, it is minus the inverse of the product
    /// of those and this one, so the rise becomes minus the slope.
    #[inline(always)]
    pub(super) fn multiply(&mut self, chain: &mut Lanes<F, N>, aside: &mut impl Pieces) {
        let [longer, rise] = pair_of_products(chain.get(), [&self.run, &self.rise], aside);
        chain.set(longer);
        self.rise.set(rise.ripple());
    }

    /// x3 and y3, loose.
    #[inline(always)]
    pub(super) fn sum(&self) -> [&Lanes<F, N>; 2] {
        [&self.x, &self.y]
    }
}

/// Fills a slot from a group's words.
pub(super) struct Filling<'a, F, const N: usize, const W: usize> {
    pub slot: &'a mut Slot<F, N>,
    pub words: &'a Words<W>,
    /// A bit for each lane whose source is subtracted.
    pub subtracts: u8,
    /// A multiple of p that no source's y is above.
    pub bound: &'a Lanes<F, N>,
    /// The least of all y's lowest limbs so far.
    pub lowest_y: &'a mut Vector,
    /// Of the run, and of the rise.
    pub ripples: [Ripple; 2],
}

impl<F: Modulus<N>, const N: usize, const W: usize> Pieces for Filling<'_, F, N, W> {
    #[inline(always)]
    fn piece(&mut self, i: usize) {
        let Filling { slot, words: [[x1, y1], [x2, y2]], ripples: [run, rise], .. } = self;
        let minus_x2 = read(&const { &Lanes::<F, N>::constant(times(F::P, 4)) }.0[i]) - limb(x2, i);
        write(&mut slot.x.0[i], minus_x2);
        write(&mut slot.run.0[i], run.next(i, limb(x1, i) + minus_x2));

        let [y1, y2] = [limb(y1, i), limb(y2, i)];
        if i == 0 {
            write(self.lowest_y, read(self.lowest_y).min(y1).min(y2));
        }
        let minus_y2 = y2.blend(!self.subtracts, read(&self.bound.0[i]) - y2);
        write(&mut slot.y.0[i], minus_y2);
        write(&mut slot.rise.0[i], rise.next(i, y1 + minus_y2));
    }
}

/// Writes s² + 2 (4p - x2), loose.
pub(super) struct Squaring<'a, F, const N: usize> {
    slot: &'a Slot<F, N>,
    square: &'a mut Lanes<F, N>,
    columns: Columns<F, N>,
}

impl<'a, F: Modulus<N>, const N: usize> Squaring<'a, F, N> {
    #[inline(always)]
    pub(super) fn new(slot: &'a Slot<F, N>, square: &'a mut Lanes<F, N>) -> Self {
        Squaring { slot, square, columns: const { Columns::before_clearing(N) } }
    }
}

impl<F: Modulus<N>, const N: usize> Pieces for Squaring<'_, F, N> {
    #[inline(always)]
    fn piece(&mut self, i: usize) {
        if i == 0 {
            each!(j in 0..N => self.columns.start_column(N + j, read(&self.slot.x.0[j])));
            self.columns.start_with_square(&self.slot.rise.get());
        }
        clear(&mut self.columns, i);
        if i + 1 == N {
            self.square.set(self.columns.finish());
        }
    }
}

/// x3 = s² - (x1 - x2) - 2 x2, which is from -3.7 to 6 before it is lifted.
pub(super) struct FindingX<'a, F, const N: usize> {
    slot: &'a mut Slot<F, N>,
    square: &'a Lanes<F, N>,
    choice: Vector,
    run: Ripple,
}

impl<'a, F: Modulus<N>, const N: usize> FindingX<'a, F, N> {
    /// `square` is what [`Squaring`] wrote.
    #[inline(always)]
    pub(super) fn new(slot: &'a mut Slot<F, N>, square: &'a Lanes<F, N>) -> Self {
        FindingX { slot, square, choice: Vector::ZERO, run: Ripple::NEW }
    }

    #[inline(always)]
    fn unlifted(&self, i: usize) -> Vector {
        read(&self.square.0[i]) - (read(&self.slot.run.0[i]) & constant!(LIMB_MASK))
    }
}

impl<F: Modulus<N>, const N: usize> Pieces for FindingX<'_, F, N> {
    #[inline(always)]
    fn piece(&mut self, i: usize) {
        if i == 0 {
            self.choice = lift_choice::<F, N>(self.unlifted(N - 1));
        }
        let x3 = self.unlifted(i) + lift_limb::<F, N>(self.choice, i);
        write(&mut self.slot.run.0[i], self.run.next(i, x3 + read(&self.slot.x.0[i])));
        write(&mut self.slot.x.0[i], x3);
    }
}

/// y3 = -s (x3 - x2) - y2, which is less than 2 above -y2.
pub(super) struct FindingY<'a, F, const N: usize> {
    slot: &'a mut Slot<F, N>,
    /// Then y3 is below 3p, and needs no lift.
    has_bases: bool,
    minus_slope: Lanes<F, N>,
    columns: Columns<F, N>,
}

impl<'a, F: Modulus<N>, const N: usize> FindingY<'a, F, N> {
    #[inline(always)]
    pub(super) fn new(slot: &'a mut Slot<F, N>, has_bases: bool) -> Self {
        FindingY { slot, has_bases, minus_slope: Lanes::ZERO, columns: const { Columns::before_clearing(N) } }
    }
}

impl<F: Modulus<N>, const N: usize> Pieces for FindingY<'_, F, N> {
    #[inline(always)]
    fn piece(&mut self, i: usize) {
        if i == 0 {
            self.minus_slope = self.slot.rise.get();
            self.columns.start_column(N, read(&self.slot.y.0[0]));
        }
        // Each limb of -y2 is read just before its column is reached, which spares registers.
        if i + 1 < N {
            self.columns.start_column(N + i + 1, read(&self.slot.y.0[i + 1]));
        }
        self.columns.add_row(i, read(&self.slot.run.0[i]), &self.minus_slope);
        clear(&mut self.columns, i);
        if i + 1 == N {
            let y3 = self.columns.finish();
            self.slot.y.set(if self.has_bases { y3 } else { lift(y3) });
        }
    }
}

/// Clears a column, here and now.
#[inline(always)]
fn clear<F: Modulus<N>, const N: usize>(columns: &mut Columns<F, N>, at: usize) {
    columns.clear(at);
    each!(j in 0..N => pin(columns.column_mut(at + 1 + j)));
}
