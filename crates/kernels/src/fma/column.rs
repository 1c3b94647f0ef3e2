//! One column of a long multiplication: an exact sum of products of limbs, in four operations for each.
//!
//! Let B be the limbs' bits, and h a double so large that its last bit is worth 2^B. Then h' = fma(a, b, h) adds the
//! *high half* of a·b to h, rounded to a multiple of 2^B, and fma(a, b, h - h') is exactly the *low half* that the
//! rounding left out. So the high halves add themselves up, and only the low halves need an addition.
//!
//! That holds while h keeps its exponent. A column has two such accumulators, one far above zero and one as far below,
//! so that their offsets cancel in their sum. The [ranges](super::limb) decide which one takes a product, and when a
//! sum must be moved on.

use super::limb::{EXACT_MAX, Limb, ROUNDER, ROUNDER_REACH, power_of_half, power_of_two};
use super::modulus::limb_bits;
use super::operand::Operand;
use super::vector::Vector;

/// The reach of an accumulator that products leave free, for the small carries out of the low halves.
const REACH_SPARE: i64 = 1 << 12;

/// What a column passes to the next, in a number of `N` limbs. Its lanes are 2^B times an integer of at most `size`.
#[derive(Clone, Copy)]
pub(super) struct Carry<V, const N: usize> {
    lanes: V,
    size: i64,
}

impl<V: Vector, const N: usize> Carry<V, N> {
    pub(super) const ZERO: Self = Self { lanes: bytemuck::zeroed(), size: 0 };

    /// `limb + self`.
    #[inline(always)]
    pub(super) fn onto(self, limb: Limb<V>) -> Limb<V> {
        if self.size == 0 {
            return limb;
        }
        Limb::new(self.rough_sum(limb.lanes), limb.min - self.size, limb.max + self.size)
    }

    /// `lanes + self`, which may have been rounded.
    #[inline(always)]
    fn rough_sum(self, lanes: V) -> V {
        self.lanes.mul_add(V::splat(const { power_of_half(limb_bits(N)) }), lanes)
    }

    /// Adds lanes that are 2^B times an integer of at most `size`.
    #[inline(always)]
    fn plus(self, lanes: V, size: i64) -> Self {
        assert!(self.size + size <= EXACT_MAX, "a carry may not be exact");
        Self { lanes: if self.size == 0 { lanes } else { self.lanes.add(lanes) }, size: self.size + size }
    }
}

/// A sum of high halves, on top of an offset.
#[derive(Clone, Copy)]
struct Accumulator<V> {
    lanes: V,
    /// How far the sum may have moved from the offset, in units of 2^B.
    reach: i64,
}

impl<V: Vector> Accumulator<V> {
    /// Moves to `lanes`, at most `reach` away, and gives the old value less the new one, which is exact.
    #[inline(always)]
    fn move_to(&mut self, lanes: V, reach: i64) -> V {
        let difference = self.lanes.sub(lanes);
        *self = Self { lanes, reach: self.reach + reach };
        assert!(self.reach < ROUNDER_REACH, "a sum of high halves may change its exponent");
        difference
    }
}

/// A column of a number of `N` limbs.
#[derive(Clone, Copy)]
pub(super) struct Column<V, const N: usize> {
    /// The accumulator in use, and the one with the opposite offset.
    first: Accumulator<V>,
    second: Accumulator<V>,
    /// What the accumulators held when they were last emptied.
    carry: Carry<V, N>,
    /// The sum of the low halves, of at most `low_size`.
    low: V,
    low_size: i64,
}

impl<V: Vector, const N: usize> Column<V, N> {
    const BITS: u32 = limb_bits(N);
    const BALANCED: i64 = 1 << (Self::BITS - 1);
    const OFFSET: f64 = ROUNDER * power_of_two(Self::BITS);
    /// Whether a column may fill up before it is finished. If not, the compiler is spared the code that makes room.
    const MAY_FILL: bool = Self::BITS > 48;

    #[inline(always)]
    pub(super) fn new() -> Self {
        let first = Accumulator { lanes: V::splat(Self::OFFSET), reach: 0 };
        let second = Accumulator { lanes: V::splat(-Self::OFFSET), reach: 0 };
        Self { first, second, carry: Carry::ZERO, low: const { bytemuck::zeroed() }, low_size: 0 }
    }

    #[inline(always)]
    pub(super) fn add(&mut self, limb: Limb<V>) {
        self.add_low(limb.lanes, limb.size());
    }

    #[inline(always)]
    pub(super) fn add_product(&mut self, a: impl Operand<V>, b: impl Operand<V>) {
        self.add_halves(a.read(), b.read(), b.read());
    }

    #[inline(always)]
    fn add_halves(&mut self, a: Limb<V>, b: Limb<V>, b_again: Limb<V>) {
        let reach = Self::high_size(a.size(), b.size());
        // Taking turns fills both evenly, and halves the chain of FMAs that wait for each other.
        if self.second.reach < self.first.reach {
            *self = Self { first: self.second, second: self.first, ..*self };
        }
        if const { Self::MAY_FILL } && self.first.reach + reach > ROUNDER_REACH - REACH_SPARE {
            *self = Self { carry: self.high_sum(), low: self.low, low_size: self.low_size, ..Self::new() };
        }
        let minus_high = self.first.move_to(a.lanes.mul_add(b.lanes, self.first.lanes), reach);
        self.add_low(a.lanes.mul_add(b_again.lanes, minus_high), Self::BALANCED);
    }

    /// Takes the carry from the column before. Gives the sum's balanced limb, and the carry to the next.
    #[inline(always)]
    pub(super) fn finish(mut self, carry: Carry<V, N>) -> (Limb<V>, Carry<V, N>) {
        self.balance(carry);
        (Limb::within(self.low, self.low_size), self.high_sum())
    }

    /// A step of Montgomery's reduction, for a prime whose lowest limb is `p0`, and `inverse` = -1 / p0 mod 2^B.
    /// Takes the carry from the column before. Gives the m for which m·p0 clears the sum's limb, and then the carry.
    #[inline(always)]
    pub(super) fn clear(mut self, carry: Carry<V, N>, p0: i64, inverse: i64) -> (Limb<V>, Carry<V, N>) {
        let m = self.low_product(carry, inverse);
        (m, self.cleared_by(m, p0))
    }

    /// Takes the carry from the column before, and gives the sum's limb times `factor`, modulo 2^B.
    #[inline(always)]
    pub(super) fn low_product(&mut self, carry: Carry<V, N>, factor: i64) -> Limb<V> {
        let size = self.low_size + carry.size;
        if size <= EXACT_MAX && Self::high_size(size, factor.abs()) < ROUNDER_REACH {
            self.add_carry(carry);
        } else {
            self.balance(carry);
        }
        // This is the low half of a product whose high half nobody needs.
        let (factor_lanes, mut high) = (V::splat(factor as f64), Self::new().first);
        let reach = Self::high_size(self.low_size, factor.abs());
        let minus_high = high.move_to(self.low.mul_add(factor_lanes, high.lanes), reach);
        Limb::within(self.low.mul_add(factor_lanes, minus_high), Self::BALANCED)
    }

    /// Adds m·p0, which must clear the sum's limb, and gives the carry.
    #[inline(always)]
    pub(super) fn cleared_by(self, m: Limb<V>, p0: i64) -> Carry<V, N> {
        // m·p0 + low is a multiple of 2^B, so it has few enough bits for one FMA to give it exactly.
        let cleared = m.lanes.mul_add(V::splat(p0 as f64), self.low);
        let size = Self::high_size(m.size(), p0.abs()) + (self.low_size >> Self::BITS);
        self.high_sum().plus(cleared, size)
    }

    #[inline(always)]
    fn add_low(&mut self, lanes: V, size: i64) {
        if const { Self::MAY_FILL } && self.low_size + size > EXACT_MAX {
            self.fold();
        }
        self.low = if self.low_size == 0 { lanes } else { self.low.add(lanes) };
        self.low_size += size;
        assert!(self.low_size <= EXACT_MAX, "a sum of low halves may not be exact");
    }

    #[inline(always)]
    fn add_carry(&mut self, carry: Carry<V, N>) {
        self.low = carry.onto(Limb::within(self.low, self.low_size)).lanes;
        self.low_size += carry.size;
    }

    /// Moves all but a balanced limb of the low halves to an accumulator.
    #[inline(always)]
    fn fold(&mut self) {
        let minus_high = self.first.move_to(self.first.lanes.add(self.low), (self.low_size >> Self::BITS) + 1);
        self.low = self.low.add(minus_high);
        self.low_size = Self::BALANCED;
    }

    /// Adds a carry to the low halves, and folds them if they are then far from balanced.
    #[inline(always)]
    fn balance(&mut self, carry: Carry<V, N>) {
        let size = self.low_size + carry.size;
        if const { Self::MAY_FILL } && size > EXACT_MAX {
            // This sum may be off by one, so it only picks what to move. The exact one is taken afterwards.
            let rough = carry.rough_sum(self.low);
            let minus_high = self.first.move_to(self.first.lanes.add(rough), (size >> Self::BITS) + 1);
            let less_carry = Limb::within(self.low.add(minus_high), Self::BALANCED + 1 + carry.size);
            self.low = carry.rough_sum(less_carry.lanes);
            self.low_size = Self::BALANCED + 1;
        } else {
            self.add_carry(carry);
            if size > Self::BALANCED + Self::BALANCED / 256 {
                self.fold();
            }
        }
    }

    /// All high halves so far.
    #[inline(always)]
    fn high_sum(&self) -> Carry<V, N> {
        match self.first.reach + self.second.reach {
            0 => self.carry,
            size => self.carry.plus(self.first.lanes.add(self.second.lanes), size),
        }
    }

    /// A bound on the high half of a product, in units of 2^B.
    #[inline(always)]
    fn high_size(a: i64, b: i64) -> i64 {
        ((a as i128 * b as i128) >> Self::BITS) as i64 + 2
    }
}
