//! Single coordinates, between arkworks' elements and the six words of a pair.

use std::sync::LazyLock;

use ark_bls12_381::Fq;
use ark_ff::{BigInt, Field, PrimeField};
use ruint::Uint;
use ruint::aliases::{U192, U256, U384};

use super::G1;
use super::constants::{A_WORDS, B_WORDS, BIAS, BITS, T_WORDS};
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;
use crate::fma::modulus::resize;

type Wide = Uint<640, 10>;

/// The limbs' biases, as one number.
const HALF_BIAS: U192 = {
    let (mut words, mut i) = ([0; 3], 0);
    while i < BIAS.len() {
        let bit = BITS * i as u32 + BIAS[i].ilog2();
        words[bit as usize / 64] |= 1 << (bit % 64);
        i += 1;
    }
    U192::from_limbs(words)
};

struct Constants {
    /// 2^384 B / 3p and 2^384 T / 3p, to the nearest.
    quotients: [U256; 2],
    /// The element whose words are R.
    radix: Fq,
    /// The same over the stored form's scale.
    unscaled_radix: Fq,
    /// What each half's words are multiplied by, and what their biases add.
    weights: [Fq; 2],
    bias: Fq,
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let norm = Wide::from_limbs_slice(&Fq::MODULUS.0) * Wide::from(3);
    let quotients =
        [B_WORDS, T_WORDS].map(|words| U256::from(((Wide::from_limbs_slice(&words) << 384) + (norm >> 1)) / norm));
    let radix = Fq::new_unchecked(BigInt::one() << (4 * BITS));
    let omega = -with_words(&A_WORDS) / with_words(&T_WORDS);
    let weights = [Fq::ONE / radix, omega / radix];
    let bias = with_words(HALF_BIAS.as_limbs()) * (weights[0] + weights[1]);
    Constants { quotients, radix, unscaled_radix: radix * G1::UNSCALE, weights, bias }
});

pub(super) fn encode(value: Fq) -> [u64; 6] {
    nearest_pair((value * CONSTANTS.radix).words())
}

/// As [`encode`], for a coordinate in the stored form.
pub(super) fn encode_scaled(scaled: Fq) -> [u64; 6] {
    nearest_pair((scaled * CONSTANTS.unscaled_radix).words())
}

/// The pair nearest zero, or nearly: a quotient is off by at most p / 2^385, so each half is within 0.56 A.
fn nearest_pair(words: [u64; 6]) -> [u64; 6] {
    let [a, b, t] = [A_WORDS, B_WORDS, T_WORDS].map(|words| U192::from_limbs(resize(words)));
    let [j, k] = CONSTANTS.quotients.map(|quotient| {
        let product: Wide = U384::from_limbs(words).widening_mul(quotient);
        U192::from_limbs_slice(&product.as_limbs()[6..9]) + U192::from(product.bit(383))
    });
    // These wrap, and the halves fit.
    let halves = [U192::from_limbs(resize(words)) - j * a - k * t, k * b - j * t];
    bytemuck::must_cast(halves.map(|half| (half + HALF_BIAS).into_limbs()))
}

pub(super) fn decode(words: &[u64; 6]) -> Fq {
    with_words(words) * CONSTANTS.weights[0] + with_words(&words[3..]) * CONSTANTS.weights[1] - CONSTANTS.bias
}

pub(super) fn negate(words: [u64; 6]) -> [u64; 6] {
    let halves: [[u64; 3]; 2] = bytemuck::must_cast(words);
    bytemuck::must_cast(halves.map(|half| (HALF_BIAS + HALF_BIAS - U192::from_limbs(half)).into_limbs()))
}

/// The element whose Montgomery form is the first three of these words.
fn with_words(words: &[u64]) -> Fq {
    Fq::new_unchecked(BigInt([words[0], words[1], words[2], 0, 0, 0]))
}
