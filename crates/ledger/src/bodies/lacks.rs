//! The waiting batches of which this process, when it last looked, found no sound body.

use std::collections::BTreeMap;
use std::sync::MutexGuard;

use crate::{BatchId, Ledger, QueueName};

#[derive(Clone, Copy, PartialEq)]
pub enum Lack {
    /// Every holder, and the archive, has said that it has no sound copy.
    Lost,
    /// The members that answer have none, but a silent one may.
    OutOfReach,
}

impl Ledger {
    /// Whether no copy of this batch's body is left.
    pub fn is_body_lost(&self, queue: &str, id: BatchId) -> bool {
        self.lacks().get(&(queue.into(), id)) == Some(&Lack::Lost)
    }

    /// Whether a repeat's bytes should be [saved again](crate::Term::save_body_again), since no copy is within reach.
    pub fn is_body_wanted(&self, queue: &str, id: BatchId) -> bool {
        self.lacks().contains_key(&(queue.into(), id))
    }

    /// The queue's batches after `last_published` of whose bodies no copy is left.
    pub fn lost_bodies(&self, queue: &str, last_published: BatchId) -> Vec<BatchId> {
        self.bodies_with(Lack::Lost, queue, last_published)
    }

    /// The same, for bodies that only a silent member may have.
    pub fn bodies_out_of_reach(&self, queue: &str, last_published: BatchId) -> Vec<BatchId> {
        self.bodies_with(Lack::OutOfReach, queue, last_published)
    }

    fn bodies_with(&self, wanted: Lack, queue: &str, last_published: BatchId) -> Vec<BatchId> {
        let mut lacks = self.lacks();
        lacks.retain(|(of, id), _| **of != *queue || *id > last_published);
        lacks.iter().filter(|&((of, _), &lack)| **of == *queue && lack == wanted).map(|(&(_, id), _)| id).collect()
    }

    pub(crate) fn note_lack(&self, queue: &str, id: BatchId, lack: Option<Lack>) {
        match lack {
            Some(lack) => self.lacks().insert((queue.into(), id), lack),
            None => self.lacks().remove(&(queue.into(), id)),
        };
    }

    fn lacks(&self) -> MutexGuard<'_, BTreeMap<(QueueName, BatchId), Lack>> {
        self.lacking_bodies.lock().expect("no holder of the lock panics")
    }
}
