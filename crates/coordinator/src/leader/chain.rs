//! Which saved batches must fail without a proof: those that were cancelled, and those that would break the chain.
//!
//! Where a circuit carries a state, a batch must start where the last published proof ended, unless it rewinds. That is
//! known only once every earlier batch has its outcome or is sure to fail, so no batch is judged before then. The
//! verdict therefore depends on the ledger alone: not on timing, nor on who leads, nor on the order of the uploads.
//!
//! This module does no I/O, and knows nothing of the scheduler.

use std::collections::BTreeMap;

use tutti_ledger::{BatchId, Digest, StateTransition};

pub(super) const CANCELLED: &str = "an operator cancelled it";

/// The batches that wait for an outcome, and where the outcomes so far have left the chain.
pub(super) struct Chain<Job> {
    tip: Tip,
    waiting: BTreeMap<BatchId, Waiting<Job>>,
    /// The first id whose save has not been reported. Saves that overlap are reported in any order.
    first_unreported: BatchId,
}

struct Waiting<Job> {
    job: Job,
    link: Option<StateTransition>,
    /// Why it will fail, once that is certain.
    rejection: Option<String>,
}

/// The end of the chain: where the outcomes so far require the next batch to start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Tip {
    /// Nothing: there is no batch yet, or the circuit carries no state.
    #[default]
    Free,
    /// The last proof. The next batch must start where it ended.
    Proof { id: BatchId, end: Digest },
    /// There is no proof yet, so any start will do, except the end of this batch, which has just failed.
    Failure { id: BatchId, end: Digest },
}

impl<Job: Copy> Chain<Job> {
    /// The chain at the start of a term. Report each batch of the backlog with [`Chain::saved`], in order.
    pub fn new(tip: Tip, last_accepted: BatchId) -> Self {
        Chain { tip, waiting: BTreeMap::new(), first_unreported: last_accepted + 1 }
    }

    pub fn saved(&mut self, id: BatchId, job: Job, link: Option<StateTransition>) {
        self.waiting.insert(id, Waiting { job, link, rejection: None });
        while self.waiting.contains_key(&self.first_unreported) {
            self.first_unreported += 1;
        }
    }

    /// The oldest batch has its outcome in the ledger.
    pub fn published(&mut self, id: BatchId, is_proof: bool) {
        let Waiting { link, .. } = self.waiting.remove(&id).expect("a batch is saved before it is published");
        self.tip = self.tip.after(id, link, is_proof);
    }

    /// The batches that are now sure to fail, with their reasons. Each is returned once. Call it after every change.
    pub fn reject(&mut self, is_cancelled: impl Fn(BatchId) -> bool) -> Vec<(Job, String)> {
        let mut rejected = Vec::new();
        // The tip that this batch must follow. It is unknown, and `None`, after any batch that may still be proven.
        let mut tip = Some(self.tip);
        for (&id, batch) in &mut self.waiting {
            tip = tip.filter(|_| id < self.first_unreported);
            if batch.rejection.is_none() {
                let why_broken_by = || tip?.why_broken_by(batch.link?);
                batch.rejection = if is_cancelled(id) { Some(CANCELLED.to_owned()) } else { why_broken_by() };
                rejected.extend(batch.rejection.clone().map(|reason| (batch.job, reason)));
            }
            tip = tip.filter(|_| batch.rejection.is_some()).map(|tip| tip.after(id, batch.link, false));
        }
        rejected
    }

    /// Why this batch must fail, if it must.
    pub fn rejection(&self, id: BatchId) -> Option<&str> {
        self.waiting.get(&id)?.rejection.as_deref()
    }
}

impl Tip {
    /// The batch that it comes from.
    pub fn id(self) -> Option<BatchId> {
        match self {
            Tip::Free => None,
            Tip::Proof { id, .. } | Tip::Failure { id, .. } => Some(id),
        }
    }

    /// The tip once batch `id` has its outcome.
    pub fn after(self, id: BatchId, link: Option<StateTransition>, is_proof: bool) -> Tip {
        match (self, link) {
            (_, Some(link)) if is_proof => Tip::Proof { id, end: link.end },
            (_, None) if is_proof => Tip::Free,
            (Tip::Proof { .. }, _) => self,
            // If a failed batch ends where it starts, a batch built on it looks the same as one that replaces it, so
            // neither is rejected.
            (_, Some(link)) if link.start != link.end => Tip::Failure { id, end: link.end },
            _ => Tip::Free,
        }
    }

    fn why_broken_by(self, link: StateTransition) -> Option<String> {
        match self {
            _ if link.rewinds => None,
            Tip::Proof { id, end } if link.start != end => Some(format!(
                "it does not start where the last proof, that of batch {id}, ended; \
                 pack it again from there, or submit it with rewind if the chain has gone back"
            )),
            Tip::Failure { id, end } if link.start == end => Some(format!(
                "it starts where batch {id} would have ended, and that batch failed; \
                 pack it again from the first state, since there is no proof yet"
            )),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn link(start: u8, end: u8) -> StateTransition {
        StateTransition { start: [start; 32], end: [end; 32], rewinds: false }
    }

    fn chain_of(tip: Tip, links: &[StateTransition]) -> Chain<BatchId> {
        let mut chain = Chain::new(tip, 10);
        (11..).zip(links).for_each(|(id, &link)| chain.saved(id, id, Some(link)));
        chain
    }

    fn rejected(chain: &mut Chain<BatchId>) -> Vec<BatchId> {
        chain.reject(|_| false).into_iter().map(|(job, _)| job).collect()
    }

    const PROVEN_TO_0: Tip = Tip::Proof { id: 7, end: [0; 32] };

    #[test]
    fn the_children_of_a_failed_batch_fail_together_and_its_correction_does_not() {
        for tip in [PROVEN_TO_0, Tip::Free] {
            let mut chain = chain_of(tip, &[link(0, 1), link(1, 2), link(2, 3), link(0, 4), link(9, 9)]);
            assert!(rejected(&mut chain).is_empty());
            chain.published(11, false);
            assert_eq!(rejected(&mut chain), [12, 13]);
            assert!(chain.rejection(13).unwrap().contains(if tip == Tip::Free { "batch 12" } else { "batch 7" }));
        }
    }

    #[test]
    fn a_batch_is_not_judged_while_an_earlier_id_is_unreported() {
        let mut chain = chain_of(PROVEN_TO_0, &[]);
        chain.saved(12, 12, Some(link(1, 2)));
        assert!(rejected(&mut chain).is_empty());
        chain.saved(11, 11, Some(link(0, 1)));
        chain.published(11, true);
        assert!(rejected(&mut chain).is_empty());
    }

    /// A batch's link, whether it is valid, whether it is cancelled, and when it is reported.
    fn batches() -> impl Strategy<Value = Vec<(StateTransition, bool, bool, u8)>> {
        let (often, seldom) = (prop::bool::weighted(0.8), prop::bool::weighted(0.15));
        let link =
            (0..3u8, 0..3u8, seldom).prop_map(|(start, end, rewinds)| StateTransition { rewinds, ..link(start, end) });
        vec((link, often, seldom, any::<u8>()), 0..12)
    }

    proptest! {
        #[test]
        fn outcomes_are_those_of_judging_one_batch_at_a_time(batches in batches()) {
            let mut end = [0; 32];
            let mut expected = Vec::new();
            for &(link, is_valid, is_cancelled, _) in &batches {
                let is_rejected = is_cancelled || (link.start != end && !link.rewinds);
                expected.push(is_rejected);
                if is_valid && !is_rejected {
                    end = link.end;
                }
            }

            let batch = |id: BatchId| batches[id as usize - 11];
            let mut ids: Vec<BatchId> = (11..).take(batches.len()).collect();
            ids.sort_by_key(|&id| batch(id).3);
            let mut chain = chain_of(PROVEN_TO_0, &[]);
            let mut found = Vec::new();
            for id in ids {
                chain.saved(id, id, Some(batch(id).0));
                chain.reject(|id| batch(id).2);
                while let next = 11 + found.len() as u64 && chain.waiting.contains_key(&next) {
                    let is_rejected = chain.rejection(next).is_some();
                    found.push(is_rejected);
                    chain.published(next, batch(next).1 && !is_rejected);
                    chain.reject(|id| batch(id).2);
                }
            }
            prop_assert_eq!(found, expected);
        }
    }
}
