//! A backup is one file, the same for every engine, taken while the ledger runs.

mod before_queues;
mod bulk;
mod checked;
mod cover;
mod file;
mod last_ids;
mod replace;
mod restore;
mod take;
mod unconfirmed;

use std::io;
use std::path::PathBuf;

pub(crate) use bulk::{BulkWrites, restore_fence};
pub use restore::Restored;

use crate::queue::QUEUES_MAX;
use crate::{BatchId, Error, QueueName};

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BackupError {
    #[error(transparent)]
    Ledger(#[from] Error),
    #[error("cannot use the backup file")]
    File(#[from] io::Error),
    #[error("this file is not a whole backup of a ledger; use another")]
    NotABackup,
    #[error("the ledger has never been used, so there is nothing to back up")]
    Unused,
    #[error("another backup is being written to this file; wait for it, or give another --out")]
    Busy,
    #[error(
        "the file is left as it was, since it holds {0}, and this backup does not. If the ledger has gone back, restore \
         that file. Otherwise move it aside, or give another --out"
    )]
    FileHoldsMore(String),
    #[error(
        "the file is left as it was, since the archive lacks the ledger's last change, batch {id} of `{queue}`, whose id may yet \
         go to another batch. Mend the archive if it fails, let a coordinator lead, and back up again. This backup is kept as {}; \
         restore it only if a client got that id for that batch",
        aside.display()
    )]
    Unconfirmed { queue: QueueName, id: BatchId, aside: PathBuf },
    #[error(
        "this ledger holds {0}, which the restore would lose; back it up, and restore that file. To go on from this \
         file all the same, restore it to a new ledger"
    )]
    LedgerHoldsMore(String),
    #[error(
        "this backup is from an earlier tutti, which had no queues, and its batch {id} has no outcome. With that tutti, let \
         the batch finish or cancel it, and back up again (see docs/upgrading.md)"
    )]
    WaitsInOlderFormat { id: BatchId },
    #[error("this ledger is in use; restore to a new one, before any coordinator starts on it")]
    InUse,
    #[error("this ledger was being joined with its archive, and that has not finished; restore with --archive")]
    HalfJoined,
    #[error(
        "this ledger holds batches of `{queue}` up to {held}, which the restore would lose; back it up, and restore that file"
    )]
    OlderBackup { queue: QueueName, held: BatchId },
    #[error("a coordinator has seen id {seen} of `{queue}` given out; give --last-id {queue}={seen}, or a higher id")]
    IdSeen { queue: QueueName, seen: BatchId },
    #[error("{given} cannot be the last id that `{queue}` gave out: the backup goes up to {saved}")]
    LastId { queue: QueueName, given: BatchId, saved: BatchId },
    #[error(
        "the backup holds the queue `{queue}` too; give --last-id {queue}={saved}, or the later id that it gave out"
    )]
    NoLastId { queue: QueueName, saved: BatchId },
    #[error("{0}")]
    QueueName(String),
    #[error("a ledger holds at most {QUEUES_MAX} queues; give --last-id for fewer")]
    TooManyQueues,
}
