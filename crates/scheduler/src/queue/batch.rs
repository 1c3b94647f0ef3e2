//! One batch, from its upload to its publication.
//!
//! ```text
//!  saved by an earlier leader ─▶ Waiting ─▶ Loading ─▶ Loaded ─▶ Proving ─▶ Ended
//!                                   ▲                   │  ▲
//!                                   └─ its turn is far ─┘  └─ its upload begins
//! ```
//!
//! Beside its stage, a batch is *open* while its upload lasts, then *sealed*, and then *saved*. Work on it may start while
//! it is open. With a named id it may even reach `Ended` before it is saved, but only a saved batch is published.
//! A batch that is cancelled, or that breaks the chain, goes from any stage straight to `Ended`.

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{JobId, KeySetId, SliceId};
use tutti_records::{BatchId, Digest, StateTransition};

use crate::event::Outbox;
use crate::key_sets::KeySets;
use crate::rounds::ProvingBatch;
use crate::{Action, Failure, Outcome, Stats};

/// A batch that has no published outcome.
#[derive(Debug)]
pub(super) struct Batch {
    pub job: JobId,
    pub set: KeySetId,
    /// The queue's current keys when the upload began. A batch goes to older keys only if it does not fit those.
    pub first_choice: KeySetId,
    /// Tells when an open upload is sent again. It is empty in a batch that was read back from the ledger.
    pub idempotency_key: String,
    pub opened_at: Duration,
    /// That of the first copy, if this upload has replaced others.
    pub first_opened_at: Duration,
    /// When its upload ended, if it has. Its deadline runs from then.
    pub sealed_at: Option<Duration>,
    /// From the seal on, the only id that the ledger may give it, if its client has named one.
    pub named_id: Option<BatchId>,
    /// `None` until the ledger holds the batch.
    pub saved: Option<Saved>,
    pub stage: Stage,
    /// Whether its own queue would start it now. It still waits while too many batches of other queues are ahead of it.
    pub is_ready: bool,
}

/// What the ledger has recorded about a batch.
#[derive(Clone, Copy, Debug)]
pub(super) struct Saved {
    pub id: BatchId,
    /// Names the chain that the batch belongs to. A queue has one for each kind of state that its keys have carried.
    pub chain: Digest,
    pub link: Option<StateTransition>,
    pub is_cancelled: bool,
}

#[derive(Debug)]
pub(super) enum Stage {
    /// The batch is not in memory. It will be read from the ledger when its turn is near.
    Waiting,
    Loading,
    /// Its slices' inputs are in memory, as far as they have come.
    Loaded(Vec<(SliceId, Bytes)>),
    Proving(Box<ProvingBatch>),
    /// The batch has its outcome. Workers keep their replies to a proof until it is published, in case a new leader
    /// needs them.
    Ended {
        outcome: Outcome,
        stats: Box<Stats>,
        is_publishing: bool,
    },
}

impl Batch {
    pub fn id(&self) -> Option<BatchId> {
        self.saved.map(|saved| saved.id)
    }

    pub fn proving(&self) -> Option<&ProvingBatch> {
        if let Stage::Proving(batch) = &self.stage { Some(batch) } else { None }
    }

    pub fn proving_mut(&mut self) -> Option<&mut ProvingBatch> {
        if let Stage::Proving(batch) = &mut self.stage { Some(batch) } else { None }
    }

    /// How many slices it has, if it is being proven or is ready to be. An open batch may come to have all of its keys'.
    pub fn slices(&self, sets: &KeySets) -> Option<usize> {
        match &self.stage {
            Stage::Proving(batch) => Some(batch.slices.len()),
            Stage::Loaded(_) if self.is_ready && self.is_open() => Some(sets[self.set].slices as usize),
            Stage::Loaded(inputs) if self.is_ready => inputs.last().map(|&(slice, _)| slice as usize + 1),
            _ => None,
        }
    }

    /// Begins its rounds, if it is ready.
    pub fn start(&mut self, sets: &KeySets, now: Duration) {
        let (id, is_ready) = (self.id(), std::mem::take(&mut self.is_ready));
        let (Stage::Loaded(inputs), true) = (&mut self.stage, is_ready) else { return };
        let mut proving =
            ProvingBatch::new(self.job, id, &sets[self.set].keys, &sets.costs_in_use(self.set).workload, now);
        proving.on_inputs(std::mem::take(inputs));
        if !self.is_open() {
            proving.on_sealed(self.named_id, now);
        }
        self.stage = Stage::Proving(Box::new(proving));
    }

    pub fn is_open(&self) -> bool {
        self.sealed_at.is_none()
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended { .. })
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.stage, Stage::Ended { outcome: Outcome::Failure(_), .. })
    }

    /// Fails the batch whatever its witness, even if it has a proof that is not published yet.
    pub fn reject(&mut self, failure: Failure, out: &mut Outbox) {
        let stats = match &self.stage {
            // The first reason stands, unless only a check has given it. So the reason does not depend on whether the
            // workers had begun.
            Stage::Ended { outcome: Outcome::Failure(earlier), is_publishing, .. }
                if *is_publishing || !earlier.is_of_check() =>
            {
                return;
            }
            Stage::Ended { stats, .. } => Stats::clone(stats),
            Stage::Proving(batch) => Stats { proving: batch.account.stats.clone(), ..Stats::default() },
            Stage::Waiting | Stage::Loading | Stage::Loaded(_) => Stats::default(),
        };
        self.stage = Stage::Ended { outcome: Outcome::Failure(failure), stats: stats.into(), is_publishing: false };
        out.push(Action::Unload { job: self.job });
    }
}
