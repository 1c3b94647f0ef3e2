//! What can go wrong in a ceremony, and what to do about it.

use crate::{Header, Invalid};

/// Why a step could not be done.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Error {
    #[error("{place} is damaged or false: {reason}")]
    Invalid { place: String, reason: Invalid },
    #[error("the audit failed: {0}")]
    Audit(Invalid),
    #[error("{0} is missing; check the location, and that the upload or copy has finished")]
    Missing(String),
    #[error("cannot use {place}: {source}; run the same command again to carry on")]
    Store { place: String, source: Box<dyn std::error::Error + Send + Sync> },
    #[error("{0} already holds a ceremony; choose another place")]
    Occupied(String),
    #[error("another contribution to {0} came first; contribute again, on top of it")]
    Overtaken(String),
    #[error(
        "{0} holds a contribution that was computed by a run that did not finish. If you made it yourself, give --resume. \
         Otherwise delete that folder: whoever made it knows its secrets"
    )]
    Unfinished(String),
    #[error("nobody has contributed to {0} yet, so its secrets are known; run `tutti ceremony contribute`")]
    Blank(String),
    #[error(
        "a circuit of {slices} slices of 2^{rows_log2} rows is larger than the ceremony, which serves {header}; \
         choose a shape that fits"
    )]
    TooLarge { slices: u32, rows_log2: u32, header: Header },
    #[error("the ceremony has as many contributions as it can hold")]
    Full,
    #[error(transparent)]
    Keys(#[from] tutti_keys::Error),
    #[error(transparent)]
    Circuit(#[from] tutti_circuit::Unavailable),
}

impl Invalid {
    /// This, as the reason why `place` is no good.
    pub(crate) fn at(self, place: impl ToString) -> Error {
        Error::Invalid { place: place.to_string(), reason: self }
    }
}
