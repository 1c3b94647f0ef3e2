//! The challenges that a slice is sent after each round, as in the "a worker gets" column of SPEC.md's table of rounds.
//! Each is encoded as a sequence of 32-byte words.

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_verifier::domain::vanishing;
use tutti_verifier::encoding::{self, Reader, WORD_BYTES};
use tutti_verifier::{Rejected, Weights};

/// How many of [`Weights::iter`] a slice gets: those of the ten fixed columns, the three wires and `Z`.
pub(crate) const SLICE_WEIGHTS: usize = 14;

/// The challenges of the permutation, after round 1.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct AfterWires<F> {
    pub eta: F,
    pub gamma: F,
}

/// The challenge and the slice's two carries, after round 2.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct AfterProduct<F> {
    pub lambda: F,
    pub w: F,
    pub w_next: F,
}

/// The weights of the linearised polynomial `F` of (5) that a slice cannot work out from alpha. They are sent after
/// round 4.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct AfterValues<F> {
    pub selectors: [F; 7],
    pub sigmas: [F; 3],
    pub wires: [F; 3],
    pub z: F,
}

impl<F: PrimeField> AfterWires<F> {
    /// At one of a circuit's smaller sizes, a third word has its count of active slices.
    pub fn encode(self, smaller_size: Option<u32>) -> Bytes {
        encode([self.eta, self.gamma].into_iter().chain(smaller_size.map(F::from)))
    }

    pub fn decode(bytes: &[u8]) -> Result<(Self, Option<u32>), Rejected> {
        let (challenges, size) = bytes.split_at(bytes.len().min(2 * WORD_BYTES));
        let [eta, gamma] = decode(challenges)?;
        let read_size = || Reader::new(size, WORD_BYTES, "a batch's size")?.count(1..=u32::MAX);
        Ok((AfterWires { eta, gamma }, (!size.is_empty()).then(read_size).transpose()?))
    }
}

impl<F: PrimeField> AfterProduct<F> {
    pub fn encode(self) -> Bytes {
        encode([self.lambda, self.w, self.w_next])
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Rejected> {
        decode(bytes).map(|[lambda, w, w_next]| AfterProduct { lambda, w, w_next })
    }
}

impl<F: PrimeField> AfterValues<F> {
    pub fn encode(weights: &Weights<F>) -> Bytes {
        encode(weights.iter().take(SLICE_WEIGHTS))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Rejected> {
        let [selectors @ .., sa, sb, sc, a, b, c, z] = decode::<F, SLICE_WEIGHTS>(bytes)?;
        Ok(AfterValues { selectors, sigmas: [sa, sb, sc], wires: [a, b, c], z })
    }
}

pub(crate) fn encode<F: PrimeField>(scalars: impl IntoIterator<Item = F>) -> Bytes {
    encoding::words(scalars).into()
}

pub(crate) fn decode<F: PrimeField, const N: usize>(bytes: &[u8]) -> Result<[F; N], Rejected> {
    Reader::new(bytes, N * WORD_BYTES, "a round's challenge")?.scalars()
}

/// The challenges of the rounds that have ended, decoded. Those of later rounds are zero.
#[derive(Clone, Copy)]
pub(crate) struct SliceChallenges<F> {
    pub after_wires: AfterWires<F>,
    /// The count of active slices, unless the batch takes the whole circuit.
    pub smaller_size: Option<u32>,
    pub after_product: AfterProduct<F>,
    /// The challenge after round 3.
    pub alpha: F,
    pub after_values: AfterValues<F>,
}

impl<F: PrimeField> SliceChallenges<F> {
    /// Decodes one slice's bytes from each round that has ended.
    pub fn decode(rows_log2: u32, by_round: &[Bytes]) -> Result<Self, Rejected> {
        let [alpha] = by_round.get(2).map(|bytes| decode(bytes)).transpose()?.unwrap_or_default();
        // The opening may work on the domain times alpha, which zero would shrink to a point.
        if vanishing::<F>(rows_log2, alpha).is_zero() || (by_round.len() > 2 && alpha.is_zero()) {
            return Err(Rejected::ChallengeOnDomain);
        }
        let (after_wires, smaller_size) =
            by_round.first().map(|bytes| AfterWires::decode(bytes)).transpose()?.unwrap_or_default();
        Ok(SliceChallenges {
            after_wires,
            smaller_size,
            after_product: by_round.get(1).map(|bytes| AfterProduct::decode(bytes)).transpose()?.unwrap_or_default(),
            alpha,
            after_values: by_round.get(3).map(|bytes| AfterValues::decode(bytes)).transpose()?.unwrap_or_default(),
        })
    }
}
