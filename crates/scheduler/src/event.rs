//! What goes into the [`Scheduler`](crate::Scheduler), and what comes out.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_work::{Piece, Round, SliceId, SliceReplies, Verdict};

use crate::{JobId, Order, Report};

/// One connection to a worker. The daemon numbers them, and never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Something that happened.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A worker is connected. It replaces any earlier link of that name, and is used once it has said hello.
    Joined { link: LinkId, name: String, host: String },
    /// A connection has ended.
    Left(LinkId),
    /// A worker said something.
    Report(LinkId, Report),
    /// An operator wants the worker of this name to finish what it has and be dismissed.
    Drain(String),
    /// A batch was admitted and is being saved. `inputs` has one entry for each slice.
    Offered { job: JobId, inputs: Vec<Bytes> },
    /// The ledger holds the batch. A new leader gives one for each unpublished batch, before any other event.
    Saved { job: JobId, id: u64 },
    /// An offered batch was not saved after all.
    Withdrawn { job: JobId },
    /// A saved batch must fail in its turn, however far it has got, and its workers must stop. It need not be loaded,
    /// and an [`Action::Load`] for it needs no answer. This does nothing once [`Action::Publish`] has been asked for.
    Rejected { job: JobId, reason: String },
    /// Answers [`Action::Load`].
    Loaded { job: JobId, inputs: Vec<Bytes> },
    /// Answers [`Action::Combine`].
    Combined { job: JobId, attempt: u32, verdict: Verdict },
    /// Answers [`Action::Check`], with the reason if the batch is invalid. No report of a worker fails a batch.
    Checked { job: JobId, slice: Option<SliceId>, result: Result<(), String> },
    /// Answers [`Action::Publish`], with the last id that has an outcome. After a restore that may be a later one.
    Published { id: u64 },
    /// The time that [`next_tick`](crate::Scheduler::next_tick) named has come.
    Tick,
}

/// Something for the daemon to do. An action that has an answer must get it, or the term must end.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Action {
    /// Send an order, after those before it.
    Send(LinkId, Order),
    /// Close a connection. The scheduler has already forgotten it.
    Disconnect(LinkId),
    /// Read a saved batch and split it. Only a few are in memory at once.
    Load { job: JobId, id: u64 },
    /// Free what is in memory for this batch. It was withdrawn, or will be loaded again when its turn nears.
    Unload { job: JobId },
    /// Combine the replies up to `round`. After a wrong reply, earlier rounds come again.
    Combine { job: JobId, id: u64, attempt: u32, round: Round, replies: Vec<SliceReplies> },
    /// On the coordinator itself, build one slice's witness and check its gates; with `None`, every slice's, and the
    /// copies between them. The answer may take long, and does not come once the batch is published or withdrawn.
    Check { job: JobId, slice: Option<SliceId> },
    /// Write an outcome to the ledger, and free the batch. These come in id order, each after the last is published.
    Publish { job: JobId, id: u64, outcome: Outcome, stats: Stats },
    /// Something for the log and for a proof's timeline.
    Note(Note),
}

/// How a batch ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The proof, verified.
    Proof(Bytes),
    /// The batch is invalid or was rejected, for this reason.
    Failure(String),
}

/// What a batch cost under the leader that finished it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// From the first order to the outcome.
    pub proving_ms: f64,
    /// Each round's time, its combining included.
    pub rounds_ms: [f64; 5],
    /// The part of that which was spent combining.
    pub combining_ms: f64,
    /// MSMs that workers finished and reported.
    pub msms: u32,
    /// Of those, the ones that were not needed.
    pub msms_duplicate: u32,
    /// All the work reported, in nominal MSMs.
    pub work: f64,
    /// The part of `work` that was done twice or thrown away.
    pub work_duplicate: f64,
    /// How many times a further worker was brought to a slice.
    pub stand_ins: u32,
    /// CPU time, summed over the workers that delivered a slice's last piece.
    pub cpu_ms: u64,
    /// The highest peak memory among them.
    pub memory_peak_mib: u32,
}

/// A moment worth recording.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "what", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Note {
    /// A round's orders are going out.
    RoundStarted { job: JobId, round: Round },
    /// A slice's reply for the round is complete, and `worker` delivered the last of it.
    SliceDone { job: JobId, slice: SliceId, round: Round, worker: Arc<str> },
    /// `worker` was asked for pieces of a slice that another had started on.
    StandIn { job: JobId, slice: SliceId, round: Round, worker: Arc<str>, pieces: Vec<Piece>, cause: Cause },
    /// One of the slice's replies is wrong, so another worker will redo them.
    Disputed { job: JobId, slice: SliceId },
    /// A worker stopped answering.
    Silent { worker: Arc<str> },
    /// A worker answers, but has owed a piece for longer than the hard limit.
    Hung { worker: Arc<str> },
    /// It answers, or delivers, again.
    Woke { worker: Arc<str> },
    /// A worker was proven wrong, and gets no work for a while or until it restarts.
    Quarantined { worker: Arc<str>, reason: String, seconds: u64 },
    /// The slice will start on another worker from now on.
    Moved { slice: SliceId, from: Arc<str>, to: Arc<str> },
}

impl Note {
    /// The batch on whose timeline this belongs. The other notes concern every batch under way.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Note::RoundStarted { job, .. }
            | Note::SliceDone { job, .. }
            | Note::StandIn { job, .. }
            | Note::Disputed { job, .. } => Some(*job),
            Note::Silent { .. }
            | Note::Hung { .. }
            | Note::Woke { .. }
            | Note::Quarantined { .. }
            | Note::Moved { .. } => None,
        }
    }
}

/// Why a slice needed a stand-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its worker is gone.
    Lost,
    /// Its worker does not answer.
    Silent,
    /// It is behind its peers.
    Slow,
    /// Its worker's word needs a second opinion.
    Doubted,
}
