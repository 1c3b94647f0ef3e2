//! Fetching the terms of the block after the one at work.
//!
//! The points lie all over memory. Asked for in a burst, they would fill the processor's queues and stall it. So every
//! step of a block asks for a few.

use super::{BLOCK_LEN, Point};
use crate::buffer::prefetch;
use crate::ifma::vector::each;
use crate::interface::batch::{Group, LANES, Term};

/// The terms that one turn adds to a block.
pub(super) type BlockTerms = [[Term; LANES]; BLOCK_LEN];

/// A group goes through four steps in a turn, so this many terms at each step keep pace.
const TERMS_PER_STEP: usize = LANES / 4;

pub(super) struct Ahead<'a, const W: usize> {
    pub points: &'a [Point<W>],
    pub terms: &'a [Term],
    pub groups: &'a [Group],
    pub turn: usize,
    pub found: &'a mut BlockTerms,
    /// How many terms are in `found`.
    pub len: usize,
}

impl<const W: usize> Ahead<'_, W> {
    /// Looks up a few more terms, and asks for their points.
    #[inline(always)]
    pub(super) fn step(&mut self) {
        let index = self.len / LANES;
        let Some(group) = self.groups.get(index) else { return };
        each!(offset in 0..TERMS_PER_STEP => {
            let lane = (self.len + offset) % LANES;
            let term = self.terms[group.starts[lane] as usize + self.turn];
            self.found[index % BLOCK_LEN][lane] = term;
            prefetch_point(self.points, term);
        });
        self.len += TERMS_PER_STEP;
    }

    #[inline(always)]
    pub(super) fn finish(mut self) {
        while self.len < LANES * self.groups.len() {
            self.step();
        }
    }
}

#[inline(always)]
pub(super) fn prefetch_point<const W: usize>(points: &[Point<W>], term: Term) {
    let point = points.as_ptr().wrapping_add(term.index());
    each!(line in 0..size_of::<Point<W>>().div_ceil(64) => prefetch(point.wrapping_byte_add(64 * line)));
}
