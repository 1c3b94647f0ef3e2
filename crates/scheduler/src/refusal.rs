//! Why the scheduler refuses a batch.

use std::time::Duration;

/// Why a sealed batch is not to be saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The cluster cannot take it now.
    Shortage(Refused),
    /// It names an id that is taken, or one whose turn has not come in time. Only the ledger may tell a client which.
    OutOfTurn,
    /// Its queue's keys have changed since its upload began, or a later copy has replaced it. It may start again as a new job.
    Outdated,
}

/// Why a new batch is not admitted, and when to try again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{why}; resubmit in {} s", retry_after.as_secs())]
pub struct Refused {
    /// What is wrong.
    pub why: Shortage,
    /// Whole seconds, and at least one.
    pub retry_after: Duration,
}

/// What the cluster is short of.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain them")]
pub enum Shortage {
    #[error("{alive} workers are alive and {needed} are needed: start more workers")]
    Workers { alive: u32, needed: u32 },
    #[error("{alive} workers are alive and {needed} are needed: the leader is new, and others are still connecting")]
    Connecting { alive: u32, needed: u32 },
    #[error("none of the {alive} live workers can open the queue's keys: {reason}")]
    Unable { alive: u32, reason: String },
    #[error("no live worker holds the keys of {slices} slices yet: they are being fetched")]
    Keys { slices: u32 },
    #[error("no live worker holds the keys of {slices} slices, and they lack the room for them: start more workers")]
    Room { slices: u32 },
    #[error("the backlog is full, with {batches} batches waiting for their proofs")]
    Backlog { batches: u32 },
}
