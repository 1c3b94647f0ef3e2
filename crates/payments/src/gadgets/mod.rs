//! The gates of one payment. Soundness rests on these alone.

mod binding;
mod curve;
mod eddsa;
mod slot;
#[cfg(test)]
mod tests;

use ark_ff::BigInteger;
pub(crate) use binding::{CARRIED_COUNT, Evaluation, SHARED_PER_SLOT, binding_step};
pub(crate) use eddsa::{SignatureInputs, Signed, signature_step};
pub(crate) use slot::{Checked, Leg, Slot, SlotInputs, slot_step};
use tutti_circuit::{Builder, Variable};

use crate::PaymentField;

/// Inputs that are each constrained to be 0 or 1: the digits of a number, lowest first.
struct Bits(Vec<Variable>);

impl Bits {
    /// `count` bits, and the number that they make.
    fn with_number<F: PaymentField>(builder: &mut Builder<F>, label: &str, count: usize) -> (Self, Variable) {
        builder.labelled(label, |builder| {
            let bits = builder.input_bits(count);
            let number = builder.pack(&bits);
            (Bits(bits), number)
        })
    }

    /// If `number` is too large, the top digit takes the excess, so the row that breaks is one of these bits' own.
    fn assign<F: PaymentField>(&self, values: &mut [F], number: F::BigInt) {
        let (&top, lower) = self.0.split_last().expect("a number has at least one bit");
        for (index, &bit) in lower.iter().enumerate() {
            values[bit as usize] = if number.get_bit(index) { F::ONE } else { F::ZERO };
        }
        values[top as usize] = F::from_bigint(number >> lower.len() as u32).expect("a shift makes it small");
    }
}
