//! What an import has done, for the operator to check.

use std::collections::BTreeMap;
use std::fmt;

use tutti_records::{BatchId, LastIds, LedgerId, QueueName};

/// What the new ledger has got. It is shown as several lines.
#[derive(Debug)]
pub struct Summary {
    /// The copy that was imported.
    pub source: String,
    /// The ledger's id, which is the old one's if that had any.
    pub ledger: LedgerId,
    /// Each queue goes on after its id here.
    pub last_ids: LastIds,
    /// What each queue held.
    pub queues: BTreeMap<QueueName, QueueSummary>,
    /// The digests of verifying keys that no queue has got, since no outcome that is left names them.
    pub unowned_keys: Vec<String>,
}

/// How much of each kind one queue held.
#[derive(Debug, Default)]
pub struct QueueSummary {
    /// Proofs and failures.
    pub outcomes: u64,
    /// Ids that show as lost.
    pub lost: u64,
    /// Ids whose outcomes no copy has, and which are answered with 410.
    pub deleted: u64,
    /// The last of those.
    pub last_deleted: BatchId,
    /// Batches that are yet to get their outcomes.
    pub waiting: u64,
    /// Idempotency keys.
    pub keys: u64,
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Imported the ledger of an earlier tutti from {}. The old data is unchanged.", self.source)?;
        for (name, QueueSummary { outcomes, lost, deleted, last_deleted, waiting, keys }) in &self.queues {
            let last = self.last_ids.get(name);
            write!(f, "\n  {name}: last id {last}, outcomes {outcomes}, waiting {waiting}, idempotency keys {keys}")?;
            if *lost > 0 {
                write!(f, ", lost {lost}")?;
            }
            if *deleted > 0 {
                write!(f, ", deleted {deleted} (up to id {last_deleted})")?;
            }
        }
        for digest in &self.unowned_keys {
            write!(f, "\nNo outcome that is left names the verifying key {digest}, so only the key store has it now.")?;
        }
        Ok(())
    }
}
