//! A backup file. It is read once for the places of its items, and then each item is read when it is needed.
//!
//! ```text
//! a title that names the format, then items, each after its length (u32, little-endian), then the BLAKE3 hash of all that
//! format 3: Head; for each queue, every Body, every Batch from the newest, Queue and every Request; then the rest
//! ```

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tutti_records::{BatchId, Digest, QueueName, Standing};

use crate::error::Flaw;
use crate::old::{Contents, Head, Kind, Old, Queue, Requests, Stored};
use crate::schema::{self, Age, Binding, QueueRecord, Record};

/// The title is this, the format in decimal and a newline, padded with zero bytes.
pub const MAGIC: &str = "tutti ledger ";
const TITLE_BYTES: u64 = 16;

#[derive(Deserialize)]
enum Item {
    /// One more byte follows if the ledger has had an archive.
    Head {
        binding: Option<Binding>,
        epoch: u64,
        age: Age,
    },
    Body {
        queue: QueueName,
        id: BatchId,
        body: Bytes,
    },
    Batch {
        queue: QueueName,
        id: BatchId,
        record: Option<Record>,
        outcome: Option<Bytes>,
    },
    Queue {
        name: QueueName,
        record: Option<QueueRecord>,
        standing: Standing,
        last_pruned: BatchId,
    },
    Request {
        queue: QueueName,
        hash: String,
        id: BatchId,
        digest: Digest,
    },
    Revocation {
        worker: String,
    },
    LostBody {
        _queue: QueueName,
        _id: BatchId,
    },
    VerifyingKey {
        digest: String,
        key: Bytes,
    },
}

/// A file whose hash has been checked. It may have any format.
pub struct Items {
    pub format: u32,
    pub hash: Digest,
    file: File,
    /// The offset of the hash.
    end: u64,
}

struct Backup {
    items: Items,
    queues: BTreeMap<QueueName, Offsets>,
}

#[derive(Default)]
struct Offsets {
    bodies: BTreeMap<BatchId, u64>,
    /// The newest id, and the offset of each batch from that one down.
    newest: BatchId,
    batches: Vec<u64>,
    /// The offset of the first idempotency key, and how many follow it.
    requests: (u64, usize),
}

impl Items {
    pub fn open(file: File) -> Result<Self, Flaw> {
        let (mut title, mut hash) = ([0; TITLE_BYTES as usize], Digest::default());
        let end = file.metadata()?.len().saturating_sub(hash.len() as u64);
        file.read_exact_at(&mut title, 0)?;
        file.read_exact_at(&mut hash, end)?;
        (&file).rewind()?;
        let is_whole = blake3::Hasher::new().update_reader(BufReader::new(&file).take(end))?.finalize() == hash;
        let format = || str::from_utf8(&title).ok()?.strip_prefix(MAGIC)?.split_once('\n')?.0.parse().ok();
        let format = format().filter(|_| is_whole).ok_or_else(|| Flaw::damaged("it does not match its hash"))?;
        Ok(Self { format, hash, file, end })
    }

    /// Every item, after its offset, and with any bytes that follow its last field. An error ends them.
    pub fn all<T: DeserializeOwned>(&self) -> impl Iterator<Item = Result<(u64, T, Vec<u8>), Flaw>> {
        self.from(TITLE_BYTES)
    }

    fn from<T: DeserializeOwned>(&self, mut next: u64) -> impl Iterator<Item = Result<(u64, T, Vec<u8>), Flaw>> {
        std::iter::from_fn(move || {
            let offset = Some(std::mem::replace(&mut next, self.end)).filter(|&offset| offset < self.end)?;
            Some(self.bytes_at(offset).and_then(|bytes| {
                let (item, rest) = postcard::take_from_bytes(&bytes).map_err(|_| malformed())?;
                next = offset + 4 + bytes.len() as u64;
                Ok((offset, item, rest.into()))
            }))
        })
    }

    fn at(&self, offset: u64) -> Result<Item, Flaw> {
        postcard::from_bytes(&self.bytes_at(offset)?).map_err(|_| malformed())
    }

    fn bytes_at(&self, offset: u64) -> Result<Vec<u8>, Flaw> {
        let mut length = [0; 4];
        self.file.read_exact_at(&mut length, offset)?;
        let length = Some(u32::from_le_bytes(length)).filter(|&it| offset + 4 + u64::from(it) <= self.end);
        let mut bytes = vec![0; length.ok_or_else(malformed)? as usize];
        self.file.read_exact_at(&mut bytes, offset + 4)?;
        Ok(bytes)
    }
}

/// Opens a backup of format 3.
pub fn open(name: &str, items: Items) -> Result<Old, Flaw> {
    let (mut head, mut queues) = (Head::default(), BTreeMap::<_, Offsets>::new());
    for item in items.all() {
        let (offset, item, flags) = item?;
        match item {
            Item::Head { binding, epoch, age } => {
                head.binding = match binding {
                    Some(Binding::Restoring) => return Err(Flaw::HalfRestored),
                    Some(Binding::Bound { key, id }) => Some((id, key)),
                    None => None,
                };
                (head.epoch, head.age, head.has_had_archive) = (epoch, age, flags.first() == Some(&1));
            }
            Item::Body { queue, id, .. } => _ = queues.entry(queue).or_default().bodies.insert(id, offset),
            Item::Batch { queue, id, .. } => {
                let Offsets { newest, batches, .. } = queues.entry(queue).or_default();
                *newest = id.max(*newest);
                batches.push(offset);
            }
            Item::Queue { name, record, standing, last_pruned } => {
                let record = record.map(Into::into);
                head.queues.insert(name, Queue { record, standing, last_pruned, last_gone: None });
            }
            Item::Request { queue, .. } => match &mut queues.entry(queue).or_default().requests {
                none @ (_, 0) => *none = (offset, 1),
                (_, count) => *count += 1,
            },
            Item::Revocation { worker } => head.revoked.push(worker),
            Item::LostBody { .. } => {} // The conversion finds no body for that batch.
            Item::VerifyingKey { digest, key } => _ = head.verifying_keys.insert(digest, key),
        }
    }
    Ok(Old { name: name.into(), kind: Kind::Backup, head, contents: Box::new(Backup { items, queues }) })
}

impl Contents for Backup {
    fn ids(&self, queue: &str, ids: RangeInclusive<BatchId>) -> Result<BTreeMap<BatchId, Stored>, Flaw> {
        let Some(Offsets { newest, batches, .. }) = self.queues.get(queue) else { return Ok(BTreeMap::new()) };
        let offsets = ids.filter_map(|id| Some((id, *batches.get(newest.checked_sub(id)? as usize)?)));
        let read = |(wanted, offset)| match self.items.at(offset)? {
            Item::Batch { id, record, outcome, .. } if id == wanted => Ok((id, Stored { record, outcome })),
            _ => Err(malformed()),
        };
        offsets.map(read).collect()
    }

    fn requests<'a>(&'a self, queue: &'a str) -> Requests<'a> {
        let (first, count) = self.queues.get(queue).map_or((0, 0), |offsets| offsets.requests);
        Box::new(self.items.from(first).take(count).map(move |item| match item?.1 {
            Item::Request { queue: own, hash, id, digest } if *own == *queue => {
                Ok((schema::hash_in(&hash)?, (id, digest)))
            }
            _ => Err(malformed()),
        }))
    }

    fn body(&self, queue: &str, id: BatchId) -> Result<Option<Bytes>, Flaw> {
        let Some(&offset) = self.queues.get(queue).and_then(|offsets| offsets.bodies.get(&id)) else { return Ok(None) };
        let Item::Body { body, .. } = self.items.at(offset)? else { return Err(malformed()) };
        Ok(Some(body))
    }
}

pub fn malformed() -> Flaw {
    Flaw::damaged("its items are not those of a backup")
}
