//! Why the scheduler refuses a batch.

use std::time::Duration;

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
    #[error("no live worker holds the keys of {slices} slices yet: they are being fetched")]
    Keys { slices: u32 },
    #[error("the backlog is full, with {batches} batches waiting for their proofs")]
    Backlog { batches: u32 },
}
