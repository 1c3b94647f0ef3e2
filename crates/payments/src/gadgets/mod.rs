//! The gates of one payment. Soundness rests on these alone.

mod access;
mod binding;
mod collector;
pub(crate) mod curve;
mod eddsa;
mod gates;
mod rows;
mod slot;
mod tally;
#[cfg(test)]
mod tests;
mod top;

pub(crate) use access::Timing;
use ark_ff::BigInteger;
pub(crate) use binding::{CARRIED_COUNT, Evaluation, SHARED_PER_SLOT, binding_step};
pub(crate) use collector::{TUPLE_VALUES, collected_values, collector_step};
pub(crate) use eddsa::{SignatureInputs, Signed, signature_step};
pub(crate) use gates::{Gates, StepRows, slot_state};
pub(crate) use rows::Rows;
#[cfg(test)]
pub(crate) use slot::Leg;
pub(crate) use slot::{Checked, Slot, SlotInputs, any_slot_step, slot_step};
pub(crate) use tally::{TALLY_VALUES, Tally, timing};
pub(crate) use top::{BranchInputs, Head, branch_step, head_step, public_inputs};
use tutti_circuit::{Builder, Gate, UNUSED, Variable};

use crate::PaymentField;
use crate::poseidon::{Input, input};
use crate::rules::WORDS_PER_HASH;

pub(crate) fn hash<F: PaymentField>(builder: &mut Builder<F>, left: Input<F>, right: Input<F>) -> Variable {
    F::constants().poseidon2.gadget(builder, &[left, right])
}

/// The hash of a list of words, which is not empty.
pub(crate) fn absorb<F: PaymentField>(builder: &mut Builder<F>, words: &[Variable]) -> Variable {
    let or_zero = |word: Option<Variable>| word.map_or((Gate::ZERO, UNUSED, UNUSED), input);
    let hashed = words.chunks(WORDS_PER_HASH).fold(None, |so_far, words| {
        let inputs = [so_far].into_iter().chain((0..WORDS_PER_HASH).map(|k| words.get(k).copied()));
        Some(F::constants().poseidon5.gadget(builder, &Vec::from_iter(inputs.map(or_zero))))
    });
    hashed.expect("there is a word")
}

/// Inputs that are each constrained to be 0 or 1: the digits of a number, lowest first.
pub(crate) struct Bits(Vec<Variable>);

impl Bits {
    /// `count` bits, and the number that they make.
    pub fn with_number<F: PaymentField>(builder: &mut Builder<F>, label: &str, count: usize) -> (Self, Variable) {
        builder.labelled(label, |builder| {
            let bits = builder.input_bits(count);
            let number = builder.pack(&bits);
            (Bits(bits), number)
        })
    }

    /// A number that other rows limit, and that is its own only digit.
    pub fn whole(number: Variable) -> Self {
        Bits(vec![number])
    }

    /// If `number` is too large, the top digit takes the excess, so the row that breaks is one of these bits' own.
    pub fn assign<F: PaymentField>(&self, values: &mut [F], number: F::BigInt) {
        let (&top, lower) = self.0.split_last().expect("a number has at least one bit");
        for (index, &bit) in lower.iter().enumerate() {
            values[bit as usize] = if number.get_bit(index) { F::ONE } else { F::ZERO };
        }
        values[top as usize] = F::from_bigint(number >> lower.len() as u32).expect("a shift makes it small");
    }
}
