//! Setup's refusals, for keys that an earlier release made without them.
//!
//! Nodes open such keys all the same, since a cluster must run for its keys to be changed. But no batch is packed for them.

use std::sync::atomic::Ordering::Relaxed;

use ark_ff::PrimeField;
use rayon::prelude::*;

use crate::encoding::load;
use crate::run::{self, Run};
use crate::{Circom, PackError, SetupError, bn254_gadgets};

/// Keys have an asset of this name if their setup made every check that is here. A new check needs a new name.
pub(crate) const VETTED_ASSET: &str = "vetted-2";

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
