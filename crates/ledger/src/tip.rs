//! Where a queue's outcomes have left its chain of states.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Batch, BatchId, Digest, Error, KeySetIndex, Ledger, StateTransition};

/// The end of a chain: where the outcomes so far require the next batch to start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tip {
    /// Nothing: there is no batch yet, or the circuit carries no state.
    #[default]
    Free,
    /// The last proof. The next batch must start where it ended.
    Proof {
        /// The batch that was proven.
        id: BatchId,
        /// The digest of the state that it ended at.
        end: Digest,
    },
    /// There is no proof yet, so any start will do, except the end of this batch, which has just failed.
    Failure {
        /// The batch that failed.
        id: BatchId,
        /// The digest of the state that it would have ended at.
        end: Digest,
    },
}

/// The end of each of a queue's chains, by [`crate::KeySetRecord::chain`]. A chain that is not there is [`Tip::Free`].
/// They are saved with the outcome that they follow from, so they outlast pruning.
pub type Tips = BTreeMap<Digest, Tip>;

/// Stands for the chain of whichever keys a queue is first added with. A ledger from before there were queues did not
/// always name its chain.
pub(crate) const FIRST_KEYS_CHAIN: Digest = [u8::MAX; 32];

/// The sets of keys that a restore has lost, and that their proofs have shown to be of one chain.
#[derive(Default)]
pub(crate) struct LostSets(BTreeSet<KeySetIndex>);

impl LostSets {
    /// Whether the next proof under a lost set is of the chain that ends at `tip`. It is if it starts there, or if an earlier
    /// proof under its set has followed on, since this one may rewind.
    pub fn is_of_chain(&mut self, tip: Tip, batch: &Batch) -> bool {
        if matches!((tip, batch.link), (Tip::Proof { end, .. }, Some(link)) if link.start == end) {
            self.0.insert(batch.key_set);
        }
        self.0.contains(&batch.key_set)
    }
}

impl Ledger {
    /// Whether a batch with no outcome may leave a published proof on an abandoned branch. One that a restore has lost may
    /// have done so. One that goes on from the chain's end does not, even if its client allowed it to.
    ///
    /// One that has got its outcome meanwhile counts too, since the chain's end may then be its own.
    pub async fn may_rewind(&self, queue: &str, id: BatchId) -> Result<bool, Error> {
        let Some(batch) = self.batch(queue, id).await? else { return Ok(true) };
        let Some(link) = batch.link.filter(|link| link.rewinds) else { return Ok(false) };
        let standing = self.standing(queue).await?;
        if standing.progress.last_published >= id {
            return Ok(true);
        }
        let end_of = |tip: &Tip| if let Tip::Proof { end, .. } = tip { Some(*end) } else { None };
        let mut ends = BTreeSet::from_iter(standing.tips.values().filter_map(end_of));
        let backlog = self.backlog(queue, standing.progress).await?;
        for earlier in backlog.range(..id).filter_map(|(_, it)| it.batch.link.filter(|_| !it.batch.is_cancelled())) {
            if ends.contains(&earlier.start) {
                ends = BTreeSet::from([earlier.end]);
            }
        }
        Ok(!ends.contains(&link.start))
    }
}

impl Tip {
    /// Whether a batch that goes between these states may be proven next.
    pub fn admits(self, link: StateTransition) -> bool {
        match self {
            _ if link.rewinds => true,
            Tip::Free => true,
            Tip::Proof { end, .. } => link.start == end,
            Tip::Failure { end, .. } => link.start != end,
        }
    }

    /// The tip to judge batch `id` by. A tip has passed a waiting batch only if that batch's outcome was lost, and the
    /// restore has judged it already.
    #[must_use]
    pub fn before(self, id: BatchId) -> Tip {
        if self.has_passed(id) { Tip::Free } else { self }
    }

    fn has_passed(self, id: BatchId) -> bool {
        matches!(self, Tip::Proof { id: last, .. } | Tip::Failure { id: last, .. } if last >= id)
    }

    /// The tip once batch `id` has its outcome.
    #[must_use]
    pub fn after(self, id: BatchId, link: Option<StateTransition>, is_proof: bool) -> Tip {
        match (self, link) {
            _ if self.has_passed(id) => self,
            (_, Some(link)) if is_proof => Tip::Proof { id, end: link.end },
            (_, None) if is_proof => Tip::Free,
            (Tip::Proof { .. }, _) => self,
            // Nothing can replace a child of a failed batch from the same start, even if that child is empty.
            (Tip::Failure { end, .. }, Some(link)) if link.end == end => Tip::Failure { id, end },
            // If any other failed batch ends where it starts, a batch built on it looks the same as one that replaces it,
            // so neither is rejected.
            (_, Some(link)) if link.start != link.end => Tip::Failure { id, end: link.end },
            _ => Tip::Free,
        }
    }
}
