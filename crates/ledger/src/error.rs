//! What can go wrong, and what the caller may conclude from each case.

use tutti_records::Seed;
use tutti_store::Fault;

/// The result of a call to the ledger.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. Only after [`Error::InDoubt`] may a failed request have been saved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The archive or most mirrors cannot be used at the moment.
    #[error("{0}")]
    Unavailable(String),
    /// Something shows that confirmed entries are lost.
    #[error("{0}")]
    Halted(String),
    /// The term ended before the request was written.
    #[error("this coordinator no longer leads")]
    Deposed,
    /// The term ended while the request was being written.
    #[error("the leader changed while the request was being saved, so the request may or may not be saved")]
    InDoubt,
    /// The archive or most mirrors have no room for a body.
    #[error("the ledger's disks have no room for the batch")]
    Full,
    /// The batch whose body was asked for does not wait, or no longer does.
    #[error("the batch is not waiting")]
    NotWaiting,
    /// The bytes of an upload changed in memory.
    #[error("the batch was damaged in the leader's memory, and was not saved")]
    WrongDigest,
    /// No copy that answered has the whole body.
    #[error("no copy of the batch's body can be read")]
    BodyLost {
        /// The batch's seed, if its seal can be read.
        seed: Option<Seed>,
        /// Whether every copy answered.
        is_certain: bool,
    },
    /// A command was not carried out. The text says what to do.
    #[error("{0}")]
    Refused(String),
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        Error::Unavailable(fault.to_string())
    }
}

impl Error {
    /// The same error, with the name of the copy that caused it.
    pub(crate) fn of(self, copy: &str) -> Self {
        match self {
            Error::Unavailable(why) => Error::Unavailable(format!("{copy} cannot be used: {why}")),
            other => other,
        }
    }
}
