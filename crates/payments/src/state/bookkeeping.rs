//! Checks the pages that redb keeps for itself, such as the map of those that are free. It reads no tile.
//!
//! Only a writer reads those pages, and by then its batch is sealed. redb checks them, and the header's account of the
//! file's length, only with all the rest of a file. So redb is shown the file as if it had no tables of ours.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use redb::{BackendError, Builder, DatabaseError, StorageBackend};
use twox_hash::XxHash3_128;

use super::pages::{Header, SLOT_BYTES, SLOTS_START};

/// The byte of a slot that is 0 if its commit has no tables but redb's own.
const HAS_TABLES: usize = 1;

/// It takes no lock, and writes nothing.
pub(super) fn check(path: &Path) -> Result<(), DatabaseError> {
    let file = File::open(path)?;
    loop {
        let header = header_of(&file)?;
        let mut builder = Builder::new();
        // A repair first checks the checksums. Whatever follows would be for nothing.
        builder.set_check_integrity_on_open(true).set_repair_callback(|repair| {
            if repair.progress() > 0.0 {
                repair.abort();
            }
        });
        match builder.create_with_backend(View { file: file.try_clone()?, header: without_tables(header) }) {
            Ok(_) | Err(DatabaseError::RepairAborted) => return Ok(()),
            Err(error) if header_of(&file)? == header => return Err(error),
            // Another process has committed meanwhile, and may have used those pages again.
            Err(_) => {}
        }
    }
}

fn header_of(file: &File) -> io::Result<Header> {
    let mut header = [0; size_of::<Header>()];
    file.read_exact_at(&mut header, 0).map(|()| header)
}

/// A slot whose checksum was wrong still has a wrong one.
fn without_tables(mut header: Header) -> Header {
    for slot in header[SLOTS_START..].chunks_mut(SLOT_BYTES) {
        let (fields, checksum) = slot.split_last_chunk_mut().expect("a slot has a checksum");
        let error = u128::from_le_bytes(*checksum) ^ XxHash3_128::oneshot(fields);
        fields[HAS_TABLES] = 0;
        *checksum = (XxHash3_128::oneshot(fields) ^ error).to_le_bytes();
    }
    header
}

/// A file with another header. Whatever is written to it is dropped.
#[derive(Debug)]
struct View {
    file: File,
    header: Header,
}

impl StorageBackend for View {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read_exact_at(out, offset)?;
        out.iter_mut().zip(self.header.iter().skip(offset as usize)).for_each(|(byte, &shown)| *byte = shown);
        Ok(())
    }

    fn set_len(&self, _: u64) -> Result<(), BackendError> {
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), BackendError> {
        Ok(())
    }
}
