//! A ledger as keys and values, which is how redb, etcd and an archive's state all hold it.
//!
//! Numbers in keys are 16 hex digits. Every value ends in a checksum, except a chunk.
//!
//! ```text
//! binding, seat, seat/epoch              progress/{format, revision, restore, restored-from, archive, halt, importing}
//! queue/QUEUE, progress/queue/QUEUE      pruned/QUEUE, gone/QUEUE
//! batch/QUEUE/ID, outcome/QUEUE/ID       body/QUEUE/EPOCH/SEQUENCE/CHUNK, or a file of that name with dots for slashes
//! request/QUEUE/HASH                     request-pack/QUEUE/HASH
//! revoked/NAME                           verifying-key/DIGEST, verifying-key/DIGEST.QUEUE
//! revision/NUMBER, term/ID               coordinator/NAME
//! ```

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tutti_records::{BatchId, Digest};

use crate::error::Flaw;
use crate::old::{Contents, Head, Kind, Old, Queue, Requests, Stored};
use crate::schema::{self, Binding, LastRestore, Pack, QueueRecord, Request, Revision, Seat, decode, payload};

/// Only a ledger from before there were queues has this key.
pub const BEFORE_QUEUES: &str = "progress";
/// A pack of idempotency keys has up to 19 kB.
const PAGE_ENTRIES: usize = 256;

pub type Entries = Vec<(String, Bytes)>;

/// Keys in order, with their values as the ledger wrote them.
pub trait Table: Send + Sync {
    /// The first `limit` entries in `keys`.
    fn scan(&self, keys: Range<String>, limit: usize) -> Result<Entries, Flaw>;
}

impl Table for BTreeMap<String, Bytes> {
    fn scan(&self, keys: Range<String>, limit: usize) -> Result<Entries, Flaw> {
        Ok(self.range(keys).take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}

struct Keyed {
    table: Box<dyn Table>,
    kind: Kind,
    /// The folder of chunks that are files.
    bodies: Option<PathBuf>,
}

/// `None` if the table has never held a ledger.
pub fn open(name: &str, kind: Kind, table: impl Table + 'static, bodies: Option<PathBuf>) -> Result<Option<Old>, Flaw> {
    let keyed = Keyed { table: Box::new(table), kind, bodies };
    let head = keyed.head()?;
    let is_used = head.binding.is_some() || !head.queues.is_empty() || !head.revoked.is_empty();
    Ok(is_used.then(|| Old { name: name.into(), kind, head, contents: Box::new(keyed) }))
}

/// The records and the outcomes among these entries of one queue.
pub fn by_id(entries: impl IntoIterator<Item = (String, Bytes)>) -> Result<BTreeMap<BatchId, Stored>, Flaw> {
    let mut ids = BTreeMap::<_, Stored>::new();
    for (key, value) in entries {
        let stored = ids.entry(schema::id_in(&key)?).or_default();
        if key.starts_with("batch/") {
            stored.record = Some(decode(&key, &value)?);
        } else {
            stored.outcome = Some(payload(&key, &value)?);
        }
    }
    Ok(ids)
}

impl Keyed {
    fn head(&self) -> Result<Head, Flaw> {
        if self.get(BEFORE_QUEUES)?.is_some() {
            return Err(Flaw::BeforeQueues);
        }
        match self.record("progress/format")? {
            None | Some(3 | 4) => {}
            Some(format) => return Err(Flaw::UnknownFormat(format)),
        }
        if let Some(why) = self.record("progress/halt")? {
            return Err(Flaw::Halted(why));
        }
        let binding = match (self.record("binding")?, self.get("progress/importing")?) {
            (Some(Binding::Restoring), _) | (_, Some(_)) => return Err(Flaw::HalfRestored),
            (Some(Binding::Bound { key, id }), None) => Some((id, key)),
            (None, None) => None,
        };
        let seated = self.record("seat")?.map(|(Seat::Vacant { epoch } | Seat::Held { epoch, .. })| epoch);
        let restore: Option<LastRestore> = self.record("progress/restore")?;
        let revision: Revision = self.record("progress/revision")?.unwrap_or_default();
        // Two keys of this folder are notes, and no coordinator has their names.
        let is_coordinator = |(name, _): &&(String, Bytes)| !name.is_empty() && !name.starts_with('#');
        let mut head = Head {
            binding,
            epoch: seated.max(self.record("seat/epoch")?).unwrap_or(0),
            age: (restore.as_ref().map_or(0, |restore| restore.epoch), revision.number),
            revision: Some(revision),
            restore,
            restored_from: self.record("progress/restored-from")?.unwrap_or_default(),
            has_had_archive: self.record::<u64>("progress/archive")? > Some(0),
            coordinators: self.folder("coordinator")?.iter().filter(is_coordinator).count(),
            ..Head::default()
        };
        for (name, _) in [self.folder("queue")?, self.folder("progress/queue")?].concat() {
            head.queues.insert(name.as_str().into(), self.queue(&name)?);
        }
        for (worker, value) in self.folder("revoked")? {
            payload("a revocation", &value)?;
            head.revoked.push(worker);
        }
        for (name, value) in self.folder("verifying-key")? {
            head.verifying_keys.insert(name, payload("a verifying key", &value)?);
        }
        Ok(head)
    }

    fn queue(&self, name: &str) -> Result<Queue, Flaw> {
        let record: Option<QueueRecord> = self.record(&format!("queue/{name}"))?;
        let standing = self.record(&format!("progress/queue/{name}"))?;
        let standing = standing.ok_or_else(|| Flaw::damaged(format!("the progress of `{name}` is missing")))?;
        let last_pruned = self.record(&format!("pruned/{name}"))?.unwrap_or(0);
        let last_gone = self.record(&format!("gone/{name}"))?.or(Some(last_pruned));
        if record.is_none() && !self.table.scan(under(&format!("batch/{name}")), 1)?.is_empty() {
            return Err(Flaw::damaged(format!("the record of `{name}` is missing")));
        }
        Ok(Queue { record: record.map(Into::into), standing, last_pruned, last_gone })
    }

    fn get(&self, key: &str) -> Result<Option<Bytes>, Flaw> {
        Ok(self.table.scan(key.into()..after(key), 1)?.pop().map(|(_, value)| value))
    }

    fn record<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Flaw> {
        self.get(key)?.map(|value| decode(key, &value)).transpose()
    }

    /// The entries of a small folder, by their names in it.
    fn folder(&self, folder: &str) -> Result<Entries, Flaw> {
        self.walk(folder).map(|entry| entry.map(|(key, value)| (key[folder.len() + 1..].into(), value))).collect()
    }

    /// The entries of a folder, a page at a time. An error ends them.
    fn walk(&self, folder: &str) -> impl Iterator<Item = Result<(String, Bytes), Flaw>> + use<'_> {
        let mut rest = Some(under(folder));
        let pages = std::iter::from_fn(move || {
            let keys = rest.take()?;
            Some(match self.table.scan(keys.clone(), PAGE_ENTRIES) {
                Ok(page) => {
                    rest = page.last().map(|(last, _)| after(last)..keys.end);
                    page.into_iter().map(Ok).collect()
                }
                Err(flaw) => vec![Err(flaw)],
            })
        });
        pages.flatten()
    }
}

impl Contents for Keyed {
    fn ids(&self, queue: &str, ids: RangeInclusive<BatchId>) -> Result<BTreeMap<BatchId, Stored>, Flaw> {
        let scan = |folder| {
            let key = |id| format!("{folder}/{queue}/{id:016x}");
            self.table.scan(key(ids.start())..after(&key(ids.end())), usize::MAX)
        };
        by_id([scan("batch")?, scan("outcome")?].concat())
    }

    fn requests<'a>(&'a self, queue: &'a str) -> Requests<'a> {
        let loose = self.walk(&format!("request/{queue}")).map(|entry| {
            let (key, value) = entry?;
            Ok((schema::hash_in(&key)?, decode(&key, &value)?))
        });
        let mut covered = None;
        let packs = self.walk(&format!("request-pack/{queue}")).map(Some).chain([None]);
        let packed = packs.flat_map(move |entry| match unpack(entry, &mut covered) {
            Ok(requests) => requests.into_iter().map(Ok).collect(),
            Err(flaw) => vec![Err(flaw)],
        });
        Box::new(loose.chain(packed))
    }

    fn chunk(&self, key: &str) -> Result<Option<Bytes>, Flaw> {
        let (None, Some(folder)) = (self.get(key)?, &self.bodies) else { return self.get(key) };
        let file = match std::fs::read(folder.join(key.replace('/', "."))) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => Bytes::from(file?),
        };
        if self.kind != Kind::Member {
            return Ok(Some(file));
        }
        // A member's file begins with a checksum. Another member may have a chunk that is damaged here.
        let sum_of = |chunk| crc32c::crc32c_append(crc32c::crc32c(chunk), key.as_bytes()).to_le_bytes();
        Ok(file.split_first_chunk().filter(|(sum, chunk)| **sum == sum_of(chunk)).map(|(_, it)| file.slice_ref(it)))
    }

    /// The ledger keeps its latest revisions, and for older ones the number of each term's last.
    fn has_bypassed(&self, earlier: Revision) -> Result<bool, Flaw> {
        if earlier.number == 0 {
            return Ok(false);
        }
        Ok(match self.record::<Revision>(&format!("revision/{:016x}", earlier.number))? {
            Some(kept) => kept != earlier,
            None => self.record(&format!("term/{:016x}", earlier.term))? < Some(earlier.number),
        })
    }
}

/// The keys of the next pack, which must go on from the hash that is `covered`. `entry` is `None` after the last pack.
fn unpack(
    entry: Option<Result<(String, Bytes), Flaw>>,
    covered: &mut Option<Digest>,
) -> Result<BTreeMap<Digest, Request>, Flaw> {
    let pack: Option<Pack> = entry.transpose()?.map(|(key, value)| decode(&key, &value)).transpose()?;
    match pack {
        Some(pack) if covered.replace(pack.last) == pack.after => Ok(pack.requests),
        None if covered.is_none_or(|last| last == [u8::MAX; 32]) => Ok(BTreeMap::new()),
        _ => Err(Flaw::damaged("a pack of idempotency keys is missing")),
    }
}

fn under(folder: &str) -> Range<String> {
    format!("{folder}/")..format!("{folder}0") // '0' follows '/'.
}

/// The first key after this one.
fn after(key: &str) -> String {
    format!("{key}\0")
}
