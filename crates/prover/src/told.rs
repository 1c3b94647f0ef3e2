//! What a slice is told at the end of each round: SPEC.md's "a worker gets". Each is a row of words.

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_verifier::encoding::{self, Reader, WORD_BYTES};
use tutti_verifier::{Rejected, Weights};

/// How many of [`Weights::iter`] a slice is told: those of the ten fixed columns, the three wires and `Z`.
pub(crate) const SLICE_WEIGHTS: usize = 14;

/// The challenges of the permutation, after round 1.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mixing<F> {
    pub eta: F,
    pub gamma: F,
}

/// The challenge and the slice's two carries, after round 2.
#[derive(Clone, Copy, Default)]
pub(crate) struct Carrying<F> {
    pub lambda: F,
    pub w: F,
    pub w_next: F,
}

/// The weights of `F` that a slice cannot work out from alpha, after round 4.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weighting<F> {
    pub selectors: [F; 7],
    pub sigmas: [F; 3],
    pub wires: [F; 3],
    pub z: F,
}

impl<F: PrimeField> Mixing<F> {
    pub fn encode(self) -> Bytes {
        encode([self.eta, self.gamma])
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Rejected> {
        decode(bytes).map(|[eta, gamma]| Mixing { eta, gamma })
    }
}

impl<F: PrimeField> Carrying<F> {
    pub fn encode(self) -> Bytes {
        encode([self.lambda, self.w, self.w_next])
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Rejected> {
        decode(bytes).map(|[lambda, w, w_next]| Carrying { lambda, w, w_next })
    }
}

impl<F: PrimeField> Weighting<F> {
    pub fn encode(weights: &Weights<F>) -> Bytes {
        encode(weights.iter().take(SLICE_WEIGHTS))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Rejected> {
        let [selectors @ .., sa, sb, sc, a, b, c, z] = decode::<F, SLICE_WEIGHTS>(bytes)?;
        Ok(Weighting { selectors, sigmas: [sa, sb, sc], wires: [a, b, c], z })
    }
}

pub(crate) fn encode<F: PrimeField>(scalars: impl IntoIterator<Item = F>) -> Bytes {
    encoding::words(scalars).into()
}

pub(crate) fn decode<F: PrimeField, const N: usize>(bytes: &[u8]) -> Result<[F; N], Rejected> {
    Reader::new(bytes, N * WORD_BYTES, "a round's challenge")?.scalars()
}
