//! Circuits from the real compiler, against snarkjs's witnesses.

mod circomlib;
#[path = "../compiler/mod.rs"]
mod compiler;
mod in_cluster;
mod layouts;
mod published;
mod steps;
mod witnesses;

use std::path::Path;

use ark_ff::PrimeField;
use tutti_circom::{Circom, Files, Limits, Lowered, RunBy, SetupError};
use tutti_circuit::{Broken, Circuit, Split, check};

fn setup<F: PrimeField>(r1cs: &Path, steps: Option<u32>, rows_log2: u32) -> Result<Circom<F>, SetupError> {
    let files = Files::find(r1cs);
    let lowered = Lowered::<F>::new(&files, steps)?;
    let lowered = if files.wasm.is_file() { lowered.with_wasm(&files)? } else { lowered };
    Circom::new(&lowered.cut(rows_log2, None)?)
}

/// Puts each slice of one valid batch into another in turn. Every gate still holds then, so only a copy can object.
fn assert_slices_cannot_be_swapped<F: PrimeField>(circuit: &Circom<F>, batch: &Split<F>, other: &Split<F>) {
    assert!(circuit.shape().active > 2);
    for slice in 0..batch.inputs.len() {
        let mut mixed = batch.clone();
        mixed.inputs[slice] = other.inputs[slice].clone();
        if slice == 0 {
            mixed.public_inputs = other.public_inputs.clone();
        }
        assert!(matches!(check(circuit, &mixed), Err(Broken::Copy { .. })), "slice {slice}");
    }
}

/// [`assert_same_witness_by`] the solver and by the wasm. Returns the batch for the wasm.
#[track_caller]
fn assert_same_witness<F: PrimeField>(circuit: &Circom<F>, inputs: &serde_json::Value) -> bytes::Bytes {
    assert_same_witness_by(RunBy::ClusterSkippingAsserts, circuit, inputs);
    assert_same_witness_by(RunBy::Cluster, circuit, inputs)
}

/// Packs steps that give their states, for the cluster to run and as hints. Returns the first of the two batches.
#[track_caller]
fn assert_same_witness_by<F: PrimeField>(
    run_by: RunBy,
    circuit: &Circom<F>,
    inputs: &serde_json::Value,
) -> bytes::Bytes {
    let pack = |run_by: RunBy| circuit.pack_steps(inputs.to_string().as_bytes(), run_by).unwrap();
    let batches = [run_by, RunBy::Packer(Limits::default())].map(pack);
    assert_ne!(batches[0], batches[1], "`pack` has run the steps");
    let [steps, hints] = batches.each_ref().map(|batch| circuit.split(batch).unwrap());
    assert_eq!((&steps.public_inputs, steps.inputs.len()), (&hints.public_inputs, hints.inputs.len()));
    for (slice, (steps, hints)) in (0..).zip(steps.inputs.iter().zip(&hints.inputs)) {
        assert!(circuit.witness(slice, steps).unwrap() == circuit.witness(slice, hints).unwrap(), "slice {slice}");
    }
    check(circuit, &steps).unwrap();
    batches[0].clone()
}

/// Whether a cluster would fail the batch for this, and not wait for ever or blame a machine.
fn is_the_batchs_fault(broken: &Broken) -> bool {
    matches!(broken, Broken::Refused { .. } | Broken::Gate { .. } | Broken::Copy { .. } | Broken::PublicInput { .. })
}

#[track_caller]
fn assert_says<T>(result: Result<T, impl ToString>, words: &str) {
    let message = result.err().expect("it was accepted").to_string();
    assert!(message.contains(words), "{message}");
}

fn number<F: PrimeField>(text: &str) -> F {
    text.parse().unwrap_or_else(|_| panic!("{text} is no number"))
}
