//! Runs the scheduler's [`Piece`]s as [`Task`]s.

use std::ops::ControlFlow;

use bytes::Bytes;
use tutti_work::Piece;

use super::{ComputeError, Quotient, SliceRun};
use crate::{Curve, SliceKey, Task};

impl<C: Curve> SliceRun<C> {
    /// Computes a piece. `pace` hears the cost, in MSMs, of each task that had work to do. If it breaks before the
    /// last task, this returns `None`, and a later call goes on from there.
    pub fn compute(
        &mut self,
        piece: Piece,
        key: Option<&SliceKey<C>>,
        challenges: &[Bytes],
        pace: &mut dyn FnMut(f32) -> ControlFlow<()>,
    ) -> Result<Option<Bytes>, ComputeError> {
        let task = match piece {
            Piece::A => Task::A,
            Piece::B => Task::B,
            Piece::C => Task::C,
            Piece::Z => Task::Z,
            Piece::H0 => Task::H0,
            Piece::H1 => Task::H1,
            Piece::H2 => Task::H2,
            Piece::H3 => Task::H3,
            Piece::H4 => Task::H4,
            Piece::Values => Task::Values,
            Piece::Opening => Task::Opening,
            Piece::Audit => Task::Product,
        };
        for &needed in task.needs() {
            if self.lacks(needed) {
                self.run(needed, key, challenges)?;
                if pace(needed.cost_msms()).is_break() {
                    return Ok(None);
                }
            }
        }
        let mut reply = self.run(task, key, challenges)?;
        if piece == Piece::Z {
            reply = [reply, self.run(Task::Product, key, challenges)?].concat().into();
        }
        let _too_late_to_break = pace(task.cost_msms());
        Ok(Some(reply))
    }

    /// Whether a task that others need has yet to run, with any challenges.
    fn lacks(&self, task: Task) -> bool {
        match task {
            Task::Product => self.product.is_none(),
            Task::QuotientHigh => matches!(self.quotient, Quotient::Missing) && !self.slice.tables().plain,
            Task::QuotientLow => matches!(self.quotient, Quotient::Missing | Quotient::High(_)),
            _ => false,
        }
    }
}
