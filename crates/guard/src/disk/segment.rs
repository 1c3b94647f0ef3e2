//! The framing of etcd's write-ahead log.
//!
//! A segment is a series of frames, then zeros. A frame is 8 bytes, little-endian, then a record, then padding: the low
//! 56 bits are the record's length, and the low 3 of the top byte are the padding's.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use prost::Message;

use super::format::Record;
use super::invalid;

/// etcd starts a new segment soon after 64 MB.
const FILE_BYTES_MAX: u64 = 512 << 20;
/// A disk writes this much at once, or none of it.
const SECTOR_BYTES: usize = 512;
const HEADER_BYTES: usize = 8;

/// Visits the records of consecutive segments. The last may end in a torn write, which etcd too would drop. Any other bad
/// record is an error, since acknowledged writes may follow it.
pub fn read_all<'a>(
    paths: impl ExactSizeIterator<Item = &'a PathBuf>,
    mut visit: impl FnMut(Record) -> io::Result<()>,
) -> io::Result<()> {
    let (count, mut crc) = (paths.len(), None);
    for (number, path) in (1..).zip(paths) {
        let (segment, mut at) = (read_bounded(path)?, 0);
        while let Some(header) = segment[at..].first_chunk().copied().map(u64::from_le_bytes) {
            let frame = Frame { segment: &segment, at, header };
            let Some(record) = frame.record(crc) else {
                // Zeros end any segment. If they stand in the place of records, the next segment's checksum shows that.
                if frame.is_unwritten(crc) && (header == 0 || number == count) {
                    break;
                }
                return Err(invalid("the log is damaged before its end"));
            };
            (crc, at) = (Some(record.crc), frame.end());
            visit(record)?;
        }
    }
    Ok(())
}

struct Frame<'a> {
    segment: &'a Bytes,
    at: usize,
    header: u64,
}

impl Frame<'_> {
    fn record_end(&self) -> usize {
        self.at + HEADER_BYTES + (self.header & (u64::MAX >> 8)).min(FILE_BYTES_MAX) as usize
    }

    fn end(&self) -> usize {
        self.record_end() + ((self.header >> 56) as usize & 7)
    }

    /// Its record, if that is sound and follows one with the checksum `crc`.
    fn record(&self, crc: Option<u32>) -> Option<Record> {
        if self.end() > self.segment.len() || !self.end().is_multiple_of(HEADER_BYTES) {
            return None;
        }
        let record = Record::decode(self.segment.slice(self.at + HEADER_BYTES..self.record_end())).ok()?;
        // Each segment opens with the checksum so far, so that reading can start at any.
        let before = crc.or((record.kind == Record::CRC).then_some(record.crc))?;
        (record.kind != 0 && record.crc == crc32c::crc32c_append(before, &record.data)).then_some(record)
    }

    /// Whether a frame with no sound record is one that never reached the disk whole: the file ends in it, or one of its
    /// sectors is still zeros. A bad bit in the length can make a whole frame look so, and each such bit is tried.
    fn is_unwritten(&self, crc: Option<u32>) -> bool {
        let is_zeros = |sector: usize| {
            let bytes = self.at.max(sector * SECTOR_BYTES)..self.segment.len().min((sector + 1) * SECTOR_BYTES);
            self.segment[bytes].iter().all(|&byte| byte == 0)
        };
        let mut sectors = self.at / SECTOR_BYTES..self.end().div_ceil(SECTOR_BYTES);
        let is_whole_but_for = |bit: u32| Frame { header: self.header ^ 1 << bit, ..*self }.record(crc).is_some();
        (self.end() > self.segment.len() || sectors.any(is_zeros)) && !(0..u64::BITS).any(is_whole_but_for)
    }
}

pub fn read_bounded(path: &Path) -> io::Result<Bytes> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(FILE_BYTES_MAX).read_to_end(&mut bytes)? as u64 == FILE_BYTES_MAX {
        return Err(invalid("a file is far too large"));
    }
    Ok(bytes.into())
}
