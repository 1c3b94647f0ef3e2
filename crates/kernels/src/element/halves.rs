//! A scalar cut into two of half the length, by the method of Gallant, Lambert and Vanstone, without a branch on it.
//!
//! `k = k₁ + λ·k₂`, where λ is what the curve's endomorphism multiplies by. The pairs that give zero form a lattice with
//! a short basis v₁, v₂. So `(k₁, k₂) = (k, 0) - c₁·v₁ - c₂·v₂` is short if c₁ and c₂ are near the exact solution. Each
//! is rounded up or down, whichever makes both halves odd. That leaves them below `|v₁| + |v₂|`, and so below 2^128.

use ark_ff::PrimeField;
use ruint::aliases::U512;
use zeroize::DefaultIsZeroes;

use super::FourWords;
use super::branchless::{add, subtract};
use super::stored::Stored;

pub(crate) const DIGIT_BITS: usize = 4;
pub(crate) const DIGITS: usize = 128 / DIGIT_BITS;

/// The words of a fraction that lie behind its point.
const FRACTION_WORDS: usize = 5;

/// k₁ and k₂, in digits m that stand for the odd numbers `2m - 15`.
#[derive(Clone, Copy, Default)]
pub struct Halves([u128; 2]);

impl DefaultIsZeroes for Halves {}

impl Halves {
    #[inline(always)]
    pub(crate) fn digit(&self, half: usize, index: usize) -> u32 {
        (self.0[half] >> (DIGIT_BITS * index)) as u32 % (1 << DIGIT_BITS)
    }
}

/// A curve's lattice, ready for cutting scalars.
pub(crate) struct Lattice {
    /// v₁ and v₂, modulo 2^256, with the signs that make c₁ and c₂ positive.
    basis: [[[u64; 4]; 2]; 2],
    /// c₁ and c₂ over k.
    fractions: [[u64; 4]; 2],
}

impl Lattice {
    pub fn new<G: Stored>() -> Self {
        // The determinant is r, so c₁ = k·n22 / r and c₂ = -k·n12 / r. A sign of `true` is plus.
        let [n11, n12, n21, n22] = G::SCALAR_DECOMP_COEFFS.map(|(sign, size)| (sign, size.0));
        let signed =
            |(sign, size): (bool, [u64; 4]), keep: bool| if sign == keep { size } else { subtract([0; 4], size).0 };
        let fraction = |size: [u64; 4]| {
            let modulus = U512::from_limbs_slice(&G::ScalarField::MODULUS.0);
            let fraction = (U512::from_limbs_slice(&size) << (64 * FRACTION_WORDS)) / modulus;
            *fraction.as_limbs().first_chunk().expect("eight words hold four")
        };
        Lattice {
            basis: [[n11, n12].map(|n| signed(n, n22.0)), [n21, n22].map(|n| signed(n, !n12.0))],
            fractions: [fraction(n22.1), fraction(n12.1)],
        }
    }

    pub fn halves(&self, scalar: impl FourWords) -> Halves {
        let k = scalar.integer();
        let mut halves = [k, [0; 4]];
        for (which, vector) in self.basis.iter().enumerate() {
            let mut c = [0; 4];
            c[..8 - FRACTION_WORDS].copy_from_slice(&product(k, self.fractions[which])[FRACTION_WORDS..]);
            // Modulo 2 the basis has determinant 1, so Cramer's rule gives the parity of c that leaves both halves odd.
            let [first, second] = self.basis[1 - which];
            let parity = (!k[0] & second[0]) ^ first[0];
            let c = add(c, [(c[0] ^ parity) & 1, 0, 0, 0]);
            for (half, &entry) in halves.iter_mut().zip(vector) {
                *half = subtract(*half, *product(c, entry).first_chunk().expect("eight words hold four")).0;
            }
        }
        // The digits 2m - 15 add up to twice the number that the m spell, less 2^128 - 1.
        Halves(halves.map(|[low, high, sign, _]| {
            (u128::from(low) >> 1 | u128::from(high) << 63 | u128::from(sign) << 127) ^ (1 << 127)
        }))
    }
}

fn product(a: [u64; 4], b: [u64; 4]) -> [u64; 8] {
    let mut words = [0; 8];
    for (i, a) in a.into_iter().enumerate() {
        let mut carry = 0;
        for (j, b) in b.into_iter().enumerate() {
            (words[i + j], carry) = a.carrying_mul_add(b, carry, words[i + j]);
        }
        words[i + 4] = carry;
    }
    words
}
