//! Trying a circuit's example before its keys are made.
//!
//! A leader that has proven nothing needs the example to show that its own machine is sound. Without that, a batch that
//! crashes on every slice could never be failed, and would hold up its queue.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use ark_ff::PrimeField;
use tutti_circuit::{Circuit, Example, Recipe, check_slice, dry_run};
use tutti_keys::CurveName;

use crate::Circuits;

/// Blocks.
pub fn check(curve: CurveName, recipe: &Recipe, circuits: &dyn Circuits) -> Result<()> {
    let checked = match curve {
        CurveName::Bn254 => check_slices(&*circuits.bn254(recipe)?),
        CurveName::Bls12_381 => check_slices(&*circuits.bls12_381(recipe)?),
    };
    checked.context("the circuit's example fails, so no keys were made; mend its `Circuit::example`")
}

/// Checks the first slice, the last, and one between.
fn check_slices<F: PrimeField>(circuit: &dyn Circuit<F>) -> Result<()> {
    let last = circuit.shape().active - 1;
    for slice in BTreeSet::from([0, last / 2, last]) {
        match circuit.example(slice)? {
            Example::Batch(body) => {
                let split = circuit.split(&body)?;
                let input = split.inputs.get(slice as usize).with_context(|| format!("it lacks slice {slice}"))?;
                check_slice(circuit, slice, input, &split.public_inputs)?;
            }
            Example::DummyInputs(inputs) => {
                ensure!(!inputs.is_empty(), "it has no input for slice {slice}");
                inputs.iter().try_for_each(|input| dry_run(circuit, slice, input))?;
            }
        }
    }
    Ok(())
}
