//! The *blank changes* with which a term begins if its store and its archive are new to each other. Such a change holds
//! nothing, but no other history has it. So it sets this store and this archive apart from their copies.

use super::head::Head;
use super::writer::Writer;
use crate::archive::{PLACES_MAX, Shelf};
use crate::schema::{ARCHIVE_PLACES, encode};
use crate::store::{Transaction, only};
use crate::{Error, LastIds};

impl Writer {
    /// Makes the blank changes that are due, and records that the ledger's archive is at this term's `--archive`.
    pub(super) async fn take_ownership(&self, head: &mut Head, archive: &Shelf) -> Result<(), Error> {
        if head.archived.is_none() {
            return Ok(());
        }
        let take = async {
            let mut places = self.ledger.archive_places().await?;
            for _ in 0..self.blank_changes_due(head, archive, places.first()).await? {
                let nonce = format!("blank/{:016x}", (self.ledger.options.new_id)().random);
                self.advance(head, Transaction::default().delete(only(&nonce)), LastIds::default()).await?;
            }
            self.ledger.note_ownership(archive, &self.ledger.progress_keys().await?);
            if places.first() != Some(&archive.location) {
                places.retain(|place| *place != archive.location);
                places.insert(0, archive.location.clone());
                places.truncate(PLACES_MAX);
                self.ledger.commit(&self.fenced().put(ARCHIVE_PLACES, encode(&places))).await?;
            }
            Ok(())
        };
        match take.await {
            Err(Error::Full) => Ok(()), // A full store needs its leader all the same.
            taken => taken,
        }
    }

    async fn blank_changes_due(&self, head: &Head, archive: &Shelf, last_place: Option<&String>) -> Result<u64, Error> {
        let for_place = match last_place {
            // An old disk may be beginning a second archive. A client's first change there must not pass for the one change
            // that a replay of the real archive may take back.
            None => u64::from(head.revision.is_some() && head.archived.as_ref().is_some_and(|last| last.slot == 1)),
            // Two put the copy at the former place further behind than a leader's crash can leave an archive.
            Some(place) if *place != archive.location => 2,
            Some(_) => 0,
        };
        // Two ledgers that both did this would take the archive from each other for ever.
        let may_take_over = archive.is_dispensable && self.ledger.archive_rival().is_none();
        let for_replay = if may_take_over { self.ledger.progress_keys().await?.changes_until_owner()? } else { 0 };
        Ok(for_place.max(for_replay))
    }
}
