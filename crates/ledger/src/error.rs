//! The ledger's errors.

use crate::store::StoreError;
use crate::{BatchId, FORMAT_READ_MAX, Halt, QueueName};

/// Why the ledger did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The term is over. A write that ends with this may have been saved: the next term knows.
    #[error("this coordinator no longer leads; send the request again, with the same idempotency key")]
    Deposed,
    /// Nothing was written, for lack of room.
    #[error(
        "the ledger is full; wait for the backlog to drain. If it does not, or there is none, free space on the ledger's \
         disks, raise its members' --quota-mib or --memory-mib, or prune with --keep-outcomes"
    )]
    Full,
    /// The store did not answer in time. Nothing was written, and the term, if any, goes on.
    #[error("the ledger does not answer ({0}); check its disk, or ask `tutti ledger status` about its members")]
    Unavailable(String),
    /// The archive cannot be used now, and the call needs it. Nothing was written.
    #[error("{0} (see docs/archive.md)")]
    Archive(String),
    /// The ledger belongs to another verifying key.
    #[error("this ledger began with the key with digest {0}; give that store as --keys, or start a new ledger")]
    OtherKey(String),
    /// A later release has written to the ledger, or has made the backup.
    #[error(
        "the ledger has format {found}, and this release of tutti reads formats up to {FORMAT_READ_MAX}; install a later \
         release. An upgrade can be taken back by only one release (see docs/upgrading.md)"
    )]
    NewerFormat {
        /// The ledger's format.
        found: u32,
    },
    /// The ledger is from before there were queues. Nothing was written.
    #[error(
        "the ledger was written by an earlier tutti, which had no queues; this one cannot read it, and has left it as it \
         was. To move on: (1) with the earlier tutti, stop submitting, and wait until `tutti status` shows no backlog; \
         (2) stop the coordinators, and run that tutti's `ledger backup --out FILE`, which names the last id; (3) stop \
         every node, and move aside the --data-dir of each coordinator and ledger member; (4) with this tutti, start the \
         members, if any, and run `tutti ledger restore --from FILE --last-id ID` with --members or --data-dir; (5) start \
         the coordinators (see docs/upgrading.md)"
    )]
    OlderFormat,
    /// The store is empty, and nobody has said whether it is a new ledger or takes a lost one's place.
    #[error(
        "the ledger is empty, and no archive holds it. If it replaces one that was lost, give its --archive or run `tutti ledger \
         restore`, so that no id is used again. Only for a new cluster, run `tutti ledger init`"
    )]
    Undeclared,
    /// A restore has begun, and not ended.
    #[error("a restore has not finished; wait for it, or run it again")]
    Restoring,
    /// No queue has ever had this name; or, for a write, the queue is removed.
    #[error("there is no queue `{0}`; `tutti queue list` shows the queues, and `tutti queue add` adds one")]
    NoSuchQueue(QueueName),
    /// The batch was split for keys that take no batches now. Nothing was written.
    #[error("the queue's keys changed while the batch was being saved; send it again")]
    KeysChanged,
    /// The outcomes up to this id have been deleted, as the operator asked.
    #[error("the outcomes up to batch {0} have been pruned, by --keep-outcomes; ask only for those after it")]
    Pruned(BatchId),
    /// Saved bytes are not what was written.
    #[error(
        "the ledger is damaged: {0}. If it is replicated, `tutti ledger status` finds the bad copy. If no good copy is left, \
         restore the ledger from its archive to empty disks. Restore a backup only if there is no archive, since that loses \
         all that came after it"
    )]
    Damaged(String),
    /// No copy of this batch's body matches its digest.
    #[error(
        "every copy of the body of batch {1} is damaged or missing. Send the same upload again, with its id or idempotency key. Otherwise the batch fails after ten minutes, or at once with `tutti cancel {1} --queue {0}`"
    )]
    BodyLost(QueueName, BatchId),
    /// The store has lost writes that a coordinator saw. Nothing more is read or written until it is restored.
    #[error(
        "the ledger has gone back: {why}. It is halted, so that nothing is undone unnoticed, and no id is used twice. To go on, run `tutti ledger backup \
         --out FILE`, unless you have a later backup, then `tutti ledger restore --from FILE {last_ids}`, or \
         a higher id if a client holds one. Then repeat every revocation, cancel and change of a queue or its keys that may have been \
         lost. With an archive, `tutti ledger restore --archive ARCHIVE {last_ids}` needs no backup (see docs/ledger.md)",
        why = .0.why,
        last_ids = .0.last_ids
    )]
    WentBack(Halt),
    /// The batch is cancelled, so it can have no proof. Nothing was written.
    #[error("the batch is cancelled, so its outcome must be a failure")]
    Cancelled,
    /// The queue cannot be changed in that way now. Nothing was written.
    #[error("{0}")]
    Unchanged(String),
    /// The caller broke a rule of the interface. Nothing was written.
    #[error("the ledger refused: {0}")]
    Refused(String),
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Full => Self::Full,
            StoreError::Unavailable(why) => Self::Unavailable(why),
            StoreError::Damaged(why) => Self::Damaged(why),
        }
    }
}
