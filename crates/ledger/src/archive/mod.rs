//! The write-ahead archive: a second memory of the ledger, outside the cluster's machines.
//!
//! A change is committed to the store, then written to the archive's next free *slot*, and only then told to anyone.
//! So the archive has every change that was acknowledged, and a store that has gone back finds its next slot taken.
//!
//! Every object is in a top folder that is named by its ledger's id, a `shelf`:
//!
//! ```text
//! log/SLOT                   one change, or the name of a whole state     `log`
//! states/SLOT.DIGEST         a whole state, when the log has missed some  `state`
//! checkpoints/SLOT           the state at that slot, so that the log before it can go
//! bodies/QUEUE.JOB.DIGEST    a waiting batch's parts, and its seed        `bodies`
//! outcomes/QUEUE.SEGMENT     outcomes that are pruned from the store      `segment`, `outcomes`
//! epochs/EPOCH.CHECKSUM      the latest epoch that has had a leader       `epochs`
//! claims/latest              a restored ledger asks for the archive       `claim`
//! set-aside/NAME             a file of outcomes that was replaced by one that may lack some
//! ```
//!
//! `compare` decides which of the store and the archive is behind, at every read. [`crate::recovery`] brings the store forward, and
//! the term's `archiving` brings the archive forward. Every object but a body's part has a checksum that covers its name.
//! `answers` decides what a client may be told, and `health` what the status says and who may lead.

mod answers;
mod bad_bit;
mod bodies;
mod claim;
mod compare;
mod continuity;
mod differences;
mod epochs;
mod found;
mod health;
mod history;
mod link;
mod log;
pub mod objects;
mod old_copy;
mod outcomes;
mod places;
mod redaction;
mod salvage;
mod scrub;
mod second_copies;
mod segment;
mod shelf;
mod state;
mod upkeep;
mod verdict;
mod watch;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use answers::WithoutArchive;
pub(crate) use answers::{Clearance, Coverage, Sight};
pub(crate) use bodies::{BodyName, Offered, Parts};
use bytes::Bytes;
pub(crate) use claim::CLAIM_POLL_PERIOD;
pub(crate) use compare::{FIRST_SLOT_PENDING, Freshness};
pub(crate) use continuity::BehindRecord;
pub(crate) use differences::Differences;
pub(crate) use found::Found;
pub(crate) use history::{History, Unreadable};
pub(crate) use log::{Content, Entry, Tail};
pub(crate) use places::PLACES_MAX;
pub(crate) use segment::{SEGMENT_IDS, Segment, SegmentName};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub(crate) use shelf::Shelf;
pub(crate) use state::{SINGLE_KEYS, State, without_seeds};
use tokio::time::timeout;
pub(crate) use upkeep::Chore;
pub(crate) use verdict::{SLOT_UNKNOWN, Verdict};

use self::objects::Objects;
use crate::schema::{decode, encode};
use crate::{BatchId, Error};

/// How long a lone coordinator waits for one call. It can do nothing without the archive.
const PATIENCE_ALONE: Duration = Duration::from_secs(20);
/// How long a replicated ledger waits for each of two tries, before another coordinator gets its turn.
const PATIENCE_REPLICATED: Duration = Duration::from_secs(4);
/// The same, before it goes on without the archive.
const PATIENCE_DISPENSABLE: Duration = Duration::from_secs(2);
/// How many calls a bulk read or write has under way.
pub(crate) const CALLS_IN_FLIGHT: usize = 16;

/// Where a ledger is archived. Give it to [`crate::Ledger::with_archive`].
pub struct Archive {
    objects: Arc<dyn Objects>,
    /// As the operator named it.
    pub(crate) lost_outcome: fn(BatchId) -> Bytes,
    pub(crate) location: String,
    pub(crate) is_proof: fn(&[u8]) -> bool,
    /// See [`Archive::with_second_copies`].
    second_copies: Option<Arc<Archive>>,
    is_replicated: bool,
    /// Whether the operator has chosen to serve on while the archive fails.
    pub(crate) is_dispensable: bool,
    pub(crate) watch: watch::Watch,
}

/// Why the archive cannot be used now. It reads on from the archive's location.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Fault {
    #[error("fails: {}", redaction::without_digests(.0))]
    Failing(String),
    #[error("is damaged: {}", redaction::without_digests(.0))]
    Damaged(String),
    #[error(
        "is empty or missing, and this ledger has had an archive. If its disk is not mounted, mount it. Only if the \
         archive is lost for good, run `tutti ledger init --new-archive` with that --archive"
    )]
    Empty,
    #[error("holds another ledger; give this ledger's own --archive, or an empty one")]
    OtherLedger,
    #[error(
        "holds changes that this ledger lost in a restore, and the ledger has changed since without the archive. To join the \
         two, stop the coordinators, and run `tutti ledger restore` with this --archive and each queue's --last-id"
    )]
    Abandoned,
    #[error(
        "disagrees with the ledger or the backup on {0}, so both are left as they are. To go on from the archive, move the \
         ledger's folders aside, and restore with --archive and --last-id alone. To go on from the other, keep this archive \
         for what it holds, and restore a backup with an empty --archive and --new-archive"
    )]
    Disagrees(String),
    #[error(
        "is in use by another ledger, or has been since this one was restored, so this one adds nothing to it. For a trial, \
         give a copy of the archive. To replace that ledger, stop the coordinators of both, and restore again with this \
         --archive and each queue's --last-id"
    )]
    InUse,
    #[error("holds several ledgers; move every `ledger-` folder but this ledger's out of it")]
    SeveralLedgers,
    #[error("was written by a later release of tutti; install that release")]
    NewerFormat,
    #[error(
        "has let two conditional writes to one name both succeed, so it cannot keep an id from being reused; use another store"
    )]
    NoConditionalWrites,
    #[error("has been written by another coordinator meanwhile")]
    Overtaken,
    #[error("may have the only copy of {which}, since {why}")]
    OnlyCopy { which: String, why: String },
    #[error("lacks the ledger's latest changes. If the leader has no such fault, this is an old copy of its --archive")]
    Lagging,
    #[error(
        "cannot catch up, since the ledger is damaged: {0}. Stop the coordinators, and run `tutti ledger restore` with this \
         --archive and each queue's --last-id, onto the same disks"
    )]
    CannotCatchUp(String),
    #[error(
        "is an old copy: the ledger's archive has moved to {0}; give that as --archive. Only if that is lost for good, \
         run `tutti ledger init --new-archive` with this --archive"
    )]
    Moved(String),
    #[error(
        "is an old copy: a leader has had another archive under this name, with later changes. Correct the mount. Only if \
         that other archive is lost or is the wrong one, restart this coordinator, which then fills this one"
    )]
    OldCopy,
    #[error("is unknown to this coordinator, and this ledger has had an archive; give it as --archive")]
    NotGiven,
}

impl Archive {
    /// An archive in `objects`, which messages call `location`. `lost_outcome` is as in [`crate::Ledger::restore`].
    /// `is_proof` tells a proof from a failure, for a restore that has an outcome and not the change that published it.
    pub fn new(
        objects: Arc<dyn Objects>,
        location: &str,
        lost_outcome: fn(BatchId) -> Bytes,
        is_proof: fn(&[u8]) -> bool,
    ) -> Self {
        Self {
            objects,
            location: location.into(),
            lost_outcome,
            is_proof,
            second_copies: None,
            is_replicated: false,
            is_dispensable: false,
            watch: watch::Watch::default(),
        }
    }

    pub(crate) fn describe(&self, fault: &Fault) -> String {
        format!("the archive {} {fault}", self.location)
    }

    pub(crate) fn holds_no_ledger(&self) -> Error {
        Error::Unchanged(format!("the archive {} holds no ledger", self.location))
    }

    pub(crate) fn error(&self, fault: Fault) -> Error {
        Error::Archive(self.describe(&fault))
    }

    /// Makes a call. Before a replicated ledger counts the archive as failing, it tries once more: a process that was frozen,
    /// or resumed from a snapshot, finds that its calls have failed though the archive works.
    async fn call<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        time_max: Duration,
        call: impl Fn() -> F,
    ) -> Result<T, Fault> {
        match within(time_max, call()).await {
            Err(Fault::Failing(_)) if self.is_replicated => within(time_max, call()).await,
            answer => answer,
        }
    }

    pub(crate) fn patience(&self) -> Duration {
        match (self.is_replicated, self.is_dispensable) {
            (false, _) => PATIENCE_ALONE,
            (true, false) => PATIENCE_REPLICATED,
            (true, true) => PATIENCE_DISPENSABLE,
        }
    }

    /// How long a [call](Archive::call) that gets no answer takes to fail.
    pub(crate) fn time_until_down(&self) -> Duration {
        self.patience() * (1 + u32::from(self.is_replicated))
    }

    /// How long a change may take to reach the archive, before a reader counts that as a fault.
    fn lag_max(&self) -> Duration {
        3 * if self.is_replicated { PATIENCE_DISPENSABLE } else { PATIENCE_ALONE }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Failing(error.to_string())
    }
}

pub(crate) async fn within<T>(time_max: Duration, call: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    timeout(time_max, call).await.unwrap_or_else(|_| Err(Fault::Failing(format!("no answer in {time_max:.0?}"))))
}

/// The object to store under `path`.
fn append_checksum(path: &str, value: &impl Serialize) -> Bytes {
    encode(&(path, value))
}

fn verify_checksum<T: DeserializeOwned>(path: &str, object: &Bytes) -> Result<T, Fault> {
    let value = decode::<(String, T)>(path, object).ok().filter(|(written_as, _)| written_as == path);
    value.map(|(_, value)| value).ok_or_else(|| Fault::Damaged(format!("{path} does not match its checksum")))
}

fn missing(path: &str) -> Fault {
    Fault::Damaged(format!("{path} is missing"))
}

/// A number in a name. It has a fixed width, so that names sort.
fn hex(number: u64) -> String {
    format!("{number:016x}")
}

/// The number that a name begins with, unless the name is a stranger's.
fn number_in(name: &str) -> Option<u64> {
    name.split('.').next().filter(|digits| digits.len() == 16).and_then(|digits| u64::from_str_radix(digits, 16).ok())
}
