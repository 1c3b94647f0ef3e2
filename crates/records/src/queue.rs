//! What the ledger knows of a queue: one rollup's settings, keys and progress.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::BatchId;
use crate::key_sets::{KeyChange, KeySetRecord, KeySets};
use crate::tip::Tips;

/// A queue's name: lower-case letters, digits and hyphens.
pub type QueueName = Arc<str>;

/// The queue of every request that names none.
pub const DEFAULT_QUEUE: &str = "default";

/// The most names that a ledger can hold, counting removed queues. Every state has them all.
pub const QUEUES_MAX: usize = 1000;
/// A name is also a folder's, a label's value and a part of a URL.
const NAME_BYTES_MAX: usize = 63;

/// Says what is wrong with a name for a queue, if anything.
pub fn check_queue_name(name: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed) && !name.starts_with('-') {
        return Ok(());
    }
    Err(format!(
        "a queue's name has 1 to {NAME_BYTES_MAX} lower-case letters, digits and hyphens, and does not start with a hyphen"
    ))
}

/// What an operator has set for a queue. A setting that is `None` follows the coordinator's flag of the same name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueSettings {
    /// How often a batch is expected.
    pub cadence_s: Option<u32>,
    /// How long a batch should wait for its outcome, at most.
    pub deadline_s: Option<u32>,
    /// Whether its batches get only the time that other queues leave.
    pub is_background: bool,
    /// The most batches that may wait for an outcome.
    pub backlog_max: Option<u32>,
}

/// A queue, as an operator has left it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueRecord {
    /// Its name.
    pub name: QueueName,
    /// Rises with each queue that is added, so the newest has the highest.
    pub rank: u64,
    /// Its settings.
    pub settings: QueueSettings,
    /// The keys that it proves with, and has proven with.
    pub sets: KeySets,
    /// A removed queue takes no batches. It keeps its ids and outcomes, and carries on from them if it is added again.
    pub is_removed: bool,
}

/// What an operator can do to a queue. Repeating a change does nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QueueChange {
    /// Puts a new or a removed queue into service.
    Add {
        /// Its settings.
        settings: QueueSettings,
        /// Its current keys.
        keys: KeySetRecord,
    },
    /// Replaces the queue's settings.
    Set(QueueSettings),
    /// Takes the queue out of service. It must have no batch that waits for an outcome.
    Remove,
    /// Takes a step in changing the queue's keys.
    Keys(KeyChange),
}

/// How far a queue has come. Both are 0 at first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The last id that was given out, or that a restore has skipped.
    pub last_accepted: BatchId,
    /// Every id up to this one has its outcome. The next one, if it was given out, waits.
    pub last_published: BatchId,
}

/// All that changes in a queue as its batches are saved and published.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// How far the queue has come.
    pub progress: Progress,
    /// Where the outcomes up to `progress.last_published` have left the chains.
    pub tips: Tips,
    /// How many of those outcomes came late.
    pub deadlines_missed: u64,
}
