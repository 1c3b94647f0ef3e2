//! Many signatures at once, in vector lanes. journal/packer.md has the figures.
//!
//! Each signature has a row of its own, and its whole equation is checked there. So each verdict is that of
//! [`Signature::verify`], and of the circuit. One check of a random sum would pass some `R8` with a part of small order.

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use tutti_circuit::batch::{from_word, to_word};
use tutti_kernels::Formula;

use super::{nonce, reduced};
use crate::field::Exponent;
use crate::field::curve::{Exponents, Points};
use crate::{Invalid, PaymentField, Point, Signature};

/// Signatures are taken this many at a time. Their tables take 2 KiB each, and should stay in the cache.
pub(crate) const ROWS_MAX: usize = 1024;
/// Below this many signatures, compiling the formulas costs more than it saves.
pub(crate) const ROWS_MIN: usize = 8;

/// A message, and the key that is to have signed it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Statement<F> {
    pub key: Point<F>,
    pub message: F,
}

/// [`Signature::verify`] for each, on all threads.
pub(crate) fn verify_all<F: PaymentField>(signed: &[(Statement<F>, Signature<F>)]) -> Vec<Result<(), Invalid>> {
    if signed.len() < ROWS_MIN {
        return signed.iter().map(|&(Statement { key, message }, signature)| signature.verify(key, message)).collect();
    }
    signed.par_chunks(ROWS_MAX).flat_map_iter(verify_in_lanes).collect()
}

pub(crate) fn verify_in_lanes<F: PaymentField>(signed: &[(Statement<F>, Signature<F>)]) -> Vec<Result<(), Invalid>> {
    let columns = challenge_inputs(signed.iter().map(|(statement, signature)| (statement, signature.r8)));
    let challenges = F::constants().poseidon5.hash_columns(&columns.each_ref().map(Vec::as_slice));
    answers_in_lanes(&Vec::from_iter(signed.iter().map(|&(it, signature)| (it.key, signature))), &challenges)
}

/// [`Signature::answers`] for each key and signature, and its challenge.
pub(crate) fn answers_in_lanes<F: PaymentField>(
    signed: &[(Point<F>, Signature<F>)],
    challenges: &[F],
) -> Vec<Result<(), Invalid>> {
    let curve = &F::constants().curve;
    let (r8_x, r8_y, key_x, key_y): (Vec<F>, Vec<F>, Vec<F>, Vec<F>) =
        signed.iter().map(|(key, Signature { r8, .. })| (r8[0], r8[1], key[0], key[1])).collect();
    let minus_h = Exponents::new::<F>(challenges.iter().map(|&h| -reduced(h)));
    let s: Vec<Option<Exponent<F>>> = signed.iter().map(|(_, signature)| from_word(&to_word(signature.s))).collect();
    let s_or_zero = Exponents::new::<F>(s.iter().map(|s| s.unwrap_or(Exponent::<F>::ZERO)));

    let keys = Formula::new(signed.len());
    let key = curve.points(&keys, [&key_x, &key_y]);
    let key8 = key.double().double().double();
    let [key_equation, key8_x] = keys.collect([curve.equation(key), key8.x]);
    let minus_8h_key = curve.product(&keys, key8, &minus_h);

    let sums = Formula::new(signed.len());
    let Points { x, y, z, .. } = curve.plus_multiple_of_base(&sums, minus_8h_key.points(&sums), &s_or_zero);
    let r8 = curve.points(&sums, [&r8_x, &r8_y]);
    let [x_error, y_error] = sums.collect([r8.x * z - x, r8.y * z - y]);

    let verdict = |row: usize| {
        if !key_equation[row].is_zero() {
            Err(Invalid::KeyOffCurve)
        } else if key8_x[row].is_zero() {
            // 8·A is in the subgroup, where only the identity has x = 0.
            Err(Invalid::KeyOfSmallOrder)
        } else if s[row].is_none() {
            Err(Invalid::SignatureUnreduced)
        } else if !x_error[row].is_zero() || !y_error[row].is_zero() {
            Err(Invalid::Signature)
        } else {
            // The key is on the curve and the formulas are complete, so z is not zero.
            Ok(())
        }
    };
    (0..signed.len()).map(verdict).collect()
}

/// [`Signature::new`] for each statement and its key's secret, on all threads.
pub(crate) fn sign_all<F: PaymentField>(drafts: &[(Statement<F>, Exponent<F>)]) -> Vec<Signature<F>> {
    let sign = |drafts: &[(Statement<F>, Exponent<F>)]| {
        let nonces = Vec::from_iter(drafts.iter().map(|&(statement, secret)| nonce(secret, statement.message)));
        let r8 = multiples_of_base_in_lanes::<F>(&nonces);
        let columns = challenge_inputs(drafts.iter().zip(&r8).map(|((statement, _), &r8)| (statement, r8)));
        let h = F::constants().poseidon5.hash_columns(&columns.each_ref().map(Vec::as_slice));
        Vec::from_iter((0..drafts.len()).map(|row| Signature::answer(drafts[row].1, nonces[row], r8[row], h[row])))
    };
    drafts.par_chunks(ROWS_MAX).flat_map_iter(sign).collect()
}

/// Each exponent times `B8`.
pub(crate) fn multiples_of_base_in_lanes<F: PaymentField>(exponents: &[Exponent<F>]) -> Vec<Point<F>> {
    let (curve, words) = (&F::constants().curve, Exponents::new::<F>(exponents.iter().copied()));
    let formula = Formula::new(exponents.len());
    let multiples = curve.plus_multiple_of_base(&formula, Points::zero(&formula), &words);
    curve.affine(formula.collect(multiples.projective()))
}

/// The columns that `h` is the hash of, from each statement and its `R8`.
fn challenge_inputs<'a, F: PaymentField>(rows: impl Iterator<Item = (&'a Statement<F>, Point<F>)>) -> [Vec<F>; 5] {
    let columns: (_, _, _, _, _) = rows.map(|(it, r8)| (r8[0], r8[1], it.key[0], it.key[1], it.message)).collect();
    <[Vec<F>; 5]>::from(columns)
}

#[cfg(test)]
mod tests {
    use ark_ec::CurveGroup;
    use ark_ec::twisted_edwards::Affine;
    use ark_ff::Field;
    use tutti_kernels::Backend;

    use super::*;
    use crate::signature::{challenge, multiples_of_base, small_order_points};
    use crate::test_accounts::test_secret;

    /// A signature whose `R8` has gained `torsion`, and is otherwise right for `key`.
    fn signed<F: PaymentField>(
        key: Point<F>,
        secret: Exponent<F>,
        nonce: u8,
        torsion: Point<F>,
    ) -> (Statement<F>, Signature<F>) {
        let (r8, message) = (sum(multiples_of_base::<F>(&[nonce.into()])[0], torsion), F::from(9));
        (Statement { key, message }, Signature::answer(secret, nonce.into(), r8, challenge(r8, key, message)))
    }

    fn sum<F: PaymentField>(one: Point<F>, other: Point<F>) -> Point<F> {
        let [one, other] = [one, other].map(|[x, y]| Affine::<F::Curve>::new_unchecked(x, y));
        let sum = (one + other).into_affine();
        [sum.x, sum.y]
    }

    fn compare_verdicts<F: PaymentField>() {
        let secret = test_secret::<F>(0);
        let (key, identity) = (multiples_of_base::<F>(&[secret])[0], [F::ZERO, F::ONE]);
        let mut cases = Vec::new();
        for in_key in small_order_points::<F>() {
            for in_r8 in small_order_points::<F>() {
                cases.extend([0, 5].map(|nonce| signed(sum(key, in_key), secret, nonce, in_r8)));
                cases.push(signed(in_key, Exponent::<F>::ZERO, 5, in_r8));
            }
        }
        let (statement, good) = signed(key, secret, 5, identity);
        let order = from_word::<F>(&to_word(Exponent::<F>::NEG_ONE)).unwrap() + F::ONE;
        for s in [F::ZERO, order - F::ONE, order, good.s + order, order - good.s, F::NEG_ONE] {
            cases.push((statement, Signature { s, ..good }));
        }
        let spoilt =
            |[x, y]: Point<F>| [[-x, y], [x, -y], [y, x], [x + F::ONE, y], [x, F::ZERO], [F::ZERO, y], [F::ZERO; 2]];
        for r8 in spoilt(good.r8) {
            // The equation then gives the honest R8, which may share a coordinate with this one.
            cases.push((statement, Signature::answer(secret, 5u8.into(), r8, challenge(r8, key, statement.message))));
        }
        cases.extend(spoilt(key).map(|key| signed(key, secret, 5, identity)));

        let expected = Vec::from_iter(cases.iter().map(|(it, signature)| signature.verify(it.key, it.message)));
        assert_eq!(expected.iter().filter(|verdict| verdict.is_ok()).count(), 16);
        for why in [Invalid::KeyOffCurve, Invalid::KeyOfSmallOrder, Invalid::SignatureUnreduced, Invalid::Signature] {
            assert!(expected.contains(&Err(why)));
        }
        for backend in Backend::available() {
            for count in [0, 1, ROWS_MIN, ROWS_MAX + 1] {
                let cases = Vec::from_iter(cases.iter().copied().cycle().take(count));
                let verdicts = backend.run(2, || verify_all(&cases));
                assert!(verdicts.iter().eq(expected.iter().cycle().take(count)), "{count} on {backend}");
            }
        }
    }

    #[test]
    fn lanes_give_each_odd_signature_the_plain_verdict() {
        compare_verdicts::<ark_bn254::Fr>();
        compare_verdicts::<ark_bls12_381::Fr>();
    }

    fn compare_signatures<F: PaymentField>() {
        let edges = [Exponent::<F>::ZERO, Exponent::<F>::ONE, Exponent::<F>::NEG_ONE];
        let secrets = Vec::from_iter((0..70).map(test_secret::<F>).chain(edges));
        let keys = multiples_of_base::<F>(&secrets);
        let drafts = Vec::from_iter(keys.iter().map(|&key| Statement { key, message: key[0] }).zip(secrets.clone()));
        let expected = Vec::from_iter(drafts.iter().map(|&(it, secret)| Signature::new(secret, it.key, it.message)));
        for backend in Backend::available() {
            assert_eq!(backend.run(2, || multiples_of_base_in_lanes::<F>(&secrets)), keys, "{backend}");
            assert_eq!(backend.run(2, || sign_all(&drafts)), expected, "{backend}");
        }
    }

    #[test]
    fn lanes_make_the_plain_keys_and_signatures() {
        compare_signatures::<ark_bn254::Fr>();
        compare_signatures::<ark_bls12_381::Fr>();
    }
}
