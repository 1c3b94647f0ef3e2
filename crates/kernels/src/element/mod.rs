//! Single scalars, coordinates and points, as they lie in memory. Every backend reads and writes these forms.

pub(crate) mod branchless;
pub(crate) mod coordinate;
pub(crate) mod halves;
pub(crate) mod stored;

use ark_ff::{BigInt, PrimeField};
use branchless::Branchless;

/// A field whose elements are four words in arkworks' Montgomery form, x·2^256, and nothing else.
pub trait FourWords: PrimeField<BigInt = BigInt<4>> + Branchless {
    /// As `into_bigint`, without a branch.
    fn integer(self) -> [u64; 4];

    /// The words as they are in memory.
    fn montgomery_words(&self) -> [u64; 4];

    /// The element with these words, if they are below the modulus.
    fn from_montgomery_words(words: [u64; 4]) -> Option<Self>;

    /// A number of 512 bits modulo the field's order, without a branch. Uniform words give an element that is within
    /// 2^-256 of uniform.
    fn from_wide(words: [[u64; 4]; 2]) -> Self;
}

macro_rules! four_words {
    ($curve:ident) => {
        impl FourWords for $curve::Fr {
            fn integer(self) -> [u64; 4] {
                self.times(Self::new_unchecked(BigInt::one())).0.0
            }

            #[inline(always)]
            fn montgomery_words(&self) -> [u64; 4] {
                self.0.0
            }

            fn from_montgomery_words(words: [u64; 4]) -> Option<Self> {
                let (_, is_below) = branchless::subtract(words, Self::MODULUS.0);
                is_below.then_some(Self::new_unchecked(BigInt(words)))
            }

            fn from_wide(words: [[u64; 4]; 2]) -> Self {
                // With R = 2^256, words w stand for w / R, and the words of R² stand for R.
                let radix = Self::new_unchecked(Self::R2);
                let [low, high] = words.map(|words| radix.times(Self::new_unchecked(BigInt(words))));
                low.plus(high.times(radix))
            }
        }
    };
}
four_words!(ark_bn254);
four_words!(ark_bls12_381);

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_wide_number_is_reduced_as_arkworks_does(words in prop_oneof![any::<[[u64; 4]; 2]>(), Just([[!0; 4]; 2])]) {
            let bytes = Vec::from_iter(words.as_flattened().iter().flat_map(|word| word.to_le_bytes()));
            prop_assert_eq!(ark_bn254::Fr::from_wide(words), PrimeField::from_le_bytes_mod_order(&bytes));
            prop_assert_eq!(ark_bls12_381::Fr::from_wide(words), PrimeField::from_le_bytes_mod_order(&bytes));
        }
    }
}
