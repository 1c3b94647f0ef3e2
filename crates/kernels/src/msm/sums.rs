//! The sums of many sets of points, whatever their sizes.
//!
//! A [batch](crate::interface::batch) needs many sums of about one length. So long sets are cut into *pieces*, and the
//! pieces are ordered by length. A set that was cut is then the set of its pieces' sums, and is summed in the same way.

use std::mem::{replace, swap};
use std::ops::{Range, RangeInclusive};

use bytemuck::Zeroable;
use rayon::prelude::*;

use crate::buffer::{Buffer, Line, Reusable};
use crate::interface::batch::{self, BATCH_LEN_MAX, Batch, LANES, Term};
use crate::{Group, backend};

/// The limit on a piece's terms. A shorter piece is not worth storing and loading again. A few longer ones would leave
/// a batch with many turns that have too few additions to share an inversion.
const PIECE_LEN_MAX: RangeInclusive<usize> = 4..=64;

/// Within those limits, sets are cut until there are this many pieces.
const PIECES_MIN: usize = BATCH_LEN_MAX / 2;

static SCRATCH: Reusable<Buffer<Line>> = Reusable::new();
static WORKSPACES: Reusable<[PartialSums; 2]> = Reusable::new();

/// Set `k` has the terms from `bounds[k]` to `bounds[k + 1]`.
#[derive(Clone, Copy)]
pub(crate) struct Sets<'a, P> {
    pub points: &'a [P],
    pub bounds: &'a [u32],
    pub terms: &'a [Term],
}

/// Sets on their way to their sums: each is now a set of partial sums.
pub(super) struct Summing<'a, G: Group> {
    current: &'a mut PartialSums,
    spare: &'a mut PartialSums,
    curve: std::marker::PhantomData<G>,
}

/// [`Sets`] that own their memory, which serves either curve.
#[derive(Default)]
struct PartialSums {
    points: Buffer<Line>,
    bounds: Vec<u32>,
    terms: Vec<Term>,
    /// The pieces that the points are the sums of.
    groups: Vec<batch::Group>,
}

/// Writes the sum of each set.
pub(crate) fn add_up<G: Group>(sets: Sets<G::Point>, sums: &mut [G::Point]) {
    Summing::<G>::of(sets, |summing| {
        summing.finish();
        sums.iter_mut().enumerate().for_each(|(set, sum)| *sum = summing.sum(set));
    });
}

/// Writes the sum of each pair of terms.
pub(crate) fn add_pairs<G: Group>(points: &[G::Point], pair: impl Fn(usize) -> [Term; 2], sums: &mut [G::Point]) {
    let bounds = Vec::from_iter((0..=sums.len() as u32).map(|set| 2 * set));
    let terms = Vec::from_iter((0..sums.len()).map(pair));
    add_up::<G>(Sets { points, bounds: &bounds, terms: terms.as_flattened() }, sums);
}

/// Takes and touches the memory that one thread needs for so many sets with so many terms in all.
pub(super) fn warm<G: Group>(sets: usize, terms: usize) {
    let scratch_lines = backend::kernels::<G>().scratch_lines();
    SCRATCH.borrow(|scratch| bytemuck::fill_zeroes(scratch.at_least(scratch_lines)));
    WORKSPACES.borrow(|[first, _]| bytemuck::fill_zeroes(first.points.at_least(lines::<G>(pieces_max(sets, terms)))));
}

/// About how much memory that is.
pub(super) fn thread_bytes<G: Group>(sets: usize, terms: usize) -> usize {
    /// A piece's start, and its place in the bounds and terms before and after [`Summing::regroup`].
    const LIST_BYTES: usize = 24;
    let pieces = pieces_max(sets, terms);
    (backend::kernels::<G>().scratch_lines() + lines::<G>(pieces)) * size_of::<Line>() + pieces * LIST_BYTES
}

/// With those that only fill a group.
fn pieces_max(sets: usize, terms: usize) -> usize {
    sets + terms / piece_len_max(terms) + LANES * PIECE_LEN_MAX.end()
}

fn piece_len_max(terms: usize) -> usize {
    terms.div_ceil(PIECES_MIN).clamp(*PIECE_LEN_MAX.start(), *PIECE_LEN_MAX.end())
}

fn lines<G: Group>(points: usize) -> usize {
    points.next_multiple_of(LANES) * size_of::<G::Point>() / size_of::<Line>()
}

impl<G: Group> Summing<'_, G> {
    /// Sums the pieces of `sets`, and hands them to `work`.
    pub(super) fn of<T>(sets: Sets<G::Point>, work: impl FnOnce(&mut Summing<G>) -> T) -> T {
        WORKSPACES.borrow(|[current, spare]| {
            current.sum_pieces::<G>(sets);
            work(&mut Summing { current, spare, curve: std::marker::PhantomData })
        })
    }

    /// Replaces the sets by unions of them. Each union lists ranges of the present sets.
    pub(super) fn regroup(&mut self, unions: impl Iterator<Item = impl Iterator<Item = Range<usize>>>) {
        let (old, new) = (&mut *self.current, &mut *self.spare);
        new.terms.clear();
        new.bounds.clear();
        new.bounds.push(0);
        for union in unions {
            for sets in union {
                match old.terms[old.bounds[sets.start] as usize..old.bounds[sets.end] as usize] {
                    [term] => new.terms.push(term),
                    ref terms => new.terms.extend_from_slice(terms),
                }
            }
            new.bounds.push(new.terms.len() as u32);
        }
        swap(&mut old.terms, &mut new.terms);
        swap(&mut old.bounds, &mut new.bounds);
    }

    /// Goes on until no set has more than one term.
    pub(super) fn finish(&mut self) {
        while self.current.bounds.windows(2).any(|set| set[1] - set[0] > 1) {
            self.spare.sum_pieces::<G>(self.current.sets::<G>());
            swap(&mut self.current, &mut self.spare);
        }
    }

    /// A set's sum, after [`Summing::finish`]. That of an empty set is the point at infinity.
    pub(super) fn sum(&self, set: usize) -> G::Point {
        let Sets { points, bounds, terms } = self.current.sets::<G>();
        if bounds[set] < bounds[set + 1] { points[terms[bounds[set] as usize].index()] } else { Zeroable::zeroed() }
    }
}

impl PartialSums {
    fn sets<G: Group>(&self) -> Sets<'_, G::Point> {
        let points = bytemuck::cast_slice(&self.points[..lines::<G>(LANES * self.groups.len())]);
        Sets { points, bounds: &self.bounds, terms: &self.terms }
    }

    /// Becomes, for each of `sets`, the set of its pieces' sums. Idle threads take some of the batches.
    fn sum_pieces<G: Group>(&mut self, Sets { points, bounds, terms }: Sets<G::Point>) {
        self.cut(bounds);
        let kernels = backend::kernels::<G>();
        let sums = bytemuck::cast_slice_mut::<_, G::Point>(self.points.at_least(lines::<G>(LANES * self.groups.len())));
        let batches = self.groups.len().div_ceil(BATCH_LEN_MAX / LANES).max(1);
        let batch_groups = self.groups.len().div_ceil(batches).max(1);
        let batches = sums.as_chunks_mut().0.par_chunks_mut(batch_groups).zip(self.groups.par_chunks(batch_groups));
        batches.with_max_len(1).for_each(|(sums, groups)| {
            SCRATCH.borrow(|scratch| {
                let scratch = scratch.at_least(kernels.scratch_lines());
                kernels.sum_points(&mut Batch { points, terms, groups, sums, scratch });
            });
        });
    }

    /// Cuts sets into pieces, puts those in groups by a counting sort on their lengths, and lists each set's places.
    fn cut(&mut self, bounds: &[u32]) {
        let len_max = piece_len_max((bounds[bounds.len() - 1] - bounds[0]) as usize);
        let mut counts = [0; *PIECE_LEN_MAX.end() + 1];
        for set in bounds.windows(2) {
            for_each_piece(set[0]..set[1], len_max, |_, len| counts[len] += 1);
        }

        // Each length's count becomes the next free place among its groups.
        self.groups.clear();
        self.terms.clear();
        self.terms.reserve_exact(counts.iter().sum());
        let mut places = counts;
        for len in (1..=len_max).rev() {
            let count: usize = replace(&mut places[len], LANES * self.groups.len());
            let group = batch::Group { starts: [0; LANES], len: len as u32 };
            self.groups.resize(self.groups.len() + count.div_ceil(LANES), group);
        }
        self.bounds.clear();
        self.bounds.reserve_exact(bounds.len());
        self.bounds.push(0);
        for set in bounds.windows(2) {
            for_each_piece(set[0]..set[1], len_max, |start, len| {
                let place = places[len];
                places[len] += 1;
                self.groups[place / LANES].starts[place % LANES] = start;
                self.terms.push(Term::new(place, false));
            });
            self.bounds.push(self.terms.len() as u32);
        }
        // The lanes that are left over repeat their group's first piece.
        for end in places[1..=len_max].iter().filter(|&end| end % LANES > 0) {
            let starts = &mut self.groups[end / LANES].starts;
            let first = starts[0];
            starts[end % LANES..].fill(first);
        }
    }
}

/// Gives the start and the length of each piece of a set's terms.
#[inline(always)]
fn for_each_piece(mut terms: Range<u32>, len_max: usize, mut piece: impl FnMut(u32, usize)) {
    while terms.len() > len_max {
        piece(terms.start, len_max);
        terms.start += len_max as u32;
    }
    if !terms.is_empty() {
        piece(terms.start, terms.len());
    }
}
