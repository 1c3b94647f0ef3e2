//! What the packs' indexes add to the cache's rows. It is sorted by the keys' first bytes, through a scratch file if it is large,
//! so that a build writes each row once, within a fixed amount of memory.
//!
//! | A row's key is the hash of | The row |
//! |---|---|
//! | A kind, a queue, and an id without its last byte | That last byte of each id, with its entry's position |
//! | An idempotency key's subject | The position of each entry that has it |
//! | A pack's first position | The pack's last entry, which vouches for the pack's index |

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustc_hash::FxHashMap;
use tutti_records::{BatchId, Digest, digest};

use crate::entry::Mark;
use crate::layout::Position;
use crate::object::encode;
use crate::pack::{Index, SubjectRef};
use crate::rows::{Failure, Key, push_record};

const MEMORY_BYTES: usize = 16 << 20;

/// The byte that tells a subject from the others in its row, and an entry that has the subject.
pub type Item = (u8, Position);

pub struct Additions {
    /// By the first byte of their keys.
    parts: Vec<Part>,
    /// The rows of ids, by their queues and then by [`ids_of`]. They get their keys only when they join the parts.
    ids: FxHashMap<String, FxHashMap<(u8, BatchId), Vec<u8>>>,
    bytes: usize,
    /// Where the scratch file goes. Without a folder, everything stays in memory.
    folder: Option<PathBuf>,
    scratch: Option<File>,
}

#[derive(Clone, Default)]
struct Part {
    records: Vec<u8>,
    /// Where its other records are in the scratch file, and their hashes.
    spilled: Vec<(Range<u64>, Digest)>,
}

impl Additions {
    pub fn new(folder: Option<PathBuf>) -> Additions {
        Additions { parts: vec![Part::default(); 256], ids: FxHashMap::default(), bytes: 0, folder, scratch: None }
    }

    pub fn take(&mut self, index: &Index, last: Mark) -> Result<(), Failure> {
        self.push(key_of_pack(index.first), &encode(&last));
        index.visit_subjects(|subject, encoded, position| {
            let (of_ids, mut buffer) = (ids_of(&subject), [0; 21]);
            let item: Item = (of_ids.map_or(0, |(.., last_byte)| last_byte), position);
            let item = postcard::to_slice(&item, &mut buffer).expect("an item has at most 21 bytes");
            let Some((queue, row, _)) = of_ids else { return self.push(key_of(encoded), item) };
            let rows = match self.ids.get_mut(queue) {
                Some(rows) => rows,
                None => self.ids.entry(queue.into()).or_default(),
            };
            rows.entry(row).or_default().extend_from_slice(item);
            self.bytes += item.len();
        })?;
        if self.bytes >= MEMORY_BYTES { self.spill() } else { Ok(()) }
    }

    /// All the records whose keys begin with this byte.
    pub fn part(&mut self, first_byte: u8) -> Result<Vec<u8>, Failure> {
        self.sort_ids();
        let Part { mut records, spilled } = std::mem::take(&mut self.parts[usize::from(first_byte)]);
        for (place, hash) in spilled {
            let start = records.len();
            records.resize(start + (place.end - place.start) as usize, 0);
            self.scratch.as_ref().expect("records were spilled").read_exact_at(&mut records[start..], place.start)?;
            if digest(&records[start..]) != hash {
                return Err("its scratch file is damaged".into());
            }
        }
        Ok(records)
    }

    fn push(&mut self, key: Key, bytes: &[u8]) {
        push_record(&mut self.parts[usize::from(key[0])].records, &key, bytes);
        self.bytes += key.len() + bytes.len();
    }

    fn sort_ids(&mut self) {
        for (queue, rows) in std::mem::take(&mut self.ids) {
            rows.into_iter().for_each(|(row, items)| self.push(key_of_ids(&queue, row), &items));
        }
    }

    fn spill(&mut self) -> Result<(), Failure> {
        self.sort_ids();
        self.bytes = 0;
        let scratch = match (&mut self.scratch, &self.folder) {
            (Some(scratch), _) => scratch,
            (none, Some(folder)) => none.insert(tempfile::tempfile_in(folder)?),
            (None, None) => return Ok(()),
        };
        let mut end = scratch.metadata()?.len();
        for part in &mut self.parts {
            let start = end;
            end += part.records.len() as u64;
            scratch.write_all_at(&part.records, start)?;
            part.spilled.push((start..end, digest(&part.records)));
            part.records.clear();
        }
        Ok(())
    }
}

/// A subject's row, and the byte that tells the subject from the others there.
pub fn row_of(subject: SubjectRef, encoded: &[u8]) -> (Key, u8) {
    ids_of(&subject).map_or_else(|| (key_of(encoded), 0), |(queue, row, last_byte)| (key_of_ids(queue, row), last_byte))
}

pub fn key_of_pack(first: Position) -> Key {
    key_of(&encode(&(u8::MAX, first)))
}

/// If the subject is an id: its queue, its kind and all but the last byte of the id, and that byte.
fn ids_of<'a>(subject: &SubjectRef<'a>) -> Option<(&'a str, (u8, BatchId), u8)> {
    match *subject {
        SubjectRef::Accepted { queue, id } => Some((queue, (0, id >> 8), id as u8)),
        SubjectRef::Outcome { queue, id } => Some((queue, (1, id >> 8), id as u8)),
        SubjectRef::Key { .. } => None,
    }
}

/// The first byte that is hashed tells the kinds of rows apart. In an idempotency key's subject it is 2.
fn key_of_ids(queue: &str, row: (u8, BatchId)) -> Key {
    key_of(&encode(&(row, queue)))
}

fn key_of(bytes: &[u8]) -> Key {
    *digest(bytes).first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spilled_records_come_back_or_else_their_damage_shows() {
        let folder = tempfile::tempdir().unwrap();
        let mut additions = Additions::new(Some(folder.path().into()));
        for round in 0..3 {
            (0..=u8::MAX).for_each(|byte| additions.push([byte; 24], &[round]));
            if round < 2 {
                additions.spill().unwrap();
            }
        }
        additions.scratch.as_ref().unwrap().write_all_at(&[1], 0).unwrap();
        assert!(additions.part(0).is_err());
        for byte in 1..=u8::MAX {
            let mut expected = Vec::new();
            [2, 0, 1].into_iter().for_each(|round| push_record(&mut expected, &[byte; 24], &[round]));
            assert_eq!(additions.part(byte).unwrap(), expected);
        }
    }
}
