//! EdDSA over Poseidon, as circomlib has it, outside the circuit.

mod many;

use ark_ec::twisted_edwards::Affine;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{PrimeField, Zero};
use tutti_circuit::batch::{from_word, to_word};

#[cfg(test)]
pub(crate) use self::many::verify_in_lanes;
pub(crate) use self::many::{
    ROWS_MAX, ROWS_MIN, Statement, answers_in_lanes, multiples_of_base_in_lanes, sign_all, verify_all,
};
use crate::field::Exponent;
use crate::{Invalid, PaymentField, Point};

/// A signature, as it came: nothing about it has been checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Signature<F> {
    /// The commitment, `R8`.
    pub r8: Point<F>,
    /// The response, `S`.
    pub s: F,
}

impl<F: PaymentField> Signature<F> {
    /// Checks `R8 = S·B8 − 8h·A`, by exactly the circuit's rules.
    pub(crate) fn verify(&self, key: Point<F>, message: F) -> Result<(), Invalid> {
        self.answers(key, challenge(self.r8, key, message))
    }

    /// [`Signature::verify`], given the challenge.
    pub(crate) fn answers(&self, key: Point<F>, h: F) -> Result<(), Invalid> {
        let point = Affine::<F::Curve>::new_unchecked(key[0], key[1]);
        if !point.is_on_curve() {
            return Err(Invalid::KeyOffCurve);
        }
        let point8 = point.mul_by_cofactor_to_group();
        if point8.is_zero() {
            return Err(Invalid::KeyOfSmallOrder);
        }
        let s = from_word(&to_word(self.s)).ok_or(Invalid::SignatureUnreduced)?;
        let r8 = (F::constants().base.batch_mul(&[s])[0] - point8 * reduced(h)).into_affine();
        if [r8.x, r8.y] == self.r8 { Ok(()) } else { Err(Invalid::Signature) }
    }

    /// Signs with the key `secret·B8`. The nonce comes from the secret and the message.
    pub(crate) fn new(secret: Exponent<F>, key: Point<F>, message: F) -> Self {
        let nonce = nonce(secret, message);
        let r8 = multiples_of_base(&[nonce])[0];
        Self::answer(secret, nonce, r8, challenge(r8, key, message))
    }

    /// The signature that answers the challenge `h`, where `r8` is `nonce·B8`.
    pub(crate) fn answer(secret: Exponent<F>, nonce: Exponent<F>, r8: Point<F>, h: F) -> Self {
        let s = nonce + Exponent::<F>::from(8) * reduced(h) * secret;
        Signature { r8, s: from_word(&to_word(s)).expect("the subgroup is smaller than the field") }
    }
}

fn nonce<F: PaymentField>(secret: Exponent<F>, message: F) -> Exponent<F> {
    derive_exponent::<F>("tutti/v1/payments/nonce", [to_word(secret), to_word(message)].as_flattened())
}

/// `h`.
pub(crate) fn challenge<F: PaymentField>(r8: Point<F>, key: Point<F>, message: F) -> F {
    F::constants().poseidon5.hash(&[r8[0], r8[1], key[0], key[1], message])
}

/// `h` modulo the subgroup's order. That is fit to multiply `8·A`, but not `A`, which may have a torsion part.
pub(crate) fn reduced<F: PaymentField>(h: F) -> Exponent<F> {
    Exponent::<F>::from_be_bytes_mod_order(&to_word(h))
}

/// Each exponent times `B8`.
pub(crate) fn multiples_of_base<F: PaymentField>(exponents: &[Exponent<F>]) -> Vec<Point<F>> {
    F::constants().base.batch_mul(exponents).into_iter().map(|point| [point.x, point.y]).collect()
}

/// A uniform exponent, from a hash.
pub(crate) fn derive_exponent<F: PaymentField>(context: &str, material: &[u8]) -> Exponent<F> {
    let mut bytes = [0; 48];
    blake3::Hasher::new_derive_key(context).update(material).finalize_xof().fill(&mut bytes);
    Exponent::<F>::from_le_bytes_mod_order(&bytes)
}

/// All eight.
#[cfg(test)]
pub(crate) fn small_order_points<F: PaymentField>() -> std::collections::BTreeSet<Point<F>> {
    let points = (2u64..).filter_map(|y| Affine::<F::Curve>::get_point_from_y_unchecked(y.into(), true));
    let torsion = points.map(|point| point.mul_bigint(Exponent::<F>::MODULUS).into_affine());
    let multiples =
        |point: Affine<F::Curve>| (0..8).map(|k| point.mul_bigint([k]).into_affine()).map(|p| [p.x, p.y]).collect();
    torsion.map(multiples).find(|points: &std::collections::BTreeSet<_>| points.len() == 8).unwrap()
}
