//! One copy of an old ledger, whatever it is stored in.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use tutti_records::{BatchId, Digest, LastIds, LedgerId, QueueName, QueueRecord, Standing};

use crate::error::Flaw;
use crate::schema::{Age, LastRestore, Record, Request, Revision};

pub struct Old {
    /// As messages call it.
    pub name: String,
    pub kind: Kind,
    pub head: Head,
    pub contents: Box<dyn Contents>,
}

/// Among copies of one age, a later kind is preferred. A member's file needs the most to vouch for it, a backup knows the
/// least of its ledger, and an archive holds every change that was acknowledged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Backup,
    Member,
    Embedded,
    Archive,
}

/// All of a copy that does not grow with its batches.
#[derive(Default)]
pub struct Head {
    /// The ledger's id and its first verifying key's digest, unless no coordinator has bound it yet.
    pub binding: Option<(LedgerId, Digest)>,
    /// What sets a ledger that has no id apart from any other, besides its epoch.
    pub salt: Digest,
    pub epoch: u64,
    pub age: Age,
    /// A backup has neither of these two.
    pub revision: Option<Revision>,
    pub restore: Option<LastRestore>,
    /// The age of the copy that the last restore went on from.
    pub restored_from: Age,
    pub has_had_archive: bool,
    /// How many coordinators it lists.
    pub coordinators: usize,
    pub queues: BTreeMap<QueueName, Queue>,
    pub revoked: Vec<String>,
    /// By `DIGEST.QUEUE`, and by `DIGEST` alone, which says nothing of the queue.
    pub verifying_keys: BTreeMap<String, Bytes>,
}

#[derive(Default)]
pub struct Queue {
    /// `None` if a restore has kept ids for this name, and no queue has been added under it.
    pub record: Option<QueueRecord>,
    pub standing: Standing,
    /// The outcomes up to this id have left the copy, for the archive or for good.
    pub last_pruned: BatchId,
    /// The last of those that the archive need not have. A backup does not know.
    pub last_gone: Option<BatchId>,
}

/// What a copy has for one id. A batch that waits has no outcome, and an id that a restore lost has no record.
#[derive(Clone, Default)]
pub struct Stored {
    pub record: Option<Record>,
    pub outcome: Option<Bytes>,
}

pub type Requests<'a> = Box<dyn Iterator<Item = Result<(Digest, Request), Flaw>> + Send + 'a>;

/// The rest of a copy, which is read a little at a time.
pub trait Contents: Send + Sync {
    fn ids(&self, queue: &str, ids: RangeInclusive<BatchId>) -> Result<BTreeMap<BatchId, Stored>, Flaw>;

    /// Every idempotency key's hash, with what it stands for.
    fn requests<'a>(&'a self, queue: &'a str) -> Requests<'a>;

    /// A waiting batch's body, if the copy keeps bodies whole. The caller checks it.
    fn body(&self, _queue: &str, _id: BatchId) -> Result<Option<Bytes>, Flaw> {
        Ok(None)
    }

    /// A chunk of a body, if the copy keeps bodies in chunks. The caller checks the whole.
    fn chunk(&self, _key: &str) -> Result<Option<Bytes>, Flaw> {
        Ok(None)
    }

    /// Whether the copy is known to have come by another way than through this earlier revision.
    fn has_bypassed(&self, _earlier: Revision) -> Result<bool, Flaw> {
        Ok(false)
    }
}

impl Head {
    pub fn last_ids(&self) -> LastIds {
        self.queues.iter().map(|(name, queue)| (name, queue.standing.progress.last_accepted)).collect()
    }
}
