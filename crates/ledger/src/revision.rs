//! The one counter that every durable change raises, by which a ledger that has gone back is noticed.
//!
//! A change is whatever a term writes that must not be lost: a batch, an outcome, a cancellation, a revocation, a
//! change of a queue or its keys, or a pruning. Elections, heartbeats and the chunks of an upload are not changes. One
//! counter serves all the queues.
//!
//! A count alone cannot tell a ledger that went back and then grew again. So each revision also has a digest of every
//! change that led to it, and the ledger keeps its latest revisions for comparison. For an older one it keeps the last
//! count of every term.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::schema::{self, REVISION, SEAT, decode, encode};
use crate::store::{Key, Transaction, only};
use crate::{Digest, Error, Ledger};

/// How many revisions are kept. A batch makes two or three, so at one batch every 90 s they span ten days or more.
const REVISIONS_KEPT: u64 = 30_000;

/// The state of the ledger after some change. A ledger that is new, or has just been restored, has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// How many changes there have been.
    pub number: u64,
    /// The end of a hash chain over those changes.
    digest: Digest,
    /// Stands for the seat of the term that made the last change.
    seat: u64,
    /// That term's id, from the digest after its first change. A ledger that has gone back uses epochs again, but not these.
    term: u64,
}

impl Revision {
    /// The revision that `change` leads to from this one. The checks count too, so it differs from term to term.
    pub fn after(self, change: &Transaction) -> Revision {
        let link = (self, &change.checks, &change.deletes, &change.puts);
        let digest = crate::digest(&encode(&link));
        let short = |digest: Digest| u64::from_le_bytes(*digest.first_chunk().expect("a digest is longer"));
        let seat = short(crate::digest(&encode(&change.checks.iter().find(|(key, _)| key == SEAT))));
        let term = if seat == self.seat { self.term } else { short(digest) };
        Revision { number: self.number + 1, digest, seat, term }
    }

    /// Whether a ledger that has these `entries` has got to `latest` without passing through this revision.
    pub fn is_bypassed_by(self, latest: Revision, entries: &BTreeMap<Key, Bytes>) -> Result<bool, Error> {
        if self.number == latest.number {
            return Ok(self != latest);
        }
        if self == Revision::default() {
            return Ok(false);
        }
        let (own, term) = (schema::revision(self.number), schema::term(self.term));
        Ok(match (entries.get(&own), entries.get(&term)) {
            (Some(kept), _) => decode::<Revision>(&own, kept)? != self,
            (None, Some(last)) => decode::<u64>(&term, last)? < self.number,
            (None, None) => true,
        })
    }

    /// Adds to `change` the writes that make this the ledger's revision.
    pub fn record_in(self, change: Transaction) -> Transaction {
        let change = change.put(REVISION, encode(&self)).put(schema::revision(self.number), encode(&self));
        let change = change.put(schema::term(self.term), encode(&self.number));
        match self.number.checked_sub(REVISIONS_KEPT) {
            // From 0, since a repair may have written a deleted revision back.
            Some(last_dropped) => change.delete(schema::revision(0)..schema::revision(last_dropped + 1)),
            None => change,
        }
    }
}

/// Whether this is the key of one of the latest revisions.
pub fn is_revision(key: &[u8]) -> bool {
    key.starts_with(schema::REVISIONS.as_bytes())
}

/// The keys that [`is_revision`] holds for.
pub fn revision_keys() -> std::ops::Range<crate::store::Key> {
    crate::schema::revision(0)..crate::schema::revision(u64::MAX)
}

impl Ledger {
    /// Whether the ledger, which is at `latest`, has got there without passing through `earlier`.
    pub(crate) async fn has_forked_from(&self, earlier: Revision, latest: Revision) -> Result<bool, Error> {
        let mut kept = BTreeMap::new();
        if earlier.number != latest.number && earlier != Revision::default() {
            for key in [schema::revision(earlier.number), schema::term(earlier.term)] {
                if kept.is_empty() {
                    kept.extend(self.read_all(only(&key)).await?);
                }
            }
        }
        earlier.is_bypassed_by(latest, &kept)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::MemoryStore;

    #[test]
    fn only_the_latest_revisions_are_kept() {
        let store = MemoryStore::default();
        let mut revision = Revision::default();
        for _ in 0..REVISIONS_KEPT + 2 {
            revision = revision.after(&Transaction::default());
            store.apply(revision.record_in(Transaction::default()));
        }
        let kept = store.scan(schema::revision(0)..schema::revision(u64::MAX), usize::MAX);
        assert_eq!((kept.len() as u64, &kept[0].0), (REVISIONS_KEPT, &schema::revision(3)));
    }
}
