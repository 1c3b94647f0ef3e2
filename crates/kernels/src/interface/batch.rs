//! A batch of independent point additions: the one kernel behind buckets, their folding and key generation.
//!
//! Affine addition needs a division. A batch shares one inversion among all of its additions, which
//! leaves six products for each, where projective coordinates need ten.

use bytemuck::{Pod, Zeroable};

use super::Kernels;
use crate::buffer::{Buffer, Line};
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;

/// The additions that share an inversion, roughly. More would push their scratch out of the L2 cache.
pub(crate) const BATCH_LEN: usize = 1024;

/// The same where that cache has 2 MiB, if the backend [gains by it](Kernels::batch_len).
pub(crate) const LONG_BATCH_LEN: usize = BATCH_LEN + BATCH_LEN / 2;

/// The most additions that a backend is given at once.
pub(crate) const BATCH_LEN_MAX: usize = 2 * BATCH_LEN;

/// Additions are listed in groups of this many.
pub(crate) const LANES: usize = 8;

/// `target += source`, or `target -= source`: two indices and a sign in one word, the sign on top.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(transparent)]
pub struct Addition(u64);

impl Addition {
    /// Both indices must be below 2^31.
    #[inline(always)]
    pub(crate) fn new(target: usize, source: usize, subtract: bool) -> Self {
        Self(target as u64 | (source as u64) << 32 | u64::from(subtract) << 63)
    }

    #[inline(always)]
    pub(crate) fn target(self) -> usize {
        self.0 as u32 as usize
    }

    #[inline(always)]
    pub(crate) fn source(self) -> usize {
        (self.0 << 1 >> 33) as usize
    }

    #[inline(always)]
    pub(crate) fn subtracts(self) -> bool {
        self.0 >> 63 == 1
    }

    /// Does the addition to a target that is empty.
    #[inline(always)]
    pub(crate) fn copy<G: Stored>(self, bases: &[G::Point], target: &mut G::Point) {
        let base = bases[self.source()].as_ref();
        let y = G::BaseField::from_words(base[1]).negated_if(self.subtracts()).words();
        target.as_mut().copy_from_slice(&[base[0], y]);
    }
}

/// Fills the last group of a list with its last addition. Every lane reads before any writes, so a
/// repeat within a group does no harm.
pub(crate) fn pad(additions: &mut Vec<Addition>) {
    if let Some(&last) = additions.last() {
        additions.resize(additions.len().next_multiple_of(LANES), last);
    }
}

/// Additions in which no target comes twice or is also a source, but for [padding](pad).
pub struct Batch<'a, P> {
    /// The targets.
    pub(crate) sums: &'a mut [P],
    /// Points with coordinates below p. Only these can be subtracted.
    pub(crate) bases: &'a [P],
    pub(crate) groups: &'a [[Addition; LANES]],
    /// This many of the first groups have their sources in `bases`. The others have them in `sums`.
    pub(crate) base_groups: usize,
    /// At least [`Kernels::scratch_lines`].
    pub(crate) scratch: &'a mut [Line],
    pub(crate) ahead: Ahead<'a>,
}

/// What will be read after a batch. A backend prefetches it a little at a time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ahead<'a> {
    /// Additions of bases. Only as many are fetched as the batch has.
    pub additions: &'a [Addition],
    pub words: &'a [u32],
}

/// New scratch, for one thread.
pub(crate) fn scratch<G: Stored>(kernels: &dyn Kernels<G>) -> Buffer<Line> {
    Buffer::zeroed(kernels.scratch_lines())
}

/// Brings the coordinates of sums below p, so that they can serve as bases.
pub(crate) fn reduce<G: Stored>(points: &mut [G::Point]) {
    points.iter_mut().flat_map(AsMut::as_mut).for_each(|words| *words = G::BaseField::reduce(*words));
}

impl<P> Batch<'_, P> {
    /// Does the additions. Any points will do, but equal, opposite and infinite ones are slow.
    pub(crate) fn run<G: Stored<Point = P>>(self, kernels: &dyn Kernels<G>)
    where
        P: AsRef<[<G::BaseField as Coordinate>::Words]>,
    {
        self.for_each_part(|part| {
            // Damaged bases may be out of bounds, and then so may their sums.
            let check = cfg!(debug_assertions) && part.is_in_bounds::<G>();
            kernels.add_points(part);
            assert!(!check || part.is_in_bounds::<G>(), "the coordinates of sums stay below 4p");
        });
    }

    /// Cuts the batch into even parts of at most [`BATCH_LEN_MAX`] additions.
    pub(super) fn for_each_part(self, mut work: impl FnMut(&mut Batch<P>)) {
        let Self { sums, bases, groups, mut base_groups, scratch, ahead } = self;
        let parts = groups.len().div_ceil(BATCH_LEN_MAX / LANES).max(1);
        for groups in groups.chunks(groups.len().div_ceil(parts).max(1)) {
            let mut part = Batch { sums, bases, groups, base_groups: base_groups.min(groups.len()), scratch, ahead };
            base_groups -= part.base_groups;
            work(&mut part);
        }
    }

    /// Whether the batch's bases have coordinates below p, and its sums below 4p.
    fn is_in_bounds<G: Stored<Point = P>>(&self) -> bool
    where
        P: AsRef<[<G::BaseField as Coordinate>::Words]>,
    {
        let is_below = |point: &P, times| point.as_ref().iter().all(|&words| G::BaseField::is_below(words, times));
        self.groups.as_flattened().iter().enumerate().all(|(index, addition)| {
            let (sources, times) = if index < LANES * self.base_groups { (self.bases, 1) } else { (&*self.sums, 4) };
            is_below(&sources[addition.source()], times) && is_below(&self.sums[addition.target()], 4)
        })
    }
}
