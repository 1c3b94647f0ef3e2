//! Whether the ledger has all that some other copy of it has, so that a guard may delete that copy or pass it over.
//!
//! Counts cannot show it: the heartbeats of a ledger that has gone back soon carry it past any number. A [`Revision`]
//! can, since its digest covers every change before it.

use bytes::Bytes;

use crate::revision::Revision;
use crate::schema::{self, BEAT, BINDING, Binding, HALT, RESTORE, REVISION, decode, encode};
use crate::{Error, Ledger};

/// A point in a ledger's history. A ledger that has passed it has had every change up to there.
#[derive(Clone, Debug, PartialEq)]
pub struct Milestone(Kind);

#[derive(Clone, Debug, PartialEq)]
enum Kind {
    Change(Revision),
    /// The record of a restore, after which the revisions begin again.
    Restore(Bytes),
}

impl Milestone {
    /// The milestone that a write of this entry marks, if any. Every change and every restore writes one.
    pub fn of_entry(key: &[u8], value: &Bytes) -> Option<Self> {
        match str::from_utf8(key) {
            Ok(REVISION) => decode(REVISION, value).ok().map(Kind::Change).map(Self),
            Ok(RESTORE) => Some(Self(Kind::Restore(value.clone()))),
            _ => None,
        }
    }

    /// The key and the value by which a copy of the ledger shows that it has passed this milestone.
    pub fn evidence(&self) -> (String, Bytes) {
        match &self.0 {
            Kind::Change(revision) => (schema::revision(revision.number), encode(revision)),
            Kind::Restore(record) => (RESTORE.into(), record.clone()),
        }
    }

    /// The further of this and one that follows it in a log. A late copy of a write may follow a later change.
    pub fn or_further(self, next: Self) -> Self {
        match (&self.0, &next.0) {
            (Kind::Change(ours), Kind::Change(theirs)) if ours.number > theirs.number => self,
            _ => next,
        }
    }
}

impl Ledger {
    /// Whether the ledger is known to have passed all these milestones, and is not halted. That is not known of a
    /// revision that is no longer kept.
    pub async fn has_passed(&self, milestones: &[Milestone]) -> Result<bool, Error> {
        for Milestone(kind) in milestones {
            let has_passed = match kind {
                Kind::Change(revision) => self.record(&schema::revision(revision.number)).await? == Some(*revision),
                Kind::Restore(record) => self.get(RESTORE).await?.as_ref() == Some(record),
            };
            if !has_passed {
                return Ok(false);
            }
        }
        Ok(self.get(HALT).await?.is_none())
    }
}

/// Whether a write of this entry is the one with which a restore erases the ledger.
pub fn is_erasure(key: &[u8], value: &Bytes) -> bool {
    key == BINDING.as_bytes() && *value == encode(&Binding::Restoring)
}

/// Whether the entry under `key` only shows that a coordinator lives, or is a hint for the next leader. Nobody is promised such a write.
pub fn is_heartbeat(key: &str) -> bool {
    let folders = [schema::coordinators(), schema::absences()];
    key == BEAT || key == schema::LOAD || folders.iter().any(|keys| keys.contains(&key.to_owned()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::schema::encode;
    use crate::store::{MemoryStore, Transaction};
    use crate::{Halt, LastIds, Options};

    #[tokio::test]
    async fn a_ledger_has_passed_only_its_own_changes_and_none_while_it_is_halted() {
        let store = Arc::new(MemoryStore::default());
        let ledger = Ledger::new(store.clone(), Options::default());
        let change = |key: &str| Transaction::default().put(key, Bytes::new());
        let first = Revision::default().after(&change("a"));
        let [second, fork] = ["b", "c"].map(|key| first.after(&change(key)));
        let has_passed = async |log: &[Revision]| {
            let milestones = log.iter().map(|&revision| Milestone(Kind::Change(revision)));
            ledger.has_passed(&Vec::from_iter(milestones.reduce(Milestone::or_further))).await.unwrap()
        };

        store.apply(first.record_in(Transaction::default()));
        assert!(!has_passed(&[first, second, first]).await);
        store.apply(second.record_in(Transaction::default()));
        assert!(has_passed(&[first]).await && has_passed(&[second]).await && !has_passed(&[fork]).await);
        store.apply(
            Transaction::default().put(HALT, encode(&Halt { why: String::new(), last_ids: LastIds::default() })),
        );
        assert!(!has_passed(&[first]).await);
    }
}
