//! The inputs of the binding's slices. They depend on the point, so they are made when the batch ends.
//!
//! ```text
//! input   in slice 0, the public inputs   the five values that enter the slice   (record: u128)*
//! ```
//!
//! There is a record for each of the slice's slots, and that of padding is zero. Padding at the batch's end is left out.

use bytes::{BufMut, Bytes};
use tutti_circuit::batch::{malformed, open_input, to_word};
use tutti_circuit::{BatchError, Shape, SliceId, Split};

use super::public_inputs;
use crate::gadgets::Evaluation;
use crate::{Arrangement, Checkpoint, PaymentField};

/// The batch's public inputs, and the inputs of the binding's slices. `records` has one for each slot that is filled.
pub(super) fn split<F: PaymentField>(
    arrangement: &Arrangement,
    [first, last]: [Checkpoint<F>; 2],
    point: F,
    records: &[u128],
) -> Split<F> {
    let mut evaluation = Evaluation::start(point);
    let mut inputs = Vec::new();
    for slice in 0..arrangement.binding_slices {
        let mut input = evaluation.carried().map(to_word).concat();
        let slots = arrangement.payments(slice);
        let mut real = Vec::new();
        for &record in records.iter().take(slots.end as usize).skip(slots.start as usize) {
            input.put_u128(record);
            if record != 0 {
                real.push(F::from(record));
            }
        }
        evaluation.add(&[0, 1].map(|turn| real.iter().skip(turn).step_by(2).copied().collect()));
        inputs.push(input);
    }
    let mut public_inputs = public_inputs(first, last);
    public_inputs.extend([point, evaluation.sum, evaluation.count]);
    inputs[0].splice(..0, public_inputs.iter().copied().flat_map(to_word));
    Split { public_inputs, inputs: inputs.into_iter().map(Bytes::from).collect() }
}

/// The input of one of the binding's slices, decoded.
pub(crate) struct BindingInput<F> {
    /// Empty for all slices but slice 0.
    pub public_inputs: Vec<F>,
    /// As [`Evaluation::carried`] gives them.
    pub entering: Vec<F>,
    pub records: Vec<u128>,
}

impl<F: PaymentField> BindingInput<F> {
    pub fn read(shape: Shape, slice: SliceId, slots: u64, input: &[u8]) -> Result<Self, BatchError> {
        let (public_inputs, mut reader) = open_input(shape, slice, input)?;
        let entering = reader.scalars(Evaluation::start(F::ZERO).carried().len())?;
        let (records, rest) = reader.rest().as_chunks();
        if records.len() as u64 > slots || !rest.is_empty() {
            return Err(malformed("a slice was given records that are not its own"));
        }
        let records = records.iter().copied().map(u128::from_be_bytes).collect();
        Ok(BindingInput { public_inputs, entering, records })
    }
}
