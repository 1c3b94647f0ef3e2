//! A member's etcd `db` file, read without etcd. Its chunks are values there, or files in the member's folder `bodies`.
//!
//! etcd files each write under its revision, so the file is read once for the place of each key's last value. The file may
//! lack the last writes of etcd's own log, which is why the coordinators' marks must vouch for it.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use prost::Message;
use tutti_files::Held;

use crate::bbolt::Bbolt;
use crate::error::Flaw;
use crate::keyed::{self, BEFORE_QUEUES, Entries, Table};
use crate::old::{Kind, Old};
use crate::schema::payload;

/// Where the file lies in a member's data folder.
pub const PATH: &str = "etcd/member/snap/db";
/// A revision is two numbers with a byte between them. One more byte marks a deletion.
const REVISION_BYTES: usize = 17;

/// The fields of `mvccpb.KeyValue` that matter here.
#[derive(Message)]
struct KeyValue {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "bytes", tag = 5)]
    value: Bytes,
}

struct Index {
    file: Bbolt,
    /// The offset and the length of each key's last write.
    places: BTreeMap<String, (u64, usize)>,
}

/// `None` if the file has never held a ledger.
pub fn open(name: &str, path: &Path) -> Result<Option<Old>, Flaw> {
    let file = Held::from(File::open(path)?);
    // The lock keeps etcd out. That cannot run on a file system that has no locks.
    if let Err(TryLockError::WouldBlock) = file.try_lock_shared() {
        return Err(Flaw::InUse);
    }
    let (file, mut places, mut damage) = (Bbolt::open(file)?, BTreeMap::new(), None);
    file.read_bucket("key", &mut |revision, span| {
        let entry = KeyValue::read(span.bytes.clone())?;
        if revision.get(REVISION_BYTES..) == Some(b"t") && entry.value.is_empty() {
            places.remove(&entry.key);
        } else if entry.key == BEFORE_QUEUES && payload("", &entry.value).is_ok() {
            return Err(Flaw::BeforeQueues); // None of that ledger's values has the checksum of a later one's.
        } else {
            damage = damage.take().or(entry.checked_value().err());
            places.insert(entry.key, (span.offset, span.bytes.len()));
        }
        Ok(())
    })?;
    damage.map_or(Ok(()), Err)?;
    let beside =
        if path.ends_with(PATH) { path.ancestors().nth(Path::new(PATH).iter().count()) } else { path.parent() };
    keyed::open(name, Kind::Member, Index { file, places }, beside.map(|folder| folder.join("bodies")))
}

impl Table for Index {
    fn scan(&self, keys: Range<String>, limit: usize) -> Result<Entries, Flaw> {
        let read = |(key, &(offset, length)): (&String, _)| {
            Ok((key.clone(), KeyValue::read(self.file.read_at(offset, length)?.bytes)?.checked_value()?))
        };
        self.places.range(keys).take(limit).map(read).collect()
    }
}

impl KeyValue {
    fn read(bytes: Bytes) -> Result<Self, Flaw> {
        Self::decode(bytes).map_err(|_| Flaw::damaged("an entry cannot be decoded"))
    }

    /// Each value ends in a checksum of its key and its other bytes.
    fn checked_value(&self) -> Result<Bytes, Flaw> {
        let sum_of = |value| crc32c::crc32c_append(crc32c::crc32c(self.key.as_bytes()), value).to_le_bytes();
        let sound = self.value.split_last_chunk().filter(|(value, sum)| **sum == sum_of(value));
        let (value, _) = sound.ok_or_else(|| Flaw::damaged("an entry does not match its checksum"))?;
        Ok(self.value.slice_ref(value))
    }
}
