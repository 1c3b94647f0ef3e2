//! What a setup ceremony does to each point of a vector: reading it, multiplying it, and changing the basis.

mod encoding;
mod fft;

use ark_ec::CurveGroup;
use ark_ff::AdditiveGroup;
pub use encoding::{BadPoint, Flaw};
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::backend::kernels;
use crate::element::branchless::Branchless;
use crate::element::coordinate::Coordinate;
use crate::element::halves::{Halves, Lattice};
use crate::interface::points::{JOB_POINTS_MAX, PointJob};
use crate::secret::{leaving_no_trace, power};
use crate::{Bases, Group, Secret};

impl<G: Group> Bases<G> {
    /// Reads the points as rows of `width`, and multiplies point j of row i by `down^(first_row + i)·across^j`.
    /// Neither the steps nor the memory accesses depend on the secrets.
    pub fn times_powers(
        mut self,
        width: usize,
        first_row: usize,
        down: &Secret<G::ScalarField>,
        across: &Secret<G::ScalarField>,
    ) -> Self {
        let lattice = Lattice::new::<G>();
        self.points_mut().par_chunks_mut(JOB_POINTS_MAX).enumerate().for_each(|(job, points)| {
            leaving_no_trace(|| {
                let first = job * JOB_POINTS_MAX;
                let mut row_scalar = power(*down.scalar(), first_row + first / width);
                let mut scalar = row_scalar.times(power(*across.scalar(), first % width));
                let mut scalars = Zeroizing::new(Vec::with_capacity(points.len()));
                for index in first..first + points.len() {
                    scalars.push(scalar);
                    if (index + 1) % width == 0 {
                        row_scalar = row_scalar.times(*down.scalar());
                        scalar = row_scalar;
                    } else {
                        scalar = scalar.times(*across.scalar());
                    }
                }
                multiply::<G>(points, &scalars, &lattice);
            });
        });
        self
    }
}

/// Each of at most [`JOB_POINTS_MAX`] points times its scalar, for any points of the subgroup and any scalars.
fn multiply<G: Group>(points: &mut [G::Point], scalars: &[G::ScalarField], lattice: &Lattice) {
    let halves: Zeroizing<Vec<Halves>> = Zeroizing::new(scalars.iter().map(|&scalar| lattice.halves(scalar)).collect());
    let before = points.to_vec();
    kernels::<G>().map_points(PointJob::Multiply(points, &halves));
    for index in marked::<G>(points) {
        points[index] = G::store(&(G::load(&before[index]) * scalars[index]).into_affine());
    }
}

/// The places of the marked products. This branches on the products, which a contributor publishes. It has a frame of
/// its own, so that the test for constant time can allow those branches and no others.
#[inline(never)]
fn marked<G: Group>(products: &[G::Point]) -> Vec<usize> {
    let mut places = Vec::new();
    for (index, product) in products.iter().enumerate() {
        if is_marked::<G>(product) {
            places.push(index);
        }
    }
    places
}

/// Whether y is zero, which marks infinity, and a point that a [`PointJob`] gave up on.
fn is_marked<G: Group>(point: &G::Point) -> bool {
    G::split(point)[1].equals(G::BaseField::ZERO)
}

#[cfg(test)]
mod tests {
    use ark_ff::UniformRand;

    use super::*;
    use crate::Backend;

    /// A kernel that gave up on every point would still give right answers, slowly and with a secret's timing.
    #[test]
    fn random_scalars_never_leave_the_constant_time_path() {
        fn check<G: Group>() {
            let mut rng = ark_std::test_rng();
            let lattice = Lattice::new::<G>();
            let halves: Vec<_> = (0..500).map(|_| lattice.halves(G::ScalarField::rand(&mut rng))).collect();
            let mut points = vec![G::store(&G::GENERATOR); halves.len()];
            kernels::<G>().map_points(PointJob::Multiply(&mut points, &halves));
            assert!(!points.iter().any(is_marked::<G>));
        }
        for backend in Backend::available() {
            backend.run(1, check::<ark_bn254::g1::Config>);
            backend.run(1, check::<ark_bls12_381::g1::Config>);
        }
    }
}
