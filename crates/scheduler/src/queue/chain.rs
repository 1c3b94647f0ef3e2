//! The chain: where a circuit carries a state, a batch must start where the last proof ended, unless it rewinds.

use tutti_records::{StateTransition, Tip};

/// Why a batch may not follow this end of the chain, if it may not.
pub fn why_chain_is_broken(tip: Tip, link: StateTransition) -> Option<String> {
    match tip {
        _ if tip.admits(link) => None,
        Tip::Proof { id, .. } => Some(format!(
            "it does not start where the last proof, that of batch {id}, ended; \
             pack it again from there, or submit it with rewind if the chain has gone back"
        )),
        Tip::Failure { id, .. } => Some(format!(
            "it starts where batch {id} would have ended, and that batch failed; \
             pack it again from the first state, since there is no proof yet"
        )),
        Tip::Unknown { last_lost } => Some(format!(
            "a restore of the ledger lost batch {last_lost}, which may have been proven, so the chain's end is not known; \
             find the state that the last proof ended at, and submit a batch from there with rewind"
        )),
        Tip::Free => None,
    }
}
