//! Sums and differences without branches.
//!
//! Arkworks branches on every borrow, and the processor guesses half of them wrong.

use std::hint::select_unpredictable;

use ark_ff::{BigInt, Field, Fp, MontBackend, MontConfig};

/// A prime field whose words have a bit to spare.
pub trait Branchless: Field {
    /// `self + other`.
    fn plus(self, other: Self) -> Self;

    /// `self - other`.
    fn minus(self, other: Self) -> Self;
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
fn subtract<const W: usize>(mut a: [u64; W], b: [u64; W]) -> ([u64; W], bool) {
    let mut borrow = false;
    for (a, b) in a.iter_mut().zip(b) {
        (*a, borrow) = a.borrowing_sub(b, borrow);
    }
    (a, borrow)
}

#[inline(always)]
pub(crate) fn select<const W: usize>(first: bool, mut a: [u64; W], b: [u64; W]) -> [u64; W] {
    for (a, b) in a.iter_mut().zip(b) {
        *a = select_unpredictable(first, *a, b);
    }
    a
}
