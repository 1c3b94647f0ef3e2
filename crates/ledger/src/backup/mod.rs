//! A backup is one file, the same for every engine, taken while the ledger runs.

mod file;
mod restore;

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use bytes::Bytes;
use file::{Item, Reader, Writer};
use restore::Restore;

use crate::schema::{self, BINDING, Binding, FORMAT, KEY_SETS, PRUNED, SEAT, Seat, decode, encode, seal};
use crate::store::only;
use crate::{BatchId, Digest, Error, Ledger, Progress, format};

/// More lost ids than this is taken for a typing error: it is 30 years of a batch every 90 s.
const LOST_MAX: u64 = 10_000_000;

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BackupError {
    #[error(transparent)]
    Ledger(#[from] Error),
    #[error("cannot use the backup file")]
    File(#[from] io::Error),
    #[error("this file is not a whole backup of a ledger; use another")]
    NotABackup,
    #[error("the ledger has never been used, so there is nothing to back up")]
    Unused,
    #[error("this ledger is in use; restore to a new one, before any coordinator starts on it")]
    InUse,
    #[error("this ledger holds batches up to {held}, which the restore would lose; back it up, and restore that file")]
    OlderBackup { held: BatchId },
    #[error("a coordinator has seen id {seen} given out; give that as --last-id, or a higher one")]
    IdSeen { seen: BatchId },
    #[error("{given} cannot be the last id given out: the backup goes up to {saved}")]
    LastId { given: BatchId, saved: BatchId },
}

/// What a restore did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restored {
    /// The batches that the backup held with no outcome yet. They will be proven.
    pub waiting: Vec<BatchId>,
    /// The ids given out after the backup was taken.
    pub lost: RangeInclusive<BatchId>,
}

impl Ledger {
    /// Writes a backup to `path`, which is replaced only by a whole one. Returns the last id that it holds.
    ///
    /// It blocks its thread on the file, so it is for a command, not a daemon.
    pub async fn backup(&self, path: &Path) -> Result<BatchId, BackupError> {
        let Some(binding @ (Binding::V1 { .. } | Binding::V2 { .. })) = self.record(BINDING).await? else {
            return Err(BackupError::Unused);
        };
        let epoch = self.record::<Seat>(SEAT).await?.map_or(0, |seat| seat.epoch());
        let progress @ Progress { last_accepted, .. } = self.stored_progress().await?;
        let partial = path.with_added_extension("partial");
        let mut file = Writer::create(&partial)?;
        file.item(&Item::Head { binding, epoch, last_accepted })?;
        // Bodies come first: one that is gone by now has an outcome, which is then found below.
        for id in self.backlog(progress).await?.into_keys() {
            if let Some(body) = self.body(id).await? {
                file.item(&Item::Body { id, body })?;
            }
        }
        let mut entries = Vec::new();
        for name in [schema::batch, schema::outcome] {
            entries.extend(self.read_all(name(0)..only(&name(last_accepted)).end).await?);
        }
        // These two are read after the entries, since both may rise meanwhile.
        let last_pruned = self.last_pruned().await?.min(last_accepted);
        let format = self.record::<u32>(FORMAT).await?;
        format::check(format)?;
        if let Some(format) = format {
            file.item(&Item::Entry { key: FORMAT.into(), value: encode(&format) })?;
        }
        file.item(&Item::Entry { key: PRUNED.into(), value: encode(&last_pruned) })?;
        for (key, value) in entries {
            if schema::id_in(&key)? > last_pruned {
                schema::unseal(&key, &value)?;
                file.item(&Item::Entry { key, value })?;
            }
        }
        // Read after the batches, so that it has every set that they name.
        for (key, value) in self.read_all(only(KEY_SETS)).await? {
            schema::unseal(&key, &value)?;
            file.item(&Item::Entry { key, value })?;
        }
        for (key, value) in self.read_all(schema::requests()).await? {
            if decode::<(BatchId, Digest)>(&key, &value)?.0 <= last_accepted {
                file.item(&Item::Entry { key, value })?;
            }
        }
        for (key, value) in self.read_all(schema::revocations()).await? {
            file.item(&Item::Entry { key, value })?;
        }
        file.finish()?;
        std::fs::rename(partial, path)?;
        File::open(path.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()?;
        Ok(last_accepted)
    }

    /// Fills a new or halted ledger from a backup, or from none, so that the next id is `last_id + 1`.
    ///
    /// `last_id` is the last that any client was given. Each id after the backup gets `lost_outcome(id)`, published in
    /// its turn. A restore that is cut short can be run again; until it ends, no coordinator can use the ledger.
    pub async fn restore(
        &self,
        backup: Option<&Path>,
        last_id: BatchId,
        lost_outcome: impl Fn(BatchId) -> Bytes,
    ) -> Result<Restored, BackupError> {
        let mut file = backup.map(Reader::open).transpose()?;
        let mut next = || file.as_mut().map_or(Ok(None), Reader::item);
        let (binding, epoch, saved) = match next()? {
            Some(Item::Head { binding, epoch, last_accepted }) => (Some(binding), epoch, last_accepted),
            None if backup.is_none() => (None, 0, 0),
            _ => return Err(BackupError::NotABackup),
        };
        if last_id.checked_sub(saved).is_none_or(|lost| lost > LOST_MAX) || last_id == BatchId::MAX {
            return Err(BackupError::LastId { given: last_id, saved });
        }
        let mut restore = Restore::begin(self, epoch, saved, last_id).await?;
        while let Some(item) = next()? {
            restore.add(item).await?;
        }
        for id in saved + 1..=last_id {
            restore.put(schema::outcome(id), seal(&lost_outcome(id))).await?;
        }
        Ok(Restored { waiting: restore.finish(binding, last_id).await?, lost: saved + 1..=last_id })
    }
}
