//! Where the ledger's archive has been. The copy that a move leaves behind looks just like an archive that has gone back,
//! which a leader fills again. Only its place tells the two apart.

use super::{Archive, Fault};
use crate::schema::ARCHIVE_PLACES;
use crate::store::{Transaction, only};
use crate::{Error, Ledger};

/// How many places are remembered.
pub const PLACES_MAX: usize = 16;

impl Ledger {
    /// Each `--archive` that a leader has had, the latest first.
    pub async fn archive_places(&self) -> Result<Vec<String>, Error> {
        match self.record(ARCHIVE_PLACES).await {
            // The next leader writes the list again. No change depends on it.
            Ok(None) | Err(Error::Damaged(_)) => Ok(Vec::new()),
            Ok(Some(places)) => Ok(places),
            Err(error) => Err(error),
        }
    }

    /// Gives up the place to which the archive was moved, so that the next leader fills the copy that was left behind.
    pub async fn forget_archive_places(&self) -> Result<(), Error> {
        self.commit(&Transaction::default().delete(only(ARCHIVE_PLACES))).await?;
        Ok(())
    }

    /// Fails if the ledger has moved on from this archive, which lacks several entries.
    pub(super) async fn refuse_former_place(&self, archive: &Archive) -> Result<(), Error> {
        match self.archive_places().await?.split_first() {
            Some((latest, former)) if former.contains(&archive.location) => {
                let error = archive.error(Fault::Moved(latest.clone()));
                if archive.watch.known().moved_to.replace(latest.clone()).is_none() {
                    tracing::error!("{error}");
                }
                Err(error)
            }
            _ => Ok(()),
        }
    }
}
