//! Having etcd refuse a transaction in which a bad bit has moved a write onto another entry.
//!
//! TLS covers a request only from the moment that it is encrypted, and etcd has no checksum of one. But before a
//! transaction enters its log, etcd refuses it if it puts a key that it also deletes, even in a branch that is never
//! taken. So such a branch states the *bounds* of the real operations:
//!
//! - It deletes all but the keys that are really put. A put that has moved lands in one of those ranges.
//! - It puts a key on either side of each range that is really deleted. A range that has grown takes one of those in.
//! - It puts a key just after each that is really put, and at the start of each range that is read. One bit makes
//!   either operation a delete.

use std::collections::BTreeSet;
use std::ops::Range;

use super::messages::{Operation, Txn};
use crate::store::{Key, only};

/// etcd allows 128 operations, adding up the longest list of each level. In lists of this many, the bounds of 108 writes need 18.
const LIST_OPERATIONS_MAX: usize = 4;

/// An operation that does nothing, unless the others of its branch go beyond these `deletes` and `puts`, or delete a range
/// that is `kept`. It comes first in the branch, so that no bad bit in a length can hide it.
pub fn bounds(kept: &[Range<Key>], deletes: &[Range<Key>], puts: &[&Key]) -> Operation {
    let puts = BTreeSet::from_iter(puts.iter().copied());
    let beside_deletes = deletes.iter().flat_map(|keys| just_before(&keys.start).into_iter().chain([keys.end.clone()]));
    let posts = beside_deletes
        .chain(puts.iter().map(|key| only(key).end))
        .chain(kept.iter().map(|keys| keys.start.clone()))
        .filter(|key| !key.is_empty() && !puts.contains(key) && !deletes.iter().any(|keys| keys.contains(key)));
    let posts = BTreeSet::from_iter(posts).into_iter().map(|key| Operation::put(key, Default::default()));

    let starts = ["\0".into()].into_iter().chain(puts.iter().map(|key| only(key).end));
    let ends = puts.iter().map(|&key| key.clone()).chain([char::MAX.into()]);
    let gaps = starts.zip(ends).filter(|(start, end)| start < end).map(|(start, end)| Operation::delete(start..end));

    // These two may overlap, since they are in different branches.
    let either = Txn {
        compare: Vec::new(),
        success: Vec::from_iter(never(posts.collect())),
        failure: Vec::from_iter(never(gaps.collect())),
    };
    // Each is now behind two branches that are not taken, and one bad bit can turn only one.
    Operation::txn(Txn { failure: vec![Operation::txn(either)], ..Txn::default() })
}

/// Puts operations in the failure branch of a transaction that has no condition.
fn never(mut operations: Vec<Operation>) -> Option<Operation> {
    while operations.len() > LIST_OPERATIONS_MAX {
        operations = operations.chunks(LIST_OPERATIONS_MAX).filter_map(|list| never(list.into())).collect();
    }
    (!operations.is_empty()).then(|| Operation::txn(Txn { failure: operations, ..Txn::default() }))
}

/// A key below this one, with none of the ledger's between them.
fn just_before(key: &str) -> Option<Key> {
    let mut before = Key::from(key);
    if let Some(lower) = ('\0'..before.pop()?).next_back() {
        before.extend([lower, char::MAX]);
    }
    Some(before)
}
