//! The backup file.
//!
//! ```text
//! a title that names the format, then items, each after its length (u32, little-endian), then the BLAKE3 hash of all that
//! items: Head; for each queue, every Body or LostBody, every Batch from the newest, Queue, and every Request; every Revocation;
//!        every VerifyingKey
//! ```
//!
//! Two items can have one more byte, a *flag*: the head if the ledger has had an archive, and a lost id that has been cancelled.
//! Releases that do not know a flag pass over it.

use std::cmp::Reverse;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::BackupError;
use crate::schema::{Binding, Record, Standing};
use crate::{BatchId, Digest, QueueName, QueueRecord};

/// The title is this, the format in decimal and a newline, padded with zero bytes.
const TITLE_START: &str = "tutti ledger ";
const TITLE_BYTES: usize = 16;
const FLAG: u8 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub enum Item {
    Head(Head),
    Body {
        queue: QueueName,
        id: BatchId,
        body: Bytes,
    },
    /// Every id that is not pruned has one. A batch that waits has no outcome. An id that a restore lost has no
    /// record, and nor has one from before there were queues.
    Batch {
        queue: QueueName,
        id: BatchId,
        record: Option<Record>,
        outcome: Option<Bytes>,
        /// Whether an id with no record has been cancelled, in case its batch turns up.
        #[serde(skip)]
        has_cancel: bool,
    },
    Queue {
        name: QueueName,
        queue: SavedQueue,
    },
    /// An idempotency key, by its hash.
    Request {
        queue: QueueName,
        hash: String,
        id: BatchId,
        digest: Digest,
    },
    Revocation {
        worker: String,
    },
    /// Stands for the body of a waiting batch, which a halted ledger no longer has. A restore marks that batch as lost.
    LostBody {
        queue: QueueName,
        id: BatchId,
    },
    /// Only a ledger that has proven with several sizes has any.
    VerifyingKey {
        digest: String,
        key: Bytes,
    },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Head {
    /// `None` if the first coordinator is to bind the restored ledger.
    pub binding: Option<Binding>,
    /// That of the latest term.
    pub epoch: u64,
    /// The epoch of the ledger's last restore, and then its revision when the backup began. It rises with each change. Until
    /// its first change, a restored ledger has the age of what it was restored from.
    pub age: (u64, u64),
    /// `false` says nothing, since earlier releases did not write this.
    #[serde(skip)]
    pub has_had_archive: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedQueue {
    /// `None` if a restore has kept ids for this name, and no queue has been added under it.
    pub record: Option<QueueRecord>,
    pub standing: Standing,
    pub last_pruned: BatchId,
}

/// Where an item belongs. The items of a file are in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Head,
    Queue(QueueName, PlaceInQueue),
    Revocation(String),
    VerifyingKey(String),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum PlaceInQueue {
    Body(BatchId),
    Batch(Reverse<BatchId>),
    Queue,
    Request(String),
}

impl Item {
    pub fn place(&self) -> Place {
        match self {
            Item::Head(_) => Place::Head,
            Item::Body { queue, id, .. } | Item::LostBody { queue, id } => {
                Place::Queue(queue.clone(), PlaceInQueue::Body(*id))
            }
            Item::Batch { queue, id, .. } => Place::Queue(queue.clone(), PlaceInQueue::Batch(Reverse(*id))),
            Item::Queue { name, .. } => Place::Queue(name.clone(), PlaceInQueue::Queue),
            Item::Request { queue, hash, .. } => Place::Queue(queue.clone(), PlaceInQueue::Request(hash.clone())),
            Item::VerifyingKey { digest, .. } => Place::VerifyingKey(digest.clone()),
            Item::Revocation { worker } => Place::Revocation(worker.clone()),
        }
    }
}

/// A backup that is being written beside its place. Only one can be at a time. It is deleted unless it is installed.
pub struct Draft {
    partial: PathBuf,
    /// Locked until the draft is dropped, or its process dies.
    file: BufWriter<File>,
    hasher: blake3::Hasher,
    is_installed: bool,
}

impl Draft {
    pub fn create(path: &Path, format: u32) -> Result<Self, BackupError> {
        let partial = path.with_added_extension("partial");
        let file = tutti_net::private_file::open(&partial, File::options().write(true).create(true))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(BackupError::Busy),
            locked => locked.map_err(io::Error::from)?,
        }
        // Another backup may have installed this very file, and unlocked it, since it was opened.
        let inode = file.metadata()?.ino();
        if !fs::metadata(&partial).is_ok_and(|named| named.ino() == inode) {
            return Err(BackupError::Busy);
        }
        file.set_len(0)?;
        let (file, hasher) = (BufWriter::new(file), blake3::Hasher::new());
        let mut draft = Self { partial, file, hasher, is_installed: false };
        let mut title = format!("{TITLE_START}{format}\n").into_bytes();
        title.resize(TITLE_BYTES, 0);
        draft.write(&title)?;
        Ok(draft)
    }

    pub fn item(&mut self, item: &Item) -> io::Result<()> {
        let mut bytes = postcard::to_stdvec(item).map_err(io::Error::other)?;
        if let Item::Head(Head { has_had_archive: true, .. }) | Item::Batch { has_cancel: true, .. } = item {
            bytes.push(FLAG);
        }
        self.write(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes())?;
        self.write(&bytes)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes)
    }

    /// Ends the file, and opens it to be read back.
    pub fn finish(&mut self) -> Result<Reader, BackupError> {
        self.file.write_all(self.hasher.finalize().as_bytes())?;
        self.file.flush()?;
        self.file.get_ref().sync_all()?;
        Reader::open(&self.partial)
    }

    /// Puts the finished file at `path`, which must be in the same folder.
    pub fn install(mut self, path: &Path) -> io::Result<()> {
        fs::rename(&self.partial, path)?;
        self.is_installed = true;
        tutti_files::sync_folder(tutti_files::folder_of(path))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_installed {
            let _ = fs::remove_file(&self.partial);
        }
    }
}

/// The items of a file whose hash has been checked. It may have any format.
pub struct Reader {
    pub format: u32,
    items: io::Take<BufReader<File>>,
    items_bytes: u64,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self, BackupError> {
        let mut file = BufReader::new(File::open(path)?);
        let (mut title, mut hash) = ([0; TITLE_BYTES], Digest::default());
        let length = file.get_ref().metadata()?.len();
        let items_bytes = length.checked_sub((title.len() + hash.len()) as u64).ok_or(BackupError::NotABackup)?;
        let found = blake3::Hasher::new().update_reader(file.by_ref().take(length - hash.len() as u64))?.finalize();
        file.read_exact(&mut hash)?;
        file.rewind()?;
        file.read_exact(&mut title)?;
        let format = format_in(&title).filter(|_| found == hash).ok_or(BackupError::NotABackup)?;
        Ok(Self { format, items: file.take(items_bytes), items_bytes })
    }

    /// Goes back to the first item.
    pub fn rewind(&mut self) -> io::Result<()> {
        self.items.get_mut().seek(SeekFrom::Start(TITLE_BYTES as u64))?;
        self.items.set_limit(self.items_bytes);
        Ok(())
    }

    pub fn item(&mut self) -> Result<Option<Item>, BackupError> {
        let Some((mut item, rest)) = self.item_of_any_format()? else { return Ok(None) };
        if let Item::Head(Head { has_had_archive: flag, .. }) | Item::Batch { has_cancel: flag, .. } = &mut item {
            *flag = rest.first() == Some(&FLAG);
        }
        Ok(Some(item))
    }

    /// The next item, with any bytes that follow its last field.
    pub fn item_of_any_format<T: DeserializeOwned>(&mut self) -> Result<Option<(T, Vec<u8>)>, BackupError> {
        if self.items.limit() == 0 {
            return Ok(None);
        }
        let (mut length, mut bytes) = ([0; 4], Vec::new());
        self.items.read_exact(&mut length)?;
        self.items.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
        let (item, rest) = postcard::take_from_bytes(&bytes).map_err(|_| BackupError::NotABackup)?;
        Ok(Some((item, rest.into())))
    }
}

fn format_in(title: &[u8]) -> Option<u32> {
    let (format, _padding) = str::from_utf8(title).ok()?.strip_prefix(TITLE_START)?.split_once('\n')?;
    format.parse().ok()
}
