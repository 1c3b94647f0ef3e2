//! A field element in each lane, as `N` signed limbs: sums, and the reductions that keep them in bounds.
//!
//! Values are lazy: any representative of either sign will do, in limbs that need not be balanced. How far that may go
//! is checked by the limbs' own [ranges](super::limb). Memory holds no ranges, so an element is [kept](Lanes::keep)
//! under stated [`Bounds`], which is checked too, and [recalled](Lanes::recall) under the same.

use std::marker::PhantomData;
use std::ops::{Add, Neg, Sub};

use super::column::{Carry, Column};
use super::limb::{Limb, ROUNDER, power_of_two};
use super::modulus::Modulus;
use super::vector::{Vector, unroll};

/// How far from zero an element in memory may be, in thousandths.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    /// Each limb but the top one, over the 2^(B - 1) of a balanced limb.
    pub limb: i64,
    /// The top limb over that of p, which is as good as the value over p.
    pub value: i64,
}

/// What [`Lanes::reduce`] gives.
pub(super) const REDUCED: Bounds = Bounds { limb: 1001, value: 501 };

#[derive(Clone, Copy)]
pub(super) struct Lanes<V, F, const N: usize>(pub [Limb<V>; N], PhantomData<F>);

impl<V: Vector, F: Modulus<N>, const N: usize> Lanes<V, F, N> {
    #[inline(always)]
    pub(super) fn zero() -> Self {
        // At run time `[x; N]` would be a loop, which hides the ranges from the compiler.
        const { Self([Limb { lanes: bytemuck::zeroed(), min: 0, max: 0 }; N], PhantomData) }
    }

    /// The same limbs in every lane.
    #[inline(always)]
    pub(super) fn constant(limbs: [i64; N]) -> Self {
        let mut lanes = Self::zero();
        unroll!(i in 0..N => lanes.0[i] = Limb::constant(limbs[i]));
        lanes
    }

    /// The limbs without their ranges, which must be within `bounds`.
    #[inline(always)]
    pub(super) fn keep(self, bounds: Bounds) -> [V; N] {
        let mut kept: [V; N] = bytemuck::Zeroable::zeroed();
        unroll!(i in 0..N => {
            assert!(self.0[i].size() <= Self::limb_size(bounds, i), "an element may exceed its stated bounds");
            self.0[i].debug_check();
            kept[i] = self.0[i].lanes;
        });
        kept
    }

    /// An element that was kept within `bounds`.
    #[inline(always)]
    pub(super) fn recall(kept: &[V; N], bounds: Bounds) -> Self {
        let mut lanes = Self::zero();
        unroll!(i in 0..N => {
            lanes.0[i] = Limb::within(kept[i], Self::limb_size(bounds, i));
            lanes.0[i].debug_check();
        });
        lanes
    }

    #[inline(always)]
    pub(super) fn limb_size(bounds: Bounds, index: usize) -> i64 {
        if index + 1 < N { (1 << (F::BITS - 1)) / 1000 * bounds.limb } else { F::P[N - 1] / 1000 * bounds.value }
    }

    /// `self * factor + addend`, for a factor of a few bits.
    #[inline(always)]
    pub(super) fn scale_add(mut self, factor: Limb<V>, addend: Self) -> Self {
        unroll!(i in 0..N => self.0[i] = self.0[i].mul_add(factor, addend.0[i]));
        self
    }

    /// The same value in limbs that are balanced, but for a carry of a few units.
    #[inline(always)]
    pub(super) fn carry(mut self) -> Self {
        let mut carry = Limb::constant(0);
        unroll!(i in 0..N - 1 => {
            let [remainder, quotient] = self.0[i].split(F::BITS);
            self.0[i] = remainder + carry;
            carry = quotient;
        });
        self.0[N - 1] = self.0[N - 1] + carry;
        self
    }

    /// The representative nearest zero, within [`REDUCED`]. Takes a value of a few p, in limbs of a few times balanced.
    #[inline(always)]
    pub(super) fn reduce(self) -> Self {
        let top = self.0[N - 1];
        let quotient = Self::quotient(top.lanes, top.size().into());
        self.minus_p_times(quotient, Self::remainder_size()).carry()
    }

    /// Takes off a multiple of p that leaves a top limb of at most `top_size`, which the caller vouches for.
    #[inline(always)]
    pub(super) fn minus_p_times(mut self, quotient: Limb<V>, top_size: i64) -> Self {
        unroll!(i in 0..N - 1 => self.0[i] = quotient.mul_add(Limb::constant(-F::P[i]), self.0[i]));
        self.0[N - 1] =
            Limb::within(quotient.lanes.mul_add(V::splat(-F::P[N - 1] as f64), self.0[N - 1].lanes), top_size);
        self
    }

    /// `addend - 2^bits self`, within [`REDUCED`]. The shift may be up to 32 bits.
    #[inline(always)]
    pub(super) fn shifted_from(self, bits: u32, addend: Self) -> Self {
        let [top, addend_top] = [self.0[N - 1], addend.0[N - 1]];
        let shifted_top = top.lanes.mul(V::splat(-power_of_two(bits)));
        let size = (i128::from(top.size()) << bits) + i128::from(addend_top.size());
        let quotient = Self::quotient(shifted_top.add(addend_top.lanes), size);
        let mut rest = Self::zero();
        let mut carry = Carry::<V, N>::ZERO;
        unroll!(i in 0..N - 1 => {
            let mut column = Column::new();
            column.add(addend.0[i]);
            column.add_product(self.0[i], Limb::constant(-1 << bits));
            column.add_product(quotient, Limb::constant(-F::P[i]));
            (rest.0[i], carry) = column.finish(carry);
        });
        // The shift was exact. All of it cancels but for a remainder and the addend, so this is exact too.
        let cancelled = quotient.lanes.mul_add(V::splat(-F::P[N - 1] as f64), shifted_top);
        let cancelled = Limb::within(cancelled, Self::remainder_size() + addend_top.size());
        rest.0[N - 1] = carry.onto(Limb::within(cancelled.lanes.add(addend_top.lanes), Self::remainder_size()));
        rest
    }

    /// A top limb of at most `size`, over that of p. It is off by at most 1/2 + 2^-16.
    #[inline(always)]
    pub(super) fn quotient(top: V, size: i128) -> Limb<V> {
        let p_top = i128::from(F::P[N - 1]);
        let size = ((size + i128::from(Self::remainder_size())) / p_top) as i64;
        // The top limb and the reciprocal may each have been rounded, by one part in 2^53.
        assert!(size < 1 << 35, "a quotient may be too rough");
        let rounded = top.mul_add(V::splat(1.0 / p_top as f64), V::splat(ROUNDER));
        Limb::within(rounded.sub(V::splat(ROUNDER)), size)
    }

    /// What is left of a top limb, once its [quotient](Self::quotient) is taken out.
    #[inline(always)]
    fn remainder_size() -> i64 {
        F::P[N - 1] / 2 + (F::P[N - 1] >> 16) + 1
    }
}

impl<V: Vector, F: Modulus<N>, const N: usize> Add for Lanes<V, F, N> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        unroll!(i in 0..N => self.0[i] = self.0[i] + other.0[i]);
        self
    }
}

impl<V: Vector, F: Modulus<N>, const N: usize> Sub for Lanes<V, F, N> {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        unroll!(i in 0..N => self.0[i] = self.0[i] - other.0[i]);
        self
    }
}

impl<V: Vector, F: Modulus<N>, const N: usize> Neg for Lanes<V, F, N> {
    type Output = Self;

    #[inline(always)]
    fn neg(mut self) -> Self {
        unroll!(i in 0..N => self.0[i] = -self.0[i]);
        self
    }
}
