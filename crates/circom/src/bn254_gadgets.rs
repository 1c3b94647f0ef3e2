//! Spots the gadgets of circomlib that are made for BN254's field, by their constants.
//!
//! circom compiles them for any prime, without a word. In another field Baby Jubjub's base point is not on its curve, so
//! signatures and Pedersen hashes mean nothing, and a witness may never be found. The hashes compute, but with constants
//! that nobody chose or studied for that field.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ark_ff::{BigInteger, PrimeField};

use crate::SetupError;

/// The lowest 64 bits of the order of BN254's field.
const BN254_ORDER: u64 = 0x43e1_f593_f000_0001;

/// Baby Jubjub's a and d in Edwards form, and its A in Montgomery form.
const EDWARDS: [u64; 2] = [168_700, 168_696];
const MONTGOMERY: u64 = 168_698;
/// A circuit that has other coefficients in this range is counting, and may have the curve's by chance.
const AROUND_THE_CURVES: RangeInclusive<u64> = 168_690..=168_710;

/// The lowest 64 bits of the first entry of Poseidon's mixing matrix, for each width from 2 to 17.
const POSEIDON: [u64; 16] = [
    0xbcec_a70b_d2af_7ad5,
    0xfedb_6859_2ba8_118b,
    0x8794_7223_ae51_08ad,
    0x4fc6_fdbc_f38d_7da1,
    0x0c87_b917_692a_4d18,
    0x1bca_45f3_9d33_7e9d,
    0x6ad8_47d4_430f_3f27,
    0xaa24_925d_158c_ac56,
    0x570d_e886_cf56_9098,
    0xb0f9_8fb7_99fe_fa2e,
    0x5fca_8653_9b27_2dc6,
    0x39ad_de25_5959_2592,
    0x33f1_bb20_30fe_ff68,
    0xb620_1c18_e1b5_6dfe,
    0x1839_3373_7a8b_8099,
    0xac1e_a3fc_ce1f_e938,
];
/// The same of the constant that is added to the first input. `--O2` can fold the matrix away, and leave only this.
const POSEIDON_ROUNDS: [u64; 16] = [
    0x3c1d_83ff_a604_cb81,
    0x5696_fff4_0956_e864,
    0xad47_f80c_8dcf_34d6,
    0xba73_3f28_4751_28cb,
    0x3b8a_7b40_c1df_f7c3,
    0xaca2_fd3e_fe51_2f79,
    0x19a3_959c_7f62_3703,
    0x742a_58e0_ec35_6be1,
    0x2d79_b847_b355_cf51,
    0x18a4_c1ac_e1d1_5418,
    0x482e_d3f9_b66e_1198,
    0xa95e_5b9d_b387_533a,
    0x6fdd_1c7c_87d4_c40c,
    0x5cbc_0593_4669_1a88,
    0x0c53_f036_a306_5b65,
    0x3d1d_001d_a58b_85a5,
];
/// The same of the first round constants of MiMC7 and of MiMCSponge.
const MIMC: [u64; 2] = [0x2eb8_6cb7_e70a_98e5, 0x27b6_88d1_2488_c5d4];

pub(crate) fn are_valid_in<F: PrimeField>() -> bool {
    F::MODULUS.as_ref()[0] == BN254_ORDER
}

/// The lowest 64 bits of those coefficients, or of their negatives, that [`check`] looks at.
pub(crate) fn clues<F: PrimeField>(coefficients: impl Iterator<Item = F>) -> BTreeSet<u64> {
    if are_valid_in::<F>() {
        return BTreeSet::new();
    }
    let clue = |value: F| {
        let number = value.into_bigint();
        let lowest = number.as_ref()[0];
        // A circuit that emulates BN254's field has the hashes' constants in pieces, and is sound.
        let is_clue = match number.num_bits() {
            ..=u64::BITS => AROUND_THE_CURVES.contains(&lowest),
            _ => POSEIDON.contains(&lowest) || POSEIDON_ROUNDS.contains(&lowest) || MIMC.contains(&lowest),
        };
        is_clue.then_some(lowest)
    };
    coefficients.flat_map(|value| [value, -value]).filter_map(clue).collect()
}

/// Fails if the clues of a whole circuit show a gadget.
pub(crate) fn check(clues: &BTreeSet<u64>) -> Result<(), SetupError> {
    let has = |constant: &u64| clues.contains(constant);
    let is_counting = clues.range(AROUND_THE_CURVES).any(|clue| !EDWARDS.contains(clue) && *clue != MONTGOMERY);
    let gadgets = [
        ("Baby Jubjub (EdDSA, Pedersen)", !is_counting && (EDWARDS.iter().all(has) || has(&MONTGOMERY))),
        ("MiMC", MIMC.iter().any(has)),
        ("Poseidon", POSEIDON.iter().chain(&POSEIDON_ROUNDS).any(has)),
    ];
    let found = Vec::from_iter(gadgets.into_iter().filter_map(|(name, is_there)| is_there.then_some(name)));
    if found.is_empty() { Ok(()) } else { Err(SetupError::Bn254Gadgets(found.join(" and "))) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_refused(coefficients: impl IntoIterator<Item = u64>) -> bool {
        check(&clues(coefficients.into_iter().map(ark_bls12_381::Fr::from))).is_err()
    }

    #[test]
    fn a_circuit_that_has_a_gadgets_constant_by_chance_is_not_refused() {
        assert!(is_refused(EDWARDS) && is_refused([MONTGOMERY]));
        for step in [1, 2, 4, 100] {
            assert!(!is_refused((0..200_000).step_by(step)), "a table in steps of {step}");
        }
        assert!(!is_refused(POSEIDON), "one word of each constant");
    }
}
