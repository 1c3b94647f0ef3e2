//! Batch inversion and recurrences, with a chain of products in each lane.

use super::field::Spread;
use super::modulus::Scalar;
use super::scalars::{Scalars, prefetch, prefetch_across, with_scratch};
use super::vector::ifma;
use crate::buffer::align_stack;
use crate::interface::{ROWS_PER_TASK, Recurrence, SEGMENT_ROWS};

/// Inverts all values but zeros, with one inversion.
pub(crate) fn invert<F: Scalar>(values: &mut [[F; 8]]) {
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    with_scratch(values.len(), |products| unsafe { invert_with(values, products) });
}

/// Takes a carry through each of eight segments. With `write`, each value is replaced by the carry that reached it.
pub(crate) fn sweep<F: Scalar>(
    recurrence: Recurrence<F>,
    values: &mut [F; ROWS_PER_TASK],
    carries: &mut [F; 8],
    write: bool,
) {
    // SAFETY: the vector backend is only chosen on a processor that has its features.
    unsafe {
        match recurrence {
            Recurrence::Product => sweep_product(values, carries, write),
            Recurrence::Horner(point) => sweep_horner(values, carries, write, point),
        }
    }
}

ifma! {
    /// A product of two values within a load's bound is within it too, so no chain needs reducing.
    fn invert_with<F: Scalar>(values: &mut [[F; 8]], products: &mut [Scalars<F>]) {
        align_stack();
        let one = Scalars::<F>::splat(&F::R);
        let mut product = one;
        for (cells, before) in values.iter().zip(products.iter_mut()) {
            prefetch::<F, 8>(cells.as_ptr().wrapping_add(64));
            let loaded = Scalars::load(cells);
            *before = product;
            product = (one.blend(loaded.nonzero(), loaded) * product).carry();
        }
        let mut totals = product.to_array();
        ark_ff::serial_batch_inversion_and_mul(&mut totals, &F::ONE);
        let mut inverse = Scalars::load(&totals);
        for (cells, before) in values.iter_mut().zip(products.iter()).rev() {
            let (loaded, shared) = (Scalars::load(cells), inverse.share());
            inverse = shared.times(&one.blend(loaded.nonzero(), loaded)).carry();
            Scalars::ZERO.blend(loaded.nonzero(), shared.times(before)).store(cells);
        }
    }

    fn sweep_product<F: Scalar>(values: &mut [F; ROWS_PER_TASK], carries: &mut [F; 8], write: bool) {
        let mut carry = Scalars::load(carries);
        for row in (0..SEGMENT_ROWS).step_by(2) {
            prefetch_across(values.as_ptr().wrapping_add(row + 8), SEGMENT_ROWS);
            let [first, second] = Scalars::load_across(&values[row..], SEGMENT_ROWS);
            let middle = (first * carry).carry();
            if write {
                Scalars::store_across([carry, middle], &mut values[row..], SEGMENT_ROWS);
            }
            carry = (second * middle).carry();
        }
        carry.store(carries);
    }

    fn sweep_horner<F: Scalar>(values: &mut [F; ROWS_PER_TASK], carries: &mut [F; 8], write: bool, point: F) {
        align_stack();
        let (mut carry, point) = (Scalars::load(carries), Spread::new(point));
        for row in (0..SEGMENT_ROWS).step_by(2).rev() {
            prefetch_across(values.as_ptr().wrapping_add(row).wrapping_sub(8), SEGMENT_ROWS);
            let [first, second] = Scalars::load_across(&values[row..], SEGMENT_ROWS);
            let middle = (point.times(&carry) + second).carry();
            if write {
                Scalars::store_across([middle, carry], &mut values[row..], SEGMENT_ROWS);
            }
            carry = (point.times(&middle) + first).carry();
        }
        carry.store(carries);
    }
}
