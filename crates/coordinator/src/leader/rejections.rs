//! Cancelling a batch, and telling the scheduler which batches must fail. The decisions are those of [`super::chain`].

use std::sync::Arc;

use tracing::info;
use tutti_ledger::{BatchId, Cancellation, Error, KeySetId, KeySets, Ledger};
use tutti_scheduler::Event;

use super::chain::Tip;
use super::{Leader, State};
use crate::outcome;

/// The search for the last proof reads this many ids at first, and twice as many each time, up to the maximum.
const SEARCH_IDS_MIN: u64 = 16;
const SEARCH_IDS_MAX: u64 = 1 << 16;

impl Leader {
    /// Records that a batch must never be proven, and stops the work on it.
    pub async fn cancel(self: &Arc<Self>, id: BatchId) -> Result<Cancellation, Error> {
        // On a task of its own, so that the workers are stopped even if the client hangs up.
        let leader = self.clone();
        let cancel = async move {
            let cancellation = leader.term.cancel(id).await?;
            if cancellation == Cancellation::Recorded {
                info!(batch = id, "cancelled");
                leader.reject(&mut leader.lock());
            }
            Ok(cancellation)
        };
        tokio::spawn(cancel).await.unwrap_or(Err(Error::Deposed))
    }

    /// Takes every batch that is now sure to fail away from the workers.
    pub(super) fn reject(self: &Arc<Self>, state: &mut State) {
        for (job, reason) in state.chain.reject(|id| self.term.is_cancelled(id)) {
            self.apply(state, Event::Rejected { job, reason });
        }
    }
}

/// Where the outcomes up to `last_published` left the chain that this set of keys belongs to.
///
/// It goes by the batches' records and not by their outcomes, since a restore may leave millions of ids with no batch.
pub(super) async fn read_tip(
    ledger: &Ledger,
    sets: &KeySets,
    set: KeySetId,
    last_published: BatchId,
) -> Result<Tip, Error> {
    let chain = sets[set].chain;
    let first_ids = sets.all.iter().filter(|set| set.chain == chain).filter_map(|set| set.first_id);
    let first_id = first_ids.min().unwrap_or(BatchId::MAX);
    let mut after_last_failure = None;
    let mut end = last_published + 1;
    let mut count = SEARCH_IDS_MIN;
    let oldest = first_id.max(ledger.last_pruned().await? + 1);
    while end > oldest {
        let start = end.saturating_sub(count).max(oldest);
        for (id, batch) in ledger.batches(start..end).await?.into_iter().rev() {
            if sets[batch.key_set].chain != chain {
                continue;
            }
            // The circuit carries no state, or this batch and all before it were saved by a version without links.
            if batch.link.is_none() {
                return Ok(after_last_failure.unwrap_or_default());
            }
            let is_proof = ledger.outcome(id).await?.is_some_and(|outcome| outcome::is_proof(&outcome));
            let tip = Tip::Free.after(id, batch.link, is_proof);
            if is_proof {
                return Ok(tip);
            }
            after_last_failure.get_or_insert(tip);
        }
        end = start;
        count = SEARCH_IDS_MAX.min(2 * count);
    }
    Ok(after_last_failure.unwrap_or_default())
}
