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

    /// The element with these words, if they are below the modulus. The comparison takes no branch.
    fn from_montgomery_words(words: [u64; 4]) -> Option<Self>;
}

macro_rules! four_words {
    ($curve:ident) => {
        impl FourWords for $curve::Fr {
            fn integer(self) -> [u64; 4] {
                self.times(Self::new_unchecked(BigInt::one())).0.0
            }

            fn from_montgomery_words(words: [u64; 4]) -> Option<Self> {
                let (_, is_below) = branchless::subtract(words, Self::MODULUS.0);
                is_below.then_some(Self::new_unchecked(BigInt(words)))
            }
        }
    };
}
four_words!(ark_bn254);
four_words!(ark_bls12_381);
