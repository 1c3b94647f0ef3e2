//! Points of Jubjub's subgroup, from their `x`.
//!
//! Two points of the curve have each `x`: `(x, y)`, and `(x, −y)`, which is its negative plus the point of order 2. So
//! at most one of them is in the subgroup.

use ark_ec::twisted_edwards::{Affine, TECurveConfig};
use ark_ec::{AffineRepr, CurveConfig, CurveGroup};
use ark_ed_on_bls12_381::JubjubConfig;
use ark_ff::{AdditiveGroup, Field};
use indexmap::IndexSet;
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;
use tutti_kernels::{Formula, batch_invert};

use super::Fr;
use crate::signature::{Exponents, ROWS_MAX, ROWS_MIN};
use crate::{PaymentField, Point};

/// Jubjub is `y² − x² = 1 + D·x²·y²`.
pub(super) const D: Fr = JubjubConfig::COEFF_D;
/// `B8`, which generates the subgroup.
pub(super) const BASE: Affine<JubjubConfig> = JubjubConfig::GENERATOR;

/// A point of the subgroup, other than the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Member {
    pub point: Point<Fr>,
    /// The point of the subgroup whose eightfold it is.
    pub eighth: Point<Fr>,
}

impl Member {
    /// The one with this `x`, if there is one.
    pub fn with_x(x: Fr) -> Option<Self> {
        let y = y_squared([x])[0].sqrt()?;
        let points = [y, -y].map(|y| Affine::<JubjubConfig>::new_unchecked(x, y));
        let point = points.into_iter().find(|point| point.is_in_correct_subgroup_assuming_on_curve())?;
        let eighth = (point * JubjubConfig::COFACTOR_INV).into_affine();
        (!point.is_zero()).then_some(Member { point: [point.x, point.y], eighth: [eighth.x, eighth.y] })
    }

    /// [`Member::with_x`] for each, on all threads. An `x` that repeats is worked out once.
    pub fn with_each_x(all: impl Iterator<Item = Fr>) -> Vec<Option<Self>> {
        let mut distinct = IndexSet::<Fr, FxBuildHasher>::default();
        let places = Vec::from_iter(all.map(|x| distinct.insert_full(x).0));
        let distinct = Vec::from_iter(distinct);
        let members: Vec<_> = if distinct.len() < ROWS_MIN {
            distinct.into_iter().map(Self::with_x).collect()
        } else {
            distinct.par_chunks(ROWS_MAX).flat_map_iter(in_lanes).collect()
        };
        places.into_iter().map(|place| members[place]).collect()
    }
}

/// Takes either point with each `x`, divides it by 64, and doubles that six times. Three doublings clear the torsion.
/// The result is the point's part in the subgroup, which is the member or its negative, if there is a member.
fn in_lanes(x: &[Fr]) -> Vec<Option<Member>> {
    let curve = &Fr::constants().curve;
    let roots = Vec::from_iter(y_squared(x.iter().copied()).iter().map(Fr::sqrt));
    let y = Vec::from_iter(roots.iter().map(|y| y.unwrap_or_default()));

    let tables = Formula::new(x.len());
    let exponents = Exponents::new::<Fr>(std::iter::repeat_n(JubjubConfig::COFACTOR_INV.square(), x.len()));
    let product = curve.product(&tables, curve.points(&tables, [x, &y]), &exponents);
    let formula = Formula::new(x.len());
    let eighth = product.points(&formula).double().double().double();
    let ([x1, y1, z1], [x8, y8, z8]) = (eighth.projective(), eighth.double().double().double().projective());
    let [x1, y1, z1, x8, y8, z8] = formula.collect([x1, y1, z1, x8, y8, z8]);
    let (eighths, points) = (curve.affine([x1, y1, z1]), curve.affine([x8, y8, z8]));

    let member = |row: usize| {
        let signed = |[own_x, y]: Point<Fr>| [if points[row][0] == x[row] { own_x } else { -own_x }, y];
        let member = Member { point: signed(points[row]), eighth: signed(eighths[row]) };
        (roots[row].is_some() && x[row] != Fr::ZERO && member.point[0] == x[row]).then_some(member)
    };
    (0..x.len()).map(member).collect()
}

/// What the curve's equation gives for each `x`. `D` is no square, so the divisor is not zero.
fn y_squared(all: impl IntoIterator<Item = Fr>) -> Vec<Fr> {
    let squares = Vec::from_iter(all.into_iter().map(|x| x.square()));
    let mut inverses = Vec::from_iter(squares.iter().map(|xx| Fr::ONE - D * xx));
    batch_invert(&mut inverses);
    squares.into_iter().zip(inverses).map(|(xx, inverse)| (Fr::ONE + xx) * inverse).collect()
}

#[cfg(test)]
mod tests {
    use tutti_kernels::Backend;

    use super::*;
    use crate::signature::small_order_points;

    #[test]
    fn only_the_x_of_a_point_in_the_subgroup_names_one() {
        let affine = |[x, y]: Point<Fr>| Affine::<JubjubConfig>::new_unchecked(x, y);
        let mut cases = Vec::from_iter(small_order_points::<Fr>().into_iter().map(|[x, _]| (x, None)));
        for point in (1..20).map(|k| BASE.mul_bigint([k])) {
            for torsion @ [x, y] in small_order_points::<Fr>() {
                // With the point of order 2 added, it has the `x` of the point's negative.
                let named = (x == Fr::ZERO).then(|| if y == Fr::ONE { point } else { -point }.into_affine());
                cases.push(((point + affine(torsion)).into_affine().x, named));
            }
        }
        let off_the_curve = (1..40).map(Fr::from).filter(|&x| y_squared([x])[0].sqrt().is_none());
        cases.extend(off_the_curve.map(|x| (x, None)));

        let members = Vec::from_iter(cases.iter().map(|&(x, _)| Member::with_x(x)));
        for (member, (_, named)) in members.iter().zip(&cases) {
            assert_eq!(member.map(|member| affine(member.point)), *named);
            assert_eq!(member.map(|member| affine(member.eighth).mul_by_cofactor()), *named);
        }
        for backend in Backend::available() {
            assert_eq!(backend.run(2, || Member::with_each_x(cases.iter().map(|case| case.0))), members, "{backend}");
        }
    }
}
