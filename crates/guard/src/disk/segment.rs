//! The framing of etcd's write-ahead log.
//!
//! A segment is a series of frames, then zeros. A frame is 8 bytes, little-endian, then a record, then padding: the low
//! 56 bits are the record's length, and the low 3 of the top byte are the padding's.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use prost::Message;

use super::format::Record;
use super::invalid;

/// etcd starts a new segment soon after 64 MB.
const FILE_BYTES_MAX: u64 = 512 << 20;

/// Visits the records of consecutive segments. The last may end in a torn write, which etcd too would drop.
///
/// Damage in the last segment looks the same, and makes the log seem shorter: an old disk, which the guard survives.
pub fn read_all<'a>(
    paths: impl ExactSizeIterator<Item = &'a PathBuf>,
    mut visit: impl FnMut(Record) -> io::Result<()>,
) -> io::Result<()> {
    let (count, mut crc) = (paths.len(), 0);
    for (number, path) in (1..).zip(paths) {
        let mut bytes = read_bounded(path)?;
        while let Some(header) = bytes.try_get_u64_le().ok().filter(|&header| header != 0) {
            match record(header, &mut bytes, &mut crc) {
                Some(record) => visit(record)?,
                None if number == count => return Ok(()),
                None => return Err(invalid("the log is damaged before its end")),
            }
        }
    }
    Ok(())
}

fn record(header: u64, bytes: &mut Bytes, crc: &mut u32) -> Option<Record> {
    let length = usize::try_from(header & (u64::MAX >> 8)).ok()?;
    let padded = length.checked_add((header >> 56) as usize & 7).filter(|&padded| padded <= bytes.len())?;
    let record = Record::decode(bytes.split_to(padded).slice(..length)).ok()?;
    // Each segment opens with the checksum so far, so that reading can start at any.
    *crc = if record.kind == Record::CRC { record.crc } else { crc32c::crc32c_append(*crc, &record.data) };
    (record.kind != 0 && record.crc == *crc).then_some(record)
}

pub fn read_bounded(path: &Path) -> io::Result<Bytes> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(FILE_BYTES_MAX).read_to_end(&mut bytes)? as u64 == FILE_BYTES_MAX {
        return Err(invalid("a file is far too large"));
    }
    Ok(bytes.into())
}
