//! What a client may demand of the place where its batch is saved: the id, and the state at which the chain ends.
//!
//! Both are checked under the lock that gives the id out. So neither is stored, and neither can change afterwards.

use super::Term;
use super::head::Queue;
use crate::{Accepted, Batch, BatchId, Digest, Error, KeySetIndex, Ledger, Progress, Tip};

/// A batch is saved only if these hold. The default demands nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// The id that the batch must get.
    pub id: Option<BatchId>,
    /// The digest of the state at which the last proof of the batch's chain must end. A chain with no proof has nothing
    /// that a rewind could undo, and meets any such condition.
    pub chain_end: Option<Digest>,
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
    /// The id was given out, but its record is gone. So the ledger cannot tell whether this is the same batch.
    IdIsForgotten {
        /// The queue's last id.
        last_accepted: BatchId,
    },
    /// A restore has lost the id, but it has not shown as lost, since an earlier batch waits. Until it has, another restore may
    /// bring its batch back.
    IdMayComeBack {
        /// The oldest batch that waits.
        waiting: BatchId,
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
}

/// An id that has been given out, and what the ledger knows of the batch that has it.
#[derive(Clone, Copy, Debug)]
pub struct GivenId {
    id: BatchId,
    progress: Progress,
    batch: Option<Batch>,
}

impl Conditions {
    /// The answer to a request with this [`crate::request_digest`], if [`Ledger::find`] gives `saved` for its idempotency key.
    pub fn answer_to_key(self, saved: (BatchId, Digest), request_digest: Digest) -> Accepted {
        let (id, saved_digest) = saved;
        let is_same = saved_digest == request_digest && self.id.is_none_or(|named| named == id);
        if is_same { Accepted::Repeat(id) } else { Accepted::Conflict }
    }

    /// Checks a batch that would be the queue's next. It calls every id that was given out taken: [`GivenId`] can tell more.
    pub(super) fn check(self, queue: &Queue, key_set: KeySetIndex) -> Result<(), Unmet> {
        let last_accepted = queue.standing.progress.last_accepted;
        match self.id {
            Some(id) if id <= last_accepted => return Err(Unmet::IdIsTaken { last_accepted }),
            Some(id) if id - 1 > last_accepted => return Err(Unmet::IdIsAhead { last_accepted }),
            _ => {}
        }
        let Some(believed) = self.chain_end else { return Ok(()) };
        let chain = queue.record.sets[key_set].chain;
        let may_move = |batch: &Batch| !batch.is_cancelled() && queue.record.sets[batch.key_set].chain == chain;
        if let Some((&waiting, _)) = queue.backlog.iter().rfind(|(_, record)| may_move(&record.batch)) {
            return Err(Unmet::ChainMayMove { waiting });
        }
        match queue.standing.tips.get(&chain) {
            Some(&Tip::Proof { id, end }) if end != believed => Err(Unmet::ChainEndsElsewhere { last_proof: id }),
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
        let GivenId { id, progress: Progress { last_accepted, last_published }, batch } = self;
        match batch {
            Some(batch) if batch.digest == digest && batch.link.is_none_or(|link| link.rewinds == rewinds) => {
                Accepted::Repeat(id)
            }
            Some(_) => Accepted::Unmet(Unmet::IdIsTaken { last_accepted }),
            None if id > last_published => Accepted::Unmet(Unmet::IdMayComeBack { waiting: last_published + 1 }),
            None => Accepted::Unmet(Unmet::IdIsForgotten { last_accepted }),
        }
    }
}

impl Ledger {
    /// `None` if the queue has not given this id out. A ledger that has gone back gives an error, as in [`Ledger::progress`].
    pub async fn given_id(&self, queue: &str, id: BatchId) -> Result<Option<GivenId>, Error> {
        let progress = self.progress(queue).await?;
        if id > progress.last_accepted {
            return Ok(None);
        }
        let batch = self.batch(queue, id).await?;
        // Only pruning with no archive, or a restore, takes a record for good. Otherwise the store has just gone back.
        if batch.is_none()
            && self.archive.is_some()
            && id > self.last_gone(queue).await?.max(self.id_and_restore().await?.1.last_ids.of(queue))
        {
            return Err(Error::Unavailable("it changed while it was read".into()));
        }
        Ok(Some(GivenId { id, progress, batch }))
    }
}

impl Term {
    /// The queue's last id, as far as this term knows. It does not read the store.
    pub async fn last_accepted(&self, queue: &str) -> Result<BatchId, Error> {
        let head = self.writer.head.lock().await;
        Ok(self.writer.queue(&head, queue)?.standing.progress.last_accepted)
    }
}
