//! Twisted Edwards arithmetic. The law is complete for points on the curve, so there are no cases to exclude.

use ark_ec::twisted_edwards::{Projective, TECurveConfig};
use ark_ec::{AdditiveGroup, CurveConfig, CurveGroup, PrimeGroup};
use ark_ff::{Field, PrimeField};
use tutti_circuit::{Builder, Gate, UNUSED, Variable};

use crate::PaymentField;

pub(crate) type Point = [Variable; 2];

/// Requires `a·x² + y² = 1 + d·x²·y²`. 3 rows.
pub(crate) fn assert_on_curve<F: PaymentField>(builder: &mut Builder<F>, point: Point) {
    let [xx, yy] = point.map(|coordinate| builder.mul(coordinate, coordinate));
    let equation = Gate::ZERO.qa(F::Curve::COEFF_A).qb(1).qm(-F::Curve::COEFF_D).qk(-1);
    builder.constrain(equation, [xx, yy, UNUSED]);
}

/// 9 rows.
pub(crate) fn add<F: PaymentField>(builder: &mut Builder<F>, [x1, y1]: Point, [x2, y2]: Point) -> Point {
    let [u, v, yy, xx] = [(x1, y2), (y1, x2), (y1, y2), (x1, x2)].map(|(a, b)| builder.mul(a, b));
    let t = builder.mul(u, v);
    let (x_numerator, y_numerator) = (builder.add(u, v), builder.add_scaled(yy, -F::Curve::COEFF_A, xx));
    // x·(1 + d·t) = u + v, and y·(1 − d·t) = y1·y2 − a·x1·x2.
    let (d, gate) = (F::Curve::COEFF_D, Gate::ZERO.qa(1).qc(-1));
    [builder.divide(gate.qm(d), t, x_numerator), builder.divide(gate.qm(-d), t, y_numerator)]
}

/// 5 rows, by the curve's equation.
pub(super) fn double<F: PaymentField>(builder: &mut Builder<F>, point: Point) -> Point {
    double_and_xy(builder, point).0
}

/// [`double`], and the product of the coordinates that it took.
pub(crate) fn double_and_xy<F: PaymentField>(builder: &mut Builder<F>, [x, y]: Point) -> (Point, Variable) {
    let xy = builder.mul(x, y);
    let t = builder.mul(xy, xy);
    let y_numerator = builder.compute(Gate::ZERO.qm(1).qk(-1), y, y);
    // x'·(1 + d·t) = 2·x·y, and (y' − 1)·(1 − d·t) = 2·(y² − 1).
    let (d, gate) = (F::Curve::COEFF_D, Gate::ZERO.qa(1).qc(-2));
    ([builder.divide(gate.qm(d), t, xy), builder.divide(gate.qm(-d).qb(d).qk(-1), t, y_numerator)], xy)
}

/// `(2h + 1)·q` for the `h` with these bits, given `q3 = 3·q`. Two bits of value `k` stand for the digit `2k − 3`,
/// which is never zero and needs a table of only two points: 25 rows a digit.
pub(super) fn odd_multiple<F: PaymentField>(builder: &mut Builder<F>, bits: &[Variable], q: Point, q3: Point) -> Point {
    let differences = [0, 1].map(|axis| builder.sub(q3[axis], q[axis]));
    let one_or_three = |builder: &mut Builder<F>, three| {
        [0, 1].map(|axis| {
            let shift = builder.mul(three, differences[axis]);
            builder.add(q[axis], shift)
        })
    };
    let (digits, top) = bits.as_chunks();
    let mut sum = top.first().map_or(q, |&bit| one_or_three(builder, bit));
    for &[low, high] in digits.iter().rev() {
        let three = same_bit(builder, low, high);
        let magnitude = one_or_three(builder, three);
        let term = signed(builder, high, magnitude);
        sum = double(builder, sum);
        sum = double(builder, sum);
        sum = add(builder, sum, term);
    }
    sum
}

/// `S·B8` for the `S` with these bits. Three bits of value `k` stand for `2k − 7` times a power of 8 times `B8/2`:
/// 14 rows a digit. The bits left over pick a point that also cancels the sevens.
pub(super) fn multiple_of_base<F: PaymentField>(builder: &mut Builder<F>, bits: &[Variable]) -> Point {
    let (digits, top) = bits.as_chunks();
    let half = <F::Curve as CurveConfig>::ScalarField::from(2).inverse().expect("the order is odd");
    let half_base = Projective::<F::Curve>::generator().mul_bigint(half.into_bigint());
    let units = std::iter::successors(Some(half_base), |unit| Some(unit.double().double().double()));
    let units: Vec<_> = units.take(digits.len() + 1).collect();

    let (top_unit, sevens) = (units[digits.len()].double(), units[digits.len()] - half_base);
    let table = [0, 1, 2, 3].map(|k| sevens + top_unit.mul_bigint([k % (1 << top.len())]));
    let mut sum = look_up(builder, [0, 1].map(|index| top.get(index).copied().unwrap_or(UNUSED)), table);
    for (&[low, middle, high], unit) in digits.iter().zip(units) {
        let index = [low, middle].map(|bit| same_bit(builder, bit, high));
        let magnitude = look_up(builder, index, [1, 3, 5, 7].map(|k| unit.mul_bigint([k])));
        let term = signed(builder, high, magnitude);
        sum = add(builder, sum, term);
    }
    sum
}

/// `table[low + 2·high]`. 2 rows.
fn look_up<F: PaymentField>(
    builder: &mut Builder<F>,
    [low, high]: [Variable; 2],
    table: [Projective<F::Curve>; 4],
) -> Point {
    let table = table.map(|point| point.into_affine());
    [table.map(|point| point.x), table.map(|point| point.y)].map(|[t0, t1, t2, t3]| {
        builder.compute(Gate::ZERO.qk(t0).qa(t1 - t0).qb(t2 - t0).qm(t3 - t2 - t1 + t0), low, high)
    })
}

/// 1 if the two bits are equal, else 0. 1 row.
fn same_bit<F: PaymentField>(builder: &mut Builder<F>, a: Variable, b: Variable) -> Variable {
    builder.compute(Gate::ZERO.qm(2).qa(-1).qb(-1).qk(1), a, b)
}

/// The point if `bit` is 1, else its negative. 1 row.
fn signed<F: PaymentField>(builder: &mut Builder<F>, bit: Variable, [x, y]: Point) -> Point {
    [builder.compute(Gate::ZERO.qm(2).qa(-1), x, bit), y]
}
