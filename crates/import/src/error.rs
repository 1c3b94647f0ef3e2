//! Why an import fails. Each message has its cure.

use std::io;

use tutti_records::{BatchId, LastIds, QueueName};
use tutti_store::Fault;

/// The result of an import, or of a part of one.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why nothing was imported. The old data is as it was, and the new ledger has no label.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("{place} {flaw}")]
    Place { place: String, flaw: Flaw },
    #[error("{0} holds no ledger, archive, backup or high-water mark of an earlier tutti; check the path")]
    NothingOld(String),
    #[error(
        "{0} shows that an earlier tutti has kept a ledger, but no copy of that ledger was found. Give its archive, its data \
         folder or a backup as --from. To begin a new ledger all the same, move {0} aside"
    )]
    OnlyTraces(String),
    #[error(
        "{0} shows that this ledger was imported before, and has given out ids since. Check the archive's place. If that \
         ledger is lost, restore its backup, or give --last-id with the last id that any client was given"
    )]
    ImportedBefore(String),
    #[error(
        "the archive has a ledger already, but {0} has changes that its import lacks, so nothing was changed. If the new ledger \
         has saved nothing yet, stop every node, delete `chain` in the archive and in each coordinator's --data-dir, and `member` \
         in each member's, and import again. Otherwise move the old data aside"
    )]
    NotImported(String),
    #[error("{0} and {1} hold different ledgers; move the wrong one aside")]
    SeveralLedgers(String, String),
    #[error(
        "the latest copy, {latest}, lacks changes that {witness} shows. Give a later copy as --from, or run the earlier tutti \
         until its status finds nothing wrong. If those changes are lost for good, give {last_ids}, or higher ids"
    )]
    Behind { latest: String, witness: String, last_ids: LastIds },
    #[error(
        "{latest} is from a ledger that had an archive, which may hold later changes and pruned outcomes. Give that archive as \
         --archive or --from. If it is lost for good, give {last_ids}, or the later ids that clients got"
    )]
    NoArchive { latest: String, last_ids: LastIds },
    #[error(
        "{latest} may lack the ledger's last changes, and only the high-water marks of all {needed} coordinators can tell; {found} \
         were found. Give each coordinator's `high-water-mark` as --from, or give a backup that the earlier tutti took once its \
         coordinators had stopped"
    )]
    TooFewMarks { latest: String, found: usize, needed: usize },
    #[error(
        "no copy has batch {id} of `{queue}`. If its outcome was pruned, give a coordinator's old data folder as --from, for the \
         second copies there. Otherwise mend the ledger with the earlier tutti. To give pruned outcomes up, give --last-id"
    )]
    MissingId { queue: QueueName, id: BatchId },
    #[error(
        "batch {id} of `{queue}` waits, but {why}. Run the earlier tutti until that batch has its outcome, and stop it again. To give \
         up every waiting batch instead, give --last-id and --waiting lose"
    )]
    Waiting { queue: QueueName, id: BatchId, why: &'static str },
    #[error(
        "batch {id} of `{queue}` waits, and may have been cancelled after this copy was made. Give --waiting prove if no client \
         cancelled a waiting batch, and --waiting lose otherwise"
    )]
    MayBeCancelled { queue: QueueName, id: BatchId },
    #[error(
        "the old ledger has ids of `{queue}` up to {last}; give --last-id {queue}={last}, or the later id that it gave out"
    )]
    LastId { queue: QueueName, last: BatchId },
    #[error("{0}")]
    QueueNames(String),
    #[error(
        "the new ledger does not read back as the old one: {0} differs. Check the disks and the memory, and run this again"
    )]
    Differs(String),
    #[error(transparent)]
    Ledger(#[from] tutti_ledger::Error),
}

/// What is wrong with one file, folder or bucket. It reads on from that place's name.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Flaw {
    #[error("cannot be read: {0}. Mend that, and run this again")]
    Unreadable(String),
    #[error(
        "is damaged: {0}. If another copy has all that this one had, move this one aside. Otherwise mend the ledger with the \
         earlier tutti first"
    )]
    Damaged(String),
    #[error("is in use; stop every coordinator and ledger member of the earlier tutti first")]
    InUse,
    #[error(
        "holds a ledger that is halted, since {0}. Restore it with the earlier tutti first, as that program's status says"
    )]
    Halted(String),
    #[error("holds a ledger whose restore has not finished; finish it with the earlier tutti, or move this copy aside")]
    HalfRestored,
    #[error(
        "holds a ledger from before there were queues. With that tutti, let every batch finish, and run `tutti ledger backup --out \
         FILE`. Then move this copy aside, and give that file as --from"
    )]
    BeforeQueues,
    #[error(
        "is from a tutti that had no queues, and its batch {0} has no outcome. With that tutti, let the batch finish or cancel it, \
         and back up again"
    )]
    WaitsBeforeQueues(BatchId),
    #[error("has format {0}, which no earlier tutti wrote; check that it is a ledger's")]
    UnknownFormat(u32),
}

impl Flaw {
    pub(crate) fn damaged(what: impl Into<String>) -> Self {
        Self::Damaged(what.into())
    }
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::damaged("it is cut short"),
            _ => Self::Unreadable(error.to_string()),
        }
    }
}

impl From<Fault> for Flaw {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Damaged => Self::Damaged(fault.to_string()),
            Fault::Down(_) | Fault::Full => Self::Unreadable(fault.to_string()),
        }
    }
}

/// Names the place that has a flaw.
pub(crate) trait At<T> {
    fn at(self, place: &str) -> Result<T>;
}

impl<T, E: Into<Flaw>> At<T> for Result<T, E> {
    fn at(self, place: &str) -> Result<T> {
        self.map_err(|flaw| Error::Place { place: place.into(), flaw: flaw.into() })
    }
}
