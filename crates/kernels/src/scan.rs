//! Kernels in which a row depends on the rows before it.

use rayon::prelude::*;

use crate::{ROWS_PER_TASK, Scalar};

/// Replaces each value by its inverse. Zeros stay zero.
pub fn batch_invert<F: Scalar>(values: &mut [F]) {
    values.par_chunks_mut(ROWS_PER_TASK).for_each(ark_ff::batch_inversion);
}

/// Replaces each value by the product of those before it, and returns the product of all.
pub fn running_product<F: Scalar>(values: &mut [F]) -> F {
    values.iter_mut().fold(F::ONE, |product, value| product * std::mem::replace(value, product))
}

/// Divides a polynomial by `X - point` in place, and returns the remainder, which is its value at `point`.
///
/// Coefficients are lowest first, so the last one becomes zero.
pub fn divide_by_linear<F: Scalar>(coefficients: &mut [F], point: F) -> F {
    coefficients.iter_mut().rfold(F::ZERO, |carry, value| carry * point + std::mem::replace(value, carry))
}
