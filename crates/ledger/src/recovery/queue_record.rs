//! Joining two sources' records of one queue.
//!
//! Within one history, a set of keys that has been current is never forgotten, so the record with more of those is the later.
//! Across a restore, the ledger that has served since keeps its settings, though it may lack sets that the lost one had.

use super::union::{Date, KnownQueue};
use crate::schema::Record;
use crate::{BatchId, KeySetRecord, QueueRecord};

impl KnownQueue {
    /// The error is what the two disagree on.
    pub(super) fn join_record(&mut self, other: &KnownQueue) -> Result<(), String> {
        if let Some(id) = self.first_under_other_keys(other).or(other.first_under_other_keys(self)) {
            return Err(format!("batch {id}"));
        }
        let tells_more = other.record.is_some() && (other.record_date.1 || other.record != self.record);
        let takes_theirs = tells_more && (self.record.is_none() || other.has_later_sets(self));
        let (winner, loser) = if takes_theirs { (other, &*self) } else { (&*self, other) };
        let (mut record, mut record_date) = (winner.record.clone(), winner.record_date);
        if let Some((record, served)) = record.as_mut().zip(loser.record.as_ref())
            && loser.has_served_since(winner)
        {
            // Either choice would undo a change of keys.
            let is_known = |set: &KeySetRecord| record.sets.all.iter().any(|own| own.manifest == set.manifest);
            match served.sets.all.iter().find(|set| !is_known(set)) {
                Some(KeySetRecord { name, first_id: None, .. }) => {
                    return Err(format!("the unused keys `{name}` (`tutti keys remove {name}` ends that)"));
                }
                Some(_) => return Err("the keys".into()),
                None => {}
            }
            *record = QueueRecord { sets: record.sets.clone(), ..served.clone() };
            record_date = loser.record_date;
        }
        let (sets_date, other_sets) = (winner.date_of_sets(), Vec::from_iter(loser.used().cloned()));
        (self.record, self.record_date, self.sets_date) = (record, record_date, Some(sets_date));
        self.other_sets.extend(other_sets);
        Ok(())
    }

    pub(super) fn used_sets(&self) -> usize {
        self.used().count()
    }

    fn used(&self) -> impl Iterator<Item = &KeySetRecord> {
        self.record.iter().flat_map(|record| &record.sets.all).filter(|set| set.first_id.is_some())
    }

    fn date_of_sets(&self) -> Date {
        self.sets_date.unwrap_or(self.record_date)
    }

    fn has_later_sets(&self, other: &KnownQueue) -> bool {
        (self.used_sets(), self.date_of_sets()) > (other.used_sets(), other.date_of_sets())
    }

    /// Whether this record is the later, and of a ledger that has been restored and has changed since `other` had its sets.
    fn has_served_since(&self, other: &KnownQueue) -> bool {
        let (((epoch, revision), _), ((other_epoch, _), _)) = (self.record_date, other.date_of_sets());
        self.record_date > other.record_date && epoch > other_epoch && revision > 0
    }

    /// A batch whose keys `other` would take for another set, since two histories have each added their own under one index.
    fn first_under_other_keys(&self, other: &KnownQueue) -> Option<BatchId> {
        let (own, theirs) = (&self.record.as_ref()?.sets, &other.record.as_ref()?.sets);
        let is_replaced = other.has_later_sets(self);
        let is_mistaken = |&(&id, Record { batch, .. }): &(&BatchId, &Record)| {
            let sets = own.of_batch(id, batch.key_set).zip(theirs.of_batch(id, batch.key_set));
            is_replaced && sets.is_some_and(|(own, theirs)| own.manifest != theirs.manifest)
        };
        self.batches.iter().find(is_mistaken).map(|(&id, _)| id)
    }
}
