//! A lone coordinator's `ledger.redb`, with its chunks in the folder `bodies` beside it.

use std::fs::File;
use std::io;
use std::ops::Bound::Unbounded;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use redb::backends::FileBackend;
use redb::{BackendError, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use crate::error::Flaw;
use crate::keyed::{self, BEFORE_QUEUES, Entries, Table};
use crate::old::{Kind, Old};

pub const MAGIC: &[u8] = b"redb";
const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("ledger");
const CACHE_BYTES: usize = 16 << 20;

/// `None` if the file has never held a ledger.
pub fn open(name: &str, path: &Path) -> Result<Option<Old>, Flaw> {
    let (file_bytes, file) = (path.metadata()?.len(), FileBackend::new(File::open(path)?));
    // The lock keeps the earlier program out. That cannot run on a file system that has no locks.
    if matches!(file.try_lock_shared_range(Unbounded, Unbounded), Ok(false)) {
        return Err(Flaw::InUse);
    }
    let overlay = Overlay { file, file_bytes, changes: Mutex::new(Changes { length: file_bytes, writes: Vec::new() }) };
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    let database = guarded(|| Ok(builder.create_with_backend(overlay)?))?;
    keyed::open(name, Kind::Embedded, database, Some(path.with_file_name("bodies")))
}

impl Table for Database {
    fn scan(&self, keys: Range<String>, limit: usize) -> Result<Entries, Flaw> {
        guarded(|| {
            let table = match self.begin_read()?.open_table(TABLE) {
                Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
                table => table?,
            };
            let mut entries = Vec::new();
            for entry in table.range(keys.start.as_str()..keys.end.as_str())?.take(limit) {
                let (key, stored) = entry?;
                let (key, stored) = (key.value(), stored.value());
                // Each value ends in a checksum of its key, except in a ledger from before there were queues.
                let value = stored.strip_suffix(&crc32c::crc32c(key.as_bytes()).to_le_bytes());
                let value = value.or((key == BEFORE_QUEUES).then_some(stored));
                let value = value.ok_or_else(|| redb::Error::Corrupted("a key is not as it was written".into()))?;
                entries.push((key.into(), Bytes::copy_from_slice(value)));
            }
            Ok(entries)
        })
    }
}

/// redb may panic on a damaged file.
fn guarded<T>(read: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, Flaw> {
    match catch_unwind(AssertUnwindSafe(read)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(redb::Error::Io(error))) if error.kind() != io::ErrorKind::InvalidData => Err(error.into()),
        Ok(Err(error)) => Err(Flaw::Damaged(error.to_string())),
        Err(_) => Err(Flaw::damaged("its pages cannot be read")),
    }
}

/// A copy-on-write view of a file. A coordinator never closed its file, so redb recovers that before it reads, and the
/// few pages that it then writes stay in memory.
#[derive(Debug)]
struct Overlay {
    file: FileBackend,
    file_bytes: u64,
    changes: Mutex<Changes>,
}

#[derive(Debug)]
struct Changes {
    length: u64,
    /// Each write's offset and bytes, in order.
    writes: Vec<(u64, Vec<u8>)>,
}

impl Overlay {
    fn changes(&self) -> MutexGuard<'_, Changes> {
        self.changes.lock().expect("no holder of the lock panics")
    }
}

/// As for [`tutti_files::Held`], closing the file might leave it locked.
impl Drop for Overlay {
    fn drop(&mut self) {
        let _ends_at_the_last_close = self.file.close();
    }
}

impl StorageBackend for Overlay {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.changes().length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let in_file = self.file_bytes.saturating_sub(offset).min(out.len() as u64) as usize;
        self.file.read(offset, &mut out[..in_file])?;
        out[in_file..].fill(0);
        for (at, bytes) in &self.changes().writes {
            let start = offset.max(*at);
            let end = (offset + out.len() as u64).min(at + bytes.len() as u64);
            if start < end {
                let overlap = &bytes[(start - at) as usize..(end - at) as usize];
                out[(start - offset) as usize..][..overlap.len()].copy_from_slice(overlap);
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.changes().length = length;
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.changes().writes.push((offset, bytes.to_vec()));
        Ok(())
    }
}
