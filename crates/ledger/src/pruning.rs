//! Deleting old outcomes, with their batches' records.
//!
//! Only the oldest go, so what is left has no gaps. The last id that has gone is written in the same transaction, so a
//! reader can tell an outcome that was pruned from one that is lost. Idempotency keys stay: a repeated request must
//! never get a second id, however late it comes.

use crate::schema::{self, PRUNED, decode, encode};
use crate::store::Transaction;
use crate::{BatchId, Error, Ledger};

/// The most ids that one transaction deletes, so that a first pruning of millions holds up no other write.
const STEP_IDS_MAX: u64 = 1000;

impl Ledger {
    /// The last id whose outcome has been pruned; 0 if none has.
    pub async fn last_pruned(&self) -> Result<BatchId, Error> {
        Ok(self.record(PRUNED).await?.unwrap_or_default())
    }

    /// Prunes the ids up to `last`, which must have their outcomes. Each write has the checks of `fenced`.
    pub(crate) async fn prune(&self, fenced: &Transaction, last: BatchId) -> Result<(), Error> {
        loop {
            let stored = self.get(PRUNED).await?;
            let pruned: BatchId = stored.as_ref().map_or(Ok(0), |bytes| decode(PRUNED, bytes))?;
            if pruned >= last {
                return Ok(());
            }
            let next = last.min(pruned.saturating_add(STEP_IDS_MAX));
            let mut step = fenced.clone().check(PRUNED, stored).put(PRUNED, encode(&next));
            // From id 0, since a repair that overlapped an earlier step may have written a value back.
            step.deletes.extend([schema::batch, schema::outcome].map(|key| key(0)..key(next + 1)));
            if !self.commit(&step).await? && self.last_pruned().await? < next {
                return Err(Error::Deposed);
            }
        }
    }
}
