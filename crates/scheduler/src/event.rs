//! What goes into the [`Scheduler`](crate::Scheduler), and what comes out.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_protocol::{Hello, JobId, Order, Report, SliceId, SliceReplies, Verdict};

use crate::workers::Worker;

/// One connection to a worker. The daemon numbers them, and never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Something that happened.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A worker is connected. It replaces any earlier link of that name, and is used once its inventory has come.
    Joined { link: LinkId, hello: Hello },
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
    /// Answers [`Action::Check`], with the reason if the batch is invalid. No worker's word fails a batch.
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
    Combine { job: JobId, id: u64, attempt: u32, round: usize, replies: Vec<SliceReplies> },
    /// On the coordinator itself, build one slice's witness and check its gates; with `None`, every slice's, and the
    /// copies between them. The answer may take long, and does not come once the batch is published or withdrawn.
    Check { job: JobId, slice: Option<SliceId> },
    /// Write an outcome to the ledger, and free the batch. These come in id order, each after the last is published.
    Publish { job: JobId, id: u64, outcome: Outcome, stats: Stats },
    /// Something for the log and for a proof's timeline.
    Note(Note),
}

/// The actions that the event in hand has led to so far.
#[derive(Debug, Default)]
pub(crate) struct Outbox(pub Vec<Action>);

impl Outbox {
    pub fn push(&mut self, action: Action) {
        self.0.push(action);
    }

    /// An order for a worker that is not connected is dropped: its inventory will show what it needs to be told.
    pub fn send(&mut self, worker: &Worker, order: Order) {
        self.0.extend(worker.link.map(|link| Action::Send(link, order)));
    }

    pub fn note(&mut self, note: Note) {
        self.0.push(Action::Note(note));
    }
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
    pub rounds_ms: Vec<f64>,
    /// The part of that which was spent combining.
    pub combining_ms: f64,
    /// The tasks that read a key, which are MSMs, as workers finished and reported them.
    pub msms: u32,
    /// Of those, the ones that were not needed.
    pub msms_duplicate: u32,
    /// The cost of all the tasks that were reported.
    pub work: f64,
    /// The part of `work` that was done twice or thrown away.
    pub work_duplicate: f64,
    /// How many times a further worker was brought to a slice.
    pub stand_ins: u32,
    /// CPU time, summed over the workers that delivered a slice's last reply.
    pub cpu_ms: u64,
    /// The time that all the reported tasks took, in core-milliseconds, over the cores of the live workers. This is the
    /// wait that perfect balance would give.
    pub balanced_ms: f64,
    /// The highest peak memory of any worker.
    pub memory_peak_mib: u32,
}

/// A moment worth recording.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "what", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Note {
    /// A round's orders are going out.
    RoundStarted { job: JobId, round: &'static str },
    /// A slice's reply for the round is complete, and `worker` delivered the last of it.
    SliceDone { job: JobId, slice: SliceId, round: &'static str, worker: Arc<str> },
    /// `worker` was asked for tasks of a slice that another had been given.
    StandIn {
        job: JobId,
        slice: SliceId,
        round: &'static str,
        worker: Arc<str>,
        tasks: Vec<&'static str>,
        cause: Cause,
    },
    /// One of the slice's replies is wrong, so another worker will redo them.
    Disputed { job: JobId, slice: SliceId },
    /// A worker stopped answering.
    Silent { worker: Arc<str> },
    /// A worker answers, but its task has passed the hard limit.
    Hung { worker: Arc<str> },
    /// A silent or hung worker is at work again.
    Woke { worker: Arc<str> },
    /// A worker was proven wrong, and gets no work for a while or until it restarts.
    Quarantined { worker: Arc<str>, reason: String, seconds: u64 },
    /// A worker's connection has ended.
    Gone { worker: Arc<str> },
}

impl Note {
    /// The batch on whose timeline this belongs. The other notes concern every batch under way.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Note::RoundStarted { job, .. }
            | Note::SliceDone { job, .. }
            | Note::StandIn { job, .. }
            | Note::Disputed { job, .. } => Some(*job),
            _ => None,
        }
    }
}

/// Why a slice needed a stand-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its worker is gone.
    Lost,
    /// Its worker does not answer, or has hung.
    Silent,
    /// Another worker would end it sooner.
    Slow,
    /// Its worker's word needs a second opinion.
    Doubted,
}
