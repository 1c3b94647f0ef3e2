//! A backup is one file, the same for every engine, taken while the ledger runs.
//!
//! ```text
//! MAGIC, then items, each after its length (u32, little-endian), then the BLAKE3 hash of all that
//! items: Head, every Body in the backlog, then every Entry under batch/, outcome/ and request/
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::schema::{self, BINDING, Binding, PROGRESS, Record, SEAT, Seat, Upload, decode, encode};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Digest, Error, Ledger, Progress};

const MAGIC: &[u8; 16] = b"tutti ledger 1\n\0";
/// etcd takes 128 operations and 1.5 MiB in a transaction.
const PUTS_MAX: usize = 64;
const PUTS_BYTES_MAX: usize = 512 << 10;
/// More lost ids than this is taken for a typing error: it is 30 years of a batch every 90 s.
const LOST_MAX: u64 = 10_000_000;

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BackupError {
    #[error(transparent)]
    Ledger(#[from] Error),
    #[error("cannot use the backup file: {0}")]
    File(#[from] io::Error),
    #[error("this file is not a whole backup of a ledger; use another")]
    NotABackup,
    #[error("the ledger has never been used, so there is nothing to back up")]
    Unused,
    #[error("this ledger is in use; restore to a new one, before any coordinator starts on it")]
    InUse,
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

#[derive(Serialize, Deserialize)]
enum Item {
    Head { binding: Binding, epoch: u64, last_accepted: BatchId },
    Body { id: BatchId, body: Bytes },
    Entry { key: Key, value: Bytes },
}

impl Ledger {
    /// Writes a backup to `path`, which is replaced only by a whole one. Returns the last id that it holds.
    ///
    /// It blocks its thread on the file, so it is for a command, not a daemon.
    pub async fn backup(&self, path: &Path) -> Result<BatchId, BackupError> {
        let Some(binding @ Binding::V1 { .. }) = self.record(BINDING).await? else { return Err(BackupError::Unused) };
        let epoch = self.record::<Seat>(SEAT).await?.map_or(0, |seat| seat.epoch());
        let progress @ Progress { last_accepted, .. } = self.progress().await?;
        let partial = path.with_added_extension("partial");
        let mut file = Writer::create(&partial)?;
        file.item(&Item::Head { binding, epoch, last_accepted })?;
        // Bodies come first: one that is gone by now has an outcome, which is then found below.
        for id in self.backlog(progress).await?.into_keys() {
            if let Some(body) = self.body(id).await? {
                file.item(&Item::Body { id, body })?;
            }
        }
        for name in [schema::batch, schema::outcome] {
            for (key, value) in self.read_all(name(0)..only(&name(last_accepted)).end).await? {
                file.item(&Item::Entry { key, value })?;
            }
        }
        for (key, value) in self.read_all(schema::requests()).await? {
            if decode::<(BatchId, Digest)>(&key, &value)?.0 <= last_accepted {
                file.item(&Item::Entry { key, value })?;
            }
        }
        file.finish()?;
        std::fs::rename(partial, path)?;
        File::open(path.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()?;
        Ok(last_accepted)
    }

    /// Fills a new ledger from a backup, or from none, so that the next id is `last_id + 1`.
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
        let mut restore = Restore::begin(self, epoch).await?;
        while let Some(item) = next()? {
            restore.add(item).await?;
        }
        for id in saved + 1..=last_id {
            restore.put(schema::outcome(id), lost_outcome(id)).await?;
        }
        Ok(Restored { waiting: restore.finish(binding, last_id).await?, lost: saved + 1..=last_id })
    }
}

/// A restore under way. It holds the seat like a term, so that a second restore, or its own late writes, spoil nothing.
struct Restore<'a> {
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
    async fn begin(ledger: &'a Ledger, backup_epoch: u64) -> Result<Self, BackupError> {
        let restoring = encode(&Binding::Restoring);
        let (binding, seat) = (ledger.get(BINDING).await?, ledger.get(SEAT).await?);
        if binding.as_ref().map_or(seat.is_some(), |binding| *binding != restoring) {
            return Err(BackupError::InUse);
        }
        // Workers obey the highest epoch they have seen, which may be later than the backup's. No ledger goes through
        // a term a millisecond, so the clock is above them all.
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |now| now.as_millis() as u64);
        let last_try = seat.as_ref().map(|seat| decode::<Seat>(SEAT, seat)).transpose()?.map_or(0, |seat| seat.epoch());
        let epoch = now_ms.max(backup_epoch).max(last_try).saturating_add(1);
        let mine = encode(&Seat::Vacant { epoch });
        let mut claim = Transaction::default().check(BINDING, binding).check(SEAT, seat);
        claim.deletes.extend(schema::contents());
        ledger.commit(&claim.put(BINDING, restoring.clone()).put(SEAT, mine.clone())).await.map_err(Error::from)?;
        let fenced = Transaction::default().check(SEAT, Some(mine)).check(BINDING, Some(restoring));
        Ok(Self { ledger, fenced, epoch, puts: Vec::new(), chunks: BTreeMap::new(), waiting: BTreeSet::new() })
    }

    async fn add(&mut self, item: Item) -> Result<(), BackupError> {
        let epoch = self.epoch;
        let upload = |id| Upload { epoch, sequence: id };
        match item {
            Item::Body { id, body } => {
                self.chunks.insert(id, self.ledger.put_chunks(&self.fenced, upload(id), &body).await?);
                Ok(())
            }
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
            Item::Entry { .. } | Item::Head { .. } => Err(BackupError::NotABackup),
        }
    }

    async fn put(&mut self, key: Key, value: Bytes) -> Result<(), BackupError> {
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

    async fn finish(mut self, binding: Option<Binding>, last_id: BatchId) -> Result<Vec<BatchId>, BackupError> {
        self.flush().await?;
        if !self.waiting.iter().all(|id| self.chunks.contains_key(id)) {
            return Err(BackupError::NotABackup);
        }
        let last_published = self.waiting.first().map_or(last_id, |first| first.saturating_sub(1));
        let open = self.fenced.put(PROGRESS, encode(&Progress { last_accepted: last_id, last_published }));
        let open = match binding {
            Some(binding) => open.put(BINDING, encode(&binding)),
            None => open.delete(only(BINDING)),
        };
        if !self.ledger.commit(&open).await.map_err(Error::from)? && self.ledger.get(PROGRESS).await?.is_none() {
            return Err(BackupError::InUse);
        }
        Ok(self.waiting.into_iter().collect())
    }
}

struct Writer {
    file: BufWriter<File>,
    hasher: blake3::Hasher,
}

impl Writer {
    fn create(path: &Path) -> io::Result<Self> {
        let mut writer = Self { file: BufWriter::new(File::create(path)?), hasher: blake3::Hasher::new() };
        writer.write(MAGIC).map(|()| writer)
    }

    fn item(&mut self, item: &Item) -> io::Result<()> {
        let bytes = encode(item);
        self.write(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes())?;
        self.write(&bytes)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes)
    }

    fn finish(mut self) -> io::Result<()> {
        self.file.write_all(self.hasher.finalize().as_bytes())?;
        self.file.into_inner()?.sync_all()
    }
}

/// The items of a file whose hash has been checked.
struct Reader(io::Take<BufReader<File>>);

impl Reader {
    fn open(path: &Path) -> Result<Self, BackupError> {
        let mut file = BufReader::new(File::open(path)?);
        let (mut magic, mut hash) = ([0; MAGIC.len()], Digest::default());
        let length = file.get_ref().metadata()?.len();
        let items_bytes = length.checked_sub((magic.len() + hash.len()) as u64).ok_or(BackupError::NotABackup)?;
        let found = blake3::Hasher::new().update_reader(file.by_ref().take(length - hash.len() as u64))?.finalize();
        file.read_exact(&mut hash)?;
        file.rewind()?;
        file.read_exact(&mut magic)?;
        (found == hash && magic == *MAGIC).then(|| Self(file.take(items_bytes))).ok_or(BackupError::NotABackup)
    }

    fn item(&mut self) -> Result<Option<Item>, BackupError> {
        if self.0.limit() == 0 {
            return Ok(None);
        }
        let (mut length, mut bytes) = ([0; 4], Vec::new());
        self.0.read_exact(&mut length)?;
        self.0.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
        postcard::from_bytes(&bytes).map(Some).map_err(|_| BackupError::NotABackup)
    }
}
