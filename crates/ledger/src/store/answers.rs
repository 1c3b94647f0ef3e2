//! Reading, checking and comparing the answers of etcd's members.

use std::ops::Range;

use bytes::Bytes;

use super::{Key, StoreError};
use crate::etcd::messages::{KeyValue, TxnAnswer};

/// A listing has only revisions to go by. Those have no checksum, so two sound values that are equal count too.
pub fn have_same_versions(one: &TxnAnswer, other: &TxnAnswer) -> bool {
    let is_same = |(a, b): (&KeyValue, &KeyValue)| {
        a.key == b.key && (a.mod_revision == b.mod_revision || (a.value == b.value && a.is_intact()))
    };
    stored(one).count() == stored(other).count() && stored(one).zip(stored(other)).all(is_same)
}

pub fn stored(answer: &TxnAnswer) -> impl Iterator<Item = &KeyValue> {
    answer.responses.iter().filter_map(|response| response.range.as_ref()).flat_map(|range| &range.kvs)
}

/// An entry that fails its checksum gets an empty value, since a sound value may be under a damaged key.
pub fn entries(answer: &TxnAnswer) -> Vec<(Key, Bytes)> {
    let value = |entry: &KeyValue| if entry.is_intact() { entry.value_without_checksum() } else { Bytes::new() };
    stored(answer).map(|entry| (String::from_utf8_lossy(&entry.key).into(), value(entry))).collect()
}

/// Refuses an answer in which one entry may stand for another: a key is out of order, or out of the range, or the key
/// from which the next page would go on is in doubt.
pub fn check_keys(answer: &TxnAnswer, keys: &Range<Key>, limit: usize) -> Result<(), StoreError> {
    let found = Vec::from_iter(stored(answer));
    let range = keys.start.as_bytes()..keys.end.as_bytes();
    let is_sound = found.is_sorted_by(|a, b| a.key < b.key)
        && found.iter().all(|entry| range.contains(&&entry.key[..]))
        && (found.len() < limit || found.last().is_none_or(|last| last.is_intact()));
    if is_sound {
        Ok(())
    } else {
        Err(StoreError::Damaged(format!("an entry at or after {} is not as written", keys.start)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd::messages::{OperationAnswer, RangeAnswer};
    use crate::etcd::with_checksum;

    /// The answer of a member that was given `k1` to `k3`, and has them under these keys.
    fn answer(keys: [&'static str; 3]) -> TxnAnswer {
        let entry = |(key, written): (&'static str, &str)| KeyValue {
            key: key.into(),
            value: with_checksum(written, written.as_bytes()),
            version: 1,
            ..KeyValue::default()
        };
        let kvs = keys.into_iter().zip(["k1", "k2", "k3"]).map(entry).collect();
        let range = Some(RangeAnswer { kvs, ..RangeAnswer::default() });
        TxnAnswer { responses: vec![OperationAnswer { range }], ..TxnAnswer::default() }
    }

    #[test]
    fn no_value_is_passed_on_under_another_key() {
        let values = entries(&answer(["k1", "k2", "k2"])).into_iter().map(|(_, value)| value);
        assert_eq!(Vec::from_iter(values), ["k1", "k2", ""]);
    }

    #[test]
    fn a_listing_is_refused_if_a_damaged_key_may_hide_an_entry() {
        let is_taken = |keys, limit| check_keys(&answer(keys), &("k0".into().."k9".into()), limit).is_ok();
        assert!(is_taken(["k1", "k2", "k3"], 3));
        assert!(
            !is_taken(["k1", "k2", "k2"], 9) && !is_taken(["j1", "k2", "k3"], 9) && !is_taken(["k1", "k2", "k7"], 3)
        );
    }
}
