//! The version of all that the ledger stores, backups included. CONTRIBUTING.md says how to change it.
//!
//! A release writes only what the release before it can read, so the two can share a ledger, and an upgrade can be
//! taken back. A new format therefore takes two releases: the first learns to read it, and the second writes it.

use crate::schema::{BINDING, Binding, FORMAT, decode, encode};
use crate::store::Transaction;
use crate::{Digest, Error, Ledger};

/// The format that this release writes. Release 0.1 wrote format 1.
pub const FORMAT_WRITTEN: u32 = 2;
/// The newest format that this release reads. It reads every older one too.
pub const FORMAT_READ_MAX: u32 = 2;

/// Checks the value under `progress/format`, which format 1 lacks.
pub(crate) fn check(stored: Option<u32>) -> Result<(), Error> {
    match stored {
        Some(found) if found > FORMAT_READ_MAX => Err(Error::NewerFormat { found }),
        _ => Ok(()),
    }
}

impl Ledger {
    /// Records that the ledger may from now on hold this release's format, which shuts out releases that cannot read it.
    pub(crate) async fn raise_format(&self, key: Digest) -> Result<(), Error> {
        let stored = self.get(FORMAT).await?;
        let format = stored.as_ref().map(|bytes| decode::<u32>(FORMAT, bytes)).transpose()?;
        if format >= Some(FORMAT_WRITTEN) {
            return Ok(());
        }
        let binding = self.get(BINDING).await?;
        if [Binding::V1 { key }, Binding::V2 { key }].iter().any(|ours| binding == Some(encode(ours))) {
            let unchanged = Transaction::default().check(FORMAT, stored).check(BINDING, binding);
            let raise = unchanged.put(FORMAT, encode(&FORMAT_WRITTEN)).put(BINDING, encode(&Binding::V2 { key }));
            self.commit(&raise).await?;
        }
        // The write fails if another coordinator's came first, and that one may be of an older release.
        let is_raised = self.record::<u32>(FORMAT).await? >= Some(FORMAT_WRITTEN);
        is_raised.then_some(()).ok_or_else(|| Error::Unavailable("it changed while its format was being raised".into()))
    }
}
