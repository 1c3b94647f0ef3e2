//! The backup file.
//!
//! ```text
//! MAGIC, then items, each after its length (u32, little-endian), then the BLAKE3 hash of all that
//! items: Head, every Body in the backlog, the format, the last pruned id,
//!        then every Entry under batch/, outcome/, request/ and revoked/
//! ```

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::BackupError;
use crate::schema::Binding;
use crate::store::Key;
use crate::{BatchId, Digest};

const MAGIC: &[u8; 16] = b"tutti ledger 1\n\0";

#[derive(Serialize, Deserialize)]
pub enum Item {
    Head { binding: Binding, epoch: u64, last_accepted: BatchId },
    Body { id: BatchId, body: Bytes },
    Entry { key: Key, value: Bytes },
}

pub struct Writer {
    file: BufWriter<File>,
    hasher: blake3::Hasher,
}

impl Writer {
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut writer = Self { file: BufWriter::new(File::create(path)?), hasher: blake3::Hasher::new() };
        writer.write(MAGIC).map(|()| writer)
    }

    pub fn item(&mut self, item: &Item) -> io::Result<()> {
        let bytes = postcard::to_stdvec(item).map_err(io::Error::other)?;
        self.write(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes())?;
        self.write(&bytes)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.file.write_all(self.hasher.finalize().as_bytes())?;
        self.file.into_inner()?.sync_all()
    }
}

/// The items of a file whose hash has been checked.
pub struct Reader(io::Take<BufReader<File>>);

impl Reader {
    pub fn open(path: &Path) -> Result<Self, BackupError> {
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

    pub fn item(&mut self) -> Result<Option<Item>, BackupError> {
        if self.0.limit() == 0 {
            return Ok(None);
        }
        let (mut length, mut bytes) = ([0; 4], Vec::new());
        self.0.read_exact(&mut length)?;
        self.0.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
        postcard::from_bytes(&bytes).map(Some).map_err(|_| BackupError::NotABackup)
    }
}
