//! A batch that has been cut into an input for each slice, in a form that names no curve.

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::batch::from_word;
use tutti_circuit::{Circuit, Split};

/// A [`Split`], whatever its field.
#[derive(Clone, Serialize, Deserialize)]
pub struct SplitBatch {
    /// As a receipt has them.
    pub public_inputs: Vec<[u8; 32]>,
    /// One for each slice.
    pub inputs: Vec<Bytes>,
    state_length: usize,
}

/// Enough of a split batch to judge its place in the chain, and to tell whether two processes have split it alike.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitSummary {
    /// Covers the public inputs, and each slice's input.
    digest: [u8; 32],
    /// See [`SplitBatch::states`].
    pub states: Option<[Vec<[u8; 32]>; 2]>,
}

/// Ties a batch's public inputs to its body. Both are BLAKE3 hashes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SplitDigests {
    /// Of the very bytes that were split, hashed after the split. So it covers their whole way from the client.
    pub body: [u8; 32],
    /// Of the public inputs, as a receipt has them.
    pub public_inputs: [u8; 32],
}

impl SplitBatch {
    /// A batch as `circuit` has split it.
    pub fn new<F: PrimeField>(circuit: &dyn Circuit<F>, split: Split<F>) -> Self {
        let public_inputs = split.public_inputs.into_iter().map(tutti_verifier::encoding::word).collect();
        SplitBatch { public_inputs, inputs: split.inputs, state_length: circuit.state_length() }
    }

    /// The public inputs in their field. `None` if they have been damaged.
    pub fn public_values<F: PrimeField>(&self) -> Option<Vec<F>> {
        self.public_inputs.iter().map(from_word).collect()
    }

    /// The states that the batch starts from and ends at, if its circuit carries one.
    pub fn states(&self) -> Option<[Vec<[u8; 32]>; 2]> {
        let length = self.state_length;
        (length > 0).then(|| [0, length].map(|start| self.public_inputs[start..][..length].to_vec()))
    }

    /// Hashes the whole batch.
    pub fn summary(&self) -> SplitSummary {
        let mut parts: Vec<[u8; 32]> = vec![blake3::hash(self.public_inputs.as_flattened()).into()];
        parts.extend(self.inputs.iter().map(|input| *blake3::hash(input).as_bytes()));
        SplitSummary { digest: blake3::hash(parts.as_flattened()).into(), states: self.states() }
    }
}
