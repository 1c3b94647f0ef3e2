//! A *hole* is a batch of which a restore has the record and no outcome, though clients may have read past its id.
//!
//! With its body and its seed, such a batch gets the very proof that it had. So it waits again, and the later outcomes show
//! once it has one. Its chain's tip may have passed it, so whether it follows on is judged here, from the outcomes around it.

use std::collections::{BTreeMap, BTreeSet};

use super::union::KnownQueue;
use crate::schema::{self, Record};
use crate::{BatchId, Cancel, Digest, Error, Seed, StateTransition, Tip};

impl KnownQueue {
    /// Also those that some source has pruned, since the archive may have lost what was pruned into it.
    pub fn holes(&self) -> impl Iterator<Item = (BatchId, &Record)> {
        let shown = self.batches.range(..=self.last_shown()).map(|(&id, record)| (id, record));
        shown.filter(|(id, _)| !self.outcomes.contains_key(id))
    }

    /// Has the holes after `last_pruned` wait again. `seeds` has those whose bodies were found.
    /// One that `shows_as_lost` stays so: its record may have had a cancel, and a cancel of a lost id leaves no trace.
    pub fn reopen(
        &mut self,
        last_pruned: BatchId,
        seeds: &BTreeMap<BatchId, Seed>,
        shows_as_lost: impl Fn(BatchId) -> bool,
        is_proof: fn(&[u8]) -> bool,
    ) -> Result<(), Error> {
        let Some(sets) = self.record.as_ref().filter(|queue| !queue.is_removed).map(|queue| queue.sets.clone()) else {
            return Ok(());
        };
        let mut on_chain = BTreeSet::new();
        for set in sets.in_service() {
            on_chain.extend(self.holes_on_chain(last_pruned, sets[set].chain, is_proof)?);
        }
        for (&id, &seed) in
            seeds.range(last_pruned + 1..).filter(|&(id, _)| !self.outcomes.contains_key(id) && !shows_as_lost(*id))
        {
            let Some(record) = self.batches.get_mut(&id) else { continue };
            let batch = &mut record.batch;
            let is_judged = batch.link.is_some() && !batch.is_cancelled();
            if sets.in_service().any(|set| set == batch.key_set) && (!is_judged || on_chain.contains(&id)) {
                batch.seed = Some(seed);
                batch.cancel = match batch.is_cancelled() {
                    true => Cancel::ReopenedCancelled { is_in_doubt: batch.is_in_doubt() },
                    false => Cancel::Reopened,
                };
                record.upload.sequence = id; // So it is not concluded. Its body is given a place when it is installed.
                self.reopened.insert(id);
            }
        }
        Ok(())
    }

    /// The holes that followed on from the chain in their turn, and that no later outcome shows to have failed.
    fn holes_on_chain(
        &self,
        last_pruned: BatchId,
        chain: Digest,
        is_proof: fn(&[u8]) -> bool,
    ) -> Result<Vec<BatchId>, Error> {
        let chain_of = |id, set| Some(self.record.as_ref()?.sets.of_batch(id, set)?.chain);
        // The tip takes each hole in `assumed` for a proof. It is certain only where every outcome before it is known.
        let (mut tip, mut is_certain) = (Tip::Free, last_pruned == 0);
        let (mut found, mut assumed, mut next_id) = (Vec::new(), Vec::new(), last_pruned + 1);
        for (&id, Record { batch, .. }) in self.batches.range(next_id..) {
            is_certain &= std::mem::replace(&mut next_id, id + 1) == id;
            let Some(link) = batch.link.filter(|_| chain_of(id, batch.key_set) == Some(chain)) else { continue };
            let outcome = self.outcomes.get(&id).map(|outcome| schema::verify_checksum("an outcome", outcome));
            let is_proven = match outcome.transpose()? {
                Some(outcome) if is_proof(&outcome) => {
                    let follows_on = tip.admits(StateTransition { rewinds: false, ..link });
                    let stands = |&(_, was_certain): &_| follows_on || (link.rewinds && was_certain);
                    found.extend(assumed.drain(..).filter(stands));
                    is_certain = true;
                    true
                }
                None if !batch.is_cancelled() && tip.admits(link) => {
                    assumed.push((id, std::mem::take(&mut is_certain)));
                    true
                }
                _ => false,
            };
            tip = tip.after(id, Some(link), is_proven);
        }
        let last_proof = if let Some(&Tip::Proof { id, .. }) = self.standing.tips.get(&chain) { id } else { 0 };
        let has_failed = |id| id > last_proof && id <= self.standing.progress.last_published;
        Ok(found.into_iter().chain(assumed).map(|(id, _)| id).filter(|&id| !has_failed(id)).collect())
    }
}
