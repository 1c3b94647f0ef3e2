//! The records in which the store differs from the archive's state, though the two are at the same revision.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::state::State;
use super::{Content, Fault, Shelf};
use crate::store::Key;
use crate::{Error, Ledger, schema};

/// Where the store differs from the archive's state at `slot`. A later change may explain any of it.
pub struct Differences {
    slot: u64,
    /// The archive's value for each record that the store lacks, or has damaged.
    pub lost_by_store: BTreeMap<Key, Bytes>,
    pub lost_by_archive: BTreeSet<Key>,
}

impl Ledger {
    /// Reads the whole store, while changes go on.
    pub(crate) async fn differences_from(&self, state: &State, slot: u64) -> Result<Differences, Error> {
        let (archived, mut differences) = (state.as_ledger(), Differences::none(slot));
        // These are written outside of changes too, so the archive need not have them as the store does.
        let uncompared = [&[schema::chunks(), schema::all_gone()][..], &schema::history()].concat();
        let folders = schema::contents().into_iter().filter(|keys| !uncompared.contains(keys));
        for keys in folders.chain([schema::revocations(), schema::verifying_keys()]) {
            let mut archived = BTreeMap::from_iter(archived.read_all(keys.clone()).await?);
            for (key, value) in self.read_all(keys).await? {
                if schema::verify_checksum(&key, &value).is_ok() && archived.remove(&key).is_none() {
                    differences.lost_by_archive.insert(key);
                }
            }
            differences.lost_by_store.extend(archived);
        }
        Ok(differences)
    }
}

impl Differences {
    fn none(slot: u64) -> Self {
        Self { slot, lost_by_store: BTreeMap::new(), lost_by_archive: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.lost_by_store.is_empty() && self.lost_by_archive.is_empty()
    }

    /// Drops every record that a change up to the slot `last` has written or deleted.
    pub async fn allow_for_changes(&mut self, archive: &Shelf, last: u64) -> Result<(), Fault> {
        if last < self.slot {
            *self = Self::none(last); // The archive has gone back, and has got a whole state since.
        }
        while self.slot < last && !self.is_empty() {
            let Content::Change { deletes, puts, .. } = archive.entry(self.slot + 1).await?.content else {
                *self = Self::none(last);
                break;
            };
            let is_untouched =
                |key: &Key| !deletes.iter().any(|keys| keys.contains(key)) && !puts.iter().any(|(put, _)| put == key);
            self.lost_by_store.retain(|key, _| is_untouched(key));
            self.lost_by_archive.retain(is_untouched);
            self.slot += 1;
        }
        Ok(())
    }
}
