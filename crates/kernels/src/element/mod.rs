//! Single scalars, coordinates and points, as they lie in memory. Every backend reads and writes these forms.

pub(crate) mod branchless;
pub(crate) mod coordinate;
pub(crate) mod stored;

use ark_ff::{BigInt, PrimeField};
use branchless::Branchless;

/// A field whose elements are four words in arkworks' Montgomery form, x·2^256, and nothing else.
pub trait FourWords: PrimeField<BigInt = BigInt<4>> + Branchless {}

impl FourWords for ark_bn254::Fr {}
impl FourWords for ark_bls12_381::Fr {}
