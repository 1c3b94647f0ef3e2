//! Deleting old outcomes, with their batches' records.
//!
//! Only the oldest go, so what is left has no gaps. The last id that has gone is written in the same transaction, so a
//! reader can tell an outcome that was pruned from one that is lost. Idempotency keys stay: a repeated request must
//! never get a second id, however late it comes.

use crate::schema::{self, encode};
use crate::store::Transaction;
use crate::{BatchId, Error, Ledger};

/// The most ids that one transaction deletes, so that a first pruning of millions holds up no other write.
const STEP_IDS_MAX: u64 = 1000;

impl Ledger {
    /// The queue's last id whose outcome has been pruned; 0 if none has.
    pub async fn last_pruned(&self, queue: &str) -> Result<BatchId, Error> {
        Ok(self.queue_entry(queue, &schema::pruned(queue)).await?.unwrap_or_default())
    }

    /// The next step in pruning the ids up to `last`, which must have their outcomes. `None` if they
    /// are all pruned.
    pub(crate) async fn pruning_step(&self, queue: &str, last: BatchId) -> Result<Option<Transaction>, Error> {
        let pruned = self.last_pruned(queue).await?;
        if pruned >= last {
            return Ok(None);
        }
        let next = last.min(pruned.saturating_add(STEP_IDS_MAX));
        let mut step = Transaction::default().put(schema::pruned(queue), encode(&next));
        // From id 0, since a repair that overlapped an earlier step may have written a value back.
        step.deletes.extend([schema::batch, schema::outcome].map(|key| key(queue, 0)..key(queue, next + 1)));
        Ok(Some(step))
    }
}
