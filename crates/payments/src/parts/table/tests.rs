//! Proves that every point with `x ≠ 0` has a table, so that no valid signature is beyond the rows.

use std::ops::{Add, Div, Mul, Sub};

use ark_ff::{BitIteratorBE, PrimeField, Zero};
use ark_poly::univariate::{DenseOrSparsePolynomial, DensePolynomial};
use ark_poly::{DenseUVPolynomial, Polynomial as _};

use super::*;
use crate::parts::subgroup::BASE;

/// In `y²`.
type Polynomial = DensePolynomial<Fr>;

#[test]
fn no_point_fails_to_have_a_table() {
    let number = |value: i8| Fraction::of(&[value.into()]);
    let [yy, d, one] = [Fraction::of(&[Fr::ZERO, Fr::ONE]), Fraction::of(&[D]), number(1)];
    let xx = &(&yy - &one) / &(&one + &(&d * &yy));
    let dxxyy = &(&d * &xx) * &yy;
    // The double is (x·y·x2, y2). Each g is divided by that of the digit 1.
    let (x2, y2) = (&number(2) / &(&one + &dxxyy), &(&yy + &xx) / &(&one - &dxxyy));
    let t = &(&dxxyy * &x2) * &y2;
    let g2 = &(&number(2) * &y2) / &(&yy * &x2);
    let g3 = &(&(&y2 + &(&xx * &x2)) * &(&one + &t)) / &(&(&y2 + &(&yy * &x2)) * &(&one - &t));
    let (first, second) = (&one - &g2, &g2 - &(&number(3) * &g3));

    // As in `fit`.
    let divisor = &(&number(3) * &second) - &(&number(5) * &first);
    let p2 = &(&(&number(5) * &first) - &(&number(27) * &second)) / &divisor;
    let above_p0 = &(&first * &(&number(4) + &p2)) / &number(3);
    let (p0, p1) = (&one - &above_p0, &above_p0 * &(&one + &p2));
    let of_base = [&p0, &p1, &p2].map(|it| it.0.evaluate(&BASE.y.square()) / it.1.evaluate(&BASE.y.square()));
    let g1 = BASE.y / BASE.x;
    assert_eq!([of_base[0] * g1, of_base[1] * g1, of_base[2]], fit(&multiples(&[[BASE.x, BASE.y]]))[0]);

    assert!(has_a_point(&Fraction::of(&[-BASE.y.square(), Fr::ONE]), &xx));
    for must_not_be_zero in [&divisor, &p1, &p2, &(&p1 + &(&p0 * &p2))] {
        assert!(!has_a_point(must_not_be_zero, &xx));
    }
    // So the rows of "a table has no 0/0 and no 0" have no cheat. A table that fits with `p1 = 0` has the same `g` for
    // two digits. Any other that fits is the one above, whose `g(0)` is not 0.
    for between_two_digits in [&first, &second, &(&first + &second)] {
        assert!(!has_a_point(between_two_digits, &xx));
    }
}

/// Whether a fraction has a root at which both `y²` and `x²` are squares, and not zero.
fn has_a_point(Fraction(polynomial, _): &Fraction, xx: &Fraction) -> bool {
    let one = Polynomial::from_coefficients_slice(&[Fr::ONE]);
    let is_square = |base: Polynomial| {
        let times = |a: &Polynomial, b: &Polynomial| divide(&a.naive_mul(b), polynomial).1;
        let power = BitIteratorBE::new(Fr::MODULUS_MINUS_ONE_DIV_TWO)
            .fold(one.clone(), |power, bit| times(&times(&power, &power), if bit { &base } else { &one }));
        &power - &one
    };
    let squares = [Polynomial::from_coefficients_slice(&[Fr::ZERO, Fr::ONE]), xx.0.naive_mul(&xx.1)];
    squares.map(is_square).into_iter().fold(polynomial.clone(), common_divisor).degree() > 0
}

fn divide(a: &Polynomial, b: &Polynomial) -> (Polynomial, Polynomial) {
    DenseOrSparsePolynomial::from(a).divide_with_q_and_r(&b.into()).unwrap()
}

fn common_divisor(a: Polynomial, b: Polynomial) -> Polynomial {
    if b.is_zero() { a } else { common_divisor(b.clone(), divide(&a, &b).1) }
}

/// In its lowest terms.
struct Fraction(Polynomial, Polynomial);

impl Fraction {
    fn of(coefficients: &[Fr]) -> Self {
        Fraction(Polynomial::from_coefficients_slice(coefficients), Polynomial::from_coefficients_slice(&[Fr::ONE]))
    }

    fn new(top: Polynomial, bottom: Polynomial) -> Self {
        let common = common_divisor(top.clone(), bottom.clone());
        Fraction(divide(&top, &common).0, divide(&bottom, &common).0)
    }
}

macro_rules! operator {
    ($Trait:ident, $method:ident, |$a:ident, $b:ident, $c:ident, $d:ident| $top:expr, $bottom:expr) => {
        impl $Trait for &Fraction {
            type Output = Fraction;

            fn $method(self, other: Self) -> Fraction {
                let (Fraction($a, $b), Fraction($c, $d)) = (self, other);
                Fraction::new($top, $bottom)
            }
        }
    };
}
operator!(Add, add, |a, b, c, d| &a.naive_mul(d) + &c.naive_mul(b), b.naive_mul(d));
operator!(Sub, sub, |a, b, c, d| &a.naive_mul(d) - &c.naive_mul(b), b.naive_mul(d));
operator!(Mul, mul, |a, b, c, d| a.naive_mul(c), b.naive_mul(d));
operator!(Div, div, |a, b, c, d| a.naive_mul(d), b.naive_mul(c));
