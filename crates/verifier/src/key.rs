//! The verifying key.

use alloc::vec::Vec;

use ark_ec::AffineRepr;
use ark_ec::pairing::Pairing;
use ark_ec::short_weierstrass::Affine;
use ark_ff::Zero;

use crate::encoding::{self, Reader};
use crate::{Curve, Point, Rejected};

const ROWS_LOG2_MIN: u32 = 2;
const ROWS_LOG2_MAX: u32 = 28;
const SLICES_LOG2_MAX: u32 = 20;

/// All that a verifier knows of a circuit and its setup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyingKey<C: Curve> {
    /// `log2 T`.
    pub rows_log2: u32,
    /// `log2 M`.
    pub slices_log2: u32,
    /// How many public inputs a statement has.
    pub public_inputs: u32,
    /// The seven selectors, then `Sa`, `Sb` and `Sc`.
    pub fixed: [Point<C>; 10],
    /// `[τx]₂`, `[τx²]₂` and `[τy]₂`.
    pub powers: [Affine<C::G2>; 3],
}

impl<C: Curve> VerifyingKey<C> {
    /// Decodes a key, and checks its sizes and each of its points.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejected> {
        let mut reader = Reader::new(bytes, C::KEY_BYTES, "the key")?;
        let rows_log2 = reader.count(ROWS_LOG2_MIN..=ROWS_LOG2_MAX)?;
        Ok(VerifyingKey {
            rows_log2,
            slices_log2: reader.count(0..=SLICES_LOG2_MAX)?,
            public_inputs: reader.count(0..=1 << rows_log2)?,
            fixed: reader.several(Reader::point::<C>)?,
            powers: reader.several(Reader::g2_point::<C>)?,
        })
    }

    /// Encodes the key.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encoding::words([self.rows_log2, self.slices_log2, self.public_inputs].map(C::Scalar::from));
        bytes.extend(encoding::points::<C>(self.fixed));
        bytes.extend(self.powers.into_iter().flat_map(encoding::g2_point::<C>));
        bytes
    }

    /// Whether `P₀ + X·P₁ + X²·P₂ + Y·P₃` is zero at the secrets, given the commitments to the four `P`.
    pub fn vanishes(&self, commitments: [Point<C>; 4]) -> bool {
        let powers = core::iter::once(Affine::generator()).chain(self.powers);
        let product = C::Pairing::final_exponentiation(C::Pairing::multi_miller_loop(commitments, powers));
        product.is_some_and(|product| product.is_zero())
    }
}
