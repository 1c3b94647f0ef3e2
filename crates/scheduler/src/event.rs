//! What goes into the [`Scheduler`](crate::Scheduler), and what comes out.

use bytes::Bytes;
use tutti_protocol::{Hello, JobId, Order, Report, SliceId, SliceReplies, Verdict};

use crate::workers::Worker;
use crate::{Note, Stats};

/// One connection to a worker. The daemon numbers them, and never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// An input to the scheduler: news from a worker, the ledger, the combiner or the clock.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A worker is connected. It replaces any earlier link of that name, and is used once its inventory has come.
    Joined { link: LinkId, hello: Hello },
    /// A connection has ended.
    Left(LinkId),
    /// A worker has sent a report.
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
    /// Answers [`Action::Publish`], with the last id that has an outcome. That is the published batch's own id, unless
    /// a restore has already written the outcomes of the ids that follow it.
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

/// The actions that have been produced so far while handling one event.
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
