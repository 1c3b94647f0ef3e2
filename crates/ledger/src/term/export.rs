//! Giving an archive that has missed changes the store's whole state.

use super::archiving::Level;
use super::writer::Writer;
use crate::archive::{Entry, FIRST_SLOT_PENDING, Fault, Shelf, Tail};
use crate::rollback::ProgressKeys;
use crate::schema::{self, ARCHIVE_SLOT, REVISION, encode};
use crate::store::{StoreError, Transaction};
use crate::{BatchId, Error};

impl Writer {
    /// A backup does not say which pruned outcomes the archive has, so a restored store takes them all for gone. The
    /// archive's last state from before the restore knows better, unless the store was pruned further without it.
    pub(super) async fn learn_what_is_gone(
        &self,
        archive: &Shelf,
        tail: &Tail,
        keys: &ProgressKeys,
    ) -> Result<Result<(), Fault>, Error> {
        let restore = keys.mark()?.restore;
        if !tail.entry.as_ref().is_ok_and(|entry| entry.mark.restore != restore) {
            return Ok(Ok(()));
        }
        let archived = match archive.state_at(tail.slot).await {
            Ok(state) => state.as_ledger(),
            Err(Fault::Damaged(_)) => return Ok(Ok(())),
            Err(fault) => return Ok(Err(fault)),
        };
        let queues = self.uploads().queues();
        for queue in queues {
            if self.ledger.last_pruned(&queue).await? <= archived.record(&schema::pruned(&queue)).await?.unwrap_or(0)
                && let Some(gone) = archived.record::<BatchId>(&schema::gone(&queue)).await?
                && gone < self.ledger.last_gone(&queue).await?
            {
                self.ledger.commit(&self.fenced_at(keys).put(schema::gone(&queue), encode(&gone))).await?;
            }
        }
        Ok(Ok(()))
    }

    /// Notes a state's slot in the store before the state takes it, as a change does. The store can then vouch for the
    /// entry, however soon that is damaged.
    async fn note_slot(&self, slot: u64, keys: &ProgressKeys) -> Result<(), Error> {
        let noted = if slot == 1 { FIRST_SLOT_PENDING } else { slot };
        if keys.record(ARCHIVE_SLOT)? >= Some(noted) {
            return Ok(());
        }
        let unchanged = self.fenced_at(keys).check(ARCHIVE_SLOT, keys.get(ARCHIVE_SLOT).cloned());
        match self.ledger.commit(&unchanged.put(ARCHIVE_SLOT, encode(&noted))).await {
            Ok(_) | Err(StoreError::Full) => Ok(()), // A full store needs its archive all the same.
            Err(error) => Err(error.into()),
        }
    }

    /// A transaction that only this term can commit, and only before the change that follows `keys`.
    fn fenced_at(&self, keys: &ProgressKeys) -> Transaction {
        self.fenced().check(REVISION, keys.get(REVISION).cloned())
    }

    /// Appends the whole state of the store, which has `keys`, after the slot `last`.
    pub(super) async fn export(
        &self,
        archive: &Shelf,
        last: u64,
        keys: &ProgressKeys,
    ) -> Result<Result<Level, Fault>, Error> {
        if last == 0
            && let Err(fault) = archive.make().await
        {
            return Ok(Err(fault));
        }
        if let Err(fault) = self.export_bodies(archive).await? {
            return Ok(Err(fault));
        }
        let (ledger, _) = self.ledger.id_and_restore().await?;
        let state = self.ledger.read_state().await?;
        let (slot, mark) = (last + 1, keys.mark()?);
        self.note_slot(slot, keys).await?;
        self.confirm_seat().await?; // So no other term has written since the comparison.
        let append = async {
            let content = archive.put_state(slot, &state).await?;
            let entry = Entry { ledger, epoch: self.epoch, mark, content };
            archive.append(slot, entry.checksummed(slot)).await?;
            archive.watch.known().is_broken = false;
            Ok(Level::at(slot, &entry))
        };
        Ok(append.await)
    }
}
