//! Points of the signatures' curve in vector lanes, with a point on each row of a [`Formula`].
//!
//! The curve's `a` is a square, so scaling `x` by its root gives `x² + y² = 1 + d·x²·y²`, and no step multiplies by `a`.
//! Points are in extended coordinates (Hisil, Wong, Carter and Dawson, 2008). Both formulas are complete, so a point on
//! the curve needs no special case, whatever its order. A point off the curve spoils only its own row.

use ark_ec::twisted_edwards::{Projective, TECurveConfig};
use ark_ec::{AdditiveGroup, CurveGroup, PrimeGroup};
use ark_ff::PrimeField;
use tutti_kernels::{Column, Expr, Formula, batch_invert};

use crate::field::Exponent;
use crate::{PaymentField, Point};

/// An exponent of the base point is read this many bits at a time.
const BASE_DIGIT_BITS: u32 = 8;
/// An exponent of a row's own point is read this many bits at a time.
const DIGIT_BITS: u32 = 4;
const DIGITS: usize = 1 << DIGIT_BITS;

/// The scaled curve.
pub(crate) struct Curve<F> {
    /// What `x` is scaled by.
    root_of_a: F,
    d: F,
    /// The columns `x`, `y` and `d·x·y` of each digit times the base point, for each place of a digit in turn.
    base: [Vec<F>; 3],
}

/// The point `(x/z, y/z)` on each row, with `t = x·y/z`.
#[derive(Clone, Copy)]
pub(crate) struct Points<'a, F: PaymentField> {
    pub x: Expr<'a, F>,
    pub y: Expr<'a, F>,
    pub z: Expr<'a, F>,
    t: Expr<'a, F>,
}

/// Points as a table keeps them: `x`, `y`, `z` and `d·t`.
type Addend<'a, F> = [Expr<'a, F>; 4];

/// An exponent on each row, as columns of 32 bits, the lowest first.
pub(crate) struct Exponents([Vec<u32>; 8]);

/// A point and an exponent on each row, made ready to multiply.
pub(crate) struct Product<F> {
    /// For each coordinate of an [`Addend`], each digit times each row's point.
    multiples: [Vec<F>; 4],
    /// Which of those each row adds, for each digit, the highest first.
    choices: Vec<Vec<u32>>,
}

impl<F: PaymentField> Curve<F> {
    pub fn new() -> Self {
        let root_of_a = F::Curve::COEFF_A.sqrt().expect("the `a` of a complete curve is a square");
        let d = F::Curve::COEFF_D / F::Curve::COEFF_A;
        let (mut multiples, mut unit) = (Vec::new(), Projective::<F::Curve>::generator());
        for _ in digit_places::<F>(BASE_DIGIT_BITS) {
            let mut multiple = Projective::ZERO;
            for _ in 0..1 << BASE_DIGIT_BITS {
                multiples.push(multiple);
                multiple += unit;
            }
            unit = multiple;
        }
        let scaled = Projective::normalize_batch(&multiples).into_iter().map(|point| (point.x * root_of_a, point.y));
        let (x, y, dt) = scaled.map(|(x, y)| (x, y, d * x * y)).collect();
        Curve { root_of_a, d, base: [x, y, dt] }
    }

    /// The points with these coordinates on the curve as it is before scaling.
    pub fn points<'a>(&self, formula: &'a Formula<'a, F>, [x, y]: [&'a [F]; 2]) -> Points<'a, F> {
        let (x, y) = (formula.column(x) * self.root_of_a, formula.column(y));
        Points { x, y, z: formula.constant(F::ONE), t: x * y }
    }

    /// The points on the curve as it is before scaling, from the columns of [`Points::projective`].
    pub fn affine(&self, [x, y, mut inverses]: [Column<F>; 3]) -> Vec<Point<F>> {
        batch_invert(&mut inverses);
        let formula = Formula::new(x.len());
        let [x, y, inverse] = [&x, &y, &inverses].map(|column| formula.column(column));
        let [x, y] = formula.collect([x * inverse * (F::ONE / self.root_of_a), y * inverse]);
        x.iter().zip(y.iter()).map(|(&x, &y)| [x, y]).collect()
    }

    /// Zero on just the rows whose point is on the curve.
    pub fn equation<'a>(&self, Points { x, y, z, t }: Points<'a, F>) -> Expr<'a, F> {
        x.square() + y.square() - z.square() - t.square() * self.d
    }

    /// `start`, plus each row's exponent times the base point.
    pub fn plus_multiple_of_base<'a>(
        &'a self,
        formula: &'a Formula<'a, F>,
        start: Points<'a, F>,
        Exponents(words): &'a Exponents,
    ) -> Points<'a, F> {
        digit_places::<F>(BASE_DIGIT_BITS).enumerate().fold(start, |sum, (place, (word, shift))| {
            let bits = shift..shift + BASE_DIGIT_BITS;
            let look_up =
                |all: &'a Vec<F>| formula.lookup_bits(&all[place << BASE_DIGIT_BITS..], &words[word], bits.clone());
            let [x, y, dt] = self.base.each_ref().map(look_up);
            sum.plus([x, y, formula.constant(F::ONE), dt])
        })
    }

    /// Runs `formula`, for a table of each row's small multiples.
    pub fn product<'a>(
        &self,
        formula: &'a Formula<'a, F>,
        points: Points<'a, F>,
        Exponents(words): &Exponents,
    ) -> Product<F> {
        let addend = |Points { x, y, z, t }: Points<'a, F>| [x, y, z, t * self.d];
        let (unit, mut multiples) = (addend(points), vec![Points::zero(formula), points]);
        for digit in 2..DIGITS {
            multiples.push(if digit % 2 == 0 {
                multiples[digit / 2].double()
            } else {
                multiples[digit - 1].plus(unit)
            });
        }
        let addends = Vec::from_iter(multiples.into_iter().map(addend));
        let columns = formula.collect::<{ 4 * DIGITS }>(std::array::from_fn(|k| addends[k % DIGITS][k / DIGITS]));
        let columns = columns.each_ref().map(|column| &column[..]);

        let rows = words[0].len() as u32;
        let choices = digit_places::<F>(DIGIT_BITS).rev().map(|(word, shift)| {
            (0..).zip(&words[word]).map(|(row, word)| (word >> shift) % DIGITS as u32 * rows + row).collect()
        });
        Product {
            multiples: std::array::from_fn(|k| columns[k * DIGITS..][..DIGITS].concat()),
            choices: choices.collect(),
        }
    }
}

impl<F: PaymentField> Product<F> {
    /// Each row's point times its exponent.
    pub fn points<'a>(&'a self, formula: &'a Formula<'a, F>) -> Points<'a, F> {
        self.choices.iter().fold(Points::zero(formula), |higher, choices| {
            let shifted = (0..DIGIT_BITS).fold(higher, |points, _| points.double());
            shifted.plus(self.multiples.each_ref().map(|multiples| formula.lookup(multiples, choices)))
        })
    }
}

impl<'a, F: PaymentField> Points<'a, F> {
    pub fn zero(formula: &'a Formula<'a, F>) -> Self {
        let [zero, one] = [F::ZERO, F::ONE].map(|value| formula.constant(value));
        Points { x: zero, y: one, z: one, t: zero }
    }

    pub fn projective(self) -> [Expr<'a, F>; 3] {
        [self.x, self.y, self.z]
    }

    /// Seven products, and an eighth if `t` is used.
    pub fn double(self) -> Self {
        let Points { x, y, z, .. } = self;
        let yy = y.square();
        let g = x.square() + yy;
        let zz = z.square();
        Self::from_fractions([x * (y + y), g], [yy + yy - g, zz + zz - g])
    }

    /// Nine products, or eight if the addend's `z` is the constant 1.
    fn plus(self, [x, y, z, dt]: Addend<'a, F>) -> Self {
        let (xx, yy, zz, dtt) = (self.x * x, self.y * y, self.z * z, self.t * dt);
        Self::from_fractions([(self.x + self.y) * (x + y) - xx - yy, zz + dtt], [yy - xx, zz - dtt])
    }

    /// The point `(e/g, h/f)`.
    fn from_fractions([e, g]: [Expr<'a, F>; 2], [h, f]: [Expr<'a, F>; 2]) -> Self {
        Points { x: e * f, y: h * g, z: f * g, t: e * h }
    }
}

impl Exponents {
    pub fn new<F: PaymentField>(exponents: impl Iterator<Item = Exponent<F>>) -> Self {
        let numbers = Vec::from_iter(exponents.map(|exponent| exponent.into_bigint()));
        let column = |k: usize| numbers.iter().map(|number| (number.as_ref()[k / 2] >> (k % 2 * 32)) as u32).collect();
        Exponents(std::array::from_fn(column))
    }
}

/// Where each digit of [`Exponents`] is, the lowest first: its column, and its shift there.
fn digit_places<F: PaymentField>(bits: u32) -> impl DoubleEndedIterator<Item = (usize, u32)> {
    (0..Exponent::<F>::MODULUS_BIT_SIZE).step_by(bits as usize).map(|bit| ((bit / u32::BITS) as usize, bit % u32::BITS))
}
