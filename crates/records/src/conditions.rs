//! What a client may demand of the place where its batch is saved, and how a repeated request is known.

use crate::batch::{Batch, Fingerprint};
use crate::earlier::Earlier;
use crate::queues::Queue;
use crate::state::State;
use crate::tip::Tip;
use crate::{BatchId, Digest, request_digest};

/// A batch is saved only if these hold. The default demands nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// The id that the batch must get.
    pub id: Option<BatchId>,
    /// The digest of the state at which the last proof of the batch's chain must end. A chain with no proof has nothing
    /// that a rewind could undo, and meets any such condition.
    pub chain_end: Option<Digest>,
}

/// What became of a request to save a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accepted {
    /// It is saved, with this id.
    New(BatchId),
    /// The same request was saved before, with the same idempotency key or under the id that it names.
    Repeat(BatchId),
    /// Another body, or the same with another choice of rewinding, was saved with this idempotency key.
    Conflict,
    /// It is not saved, since one of its conditions does not hold.
    Unmet(Unmet),
}

/// Which of its [`Conditions`] kept a batch from being saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unmet {
    /// An id before the named one has not been given out.
    IdIsAhead {
        /// The queue's last id.
        last_accepted: BatchId,
    },
    /// The id belongs to another body, or to the same body with another choice of rewinding.
    IdIsTaken {
        /// The queue's last id.
        last_accepted: BatchId,
    },
    /// The id was given out, but its record is lost or deleted. So the ledger cannot tell whether this is the same batch.
    IdIsForgotten {
        /// The queue's last id.
        last_accepted: BatchId,
    },
    /// A batch that waits may yet be proven, so nobody knows where the chain will end.
    ChainMayMove {
        /// The last such batch.
        waiting: BatchId,
    },
    /// The chain ends at another state.
    ChainEndsElsewhere {
        /// The batch whose proof ends there.
        last_proof: BatchId,
    },
    /// A restore has lost a batch that may have been proven, so only a rewind with no condition can follow.
    ChainEndIsUnknown {
        /// Such a batch's id.
        lost: BatchId,
    },
}

/// An id that has been given out, and what the ledger knows of the batch that has it.
#[derive(Clone, Copy, Debug)]
pub struct GivenId {
    id: BatchId,
    last_accepted: BatchId,
    pub(crate) batch: Option<Fingerprint>,
    is_lost: bool,
}

impl Conditions {
    /// The answer to a request with this [`request_digest`], if [`Earlier::key`] gives `saved` for its idempotency key.
    pub fn answer_to_key(self, saved: (BatchId, Digest), request_digest: Digest) -> Accepted {
        let (id, saved_digest) = saved;
        let is_same = saved_digest == request_digest && self.id.is_none_or(|named| named == id);
        if is_same { Accepted::Repeat(id) } else { Accepted::Conflict }
    }

    /// Checks a batch that is no repeat, and would be the queue's next.
    pub(crate) fn check(self, queue: &Queue, batch: &Batch) -> Result<(), Unmet> {
        let last_accepted = queue.standing.progress.last_accepted;
        match self.id {
            Some(id) if id <= last_accepted => return Err(Unmet::IdIsTaken { last_accepted }),
            Some(id) if id - 1 > last_accepted => return Err(Unmet::IdIsAhead { last_accepted }),
            _ => {}
        }
        let Some(believed) = self.chain_end else { return Ok(()) };
        let of_chain = || queue.waiting.iter().filter(|(_, (other, _))| queue.chain_of(other) == queue.chain_of(batch));
        if let Some((&waiting, _)) = of_chain().rfind(|(_, (other, _))| !other.is_cancelled()) {
            return Err(Unmet::ChainMayMove { waiting });
        }
        // The batches that still wait are cancelled, and those in doubt will be lost.
        let in_doubt = of_chain().rfind(|(_, (other, _))| other.is_in_doubt).map(|(&id, _)| id);
        let lost_ahead = queue.lost_ahead().map(|ids| *ids.end()).or(in_doubt);
        match lost_ahead.map_or(queue.tip_of(batch), |last_lost| Tip::Unknown { last_lost }) {
            Tip::Proof { id, end } if end != believed => Err(Unmet::ChainEndsElsewhere { last_proof: id }),
            Tip::Unknown { last_lost } if batch.link.is_some() => Err(Unmet::ChainEndIsUnknown { lost: last_lost }),
            _ => Ok(()),
        }
    }
}

impl GivenId {
    /// The id itself.
    pub fn id(self) -> BatchId {
        self.id
    }

    /// The answer to a request that names this id, and whose body has this digest.
    pub fn answer(self, digest: Digest, rewinds: bool) -> Accepted {
        let GivenId { id, last_accepted, batch, is_lost } = self;
        match batch.filter(|_| !is_lost) {
            Some(batch) if batch.matches(request_digest(digest, rewinds)) => Accepted::Repeat(id),
            Some(_) => Accepted::Unmet(Unmet::IdIsTaken { last_accepted }),
            None => Accepted::Unmet(Unmet::IdIsForgotten { last_accepted }),
        }
    }
}

impl State {
    /// `None` if the queue has not given this id out. It needs [`crate::Subject::of_id`].
    pub fn given_id(&self, earlier: &Earlier, queue: &str, id: BatchId) -> Option<GivenId> {
        let last_accepted = self.progress(queue).last_accepted;
        let batch = self.batch(queue, id).map(Batch::fingerprint).or_else(|| earlier.fingerprint(queue, id));
        (1..=last_accepted).contains(&id).then_some(GivenId {
            id,
            last_accepted,
            batch,
            is_lost: self.is_lost(earlier, queue, id),
        })
    }

    /// What an idempotency key stands for. The client of a lost batch is told to send it again, so that batch's key is free.
    /// It needs [`crate::Subject::of_key`], and then [`Earlier::outcomes_of_keys`].
    pub fn key(&self, earlier: &Earlier, queue: &str, idempotency_key: &str) -> Option<(BatchId, Digest)> {
        earlier.key(queue, idempotency_key).filter(|&(id, _)| !self.is_lost(earlier, queue, id))
    }

    pub(crate) fn is_lost(&self, earlier: &Earlier, queue: &str, id: BatchId) -> bool {
        self.outcome(earlier, queue, id).is_some_and(|outcome| outcome.is_lost())
    }
}
