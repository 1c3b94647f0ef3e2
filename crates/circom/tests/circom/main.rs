//! Circuits from the real compiler, against snarkjs's witnesses.

mod circomlib;
#[path = "../compiler/mod.rs"]
mod compiler;
mod published;
mod steps;
mod witnesses;

use std::path::Path;

use ark_ff::PrimeField;
use tutti_circom::{Circom, Files, Lowered, SetupError};
use tutti_circuit::{Broken, Circuit, Split, check};

fn setup<F: PrimeField>(r1cs: &Path, steps: Option<u32>, rows_log2: u32) -> Result<Circom<F>, SetupError> {
    Circom::new(&Lowered::<F>::new(&Files::find(r1cs), steps)?.cut(rows_log2, None)?)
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
