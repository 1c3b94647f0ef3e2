//! Splitting a batch as it comes, in the same way in a coordinator and in the executor that confirms its refusals.

use std::sync::Arc;

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::{BatchError, Circuit, SliceId, Splitter};

use crate::SplitBatch;

/// A circuit's [`Splitter`], whatever its curve.
pub trait BatchSplitter: Send {
    /// See [`Splitter::advance`].
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError>;

    /// See [`Splitter::finish`].
    fn finish(self: Box<Self>, body: &Bytes) -> Result<SplitBatch, BatchError>;
}

/// A splitter for one batch. It runs in this process.
pub fn splitter<F: PrimeField>(circuit: Arc<dyn Circuit<F>>) -> Box<dyn BatchSplitter> {
    Box::new(Splitting { splitter: circuit.clone().splitter(), circuit, early: Vec::new() })
}

/// The calls that a splitter has had, so that another can be given the same.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SplitterCalls {
    /// The length of the body at each call of `advance`.
    pub advances: Vec<usize>,
    /// Whether `finish` was called.
    pub has_finished: bool,
}

impl SplitterCalls {
    pub(crate) fn replay(&self, mut splitter: Box<dyn BatchSplitter>, body: &Bytes) -> Result<(), BatchError> {
        for &length in &self.advances {
            splitter.advance(&body[..length])?;
        }
        if self.has_finished { splitter.finish(body).map(drop) } else { Ok(()) }
    }
}

/// Holds a circuit's splitter to its shape, on which the scheduler relies.
struct Splitting<F: PrimeField> {
    circuit: Arc<dyn Circuit<F>>,
    splitter: Box<dyn Splitter<F>>,
    /// The inputs that were given before the end.
    early: Vec<(SliceId, Bytes)>,
}

impl<F: PrimeField> BatchSplitter for Splitting<F> {
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError> {
        let (inputs, active) = (self.splitter.advance(body)?, self.circuit.shape().active);
        self.early.extend(inputs.iter().cloned());
        if inputs.iter().all(|&(slice, _)| slice < active) { Ok(inputs) } else { Err(wrongly_split()) }
    }

    fn finish(self: Box<Self>, body: &Bytes) -> Result<SplitBatch, BatchError> {
        let (split, shape) = (self.splitter.finish(body)?, self.circuit.shape());
        let is_sound = split.inputs.len() == shape.active as usize
            && split.public_inputs.len() == shape.public_inputs as usize
            && self.early.iter().all(|(slice, input)| split.inputs[*slice as usize] == input);
        if is_sound { Ok(SplitBatch::new(&*self.circuit, split)) } else { Err(wrongly_split()) }
    }
}

fn wrongly_split() -> BatchError {
    BatchError::Malformed("the circuit's code split it wrongly, which is a bug in that code".into())
}
