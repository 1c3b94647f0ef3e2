//! The ledger's errors.

use crate::store::StoreError;
use crate::{BatchId, FORMAT_READ_MAX, Halt};

/// Why the ledger did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The term is over. A write that ends with this may have been saved: the next term knows.
    #[error("this coordinator no longer leads; send the request again, with the same idempotency key")]
    Deposed,
    /// Nothing was written, for lack of room.
    #[error("the ledger is full; wait for the backlog to drain, or free space on the ledger's disks")]
    Full,
    /// The store did not answer in time. Nothing was written, and the term, if any, goes on.
    #[error("the ledger does not answer ({0}); check its disk, or ask `tutti ledger status` about its members")]
    Unavailable(String),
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
    /// The outcomes up to this id have been deleted, as the operator asked.
    #[error("the outcomes up to batch {0} have been pruned, by --keep-outcomes; ask only for those after it")]
    Pruned(BatchId),
    /// Saved bytes are not what was written.
    #[error(
        "the ledger is damaged: {0}. If it is replicated, `tutti ledger status` finds the bad copy. Restore a backup only \
         if no good copy is left, since that loses all that came after it"
    )]
    Damaged(String),
    /// No copy of this batch's body matches its digest.
    #[error("every copy of the body of batch {0} is damaged; run `tutti cancel {0}`, and submit the batch again")]
    BodyLost(BatchId),
    /// The store has lost writes that a coordinator saw. Nothing more is read or written until it is restored.
    #[error(
        "the ledger has gone back: {why}. It is halted, so that no id is used twice. To go on, run `tutti ledger backup \
         --out FILE`, unless you have a later backup, then `tutti ledger restore --from FILE --last-id {last_id}`, or \
         a higher id if a client holds one (see docs/ledger.md)",
        why = .0.why,
        last_id = .0.last_id
    )]
    WentBack(Halt),
    /// The batch is cancelled, so only [`crate::Term::publish_failure`] can end it. Nothing was written.
    #[error("the batch is cancelled, so its outcome must be a failure")]
    Cancelled,
    /// The keys cannot be changed in that way now. Nothing was written.
    #[error("{0}")]
    KeysUnchanged(String),
    /// The caller broke a rule of the interface. Nothing was written.
    #[error("the ledger refused: {0}")]
    Refused(String),
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Full => Self::Full,
            StoreError::Unavailable(why) => Self::Unavailable(why),
        }
    }
}
