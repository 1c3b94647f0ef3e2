//! The rows of a place and of a position. Soundness rests on these alone.
//!
//! The prover gives each running sum, and the rows check only `x/y` of the difference from the sum before. That fixes
//! the difference up to the point of order 2, which does not matter: the sum's part in the subgroup must still vanish.
//!
//! Like rows of many additions stand together, so that solving shares its inversions.

use ark_ff::AdditiveGroup;
use tutti_circuit::{Builder, Gate, Program, UNUSED, Variable};

use crate::gadgets::curve::{Point, add, assert_on_curve, double_and_xy};
use crate::parts::multipliers::{LIMB_DIGITS, LIMBS, SHARED};
use crate::parts::subgroup::{BASE, D};
use crate::parts::{Fr, pack, table};

/// How many digits `z` has.
pub const Z_DIGITS: usize = LIMBS * LIMB_DIGITS;
/// How many digits `w` and `s` have.
pub const POSITIONS: usize = 2 * Z_DIGITS;

/// A point's image `(r, v)` on the Jacobi quartic `v² = (1 − r²)² − 4D·r²`, where `r = x/y`.
#[derive(Clone, Copy)]
pub struct Quartic {
    pub r: Variable,
    pub rr: Variable,
    pub v: Variable,
}

/// A running sum, which is on the curve.
#[derive(Clone, Copy)]
pub struct Sum {
    pub quartic: Quartic,
    pub y: Variable,
}

/// A point times a number. Its inputs are the table, the digits, and each sum's `r` and `y`.
pub struct Term {
    /// As [`table::fit`] gives it.
    pub table: [Variable; 3],
    /// The lowest first.
    pub digits: Vec<Variable>,
    /// The running sum after each digit.
    pub sums: Vec<Sum>,
}

/// The variables of one signature's rows.
pub struct Place {
    /// Inputs: the running sum at each position, as it leaves the place before.
    pub before: Vec<Quartic>,
    pub after: Vec<Sum>,
    /// Inputs: an eighth of `R8`, and of the key.
    pub eighths: [Point; 2],
    /// `z·(R8/8)` and `w·A`.
    pub terms: [Term; 2],
    pub shared: [Variable; SHARED],
}

/// The variables of the rows that all places share for one digit.
pub struct Position {
    /// Inputs: `r` and `y` of the sum as it leaves the position above.
    pub before: [Variable; 2],
    /// An input: the digit of `s`.
    pub digit: Variable,
    pub after: Sum,
}

impl Place {
    pub fn new() -> (Program<Fr>, Self) {
        let builder = &mut Builder::new();
        let quartic = |_| Quartic { r: builder.input(), rr: builder.input(), v: builder.input() };
        let before = Vec::from_iter((0..POSITIONS).map(quartic));
        let eighths = [(); 2].map(|()| [builder.input(), builder.input()]);

        let (r8, doubled) = builder.labelled("R8 is in the subgroup", |builder| eightfold(builder, eighths[0]));
        builder.labelled("R8 is not the identity", |builder| builder.assert_differs(r8[0], 0));
        let (key, _) = builder.labelled("the key is in the subgroup", |builder| eightfold(builder, eighths[1]));
        // The identity has no table, so it is no key.
        let key_doubled = builder.labelled("a point's multiples", |builder| double_and_xy(builder, key));
        let tables = [(eighths[0], doubled), (key, key_doubled)].map(|(it, doubled)| table::rows(builder, it, doubled));

        let of_r8 = Term::new(builder, tables[0], &before[..Z_DIGITS]);
        let between = of_r8.sums.iter().map(|sum| sum.quartic).chain(before[Z_DIGITS..].iter().copied());
        let of_key = Term::new(builder, tables[1], &Vec::from_iter(between));
        let shared = builder.labelled("the digits make the number", |builder| {
            let numbers = of_r8.digits.chunks(LIMB_DIGITS).chain(of_key.digits.chunks(Z_DIGITS));
            Vec::from_iter([key[0], r8[0]].into_iter().chain(numbers.map(|digits| pack(builder, digits, 7))))
        });
        let shared = shared.try_into().expect("these are the shared values");
        let place = Place { before, after: of_key.sums.clone(), eighths, terms: [of_r8, of_key], shared };
        (std::mem::take(builder).finish(), place)
    }
}

impl Position {
    pub fn new() -> (Program<Fr>, Self) {
        let builder = &mut Builder::new();
        let before @ [r, y] = [builder.input(), builder.input()];
        let seven = builder.labelled("times 7", |builder| {
            let [x, minus_x] = [1, -1].map(|sign| builder.compute(Gate::ZERO.qm(sign), r, y));
            let eight = (0..3).fold([x, y], |point, _| double_and_xy(builder, point).0);
            let [x, y] = add(builder, eight, [minus_x, y]);
            [builder.divide(Gate::ZERO.qm(1).qc(-1), y, x), y]
        });
        let seven = Sum::each(builder, &[seven])[0].quartic;
        let table = builder.labelled("the table of B8", |builder| {
            let table = table::fit(&table::multiples(&[[BASE.x, BASE.y]]))[0];
            table.map(|number| builder.compute(Gate::ZERO.qk(number), UNUSED, UNUSED))
        });
        // Any s will do, so its digits make no number.
        let Term { digits, sums, .. } = Term::new(builder, table, &[seven]);
        (std::mem::take(builder).finish(), Position { before, digit: digits[0], after: sums[0] })
    }
}

/// Eight times a point of the curve, which is therefore in the subgroup. Also the first doubling. 18 rows.
fn eightfold(builder: &mut Builder<Fr>, point: Point) -> (Point, (Point, Variable)) {
    assert_on_curve(builder, point);
    let doubled = double_and_xy(builder, point);
    ((0..2).fold(doubled.0, |point, _| double_and_xy(builder, point).0), doubled)
}

impl Term {
    /// Adds a digit's multiple of the table's point to each of the sums `before`. 16 rows each.
    fn new(builder: &mut Builder<Fr>, table @ [p0, p1, p2]: [Variable; 3], before: &[Quartic]) -> Self {
        let count = before.len();
        let digits = Vec::from_iter((0..count).map(|_| builder.input()));
        let squares = builder.labelled("a digit is from −3 to 3", |builder| {
            let squares = each(count, |j| builder.mul(digits[j], digits[j]));
            let u = each(count, |j| builder.compute(Gate::ZERO.qm(1).qa(-7), squares[j], squares[j]));
            // With q = d², (q² − 7q)² − 36q is q·(q − 1)·(q − 4)·(q − 9).
            (0..count).for_each(|j| builder.constrain(Gate::ZERO.qm(1).qc(-36), [u[j], u[j], squares[j]]));
            squares
        });
        // The digit's multiple has x/y = d/g.
        let g = builder.labelled("a digit's multiple", |builder| {
            let divisors = each(count, |j| builder.add(squares[j], p2));
            let quotients = each(count, |j| builder.divide(Gate::ZERO.qm(1).qc(-1), divisors[j], p1));
            each(count, |j| builder.add(p0, quotients[j]))
        });

        let given = Vec::from_iter((0..count).map(|_| [builder.input(), builder.input()]));
        let sums = Sum::each(builder, &given);
        let after = |j: usize| sums[j].quartic;
        // The difference has x/y = (r'·v − r·v')/(1 − r²·r'²). That is 0/0 for some sums, which g ≠ 0 rules out.
        let scales = builder.labelled("the divisor is not 0", |builder| {
            let products = each(count, |j| builder.mul(before[j].rr, after(j).rr));
            each(count, |j| builder.divide(Gate::ZERO.qa(1).qm(-1).qc(-1), products[j], g[j]))
        });
        builder.labelled("the step", |builder| {
            let numerators = each(count, |j| {
                let [plus, minus] = [(after(j), before[j]), (before[j], after(j))].map(|(a, b)| builder.mul(a.r, b.v));
                builder.sub(plus, minus)
            });
            (0..count).for_each(|j| builder.constrain(Gate::ZERO.qm(1).qc(-1), [numerators[j], scales[j], digits[j]]));
        });
        Term { table, digits, sums }
    }
}

impl Sum {
    /// Requires `(r·y, y)` to be on the curve, for each `r` and `y`. 4 rows each.
    ///
    /// For each `r`, the curve's equation has two roots `y²`, whose product is `1/(D·r²)`. `D` is no square, so just one
    /// of those is a square, and `r` fixes the point up to the point of order 2.
    fn each(builder: &mut Builder<Fr>, given: &[[Variable; 2]]) -> Vec<Self> {
        let yy =
            builder.labelled("y² is a square", |builder| each(given.len(), |j| builder.mul(given[j][1], given[j][1])));
        builder.labelled("a sum is on the curve", |builder| {
            let sum = |(&[r, y], &yy): (&[Variable; 2], &Variable)| {
                let rr = builder.mul(r, r);
                let v = builder.compute(Gate::ZERO.qk(1).qa(-1).qm(-D.double()), rr, yy);
                Sum { quartic: Quartic { r, rr, v }, y }
            };
            let sums = Vec::from_iter(given.iter().zip(&yy).map(sum));
            let equation = Gate::ZERO.qm(D.double()).qa(1).qb(D.double()).qc(1).qk(-D.double().double() - Fr::from(1));
            for (Sum { quartic, .. }, &yy) in sums.iter().zip(&yy) {
                builder.constrain(equation, [quartic.v, yy, quartic.rr]);
            }
            sums
        })
    }

    /// The same sum, in a block of variables that starts at `start`.
    pub fn shifted(self, start: Variable) -> Self {
        let [r, rr, v] = self.quartic.variables().map(|variable| start + variable);
        Sum { quartic: Quartic { r, rr, v }, y: start + self.y }
    }
}

impl Quartic {
    pub fn variables(self) -> [Variable; 3] {
        [self.r, self.rr, self.v]
    }
}

fn each(count: usize, row: impl FnMut(usize) -> Variable) -> Vec<Variable> {
    (0..count).map(row).collect()
}
