//! The checker: finds and names the first constraint that a batch breaks, with no cryptography.

use std::collections::BTreeMap;

use ark_ff::PrimeField;

use crate::{Cell, Circuit, Refusal, SliceId, Split};

/// Checks every constraint of a batch, with one slice's witness in memory at a time.
pub fn check<F: PrimeField>(circuit: &dyn Circuit<F>, split: &Split<F>) -> Result<(), Broken> {
    let shape = circuit.shape();
    if (split.inputs.len(), split.public_inputs.len()) != (shape.active as usize, shape.public_inputs as usize) {
        return Err(Broken::Split);
    }
    // The value that each link expects of its successor, and the cell that it starts from.
    let mut expected = BTreeMap::new();
    let layouts: Vec<_> = (0..shape.active).map(|slice| circuit.layout(slice).links).collect();
    let mut found: BTreeMap<_, _> = layouts.iter().flatten().map(|link| (link.successor, F::ZERO)).collect();
    for (slice, input) in (0..).zip(&split.inputs) {
        let template = circuit.layout(slice).template;
        let witness = circuit.witness(slice, input).map_err(|refusal| Broken::Refused { slice, refusal })?;
        template.check(slice, &witness, if slice == 0 { &split.public_inputs } else { &[] })?;

        let value = |cell| witness.values[template.variable(cell) as usize];
        for link in &layouts[slice as usize] {
            expected.insert(((slice, link.cell), link.successor), value(link.cell));
        }
        let first = Cell { column: 0, row: 0 };
        for (&(_, cell), found) in found.range_mut((slice, first)..(slice + 1, first)) {
            *found = value(cell);
        }
    }
    match expected.into_iter().find(|((_, to), value)| found[to] != *value) {
        Some(((from, to), _)) => Err(Broken::Copy { from, to }),
        None => Ok(()),
    }
}

/// A constraint that does not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Broken {
    #[error("slice {slice}: {refusal}")]
    Refused { slice: SliceId, refusal: Refusal },
    #[error("slice {slice}: the gate of row {row} ({label}) does not hold")]
    Gate { slice: SliceId, row: u32, label: String },
    #[error("slice 0: public input {index} is not the value that the batch claims")]
    PublicInput { index: usize },
    #[error("{} of slice {} must be a copy of {} of slice {}, and differs", .from.1, .from.0, .to.1, .to.0)]
    Copy { from: (SliceId, Cell), to: (SliceId, Cell) },
    #[error("slice {slice}: the witness has {actual} values for {expected} variables; fix the circuit's `witness`")]
    WitnessLength { slice: SliceId, expected: u32, actual: usize },
    #[error("the numbers of inputs and public inputs are not those of the shape; fix the circuit's `split`")]
    Split,
}
