//! What a leader asks of the ledger, and what it hears back.

use bytes::Bytes;

use crate::batch::{BodyRef, Cancel, Outcome, StateTransition};
use crate::conditions::{Accepted, Conditions};
use crate::edit::{Edit, Subject};
use crate::key_sets::KeySetIndex;
use crate::queue::{QueueChange, QueueName, QueueRecord};
use crate::{BatchId, Digest};

/// A request to change the ledger. Each can be repeated, and then changes nothing more, except an `Accept` that has neither
/// an idempotency key nor an id.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Request {
    /// Gives a batch its id. The reply is [`Reply::Accepted`].
    Accept(NewBatch),
    /// Gives the queue's oldest waiting batch its outcome. A batch that is [in doubt](crate::Batch::is_in_doubt) cannot fail,
    /// so a failure of it is recorded as lost.
    Publish { queue: QueueName, id: BatchId, outcome: Outcome, is_late: bool },
    /// Keeps a batch from being proven. The reply is [`Reply::Cancellation`].
    Cancel { queue: QueueName, id: BatchId, reason: Cancel },
    /// Gives a waiting batch a new copy of its body, which has this `digest`. It does nothing for another body, or once the
    /// batch has its outcome.
    Body { queue: QueueName, id: BatchId, digest: Digest, body: BodyRef, is_seed_new: bool },
    /// Binds the ledger to the verifying key with this digest, or checks that it is bound to it.
    Bind(Digest),
    /// Adds, changes or removes a queue. The reply is [`Reply::Queue`].
    Queue { queue: QueueName, change: QueueChange },
    /// Shuts the worker of this name out for good.
    Revoke(String),
    /// Keeps a verifying key that an outcome of the queue is about to name.
    VerifyingKey { queue: QueueName, key: Bytes },
    /// Has an unused idempotency key stand for a saved batch: its id, and its [`crate::request_digest`]. The reply is
    /// [`Reply::Key`].
    Key { queue: QueueName, key: String, saved: (BatchId, Digest) },
    /// Corrects the states in a waiting batch's record. Whether the batch rewinds stays as it was.
    Link { queue: QueueName, id: BatchId, link: StateTransition },
    /// Takes what can return from an attested edit of this era that a restore has abandoned. The caller has checked its
    /// receipt, if it has one.
    Salvage { era: u64, edit: Edit },
}

/// A batch whose body is saved.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NewBatch {
    /// The queue that it is for.
    pub queue: QueueName,
    /// See [`crate::Batch::job`].
    pub job: u64,
    /// The client's name for this request, if it gave one. Each queue has its own.
    pub idempotency_key: Option<String>,
    /// What must hold for it to be saved.
    pub conditions: Conditions,
    /// The body's [`crate::digest`].
    pub digest: Digest,
    /// The body's length.
    pub bytes: u64,
    /// Whether the client asked to rewind. A repeat must ask the same, even if the circuit carries no state.
    pub rewinds: bool,
    /// Where the body is.
    pub body: BodyRef,
    /// See [`crate::Batch::accepted_at_ms`].
    pub accepted_at_ms: u64,
    /// See [`crate::Batch::sealed_at_ms`].
    pub sealed_at_ms: u64,
    /// See [`crate::Batch::link`].
    pub link: Option<StateTransition>,
    /// See [`crate::Batch::key_set`]. A set that no longer takes batches gets [`Refusal::KeysChanged`].
    pub key_set: KeySetIndex,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// To [`Request::Accept`].
    Accepted(Accepted),
    /// To [`Request::Cancel`].
    Cancellation(Cancellation),
    /// To [`Request::Queue`]: the queue as it is now.
    Queue(QueueRecord),
    /// To [`Request::Key`]: what the key stands for from now on.
    Key((BatchId, Digest)),
    /// To any other request: whether it changed anything.
    Changed(bool),
    /// To any request. Nothing was changed.
    Refused(Refusal),
}

/// What became of a request to cancel a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancellation {
    /// The batch waits for its turn, and its outcome will be a failure.
    Recorded,
    /// The batch gets no new proof, but [may have been proven](crate::Batch::is_in_doubt) before a restore.
    InDoubt,
    /// The id has its outcome already, and keeps it.
    HasOutcome,
    /// The id was never given out.
    NoSuchBatch,
}

/// Why the ledger did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The queue's waiting bodies fill its share.
    #[error("the queue's waiting batches fill its share of the ledger; wait for the backlog to drain")]
    Full,
    /// The ledger belongs to another verifying key.
    #[error("this ledger began with the key with digest {0}; give that store as --keys, or start a new ledger")]
    OtherKey(String),
    /// No queue has ever had this name, or the queue is removed.
    #[error("there is no queue `{0}`; `tutti queue list` shows the queues, and `tutti queue add` adds one")]
    NoSuchQueue(QueueName),
    /// The batch was split for keys that take no batches now.
    #[error("the queue's keys changed while the batch was being saved; send it again")]
    KeysChanged,
    /// The batch is cancelled, so it can have no proof.
    #[error("the batch is cancelled, so its outcome must be a failure")]
    Cancelled,
    /// The proof's batch does not keep its chain. The scheduler never publishes such a proof, unless memory is damaged.
    #[error("a proof that was to be published breaks its chain")]
    BreaksChain,
    /// The upload was dropped, is from an earlier term, or has been accepted already.
    #[error("the upload can no longer be saved; send the batch again")]
    UploadIsOver,
    /// The batch is in doubt, and its seed cannot be read. An id has only one proof.
    #[error("the batch may have been proven before a restore, and its seed is lost, so it cannot be proven again")]
    SeedIsLost,
    /// The queue cannot be changed in that way now.
    #[error("{0}")]
    Unchanged(String),
    /// The caller broke a rule of the interface.
    #[error("the ledger refused: {0}")]
    Refused(String),
}

impl Request {
    /// What must be looked up before the request is decided.
    pub fn subjects(&self) -> Vec<Subject> {
        match self {
            Request::Accept(NewBatch { queue, idempotency_key, conditions, .. }) => {
                let of_id = conditions.id.into_iter().flat_map(|id| Subject::of_id(queue, id));
                of_id.chain(idempotency_key.iter().map(|key| Subject::of_key(queue, key))).collect()
            }
            Request::Publish { queue, id, .. } => vec![Subject::Outcome { queue: queue.clone(), id: *id }],
            Request::Key { queue, key, .. } => vec![Subject::of_key(queue, key)],
            Request::Salvage { edit, .. } => {
                let Some((queue, id)) = edit.id() else { return Vec::new() };
                let of_key = edit.key().map(|(hash, _)| Subject::Key { queue: queue.clone(), hash });
                Subject::of_id(queue, id).into_iter().chain(of_key).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The queue in whose turn the request is taken.
    pub fn queue(&self) -> Option<&str> {
        match self {
            Request::Accept(NewBatch { queue, .. })
            | Request::Publish { queue, .. }
            | Request::Cancel { queue, .. }
            | Request::Body { queue, .. }
            | Request::Queue { queue, .. }
            | Request::VerifyingKey { queue, .. }
            | Request::Key { queue, .. }
            | Request::Link { queue, .. } => Some(queue),
            Request::Bind(_) | Request::Revoke(_) | Request::Salvage { .. } => None,
        }
    }
}

impl Reply {
    /// The reply to [`Request::Accept`].
    pub fn accepted(self) -> Result<Accepted, Refusal> {
        if let Reply::Accepted(accepted) = self { Ok(accepted) } else { Err(self.into_refusal()) }
    }

    /// The reply to [`Request::Cancel`].
    pub fn cancellation(self) -> Result<Cancellation, Refusal> {
        if let Reply::Cancellation(cancellation) = self { Ok(cancellation) } else { Err(self.into_refusal()) }
    }

    /// The reply to [`Request::Queue`].
    pub fn queue(self) -> Result<QueueRecord, Refusal> {
        if let Reply::Queue(record) = self { Ok(record) } else { Err(self.into_refusal()) }
    }

    /// The reply to [`Request::Key`].
    pub fn key(self) -> Result<(BatchId, Digest), Refusal> {
        if let Reply::Key(saved) = self { Ok(saved) } else { Err(self.into_refusal()) }
    }

    /// The reply to any other request.
    pub fn changed(self) -> Result<bool, Refusal> {
        if let Reply::Changed(is_changed) = self { Ok(is_changed) } else { Err(self.into_refusal()) }
    }

    fn into_refusal(self) -> Refusal {
        let Reply::Refused(refusal) = self else { panic!("{self:?} answers another kind of request") };
        refusal
    }
}
