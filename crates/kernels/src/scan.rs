//! Kernels in which a row depends on the rows before it.
//!
//! A recurrence is cut into segments. One sweep finds what each segment does to a carry, which gives the carry into
//! each, and a second sweep runs them all from there. So threads and lanes each have segments of their own.

use std::mem;

use rayon::prelude::*;

#[cfg(target_arch = "x86_64")]
use crate::{Backend, ifma};
use crate::{ROWS_PER_TASK, Scalar};

pub(crate) const SEGMENT_ROWS: usize = ROWS_PER_TASK / 8;

/// Replaces each value by its inverse. Zeros stay zero.
pub fn batch_invert<F: Scalar>(values: &mut [F]) {
    #[cfg(target_arch = "x86_64")]
    let values = if Backend::current() == Backend::Ifma {
        let (vectors, rest) = values.as_chunks_mut();
        vectors.par_chunks_mut(ROWS_PER_TASK / 8).for_each(ifma::scan::invert);
        rest
    } else {
        values
    };
    values.par_chunks_mut(ROWS_PER_TASK).for_each(ark_ff::batch_inversion);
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

#[derive(Clone, Copy)]
pub(crate) enum Recurrence<F> {
    /// From the first row on, the carry is multiplied by each value.
    Product,
    /// From the last row back, the carry is multiplied by this point and each value is added.
    Horner(F),
}

/// Takes each segment's carry through it. With `write`, each value is replaced by the carry that reached it.
fn sweep<F: Scalar>(recurrence: Recurrence<F>, values: &mut [F], carries: &mut [F], write: bool) {
    #[cfg(target_arch = "x86_64")]
    let (values, carries) = if Backend::current() == Backend::Ifma {
        let (tasks, rest) = values.as_chunks_mut();
        let (carries, rest_carries) = carries.split_at_mut(8 * tasks.len());
        let tasks = tasks.par_iter_mut().zip(carries.as_chunks_mut().0);
        tasks.for_each(|(values, carries)| ifma::scan::sweep(recurrence, values, carries, write));
        (rest, rest_carries)
    } else {
        (values, carries)
    };
    values.par_chunks_mut(SEGMENT_ROWS).zip(carries).for_each(|(values, carry)| {
        let pass = |value: &mut F, carry| if write { mem::replace(value, carry) } else { *value };
        *carry = match recurrence {
            Recurrence::Product => values.iter_mut().fold(*carry, |carry, value| carry * pass(value, carry)),
            Recurrence::Horner(x) => values.iter_mut().rfold(*carry, |carry, value| carry * x + pass(value, carry)),
        };
    });
}
