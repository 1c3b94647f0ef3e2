//! Giving an archive that has missed changes the store's whole state.

use std::sync::atomic::Ordering::Relaxed;

use super::archived_bodies::Exported;
use super::archiving::Level;
use super::writer::Writer;
use crate::archive::{
    CLAIM_POLL_PERIOD, Entry, FIRST_SLOT_PENDING, Fault, History, Shelf, Unreadable, Verdict, within,
};
use crate::rollback::ProgressKeys;
use crate::schema::{ARCHIVE_SLOT, REVISION, encode};
use crate::store::{StoreError, Transaction};
use crate::{Error, LastIds};

/// The last slot of the archive's log, and its entry if that is sound.
#[derive(PartialEq)]
pub struct LogEnd(u64, Option<Entry>);

/// All that an export needs to read from the archive, read while changes went on. It serves while the log has not moved.
pub struct Prepared {
    end: LogEnd,
    history: History,
    bodies: Exported,
}

impl LogEnd {
    pub fn of(verdict: &Verdict) -> Self {
        match verdict {
            Verdict::Level { slot, entry } => Self(*slot, Some(entry.clone())),
            Verdict::ArchiveBehind { tail: Some(tail) } => Self(tail.slot, tail.entry.clone().ok()),
            Verdict::ArchiveBehind { tail: None } | Verdict::Unusable(_) => Self(0, None),
        }
    }

    async fn history(&self, archive: &Shelf) -> Result<History, Fault> {
        // A new state is also what mends a log with an unreadable entry.
        if self.0 == 0 { Ok(History::default()) } else { archive.history(self.0, Unreadable::PassOver).await }
    }
}

impl Writer {
    /// Keeps a ledger that was restored elsewhere from giving its state to this ledger's archive, and a standby with an
    /// old copy of that archive from leading.
    pub(super) async fn keep_refusing_claims(&self, archive: Shelf) -> Result<(), Error> {
        loop {
            tokio::time::sleep(CLAIM_POLL_PERIOD).await;
            if !self.ledger.is_embedded
                && let Err(error) = self.ledger.answer_about_lag(&archive.archive, self.fenced()).await
            {
                tracing::debug!(%error, "cannot answer a standby's question about the archive");
            }
            let own_restore = async {
                let (_, restore) = self.ledger.id_and_restore().await.ok()?;
                (self.is_archiving.load(Relaxed) && self.confirm_seat().await.is_ok()).then_some(restore.epoch)
            };
            if let Err(fault) = archive.refuse_claim(own_restore).await {
                tracing::debug!("cannot look for a claim: {}", archive.describe(&fault));
            }
        }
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

    /// Does the part of an export that need not hold up changes. The outer error is the store's.
    pub(super) async fn prepare_export(&self, archive: &Shelf, end: LogEnd) -> Result<Result<Prepared, Fault>, Error> {
        Ok(match end.history(archive).await {
            Ok(history) => self.export_bodies(archive).await?.map(|bodies| Prepared { end, history, bodies }),
            Err(fault) => Err(fault),
        })
    }

    /// Reads the log while every change waits. A term that may go on without the archive soon does so, and prepares its next
    /// try. But a restored ledger must first take in what the archive has.
    async fn history_in_a_hurry(&self, archive: &Shelf, end: &LogEnd, keys: &ProgressKeys) -> Result<History, Fault> {
        let is_one_history = |last: &Entry| keys.mark().is_ok_and(|mark| mark.restore == last.mark.restore);
        match self.ledger.may_go_without_archive() && end.1.as_ref().is_some_and(is_one_history) {
            true => within(2 * archive.patience(), end.history(archive)).await,
            false => end.history(archive).await,
        }
    }

    /// Appends the whole state of the store, which has `keys`, at the `end` of the log.
    pub(super) async fn export(
        &self,
        archive: &Shelf,
        end: LogEnd,
        keys: &ProgressKeys,
        prepared: Option<Prepared>,
    ) -> Result<Result<Level, Fault>, Error> {
        let last = end.0;
        if last == 0
            && let Err(fault) = archive.make().await
        {
            return Ok(Err(fault));
        }
        let (history, bodies) = match prepared.filter(|prepared| prepared.end == end) {
            Some(Prepared { history, bodies, .. }) => (history, Some(bodies)),
            None => match self.history_in_a_hurry(archive, &end, keys).await {
                Ok(history) => (history, None),
                Err(fault) => return Ok(Err(fault)),
            },
        };
        let state = match self.ledger.state_to_export(archive, keys, last, history).await? {
            Ok(state) => state,
            Err(fault) => return Ok(Err(fault)),
        };
        if let Err(fault) = self.export_bodies_since(archive, bodies).await? {
            return Ok(Err(fault));
        }
        let (ledger, _) = self.ledger.id_and_restore().await?;
        let (slot, mut mark) = (last + 1, keys.mark()?);
        // The state may have a standing that is damaged in the store.
        mark.last_ids = mark.last_ids.raised_to(&LastIds::of_standings(&state.as_ledger().standings().await?));
        self.note_slot(slot, keys).await?;
        self.confirm_seat().await?; // So no other term has written since the comparison.
        let append = async {
            let content = archive.put_state(slot, &state).await?;
            let entry = Entry { ledger, epoch: self.epoch, mark, content };
            archive.append(slot, entry.checksummed(slot)).await?;
            archive.watch.known().is_broken = false;
            archive.watch.survey_wanted.notify_one();
            Ok(Level::at(slot, &entry))
        };
        Ok(append.await)
    }
}
