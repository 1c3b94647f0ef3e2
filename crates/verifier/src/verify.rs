//! The verification itself.

use alloc::vec::Vec;

use ark_ec::short_weierstrass::Projective;
use ark_ec::{AffineRepr, CurveGroup, PrimeGroup};

use crate::domain::root_of_unity;
use crate::encoding::{self, Word};
use crate::{Bls12_381, Bn254, Challenges, Claim, Curve, Proof, Rejected, Transcript, VerifyingKey};

/// Accepts `proof` only if it is valid for exactly this key, batch id and inputs. The key's length tells its curve.
pub fn verify_bytes(key: &[u8], batch_id: u64, public_inputs: &[Word], proof: &[u8]) -> Result<(), Rejected> {
    fn on<C: Curve>(key: &[u8], batch_id: u64, public_inputs: &[Word], proof: &[u8]) -> Result<(), Rejected> {
        let public_inputs = public_inputs.iter().map(encoding::scalar).collect::<Result<Vec<_>, _>>()?;
        verify(&VerifyingKey::<C>::from_bytes(key)?, batch_id, &public_inputs, proof)
    }
    match key.len() {
        Bn254::KEY_BYTES => on::<Bn254>(key, batch_id, public_inputs, proof),
        Bls12_381::KEY_BYTES => on::<Bls12_381>(key, batch_id, public_inputs, proof),
        bytes => Err(Rejected::UnknownCurve { bytes }),
    }
}

/// [`verify_bytes`], for a key that is already decoded.
pub fn verify<C: Curve>(
    key: &VerifyingKey<C>,
    batch_id: u64,
    public_inputs: &[C::Scalar],
    proof: &[u8],
) -> Result<(), Rejected> {
    if public_inputs.len() != key.public_inputs as usize {
        return Err(Rejected::InputCount { expected: key.public_inputs as usize, actual: public_inputs.len() });
    }
    let proof = Proof::<C>::from_bytes(proof)?;
    let (challenges, t) = Transcript::new(key, batch_id, public_inputs).replay(&proof);
    let claim = Claim::new([key.rows_log2, key.slices_log2], public_inputs, &challenges, &proof.evaluations)?;

    // Each of these commits to a polynomial less its claimed value.
    let one = Projective::<C::G1>::generator();
    let terms = key.fixed.into_iter().chain(proof.commitments()).zip(claim.weights.iter());
    let f = terms.map(|(point, weight)| point.into_group() * weight).sum::<Projective<_>>() - one * claim.value;
    let z = proof.z - one * proof.evaluations.z_next;
    let w = proof.w - one * proof.evaluations.w_next;

    // (7) + t·(8), with the terms gathered by their power of X and Y.
    let Challenges { alpha, beta, .. } = challenges;
    let next_row = alpha * root_of_unity::<C::Scalar>(key.rows_log2);
    let next_slice = beta * root_of_unity::<C::Scalar>(key.slices_log2);
    let [open_x, open_y, open_w] = proof.openings.map(AffineRepr::into_group);
    let constant = (w + open_w * next_slice) * t + open_y * beta - (f + open_x * alpha) * next_row - z * alpha;
    let by_power = [constant, f + z + open_x * (alpha + next_row), -open_x, -open_y - open_w * t];
    if key.vanishes(by_power.map(CurveGroup::into_affine)) { Ok(()) } else { Err(Rejected::Pairing) }
}
