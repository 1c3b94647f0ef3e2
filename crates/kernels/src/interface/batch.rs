//! A batch of independent sums of points: the one kernel behind buckets, their folding and key generation.
//!
//! The sums advance in *turns*, each of which adds one more term to every sum that has one left. Affine addition needs
//! a division. The additions of a turn share one inversion, which leaves six products for each, where projective
//! coordinates need ten.

use bytemuck::{Pod, Zeroable};

use crate::buffer::Line;
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;

/// The most sums in a batch. More would share an inversion better, but push their scratch out of the L2 cache.
pub(crate) const BATCH_LEN_MAX: usize = 2048;

/// Sums are listed in groups of this many.
pub(crate) const LANES: usize = 8;

/// A point or its negative: an index below 2^31, and the sign on top.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(transparent)]
pub struct Term(u32);

impl Term {
    #[inline(always)]
    pub(crate) fn new(index: usize, is_negative: bool) -> Self {
        Self(index as u32 | u32::from(is_negative) << 31)
    }

    #[inline(always)]
    pub(crate) fn index(self) -> usize {
        (self.0 << 1 >> 1) as usize
    }

    #[inline(always)]
    pub(crate) fn is_negative(self) -> bool {
        self.0 >> 31 == 1
    }
}

/// Sums that have the same number of terms, at least one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Group {
    /// Where each sum's terms start in [`Batch::terms`].
    pub starts: [u32; LANES],
    pub len: u32,
}

/// At most [`BATCH_LEN_MAX`] sums of some points. All coordinates are below p, those of the sums too.
pub struct Batch<'a, P> {
    pub(crate) points: &'a [P],
    pub(crate) terms: &'a [Term],
    /// The longest first.
    pub(crate) groups: &'a [Group],
    /// Where each group's sums go.
    pub(crate) sums: &'a mut [[P; LANES]],
    /// At least [`Kernels::scratch_lines`](super::Kernels::scratch_lines).
    pub(crate) scratch: &'a mut [Line],
}

/// One turn of a batch: each term is to be added to the sum at its place.
pub(crate) struct Turn<'a, P> {
    pub points: &'a [P],
    pub terms: &'a [Term],
    /// The terms of the turn after, whose points may be prefetched.
    pub next_terms: &'a [Term],
    pub sums: &'a mut [P],
    pub scratch: &'a mut [Line],
}

impl Group {
    /// The terms that a turn adds.
    #[inline(always)]
    pub(crate) fn terms(&self, terms: &[Term], turn: u32) -> [Term; LANES] {
        let mut of_turn = [Term(0); LANES];
        for (term, start) in of_turn.iter_mut().zip(self.starts) {
            *term = terms[start as usize + turn as usize];
        }
        of_turn
    }
}

impl<P> Batch<'_, P> {
    /// How many groups have a term for this turn. They are the first ones.
    #[inline(always)]
    pub(crate) fn groups_in(&self, turn: u32) -> usize {
        self.groups.partition_point(|group| group.len > turn)
    }

    /// Does the batch for a backend that keeps the sums in memory, and can `add` a turn to them.
    pub(crate) fn turn_by_turn<G: Stored<Point = P>>(&mut self, mut add: impl FnMut(&mut Turn<P>))
    where
        P: Copy + AsMut<[<G::BaseField as Coordinate>::Words]>,
    {
        let mut terms = self.terms_of(0);
        for (sum, term) in self.sums.as_flattened_mut().iter_mut().zip(&terms) {
            *sum = self.points[term.index()];
        }
        for (sum, term) in self.sums.as_flattened_mut().iter_mut().zip(&terms) {
            let y = &mut sum.as_mut()[1];
            *y = G::BaseField::from_words(*y).negated_if(term.is_negative()).words();
        }
        terms = self.terms_of(1);
        for turn in 1..self.groups.first().map_or(0, |longest| longest.len) {
            let next_terms = self.terms_of(turn + 1);
            let sums = &mut self.sums.as_flattened_mut()[..terms.len()];
            add(&mut Turn { points: self.points, terms: &terms, next_terms: &next_terms, sums, scratch: self.scratch });
            terms = next_terms;
        }
    }

    fn terms_of(&self, turn: u32) -> Vec<Term> {
        let groups = self.groups[..self.groups_in(turn)].iter();
        Vec::from_iter(groups.map(|group| group.terms(self.terms, turn))).into_flattened()
    }
}
