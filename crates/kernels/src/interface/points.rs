//! Work that is the same for each of many points, and the arithmetic that a backend lends to it.
//!
//! The algorithms are written once, in [`curve`](super::curve), on [`Coordinates`]: a few elements of the base field
//! side by side. A backend implements that trait, and calls [`PointJob::run`].

use super::curve;
use crate::element::halves::Halves;
use crate::element::stored::{Stored, Words};

/// The most points that a backend is given at once. Their scratch then fits the L2 cache.
pub(crate) const JOB_POINTS_MAX: usize = 2048;

/// Runs an expression in a function of its own, which has the instructions of the [`Coordinates`] `$C`.
///
/// The compiler's time grows much faster than a function's size, so each job gets its own: journal/build-time.md.
macro_rules! apart {
    ($C:ident, $work:expr) => {
        $C::enter(
            #[inline(always)]
            || $work,
        )
    };
}

/// What to do to each point. All results have coordinates below p.
pub enum PointJob<'a, G: Stored> {
    /// Multiplies both coordinates by a factor.
    Scale(&'a mut [G::Point], G::BaseField),
    /// Sets y to either root of `x³ + b`, or to zero if there is none.
    Solve(&'a mut [G::Point]),
    /// Sets y to zero if the point, which is on the curve, is outside the subgroup.
    CheckSubgroup(&'a mut [G::Point]),
    /// Doubles each point, which is in the subgroup or infinity, so many times.
    Double(&'a mut [G::Point], usize),
    /// Multiplies each point by its scalar, with the same steps and memory accesses for every scalar. It sets y to zero
    /// if the formulas do not cover the case: for infinity, and for a negligible share of the scalars.
    Multiply(&'a mut [G::Point], &'a [Halves]),
}

impl<G: Stored> PointJob<'_, G> {
    /// Does the job.
    #[inline(always)]
    pub(crate) fn run<C: Coordinates<G>>(self) {
        match self {
            PointJob::Scale(points, factor) => apart!(C, curve::scale::<G, C>(points, factor)),
            PointJob::Solve(points) => apart!(C, curve::solve::<G, C>(points)),
            PointJob::CheckSubgroup(points) => apart!(C, curve::check_subgroup::<G, C>(points)),
            PointJob::Double(points, times) => apart!(C, curve::double::<G, C>(points, times)),
            PointJob::Multiply(points, scalars) => apart!(C, curve::multiply::<G, C>(points, scalars)),
        }
    }
}

/// One element of the base field in each of up to eight lanes. No method may branch on a value or on `lanes`.
///
/// Values are lazy: each is some integer from 0 to 8p that stands for its residue. A product of a and b must come out
/// below `p + a·b / 80p`. A backend that always reduces meets that too. No value is a sum or a difference of more
/// than five products or loads.
pub(crate) trait Coordinates<G: Stored>: Copy {
    /// A value made ready for multiplying.
    type Factor: Copy;

    /// How many lanes there are.
    const LANES: usize;

    /// Calls `work` from a function that is compiled for the backend's instructions.
    fn enter<T>(work: impl FnOnce() -> T) -> T;

    /// Loads stored coordinates, each below 4p. Words past [`Coordinates::LANES`] are ignored.
    fn load(words: &[Words<G>; 8]) -> Self;

    /// The stored form of a value that is below 2p, brought below p.
    fn store(self) -> [Words<G>; 8];

    fn plus(self, other: Self) -> Self;

    /// `self + K·p - other`, where `other` is at most `K·p`.
    fn minus<const K: u64>(self, other: Self) -> Self;

    fn factor(self) -> Self::Factor;

    fn product(a: Self::Factor, b: Self::Factor) -> Self;

    fn square(a: Self::Factor) -> Self;

    /// `a·b + c·d`, with one reduction: below `p + (a·b + c·d) / 80p`.
    fn sum_of_products(a: Self::Factor, b: Self::Factor, c: Self::Factor, d: Self::Factor) -> Self;

    /// `self`, with each lane whose bit is set in `lanes` taken from `other`.
    fn blend(self, lanes: u8, other: Self) -> Self;

    /// A bit for each lane that is zero modulo p. The value must be below 2p.
    fn zeros(self) -> u8;
}
