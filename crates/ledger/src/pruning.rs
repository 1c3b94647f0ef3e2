//! Deleting old outcomes, with their batches' records.
//!
//! Only the oldest go, so what is left has no gaps. The last id that has gone is written in the same transaction, so a
//! reader can tell an outcome that was pruned from one that is lost. Idempotency keys stay: a repeated request must
//! never get a second id, however late it comes. They are only [packed](crate::requests).

use crate::requests::LooseKeys;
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

    /// The next step in pruning the ids up to `last`, which must have their outcomes. `None` if they are all pruned, and
    /// the queue's idempotency keys are packed.
    pub(crate) async fn pruning_step(
        &self,
        queue: &str,
        last: BatchId,
        loose: &mut LooseKeys,
    ) -> Result<Option<Transaction>, Error> {
        let pruned = self.last_pruned(queue).await?;
        // Packing needs room, and must not keep pruning from making some.
        let packing = if last > 0 && !self.is_full() {
            self.packing_step(queue, loose).await
        } else {
            Ok(Transaction::default())
        };
        let mut step = match packing {
            Err(error @ Error::Damaged(_)) => {
                tracing::warn!(queue, %error, "cannot pack idempotency keys");
                Transaction::default()
            }
            packing => packing?,
        };
        if pruned < last {
            let next = last.min(pruned.saturating_add(STEP_IDS_MAX));
            step = step.put(schema::pruned(queue), encode(&next));
            // From id 0, since a repair that overlapped an earlier step may have written a value back.
            step.deletes.extend([schema::batch, schema::outcome].map(|key| key(queue, 0)..key(queue, next + 1)));
        }
        Ok((step != Transaction::default()).then_some(step))
    }
}
