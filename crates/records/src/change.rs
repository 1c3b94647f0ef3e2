//! What the scheduler hears of the ledger's edits.

use crate::BatchId;
use crate::batch::Batch;
use crate::queue::{QueueName, QueueRecord};
use crate::tip::Tips;

/// One confirmed edit. A term reports these in the order of the log, each before its caller hears of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// A queue was added, changed or removed.
    Queue {
        /// The queue as it is now.
        record: QueueRecord,
        /// The last id that was given out, or that a restore has skipped.
        last_accepted: BatchId,
        /// Every id up to this one has its outcome.
        last_published: BatchId,
        /// Where those outcomes have left its chains.
        tips: Tips,
        /// How many of those outcomes came late.
        deadlines_missed: u64,
    },
    /// A batch was saved.
    Saved {
        /// Its queue.
        queue: QueueName,
        /// Its id in that queue.
        id: BatchId,
        /// Its record. It may be cancelled already, if an earlier term saved it.
        batch: Batch,
    },
    /// A batch was cancelled.
    Cancelled {
        /// Its queue.
        queue: QueueName,
        /// Its id in that queue.
        id: BatchId,
    },
    /// A queue's oldest waiting batch got its outcome.
    Published {
        /// The queue.
        queue: QueueName,
        /// That batch's id, or a later one if a restore has lost the ids that follow it.
        last_published: BatchId,
        /// Where the outcome has left the queue's chains.
        tips: Tips,
        /// How many of the queue's outcomes have come late, this one included.
        deadlines_missed: u64,
    },
}
