//! The version of all that the ledger stores, backups included. CONTRIBUTING.md says how to change it.
//!
//! A release writes only what the release before it can read, so the two can share a ledger, and an upgrade can be
//! taken back. A new format therefore takes two releases: the first learns to read it, and the second writes it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::schema::{BINDING, Binding, FORMAT, OLD_PROGRESS, decode, encode};
use crate::store::{Key, Transaction, only};
use crate::{Error, Ledger};

/// The oldest format that this release reads. Format 1 was release 0.1's, and 2 was never released. Neither has queues.
pub const FORMAT_READ_MIN: u32 = 3;
/// The format that this release writes.
pub const FORMAT_WRITTEN: u32 = 3;
/// The newest format that this release reads.
pub const FORMAT_READ_MAX: u32 = 4;
/// Format 3, but with bodies as files on the members, or with an archive. It shuts out releases that would take those bodies
/// for lost, or bypass that archive. No backup has it: a backup holds its bodies, and so is the way back to such a release.
const FORMAT_WITH_OUTSIDE_FILES: u32 = 4;

/// The format of a backup of a ledger that has this one.
pub(crate) fn of_backup(format: u32) -> u32 {
    if format == FORMAT_WITH_OUTSIDE_FILES { 3 } else { format }
}

pub(crate) fn check(found: u32) -> Result<(), Error> {
    match found {
        ..FORMAT_READ_MIN => Err(Error::OlderFormat),
        FORMAT_READ_MIN..=FORMAT_READ_MAX => Ok(()),
        _ => Err(Error::NewerFormat { found }),
    }
}

/// The keys that tell a ledger's format.
pub(crate) fn keys() -> Range<Key> {
    OLD_PROGRESS.into()..only(FORMAT).end
}

/// Checks a ledger's format, given at least its entries in [`keys`]. A new ledger has none.
pub(crate) fn check_entries(entries: &BTreeMap<Key, Bytes>) -> Result<(), Error> {
    // Format 1 does not say which it is.
    if entries.contains_key(OLD_PROGRESS) {
        return Err(Error::OlderFormat);
    }
    entries.get(FORMAT).map_or(Ok(()), |checksummed| check(decode(FORMAT, checksummed)?))
}

impl Ledger {
    /// Checks that this release can read the ledger. It writes nothing.
    pub(crate) async fn check_format(&self) -> Result<(), Error> {
        check_entries(&self.read_all(keys()).await?.into_iter().collect())
    }

    /// Records that the ledger may from now on hold this release's format, which shuts out releases that cannot read it.
    pub(crate) async fn raise_format(&self, binding: Binding) -> Result<(), Error> {
        let has_outside_files = self.has_holders() || self.archive.is_some();
        let written = FORMAT_WRITTEN.max(if has_outside_files { FORMAT_WITH_OUTSIDE_FILES } else { 0 });
        let stored = self.get(FORMAT).await?;
        let format = stored.as_ref().map(|bytes| decode::<u32>(FORMAT, bytes)).transpose()?;
        if format >= Some(written) {
            return Ok(());
        }
        let unchanged = Transaction::default().check(FORMAT, stored).check(BINDING, Some(encode(&binding)));
        self.commit(&unchanged.put(FORMAT, encode(&written))).await?;
        // The write fails if another coordinator's came first, and that one may be of an older release.
        let is_raised = self.record::<u32>(FORMAT).await? >= Some(written);
        is_raised.then_some(()).ok_or_else(|| Error::Unavailable("it changed while its format was being raised".into()))
    }
}
