//! Setup's refusals, for keys that an earlier release made without them.
//!
//! Nodes open such keys all the same, since a cluster must run for its keys to be changed. But no batch is packed for them.
//!
//! Nor does the header of a batch for those early keys depend on the step's wasm, so it fits keys with another. The cluster
//! runs no steps under such keys. `pack` runs them instead, and a batch of hints means the same under any wasm.

use std::ops::Bound::{Included, Unbounded};
use std::sync::atomic::Ordering::Relaxed;

use ark_ff::PrimeField;
use bytes::Bytes;
use rayon::prelude::*;
use tutti_circuit::batch::open_input;
use tutti_circuit::{BatchError, Shape, SliceId, Split, Splitter};

use crate::encoding::load;
use crate::run::{self, Run};
use crate::steps::cluster::{STEPS_FOLLOW, STEPS_TO_SOLVE_FOLLOW};
use crate::{Circom, PackError, SetupError, bn254_gadgets};

/// Keys have an asset of this name if their setup made every check that is here. A new check needs a new name.
pub(crate) const VETTED_ASSET: &str = "vetted-2";
/// Every setup that has left such an asset has also made the header depend on the wasm.
const VETTED_PREFIX: &str = "vetted-";

pub(crate) const UNNAMED_WASM: &str = "it leaves its steps to the cluster, and under keys from so early a release a batch does not say \
    which wasm is to run them. Pack it again with this release, which runs the steps itself until you make new keys";

/// Refuses an upload of steps that the cluster may not run. One that is saved already fails at its witness.
pub(crate) struct HintsOnly<F> {
    pub splitter: Box<dyn Splitter<F>>,
    pub shape: Shape,
    pub is_saved: bool,
}

impl<F: PrimeField> Splitter<F> for HintsOnly<F> {
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError> {
        self.splitter.advance(body)
    }

    fn finish(self: Box<Self>, body: &Bytes) -> Result<Split<F>, BatchError> {
        let split = self.splitter.finish(body)?;
        match open_input::<F>(self.shape, 0, &split.inputs[0])?.1.rest() {
            [STEPS_FOLLOW | STEPS_TO_SOLVE_FOLLOW, ..] if !self.is_saved => {
                Err(BatchError::OtherCircuit(UNNAMED_WASM.into()))
            }
            _ => Ok(split),
        }
    }

    fn expect_saved(&mut self) {
        self.is_saved = true;
    }
}

impl<F: PrimeField> Circom<F> {
    /// Fails if setup would now refuse this circuit, because its proofs need not say what its author meant.
    pub fn vet(&self) -> Result<(), SetupError> {
        if self.assets.hashes().contains_key(VETTED_ASSET) {
            return Ok(());
        }
        self.params.steps.map_or(Ok(()), |steps| steps.check_stored_order(&self.assets))?;
        if bn254_gadgets::are_valid_in::<F>() {
            return Ok(());
        }
        let clues = |number| Ok(bn254_gadgets::clues(&load::<Run<F>>(&self.assets, &run::asset(number))?));
        let clues: Vec<_> = (0..self.params.runs).into_par_iter().map(clues).collect::<Result<_, SetupError>>()?;
        bn254_gadgets::check(&clues.into_iter().flatten().collect())
    }

    /// Whether these keys could have the cluster run steps, but a batch for them would fit keys with another wasm too.
    pub(crate) fn has_unnamed_wasm(&self) -> bool {
        let first_vetted = self.assets.hashes().range::<str, _>((Included(VETTED_PREFIX), Unbounded)).next();
        self.params.in_cluster.is_some() && first_vetted.is_none_or(|(name, _)| !name.starts_with(VETTED_PREFIX))
    }

    /// The same circuit, which packs batches even if it fails [`Circom::vet`].
    #[must_use]
    pub fn allowing_unsound_keys(self) -> Self {
        Circom { may_pack: true.into(), ..self }
    }

    /// Vets the keys before the first batch.
    pub(crate) fn check_may_pack(&self) -> Result<(), PackError> {
        if !self.may_pack.load(Relaxed) {
            self.vet().map_err(|error| match error {
                SetupError::Unavailable(unread) => PackError::Unavailable(unread),
                flaw => PackError::UnsoundKeys(flaw),
            })?;
            self.may_pack.store(true, Relaxed);
        }
        Ok(())
    }
}
