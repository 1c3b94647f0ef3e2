//! The constants of the field as pairs, worked out at compile time from the curve's parameter.

use ark_bls12_381::g1;
use ruint::Uint;

use crate::element::stored::Stored;
use crate::fma::modulus::{Words, balanced, combine, halve, is_negative, limb_bits, negated_inverse, resize};

pub(super) const BITS: u32 = limb_bits(4);

const Z: Uint<448, 7> = Uint::from_limbs(resize([g1::Config::SUBGROUP_TEST.unwrap()]));
pub(super) const T_WORDS: Words = Z.wrapping_sub(Uint::ONE).into_limbs();
pub(super) const A_WORDS: Words =
    Z.wrapping_mul(Z).wrapping_mul(Z.wrapping_add(Uint::ONE)).wrapping_sub(Uint::ONE).into_limbs();
pub(super) const B_WORDS: Words = combine(A_WORDS, 1, T_WORDS, -1);

pub(super) const A: [i64; 4] = balanced(A_WORDS, BITS);
pub(super) const B: [i64; 4] = balanced(B_WORDS, BITS);
pub(super) const T: [i64; 4] = balanced(T_WORDS, BITS);
const _: () = assert!(T[2] == 0 && T[3] == 0 && A[3] == B[3]);

/// -B / 3p, -T / 3p and 1 / T, modulo 2^49.
pub(super) const INVERSES: [i64; 3] = {
    const fn low_product(a: i64, b: i64) -> i64 {
        a.wrapping_mul(b) << (64 - BITS) >> (64 - BITS)
    }
    let of_norm = negated_inverse(low_product(A[0], B[0]) + low_product(T[0], T[0]), BITS);
    [low_product(B[0], of_norm), low_product(T[0], of_norm), -negated_inverse(T[0], BITS)]
};

/// Entry k is c0, c1 and c0 - c1 of 2^(-49 (k + 1)), nearest zero.
pub(super) const JUMPS: [[[i64; 4]; 3]; 3] = {
    let (mut jumps, mut pair, mut halvings) = ([[[0; 4]; 3]; 3], [resize([1]), resize([0])], 0);
    while halvings < 3 * BITS {
        // A and T are odd, and B is even.
        let even = plus_zeros(pair, pair[1][0] as i128 & 1, (pair[0][0] ^ pair[1][0]) as i128 & 1);
        let is_large = [!is_negative(combine(even[0], 1, A_WORDS, -1)), !is_negative(combine(even[1], 1, B_WORDS, -1))];
        pair = plus_zeros([halve(even[0]), halve(even[1])], -(is_large[0] as i128), -(is_large[1] as i128));
        jumps[(halvings / BITS) as usize] =
            [balanced(pair[0], BITS), balanced(pair[1], BITS), balanced(combine(pair[0], 1, pair[1], -1), BITS)];
        halvings += 1;
    }
    jumps
};

/// Adds j (A + T ω) + k (-T + B ω).
const fn plus_zeros([c0, c1]: [Words; 2], j: i128, k: i128) -> [Words; 2] {
    [combine(c0, 1, combine(A_WORDS, j, T_WORDS, -k), 1), combine(c1, 1, combine(T_WORDS, j, B_WORDS, k), 1)]
}

/// The bits of each limb in a half's three words.
pub(super) const STORED_BITS: [u32; 4] = [BITS, BITS, BITS, 192 - 3 * BITS];

/// What is added to each limb in memory, so that none is negative.
pub(super) const BIAS: [i64; 4] = [1 << (BITS - 1), 1 << (BITS - 1), 1 << (BITS - 1), 1 << (STORED_BITS[3] - 1)];
