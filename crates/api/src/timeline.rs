//! What happened during a proof.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tutti_protocol::{JobId, SliceId};

/// What happened during one proof, timed from when its leader first heard of the batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Timeline {
    /// The batch's place in the order.
    pub batch_id: u64,
    /// How many slices it has.
    pub slices: u32,
    /// Null until the batch has its outcome.
    pub ended_ms: Option<f64>,
    /// What happened, in order.
    pub events: Vec<Moment>,
}

/// One entry of a timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Moment {
    /// When it happened.
    pub at_ms: f64,
    /// What happened.
    #[serde(flatten)]
    pub note: Note,
}

/// Something that happened. `job` is the batch's name in workers' logs, and takes all of 64 bits. More kinds may come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(tag = "what", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Note {
    /// A round's orders are going out. After a wrong reply, rounds start again.
    RoundStarted {
        #[cfg_attr(test, schemars(with = "u64"))]
        job: JobId,
        round: Cow<'static, str>,
    },
    /// The batch's upload has ended. Until then its slices' inputs were still coming.
    Sealed {
        #[cfg_attr(test, schemars(with = "u64"))]
        job: JobId,
    },
    /// A slice's reply for the round is complete, and `worker` delivered the last of it.
    SliceDone {
        #[cfg_attr(test, schemars(with = "u64"))]
        job: JobId,
        slice: SliceId,
        round: Cow<'static, str>,
        worker: Arc<str>,
    },
    /// `worker` was asked for tasks of a slice that another had been given.
    StandIn {
        #[cfg_attr(test, schemars(with = "u64"))]
        job: JobId,
        slice: SliceId,
        round: Cow<'static, str>,
        worker: Arc<str>,
        tasks: Vec<Cow<'static, str>>,
        cause: Cause,
    },
    /// One of the slice's replies is wrong, so another worker will redo them.
    Disputed {
        #[cfg_attr(test, schemars(with = "u64"))]
        job: JobId,
        slice: SliceId,
    },
    /// A worker stopped answering.
    Silent { worker: Arc<str> },
    /// A worker answers, but its task has passed the hard limit.
    Hung { worker: Arc<str> },
    /// A silent or hung worker is at work again.
    Woke { worker: Arc<str> },
    /// A worker was proven wrong, and gets no work for a while.
    Quarantined { worker: Arc<str>, reason: String, seconds: u64 },
    /// A worker's connection has ended.
    Gone { worker: Arc<str> },
    /// A zone's network is so slow that its workers are given no work, or else they are given work again.
    SlowZone { zone: Arc<str>, is_left_out: bool },
}

impl Note {
    /// The batch on whose timeline this belongs. The other notes concern every batch under way.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Note::RoundStarted { job, .. }
            | Note::Sealed { job }
            | Note::SliceDone { job, .. }
            | Note::StandIn { job, .. }
            | Note::Disputed { job, .. } => Some(*job),
            _ => None,
        }
    }
}

/// Why a slice needed a stand-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its worker is gone.
    Lost,
    /// Its worker does not answer, or has hung.
    Silent,
    /// Another worker would end it sooner. This is routine balancing, and the other causes are faults.
    Slow,
    /// Its worker's word needs a second opinion.
    Doubted,
}
