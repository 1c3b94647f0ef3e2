//! Convicting the workers whose replies differ from those in a verified proof.
//!
//! A proof vouches only for the sum of each commitment over all slices. Two wrong commitments may cancel, and the reply that
//! differs from one of them is then the right one. So the proof's own replies convict nobody until the combiner has checked
//! them by themselves.

use std::collections::BTreeSet;

use tutti_protocol::SliceId;

use super::{Effect, ProvingBatch};
use crate::workers::Author;

/// The most accusations against one worker that are checked. Each takes the combiner a pairing, and one is enough.
const ACCUSATIONS_EACH_MAX: usize = 4;

/// A worker has sent something other than what the proof is being made of.
#[derive(Debug)]
pub(super) struct Accusation {
    pub author: Author,
    pub reason: String,
    /// The slices whose replies contradict it, and must hold without the others'. None if no errors could cancel.
    pub evidence: Vec<SliceId>,
}

impl ProvingBatch {
    /// Before the last round is combined. Returns the evidence that the combiner must check.
    pub(super) fn accuse(&mut self) -> Vec<Vec<SliceId>> {
        let mut accusations = Vec::<Accusation>::new();
        for next in self.accusations_of_replies().chain(self.accusation_of_sum()) {
            if accusations.iter().filter(|it| it.author == next.author).count() < ACCUSATIONS_EACH_MAX {
                accusations.push(next);
            }
        }
        let evidence = BTreeSet::from_iter(accusations.iter().map(|it| it.evidence.clone()));
        self.setbacks.accusations = accusations;
        evidence.into_iter().filter(|slices| !slices.is_empty()).collect()
    }

    /// The proof has verified, but these slices' replies do not hold by themselves.
    pub fn on_unsound_evidence(&mut self, attempt: u32, evidence: &[Vec<SliceId>]) {
        if attempt == self.attempt {
            self.setbacks.accusations.retain(|it| !evidence.contains(&it.evidence));
        }
    }

    /// The proof has verified.
    pub(super) fn convict_accused(&mut self) {
        self.effects.extend(self.setbacks.accusations.drain(..).map(|it| Effect::Convict(it.author, it.reason)));
    }
}
