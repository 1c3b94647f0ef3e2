//! A point's *table*: three numbers that give `x/y` of its multiples from −3 to 3, in three rows.
//!
//! For the `d`th multiple, `d·y/x` depends only on `d²`, so `g = p0 + p1/(d² + p2)` can be fitted to it. For `d = 0` any
//! `g` but 0 will do. Every point of Jubjub with `x ≠ 0` has such a table: each way to fail is a polynomial in `y²`,
//! and no root of those is on the curve.

use ark_ec::twisted_edwards::{Affine, Projective};
use ark_ec::{AdditiveGroup, AffineRepr, CurveGroup};
use ark_ed_on_bls12_381::JubjubConfig;
use ark_ff::Field;
use tutti_circuit::{Builder, Gate, Variable};
use tutti_kernels::batch_invert;

use super::Fr;
use super::subgroup::D;
use crate::Point;

/// A point, and its double and triple.
pub(super) type Multiples = [Affine<JubjubConfig>; 3];

/// Three inputs, and the 16 rows that make them the table of a point on the curve. It takes that point's double and `x·y`.
pub(super) fn rows(
    builder: &mut Builder<Fr>,
    [x, y]: [Variable; 2],
    ([x2, y2], xy): ([Variable; 2], Variable),
) -> [Variable; 3] {
    let over = Gate::ZERO.qm(1).qc(-1);
    // `y/x` of each multiple. A divisor is 0 only if its dividend is not.
    let slopes = builder.labelled("a point's multiples", |builder| {
        let [c1, c2] = [(x, y), (x2, y2)].map(|(x, y)| builder.divide(over, x, y));
        let xy2 = builder.mul(x2, y2);
        let t = builder.mul(xy, xy2);
        let (top, bottom) = (builder.compute(Gate::ZERO.qm(1).qk(1), c1, c2), builder.add(c1, c2));
        let quotient = builder.divide(over, bottom, top);
        let top = builder.compute(Gate::ZERO.qa(1).qm(D), quotient, t);
        [c1, c2, builder.divide(Gate::ZERO.qa(1).qm(-D).qc(-1), t, top)]
    });
    let table @ [p0, p1, p2] = [(); 3].map(|()| builder.input());
    builder.labelled("a table fits its point", |builder| {
        for (d, slope) in (1..).zip(slopes) {
            let rest = builder.compute(Gate::ZERO.qa(d).qb(-1), slope, p0);
            builder.constrain(Gate::ZERO.qa(d * d).qm(1).qc(-1), [rest, p2, p1]);
        }
    });
    builder.labelled("a table has no 0/0 and no 0", |builder| {
        let product = builder.mul(p0, p2);
        let at_zero = builder.add(p1, product);
        let both = builder.mul(p1, at_zero);
        builder.assert_differs(both, 0);
    });
    table
}

/// Those of each point.
pub(super) fn multiples(points: &[Point<Fr>]) -> Vec<Multiples> {
    let of_point = |&[x, y]: &Point<Fr>| {
        let point = Affine::<JubjubConfig>::new_unchecked(x, y).into_group();
        let doubled = point.double();
        [point, doubled, doubled + point]
    };
    Projective::normalize_batch(&Vec::from_iter(points.iter().flat_map(of_point))).as_chunks().0.to_vec()
}

/// The table of each point.
pub(super) fn fit(multiples: &[Multiples]) -> Vec<[Fr; 3]> {
    let [three, four, five, twenty_seven] = [3, 4, 5, 27].map(Fr::from);
    let mut inverses = Vec::from_iter(multiples.as_flattened().iter().map(|point| point.x));
    batch_invert(&mut inverses);
    let falls = |(multiples, inverses): (&Multiples, &[Fr; 3])| {
        let [c1, c2, c3] = [0, 1, 2].map(|k| multiples[k].y * inverses[k]);
        [c1, c1 - c2.double(), c2.double() - three * c3]
    };
    // g for the digit 1, and how far it falls to that for 2, and on to that for 3.
    let falls = Vec::from_iter(multiples.iter().zip(inverses.as_chunks().0).map(falls));
    let mut inverses = Vec::from_iter(falls.iter().map(|[_, first, second]| three * second - five * first));
    batch_invert(&mut inverses);
    let third = three.inverse().expect("3 is not 0");
    let table = |([g1, first, second], inverse): ([Fr; 3], Fr)| {
        let p2 = (five * first - twenty_seven * second) * inverse;
        let above_p0 = first * (four + p2) * third;
        [g1 - above_p0, above_p0 * (Fr::ONE + p2), p2]
    };
    falls.into_iter().zip(inverses).map(table).collect()
}

#[cfg(test)]
mod tests;
