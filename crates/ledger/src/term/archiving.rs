//! A term's writes to the archive's log: each change as it is made, and a whole state if the archive has missed some.
//!
//! If the archive fails, the term ends. With `--serve-without-archive` it records that the archive is behind instead, and only
//! then acknowledges without it.
//!
//! ```text
//!            a write fails: put `archive-behind`
//!   Level  ─────────────────────────────────────▶  Behind
//!          ◀─────────────────────────────────────
//!            a state is appended: delete it
//! ```

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tutti_protocol::LedgerId;

use super::export::{LogEnd, Prepared};
use super::head::Head;
use super::writer::Writer;
use crate::Error;
use crate::archive::{BehindRecord, Content, Coverage, Entry, Fault, Freshness, Shelf, Sight, Tail, Verdict, within};
use crate::high_water::Mark;
use crate::schema::{ARCHIVE_BEHIND, ARCHIVE_SLOT, REVISION, encode};
use crate::store::{Transaction, only};

/// The archive's last entry, while that is of the head's revision.
#[derive(Clone)]
pub struct Level {
    pub slot: u64,
    ledger: LedgerId,
    mark: Mark,
}

/// The entry for a change that is about to be committed.
pub struct NextEntry {
    before: Level,
    after: Level,
    object: Bytes,
}

impl Level {
    pub(super) fn at(slot: u64, entry: &Entry) -> Self {
        Self { slot, ledger: entry.ledger, mark: entry.mark.clone() }
    }
}

impl super::Term {
    /// Succeeds if a client may be told what this term knew when the call began.
    pub async fn confirm(&self) -> Result<(), Error> {
        self.writer.confirm_with_archive().await
    }
}

impl Writer {
    /// The entry for the change that leads to `mark`, unless there is no archive or it is behind. Its slot is added to
    /// the change.
    pub(super) fn next_entry(
        &self,
        head: &Head,
        change: &mut Transaction,
        mark: &Mark,
    ) -> Result<Option<NextEntry>, Error> {
        let Some(before) = head.archived.clone() else { return Ok(None) };
        let content = Content::of_change(head.revision.unwrap_or_default(), change)
            .map_err(|_| self.distrust_memory("a change does not match its checksum"))?;
        let mark = Mark { last_ids: before.mark.last_ids.clone().raised_to(&mark.last_ids), ..mark.clone() };
        let (slot, entry) = (before.slot + 1, Entry { ledger: before.ledger, epoch: self.epoch, mark, content });
        change.puts.push((ARCHIVE_SLOT.into(), encode(&slot)));
        Ok(Some(NextEntry { before, after: Level::at(slot, &entry), object: entry.checksummed(slot) }))
    }

    /// Whether the log still ends where `next` follows on. It is [`Fault::Overtaken`] if the log has gone on. Ask while the change is being committed.
    pub(super) async fn is_next(&self, next: Option<&NextEntry>) -> Result<bool, Fault> {
        let (Some(archive), Some(next)) = (&self.shelf, next) else { return Ok(true) };
        let Level { slot, ledger, mark } = &next.before;
        match archive.archive.probe().await? {
            Some(Tail { slot: last, entry: Ok(entry), .. }) if entry.ledger == *ledger && last >= *slot => {
                (last == *slot && entry.mark == *mark).then_some(true).ok_or(Fault::Overtaken)
            }
            _ => Ok(false),
        }
    }

    /// Archives a change that the store has committed. After an error the term is over, and nobody may be told.
    pub(super) async fn archive_change(
        &self,
        head: &mut Head,
        next: Option<NextEntry>,
        is_next: Result<bool, Fault>,
    ) -> Result<(), Error> {
        let (Some(archive), Some(NextEntry { after, object, .. })) = (&self.shelf, next) else {
            return Ok(());
        };
        let appended = match is_next {
            Ok(true) => archive.append(after.slot, object).await,
            Ok(false) => return self.level_archive(head, None).await, // It has gone back, is damaged, or is another.
            Err(fault) => Err(fault),
        };
        match appended {
            Ok(()) => (head.archived, archive.watch.known().write_fault) = (Some(after), None),
            Err(Fault::Damaged(_)) => {
                archive.watch.known().is_broken = true;
                self.level_archive(head, None).await?;
            }
            Err(fault) => self.go_on_without_archive(head, archive, fault).await?,
        }
        self.archive_has_moved.notify_one();
        Ok(())
    }

    /// Gives the archive all that the store has, or else goes on without the archive. After an error the term is over.
    pub(super) async fn level_archive(&self, head: &mut Head, prepared: Option<Prepared>) -> Result<(), Error> {
        let Some(archive) = &self.shelf else { return Ok(()) };
        match self.try_to_level(head, archive, prepared).await.map_err(|error| self.end(error))? {
            Ok(level) => {
                self.ledger.note_archive_is_level(archive);
                self.catch_ups.fetch_add(1, Relaxed);
                head.archived = Some(level);
                self.is_archiving.store(true, Relaxed);
                Ok(())
            }
            Err(fault) => self.go_on_without_archive(head, archive, fault).await,
        }
    }

    /// The outer error is the store's, and the inner one the archive's.
    async fn try_to_level(
        &self,
        head: &Head,
        archive: &Shelf,
        prepared: Option<Prepared>,
    ) -> Result<Result<Level, Fault>, Error> {
        let (verdict, keys) = self.ledger.compare(&archive.archive, Freshness::Now).await?;
        // If the store was behind, the comparison has imported the archive, and that has taken the seat.
        self.confirm_seat().await?;
        let is_broken = archive.watch.known().is_broken;
        let verdict = match verdict {
            Verdict::Unusable(_) => verdict,
            // Only a leader that can go on without the archive has not made this test before its bid.
            _ => within(archive.patience(), Self::open(archive, &verdict))
                .await
                .map_or_else(Verdict::Unusable, |()| verdict),
        };
        let level = match verdict {
            Verdict::Unusable(fault) => Err(fault),
            Verdict::Level { slot, entry } if !is_broken => Ok(Level::at(slot, &entry)),
            Verdict::Level { .. } => self.export(archive, LogEnd::of(&verdict), &keys, prepared).await?,
            Verdict::ArchiveBehind { .. } => match self.export(archive, LogEnd::of(&verdict), &keys, prepared).await {
                // The archive's copy of the record may be out of date, and every other term would meet the same damage.
                Err(Error::Damaged(what)) if self.ledger.may_go_without_archive() => Err(Fault::CannotCatchUp(what)),
                exported => exported?,
            },
        };
        match &level {
            Ok(level) if keys.has(ARCHIVE_BEHIND) || keys.record(ARCHIVE_SLOT)? != Some(level.slot) => {
                let unchanged = self.fenced().check(REVISION, head.revision.as_ref().map(encode));
                let unchanged = unchanged.check(ARCHIVE_BEHIND, keys.get(ARCHIVE_BEHIND).cloned());
                self.ledger
                    .commit(&unchanged.delete(only(ARCHIVE_BEHIND)).put(ARCHIVE_SLOT, encode(&level.slot)))
                    .await?;
            }
            _ => {}
        }
        Ok(level)
    }

    /// Makes the archive if it is new, and tests its conditional writes. No entry is written or relied on before that.
    pub(super) async fn open(archive: &Shelf, verdict: &Verdict) -> Result<(), Fault> {
        if matches!(verdict, Verdict::ArchiveBehind { tail: None }) {
            archive.make().await?;
        }
        archive.test_conditional_writes().await
    }

    /// Ends the term, unless it may acknowledge changes without the archive, and can record that.
    pub(super) async fn go_on_without_archive(
        &self,
        head: &mut Head,
        archive: &Shelf,
        fault: Fault,
    ) -> Result<(), Error> {
        head.archived = None;
        self.is_archiving.store(false, Relaxed);
        // Whatever another has written there, the store may lack it. So it gives no answer until it has been compared.
        if fault == Fault::Overtaken {
            self.ledger.doubt_store(archive);
            return Err(self.end(archive.error(fault)));
        }
        archive.note_write_fault(&fault);
        if !self.ledger.may_go_without_archive() {
            return Err(self.end(archive.error(fault)));
        }
        self.record_archive_behind().await?;
        *self.ledger.last_sight() = Sight { coverage: Coverage::Partial, is_recorded_as_behind: true };
        Ok(())
    }

    /// Records that changes are acknowledged which the archive may lack.
    pub(super) async fn record_archive_behind(&self) -> Result<(), Error> {
        self.write_behind_record().await.map_err(|error| self.end(error))
    }

    pub(super) async fn write_behind_record(&self) -> Result<(), Error> {
        // A store that has gone back may still have this term's seat. With this record, standbys would answer from it.
        let seen = self.ledger.high_water.mark();
        let stored = self.ledger.progress_keys().await?.mark()?;
        if stored.restore == seen.restore && stored.revision.number < seen.revision.number {
            return Err(Error::Deposed);
        }
        let (number, voucher) = (self.times_behind.fetch_add(1, Relaxed), self.ledger.voucher().await?);
        let record = encode(&BehindRecord { epoch: self.epoch, number, voucher });
        self.ledger.commit(&self.fenced().put(ARCHIVE_BEHIND, record)).await?.then_some(()).ok_or(Error::Deposed)
    }

    /// Ends a term that goes without its archive, once it may no longer do so.
    pub(super) fn check_may_go_on(&self, head: &Head) -> Result<(), Error> {
        if self.shelf.is_none() || head.archived.is_some() || self.ledger.may_go_without_archive() {
            return Ok(());
        }
        Err(self.end(Error::Archive("only the archive can show that the ledger has not gone back".into())))
    }

    /// Call it before a client gets an answer from the head, with no write. This process may have been resumed from a
    /// snapshot together with its store, and only the archive can tell. Or it may have been deposed.
    pub(super) async fn confirm_with_archive(&self) -> Result<(), Error> {
        if self.shelf.is_some() {
            self.ledger.confirm().await?;
        }
        self.confirm_seat().await.map_err(|error| if error == Error::Deposed { self.end(error) } else { error })
    }

    pub(super) async fn confirm_seat(&self) -> Result<(), Error> {
        let is_held = self.ledger.get(crate::schema::SEAT).await?.as_ref() == Some(&self.seat);
        is_held.then_some(()).ok_or(Error::Deposed)
    }
}
