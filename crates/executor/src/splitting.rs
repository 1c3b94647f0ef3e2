//! The executor's side of splitting a batch as it comes.

use std::collections::HashMap;
use std::sync::Arc;

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::{BatchError, Circuit, SliceId, Splitter};

use crate::message::{Input, Reply};
use crate::{SplitBatch, SplitDigests};

/// A reply, and the inputs that follow it.
pub(crate) type Step = (Reply, Vec<Bytes>);

/// One batch. It holds the circuit's splitter to its shape, on which the scheduler relies.
pub(crate) struct Splitting<F: PrimeField> {
    circuit: Arc<dyn Circuit<F>>,
    splitter: Box<dyn Splitter<F>>,
    /// The inputs that were given before the end.
    early: Vec<(SliceId, Bytes)>,
    sent: Sent,
}

impl<F: PrimeField> Splitting<F> {
    pub fn new(circuit: Arc<dyn Circuit<F>>) -> Self {
        Splitting { splitter: circuit.clone().splitter(), circuit, early: Vec::new(), sent: Sent::default() }
    }

    /// For a batch that the ledger has already.
    pub fn of_saved(circuit: Arc<dyn Circuit<F>>) -> Self {
        let mut splitting = Splitting::new(circuit);
        splitting.splitter.expect_saved();
        splitting
    }

    pub fn advance(&mut self, body: &[u8]) -> Result<Step, BatchError> {
        let (inputs, active) = (self.splitter.advance(body)?, self.circuit.shape().active);
        if inputs.iter().any(|&(slice, _)| slice >= active) {
            return Err(wrongly_split());
        }
        self.early.extend(inputs.iter().cloned());
        let (slices, inputs) = inputs.into_iter().unzip();
        let (inputs, new) = self.sent.add(inputs);
        Ok((Reply::Advanced { slices, inputs }, new))
    }

    /// Freeing the body and the inputs takes milliseconds, so they are put in `spent`, to be freed after the reply.
    pub fn finish(mut self, body: &Bytes, spent: &mut Vec<Bytes>) -> Result<Step, BatchError> {
        let (split, shape) = (self.splitter.finish(body)?, self.circuit.shape());
        spent.extend(split.inputs.iter().chain([body]).cloned());
        let is_same = |late: &[u8], early: &[u8]| std::ptr::eq(late, early) || late == early;
        let is_sound = self.circuit.sizes().position(split.inputs.len()).is_some()
            && split.public_inputs.len() == shape.public_inputs as usize
            && self
                .early
                .iter()
                .all(|(slice, input)| split.inputs.get(*slice as usize).is_some_and(|late| is_same(late, input)));
        if !is_sound {
            return Err(wrongly_split());
        }
        let mut batch = SplitBatch::new(&*self.circuit, split);
        let (inputs, new) = self.sent.add(std::mem::take(&mut batch.inputs));
        Ok((Reply::Finished { batch, inputs }, new))
    }
}

pub(crate) fn digests<F: PrimeField>(circuit: &Arc<dyn Circuit<F>>, body: &Bytes) -> Result<SplitDigests, BatchError> {
    let batch = SplitBatch::new(&**circuit, Splitting::of_saved(circuit.clone()).splitter.finish(body)?);
    let public_inputs = blake3::hash(batch.public_inputs.as_flattened()).into();
    Ok(SplitDigests { body: blake3::hash(body).into(), public_inputs })
}

/// The number of each input that the parent has, by its place in memory. Hundreds of slices may share one, and a copy
/// for each would fill the parent's memory. An input is kept, so that no other can take its place.
#[derive(Default)]
struct Sent(HashMap<(usize, usize), (usize, Bytes)>);

impl Sent {
    /// What to tell the parent of these inputs, and those of them that it lacks.
    fn add(&mut self, inputs: Vec<Bytes>) -> (Vec<Input>, Vec<Bytes>) {
        let mut new = Vec::new();
        let describe = |input: Bytes| {
            let (place, next) = ((input.as_ptr().addr(), input.len()), self.0.len());
            if let Some(&(number, _)) = self.0.get(&place) {
                return Input::Same(number);
            }
            self.0.insert(place, (next, input.clone()));
            new.push(input);
            Input::New { bytes: place.1 }
        };
        (inputs.into_iter().map(describe).collect(), new)
    }
}

fn wrongly_split() -> BatchError {
    BatchError::Malformed("the circuit's code split it wrongly, which is a bug in that code".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_input_that_slices_share_is_sent_once() {
        let (shared, mut sent) = (Bytes::from(vec![7; 100]), Sent::default());
        let (inputs, new) = sent.add(vec![shared.clone(), shared.slice(..10), shared.clone()]);
        assert_eq!(inputs, [Input::New { bytes: 100 }, Input::New { bytes: 10 }, Input::Same(0)]);
        assert_eq!(new, [shared.clone(), shared.slice(..10)]);
        assert_eq!(sent.add(vec![shared.slice(..10)]), (vec![Input::Same(1)], Vec::new()));
    }
}
