//! The fields that the kernels work in.

use ark_ff::{BigInt, PrimeField};

use crate::portable::branchless::Branchless;

/// The scalar field of a supported curve.
///
/// The trait is sealed because the kernels read an element as four words in Montgomery form.
#[expect(private_bounds, reason = "the private bound is the seal")]
pub trait Scalar: PrimeField<BigInt = BigInt<4>> + Sealed {}

impl Scalar for ark_bn254::Fr {}
impl Scalar for ark_bls12_381::Fr {}

#[cfg(target_arch = "x86_64")]
trait Sealed: Branchless + crate::ifma::modulus::Modulus<5> {}
#[cfg(not(target_arch = "x86_64"))]
trait Sealed: Branchless {}

impl Sealed for ark_bn254::Fr {}
impl Sealed for ark_bls12_381::Fr {}
