//! Where the ledger's archive has been. The copy that a move leaves behind looks just like an archive that has gone back,
//! which a leader fills again. Only its place tells the two apart.

use super::{Archive, Fault};
use crate::schema::{ARCHIVE_PLACES, encode};
use crate::store::Transaction;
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
    /// It does nothing unless this process's archive is such a copy.
    pub async fn return_to_former_archive(&self) -> Result<(), Error> {
        let (location, mut places) = (&self.archive()?.location, self.archive_places().await?);
        if let Some(index @ 1..) = places.iter().position(|place| place == location) {
            places[..=index].rotate_right(1);
            self.commit(&Transaction::default().put(ARCHIVE_PLACES, encode(&places))).await?;
        }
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
