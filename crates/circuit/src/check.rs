//! The checker: finds and names the first constraint that a batch breaks, with no cryptography.

use std::collections::HashMap;

use ark_ff::PrimeField;
use rayon::prelude::*;

use crate::{AtSize, Broken, Cell, Circuit, Layout, Link, NoWitness, SliceId, Split, Witness};

/// Checks every constraint of a batch at its size, with as many slices' witnesses in memory as the ambient pool has threads.
pub fn check<F: PrimeField>(circuit: &dyn Circuit<F>, split: &Split<F>) -> Result<(), Broken> {
    let circuit = &AtSize::new(circuit, split.inputs.len()).ok_or(Broken::Split)?;
    let shape = circuit.shape();
    if split.public_inputs.len() != shape.public_inputs as usize {
        return Err(Broken::Split);
    }
    let slices: Vec<SliceId> = (0..shape.active).collect();
    let links_of = |&slice: &SliceId| {
        let (layout, witness) = checked(circuit, slice, &split.inputs[slice as usize], &split.public_inputs)?;
        Ok(valued_links(slice, &layout, &witness, shape.rows_log2))
    };
    let mut links = Vec::new();
    for at_once in slices.chunks(rayon::current_num_threads()) {
        // In order, so that the same fault is named on any number of threads.
        for found in at_once.par_iter().map(links_of).collect::<Vec<Result<Vec<_>, Broken>>>() {
            links.extend(found?);
        }
    }
    let values: HashMap<_, _> = links.iter().map(|link| (link.in_place_of, &link.value)).collect();
    let broken = links.iter().filter(|link| values.get(&link.to) != Some(&&link.value));
    broken.min_by_key(|link| link.from).map_or(Ok(()), |link| Err(Broken::Copy { from: link.from, to: link.to }))
}

/// Builds one slice's witness, and returns it if its gates hold. `public_inputs` are the batch's.
pub fn check_slice<F: PrimeField>(
    circuit: &dyn Circuit<F>,
    slice: SliceId,
    input: &[u8],
    public_inputs: &[F],
) -> Result<Witness<F>, Broken> {
    checked(circuit, slice, input, public_inputs).map(|(_, witness)| witness)
}

/// Does all the work of [`check_slice`], for a [dummy input](crate::Example::DummyInputs), whose gates need not hold.
pub fn dry_run<F: PrimeField>(circuit: &dyn Circuit<F>, slice: SliceId, input: &[u8]) -> Result<(), NoWitness> {
    let witness = circuit.witness(slice, input)?;
    let template = circuit.layout(slice)?.template;
    for row in &template.rows {
        std::hint::black_box(template.gates[row.gate as usize].evaluate(witness.wires(row.wires)));
    }
    Ok(())
}

fn checked<F: PrimeField>(
    circuit: &dyn Circuit<F>,
    slice: SliceId,
    input: &[u8],
    public_inputs: &[F],
) -> Result<(Layout<F>, Witness<F>), Broken> {
    let witness = circuit.witness(slice, input).map_err(|error| match error {
        NoWitness::Refused(refusal) => Broken::Refused { slice, refusal },
        NoWitness::Unavailable(error) => Broken::Unavailable(error),
    })?;
    let layout = circuit.layout(slice)?;
    layout.template.check(slice, &witness, if slice == 0 { public_inputs } else { &[] })?;
    Ok((layout, witness))
}

struct ValuedLink<F> {
    from: (SliceId, Cell),
    to: (SliceId, Cell),
    /// The successor that `from` has in the template. The cells form a permutation, so some other link leads there.
    in_place_of: (SliceId, Cell),
    /// That of both `from` and `in_place_of`.
    value: F,
}

fn valued_links<F: PrimeField>(
    slice: SliceId,
    Layout { template, links }: &Layout<F>,
    witness: &Witness<F>,
    rows_log2: u32,
) -> Vec<ValuedLink<F>> {
    let successors = template.successors(rows_log2);
    let valued = |&Link { cell, successor }: &Link| ValuedLink {
        from: (slice, cell),
        to: successor,
        in_place_of: (slice, Cell::from_index(successors[cell.index(rows_log2) as usize], rows_log2)),
        value: witness.values[template.variable(cell) as usize],
    };
    links.iter().map(valued).collect()
}
