//! Filling a new or halted ledger from a backup's items.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;

use super::BackupError;
use super::file::Item;
use crate::schema::{
    self, BINDING, Binding, FORMAT, HALT, KEY_SETS, LastRestore, PROGRESS, PRUNED, RESTORE, Record, SEAT, Seat, Upload,
    decode, encode,
};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Error, Halt, Ledger, Progress, format};

/// etcd takes 128 operations and 1.5 MiB in a transaction.
const PUTS_MAX: usize = 64;
const PUTS_BYTES_MAX: usize = 512 << 10;

/// A restore under way. It holds the seat like a term, so that a second restore, or its own late writes, spoil nothing.
pub struct Restore<'a> {
    ledger: &'a Ledger,
    fenced: Transaction,
    epoch: u64,
    puts: Vec<(Key, Bytes)>,
    /// How many chunks each restored body took.
    chunks: BTreeMap<BatchId, u32>,
    /// The ids that have a record and no outcome so far.
    waiting: BTreeSet<BatchId>,
}

impl<'a> Restore<'a> {
    /// `backup_epoch` and `saved` are the backup's epoch and last id. No id up to `last_id` will be given out again.
    pub async fn begin(
        ledger: &'a Ledger,
        backup_epoch: u64,
        saved: BatchId,
        last_id: BatchId,
    ) -> Result<Self, BackupError> {
        format::check(ledger.record(FORMAT).await?)?;
        let restoring = encode(&Binding::Restoring);
        let binding = ledger.get(BINDING).await?;
        let seat = ledger.get(SEAT).await?;
        let is_bound = binding.as_ref().is_some_and(|binding| *binding != restoring);
        let held = if is_bound { ledger.stored_progress().await?.last_accepted } else { 0 };
        match ledger.record::<Halt>(HALT).await? {
            None if is_bound || (binding.is_none() && seat.is_some()) => return Err(BackupError::InUse),
            Some(_) if saved < held => return Err(BackupError::OlderBackup { held }),
            Some(halt) if last_id < halt.last_id => return Err(BackupError::IdSeen { seen: halt.last_id }),
            _ => {}
        }
        // Workers obey the highest epoch they have seen, which may be later than the backup's. No ledger goes through
        // a term a millisecond, so the clock is above them all.
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |now| now.as_millis() as u64);
        let last_try = seat.as_ref().map(|seat| decode::<Seat>(SEAT, seat)).transpose()?.map_or(0, |seat| seat.epoch());
        let epoch = now_ms.max(backup_epoch).max(last_try).saturating_add(1);
        let mine = encode(&Seat::Vacant { epoch });
        let mut claim = Transaction::default().check(BINDING, binding).check(SEAT, seat);
        claim.deletes.extend(schema::contents());
        claim.deletes.extend([FORMAT, KEY_SETS, PRUNED].map(only));
        ledger.commit(&claim.put(BINDING, restoring.clone()).put(SEAT, mine.clone())).await.map_err(Error::from)?;
        let fenced = Transaction::default().check(SEAT, Some(mine)).check(BINDING, Some(restoring));
        Ok(Self { ledger, fenced, epoch, puts: Vec::new(), chunks: BTreeMap::new(), waiting: BTreeSet::new() })
    }

    pub async fn add(&mut self, item: Item) -> Result<(), BackupError> {
        let epoch = self.epoch;
        let upload = |id| Upload { epoch, sequence: id };
        match item {
            Item::Body { id, body } => {
                self.chunks.insert(id, self.ledger.put_chunks(&self.fenced, upload(id), &body).await?);
                Ok(())
            }
            Item::Entry { key, value } if key == FORMAT => {
                format::check(Some(decode(&key, &value)?))?;
                self.put(key, value).await
            }
            Item::Entry { key, value } if key == PRUNED => self.put(key, value).await,
            Item::Entry { key, value } if key.starts_with("batch/") => {
                let (id, record) = (schema::id_in(&key)?, decode::<Record>(&key, &value)?);
                self.waiting.insert(id);
                let chunks = self.chunks.get(&id).copied().unwrap_or(0);
                self.put(key, encode(&Record { upload: upload(id), chunks, ..record })).await
            }
            Item::Entry { key, value } if key.starts_with("outcome/") => {
                self.waiting.remove(&schema::id_in(&key)?);
                self.put(key, value).await
            }
            Item::Entry { key, value } if schema::requests().contains(&key) => self.put(key, value).await,
            Item::Entry { key, value } if schema::revocations().contains(&key) => self.put(key, value).await,
            Item::Entry { key, value } if key == KEY_SETS => self.put(key, value).await,
            Item::Entry { .. } | Item::Head { .. } => Err(BackupError::NotABackup),
        }
    }

    pub async fn put(&mut self, key: Key, value: Bytes) -> Result<(), BackupError> {
        self.puts.push((key, value));
        if self.puts.len() >= PUTS_MAX
            || self.puts.iter().map(|(_, value)| value.len()).sum::<usize>() >= PUTS_BYTES_MAX
        {
            self.flush().await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), BackupError> {
        let writes = Transaction { puts: std::mem::take(&mut self.puts), ..self.fenced.clone() };
        self.ledger.commit(&writes).await.map_err(Error::from)?.then_some(()).ok_or(BackupError::InUse)
    }

    pub async fn finish(mut self, binding: Option<Binding>, last_id: BatchId) -> Result<Vec<BatchId>, BackupError> {
        self.flush().await?;
        if !self.waiting.iter().all(|id| self.chunks.contains_key(id)) {
            return Err(BackupError::NotABackup);
        }
        let last_published = self.waiting.first().map_or(last_id, |first| first.saturating_sub(1));
        let open = self.fenced.put(PROGRESS, encode(&Progress { last_accepted: last_id, last_published }));
        let restore = encode(&LastRestore { epoch: self.epoch, last_id });
        let open = open.put(RESTORE, restore.clone()).delete(only(HALT));
        let open = match binding {
            Some(binding) => open.put(BINDING, encode(&binding)),
            None => open.delete(only(BINDING)),
        };
        if !self.ledger.commit(&open).await.map_err(Error::from)? && self.ledger.get(RESTORE).await? != Some(restore) {
            return Err(BackupError::InUse);
        }
        Ok(self.waiting.into_iter().collect())
    }
}
