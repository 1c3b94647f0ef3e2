//! Field arithmetic without branches.
//!
//! Arkworks branches on every borrow, and the processor guesses half of them wrong. A branch would also tell
//! something of a secret. So every choice here goes through [`select`], which the compiler cannot turn into a branch.

use ark_ff::{AdditiveGroup, BigInt, BitIteratorBE, Field, Fp, Fp2, Fp2Config, MontBackend, MontConfig};
use cmov::Cmov;

/// A prime field whose words have a bit to spare, or its quadratic extension.
pub trait Branchless: Field {
    /// `self + other`.
    fn plus(self, other: Self) -> Self;

    /// `self - other`.
    fn minus(self, other: Self) -> Self;

    /// `self * other`.
    fn times(self, other: Self) -> Self;

    /// `self`, or `other` if `condition` holds.
    fn or_if(self, condition: bool, other: Self) -> Self;

    /// `1 / self`, or zero for zero.
    fn inverted(self) -> Self;
}

impl<C: MontConfig<W>, const W: usize> Branchless for Fp<MontBackend<C, W>, W> {
    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        const { assert!(C::MODULUS_HAS_SPARE_BIT) };
        Self::new_unchecked(BigInt(below(add(self.0.0, other.0.0), C::MODULUS.0)))
    }

    #[inline(always)]
    fn minus(self, other: Self) -> Self {
        let (difference, borrow) = subtract(self.0.0, other.0.0);
        Self::new_unchecked(BigInt(add(difference, select(borrow, C::MODULUS.0, [0; W]))))
    }

    /// Montgomery's product, a word of `other` at a time. The spare bit keeps each step within `W` words.
    /// Only `self` needs to be below the modulus.
    #[inline(always)]
    fn times(self, other: Self) -> Self {
        let mut sum = [0; W];
        for word in other.0.0 {
            let (lowest, mut product_carry) = self.0.0[0].carrying_mul_add(word, sum[0], 0);
            let multiple = lowest.wrapping_mul(C::INV);
            let (_, mut reduction_carry) = multiple.carrying_mul_add(C::MODULUS.0[0], lowest, 0);
            for k in 1..W {
                (sum[k], product_carry) = self.0.0[k].carrying_mul_add(word, sum[k], product_carry);
                (sum[k - 1], reduction_carry) = multiple.carrying_mul_add(C::MODULUS.0[k], sum[k], reduction_carry);
            }
            sum[W - 1] = product_carry + reduction_carry;
        }
        Self::new_unchecked(BigInt(below(sum, C::MODULUS.0)))
    }

    #[inline(always)]
    fn or_if(self, condition: bool, other: Self) -> Self {
        Self::new_unchecked(BigInt(select(condition, other.0.0, self.0.0)))
    }

    /// By Fermat's little theorem. The exponent is public.
    fn inverted(self) -> Self {
        let (exponent, _) = subtract(C::MODULUS.0, BigInt::from(2u8).0);
        BitIteratorBE::new(exponent).fold(Self::ONE, |power, bit| {
            let square = power.times(power);
            if bit { square.times(self) } else { square }
        })
    }
}

impl<C: Fp2Config<Fp: Branchless>> Branchless for Fp2<C> {
    fn plus(self, other: Self) -> Self {
        Self::new(self.c0.plus(other.c0), self.c1.plus(other.c1))
    }

    fn minus(self, other: Self) -> Self {
        Self::new(self.c0.minus(other.c0), self.c1.minus(other.c1))
    }

    fn times(self, other: Self) -> Self {
        let real = self.c0.times(other.c0).plus(C::NONRESIDUE.times(self.c1.times(other.c1)));
        Self::new(real, self.c0.times(other.c1).plus(self.c1.times(other.c0)))
    }

    fn or_if(self, condition: bool, other: Self) -> Self {
        Self::new(self.c0.or_if(condition, other.c0), self.c1.or_if(condition, other.c1))
    }

    /// The conjugate over the norm.
    fn inverted(self) -> Self {
        let norm = self.c0.times(self.c0).minus(C::NONRESIDUE.times(self.c1.times(self.c1)));
        let factor = norm.inverted();
        Self::new(self.c0.times(factor), C::Fp::ZERO.minus(self.c1).times(factor))
    }
}

/// Takes `bound` from a number that is at least that.
#[inline(always)]
pub(crate) fn below<const W: usize>(words: [u64; W], bound: [u64; W]) -> [u64; W] {
    let (less, borrow) = subtract(words, bound);
    select(borrow, words, less)
}

#[inline(always)]
pub(crate) fn add<const W: usize>(mut a: [u64; W], b: [u64; W]) -> [u64; W] {
    let mut carry = false;
    for (a, b) in a.iter_mut().zip(b) {
        (*a, carry) = a.carrying_add(b, carry);
    }
    a
}

#[inline(always)]
pub(crate) fn subtract<const W: usize>(mut a: [u64; W], b: [u64; W]) -> ([u64; W], bool) {
    let mut borrow = false;
    for (a, b) in a.iter_mut().zip(b) {
        (*a, borrow) = a.borrowing_sub(b, borrow);
    }
    (a, borrow)
}

/// `a` if `first` holds, and otherwise `b`.
///
/// `cmov` gives the processor's conditional move, which the optimiser cannot see into. A mask or a hint would not do:
/// LLVM has turned `select_unpredictable` into a jump on each bit of a secret.
#[inline(always)]
pub(crate) fn select<const W: usize>(first: bool, mut a: [u64; W], b: [u64; W]) -> [u64; W] {
    for (a, b) in a.iter_mut().zip(b) {
        a.cmovz(&b, first.into());
    }
    a
}
