//! Where a queue's outcomes have left its chain of states.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::batch::StateTransition;
use crate::{BatchId, Digest};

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
    /// A restore has lost a batch that may have been proven. Only a batch that asks to rewind may follow.
    Unknown {
        /// The last id that was lost.
        last_lost: BatchId,
    },
}

/// The end of each of a queue's chains, by [`crate::KeySetRecord::chain`]. A chain that is not there is [`Tip::Free`].
pub type Tips = BTreeMap<Digest, Tip>;

/// Stands for the chain of whichever keys a queue is first added with. Only an import uses it, since a ledger from before
/// there were queues did not always name its chain.
pub const FIRST_KEYS_CHAIN: Digest = [u8::MAX; 32];

impl Tip {
    /// Whether a batch that goes between these states may be proven next.
    pub fn admits(self, link: StateTransition) -> bool {
        match self {
            _ if link.rewinds => true,
            Tip::Free => true,
            Tip::Proof { end, .. } => link.start == end,
            Tip::Failure { end, .. } => link.start != end,
            Tip::Unknown { .. } => false,
        }
    }

    /// The tip once batch `id` has its outcome.
    #[must_use]
    pub fn after(self, id: BatchId, link: Option<StateTransition>, is_proof: bool) -> Tip {
        match (self, link) {
            (_, Some(link)) if is_proof => Tip::Proof { id, end: link.end },
            (_, None) if is_proof => Tip::Free,
            (Tip::Proof { .. } | Tip::Unknown { .. }, _) => self,
            // Nothing can replace a child of a failed batch from the same start, even if that child is empty.
            (Tip::Failure { end, .. }, Some(link)) if link.end == end => Tip::Failure { id, end },
            // If any other failed batch ends where it starts, a batch built on it looks the same as one that replaces it,
            // so neither is rejected.
            (_, Some(link)) if link.start != link.end => Tip::Failure { id, end: link.end },
            _ => Tip::Free,
        }
    }
}
