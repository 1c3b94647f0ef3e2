//! What goes into the [`Scheduler`](crate::Scheduler), and what comes out.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{EarlyReply, Hello, JobId, KeySetId, NamedKeys, Order, Report, SliceId, SliceReplies, Verdict};
use tutti_records::{BatchId, Change, QueueName};

use crate::{Forwarded, Note, Refusal, Stats, Workload};

/// One connection to a worker. The daemon numbers them, and never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// An input to the scheduler: news from a worker, the ledger, the combiner or the clock.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A worker is connected. Once its inventory has come it is used, in place of any earlier link of that name,
    /// unless it is a second process that has lost the name before.
    Joined { link: LinkId, hello: Hello },
    /// A connection has ended.
    Left(LinkId),
    /// A worker has sent a report, and has written `bytes` to its link since the last one.
    Report { link: LinkId, report: Report, bytes: u64 },
    /// An operator wants the worker of this name to finish what it has and be dismissed.
    Drain(String),
    /// The ledger has made a write. A new leader first gives all that its term has inherited, before any worker joins.
    Ledger(Change),
    /// What earlier leaders have forwarded to this coordinator. It comes before any worker joins.
    Inherited(Forwarded),
    /// Answers [`Action::OpenKeys`].
    KeysOpened { set: KeySetId, workload: Workload },
    /// An upload has begun, for keys that the queue saves batches under. Nothing is promised for it yet. It
    /// replaces any open upload with the same idempotency key that began earlier, whose client must have given it up.
    Opened { job: JobId, queue: QueueName, set: KeySetId, idempotency_key: String, began_at: Duration },
    /// Some slices' inputs, from an upload or in answer to [`Action::Load`]. An input that comes again is ignored.
    Inputs { job: JobId, inputs: Vec<(SliceId, Bytes)> },
    /// An upload has ended, and has these inputs, one for each of its slices. `named_id` is the id that its client demands.
    /// The answer is one [`Action::Save`] or one [`Action::Refuse`], at once or within seconds.
    Sealed { job: JobId, named_id: Option<BatchId>, inputs: Vec<Bytes> },
    /// An upload has broken off or could not be split, or its batch was not saved after all.
    Withdrawn { job: JobId },
    /// Answers [`Action::Combine`].
    Combined { job: JobId, attempt: u32, verdict: Verdict },
    /// Comes before an [`Event::Combined`] with a proof, if these lists of its evidence do not hold by themselves.
    UnsoundEvidence { job: JobId, attempt: u32, evidence: Vec<Vec<SliceId>> },
    /// Answers [`Action::Check`], with the reason if the batch is invalid. No worker's word fails a batch.
    Checked { job: JobId, slice: Option<SliceId>, result: Result<(), String> },
    /// In the check of a slice, the circuit's code has crashed or passed a limit, as it does not on a control. The check
    /// goes on. The batch fails for this `reason` if a worker confirms the crash, and none builds the slice.
    CheckCrashed { job: JobId, slice: SliceId, failure: Failure },
    /// Comes before [`Event::CheckCrashed`], if the check took more memory than any sound witness does. A worker with less
    /// to spare is only interrupted, and that then confirms the crash.
    CheckAteMemory { job: JobId, slice: SliceId },
    /// Another coordinator has turned slow or silent, and so may its zone have. Repeats do no harm.
    NetworkInDoubt,
    /// The time that [`next_tick`](crate::Scheduler::next_tick) named has come. The reports that had arrived by then must
    /// be given first, or their workers look late.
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
    /// Open a set of keys that has come into service. The answer may take long, and holds up only that set's batches.
    OpenKeys(NamedKeys),
    /// Save a sealed batch, under its named id or not at all. The answer is the ledger's [`Change`], or [`Event::Withdrawn`].
    Save { job: JobId },
    /// Do not save a sealed batch. The scheduler has withdrawn it.
    Refuse { job: JobId, why: Refusal },
    /// Read a saved batch and split it. Only a few are in memory at once. An unloaded batch needs no answer.
    Load { job: JobId, queue: QueueName, id: BatchId, set: KeySetId },
    /// Free what is in memory for this batch, and stop its checks. It has been rejected, or its turn is far.
    Unload { job: JobId },
    /// Drop all that is known of this batch. It has been published or withdrawn.
    Forget { job: JobId },
    /// Combine the replies up to `round`. After a wrong reply, earlier rounds come again. A batch with a named id may not
    /// be saved yet. If that gives a proof, check each list of slices in the `evidence` by itself.
    Combine {
        job: JobId,
        id: u64,
        attempt: u32,
        round: usize,
        replies: Vec<Arc<SliceReplies>>,
        evidence: Vec<Vec<SliceId>>,
    },
    /// Let the combiner start on these replies, so that less is left when their round ends. This may be ignored.
    CombineAhead { job: JobId, id: u64, replies: Vec<EarlyReply> },
    /// On the coordinator itself, build one slice's witness and check its gates; with `None`, every slice's, and the
    /// copies between them. The answer may take long, and is not needed once the batch is unloaded.
    Check { job: JobId, slice: Option<SliceId> },
    /// A check's answer is no longer needed. One that is on its way does no harm.
    StopCheck { job: JobId, slice: Option<SliceId> },
    /// Write an outcome to the ledger, which answers with a [`Change`]. Each queue's come in id order, one at a time.
    /// If the ledger refuses a proof because the batch has just been cancelled, a failure follows in its place.
    Publish(Box<Publication>),
    /// A worker has deferred a reply. So this batch is not at a standstill, though it may be long until a slice is done.
    Moved { job: JobId },
    /// Send this to each standby, for [`Forwarded::add`]. It may be lost.
    Forward(Bytes),
    /// For the log: so many of this batch's replies have been taken from those that were forwarded.
    Inherited { job: JobId, replies: usize },
    /// End the term, for this reason, so that another coordinator or a new process takes over.
    StepAside(String),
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

    pub fn note(&mut self, note: Note) {
        self.0.push(Action::Note(note));
    }
}

/// How a batch ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The proof, verified.
    Proof(Bytes),
    /// The batch has no proof.
    Failure(Failure),
}

/// Why a batch has no proof. It prints as the reason that clients get.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The coordinator's own check has found it invalid.
    #[error("{0}")]
    Invalid(String),
    /// The circuit's code has crashed on it, in that check and on workers. It may be valid.
    #[error("{0}")]
    Crashed(String),
    /// It has passed that check's limit of time or memory, and workers have not built it either. It may be valid.
    #[error("{0}")]
    OverLimit(String),
    /// It does not start where the last proof ended.
    #[error("{0}")]
    BreaksChain(String),
    /// An operator cancelled it.
    #[error("an operator cancelled it")]
    Cancelled,
}

impl Failure {
    /// Whether it rests on a check of the batch's witness.
    pub fn is_of_check(&self) -> bool {
        matches!(self, Failure::Invalid(_) | Failure::Crashed(_) | Failure::OverLimit(_))
    }
}

/// An outcome that is to be written to the ledger.
#[derive(Clone, Debug)]
pub struct Publication {
    /// The batch.
    pub job: JobId,
    /// Its queue.
    pub queue: QueueName,
    /// Its id there.
    pub id: BatchId,
    /// The keys that it was saved under.
    pub set: KeySetId,
    /// How it ended.
    pub outcome: Outcome,
    /// Whether it is a proof that has missed the queue's deadline.
    pub is_late: bool,
    /// That deadline. A background queue has none.
    pub deadline: Option<Duration>,
    /// What the workers spent on it.
    pub stats: Stats,
}
