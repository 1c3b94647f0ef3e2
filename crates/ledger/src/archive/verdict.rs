//! Which of the store and the archive is behind, given what was read of each.
//!
//! | The store, against the archive's last entry | Verdict | Cure |
//! |---|---|---|
//! | at the same revision | `Level` | |
//! | has passed that revision | `ArchiveBehind` | the leader writes a state |
//! | has not reached it, is empty, or is from an older backup | `StoreBehind` | any coordinator imports |
//! | has one other change, of which nobody was told | `StoreBehind` | the same |
//! | has other changes, which it acknowledged without the archive | | it is halted |

use std::sync::Arc;

use super::{Archive, Entry, FIRST_SLOT_PENDING, Fault, Tail};
use crate::rollback::ProgressKeys;
use crate::schema::{ARCHIVE_SLOT, BINDING, Binding, IMPORTING, RESTORED_FROM};
use crate::{Error, Ledger};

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

/// A verdict, or that there is none until the store has imported the state at this entry.
pub(super) enum Finding {
    Verdict(Verdict),
    StoreBehind { slot: u64, entry: Entry },
}

impl Ledger {
    pub(super) async fn find_verdict(
        &self,
        archive: &Arc<Archive>,
        keys: &ProgressKeys,
        tail: Option<Tail>,
    ) -> Result<Finding, Error> {
        keys.check_readable()?;
        let unusable = |fault| Ok(Finding::Verdict(Verdict::Unusable(fault)));
        let archive_behind = |tail| Ok(Finding::Verdict(Verdict::ArchiveBehind { tail }));
        let (store, store_slot) = (keys.mark()?, keys.record::<u64>(ARCHIVE_SLOT)?);
        let (slot, entry) = match &tail {
            None if store_slot > Some(FIRST_SLOT_PENDING) || keys.has(IMPORTING) => return unusable(Fault::Empty),
            None => return archive_behind(None),
            Some(Tail { slot, entry: Ok(entry), .. }) => (*slot, entry.clone()),
            // Each entry's slot is noted in the store first, so the store can tell that it has the one that is damaged.
            Some(Tail { top, slot, entry: Err(Fault::Damaged(_)) })
                if store_slot.is_some_and(|own| own.max(1) >= *slot) =>
            {
                let is_own = archive.shelf(self.id_and_restore().await?.0).top == *top;
                return if is_own { archive_behind(tail) } else { unusable(Fault::OtherLedger) };
            }
            Some(Tail { entry: Err(fault), .. }) => return unusable(fault.clone()),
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
            Some(Binding::Restoring) if !keys.has(IMPORTING) && self.progress_keys().await? == *keys => {
                return Err(Error::Restoring);
            }
            Some(Binding::Restoring) | None => return Ok(Finding::StoreBehind { slot, entry }),
        }
        if is_level {
            return Ok(Finding::Verdict(Verdict::Level { slot, entry }));
        }
        if store.restore.epoch > archived.restore.epoch {
            let backup_age = keys.record::<(u64, u64)>(RESTORED_FROM)?;
            let has_all = backup_age >= Some((archived.restore.epoch, archived.revision.number))
                && archived.last_ids.first_beyond(&store.restore.last_ids).is_none();
            if has_all {
                return archive_behind(tail);
            } else if store.revision.number > 0 {
                return unusable(Fault::Abandoned);
            }
        } else if store.restore == archived.restore
            && store.revision.number > archived.revision.number
            && !self.has_forked_from(archived.revision, store.revision).await?
        {
            return archive_behind(tail);
        }
        Ok(Finding::StoreBehind { slot, entry })
    }
}
