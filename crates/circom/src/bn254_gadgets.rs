//! Spots the gadgets of circomlib that are made for BN254's field, by their constants.
//!
//! circom compiles them for any prime, without a word. In another field Baby Jubjub's base point is not on its curve, so
//! signatures and Pedersen hashes mean nothing, and a witness may never be found. The hashes compute, but with constants
//! that nobody chose or studied for that field.

use ark_ff::PrimeField;

/// Each gadget, with the lowest 64 bits of constants that it leaves among a circuit's coefficients.
const GADGETS: [(&str, &[u64]); 3] = [
    // The curve's a and d in Edwards form, and A and 2A in Montgomery form.
    ("Baby Jubjub (EdDSA, Pedersen)", &[168_700, 168_696, 168_698, 337_396]),
    // The first entry of the mixing matrix, for each width from 2 to 17.
    (
        "Poseidon",
        &[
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
        ],
    ),
    // The first round constants of MiMC7 and of MiMCSponge.
    ("MiMC", &[0x2eb8_6cb7_e70a_98e5, 0x27b6_88d1_2488_c5d4]),
];

/// The gadget that this coefficient comes from, if it is one of those listed or its negative.
pub(crate) fn gadget_with<F: PrimeField>(coefficient: F) -> Option<&'static str> {
    let lowest_words = [coefficient, -coefficient].map(|value| value.into_bigint().as_ref()[0]);
    let found = GADGETS.iter().find(|(_, constants)| lowest_words.iter().any(|word| constants.contains(word)));
    found.map(|&(name, _)| name)
}
