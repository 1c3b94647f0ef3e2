//! One slice's replies, decoded.

use tutti_verifier::encoding::{Reader, WORD_BYTES};
use tutti_verifier::{Point, Rejected};

use crate::identity::Values;
use crate::{Curve, Task};

/// What one slice has sent so far. What it has not sent is zero.
#[derive(Clone)]
pub(super) struct Reply<C: Curve> {
    /// By task. They are on the curve, but perhaps outside the subgroup: only their sums are checked for that.
    points: [Point<C>; Task::ALL.len()],
    /// `p_i`.
    pub product: C::Scalar,
    pub values: Values<C::Scalar>,
}

impl<C: Curve> Reply<C> {
    pub fn new() -> Self {
        Reply { points: Default::default(), product: Default::default(), values: Default::default() }
    }

    pub fn point(&self, task: Task) -> Point<C> {
        self.points[task as usize]
    }

    pub fn decode(&mut self, task: Task, bytes: &[u8]) -> Result<(), Rejected> {
        let reader = |expected| Reader::new(bytes, expected, "a reply");
        match task {
            Task::Values => self.values = reader(16 * WORD_BYTES)?.scalars()?.into(),
            Task::Product => self.product = reader(WORD_BYTES)?.scalar()?,
            _ => self.points[task as usize] = reader(C::POINT_BYTES)?.curve_point::<C>()?,
        }
        Ok(())
    }
}
