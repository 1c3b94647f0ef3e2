//! Reading a member's log, and adding to it.

use std::fs;
use std::path::PathBuf;

use prost::Message;

use crate::rig::Rig;

const ENTRY: i64 = 2;

/// A record of etcd's log.
#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(uint32, tag = 2)]
    crc: u32,
    #[prost(bytes, tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
pub struct Entry {
    #[prost(int32, tag = 1)]
    pub kind: i32,
    #[prost(uint64, tag = 2)]
    pub term: u64,
    #[prost(uint64, tag = 3)]
    pub index: u64,
    #[prost(bytes, tag = 4)]
    pub data: Vec<u8>,
}

/// A young member's only segment, its bytes, and where each of its frames begins.
pub fn segment(rig: &Rig, member: usize) -> (PathBuf, Vec<u8>, Vec<usize>) {
    let path = rig.data_dir(member).join("etcd/member/wal/0000000000000000-0000000000000000.wal");
    let (bytes, mut frames, mut at) = (fs::read(&path).unwrap(), Vec::new(), 0);
    while let header @ 1.. = u64::from_le_bytes(*bytes[at..].first_chunk().unwrap()) {
        frames.push(at);
        at += 8 + header as u32 as usize + (header >> 56 & 7) as usize;
    }
    (path, bytes, frames)
}

fn record_bytes(segment: &[u8], frame: usize) -> usize {
    u32::from_le_bytes(*segment[frame..].first_chunk().unwrap()) as usize
}

fn record(segment: &[u8], frame: usize) -> Record {
    Record::decode(&segment[frame + 8..][..record_bytes(segment, frame)]).unwrap()
}

pub fn entries(rig: &Rig, member: usize) -> Vec<Entry> {
    let (_, bytes, frames) = segment(rig, member);
    let records = frames.into_iter().map(|frame| record(&bytes, frame)).filter(|record| record.kind == ENTRY);
    records.map(|record| Entry::decode(&record.data[..]).unwrap()).collect()
}

/// The member must be down.
pub fn append(rig: &Rig, member: usize, entries: impl Iterator<Item = Entry>) {
    let (path, mut bytes, frames) = segment(rig, member);
    let last = *frames.last().unwrap();
    let (mut at, mut crc) = ((last + 8 + record_bytes(&bytes, last)).next_multiple_of(8), record(&bytes, last).crc);
    for data in entries.map(|entry| entry.encode_to_vec()) {
        crc = crc32c::crc32c_append(crc, &data);
        let record = Record { kind: ENTRY, crc, data }.encode_to_vec();
        let padding = record.len().next_multiple_of(8) - record.len();
        let header = (record.len() | (0x80 | padding) << 56).to_le_bytes();
        bytes[at..][..8 + record.len()].copy_from_slice(&[&header, &record[..]].concat());
        at += 8 + record.len() + padding;
    }
    fs::write(path, bytes).unwrap();
}
