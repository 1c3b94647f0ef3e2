//! The backup file.
//!
//! ```text
//! a title that names the format, then items, each after its length (u32, little-endian), then the BLAKE3 hash of all that
//! items: Head; for each queue, every Body in its backlog, Queue, and every Entry of its own; every Entry under revoked/
//! ```

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::BackupError;
use crate::schema::{Binding, Standing};
use crate::store::Key;
use crate::{BatchId, Digest, QueueName, format};

/// The title is this, the format in decimal and a newline, padded with zero bytes.
const TITLE_START: &str = "tutti ledger ";
const TITLE_BYTES: usize = 16;

#[derive(Serialize, Deserialize)]
pub enum Item {
    Head { binding: Binding, epoch: u64 },
    Body { queue: QueueName, id: BatchId, body: Bytes },
    Queue { name: QueueName, standing: Standing, is_removed: bool },
    Entry { key: Key, value: Bytes },
}

pub struct Writer {
    file: BufWriter<File>,
    hasher: blake3::Hasher,
}

impl Writer {
    pub fn create(path: &Path, format: u32) -> io::Result<Self> {
        let mut writer =
            Self { file: BufWriter::new(tutti_net::private_file::create(path)?), hasher: blake3::Hasher::new() };
        let mut title = format!("{TITLE_START}{format}\n").into_bytes();
        title.resize(TITLE_BYTES, 0);
        writer.write(&title).map(|()| writer)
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
        format::check(format)?;
        Ok(Self { format, items: file.take(items_bytes), items_bytes })
    }

    /// Goes back to the first item.
    pub fn rewind(&mut self) -> io::Result<()> {
        self.items.get_mut().seek(SeekFrom::Start(TITLE_BYTES as u64))?;
        self.items.set_limit(self.items_bytes);
        Ok(())
    }

    pub fn item(&mut self) -> Result<Option<Item>, BackupError> {
        if self.items.limit() == 0 {
            return Ok(None);
        }
        let (mut length, mut bytes) = ([0; 4], Vec::new());
        self.items.read_exact(&mut length)?;
        self.items.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
        postcard::from_bytes(&bytes).map(Some).map_err(|_| BackupError::NotABackup)
    }
}

fn format_in(title: &[u8]) -> Option<u32> {
    let (format, _padding) = str::from_utf8(title).ok()?.strip_prefix(TITLE_START)?.split_once('\n')?;
    format.parse().ok()
}
