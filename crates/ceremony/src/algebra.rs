//! The hashes, random numbers and pairings that the checks share.

use ark_ec::pairing::Pairing;
use ark_ec::short_weierstrass::{Affine, Projective};
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{PrimeField, Zero};
use sha3::{Digest, Keccak256};
use tutti_verifier::Point;

use crate::{Curve, Hash};

/// `[τx]₂`, `[τx²]₂` and `[τy]₂`.
pub(crate) type G2Powers<C> = [Affine<<C as tutti_verifier::Curve>::G2>; 3];

pub(crate) fn keccak256<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Hash {
    Hash(parts.into_iter().fold(Keccak256::new(), Digest::chain_update).finalize().into())
}

/// The hash of `parts`, as a scalar.
pub(crate) fn challenge<'a, F: PrimeField>(parts: impl IntoIterator<Item = &'a [u8]>) -> F {
    F::from_be_bytes_mod_order(&keccak256(parts).0)
}

/// A scalar that whoever made the points under test could not foresee.
pub(crate) fn fresh<F: PrimeField>() -> F {
    F::from_le_bytes_mod_order(&rand::random::<[u8; 64]>())
}

/// Whether the product of these pairings is one.
pub(crate) fn pairs_cancel<C: Curve, const N: usize>(g1: [Point<C>; N], g2: [Affine<C::G2>; N]) -> bool {
    C::Pairing::final_exponentiation(C::Pairing::multi_miller_loop(g1, g2)).is_some_and(|product| product.is_zero())
}

/// Whether `point = s·base`, for the s of `factor = [s]₂`.
pub(crate) fn is_multiple<C: Curve>(point: Projective<C::G1>, base: Projective<C::G1>, factor: Affine<C::G2>) -> bool {
    pairs_cancel::<C, 2>([-point.into_affine(), base.into_affine()], [Affine::generator(), factor])
}
