//! The five rounds, and what passes between the scheduler and the combiner at the end of each.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Piece, Pieces, SliceId};

/// A round of SPEC.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Round {
    /// 1: commit to the wires.
    Wires,
    /// 2: commit to the running product.
    Product,
    /// 3: commit to the quotient.
    Quotient,
    /// 4: evaluate at alpha.
    Values,
    /// 5: open.
    Opening,
}

impl Round {
    /// The rounds, in order.
    pub const ALL: [Round; 5] = [Round::Wires, Round::Product, Round::Quotient, Round::Values, Round::Opening];

    /// The pieces that make this round's reply.
    pub fn pieces(self) -> Pieces {
        Piece::PROOF.into_iter().filter(|piece| piece.round() == self).collect()
    }

    /// The round after this one.
    pub fn next(self) -> Option<Round> {
        Round::ALL.get(self as usize + 1).copied()
    }
}

/// One slice's pieces, indexed by `piece as usize`. A piece that is missing or was not asked for is empty.
pub type SliceReplies = [Bytes; Piece::PROOF.len()];

/// What each active slice is told at the end of a round, by slice: SPEC.md's "a worker gets".
pub type Challenges = Vec<Bytes>;

/// What the combiner makes of a round's replies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The next round can start.
    Next(Challenges),
    /// The proof, which the verifier has accepted.
    Proven(Bytes),
    /// These pieces are not even encodings of what was asked for, so whoever sent them is at fault.
    Malformed(Vec<(SliceId, Piece)>),
    /// The carries do not close: some `p_i` is wrong, or the batch breaks a copy between slices.
    Unclosed,
    /// Each of these slices fails its own check, so at least one of its pieces so far is wrong.
    Suspect(Vec<SliceId>),
}
