//! How to take one slice's hints from the circuit's wires. It needs none of the slice's rows.

use ark_ff::PrimeField;
use serde::{Deserialize, Serialize};
use tutti_circuit::SliceId;

use crate::encoding::Stored;
use crate::slice::bits::BitWriter;
use crate::sum::Sum;
use crate::{HintCounts, PackError};

/// The name of a slice's [`Hints`].
pub(crate) fn asset(slice: SliceId) -> String {
    format!("hints-{slice}")
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Hints<F> {
    /// In the order of the slice's plan.
    pub hints: Vec<Hint>,
    pub values: Vec<Value<F>>,
    pub constants: Vec<Stored<F>>,
}

/// `one` and `pole` index the constants, and the others the values.
#[derive(Serialize, Deserialize)]
pub(crate) enum Hint {
    /// Whether the value equals `one`.
    Bit {
        value: u32,
        one: u32,
    },
    Value(u32),
    /// The value, but only if `factor` equals `pole`, so that the worker would divide by zero.
    IfEqual {
        factor: u32,
        pole: u32,
        value: u32,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) enum Value<F> {
    /// A wire of the whole circuit.
    Wire(u64),
    /// A variable that lowering added, in terms of earlier values.
    Sum(Sum<F>),
}

impl<F: PrimeField> Hints<F> {
    /// The slice's hints, after `start`. `gather` gives the values of some wires.
    pub fn pack(
        &self,
        start: Vec<u8>,
        gather: impl FnOnce(Vec<u64>) -> Result<Vec<F>, PackError>,
    ) -> Result<Vec<u8>, PackError> {
        let values = self.evaluate(gather(self.wires().collect())?);
        let equals = |value: u32, constant: u32| values[value as usize] == self.constants[constant as usize].0;
        let mut bits = BitWriter::after(start);
        for hint in &self.hints {
            match *hint {
                Hint::Bit { value, one } => bits.bit(equals(value, one)),
                Hint::IfEqual { factor, pole, .. } if !equals(factor, pole) => {}
                Hint::Value(value) | Hint::IfEqual { value, .. } => bits.value(values[value as usize]),
            }
        }
        Ok(bits.bytes)
    }

    /// Every hint, from the values of [`Hints::wires`]. Unlike a batch, this has each quotient, which saves its inversion.
    pub fn all(&self, wires: Vec<F>) -> Vec<F> {
        let values = self.evaluate(wires);
        let hint = |hint: &Hint| match *hint {
            Hint::Bit { value, one } if values[value as usize] == self.constants[one as usize].0 => F::ONE,
            Hint::Bit { .. } => F::ZERO,
            Hint::Value(value) | Hint::IfEqual { value, .. } => values[value as usize],
        };
        self.hints.iter().map(hint).collect()
    }

    fn evaluate(&self, wires: Vec<F>) -> Vec<F> {
        let mut wires = wires.into_iter();
        let mut values = Vec::with_capacity(self.values.len());
        for value in &self.values {
            values.push(match value {
                Value::Wire(_) => wires.next().expect("each wire was gathered"),
                Value::Sum(sum) => sum.evaluate(&values),
            });
        }
        values
    }

    /// The wires of the whole circuit that the slice's input is made from.
    pub fn wires(&self) -> impl Iterator<Item = u64> {
        self.values.iter().filter_map(|value| if let Value::Wire(wire) = value { Some(*wire) } else { None })
    }

    /// About what they take while [`Hints::all`] is worked out. A value is then held up to four times over.
    pub fn memory_bytes(&self) -> usize {
        let of_values = self.values.len() * (size_of::<Value<F>>() + 4 * size_of::<F>());
        of_values + self.hints.len() * (size_of::<Hint>() + size_of::<F>())
    }

    pub fn counts(&self) -> HintCounts {
        let mut counts = HintCounts::default();
        for hint in &self.hints {
            match hint {
                Hint::Bit { .. } => counts.bits += 1,
                Hint::Value(_) => counts.values += 1,
                Hint::IfEqual { .. } => counts.divisions += 1,
            }
        }
        counts
    }
}
