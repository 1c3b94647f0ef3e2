//! A pair in each lane: sums, bounds, and the way from words to limbs and back.

use bytemuck::Zeroable;

use super::constants::{A, B, BIAS, BITS, STORED_BITS, T};
use crate::fma::limb::{Limb, ROUNDER};
use crate::fma::vector::{Vector, unroll};

/// How far from zero a half of a coordinate may be, in tenths of A.
pub(super) const COORDINATE: i64 = 6;

/// c0 and c1.
#[derive(Clone, Copy)]
pub(super) struct Pair<V>(pub [[Limb<V>; 4]; 2]);

/// A pair without its ranges.
pub(super) type Kept<V> = [V; 8];

/// Unrolls over each limb of each half.
macro_rules! limbs {
    ($half:ident, $i:ident => $body:expr) => {
        unroll!($half in 0..2 => unroll!($i in 0..4 => $body))
    };
}

impl<V: Vector> Pair<V> {
    pub(super) const ZERO_LIMB: Limb<V> = Limb { lanes: bytemuck::zeroed(), min: 0, max: 0 };
    pub(super) const ZERO: Self = Self([[Self::ZERO_LIMB; 4]; 2]);

    /// `self * factor + addend`, for a factor of a few bits.
    #[inline(always)]
    pub(super) fn scale_add(mut self, factor: Limb<V>, addend: Self) -> Self {
        limbs!(half, i => self.0[half][i] = self.0[half][i].mul_add(factor, addend.0[half][i]));
        self
    }

    #[inline(always)]
    pub(super) fn minus(mut self, other: Self) -> Self {
        limbs!(half, i => self.0[half][i] = self.0[half][i] - other.0[half][i]);
        self
    }

    /// The same value in limbs that are balanced, but for a carry of a few units.
    #[inline(always)]
    pub(super) fn carry(mut self) -> Self {
        unroll!(half in 0..2 => unroll!(down in 0..3 => {
            let [remainder, quotient] = self.0[half][2 - down].split(BITS);
            (self.0[half][2 - down], self.0[half][3 - down]) = (remainder, self.0[half][3 - down] + quotient);
        }));
        self
    }

    #[inline(always)]
    fn size(bound: i64, index: usize) -> i64 {
        if index < 3 { (1 << 48) + (1 << 40) } else { A[3] / 10 * bound }
    }

    /// The limbs without their ranges, which must be within `bound` tenths of A.
    #[inline(always)]
    pub(super) fn keep(self, bound: i64) -> Kept<V> {
        let mut kept: Kept<V> = Zeroable::zeroed();
        limbs!(half, i => {
            assert!(self.0[half][i].size() <= Self::size(bound, i), "a pair may exceed its stated bound");
            self.0[half][i].debug_check();
            kept[4 * half + i] = self.0[half][i].lanes;
        });
        kept
    }

    /// A pair that was kept within `bound`.
    #[inline(always)]
    pub(super) fn recall(kept: &Kept<V>, bound: i64) -> Self {
        let mut pair = Self::ZERO;
        limbs!(half, i => pair.0[half][i] = Limb::within(kept[4 * half + i], Self::size(bound, i)));
        pair
    }

    /// Cuts a coordinate into balanced limbs.
    #[inline(always)]
    pub(super) fn from_words(words: [V; 6]) -> Self {
        let mut pair = Self::ZERO;
        limbs!(half, i => {
            let (start, bits) = (192 * half as u32 + BITS * i as u32, STORED_BITS[i]);
            let mut field = words[start as usize / 64].shift_right(start % 64);
            if start % 64 + bits > 64 {
                field = field.or(words[start as usize / 64 + 1].shift_left(64 - start % 64));
            }
            let lanes = field.and(V::splat_bits((1 << bits) - 1)).or(V::splat((1u64 << 52) as f64));
            pair.0[half][i] = Limb::within(lanes.sub(V::splat(((1 << 52) + BIAS[i]) as f64)), Self::size(COORDINATE, i));
        });
        pair
    }

    /// The representative nearest zero, and its words.
    #[inline(always)]
    pub(super) fn reduce(mut self) -> (Self, [V; 6]) {
        let (mut quotients, mut words) = const { ([Self::ZERO_LIMB; 2], bytemuck::zeroed::<[V; 6]>()) };
        unroll!(half in 0..2 => {
            let top = self.0[half][3];
            let rounded = top.lanes.mul_add(V::splat(1.0 / A[3] as f64), V::splat(ROUNDER));
            quotients[half] = Limb::within(rounded.sub(V::splat(ROUNDER)), top.size() / A[3] + 1);
        });
        limbs!(half, i => {
            let (limbs, own, sign, bias) = (&mut self.0[half], [A, B][half][i], [1, -1][half], Limb::constant(BIAS[i]));
            limbs[i] = quotients[half].mul_add(Limb::constant(-own), limbs[i] + bias);
            if const { i == 0 } {
                // Both multiples together might not be exact.
                let [remainder, quotient] = limbs[0].split(BITS);
                (limbs[0], limbs[1]) = (remainder, limbs[1] + quotient);
            }
            if const { i < 2 } {
                limbs[i] = quotients[1 - half].mul_add(Limb::constant(sign * T[i]), limbs[i]);
            }
            if const { i < 3 } {
                let [remainder, quotient] = limbs[i].split_down(BITS);
                (limbs[i], limbs[i + 1]) = (remainder, limbs[i + 1] + quotient);
            }
            let bits = limbs[i].to_bits().and(V::splat_bits((1 << 52) - 1));
            let start = 192 * half as u32 + BITS * i as u32;
            let word = start as usize / 64;
            words[word] = words[word].or(bits.shift_left(start % 64));
            if start % 64 + STORED_BITS[i] > 64 {
                words[word + 1] = bits.shift_right(64 - start % 64);
            }
            // The quotient left half of A's top limb, and the carries add a few units.
            limbs[i] = Limb::within((limbs[i] - bias).lanes, Self::size(COORDINATE, i));
            limbs[i].debug_check();
        });
        (self, words)
    }
}
