//! What point addition needs of a base field, beyond what arkworks offers.

use ark_ff::{BigInt, BigInteger, MontConfig};
use bytemuck::Pod;
use ruint::Uint;

use super::branchless::{Branchless, add, below, select};

/// A base field, with access to the words of its Montgomery form.
pub trait Coordinate: Branchless {
    /// Little-endian words.
    type Words: Pod;

    /// The element with these words, which may be p or more.
    fn from_words(words: Self::Words) -> Self;

    /// The element's words, below p.
    fn words(self) -> Self::Words;

    /// Brings words that are below 4p below p.
    fn reduce(words: Self::Words) -> Self::Words;

    /// Whether the words are below `times` p, which is at most 4p.
    fn is_below(words: Self::Words, times: usize) -> bool;

    /// As `==`, a word at a time. Wider loads of words that were just stored would stall.
    fn equals(self, other: Self) -> bool;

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

            fn is_below(words: Self::Words, times: usize) -> bool {
                BigInt(words) < BigInt((0..times).fold([0; $words], |sum, _| add(sum, $curve::FqConfig::MODULUS.0)))
            }

            #[inline(always)]
            fn equals(self, other: Self) -> bool {
                self.words().into_iter().zip(other.words()).all(|(a, b)| a == b)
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
