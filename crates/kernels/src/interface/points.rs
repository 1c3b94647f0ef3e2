//! Work that is the same for each of many points.
//!
//! The algorithms are written once, in [`curve`](super::curve), on [`Coordinates`]: a few elements of the base field
//! side by side. A backend implements that trait, and calls [`PointJob::run`].

use super::coordinates::Coordinates;
use super::curve;
use crate::element::halves::Halves;
use crate::element::stored::Stored;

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
