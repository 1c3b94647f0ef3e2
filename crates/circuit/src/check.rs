//! The checker: finds and names the first constraint that a batch breaks, with no cryptography.

use std::collections::{BTreeMap, BTreeSet};

use ark_ff::PrimeField;
use rayon::prelude::*;

use crate::{Cell, Circuit, Refusal, SliceId, Split, Witness};

/// Checks every constraint of a batch, with as many slices' witnesses in memory as the ambient pool has threads.
pub fn check<F: PrimeField>(circuit: &dyn Circuit<F>, split: &Split<F>) -> Result<(), Broken> {
    let shape = circuit.shape();
    if (split.inputs.len(), split.public_inputs.len()) != (shape.active as usize, shape.public_inputs as usize) {
        return Err(Broken::Split);
    }
    let slices: Vec<SliceId> = (0..shape.active).collect();
    let links_from = |&slice: &SliceId| circuit.layout(slice).links.into_iter().map(move |link| (slice, link));
    let copies: BTreeMap<_, _> =
        slices.iter().flat_map(links_from).map(|(slice, link)| ((slice, link.cell), link.successor)).collect();
    let linked_cells: BTreeSet<_> = copies.iter().flat_map(|(&from, &to)| [from, to]).collect();

    let linked_values = |&slice: &SliceId| {
        let witness = check_slice(circuit, slice, &split.inputs[slice as usize], &split.public_inputs)?;
        let template = circuit.layout(slice).template;
        let first = Cell { column: 0, row: 0 };
        let cells = linked_cells.range((slice, first)..(slice + 1, first));
        Ok(cells.map(|&(_, cell)| ((slice, cell), witness.values[template.variable(cell) as usize])).collect())
    };
    let mut values = BTreeMap::new();
    for at_once in slices.chunks(rayon::current_num_threads()) {
        // In order, so that the same fault is named on any number of threads.
        for found in at_once.par_iter().map(linked_values).collect::<Vec<Result<Vec<_>, Broken>>>() {
            values.extend(found?);
        }
    }
    match copies.into_iter().find(|(from, to)| values[from] != values[to]) {
        Some((from, to)) => Err(Broken::Copy { from, to }),
        None => Ok(()),
    }
}

/// Builds one slice's witness, and returns it if its gates hold. `public_inputs` are the batch's.
pub fn check_slice<F: PrimeField>(
    circuit: &dyn Circuit<F>,
    slice: SliceId,
    input: &[u8],
    public_inputs: &[F],
) -> Result<Witness<F>, Broken> {
    let witness = circuit.witness(slice, input).map_err(|refusal| Broken::Refused { slice, refusal })?;
    circuit.layout(slice).template.check(slice, &witness, if slice == 0 { public_inputs } else { &[] })?;
    Ok(witness)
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
