//! Whether a database's deletions name the right entries (journal/bugs/bad-bit-in-a-deletion.md).
//!
//! etcd records a deletion as a *tombstone*, which has a key and no checksum, and keeps it until the next compaction. An
//! etcd that starts from the file deletes whichever entry the tombstone names.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use tutti_ledger::etcd::messages::{KeyValue, Txn};

use super::format::Request;
use super::writes::deleted_keys;

/// The revisions in a database that have tombstones.
#[derive(Default)]
pub struct Deletions(Vec<Revision>);

/// The records that one transaction has left.
struct Revision {
    number: u64,
    puts: Vec<KeyValue>,
    tombstones: Vec<Bytes>,
}

impl Deletions {
    /// Takes every record, in order.
    pub fn add(&mut self, number: u64, entry: &KeyValue, is_deletion: bool) {
        if self.0.last().is_none_or(|last| last.number != number) {
            self.0.pop_if(|last| last.tombstones.is_empty());
            self.0.push(Revision { number, puts: Vec::new(), tombstones: Vec::new() });
        }
        let revision = self.0.last_mut().expect("it was put there");
        if is_deletion { revision.tombstones.push(entry.key.clone()) } else { revision.puts.push(entry.clone()) }
    }

    /// Whether the log's `requests` show that a tombstone names an entry which its transaction did not delete.
    ///
    /// The log has no revisions, so a transaction is known by what it puts. Each of the ledger's changes puts a value that
    /// no other does. A tombstone whose transaction is not found is left to the comparison with the other members.
    pub fn are_contradicted_by(&self, requests: &BTreeMap<u64, Bytes>) -> bool {
        let known = self.0.iter().filter(|revision| !revision.puts.is_empty() && !revision.tombstones.is_empty());
        let mut unexplained = Vec::from_iter(known.map(|revision| (revision, false)));
        let mut latest_first = requests.values().rev().filter_map(|bytes| Request::decode(bytes.clone()).ok()?.txn);
        while !unexplained.is_empty()
            && let Some(txn) = latest_first.next()
        {
            let deletes = Vec::from_iter(txn.success.iter().filter_map(deleted_keys));
            let is_deleted = |key: &Bytes| deletes.iter().any(|keys| *key >= keys.start && *key < keys.end);
            unexplained.retain_mut(|(revision, is_logged)| {
                let is_its_own = revision.is_put_by(&txn);
                *is_logged |= is_its_own;
                !(is_its_own && revision.tombstones.iter().all(is_deleted))
            });
        }
        unexplained.iter().any(|&(_, is_logged)| is_logged)
    }
}

impl Revision {
    fn is_put_by(&self, txn: &Txn) -> bool {
        let puts = || txn.success.iter().filter_map(|operation| operation.put.as_ref());
        self.puts.iter().all(|entry| puts().any(|put| entry.key == put.key && entry.value == put.value))
    }
}
