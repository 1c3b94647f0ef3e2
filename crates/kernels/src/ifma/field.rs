//! Eight field elements at once, in Montgomery form with `N` limbs of 52 bits.
//!
//! Values are lazy: any representative below R = 2^(52 N) will do, which leaves room for 84 p on
//! BN254, 35 p in BLS12-381's scalar field and 2^35 p in its base field. Limbs are in one of three states.
//!
//! - *Loose*: signed, or wider than 52 bits. Sums, differences and products come out loose.
//! - *Rippled*: the low 52 bits of each limb are right, with junk above. Fit only to be multiplied.
//! - *Carried*: each limb is below 2^52. Fit for anything.

use std::marker::PhantomData;
use std::ops::{Add, Mul, Sub};

use bytemuck::{Pod, Zeroable};

use super::modulus::{LIMB_BITS, LIMB_MASK, Modulus, times};
use super::vector::{Vector, each};

/// Eight elements of the field `F`, a limb of each to a vector.
#[derive(Clone, Copy, Debug)]
#[repr(transparent)]
pub(crate) struct Lanes<F, const N: usize>(pub [Vector; N], PhantomData<F>);

// SAFETY: a transparent wrapper of plain data.
unsafe impl<F, const N: usize> Zeroable for Lanes<F, N> {}
// SAFETY: as above.
unsafe impl<F: Copy + 'static, const N: usize> Pod for Lanes<F, N> {}

impl<F: Modulus<N>, const N: usize> Lanes<F, N> {
    pub(crate) const ZERO: Self = Self::new([Vector::ZERO; N]);

    #[inline(always)]
    pub(crate) const fn new(limbs: [Vector; N]) -> Self {
        Self(limbs, PhantomData)
    }

    /// The same limbs in every lane.
    #[inline(always)]
    pub(crate) fn splat(limbs: &[u64; N]) -> Self {
        let mut lanes = Self::ZERO;
        each!(i in 0..N => lanes.0[i] = Vector::splat(limbs[i]));
        lanes
    }

    /// `K p`, to add before subtracting something smaller.
    #[inline(always)]
    pub(crate) fn p_times<const K: u64>() -> Self {
        Self::splat(&const { times(F::P, K) })
    }

    /// The limbs in one lane.
    #[inline(always)]
    pub(crate) fn lane(&self, lane: usize) -> [u64; N] {
        let mut limbs = [0; N];
        each!(i in 0..N => limbs[i] = self.0[i].words()[lane]);
        limbs
    }

    /// Cuts numbers in 64-bit words into carried limbs.
    #[inline(always)]
    pub(crate) fn from_words(words: &[Vector]) -> Self {
        let mut lanes = Self::ZERO;
        each!(i in 0..N => {
            let (word, bit) = (LIMB_BITS * i / 64, LIMB_BITS * i % 64);
            let mut limb = words[word].shift_right(bit);
            if bit + LIMB_BITS > 64 && word + 1 < words.len() {
                limb = limb | words[word + 1].shift_left(64 - bit);
            }
            lanes.0[i] = limb & Vector::splat(LIMB_MASK);
        });
        lanes
    }

    /// Joins carried limbs into `W` 64-bit words. The value must fit.
    #[inline(always)]
    pub(crate) fn to_words<const W: usize>(self) -> [Vector; W] {
        let mut words = [Vector::ZERO; W];
        each!(i in 0..N => {
            let (word, bit) = (LIMB_BITS * i / 64, LIMB_BITS * i % 64);
            words[word] = words[word] | self.0[i].shift_left(bit);
            if bit + LIMB_BITS > 64 && word + 1 < W {
                words[word + 1] = self.0[i].shift_right(64 - bit);
            }
        });
        words
    }

    /// Loose to rippled. The value must not be negative.
    #[inline(always)]
    pub(crate) fn ripple(mut self) -> Self {
        each!(i in 1..N => self.0[i] = self.0[i] + self.0[i - 1].shift_right_signed(LIMB_BITS));
        self
    }

    /// Loose to carried. The top limb keeps the sign of a negative value.
    #[inline(always)]
    pub(crate) fn carry(self) -> Self {
        let mut lanes = self.ripple();
        each!(i in 0..N - 1 => lanes.0[i] = lanes.0[i] & Vector::splat(LIMB_MASK));
        lanes
    }

    /// Subtracts `K p` from the lanes that are at least that. Loose to carried.
    #[inline(always)]
    pub(crate) fn reduce<const K: u64>(self) -> Self {
        let less = (self - Self::p_times::<K>()).carry();
        less.blend(less.0[N - 1].negative(), self.carry())
    }

    /// A loose value below 2p to the carried one below p.
    #[inline(always)]
    pub(crate) fn canonical(self) -> Self {
        debug_assert!(self.is_below(2));
        self.reduce::<1>()
    }

    /// Whether every lane of a loose value is from 0 to `bound` p, for debug assertions. The bound is below 2^12.
    #[inline(always)]
    pub(crate) fn is_below(self, bound: u64) -> bool {
        let excess = self - Self::splat(&times(F::P, bound));
        self.carry().0[N - 1].negative() == 0 && excess.carry().0[N - 1].negative() == u8::MAX
    }

    /// A bit for each lane whose limbs are not all zero.
    #[inline(always)]
    pub(crate) fn nonzero(self) -> u8 {
        let mut any = Vector::ZERO;
        each!(i in 0..N => any = any | self.0[i]);
        any.nonzero()
    }

    /// `self`, with the lanes named in `lanes` taken from `other`.
    #[inline(always)]
    pub(crate) fn blend(mut self, lanes: u8, other: Self) -> Self {
        each!(i in 0..N => self.0[i] = self.0[i].blend(lanes, other.0[i]));
        self
    }

    /// Lane k of the result is lane `from[k] % 8` of `self`.
    #[inline(always)]
    pub(crate) fn permute(mut self, from: Vector) -> Self {
        each!(i in 0..N => self.0[i] = self.0[i].permute(from));
        self
    }

    /// Prepares a carried factor that several products will use: 20 IFMA at five limbs.
    #[inline(always)]
    pub(crate) fn share(self) -> Shared<F, N> {
        let mut columns = Columns::<F, N>::before_clearing(Shared::<F, N>::LOW_LIMBS);
        each!(i in 0..N => columns.sums[i] = columns.sums[i] + self.0[i]);
        each!(i in 0..Shared::<F, N>::LOW_LIMBS => columns.clear_shallow(i));
        Shared { whole: self, low: columns.finish().ripple() }
    }
}

impl<F: Modulus<N>, const N: usize> Add for Lanes<F, N> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        each!(i in 0..N => self.0[i] = self.0[i] + other.0[i]);
        self
    }
}

impl<F: Modulus<N>, const N: usize> Sub for Lanes<F, N> {
    type Output = Self;

    /// May be negative: add a multiple of p before multiplying.
    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        each!(i in 0..N => self.0[i] = self.0[i] - other.0[i]);
        self
    }
}

impl<F: Modulus<N>, const N: usize> Mul for Lanes<F, N> {
    type Output = Self;

    /// Takes rippled or carried a and b. Gives a loose a b / R, below a b / R + (1 + 2^-50) p: 4 N^2 IFMA.
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let mut columns = Columns::before_clearing(N);
        each!(i in 0..N => {
            columns.add_row(i, self.0[i], &other);
            columns.clear(i);
        });
        columns.finish()
    }
}

/// A factor w beside w / 2^(52 k), which spares each product with it k of its N reduction steps.
#[derive(Clone, Copy)]
pub(crate) struct Shared<F, const N: usize> {
    pub whole: Lanes<F, N>,
    low: Lanes<F, N>,
}

impl<F: Modulus<N>, const N: usize> Shared<F, N> {
    /// k: the limbs of the other factor that meet `low`.
    const LOW_LIMBS: usize = N / 2;

    /// As `whole * other`: 80 IFMA at five limbs. If N is even, the bound is higher by that of `low`, which is 3p.
    #[inline(always)]
    pub(crate) fn times(&self, other: &Lanes<F, N>) -> Lanes<F, N> {
        let mut columns = Columns::before_clearing(N - Self::LOW_LIMBS);
        each!(i in 0..N - Self::LOW_LIMBS => {
            if i < Self::LOW_LIMBS {
                columns.add_row(i, other.0[i], &self.low);
            }
            columns.add_row(i, other.0[Self::LOW_LIMBS + i], &self.whole);
            columns.clear(i);
        });
        columns.finish()
    }
}

/// A constant w, as the integers w 2^(52 (i + 1)) mod p for each limb i of the other factor.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct Spread<F, const N: usize>([[u64; N]; N], PhantomData<F>);

// SAFETY: a transparent wrapper of plain data.
unsafe impl<F, const N: usize> Zeroable for Spread<F, N> {}
// SAFETY: as above.
unsafe impl<F: Copy + 'static, const N: usize> Pod for Spread<F, N> {}

impl<F: Modulus<N>, const N: usize> Spread<F, N> {
    pub(crate) fn new(constant: F) -> Self {
        Self(F::SPREAD_FACTORS.map(|factor| constant.times_limbs(factor)), PhantomData)
    }

    /// Takes a rippled or carried factor. Gives a loose product below (N + 1) p: 60 IFMA at five limbs.
    #[inline(always)]
    pub(crate) fn times(&self, other: &Lanes<F, N>) -> Lanes<F, N> {
        let mut columns = Columns::before_clearing(1);
        columns.add_scaled(0, other, self);
        columns.clear(0);
        let product = columns.finish();
        debug_assert!(product.is_below(N as u64 + 1));
        product
    }
}

/// The column sums of a product, of which the lowest are cleared in turn by Montgomery's reduction.
#[derive(Clone, Copy)]
pub(crate) struct Columns<F, const N: usize> {
    sums: [Vector; 16],
    cleared: usize,
    field: PhantomData<F>,
}

impl<F: Modulus<N>, const N: usize> Columns<F, N> {
    /// Zero, ready to be divided by 2^(52 cleared).
    #[inline(always)]
    pub(crate) const fn before_clearing(cleared: usize) -> Self {
        Self { sums: [Vector::ZERO; 16], cleared, field: PhantomData }
    }

    /// Gives a value to a column that is still zero.
    #[inline(always)]
    pub(crate) fn start_column(&mut self, at: usize, value: Vector) {
        self.sums[at] = value;
    }

    #[inline(always)]
    pub(crate) fn column_mut(&mut self, at: usize) -> &mut Vector {
        &mut self.sums[at]
    }

    /// Adds `limb * lanes` at column `at`: 2 N IFMA.
    #[inline(always)]
    pub(crate) fn add_row(&mut self, at: usize, limb: Vector, lanes: &Lanes<F, N>) {
        each!(j in 0..N => self.sums[at + j] = self.sums[at + j].add_low(limb, lanes.0[j]));
        each!(j in 0..N => self.sums[at + j + 1] = self.sums[at + j + 1].add_high(limb, lanes.0[j]));
    }

    /// Doubles the columns, and adds a square: N (N + 1) IFMA.
    #[inline(always)]
    pub(crate) fn start_with_square(&mut self, lanes: &Lanes<F, N>) {
        let (sums, limbs) = (&mut self.sums, &lanes.0);
        each!(i in 0..N => each!(j in 0..i => {
            sums[i + j] = sums[i + j].add_low(limbs[i], limbs[j]);
            sums[i + j + 1] = sums[i + j + 1].add_high(limbs[i], limbs[j]);
        }));
        each!(i in 0..N => {
            sums[2 * i] = (sums[2 * i] + sums[2 * i]).add_low(limbs[i], limbs[i]);
            sums[2 * i + 1] = (sums[2 * i + 1] + sums[2 * i + 1]).add_high(limbs[i], limbs[i]);
        });
    }

    /// Adds a product with a spread constant at column `at`, the last to be cleared: 2 N^2 IFMA.
    #[inline(always)]
    pub(crate) fn add_scaled(&mut self, at: usize, lanes: &Lanes<F, N>, factor: &Spread<F, N>) {
        each!(i in 0..N => self.add_row(at, lanes.0[i], &Lanes::splat(&factor.0[i])));
    }

    /// Clears the lowest column left, which must be complete: 2 N IFMA.
    #[inline(always)]
    pub(crate) fn clear(&mut self, at: usize) {
        if at + 2 < self.cleared { self.jump(at) } else { self.step(at) }
    }

    /// As `clear`, for a result that may be up to 2p more.
    #[inline(always)]
    fn clear_shallow(&mut self, at: usize) {
        if at + 1 < self.cleared { self.jump(at) } else { self.step(at) }
    }

    /// Moves a column up by multiplying it by 2^-52: a shorter chain than `step`, but it adds up to 2^52 p.
    #[inline(always)]
    fn jump(&mut self, at: usize) {
        self.sums[at + 1] = self.sums[at + 1] + self.sums[at].shift_right(LIMB_BITS);
        self.add_row(at + 1, self.sums[at], &Lanes::splat(&F::JUMP));
    }

    /// Adds the multiple m p that clears a column. The carry out is the column rounded up, so the
    /// low half of `m p[0]` is never needed.
    #[inline(always)]
    fn step(&mut self, at: usize) {
        let (p, column) = (Lanes::<F, N>::splat(&F::P), self.sums[at]);
        let m = Vector::ZERO.add_low(column, Vector::splat(F::NEGATED_INVERSE));
        self.sums[at + 1] = self.sums[at + 1] + (column + Vector::splat(LIMB_MASK)).shift_right(LIMB_BITS);
        each!(j in 1..N => self.sums[at + j] = self.sums[at + j].add_low(m, p.0[j]));
        each!(j in 0..N => self.sums[at + j + 1] = self.sums[at + j + 1].add_high(m, p.0[j]));
    }

    /// The loose quotient.
    #[inline(always)]
    pub(crate) fn finish(self) -> Lanes<F, N> {
        let mut lanes = Lanes::ZERO;
        each!(i in 0..N => lanes.0[i] = self.sums[self.cleared + i]);
        lanes
    }
}

#[cfg(test)]
mod tests {
    use ark_std::test_rng;

    use super::*;
    use crate::ifma::vector::available;

    fn check<F: Modulus<N>, const N: usize>() {
        let value =
            |lanes: Lanes<F, N>| F::from_limbs(lanes.reduce::<8>().reduce::<4>().reduce::<2>().canonical().lane(3));
        let mut rng = test_rng();
        let mut samples = vec![F::ZERO, F::ONE, -F::ONE, -F::from_limbs(F::JUMP)];
        samples.extend((0..12).map(|_| F::rand(&mut rng)));
        for (a, b) in samples.iter().flat_map(|a| samples.iter().map(move |b| (*a, *b))) {
            let x = (Lanes::<F, N>::splat(&a.to_limbs()) + Lanes::p_times::<4>()).carry();
            let y = (Lanes::<F, N>::splat(&b.to_limbs()) + Lanes::p_times::<5>()).ripple();
            assert_eq!(F::from_limbs((x * y).canonical().lane(0)), a * b);
            assert_eq!(value(x.share().times(&y)), a * b);
            assert_eq!(value(Spread::new(a).times(&y)), a * b);
            assert_eq!(value(x + Lanes::p_times::<6>() - Lanes::splat(&b.to_limbs())), a - b);
        }
    }

    #[test]
    fn lanes_agree_with_arkworks_in_every_field() {
        if available() {
            check::<ark_bn254::Fr, 5>();
            check::<ark_bn254::Fq, 5>();
            check::<ark_bls12_381::Fr, 5>();
            check::<ark_bls12_381::Fq, 8>();
        }
    }
}
