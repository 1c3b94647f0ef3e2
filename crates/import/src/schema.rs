//! The records of formats 3 and 4, as postcard reads them. Nothing here may ever change.
//!
//! The types that come from `tutti_records` have the same bytes in the old ledger as in the log, whose format pins them.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_records::{
    self as new, BatchId, Digest, KeySets, LastIds, LedgerId, QueueName, Seed, StateTransition, digest,
};

use crate::error::Flaw;

const CHECKSUM_BYTES: usize = 8;

/// The id and the request's digest that an idempotency key stands for.
pub type Request = (BatchId, Digest);

/// The epoch of a ledger's last restore, and the number of changes since. It rises with each change.
pub type Age = (u64, u64);

#[derive(Clone, Copy, Deserialize)]
pub enum Binding {
    Restoring,
    Bound { key: Digest, id: LedgerId },
}

#[derive(Deserialize)]
pub enum Seat {
    Vacant { epoch: u64 },
    Held { _name: String, _address: String, epoch: u64 },
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LastRestore {
    pub epoch: u64,
    pub last_ids: LastIds,
}

/// The ledger after some change. The digest covers every change that led there.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    pub number: u64,
    digest: Digest,
    seat: u64,
    pub term: u64,
}

/// How far a coordinator, or an archive's entry, has seen the ledger get.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub restore: LastRestore,
    pub revision: Revision,
    pub last_ids: LastIds,
}

impl Mark {
    /// No ledger has come this far, so the earlier program halts at a mark with this revision.
    pub const FENCE: u64 = 1 << 62;

    pub fn is_fence(&self) -> bool {
        self.revision.number == Self::FENCE
    }
}

#[derive(Clone, Deserialize)]
pub struct QueueRecord {
    name: QueueName,
    rank: u64,
    cadence_s: Option<u32>,
    deadline_s: Option<u32>,
    is_background: bool,
    backlog_max: Option<u32>,
    _keep_outcomes: Option<u64>,
    sets: KeySets,
    is_removed: bool,
}

/// A batch, and the upload that has its chunks.
#[derive(Clone, Copy, Deserialize)]
pub struct Record {
    pub job: u64,
    pub digest: Digest,
    bytes: u64,
    accepted_at_ms: u64,
    sealed_at_ms: u64,
    link: Option<StateTransition>,
    cancel: Cancel,
    key_set: u32,
    pub seed: SeedOrZeros,
    upload: (u64, u64),
    chunks: u32,
}

#[derive(Clone, Copy, Deserialize)]
enum Cancel {
    None,
    Confirmed,
    /// It waited in a backup, and was cancelled only after the restore.
    InDoubt,
    /// It is not cancelled, but waited in a backup behind a batch that is in doubt.
    BehindDoubt,
    /// It waits again, since its outcome was lost before later ones.
    Reopened,
    ReopenedCancelled {
        is_in_doubt: bool,
    },
}

/// Zeros stand for no seed. A proof that was made with them would hide nothing.
#[derive(Clone, Copy, Deserialize)]
pub struct SeedOrZeros(Seed);

/// The idempotency keys whose hashes are above `after`, and up to `last`. A queue's packs cover every hash.
#[derive(Deserialize)]
pub struct Pack {
    pub after: Option<Digest>,
    pub last: Digest,
    pub requests: BTreeMap<Digest, Request>,
}

impl From<QueueRecord> for new::QueueRecord {
    fn from(old: QueueRecord) -> Self {
        let QueueRecord { name, rank, cadence_s, deadline_s, is_background, backlog_max, sets, is_removed, .. } = old;
        let settings = new::QueueSettings { cadence_s, deadline_s, is_background, backlog_max };
        Self { name, rank, settings, sets, is_removed }
    }
}

impl Record {
    pub fn batch(&self) -> new::Batch {
        let Record { job, digest, bytes, accepted_at_ms, sealed_at_ms, link, key_set, .. } = *self;
        let (is_cancelled, is_in_doubt) = match self.cancel {
            Cancel::None => (false, false),
            Cancel::Confirmed => (true, false),
            Cancel::InDoubt => (true, true),
            Cancel::BehindDoubt | Cancel::Reopened => (false, true),
            Cancel::ReopenedCancelled { is_in_doubt } => (true, is_in_doubt),
        };
        let cancel = is_cancelled.then_some(new::Cancel::Asked);
        new::Batch { job, digest, bytes, accepted_at_ms, sealed_at_ms, link, cancel, key_set, is_in_doubt }
    }

    pub fn is_reopened(&self) -> bool {
        matches!(self.cancel, Cancel::Reopened | Cancel::ReopenedCancelled { .. })
    }

    /// The keys of the body's chunks, in order.
    pub fn chunk_keys(&self, queue: &str) -> impl Iterator<Item = String> {
        let (epoch, sequence) = self.upload;
        (0..self.chunks).map(move |index| format!("body/{queue}/{epoch:016x}/{sequence:016x}/{index:08x}"))
    }
}

impl SeedOrZeros {
    pub fn seed(self) -> Option<Seed> {
        Some(self.0).filter(|seed| *seed.expose() != [0; 32])
    }
}

/// The record in a value that ends in its checksum. Errors call it `name`.
pub fn decode<'a, T: Deserialize<'a>>(name: &str, checksummed: &'a [u8]) -> Result<T, Flaw> {
    postcard::from_bytes(checked(name, checksummed)?).map_err(|_| Flaw::damaged(format!("{name} cannot be decoded")))
}

/// A record, and then its checksum.
pub fn encode(record: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec(record).expect("the records can be encoded");
    [&bytes, &digest(&bytes)[..CHECKSUM_BYTES]].concat()
}

/// The bytes before a value's checksum.
pub fn payload(name: &str, checksummed: &Bytes) -> Result<Bytes, Flaw> {
    Ok(checksummed.slice_ref(checked(name, checksummed)?))
}

fn checked<'a>(name: &str, checksummed: &'a [u8]) -> Result<&'a [u8], Flaw> {
    let sound = checksummed.split_last_chunk::<CHECKSUM_BYTES>().filter(|(bytes, sum)| digest(bytes).starts_with(*sum));
    sound.map(|(bytes, _)| bytes).ok_or_else(|| Flaw::damaged(format!("{name} does not match its checksum")))
}

/// The id that a key ends in.
pub fn id_in(key: &str) -> Result<BatchId, Flaw> {
    BatchId::from_str_radix(last_part(key), 16).map_err(|_| Flaw::damaged(format!("the key {key} holds no id")))
}

/// The hash that a key ends in.
pub fn hash_in(key: &str) -> Result<Digest, Flaw> {
    hex::FromHex::from_hex(last_part(key)).map_err(|_| Flaw::damaged(format!("the key {key} holds no hash")))
}

fn last_part(key: &str) -> &str {
    key.rsplit_once('/').map_or(key, |(_, last)| last)
}
