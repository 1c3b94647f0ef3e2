//! Batch inversion and recurrences, one scalar at a time.

use std::mem;

use crate::element::FourWords;
use crate::interface::{Recurrence, SEGMENT_ROWS};

pub(crate) fn invert<F: FourWords>(values: &mut [F]) {
    if !values.is_empty() {
        ark_ff::serial_batch_inversion_and_mul(values, &F::ONE);
    }
}

pub(crate) fn sweep<F: FourWords>(recurrence: Recurrence<F>, values: &mut [F], carries: &mut [F], write: bool) {
    let pass = |value: &mut F, carry| if write { mem::replace(value, carry) } else { *value };
    for (values, carry) in values.chunks_mut(SEGMENT_ROWS).zip(carries) {
        *carry = match recurrence {
            Recurrence::Product => values.iter_mut().fold(*carry, |carry, value| carry * pass(value, carry)),
            Recurrence::Horner(x) => values.iter_mut().rfold(*carry, |carry, value| carry * x + pass(value, carry)),
        };
    }
}
