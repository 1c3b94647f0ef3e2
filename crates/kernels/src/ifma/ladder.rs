//! Products that share a factor, and with it most of their Montgomery reduction.
//!
//! a w / R is the sum over a's limbs of a_i w / 2^(52 (N - i)). Each of those multiples of w is one reduction step
//! from the one before: a *rung*. With the rungs made once, a product needs only one step of its own. At five
//! limbs two products so take 160 IFMA, where they would take 200 apart.

use super::field::Lanes;
use super::modulus::{LIMB_BITS, LIMB_MASK, Modulus};
use super::vector::{Vector, each};

/// w, w / 2^52, w / 2^104 and so on, modulo p.
pub(crate) struct Ladder<F, const N: usize> {
    loose: Lanes<F, N>,
    rippled: Lanes<F, N>,
    one: Vector,
}

impl<F: Modulus<N>, const N: usize> Ladder<F, N> {
    /// Takes a loose w, none of whose limbs is negative.
    #[inline(always)]
    pub(crate) fn new(factor: Lanes<F, N>) -> Self {
        Self { loose: factor, rippled: factor, one: Vector::splat(unsafe { std::ptr::read_volatile(&1) }) }
    }

    /// The next rung, rippled. Each after the first is below (1 + 2^-48) p, and takes 2 N IFMA.
    #[inline(always)]
    pub(crate) fn rung(&mut self, rung: usize) -> Lanes<F, N> {
        if rung > 0 {
            let m = Vector::ZERO.add_low(self.loose.0[0], Vector::splat(F::NEGATED_INVERSE));
            let mut upper = Lanes::ZERO;
            each!(i in 2..N => upper.0[i - 1] = self.loose.0[i]);
            // The ripple has passed on all of the lowest limb's carry but the one that m p makes.
            upper.0[0] = self.rippled.0[1];
            self.loose = add_upper(upper, m);
            self.loose.0[0] = self.loose.0[0] + m.min(self.one);
        }
        self.rippled = self.loose.ripple();
        self.rippled
    }
}

/// A product with a ladder's factor, summed a rung at a time.
pub(crate) struct Product<F, const N: usize> {
    /// The column that the last step clears, plus 2^52 - 1 so that its plain shift is the carry.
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
        let (inverse, mut upper) = (Vector::splat(F::NEGATED_INVERSE), self.upper);
        upper.0[0] = upper.0[0] + self.lowest.shift_right(LIMB_BITS);
        add_upper(upper, inverse.add_low(self.lowest, inverse))
    }
}

/// Adds m p / 2^52, rounded down: 2 N - 1 IFMA.
#[inline(always)]
fn add_upper<F: Modulus<N>, const N: usize>(mut upper: Lanes<F, N>, m: Vector) -> Lanes<F, N> {
    let p = Lanes::<F, N>::splat(&F::P);
    each!(i in 1..N => upper.0[i - 1] = upper.0[i - 1].add_low(m, p.0[i]));
    each!(i in 0..N => upper.0[i] = upper.0[i].add_high(m, p.0[i]));
    upper
}
