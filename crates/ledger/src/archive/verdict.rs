//! Which of the store and the archive is behind, given what was read of each.
//!
//! | The store, against the archive's last entry | Verdict | Cure |
//! |---|---|---|
//! | at the same revision | `Level` | |
//! | has passed that revision | `ArchiveBehind` | the leader writes a state |
//! | has not reached it, is empty, or was restored without it | `StoreBehind` | any coordinator imports |
//! | has one other change, of which nobody was told | `StoreBehind` | the same |
//! | has other changes, which it acknowledged without the archive | | it is halted |

use std::sync::Arc;

use super::{Archive, Entry, FIRST_SLOT_PENDING, Fault, Tail, within};
use crate::high_water::Mark;
use crate::rollback::ProgressKeys;
use crate::schema::{ARCHIVE_BEHIND, ARCHIVE_SLOT, BINDING, Binding, IMPORTING, RESTORED_FROM};
use crate::{Error, Ledger};

/// What the store has for its slot if it is from a backup of a ledger that had an archive.
pub const SLOT_UNKNOWN: u64 = 1;

pub enum Verdict {
    Level {
        slot: u64,
        entry: Entry,
    },
    /// `tail` is `None` if the archive is new.
    ArchiveBehind {
        tail: Option<Tail>,
    },
    Unusable(Fault),
}

/// A verdict, or that there is none until the store has been brought forward to this end of the log.
pub(super) enum Finding {
    Verdict(Verdict),
    StoreBehind { tail: Tail },
}

impl ProgressKeys {
    /// Whether the store's last restore went on from a ledger that was as old as `archived`, and after all its ids.
    pub fn was_restored_past(&self, archived: &Mark) -> Result<bool, Error> {
        Ok(self.record(RESTORED_FROM)? >= Some((archived.restore.epoch, archived.revision.number))
            && archived.last_ids.first_beyond(&self.mark()?.restore.last_ids).is_none())
    }
}

impl Ledger {
    /// Whether the store is known to have the change in `slot`, whose entry has this fault. Each entry's slot is noted in
    /// the store first.
    fn can_vouch_for(&self, slot: u64, fault: &Fault, keys: &ProgressKeys) -> Result<bool, Error> {
        let since = keys.record::<u64>(ARCHIVE_SLOT)?.and_then(|own| own.max(1).checked_sub(slot));
        let (store, seen) = (keys.mark()?, self.high_water.mark());
        Ok(since.is_some_and(|since| match fault {
            Fault::Damaged(_) => true,
            // The entry may be sound, and another's. But the mark passes no change until the archive has that change.
            Fault::Failing(_) => {
                let was_seen = seen.revision.number.saturating_add(since) >= store.revision.number;
                was_seen && seen.revision.number > 0 && seen.restore == store.restore && !keys.has(ARCHIVE_BEHIND)
            }
            _ => false,
        }))
    }

    /// Whether `tail` is only an earlier entry under a wrong name, and the store has all that the true log has. A state after
    /// the false slot then mends the log, and deletes nothing. No write before that slot can succeed meanwhile.
    async fn has_all_before_misnamed(
        &self,
        archive: &Arc<Archive>,
        keys: &ProgressKeys,
        tail: &Tail,
    ) -> Result<bool, Error> {
        let shelf = archive.shelf_in(tail.top.clone());
        let Ok(Some(end)) = within(archive.patience(), shelf.tail_before_misnamed(tail.slot)).await else {
            return Ok(false);
        };
        let finding = Box::pin(self.find_verdict(archive, keys, Some(end))).await?;
        Ok(matches!(finding, Finding::Verdict(Verdict::Level { .. } | Verdict::ArchiveBehind { .. })))
    }

    fn has_first_key(&self) -> bool {
        self.first_key.lock().expect("no holder of the lock panics").is_some()
    }

    pub(super) async fn find_verdict(
        &self,
        archive: &Arc<Archive>,
        keys: &ProgressKeys,
        tail: Option<Tail>,
    ) -> Result<Finding, Error> {
        keys.check_readable()?;
        if keys.is_being_restored() {
            return Err(Error::Restoring);
        }
        let unusable = |fault| Ok(Finding::Verdict(Verdict::Unusable(fault)));
        let archive_behind = |tail| Ok(Finding::Verdict(Verdict::ArchiveBehind { tail }));
        let (store, store_slot) = (keys.mark()?, keys.record::<u64>(ARCHIVE_SLOT)?);
        let tail = match tail {
            None if store_slot > Some(FIRST_SLOT_PENDING) || keys.has(IMPORTING) => return unusable(Fault::Empty),
            None => return archive_behind(None),
            Some(tail) => tail,
        };
        let (slot, entry) = match &tail.entry {
            Ok(_) if keys.has(IMPORTING) => return Ok(Finding::StoreBehind { tail }),
            Ok(entry) => (tail.slot, entry.clone()),
            // Whoever restored the store has named the last ids, so those of the damaged entry are among them.
            Err(Fault::Damaged(_)) if tail.slot > SLOT_UNKNOWN && keys.is_only_restored()? => {
                return Ok(Finding::StoreBehind { tail });
            }
            Err(fault) if self.can_vouch_for(tail.slot, fault, keys)? => {
                // A restore that found no sound state has left no binding. An import makes one, from this coordinator's keys.
                if store.revision.number == 0
                    && self.has_first_key()
                    && (keys.has(IMPORTING) || self.get(BINDING).await?.is_none())
                {
                    return Ok(Finding::StoreBehind { tail });
                }
                let is_own = archive.shelf_in(tail.top.clone()).is_of(self.id_and_restore().await?.0);
                return if is_own { archive_behind(Some(tail)) } else { unusable(Fault::OtherLedger) };
            }
            Err(Fault::Damaged(_)) if self.has_all_before_misnamed(archive, keys, &tail).await? => {
                return archive_behind(Some(tail));
            }
            Err(fault) => return unusable(fault.clone()),
        };
        let archived = &entry.mark;
        let is_level = (&store.restore, store.revision) == (&archived.restore, archived.revision);
        // A revision's digest covers all that led to it, so no other ledger is at the same one.
        if is_level && store.revision.number > 0 {
            return Ok(Finding::Verdict(Verdict::Level { slot, entry }));
        }
        match self.record(BINDING).await? {
            Some(Binding::Bound { id, .. }) if id != entry.ledger => return unusable(Fault::OtherLedger),
            Some(Binding::Bound { .. }) => {}
            // Another coordinator may have begun an import since the keys were read.
            Some(Binding::Restoring) if self.progress_keys().await? == *keys => {
                return Err(Error::Restoring);
            }
            Some(Binding::Restoring) | None => return Ok(Finding::StoreBehind { tail }),
        }
        if is_level {
            return Ok(Finding::Verdict(Verdict::Level { slot, entry }));
        }
        if store.restore.epoch > archived.restore.epoch {
            // A backup's age does not show what it holds. So a store that has not changed is joined with the archive first.
            match (keys.was_restored_past(archived)?, store.revision.number > 0) {
                (true, has_changed) if has_changed || store_slot >= Some(slot) => return archive_behind(Some(tail)),
                (false, true) => return unusable(Fault::Abandoned),
                // The restore joined this archive, so the ledger that it was to replace has outlived it.
                (false, false) if store_slot > Some(SLOT_UNKNOWN) => return unusable(Fault::InUse),
                _ => {}
            }
        } else if store.restore == archived.restore
            && store.revision.number > archived.revision.number
            && !self.has_forked_from(archived.revision, store.revision).await?
        {
            return archive_behind(Some(tail));
        }
        Ok(Finding::StoreBehind { tail })
    }
}
