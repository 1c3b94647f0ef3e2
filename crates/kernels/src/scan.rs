//! Kernels in which a row depends on the rows before it.
//!
//! A recurrence is cut into segments. One sweep finds what each segment does to a carry, which gives the carry into
//! each, and a second sweep runs them all from there. So threads and lanes each have segments of their own.

use std::mem;

use rayon::prelude::*;

use crate::interface::{ROWS_PER_TASK, Recurrence, SEGMENT_ROWS};
use crate::{Scalar, backend};

/// Replaces each value by its inverse. Zeros stay zero.
pub fn batch_invert<F: Scalar>(values: &mut [F]) {
    let kernels = backend::kernels::<F::Group>();
    values.par_chunks_mut(ROWS_PER_TASK).for_each(|values| kernels.invert(values));
}

/// Replaces each value by the product of those before it, and returns the product of all.
pub fn running_product<F: Scalar>(values: &mut [F]) -> F {
    let mut carries = vec![F::ONE; values.len().div_ceil(SEGMENT_ROWS)];
    sweep(Recurrence::Product, values, &mut carries, false);
    let total = carries.iter_mut().fold(F::ONE, |carry, segment| carry * mem::replace(segment, carry));
    sweep(Recurrence::Product, values, &mut carries, true);
    total
}

/// Divides a polynomial by `X - point` in place, and returns the remainder, which is its value at `point`.
///
/// Coefficients are lowest first, so the last one becomes zero.
pub fn divide_by_linear<F: Scalar>(coefficients: &mut [F], point: F) -> F {
    let mut carries = vec![F::ZERO; coefficients.len().div_ceil(SEGMENT_ROWS)];
    sweep(Recurrence::Horner(point), coefficients, &mut carries, false);
    // The last segment may be short, but nothing is carried into it.
    let stride = point.pow([SEGMENT_ROWS as u64]);
    let remainder = carries.iter_mut().rfold(F::ZERO, |carry, segment| carry * stride + mem::replace(segment, carry));
    sweep(Recurrence::Horner(point), coefficients, &mut carries, true);
    remainder
}

/// Takes each segment's carry through it. With `write`, each value is replaced by the carry that reached it.
fn sweep<F: Scalar>(recurrence: Recurrence<F>, values: &mut [F], carries: &mut [F], write: bool) {
    let kernels = backend::kernels::<F::Group>();
    let tasks = values.par_chunks_mut(ROWS_PER_TASK).zip(carries.par_chunks_mut(ROWS_PER_TASK / SEGMENT_ROWS));
    tasks.for_each(|(values, carries)| kernels.sweep(recurrence, values, carries, write));
}
