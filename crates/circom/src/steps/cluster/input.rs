//! A slice's steps, as a batch holds them. Each item is some [values in bits](crate::slice::bits).
//!
//! ```text
//! the count of steps, up to the slice's last slot; all of them, if the slice has rows of the head
//! the constants
//! the state before the slice's first slot
//! for each step in its slots:        the private inputs, and the state after
//! if one of its slots is padding:    the batch's first state, the first step's private inputs, and the state after
//! ```
//!
//! A state includes the accumulators.

use std::ops::Range;

use ark_ff::{BigInteger, PrimeField};

use super::runner::GivenStep;
use crate::Steps;
use crate::slice::bits::{BitReader, BitWriter};
use crate::steps::chain::Chain;

/// What a slice has rows of.
pub(crate) struct Placement {
    pub slots: Range<u32>,
    pub has_head: bool,
}

impl Placement {
    /// The slots that have a step in a batch of `count`, and whether any other is padding.
    fn filled(&self, count: u32) -> (Range<usize>, bool) {
        let end = count.clamp(self.slots.start, self.slots.end);
        (self.slots.start as usize..end as usize, end < self.slots.end)
    }
}

pub(crate) struct SliceSteps<F> {
    pub chain: Chain<F>,
    /// Each step of the chain, and then the one for padding if that is needed.
    pub given: Vec<GivenStep<F>>,
}

/// `batch` starts at slot 0, and `private` has the private inputs of each of its steps.
pub(crate) fn write_input<F: PrimeField>(
    form: u8,
    placement: &Placement,
    batch: &Chain<F>,
    private: &[Vec<F>],
) -> Vec<u8> {
    let (filled, is_padded) = placement.filled(batch.count);
    let mut bits = BitWriter::after(vec![form]);
    let mut write = |values: &[F]| values.iter().for_each(|&value| bits.value(value));
    write(&[if placement.has_head { batch.count } else { batch.count.min(placement.slots.end) }.into()]);
    write(&batch.constants);
    write(&batch.states[filled.start.min(batch.count as usize)]);
    for step in filled {
        write(&private[step]);
        write(&batch.states[step + 1]);
    }
    if is_padded {
        [&batch.states[0], &private[0], &batch.states[1]].into_iter().for_each(|values| write(values));
    }
    bits.bytes
}

/// Reads what follows the byte that names the form, which came from outside.
pub(crate) fn read_input<F: PrimeField>(
    input: &[u8],
    placement: &Placement,
    steps: &Steps,
    private_inputs: usize,
) -> Option<SliceSteps<F>> {
    let mut bits = BitReader::new(input);
    let count = bits.value::<F>()?.into_bigint();
    let count = (count.num_bits() <= u32::BITS).then(|| count.as_ref()[0] as u32)?;
    let count_max = if placement.has_head { steps.capacity } else { placement.slots.end };
    (1..=count_max).contains(&count).then_some(())?;
    let (filled, is_padded) = placement.filled(count);

    let carried = steps.carried() as usize;
    let constants = bits.values(steps.constants as usize)?;
    let read_step = |bits: &mut BitReader, index, state: &[F]| {
        let inputs = [state, &constants, &bits.values(private_inputs)?].concat();
        Some(GivenStep { index, inputs, outputs: bits.values(carried)? })
    };
    let (mut states, mut given) = (vec![bits.values(carried)?], Vec::new());
    for index in filled {
        let step = read_step(&mut bits, index, states.last()?)?;
        states.push(step.outputs.clone());
        given.push(step);
    }
    if is_padded {
        let first_state = bits.values(carried)?;
        given.push(read_step(&mut bits, 0, &first_state)?);
    }
    bits.finish()?;
    Some(SliceSteps { chain: Chain { first_slot: placement.slots.start, count, constants, states }, given })
}
