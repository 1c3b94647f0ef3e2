//! Setup's refusals, for keys that an earlier release made without them.
//!
//! Nodes open such keys all the same, since a cluster must run for its keys to be changed.

use std::collections::BTreeSet;

use ark_ff::PrimeField;

use crate::encoding::load;
use crate::run::{self, Run};
use crate::{Circom, SetupError, bn254_gadgets};

/// Keys have an asset of this name if their setup made every check that is here. A new check needs a new name.
pub(crate) const VETTED_ASSET: &str = "vetted-1";

impl<F: PrimeField> Circom<F> {
    /// Fails if setup would now refuse this circuit, because its proofs need not say what its author meant.
    pub fn vet(&self) -> Result<(), SetupError> {
        self.vet_chaining()?;
        if self.was_vetted() || bn254_gadgets::are_valid_in::<F>() {
            return Ok(());
        }
        let mut clues = BTreeSet::new();
        for number in 0..self.params.runs {
            clues.extend(bn254_gadgets::clues(&load::<Run<F>>(&self.assets, &run::asset(number))?));
        }
        bn254_gadgets::check(&clues)
    }

    /// Fails if the keys chain a field of the state into another. No batch is packed for such keys.
    pub(crate) fn vet_chaining(&self) -> Result<(), SetupError> {
        let steps = self.params.steps.filter(|_| !self.was_vetted());
        steps.map_or(Ok(()), |steps| steps.check_stored_order(&self.assets))
    }

    fn was_vetted(&self) -> bool {
        self.assets.hashes().contains_key(VETTED_ASSET)
    }
}
