//! What the log holds besides the state: outcomes, idempotency keys, and the batches that no longer wait.

use std::collections::BTreeMap;

use crate::batch::{Fingerprint, Outcome};
use crate::edit::{Edit, Imported, Subject};
use crate::{BatchId, Digest};

/// The latest edit that has each of the subjects that were asked for. A subject that is absent has never had one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Earlier(pub BTreeMap<Subject, Edit>);

impl Earlier {
    /// Makes this edit the latest of its subjects.
    pub fn note(&mut self, edit: &Edit) {
        self.0.extend(edit.subjects().into_iter().map(|subject| (subject, edit.clone())));
    }

    /// The id and the [`crate::request_digest`] that an idempotency key stands for. It needs [`Subject::of_key`].
    pub fn key(&self, queue: &str, idempotency_key: &str) -> Option<(BatchId, Digest)> {
        self.0.get(&Subject::of_key(queue, idempotency_key))?.key().map(|(_, saved)| saved)
    }

    /// The outcomes of the ids that the idempotency keys here stand for, which [`crate::State::key`] needs after a restore.
    pub fn outcomes_of_keys(&self) -> Vec<Subject> {
        let of_keys = self.0.iter().filter(|(subject, _)| matches!(subject, Subject::Key { .. }));
        of_keys
            .filter_map(|(_, edit)| edit.id())
            .map(|(queue, id)| Subject::Outcome { queue: queue.clone(), id })
            .collect()
    }

    pub(crate) fn outcome(&self, queue: &str, id: BatchId) -> Option<Outcome> {
        match self.0.get(&Subject::Outcome { queue: queue.into(), id })? {
            Edit::Publish { outcome, .. } | Edit::Imported(Imported::Outcome { outcome, .. }) => Some(outcome.clone()),
            Edit::Found { outcome, .. } => Some(Outcome::Proof(outcome.clone())),
            _ => None,
        }
    }

    pub(crate) fn fingerprint(&self, queue: &str, id: BatchId) -> Option<Fingerprint> {
        Subject::of_id(queue, id).iter().find_map(|subject| self.0.get(subject)?.fingerprint())
    }
}
