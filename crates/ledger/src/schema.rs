//! What the ledger keeps under which key. Numbers in keys are fixed-width hex, so that they sort.
//! Records are postcard. Every value ends in a checksum, except a chunk, which its body's digest covers.
//!
//! ```text
//! binding                      Binding    the first verifying key
//! keys                         KeySets    there once a second set of keys has been added
//! seat                         Seat       who leads: every write checks it
//! seat/beat                    Beat       shows standbys that the leader lives
//! progress                     Progress   checked and moved by every accept and publish
//! progress/format              u32        the newest format that anything here may have
//! progress/halt                Halt       there while the ledger is known to have gone back
//! progress/pruned              u64        the last id whose batch/ and outcome/ are deleted
//! progress/restore             LastRestore
//! batch/ID                     Record     written once, and once more if the batch is cancelled
//! body/EPOCH/SEQUENCE/CHUNK    bytes      from the upload until the outcome is published
//! outcome/ID                   bytes
//! request/HASH                 (id, digest), by the hash of an idempotency key
//! revoked/NAME                 empty      a worker that may never connect again
//! ```

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::store::Key;
use crate::{BatchId, Digest, Error, KeySetId};

pub const BINDING: &str = "binding";
pub const KEY_SETS: &str = "keys";
pub const SEAT: &str = "seat";
pub const BEAT: &str = "seat/beat";
pub const PROGRESS: &str = "progress";
pub const FORMAT: &str = "progress/format";
pub const HALT: &str = "progress/halt";
pub const PRUNED: &str = "progress/pruned";
pub const RESTORE: &str = "progress/restore";
const CHECKSUM_BYTES: usize = 8;

/// The verifying key that a ledger belongs to, or that a restore is still filling it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Binding {
    Restoring,
    /// Written by release 0.1.
    V1 {
        key: Digest,
    },
    /// The same, in a form that release 0.1 refuses, since it does not look at `progress/format`.
    V2 {
        key: Digest,
    },
}

/// The coordinator that may write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderRecord {
    /// Its name.
    pub name: String,
    /// Where to reach it, as it gave it to [`crate::Ledger::campaign`].
    pub address: String,
    /// Rises with every term.
    pub epoch: u64,
}

/// The value of the key `seat`: who leads, if anybody, and the latest epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seat {
    Vacant { epoch: u64 },
    Held(LeaderRecord),
}

impl Seat {
    pub fn epoch(&self) -> u64 {
        match self {
            Self::Vacant { epoch } | Self::Held(LeaderRecord { epoch, .. }) => *epoch,
        }
    }
}

/// How far the ledger has come. Both are 0 at first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The last id given out.
    pub last_accepted: BatchId,
    /// Every id up to this one has its outcome, and no later one does.
    pub last_published: BatchId,
}

/// A coordinator's finding that the ledger has gone back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    /// What the ledger lacks, in words.
    pub why: String,
    /// The highest id that is known to have been given out.
    pub last_id: BatchId,
}

/// The restore that filled this ledger. Both are 0 if none did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRestore {
    /// The epoch that the restore held, which sets it apart from any other.
    pub epoch: u64,
    /// No id up to this one is given out again.
    pub last_id: BatchId,
}

/// What is known of a batch besides its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The random name that the leader gave the batch at its upload, by which workers know it.
    pub job: u64,
    /// The body's [`crate::digest`].
    pub digest: Digest,
    /// The body's length.
    pub bytes: u64,
    /// When the upload began, in milliseconds since 1970 by the leader's clock.
    pub accepted_at_ms: u64,
    /// The states that it starts from and ends at, if its circuit carries a state.
    pub link: Option<StateTransition>,
    /// Whether its outcome must be a failure.
    pub is_cancelled: bool,
    /// The keys that it is proven with.
    pub key_set: KeySetId,
}

/// The states that a batch goes between. The ledger only keeps them, so that a leader needs no body to compare them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateTransition {
    /// The digest of the state that it starts from.
    pub start: Digest,
    /// The digest of the state that it ends at.
    pub end: Digest,
    /// Whether its client asked that it may start anywhere.
    pub rewinds: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredRecord", into = "StoredRecord")]
pub struct Record {
    pub batch: Batch,
    pub upload: Upload,
    pub chunks: u32,
}

/// A record's fields in the order that they were added, so that a record which an earlier version wrote can be read.
#[derive(Serialize, Deserialize)]
struct StoredRecord {
    job: u64,
    digest: Digest,
    bytes: u64,
    accepted_at_ms: u64,
    upload: Upload,
    chunks: u32,
    #[serde(deserialize_with = "default_if_absent")]
    link: Option<StateTransition>,
    #[serde(deserialize_with = "default_if_absent")]
    is_cancelled: bool,
    #[serde(deserialize_with = "default_if_absent")]
    key_set: KeySetId,
}

/// The checksum has passed, so a field that cannot be read lies past the record's end.
#[expect(clippy::unnecessary_wraps, reason = "serde asks for this signature")]
fn default_if_absent<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(field: D) -> Result<T, D::Error> {
    Ok(T::deserialize(field).unwrap_or_default())
}

impl From<StoredRecord> for Record {
    fn from(stored: StoredRecord) -> Self {
        let StoredRecord { job, digest, bytes, accepted_at_ms, upload, chunks, link, is_cancelled, key_set } = stored;
        Record { batch: Batch { job, digest, bytes, accepted_at_ms, link, is_cancelled, key_set }, upload, chunks }
    }
}

impl From<Record> for StoredRecord {
    fn from(Record { batch, upload, chunks }: Record) -> Self {
        let Batch { job, digest, bytes, accepted_at_ms, link, is_cancelled, key_set } = batch;
        StoredRecord { job, digest, bytes, accepted_at_ms, upload, chunks, link, is_cancelled, key_set }
    }
}

/// One attempt to save a body. Its name is never used again, so a late chunk can spoil no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Upload {
    pub epoch: u64,
    pub sequence: u64,
}

impl Upload {
    pub fn chunk(self, index: u32) -> Key {
        format!("body/{:016x}/{:016x}/{index:08x}", self.epoch, self.sequence)
    }

    /// The chunks of every upload from this one to just before `end`.
    pub fn until(self, end: Self) -> Range<Key> {
        self.chunk(0)..end.chunk(0)
    }

    pub fn next(self) -> Self {
        Self { sequence: self.sequence + 1, ..self }
    }
}

pub fn batch(id: BatchId) -> Key {
    format!("batch/{id:016x}")
}

pub fn outcome(id: BatchId) -> Key {
    format!("outcome/{id:016x}")
}

pub fn request(idempotency_key: &str) -> Key {
    format!("request/{}", blake3::hash(idempotency_key.as_bytes()))
}

pub fn requests() -> Range<Key> {
    under("request")
}

pub fn revocation(worker: &str) -> Key {
    format!("revoked/{worker}")
}

pub fn revocations() -> Range<Key> {
    under("revoked")
}

/// All but the single keys and the revocations, which a restore must not take back.
pub fn contents() -> [Range<Key>; 4] {
    ["batch", "body", "outcome", "request"].map(under)
}

/// Every key whose value ends in a checksum: all but the chunks.
pub fn sealed() -> [Range<Key>; 2] {
    let chunks = under("body");
    ["a".into()..chunks.start, chunks.end.."z".into()]
}

/// Whether the value under this key never changes.
pub fn is_written_once(key: &str) -> bool {
    ["body", "outcome", "request"].iter().any(|folder| under(folder).contains(&key.to_owned()))
}

fn under(folder: &str) -> Range<Key> {
    format!("{folder}/")..format!("{folder}0") // '0' follows '/'.
}

/// The id in a key made by [`batch`] or [`outcome`].
pub fn id_in(key: &str) -> Result<BatchId, Error> {
    let id = key.rsplit('/').next().and_then(|digits| BatchId::from_str_radix(digits, 16).ok());
    id.ok_or_else(|| Error::Damaged(format!("the key {key} holds no id")))
}

/// The leader's heartbeat, which it writes several times a second.
#[derive(Serialize, Deserialize)]
pub struct Beat {
    /// Rises with each beat of a term.
    pub count: u64,
    /// How many workers are linked to the leader.
    pub workers: u32,
}

pub fn encode(record: &impl Serialize) -> Bytes {
    seal(&postcard::to_stdvec(record).expect("records are plain data"))
}

pub fn decode<T: DeserializeOwned>(key: &str, sealed: &Bytes) -> Result<T, Error> {
    postcard::from_bytes(&unseal(key, sealed)?)
        .map_err(|error| Error::Damaged(format!("{key} cannot be read ({error})")))
}

/// Appends a checksum, since neither redb nor etcd checks what it reads back. A value with one is *sealed*.
pub fn seal(bytes: &[u8]) -> Bytes {
    [bytes, &crate::digest(bytes)[..CHECKSUM_BYTES]].concat().into()
}

pub fn unseal(key: &str, sealed: &Bytes) -> Result<Bytes, Error> {
    let bytes = sealed.slice(..sealed.len().saturating_sub(CHECKSUM_BYTES));
    (seal(&bytes) == sealed)
        .then_some(bytes)
        .ok_or_else(|| Error::Damaged(format!("{key} does not match its checksum")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_from_before_links_and_cancels_is_read() {
        let upload = Upload { epoch: 5, sequence: 6 };
        let old = encode(&((1u64, [2u8; 32], 3u64, 4u64), upload, 7u32));
        let batch =
            Batch { job: 1, digest: [2; 32], bytes: 3, accepted_at_ms: 4, link: None, is_cancelled: false, key_set: 0 };
        assert_eq!(decode("batch", &old), Ok(Record { batch, upload, chunks: 7 }));
    }
}
