//! Checking that a backup *covers* what is about to be destroyed: an earlier file, or a halted ledger.
//!
//! It must hold every batch, outcome, cancel, idempotency key and revocation of the other, unless its own ledger has
//! had them and pruned them. The two are compared item by item, since counts say nothing once a ledger has gone back or been restored.

use std::collections::BTreeMap;

use super::BackupError;
use super::checked::Backup;
use super::file::{Head, Item, Place, SavedQueue};
use crate::pruning::Skipped;
use crate::schema::Binding;
use crate::{BatchId, QueueName};

/// What a backup's ledger knows of its losses. The file does not hold that.
#[derive(Default)]
pub struct Origin {
    /// The age of what the last restore went on from.
    pub restored_from: Option<(u64, u64)>,
    pub skipped: BTreeMap<QueueName, Skipped>,
}

/// Looks up the other's items in a backup. They must come in the order of a file.
pub struct Cover<'a> {
    backup: &'a mut Backup,
    /// The backup's first item that has not been passed.
    next: Option<Item>,
    is_same_ledger: bool,
    /// Whether the backup is from before the other.
    is_earlier: bool,
    /// Whether no restore lies between the two but one that went on from the other, or from later.
    is_continuous: bool,
    origin: Origin,
}

impl<'a> Cover<'a> {
    pub fn new(backup: &'a mut Backup, origin: Origin) -> Result<Self, BackupError> {
        backup.rewind()?;
        Ok(Self {
            next: backup.item()?,
            backup,
            is_same_ledger: false,
            is_earlier: false,
            is_continuous: false,
            origin,
        })
    }

    /// What the backup lacks of this item, in words.
    pub fn lack(&mut self, item: &Item) -> Result<Option<String>, BackupError> {
        Ok(match item {
            Item::Head(head) => self.compare_heads(head),
            Item::Body { queue, id, .. } if self.backup.lost_bodies.contains(&(queue.clone(), *id)) => {
                Some(format!("the body of batch {id} of `{queue}`"))
            }
            Item::Body { .. } | Item::LostBody { .. } => None, // It goes with its batch.
            Item::Batch { queue, id, record, .. }
                if self.has_pruned(queue, *id) && (record.is_none() || !self.may_have_lost(queue, *id)) =>
            {
                None
            }
            // The batch itself is better than the outcome that a restore gave to its id.
            Item::Batch { queue, id, record: None, outcome, has_cancel } => match self.find(item.place())? {
                Some(own) if *has_cancel && may_yet_be_proven(own) => {
                    Some(format!("the cancel of batch {id} of `{queue}`"))
                }
                Some(Item::Batch { record, outcome: own, .. }) if record.is_some() || own == outcome => None,
                _ => Some(format!("the outcome of batch {id} of `{queue}`")),
            },
            Item::Batch { queue, id, record: Some(record), outcome, .. } => {
                let part = match self.find(item.place())? {
                    Some(Item::Batch { record: Some(own), outcome: own_outcome, .. }) if own.is_same_batch(record) => {
                        if outcome.is_some() && outcome != own_outcome {
                            Some("the outcome of ")
                        } else {
                            (record.batch.is_cancelled() && !own.batch.is_cancelled()).then_some("the cancel of ")
                        }
                    }
                    _ => Some(""),
                };
                part.map(|part| format!("{part}batch {id} of `{queue}`"))
            }
            Item::Queue { name, queue } => self.compare_queues(name, queue),
            Item::Request { queue, id, digest, .. } => match self.find(item.place())? {
                Some(Item::Request { id: own, digest: own_digest, .. }) if (own, own_digest) == (id, digest) => None,
                _ => Some(format!("the idempotency key of batch {id} of `{queue}`")),
            },
            Item::VerifyingKey { digest, .. } => {
                self.find(item.place())?.is_none().then(|| format!("the verifying key {digest}"))
            }
            Item::Revocation { worker } => {
                self.find(item.place())?.is_none().then(|| format!("the revocation of `{worker}`"))
            }
        })
    }

    fn compare_heads(&mut self, other: &Head) -> Option<String> {
        let own = self.backup.head;
        self.is_same_ledger = own.binding == other.binding;
        self.is_earlier = self.is_same_ledger && own.age < other.age;
        self.is_continuous = own.age.0 == other.age.0
            || self.origin.restored_from.is_some_and(|from| from.0 == other.age.0 && from >= other.age);
        match (own.binding, other.binding) {
            (Some(Binding::Bound { key: own, .. }), Some(Binding::Bound { key, .. })) if own != key => {
                Some(format!("the records of a cluster with other keys, of digest {}", hex::encode(key)))
            }
            _ => None,
        }
    }

    fn compare_queues(&self, name: &QueueName, other: &SavedQueue) -> Option<String> {
        let none = SavedQueue::default();
        let own = self.backup.queues.get(name).unwrap_or(&none);
        let last_id = other.standing.progress.last_accepted;
        if own.standing.progress.last_accepted < last_id {
            return Some(format!("the ids of `{name}` up to {last_id}"));
        }
        // A coordinator adds a queue to any new ledger that it finds, as one with a new disk does.
        let other = other.record.as_ref().filter(|_| self.is_same_ledger || last_id > 0)?;
        let Some(own) = &own.record else { return Some(format!("the queue `{name}`")) };
        // A set that has been current is never forgotten, since old receipts need its verifying key.
        let mut used = other.sets.all.iter().filter(|set| set.first_id.is_some());
        let has_keys = used.all(|set| own.sets.all.iter().any(|own| own.manifest == set.manifest));
        (!has_keys || (self.is_earlier && own != other)).then(|| format!("a change of `{name}` or of its keys"))
    }

    pub fn has_pruned(&self, queue: &str, id: BatchId) -> bool {
        self.is_same_ledger && self.backup.queues.get(queue).is_some_and(|queue| id <= queue.last_pruned)
    }

    /// Whether a restore may have lost this id, so that what was pruned was only a placeholder.
    fn may_have_lost(&self, queue: &str, id: BatchId) -> bool {
        !self.is_continuous || self.has_skipped(queue, id)
    }

    pub fn has_skipped(&self, queue: &str, id: BatchId) -> bool {
        self.origin.skipped.get(queue).is_some_and(|skipped| skipped.contains(id))
    }

    fn find(&mut self, place: Place) -> Result<Option<&Item>, BackupError> {
        while self.next.as_ref().is_some_and(|next| next.place() < place) {
            self.next = self.backup.item()?;
        }
        Ok(self.next.as_ref().filter(|next| next.place() == place))
    }
}

/// Whether this id's batch has no cancel, and waits or may turn up.
fn may_yet_be_proven(item: &Item) -> bool {
    match item {
        Item::Batch { record: Some(record), outcome, .. } => outcome.is_none() && !record.batch.is_cancelled(),
        _ => matches!(item, Item::Batch { has_cancel: false, .. }),
    }
}
