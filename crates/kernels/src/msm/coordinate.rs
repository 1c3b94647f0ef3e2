//! What point addition needs of a base field, beyond what arkworks offers.
//!
//! Arkworks branches on every borrow, and the processor guesses half of them wrong. Nothing here does.

use std::hint::select_unpredictable;

use ark_ff::{BigInt, BigInteger, Field, MontConfig};
use bytemuck::Pod;
use ruint::Uint;

/// A base field, with access to the words of its Montgomery form.
pub trait Coordinate: Field {
    /// Little-endian words.
    type Words: Pod;

    /// The element with these words, which may be p or more.
    fn from_words(words: Self::Words) -> Self;

    /// The element's words, below p.
    fn words(self) -> Self::Words;

    /// Brings words that are below 4p below p.
    fn reduce(words: Self::Words) -> Self::Words;

    /// `self + other`.
    fn plus(self, other: Self) -> Self;

    /// `self - other`.
    fn minus(self, other: Self) -> Self;

    /// `-self` or `self`.
    fn negated_if(self, negate: bool) -> Self;

    /// As `inverse`, by Lehmer's method, which is several times faster.
    fn inverse_quickly(self) -> Option<Self>;
}

macro_rules! coordinate {
    ($curve:ident, words: $words:literal) => {
        impl Coordinate for $curve::Fq {
            type Words = [u64; $words];

            #[inline(always)]
            fn from_words(words: Self::Words) -> Self {
                let mut value = BigInt(words);
                while value >= $curve::FqConfig::MODULUS {
                    value.sub_with_borrow(&$curve::FqConfig::MODULUS);
                }
                Self::new_unchecked(value)
            }

            #[inline(always)]
            fn words(self) -> Self::Words {
                self.0.0
            }

            #[inline(always)]
            fn reduce(words: Self::Words) -> Self::Words {
                let p = $curve::FqConfig::MODULUS.0;
                below(below(words, add(p, p)), p)
            }

            #[inline(always)]
            fn plus(self, other: Self) -> Self {
                Self::new_unchecked(BigInt(below(add(self.words(), other.words()), $curve::FqConfig::MODULUS.0)))
            }

            #[inline(always)]
            fn minus(self, other: Self) -> Self {
                let (difference, borrow) = subtract(self.words(), other.words());
                let debt = select(borrow, $curve::FqConfig::MODULUS.0, [0; $words]);
                Self::new_unchecked(BigInt(add(difference, debt)))
            }

            #[inline(always)]
            fn negated_if(self, negate: bool) -> Self {
                let negated = Self::new_unchecked(BigInt::zero()).minus(self);
                Self::new_unchecked(BigInt(select(negate, negated.words(), self.words())))
            }

            fn inverse_quickly(self) -> Option<Self> {
                let [value, p] =
                    [self.words(), $curve::FqConfig::MODULUS.0].map(Uint::<{ 64 * $words }, $words>::from_limbs);
                // The words are x R, so their inverse is 1 / (x R). `new` multiplies by R, and so does the product.
                Some(Self::new(BigInt(value.inv_mod(p)?.into_limbs())) * Self::new_unchecked($curve::FqConfig::R2))
            }
        }
    };
}
coordinate!(ark_bn254, words: 4);
coordinate!(ark_bls12_381, words: 6);

/// Takes `bound` from a number that is at least that.
#[inline(always)]
fn below<const W: usize>(words: [u64; W], bound: [u64; W]) -> [u64; W] {
    let (less, borrow) = subtract(words, bound);
    select(borrow, words, less)
}

#[inline(always)]
fn add<const W: usize>(mut a: [u64; W], b: [u64; W]) -> [u64; W] {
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
fn select<const W: usize>(first: bool, mut a: [u64; W], b: [u64; W]) -> [u64; W] {
    for (a, b) in a.iter_mut().zip(b) {
        *a = select_unpredictable(first, *a, b);
    }
    a
}
