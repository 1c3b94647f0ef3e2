//! The store's reads and writes, as requests to etcd.

use std::ops::Range;

use bytes::Bytes;

use super::bounds::bounds;
use super::messages::{self, Compare, KeyValue, Operation, Txn};
use super::{barrier, with_checksum};
use crate::store::{Key, Transaction, only};

/// The request that reads the first `limit` entries of each range through etcd's log.
pub fn to_read(ranges: &[Range<Key>], limit: usize) -> Txn {
    let reads = ranges.iter().map(|keys| Operation::range(range(keys, limit, false)));
    let success = [bounds(ranges, &[], &[])].into_iter().chain(reads).chain(barrier().success);
    Txn { success: success.collect(), ..Txn::default() }
}

/// The request that commits a transaction.
pub fn to_commit(Transaction { checks, deletes, puts, .. }: &Transaction) -> Txn {
    // Each check is made twice, or one bad bit could have a late copy applied.
    let compare = checks
        .iter()
        .chain(checks)
        .map(|(key, value)| Compare::equal(key.clone(), value.as_ref().map(|value| with_checksum(key, value))));

    let mut success = vec![bounds(&[], deletes, &Vec::from_iter(puts.iter().map(|(key, _)| key)))];
    success.extend(barrier().success); // Without a write, etcd would answer the checks like a read.
    success.extend(deletes.iter().cloned().map(Operation::delete));
    success.extend(puts.iter().map(|(key, value)| Operation::put(key.clone(), with_checksum(key, value))));

    // If a check fails, the answer shows whether that is because the member's copy is damaged.
    let checked = Vec::from_iter(checks.iter().map(|(key, _)| only(key)));
    // One bad bit can move a write into this branch.
    let mut failure = vec![bounds(&[&checked[..], deletes].concat(), &[], &[])];
    failure.extend(checked.iter().map(|keys| Operation::range(range(keys, 1, false))));
    Txn { compare: compare.collect(), success, failure }
}

/// The request that makes the value of `key` a sound empty one, unless it has changed since it was `found`.
pub fn to_empty(key: &str, found: &KeyValue) -> Txn {
    let is_unchanged = Compare::equal(key.into(), Some(found.value.clone()));
    Txn { compare: vec![is_unchanged; 2], ..to_commit(&Transaction::default().put(key, Bytes::new())) }
}

/// The request that gives `key` this value, unless it has been written since it was `found`. The condition is not on the
/// value, so a member that has the entry whole applies the request too.
pub fn to_rewrite(key: &str, found: &KeyValue, value: Bytes) -> Txn {
    let is_unchanged = Compare::written_at(key.into(), found.mod_revision);
    Txn { compare: vec![is_unchanged; 2], ..to_commit(&Transaction::default().put(key, value)) }
}

/// What to send if `txn` puts nothing, and is refused for lack of space all the same. Late releases of etcd 3.5 count the
/// puts in the bounds, and a full store must still read and delete.
pub fn without_bounds(txn: &Txn) -> Option<Txn> {
    let real = |branch: &[Operation]| branch.iter().filter(|operation| operation.txn.is_none()).cloned().collect();
    let has_no_put = txn.success.iter().all(|operation| operation.put.is_none());
    has_no_put.then(|| Txn { compare: txn.compare.clone(), success: real(&txn.success), failure: real(&txn.failure) })
}

/// A read by itself, which no bad bit can make a write.
pub fn range(keys: &Range<Key>, limit: usize, serializable: bool) -> messages::Range {
    let limit = limit.try_into().unwrap_or(i64::MAX);
    let (key, range_end) = (keys.start.clone().into(), keys.end.clone().into());
    messages::Range { key, range_end, limit, serializable, ..messages::Range::default() }
}

#[cfg(test)]
mod tests;
