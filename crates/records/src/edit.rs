//! The edits that the log's entries hold. They are stored as postcard, so add variants at the end, and change none.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_protocol::LedgerId;

use crate::batch::{Batch, BodyRef, Cancel, Fingerprint, Outcome, StateTransition, UploadId};
use crate::last_ids::LastIds;
use crate::queue::{QueueName, QueueRecord, Standing};
use crate::tip::Tip;
use crate::{BatchId, Digest, digest};

/// One change of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Edit {
    /// The first edit of all. After an import, `old_slot` names the object that the old ledger would have written next.
    Start { ledger: LedgerId, mirrors: u8, old_slot: Option<String> },
    /// A part of an old ledger.
    Imported(Imported),
    /// A new leader. The `carried` uploads of earlier epochs can still be accepted.
    Term { leader: LeaderRecord, carried: Vec<UploadId> },
    /// A batch gets its id. `key` is the hash of its idempotency key, and `rewinds` is what its client asked.
    Accept { queue: QueueName, id: BatchId, batch: Batch, body: BodyRef, key: Option<Digest>, rewinds: bool },
    /// The oldest waiting batch gets its outcome, which leaves its chain at `tip`.
    Publish { queue: QueueName, id: BatchId, batch: Fingerprint, outcome: Outcome, is_late: bool, tip: Tip },
    /// A waiting batch can have no proof. It keeps its body, and fails in its turn.
    Cancel { queue: QueueName, id: BatchId, reason: Cancel },
    /// A waiting batch's body was saved again.
    Body { queue: QueueName, id: BatchId, body: BodyRef },
    /// The ledger belongs to the verifying key with this digest.
    Bind(Digest),
    /// A queue was added, changed or removed, and is now this.
    Queue(QueueRecord),
    /// The worker of this name may never connect again.
    Revoke(String),
    /// A key that the queue's outcomes name, and that is not in its record: a smaller size's, or a lost set's.
    VerifyingKey { queue: QueueName, key: Bytes },
    /// The idempotency key with this `hash` stands for this id, and for this [`crate::request_digest`].
    Key { queue: QueueName, hash: Digest, id: BatchId, request: Digest },
    /// A waiting batch was saved with other states than its own, and these are the right ones.
    Link { queue: QueueName, id: BatchId, link: StateTransition },
    /// This epoch's uploads that are numbered under `below` can no longer be accepted, nor can the carried ones, but for those
    /// whose numbers are `spared`.
    Drop { below: u64, spared: Vec<u64> },
    /// The new number of mirrors.
    Mirrors(u8),
    /// An era begins, by a restore or else by a repair. Nobody leads.
    Gap(Option<Restore>),
    /// A lost id turns into its proof.
    Found { queue: QueueName, id: BatchId, batch: Option<Fingerprint>, outcome: Bytes },
    /// Nothing. Its entry attests those before it.
    Note,
}

/// What an import needs besides [`Edit::Bind`], [`Edit::Revoke`], [`Edit::VerifyingKey`] and [`Edit::Key`]. The edits may
/// come in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Imported {
    /// The old ledger's last epoch.
    Epoch(u64),
    /// The old ledger's last restore. It makes no id lost, and no batch in doubt.
    Restore { epoch: u64, last_ids: LastIds },
    /// A queue. It has no `record` if a restore left ids under a name that was not added again. Outcomes up to
    /// `last_deleted` that are not imported were deleted on purpose.
    Queue { queue: QueueName, record: Option<QueueRecord>, standing: Standing, last_deleted: BatchId },
    /// An outcome, with what is known of its batch.
    Outcome { queue: QueueName, id: BatchId, batch: Option<Fingerprint>, outcome: Outcome },
    /// Ids that a restore had lost.
    Lost { queue: QueueName, ids: RangeInclusive<BatchId> },
    /// A batch with no outcome.
    Waiting { queue: QueueName, id: BatchId, batch: Batch, body: BodyRef },
}

/// The coordinator that may write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderRecord {
    /// Its name.
    pub name: String,
    /// Where to reach it.
    pub address: String,
    /// Rises with every term.
    pub epoch: u64,
}

/// What a restore has given up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The era that it began. It is 0 if it abandoned no entry of this log, as in `init --last-id` and in an import.
    pub era: u64,
    /// The ledger's epoch becomes at least this.
    pub epoch: u64,
    /// No id up to these is given out again. Those that have no batch become lost.
    pub last_ids: LastIds,
    /// The waiting batches that become lost.
    pub lose: Vec<(QueueName, BatchId)>,
    /// The new id and number of mirrors, if the restore makes another ledger.
    pub fork: Option<(LedgerId, u8)>,
}

/// What the index finds an edit by.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Subject {
    /// The edit that saved this batch.
    Accepted { queue: QueueName, id: BatchId },
    /// The edit that gave this id its outcome.
    Outcome { queue: QueueName, id: BatchId },
    /// The edit that saved the idempotency key with this hash.
    Key { queue: QueueName, hash: Digest },
}

impl Subject {
    /// What [`crate::Earlier::key`] needs.
    pub fn of_key(queue: &str, idempotency_key: &str) -> Subject {
        Subject::Key { queue: queue.into(), hash: digest(idempotency_key.as_bytes()) }
    }

    /// What [`crate::State::given_id`] needs.
    pub fn of_id(queue: &str, id: BatchId) -> [Subject; 2] {
        [Subject::Accepted { queue: queue.into(), id }, Subject::Outcome { queue: queue.into(), id }]
    }
}

impl Edit {
    /// What the index must find this edit by.
    pub fn subjects(&self) -> Vec<Subject> {
        match self {
            Edit::Accept { queue, id, key, .. } => {
                let key = key.map(|hash| Subject::Key { queue: queue.clone(), hash });
                [Subject::Accepted { queue: queue.clone(), id: *id }].into_iter().chain(key).collect()
            }
            Edit::Imported(Imported::Waiting { queue, id, .. }) => {
                vec![Subject::Accepted { queue: queue.clone(), id: *id }]
            }
            Edit::Publish { queue, id, .. }
            | Edit::Found { queue, id, .. }
            | Edit::Imported(Imported::Outcome { queue, id, .. }) => {
                vec![Subject::Outcome { queue: queue.clone(), id: *id }]
            }
            Edit::Key { queue, hash, .. } => vec![Subject::Key { queue: queue.clone(), hash: *hash }],
            _ => Vec::new(),
        }
    }

    /// The ids that this edit shows to have been given out or skipped.
    pub fn last_ids(&self) -> Vec<(QueueName, BatchId)> {
        match self {
            Edit::Gap(Some(Restore { last_ids, .. })) | Edit::Imported(Imported::Restore { last_ids, .. }) => {
                last_ids.0.clone().into_iter().collect()
            }
            Edit::Imported(Imported::Queue { queue, standing, .. }) => {
                vec![(queue.clone(), standing.progress.last_accepted)]
            }
            Edit::Imported(Imported::Lost { queue, ids }) => vec![(queue.clone(), *ids.end())],
            _ => Vec::from_iter(self.id().map(|(queue, id)| (queue.clone(), id))),
        }
    }

    /// The batch that this edit shows to get no proof.
    pub fn cancels(&self) -> Option<(QueueName, BatchId)> {
        match self {
            Edit::Publish { outcome: Outcome::Proof(_), .. } => None,
            Edit::Cancel { queue, id, .. } | Edit::Publish { queue, id, .. } => Some((queue.clone(), *id)),
            _ => None,
        }
    }

    /// The queue, the id and the stored outcome, if this edit holds a proof.
    pub fn proof(&self) -> Option<(&str, BatchId, &Bytes)> {
        match self {
            Edit::Publish { queue, id, outcome: Outcome::Proof(outcome), .. }
            | Edit::Imported(Imported::Outcome { queue, id, outcome: Outcome::Proof(outcome), .. })
            | Edit::Found { queue, id, outcome, .. } => Some((queue, *id, outcome)),
            _ => None,
        }
    }

    /// Whether a batch stops waiting on an upload with this edit.
    pub fn frees_a_body(&self) -> bool {
        matches!(self, Edit::Publish { .. } | Edit::Body { .. })
    }

    /// Whether [`crate::Request::Salvage`] may make anything of this edit, once a restore has abandoned it.
    pub fn may_be_salvaged(&self) -> bool {
        matches!(self, Edit::Revoke(_))
            || self.proof().is_some()
            || self.cancels().is_some()
            || self.key().is_some()
            || self.verifying_keys().is_some()
    }

    /// The one id that this edit is about.
    pub(crate) fn id(&self) -> Option<(&QueueName, BatchId)> {
        match self {
            Edit::Accept { queue, id, .. }
            | Edit::Publish { queue, id, .. }
            | Edit::Cancel { queue, id, .. }
            | Edit::Body { queue, id, .. }
            | Edit::Key { queue, id, .. }
            | Edit::Link { queue, id, .. }
            | Edit::Found { queue, id, .. }
            | Edit::Imported(Imported::Outcome { queue, id, .. } | Imported::Waiting { queue, id, .. }) => {
                Some((queue, *id))
            }
            _ => None,
        }
    }

    /// The hash of the idempotency key that this edit saves, and the id and the request's digest that it stands for.
    pub fn key(&self) -> Option<(Digest, (BatchId, Digest))> {
        match *self {
            Edit::Accept { id, batch, key: Some(hash), rewinds, .. } => {
                Some((hash, (id, crate::request_digest(batch.digest, rewinds))))
            }
            Edit::Key { hash, id, request, .. } => Some((hash, (id, request))),
            _ => None,
        }
    }

    /// What this edit knows of the batch that has its id.
    pub(crate) fn fingerprint(&self) -> Option<Fingerprint> {
        match self {
            Edit::Accept { batch, .. } | Edit::Imported(Imported::Waiting { batch, .. }) => Some(batch.fingerprint()),
            Edit::Publish { batch, .. } => Some(*batch),
            Edit::Found { batch, .. } | Edit::Imported(Imported::Outcome { batch, .. }) => *batch,
            _ => None,
        }
    }

    /// The verifying keys in this edit that its queue's outcomes may name.
    pub(crate) fn verifying_keys(&self) -> Option<(&QueueName, Vec<&[u8]>)> {
        match self {
            Edit::VerifyingKey { queue, key } => Some((queue, vec![key])),
            Edit::Queue(record) | Edit::Imported(Imported::Queue { record: Some(record), .. }) => {
                let used = record.sets.all.iter().filter(|set| set.first_id.is_some());
                Some((&record.name, used.map(|set| &set.verifying_key[..]).collect()))
            }
            _ => None,
        }
    }
}
