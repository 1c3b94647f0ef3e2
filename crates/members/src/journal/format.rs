//! The journal's files, and reading them.
//!
//! ```text
//! journal          "tuttimem" | format: u8 | the format's complement: u8 | frame(Record) ...
//! snapshot-NUMBER  frame(Catalogue)
//! bodies-NUMBER    an earlier journal, which stays for the bodies in it
//! frame            length: u32 | CRC-32C: u32 | postcard
//! ```
//!
//! A body's bytes follow its record, outside the frame, so that they can be erased.
//!
//! A torn or damaged journal is read up to its first bad frame, and is then just an old disk. It also ends at a bad body that no
//! `Synced` follows, since a power cut may have kept that body's entry and lost its bytes. One that does not even lead to its
//! snapshot is *unreadable*, which is not the same as empty.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Log;
use crate::blob::Blob;
use crate::boot::{Boot, Unreadable};
use crate::catalogue::{Entry, Vote};

pub const JOURNAL: &str = "journal";
pub const SNAPSHOTS: &str = "snapshot-";
pub const OLD_JOURNALS: &str = "bodies-";
pub const MAGIC: &[u8] = b"tuttimem";
pub const FORMAT: u8 = 2;
pub const HEAD_BYTES: usize = MAGIC.len() + 2;
const FRAME_HEAD_BYTES: usize = 8;
/// Reading skips the large bodies, and passes over the small ones.
const READ_BYTES_MIN: u64 = 64 << 10;

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// The first record: the number of the snapshot's file, which is this journal's number too.
    Snapshot(u64),
    Vote(Vote),
    Append(Entry),
    TruncateFrom(u64),
    /// The blob's bytes follow.
    Body(Blob),
    /// A body in an earlier journal.
    Held(Place),
    /// All before this record was synced before it was written.
    Synced,
}

/// Where a body's bytes are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub blob: Blob,
    pub journal: u64,
    pub offset: u64,
}

impl Place {
    pub fn end(&self) -> u64 {
        self.offset + self.blob.length
    }
}

/// What follows a journal's last `Synced`.
#[derive(Default)]
pub struct Tail {
    /// From there to the last vote or entry. A bad body in this part would cost the log that record.
    pub records: Range<u64>,
    /// If their sync has failed, the kernel may go on showing these bytes and never write them. So they are written again.
    pub bodies: BTreeMap<Place, Bytes>,
}

/// What a journal holds.
pub struct Contents {
    pub number: u64,
    pub length: u64,
    pub tail: Tail,
    /// Only the vote, if the snapshot is unreadable.
    pub log: Log,
    pub has_snapshot: bool,
    pub places: BTreeSet<Place>,
}

impl Contents {
    pub fn nothing() -> Self {
        let log = Log::after(Default::default());
        Self { number: 0, length: 0, tail: Tail::default(), log, has_snapshot: false, places: [].into() }
    }
}

/// Reads the journal's files, and notes whether a read has failed. `None` if the boot has ended.
pub struct Reader<'a> {
    pub boot: &'a Boot,
    files: &'a [String],
    pub has_failed: bool,
    /// The part of the journal that was read last.
    window: (u64, Bytes),
}

impl<'a> Reader<'a> {
    pub fn new(boot: &'a Boot, files: &'a [String]) -> Self {
        Self { boot, files, has_failed: false, window: Default::default() }
    }

    pub async fn whole(&mut self, name: String) -> Option<Bytes> {
        let bytes = self.boot.read(name.clone()).await?;
        Some(self.or_empty(&name, bytes))
    }

    /// These bytes of the journal, or as many as it has.
    pub async fn part(&mut self, offset: u64, length: u64) -> Option<Bytes> {
        if offset < self.window.0 || offset + length > self.window.0 + self.window.1.len() as u64 {
            let bytes = self.boot.read_part(JOURNAL.into(), offset, length.max(READ_BYTES_MIN)).await?;
            self.window = (offset, self.or_empty(JOURNAL, bytes));
        }
        let rest = self.window.1.slice((offset - self.window.0) as usize..);
        Some(rest.slice(..rest.len().min(length as usize)))
    }

    fn or_empty(&mut self, name: &str, bytes: Result<Bytes, Unreadable>) -> Bytes {
        self.has_failed |= bytes.is_err() && self.files.iter().any(|file| file == name);
        bytes.unwrap_or_default()
    }

    /// The record at `offset` unless its frame is bad, and the frame's end.
    async fn record(&mut self, offset: u64) -> Option<(Option<Record>, u64)> {
        let head = self.part(offset, FRAME_HEAD_BYTES as u64).await?;
        let length = FRAME_HEAD_BYTES as u64 + head.first_chunk().map_or(0, |it| u64::from(u32::from_be_bytes(*it)));
        Some((unframe(&mut &self.part(offset, length).await?[..]), offset + length))
    }

    pub async fn contents(&mut self) -> Option<Contents> {
        let (Some(Record::Snapshot(number)), mut length) = self.record(HEAD_BYTES as u64).await? else {
            return Some(Contents::nothing());
        };
        let (mut records, mut synced, mut tail) = (Vec::new(), 0, Tail::default());
        while let (Some(record), end) = self.record(length).await? {
            length = end;
            match record {
                Record::Synced => (synced, tail.records) = (records.len(), end..end),
                Record::Body(blob) => {
                    records.push(Record::Held(Place { blob, journal: number, offset: end }));
                    length += blob.length;
                }
                record => {
                    records.push(record);
                    tail.records.end = end;
                }
            }
        }
        let snapshot = unframe(&mut &self.whole(snapshot_file(number)).await?[..]);
        let (has_snapshot, mut places) = (snapshot.is_some(), BTreeSet::new());
        let mut log = Log::after(snapshot.unwrap_or_default());
        for (k, record) in records.into_iter().enumerate() {
            match record {
                Record::Held(place) => {
                    if k >= synced && place.journal == number {
                        let bytes = self.part(place.offset, place.blob.length).await?;
                        if !place.blob.matches(&bytes) {
                            break;
                        }
                        tail.bodies.insert(place, bytes);
                    }
                    places.insert(place);
                }
                record if has_snapshot || matches!(record, Record::Vote(_)) => log.apply(record),
                _ => {}
            }
        }
        Some(Contents { number, length, tail, log: log.tidied(), has_snapshot, places })
    }
}

pub fn snapshot_file(number: u64) -> String {
    format!("{SNAPSHOTS}{number:016x}")
}

pub fn old_journal_file(number: u64) -> String {
    format!("{OLD_JOURNALS}{number:016x}")
}

pub fn frame(value: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([0; FRAME_HEAD_BYTES]);
    *out = postcard::to_extend(value, std::mem::take(out)).expect("every record has a known length");
    let (head, body) = out[start..].split_at_mut(FRAME_HEAD_BYTES);
    head[..4].copy_from_slice(&u32::try_from(body.len()).expect("a catalogue is under 4 GiB").to_be_bytes());
    head[4..].copy_from_slice(&crc32c::crc32c(body).to_be_bytes());
}

pub fn framed(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    frame(value, &mut bytes);
    bytes.into()
}

pub fn unframe<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
    *bytes = rest;
    (crc32c::crc32c(body) == u32::from_be_bytes(*checksum)).then(|| postcard::from_bytes(body).ok())?
}
