//! A stand-in for the proof system, with its dependencies, sizes and blind spots but none of its mathematics.
//!
//! A piece is a hash of all that the real one depends on. The combiner notices a wrong piece no sooner than the real
//! one can: a wrong commitment goes into the challenges, and shows only when the proof is verified.

use std::collections::BTreeMap;

use bytes::{BufMut, Bytes};
use tutti_scheduler::cost::{self, Stage};
use tutti_work::{Piece, Pieces, Round, SliceId, SliceReplies, Verdict};

use crate::Flaw;

/// The most work between two calls of `pace`, in MSMs.
const STEP_MSMS: f32 = 0.1;

pub fn mix(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0x243f_6a88_85a3_08d3, |state: u64, word| {
        let state = (state ^ word).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (state ^ state >> 29).wrapping_mul(0x94d0_49bb_1331_11eb).rotate_left(31)
    })
}

/// The first eight bytes, which are all that matters of any model value.
pub fn word(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |&word| u64::from_le_bytes(word))
}

fn padded(word: u64, bytes: usize) -> Vec<u8> {
    let mut padded = word.to_le_bytes().to_vec();
    padded.resize(bytes, 0);
    padded
}

/// What is to be proven: the batch at this place in the scenario.
#[derive(Clone, Copy, Debug)]
pub struct Statement {
    pub index: usize,
    pub flaw: Option<Flaw>,
    pub slices: u32,
    pub pieces: Pieces,
}

impl Statement {
    pub fn body(&self) -> Bytes {
        padded(self.index as u64, 300).into()
    }

    pub fn inputs(&self) -> Vec<Bytes> {
        (0..self.slices).map(|slice| self.input(slice)).collect()
    }

    /// The coordinator's own check.
    pub fn check(&self, slice: Option<SliceId>) -> Result<(), String> {
        let is_seen = |flaw: &Flaw| slice.is_none_or(|slice| *flaw == Flaw::Payment(slice));
        self.flaw.filter(is_seen).map_or(Ok(()), |flaw| Err(format!("the batch is invalid: {flaw:?}")))
    }

    pub fn combine(&self, id: u64, round: Round, replies: &[SliceReplies], verifies: bool) -> Verdict {
        let due = |last: Round| self.pieces.iter().filter(move |piece| piece.round() <= last);
        let cells = (0..self.slices).flat_map(|slice| due(round).map(move |piece| (slice, piece)));
        let reply = |slice: SliceId, piece: Piece| &replies[slice as usize][piece as usize];
        let malformed: Vec<_> = cells.filter(|&(slice, piece)| reply(slice, piece).len() != size(piece)).collect();
        if !malformed.is_empty() {
            return Verdict::Malformed(malformed);
        }
        let mut challenges = Vec::new();
        for round in Round::ALL.into_iter().take(round as usize + 1) {
            challenges.push(self.challenge(id, &challenges, round, |slice, piece| word(reply(slice, piece))));
        }
        let value = |slice, piece| true_value(&self.input(slice), piece, &challenges);
        let is_wrong = |slice, piece| word(reply(slice, piece)) != value(slice, piece);
        let has_wrong_product = |slice| word(&reply(slice, Piece::Z)[64..]) != value(slice, Piece::Audit);
        let suspects: Vec<_> = match round {
            Round::Product if self.flaw == Some(Flaw::Copy) || (0..self.slices).any(has_wrong_product) => {
                return Verdict::Unclosed;
            }
            Round::Values => (0..self.slices).filter(|&slice| is_wrong(slice, Piece::Values)).collect(),
            Round::Opening if verifies => {
                (0..self.slices).filter(|&slice| due(round).any(|piece| is_wrong(slice, piece))).collect()
            }
            _ => Vec::new(),
        };
        let last = Bytes::from(padded(challenges[round as usize], 32));
        match round {
            _ if !suspects.is_empty() => Verdict::Suspect(suspects),
            Round::Opening => Verdict::Proven(last),
            _ => Verdict::Next(vec![last; self.slices as usize]),
        }
    }

    /// The one proof that verifies for this batch under this id.
    pub fn proof(&self, id: u64) -> Bytes {
        let mut challenges = Vec::new();
        for round in Round::ALL {
            let honest = |slice, piece| true_value(&self.input(slice), piece, &challenges);
            challenges.push(self.challenge(id, &challenges, round, honest));
        }
        padded(challenges[Round::Opening as usize], 32).into()
    }

    fn input(&self, slice: SliceId) -> Bytes {
        let mut input = padded(mix([self.index as u64, slice.into()]), 8);
        input.put_u8(u8::from(self.flaw != Some(Flaw::Payment(slice))));
        input.into()
    }

    fn challenge(&self, id: u64, earlier: &[u64], round: Round, value: impl Fn(SliceId, Piece) -> u64) -> u64 {
        let pieces = round.pieces() & self.pieces;
        let cells = (0..self.slices).flat_map(|slice| pieces.iter().map(move |piece| (slice, piece)));
        mix([id].into_iter().chain(earlier.last().copied()).chain(cells.map(|(slice, piece)| value(slice, piece))))
    }
}

pub fn is_valid(input: &[u8]) -> bool {
    input.last() == Some(&1)
}

pub fn true_value(input: &[u8], piece: Piece, challenges: &[u64]) -> u64 {
    mix([word(input), piece as u64].into_iter().chain(challenges[..piece.challenges_needed()].iter().copied()))
}

/// A piece's bytes, at their size on BN254. `Z` ends with the product, which is all of `Audit`.
pub fn encode(piece: Piece, value: u64, product: u64) -> Bytes {
    match piece {
        Piece::Z => [padded(value, 64), padded(product, 32)].concat().into(),
        Piece::Audit => padded(product, 32).into(),
        _ => padded(value, size(piece)).into(),
    }
}

fn size(piece: Piece) -> usize {
    match piece {
        Piece::Z => 96,
        Piece::Values => 512,
        _ => 64,
    }
}

/// The prover's state for one run: how much of each job is done, under a digest of what that job depends on.
#[derive(Debug, Default)]
pub struct Run(BTreeMap<u64, f32>);

/// A step of the prover.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// Names the kind of work, whose true cost may not be the nominal one.
    pub kind: u64,
    pub msms: f32,
    /// Whether the prover calls `pace` after it.
    pub is_paced: bool,
    pub is_last: bool,
}

impl Run {
    /// Takes the next step towards `piece`.
    pub fn step(&mut self, piece: Piece, challenges: &[u64]) -> Step {
        let name = |kind: u64, needed: usize| mix(challenges[..needed].iter().copied().chain([kind]));
        for &stage in Stage::of(piece) {
            let (needed, step_max) = match stage {
                Stage::Witness => (0, f32::INFINITY),
                Stage::Gate => (0, STEP_MSMS),
                Stage::Product => (1, STEP_MSMS),
                Stage::Copies => (2, STEP_MSMS),
            };
            let done = self.0.entry(name(stage as u64, needed)).or_default();
            let msms = (stage.cost() - *done).min(step_max);
            if msms > 1e-3 {
                *done += msms;
                return Step { kind: stage as u64, msms, is_paced: stage != Stage::Witness, is_last: false };
            }
        }
        let kind = 4 + piece as u64;
        let done = self.0.entry(name(kind, piece.challenges_needed())).or_default();
        let msms = (cost::own(piece) - *done).clamp(1e-3, STEP_MSMS);
        *done += msms;
        let kind = if cost::is_msm(piece) { 4 } else { kind };
        Step { kind, msms, is_paced: true, is_last: *done > cost::own(piece) - 1e-3 }
    }
}
