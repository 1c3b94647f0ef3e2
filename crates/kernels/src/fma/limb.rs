//! Integers held exactly in doubles, each beside the range that it is known to lie in.
//!
//! A double holds every integer up to 2^53. Each operation here works out the range of its result from those of its
//! operands, and asserts that the result is therefore exact. Ranges never depend on the values in the lanes. So they
//! hold for all inputs, one run of a kernel proves its bounds for its modulus, and the compiler folds them all away:
//! the assertions stay on in a release build, and cost nothing there.

use std::ops::{Add, Neg, Sub};

use super::vector::Vector;

/// Every integer up to this is a double.
pub(super) const EXACT_MAX: i64 = 1 << 53;

/// The doubles within 2^51 of this are the integers. So adding it and taking it off again rounds to an integer.
pub(super) const ROUNDER: f64 = (3u64 << 51) as f64;

/// How far a sum may stray from [`ROUNDER`].
pub(super) const ROUNDER_REACH: i64 = 1 << 51;

/// From this on, a double's low 52 bits are what it exceeds it by.
const MANTISSA_BASE: f64 = (1u64 << 52) as f64;

/// An integer in each lane, from `min` to `max`.
#[derive(Clone, Copy)]
pub(super) struct Limb<V> {
    pub lanes: V,
    pub min: i64,
    pub max: i64,
}

impl<V: Vector> Limb<V> {
    /// The caller vouches for the range.
    #[inline(always)]
    pub(super) fn new(lanes: V, min: i64, max: i64) -> Self {
        assert!(-EXACT_MAX <= min && max <= EXACT_MAX, "a limb may not be exact");
        Self { lanes, min, max }
    }

    /// The caller vouches that no lane is further than `size` from zero.
    #[inline(always)]
    pub(super) fn within(lanes: V, size: i64) -> Self {
        Self::new(lanes, -size, size)
    }

    #[inline(always)]
    pub(super) fn constant(value: i64) -> Self {
        Self::new(V::splat(value as f64), value, value)
    }

    /// The integer in the low `bits` bits of each lane, at most 52 of them.
    #[inline(always)]
    pub(super) fn from_bits(words: V, bits: u32) -> Self {
        let base = V::splat(MANTISSA_BASE);
        Self::new(words.and(V::splat_bits((1 << bits) - 1)).or(base).sub(base), 0, (1 << bits) - 1)
    }

    /// The low 52 bits of each lane hold the integer, which must be from 0 to 2^52 - 1. The others are junk.
    #[inline(always)]
    pub(super) fn to_bits(self) -> V {
        self.lanes.add(V::splat(MANTISSA_BASE))
    }

    /// How far from zero a lane can be.
    #[inline(always)]
    pub(super) fn size(self) -> i64 {
        if self.max > -self.min { self.max } else { -self.min }
    }

    /// `self * factor + addend`.
    #[inline(always)]
    pub(super) fn mul_add(self, factor: Self, addend: Self) -> Self {
        assert!(i128::from(self.size()) * i128::from(factor.size()) <= 4 * i128::from(EXACT_MAX));
        let [a, b, c, d] = [self.min * factor.min, self.min * factor.max, self.max * factor.min, self.max * factor.max];
        let lanes = self.lanes.mul_add(factor.lanes, addend.lanes);
        Self::new(lanes, a.min(b).min(c).min(d) + addend.min, a.max(b).max(c).max(d) + addend.max)
    }

    /// The remainder and quotient by 2^bits, with the remainder nearest zero.
    #[inline(always)]
    pub(super) fn split(self, bits: u32) -> [Self; 2] {
        let quotient = self.lanes.mul_add(V::splat(power_of_half(bits)), V::splat(ROUNDER)).sub(V::splat(ROUNDER));
        let remainder = quotient.mul_add(V::splat(-power_of_two(bits)), self.lanes);
        [Self::within(remainder, 1 << (bits - 1)), Self::within(quotient, (self.size() >> bits) + 1)]
    }

    /// The remainder and quotient by 2^bits, with the remainder not negative.
    #[inline(always)]
    pub(super) fn split_down(self, bits: u32) -> [Self; 2] {
        let quotient = self.lanes.mul(V::splat(power_of_half(bits))).floor();
        let remainder = quotient.mul_add(V::splat(-power_of_two(bits)), self.lanes);
        [Self::new(remainder, 0, (1 << bits) - 1), Self::new(quotient, self.min >> bits, self.max >> bits)]
    }

    /// With debug assertions, checks the values in the lanes against the range.
    #[inline(always)]
    pub(super) fn debug_check(self) {
        if cfg!(debug_assertions) {
            check(self.lanes.lanes(), self.min, self.max);
        }
    }
}

#[inline(never)]
fn check(lanes: &[f64], min: i64, max: i64) {
    let is_sound = |&lane: &f64| (lane as i64) as f64 == lane && (min..=max).contains(&(lane as i64));
    assert!(lanes.iter().all(is_sound), "{lanes:?} are not all integers from {min} to {max}");
}

#[inline(always)]
pub(super) const fn power_of_two(exponent: u32) -> f64 {
    (1u64 << exponent) as f64
}

#[inline(always)]
pub(super) const fn power_of_half(exponent: u32) -> f64 {
    1.0 / power_of_two(exponent)
}

impl<V: Vector> Add for Limb<V> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        match (self.size(), other.size()) {
            (0, _) => other,
            (_, 0) => self,
            _ => Self::new(self.lanes.add(other.lanes), self.min + other.min, self.max + other.max),
        }
    }
}

impl<V: Vector> Sub for Limb<V> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self::new(self.lanes.sub(other.lanes), self.min - other.max, self.max - other.min)
    }
}

impl<V: Vector> Neg for Limb<V> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self::new(self.lanes.mul(V::splat(-1.0)), -self.max, -self.min)
    }
}
