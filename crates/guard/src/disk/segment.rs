//! The framing of etcd's write-ahead log.
//!
//! A segment is a series of frames, then zeros. A frame is 8 bytes, little-endian, then a record, then padding: the low
//! 56 bits are the record's length, and the low 3 of the top byte are the padding's.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::iter::successors;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use prost::Message;

use super::format::Record;
use super::{invalid, pulse};

/// etcd starts a new segment soon after 64 MB.
const FILE_BYTES_MAX: u64 = 512 << 20;
/// etcd takes no request of over 1.5 MiB.
const WINDOW_BYTES: u64 = 2 << 20;
/// A disk writes this much at once, or none of it.
const SECTOR_BYTES: usize = 512;
const HEADER_BYTES: usize = 8;

/// Visits the records of consecutive segments. The last may end in a torn write, which etcd too would drop. Any other bad
/// record is an error, since acknowledged writes may follow it.
pub fn read_all<'a>(
    paths: impl ExactSizeIterator<Item = &'a PathBuf>,
    mut visit: impl FnMut(Record) -> io::Result<()>,
) -> io::Result<Tail> {
    let (count, mut crc, mut tail) = (paths.len(), None, Tail::default());
    for (number, path) in (1..).zip(paths) {
        let (segment, mut at) = (read_bounded(path)?, 0);
        while let Some(frame) = Frame::at(&segment, at) {
            let Some(record) = frame.record(crc) else {
                // Zeros end any segment. If they stand in the place of records, the next segment's checksum shows that.
                if frame.is_unwritten(crc) && (frame.header == 0 || number == count) && !frame.was_synced() {
                    break;
                }
                return Err(invalid("the log is damaged before its end"));
            };
            (crc, at) = (Some(record.crc), frame.end());
            visit(record)?;
        }
        tail = Tail { path: path.clone(), at, crc: crc.unwrap_or_default() };
    }
    Ok(tail)
}

/// Where a log's next record belongs.
#[derive(Clone, Default)]
pub struct Tail {
    path: PathBuf,
    at: usize,
    crc: u32,
}

impl Tail {
    /// Visits the records that a running etcd has written since, as far as they are sound. `paths` are its segments, in order.
    pub fn read_on(&mut self, paths: impl Iterator<Item = PathBuf>, mut visit: impl FnMut(Record)) -> io::Result<()> {
        for path in paths {
            if path > self.path {
                *self = Self { path: path.clone(), ..Self::default() };
            }
            while path == self.path && self.read_window(&mut visit)? {}
        }
        Ok(())
    }

    /// Says whether there was any record.
    fn read_window(&mut self, visit: &mut impl FnMut(Record)) -> io::Result<bool> {
        let (mut file, mut window, start) = (File::open(&self.path)?, Vec::new(), self.at);
        file.seek(SeekFrom::Start(start as u64))?;
        file.take(WINDOW_BYTES).read_to_end(&mut window)?;
        let window = Bytes::from(window);
        while let Some(frame) = Frame::at(&window, self.at - start)
            && let Some(record) = frame.record((self.at > 0).then_some(self.crc))
        {
            (self.crc, self.at) = (record.crc, start + frame.end());
            visit(record);
        }
        Ok(self.at > start)
    }

    /// Adds a record, in the place of any torn write. The segment is replaced whole, so a crash leaves it as it was.
    pub fn append(&self, kind: i64, data: Bytes) -> io::Result<()> {
        let record = Record { kind, crc: crc32c::crc32c_append(self.crc, &data), data }.encode_to_vec();
        let padding = record.len().next_multiple_of(HEADER_BYTES) - record.len();
        let header = record.len() as u64 | if padding == 0 { 0 } else { (0x80 | padding as u64) << 56 };
        let old = read_bounded(&self.path)?;
        let bytes = [&old[..self.at], &header.to_le_bytes(), &record, &[0; HEADER_BYTES][..padding]].concat();

        let new = self.path.with_extension("tmp");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&new)?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len().max(old.len()) as u64)?;
        file.sync_all()?;
        std::fs::rename(new, &self.path)?;
        File::open(self.path.parent().expect("it is in a folder"))?.sync_all()
    }
}

struct Frame<'a> {
    segment: &'a Bytes,
    at: usize,
    header: u64,
}

impl<'a> Frame<'a> {
    fn at(segment: &'a Bytes, at: usize) -> Option<Self> {
        Some(Self { segment, at, header: u64::from_le_bytes(*segment.get(at..)?.first_chunk()?) })
    }

    fn record_end(&self) -> usize {
        self.at + HEADER_BYTES + (self.header & (u64::MAX >> 8)).min(FILE_BYTES_MAX) as usize
    }

    fn end(&self) -> usize {
        self.record_end() + ((self.header >> 56) as usize & 7)
    }

    fn unchecked_record(&self) -> Option<Record> {
        if self.header == 0 || self.end() > self.segment.len() || !self.end().is_multiple_of(HEADER_BYTES) {
            return None;
        }
        Record::decode(self.segment.slice(self.at + HEADER_BYTES..self.record_end())).ok()
    }

    /// Its record, if that is sound and follows one with the checksum `crc`.
    fn record(&self, crc: Option<u32>) -> Option<Record> {
        let record = self.unchecked_record()?;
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

    /// Whether later records show that this frame had reached the disk. etcd saves entries, then its state, and syncs them
    /// before it writes any more. So nothing is torn that comes before an entry, a state and a third record.
    fn was_synced(&self) -> bool {
        let next = |(frame, record): &(Self, Record)| {
            let next = Self::at(self.segment, frame.end())?;
            next.record(Some(record.crc)).map(|record| (next, record))
        };
        let later = (self.at..).step_by(HEADER_BYTES).map_while(|at| Self::at(self.segment, at));
        later.filter_map(|frame| frame.unchecked_record().map(|record| (frame, record))).any(|first| {
            let kinds = Vec::from_iter(successors(Some(first), next).take(3).map(|(_, record)| record.kind));
            matches!(kinds[..], [Record::ENTRY, Record::STATE, _])
        })
    }
}

pub fn read_bounded(path: &Path) -> io::Result<Bytes> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(FILE_BYTES_MAX).read_to_end(&mut bytes)? as u64 == FILE_BYTES_MAX {
        return Err(invalid("a file is far too large"));
    }
    pulse::beat();
    Ok(bytes.into())
}
