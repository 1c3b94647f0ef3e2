//! A whole proof in one process: the reference that a cluster's proofs are compared with.

use std::sync::Arc;

use bytes::Bytes;
use tutti_circuit::{BatchError, Circuit, NoWitness, Refusal, SliceId, Unavailable};
use tutti_protocol::Verdict;

use crate::{Combiner, ComputeError, CoordinatorKey, Curve, Prover, Round, SliceKey, Task};

/// A batch's public inputs, and the proof of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven<F> {
    /// What the batch claims.
    pub public_inputs: Vec<F>,
    /// In the spec's bytes. The verifier has accepted it.
    pub proof: Bytes,
}

/// Why a batch has no proof.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum ProveError {
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("slice {slice} has no witness: {refusal}")]
    Refused { slice: SliceId, refusal: Refusal },
    #[error("slice {slice}'s layout cannot be loaded: {reason}")]
    Layout { slice: SliceId, reason: Unavailable },
    #[error(transparent)]
    Compute(#[from] ComputeError),
    #[error("the slices disagree about a value that is copied between them; check the batch to find it")]
    BrokenCopy,
    #[error("the proof does not verify ({0:?}); check the batch's public inputs, and that the keys are this circuit's")]
    Unverified(Verdict),
}

impl ProveError {
    pub(crate) fn at(slice: SliceId, error: NoWitness) -> Self {
        match error {
            NoWitness::Refused(refusal) => ProveError::Refused { slice, refusal },
            NoWitness::Unavailable(reason) => ProveError::Layout { slice, reason },
        }
    }
}

/// Proves a batch, with the same bytes as a cluster would. It holds every slice in memory at once.
///
/// `slice_keys` has a key for each active slice.
pub fn prove<C: Curve>(
    circuit: Arc<dyn Circuit<C::Scalar>>,
    key: Arc<CoordinatorKey<C>>,
    slice_keys: &[SliceKey<C>],
    batch_id: u64,
    batch: &Bytes,
) -> Result<Proven<C::Scalar>, ProveError> {
    let split = circuit.split(batch)?;
    let prover = Prover::<C>::new(circuit, usize::MAX, 1);
    let start = |(slice, input): (_, &Bytes)| prover.start(slice, input).map_err(|error| ProveError::at(slice, error));
    let mut runs = (0..).zip(&split.inputs).map(start).collect::<Result<Vec<_>, _>>()?;

    let mut combiner = Combiner::new(key.clone(), batch_id, split.public_inputs.clone());
    let mut replies = vec![Task::no_replies(); runs.len()];
    let mut sent = vec![Vec::new(); runs.len()];
    for round in Round::ALL {
        for (slice, run) in runs.iter_mut().enumerate() {
            for task in key.replies_of(round) {
                replies[slice][task as usize] = run.run(task, slice_keys.get(slice), &sent[slice])?;
            }
        }
        match combiner.combine(round, &replies) {
            Verdict::Next(challenges) => sent.iter_mut().zip(challenges).for_each(|(sent, next)| sent.push(next)),
            Verdict::Proven(proof) => return Ok(Proven { public_inputs: split.public_inputs, proof }),
            Verdict::Inconsistent => return Err(ProveError::BrokenCopy),
            verdict => return Err(ProveError::Unverified(verdict)),
        }
    }
    unreachable!("the last round has no next")
}
