//! Points of Jubjub's subgroup, from their `x`.
//!
//! Two points of the curve have each `x`: `(x, y)`, and `(x, −y)`, which is its negative plus the point of order 2. So
//! at most one of them is in the subgroup.
//!
//! The Tate pairing with a point `T` of order 8 tells which. It maps the curve onto the eighth roots of
//! unity, and just the subgroup to 1. That takes 400 products, where multiplying by the subgroup's order takes 2,500.

use std::ops::{Add, Mul, Sub};
use std::sync::LazyLock;

use ark_ec::twisted_edwards::{Affine, TECurveConfig};
use ark_ec::{CurveConfig, CurveGroup};
use ark_ed_on_bls12_381::JubjubConfig;
use ark_ff::{Field, MontFp, PrimeField};
use indexmap::IndexSet;
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;
use tutti_kernels::{Formula, batch_invert};

use super::Fr;
use super::square_root::{power, square_roots};
use crate::field::curve::Exponents;
use crate::signature::ROWS_MAX;
use crate::{PaymentField, Point};

/// Jubjub is `y² − x² = 1 + D·x²·y²`.
pub(super) const D: Fr = JubjubConfig::COEFF_D;
/// `B8`, which generates the subgroup.
pub(super) const BASE: Affine<JubjubConfig> = JubjubConfig::GENERATOR;
/// `T`.
const ORDER_8: Affine<JubjubConfig> = Affine::new_unchecked(
    MontFp!("0x71d4df38ba9e7973eaaae086a16618d17aa41ac43dae8582d92e6a7927200d43"),
    MontFp!("0x4958bdb21966982e16a13035ad4d72669106ee90f384a4a1ff0d2068eff496dd"),
);

static PAIRING: LazyLock<Pairing> = LazyLock::new(Pairing::new);

/// The point of the subgroup with this `x`, if there is one and it is not the identity.
pub(super) fn point_with_x(x: Fr) -> Option<Point<Fr>> {
    let y = ((Fr::ONE + x.square()) / (Fr::ONE - D * x.square())).sqrt()?;
    PAIRING.in_subgroup([x, y], PAIRING.with([x, y], Fr::ONE))
}

/// [`point_with_x`] for each, in lanes and on all threads.
pub(super) fn points_with_x(all: impl Iterator<Item = Fr>) -> Vec<Option<Point<Fr>>> {
    once_for_each(all, |x| {
        // D is no square, so no divisor is zero.
        let mut inverses = Vec::from_iter(x.iter().map(|x| Fr::ONE - D * x.square()));
        batch_invert(&mut inverses);
        let squares = Vec::from_iter(x.iter().zip(inverses).map(|(x, inverse)| (Fr::ONE + x.square()) * inverse));
        // The pairing of any point with y = 0 comes out as 0.
        let y = Vec::from_iter(square_roots(&squares).into_iter().map(Option::unwrap_or_default));
        let formula = Formula::new(x.len());
        let paired = PAIRING.with([x, &y].map(|column| formula.column(column)), formula.constant(Fr::ONE)).collect();
        (0..x.len()).map(|row| PAIRING.in_subgroup([x[row], y[row]], paired[row])).collect()
    })
}

/// For each point of the subgroup, the one there whose eightfold it is.
pub(super) fn eighths(all: impl Iterator<Item = Point<Fr>>) -> Vec<Point<Fr>> {
    once_for_each(all, |points| {
        let curve = &Fr::constants().curve;
        let (x, y): (Vec<_>, Vec<_>) = points.iter().map(|&[x, y]| (x, y)).unzip();
        let exponents = Exponents::new::<Fr>(std::iter::repeat_n(JubjubConfig::COFACTOR_INV, points.len()));
        let [tables, formula] = [(); 2].map(|()| Formula::new(points.len()));
        let product = curve.product(&tables, curve.points(&tables, [&x, &y]), &exponents);
        curve.affine(formula.collect(product.points(&formula).projective()))
    })
}

/// Maps columns of the distinct values, on all threads. A busy account's key repeats, and so does `B8`.
fn once_for_each<T: std::hash::Hash + Eq + Sync, U: Copy + Send>(
    all: impl Iterator<Item = T>,
    map: impl Fn(&[T]) -> Vec<U> + Send + Sync,
) -> Vec<U> {
    let mut distinct = IndexSet::<T, FxBuildHasher>::default();
    let places = Vec::from_iter(all.map(|value| distinct.insert_full(value).0));
    let mapped: Vec<U> = Vec::from_iter(distinct).par_chunks(ROWS_MAX).flat_map_iter(map).collect();
    places.into_iter().map(|place| mapped[place]).collect()
}

/// Miller's function for `T`, on the Montgomery curve with `u = (1 + y)/(1 − y)` and `v = u/x`.
struct Pairing {
    /// The tangent at `T` is `v = slope·u + offset`.
    slope: Fr,
    offset: Fr,
    /// The tangent at `2T` goes through the origin.
    second_slope: Fr,
    /// The function is off by a constant factor. This is what [`Pairing::with`] gives in the subgroup.
    one: Fr,
}

impl Pairing {
    fn new() -> Self {
        let doubled = (ORDER_8 + ORDER_8).into_affine();
        let [[u1, v1], [u2, v2]] = [ORDER_8, -doubled].map(|Affine { x, y }| {
            let u = (Fr::ONE + y) / (Fr::ONE - y);
            [u, u / x]
        });
        let slope = (v2 - v1) / (u2 - u1);
        let unscaled = Pairing { slope, offset: v1 - slope * u1, second_slope: -v2 / u2, one: Fr::ONE };
        Pairing { one: unscaled.with([BASE.x, BASE.y], Fr::ONE), ..unscaled }
    }

    /// The function is `tangent⁴·second_tangent² / ((u − 1)⁴·u)`, and here is multiplied by eighth powers so that it has
    /// no divisor. It is then 0 at every point of small order.
    fn with<T>(&self, [x, y]: [T; 2], one: T) -> T
    where
        T: Copy + Add<Output = T> + Sub<Output = T> + Mul<Output = T> + Mul<Fr, Output = T>,
    {
        let (above, below) = (one + y, one - y);
        let first = (above - x * (above * self.slope + below * self.offset)) * y;
        let both = first * first * x * (one - x * self.second_slope);
        power(both * both * above * power(below, 7u8.into()), Fr::MODULUS_MINUS_ONE_DIV_TWO >> 2)
    }

    /// The point with this one's `x` that is in the subgroup. The pairing of the point of order 2 is −1.
    fn in_subgroup(&self, [x, y]: Point<Fr>, paired: Fr) -> Option<Point<Fr>> {
        (paired == self.one).then_some([x, y]).or_else(|| (paired == -self.one).then(|| [x, -y]))
    }
}

#[cfg(test)]
mod tests {
    use ark_ec::AffineRepr;
    use ark_ff::AdditiveGroup;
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
        for x in (1..200).map(Fr::from) {
            let y = ((Fr::ONE + x.square()) / (Fr::ONE - D * x.square())).sqrt();
            let mut points = y.into_iter().flat_map(|y| [[x, y], [x, -y]]).map(affine);
            cases.push((x, points.find(Affine::is_in_correct_subgroup_assuming_on_curve)));
        }

        let (x, expected): (Vec<_>, Vec<_>) = cases.into_iter().map(|(x, it)| (x, it.map(|it| [it.x, it.y]))).unzip();
        assert_eq!(Vec::from_iter(x.iter().copied().map(point_with_x)), expected);
        let members = || expected.iter().flatten().copied();
        let eighth = |point| (affine(point) * JubjubConfig::COFACTOR_INV).into_affine();
        for backend in Backend::available() {
            assert_eq!(backend.run(2, || points_with_x(x.iter().copied())), expected, "{backend}");
            assert!(
                backend.run(2, || eighths(members())).into_iter().map(affine).eq(members().map(eighth)),
                "{backend}"
            );
        }
    }
}
