//! Products that share a factor, and with it most of their Montgomery reduction.
//!
//! a w / R is the sum over a's limbs of a_i w / 2^(52 (N - i)). Each of those multiples of w is one reduction step
//! from the one before: a *rung*. With the rungs made once, a product needs only one step of its own. At five
//! limbs two products so take 160 IFMA, where they would take 200 apart.

use super::field::Lanes;
use super::modulus::{LIMB_BITS, LIMB_MASK, Modulus};
use super::vector::{Vector, each};

/// w, w / 2^52, w / 2^104 and so on, modulo p.
pub(crate) struct Ladder<F, const N: usize>(Lanes<F, N>);

impl<F: Modulus<N>, const N: usize> Ladder<F, N> {
    /// Takes a loose w, none of whose limbs is negative.
    #[inline(always)]
    pub(crate) fn new(factor: Lanes<F, N>) -> Self {
        Self(factor)
    }

    /// The next rung, rippled. Each after the first is below (1 + 2^-48) p, and takes 2 N IFMA.
    #[inline(always)]
    pub(crate) fn rung(&mut self, rung: usize) -> Lanes<F, N> {
        if rung > 0 {
            let mut upper = Lanes::ZERO;
            each!(i in 1..N => upper.0[i - 1] = self.0.0[i]);
            self.0 = step(self.0.0[0] + Vector::splat(LIMB_MASK), upper);
        }
        self.0.ripple()
    }
}

/// A product with a ladder's factor, summed a rung at a time.
pub(crate) struct Product<F, const N: usize> {
    /// The column that the last step clears, plus 2^52 - 1.
    lowest: Vector,
    upper: Lanes<F, N>,
}

impl<F: Modulus<N>, const N: usize> Product<F, N> {
    #[inline(always)]
    pub(crate) fn new() -> Self {
        Self::plus(Lanes::ZERO)
    }

    /// A product to which a loose value is added, for nothing.
    #[inline(always)]
    pub(crate) fn plus(addend: Lanes<F, N>) -> Self {
        Self { lowest: Vector::splat(LIMB_MASK), upper: addend }
    }

    /// Adds a rung times its limb of the other factor, which must be rippled or carried: 2 N IFMA.
    #[inline(always)]
    pub(crate) fn add(&mut self, rung: usize, multiple: &Lanes<F, N>, other: &Lanes<F, N>) {
        let (limb, upper) = (other.0[N - 1 - rung], &mut self.upper.0);
        self.lowest = self.lowest.add_low(limb, multiple.0[0]);
        each!(i in 1..N => upper[i - 1] = upper[i - 1].add_low(limb, multiple.0[i]));
        each!(i in 0..N => upper[i] = upper[i].add_high(limb, multiple.0[i]));
    }

    /// a w / R, loose and below a w / R + (N + 2^-40) p: 2 N IFMA.
    #[inline(always)]
    pub(crate) fn finish(self) -> Lanes<F, N> {
        step(self.lowest, self.upper)
    }
}

/// Divides by 2^52 modulo p. The lowest column comes with 2^52 - 1 added, so that its plain shift is the carry.
#[inline(always)]
fn step<F: Modulus<N>, const N: usize>(lowest: Vector, mut upper: Lanes<F, N>) -> Lanes<F, N> {
    let (p, inverse) = (Lanes::<F, N>::splat(&F::P), Vector::splat(F::NEGATED_INVERSE));
    let m = inverse.add_low(lowest, inverse);
    upper.0[0] = upper.0[0] + lowest.shift_right(LIMB_BITS);
    each!(i in 1..N => upper.0[i - 1] = upper.0[i - 1].add_low(m, p.0[i]));
    each!(i in 0..N => upper.0[i] = upper.0[i].add_high(m, p.0[i]));
    upper
}
