//! The smallest parts of a proof that a worker can be asked for.

use serde::{Deserialize, Serialize};

use crate::Round;

/// One part of a slice's replies, at most one MSM. Its bytes are those of SPEC.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the commitments are named as in SPEC.md")]
pub enum Piece {
    A,
    B,
    C,
    /// `[z_i]` and `p_i`.
    Z,
    H0,
    H1,
    H2,
    H3,
    H4,
    /// The 16 values at alpha.
    Values,
    /// The slice's part of `[Πx]`.
    Opening,
    /// `p_i` alone: a second opinion, asked for only when the carries do not close. It needs no key and no MSM.
    Audit,
}

impl Piece {
    /// The pieces that make a proof, in the order of the spec's replies.
    pub const PROOF: [Piece; 11] = {
        use Piece::*;
        [A, B, C, Z, H0, H1, H2, H3, H4, Values, Opening]
    };

    /// The round whose reply holds this piece.
    pub fn round(self) -> Round {
        match self {
            Piece::A | Piece::B | Piece::C => Round::Wires,
            Piece::Z | Piece::Audit => Round::Product,
            Piece::H0 | Piece::H1 | Piece::H2 | Piece::H3 | Piece::H4 => Round::Quotient,
            Piece::Values => Round::Values,
            Piece::Opening => Round::Opening,
        }
    }

    /// How many rounds' challenges this piece depends on. H3 and H4 need none, so they can fill a wait.
    pub fn challenges_needed(self) -> usize {
        if matches!(self, Piece::H3 | Piece::H4) { 0 } else { self.round() as usize }
    }
}

/// A set of pieces.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pieces(u16);

impl Pieces {
    /// The empty set.
    pub const NONE: Pieces = Pieces(0);

    /// Whether `piece` is in the set.
    pub fn contains(self, piece: Piece) -> bool {
        self.0 >> piece as u16 & 1 == 1
    }

    /// Whether the set has no piece.
    pub fn is_empty(self) -> bool {
        // Bits past the last piece can come from a peer, and name nothing.
        self.0.trailing_zeros() > Piece::Audit as u32
    }

    /// The pieces, in the spec's order.
    pub fn iter(self) -> impl DoubleEndedIterator<Item = Piece> {
        // The scheduler does this for every slice, many times a round, so it skips straight to the pieces in the set.
        let places = self.0.trailing_zeros()..(u16::BITS - self.0.leading_zeros()).min(Piece::Audit as u32 + 1);
        let pieces = places.map(|place| Piece::PROOF.get(place as usize).copied().unwrap_or(Piece::Audit));
        pieces.filter(move |&piece| self.contains(piece))
    }
}

impl From<Piece> for Pieces {
    fn from(piece: Piece) -> Self {
        Pieces(1 << piece as u16)
    }
}

impl FromIterator<Piece> for Pieces {
    fn from_iter<I: IntoIterator<Item = Piece>>(pieces: I) -> Self {
        pieces.into_iter().fold(Pieces::NONE, |set, piece| set | piece)
    }
}

impl<T: Into<Pieces>> std::ops::BitOr<T> for Pieces {
    type Output = Pieces;
    fn bitor(self, other: T) -> Pieces {
        Pieces(self.0 | other.into().0)
    }
}

impl<T: Into<Pieces>> std::ops::BitAnd<T> for Pieces {
    type Output = Pieces;
    fn bitand(self, other: T) -> Pieces {
        Pieces(self.0 & other.into().0)
    }
}

impl<T: Into<Pieces>> std::ops::Sub<T> for Pieces {
    type Output = Pieces;
    fn sub(self, other: T) -> Pieces {
        Pieces(self.0 & !other.into().0)
    }
}

impl std::fmt::Debug for Pieces {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
