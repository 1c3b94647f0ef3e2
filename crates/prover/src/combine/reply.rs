//! One slice's replies, decoded.

use tutti_verifier::encoding::{Reader, WORD_BYTES};
use tutti_verifier::{Point, Rejected};
use tutti_work::Piece;

use crate::Curve;
use crate::identity::Values;

/// What one slice has sent so far. What it has not sent is zero.
#[derive(Clone)]
pub(super) struct Reply<C: Curve> {
    /// By piece. They are on the curve, but perhaps outside the subgroup: only their sums are checked for that.
    points: [Point<C>; Piece::PROOF.len()],
    /// `p_i`.
    pub product: C::Scalar,
    pub values: Values<C::Scalar>,
}

impl<C: Curve> Reply<C> {
    pub fn new() -> Self {
        Reply { points: Default::default(), product: Default::default(), values: Default::default() }
    }

    pub fn point(&self, piece: Piece) -> Point<C> {
        self.points[piece as usize]
    }

    pub fn decode(&mut self, piece: Piece, bytes: &[u8]) -> Result<(), Rejected> {
        let reader = |expected| Reader::new(bytes, expected, "a reply");
        match piece {
            Piece::Values => self.values = reader(16 * WORD_BYTES)?.scalars()?.into(),
            Piece::Z => {
                let mut reader = reader(C::POINT_BYTES + WORD_BYTES)?;
                (self.points[piece as usize], self.product) = (reader.curve_point::<C>()?, reader.scalar()?);
            }
            _ => self.points[piece as usize] = reader(C::POINT_BYTES)?.curve_point::<C>()?,
        }
        Ok(())
    }
}
