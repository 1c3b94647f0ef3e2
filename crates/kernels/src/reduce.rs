//! Sums over whole columns.

use crate::{Formula, Scalar};

/// The sum of `a[row] * b[row]`. To take several at once, see [`Formula::sums`].
pub fn dot<F: Scalar>(a: &[F], b: &[F]) -> F {
    let rows = Formula::new(a.len());
    (rows.column(a) * rows.column(b)).sum()
}

/// The value at `point` of the polynomial with these coefficients, lowest first.
pub fn evaluate_at<F: Scalar>(coefficients: &[F], point: F) -> F {
    let rows = Formula::new(coefficients.len());
    (rows.column(coefficients) * rows.geometric(F::ONE, point)).sum()
}
