//! The fields that the kernels work in.

use ark_ff::PrimeField;

/// The scalar field of a supported curve.
///
/// The trait is sealed because the vector backend reads an element as four words in Montgomery form.
pub trait Scalar: PrimeField<BigInt = ark_ff::BigInt<4>> + sealed::Sealed {}

impl Scalar for ark_bn254::Fr {}
impl Scalar for ark_bls12_381::Fr {}

mod sealed {
    pub trait Sealed {}

    impl Sealed for ark_bn254::Fr {}
    impl Sealed for ark_bls12_381::Fr {}
}
