//! The two curves, and the sizes of their encodings.

use ark_ec::pairing::Pairing;
use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::PrimeField;

/// The bytes of a scalar.
pub const WORD_BYTES: usize = 32;

/// A point of G1.
pub type Point<C> = Affine<<C as Curve>::G1>;

/// A pairing-friendly curve of SPEC.md.
pub trait Curve: Copy + core::fmt::Debug + Default + Eq + Send + Sync + 'static {
    /// The field of wire values. Its generator and roots of unity are the spec's `u`, `ω` and `μ`.
    type Scalar: PrimeField;
    /// The group of commitments.
    type G1: SWCurveConfig<ScalarField = Self::Scalar, BaseField: PrimeField>;
    /// The group of the verifier's powers.
    type G2: SWCurveConfig<ScalarField = Self::Scalar>;
    /// The pairing between them.
    type Pairing: Pairing<G1Affine = Affine<Self::G1>, G2Affine = Affine<Self::G2>>;

    /// The name that users type.
    const NAME: &str;
    /// The bytes of a coordinate, padded as the EVM's precompiles want it.
    const COORDINATE_BYTES: usize;
    /// Whether a coordinate in G2 has its imaginary part first.
    const IMAGINARY_FIRST: bool;

    /// The bytes of a point of G1.
    const POINT_BYTES: usize = 2 * Self::COORDINATE_BYTES;
    /// The bytes of a verifying key: three words, ten points of G1 and three of G2.
    const KEY_BYTES: usize = 3 * WORD_BYTES + 16 * Self::POINT_BYTES;
    /// The bytes of a proof: eight words and fourteen points.
    const PROOF_BYTES: usize = 8 * WORD_BYTES + 14 * Self::POINT_BYTES;
}

/// BN254, encoded as in EIP-196 and EIP-197.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bn254;

impl Curve for Bn254 {
    type Scalar = ark_bn254::Fr;
    type G1 = ark_bn254::g1::Config;
    type G2 = ark_bn254::g2::Config;
    type Pairing = ark_bn254::Bn254;

    const NAME: &str = "bn254";
    const COORDINATE_BYTES: usize = 32;
    const IMAGINARY_FIRST: bool = true;
}

/// BLS12-381, encoded as in EIP-2537.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bls12_381;

impl Curve for Bls12_381 {
    type Scalar = ark_bls12_381::Fr;
    type G1 = ark_bls12_381::g1::Config;
    type G2 = ark_bls12_381::g2::Config;
    type Pairing = ark_bls12_381::Bls12_381;

    const NAME: &str = "bls12-381";
    const COORDINATE_BYTES: usize = 64;
    const IMAGINARY_FIRST: bool = false;
}
