//! Whether a database holds the writes that it says it has applied.
//!
//! etcd notes the index of the last entry that it has applied, with no checksum, and skips every entry up to there. So
//! a bad bit in that index can drop an acknowledged write, from each member that the database is later sent to.
//!
//! The log does not say which transactions succeeded, but the database shows it for the last ones. An entry that no
//! later transaction can have set has had its value ever since. So a transaction whose conditions are all on such
//! entries, and hold, has succeeded.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tutti_ledger::etcd::messages::{Operation, Txn};

/// The ledger's checksum of a value, and the store's.
const FINGERPRINT_BYTES: usize = 12;

/// What stands for a value: its last bytes, which are its checksums. It is empty for an entry that is absent.
pub type Fingerprint = Vec<u8>;

/// Some of a database's entries, by key.
pub type Values = BTreeMap<Vec<u8>, Fingerprint>;

pub fn fingerprint(value: &[u8]) -> Fingerprint {
    value[value.len().saturating_sub(FINGERPRINT_BYTES)..].into()
}

/// The transactions in a log, by index.
#[derive(Default)]
pub struct Transactions(BTreeMap<u64, Transaction>);

struct Transaction {
    checks: Vec<(String, Fingerprint)>,
    deletes: Vec<Range<String>>,
    puts: Vec<(String, Fingerprint)>,
}

impl Transactions {
    /// Forgets the entries from `index` on, which a new leader has replaced.
    pub fn truncate(&mut self, index: u64) {
        self.0.split_off(&index);
    }

    pub fn add(&mut self, index: u64, txn: &Txn) {
        // A condition on a revision is taken for one that the entry is absent. That never holds once the entry has been put.
        let checks = txn.compare.iter().map(|check| (&check.key, check.value.as_deref().unwrap_or_default()));
        let puts = txn.success.iter().filter_map(|operation| operation.put.as_ref());
        let transaction = Transaction {
            checks: checks.map(|(key, value)| (key.clone(), fingerprint(value))).collect(),
            deletes: txn.success.iter().filter_map(deleted_keys).collect(),
            puts: puts.map(|put| (put.key.clone(), fingerprint(&put.value))).collect(),
        };
        self.0.insert(index, transaction);
    }

    /// The keys that are checked or put.
    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.0.values().flat_map(|transaction| transaction.checks.iter().chain(&transaction.puts)).map(|(key, _)| key)
    }

    /// Whether applying the transactions up to `applied` can have led to `values`, which must have all the [keys](Self::keys).
    pub fn can_lead_to(&self, applied: u64, values: &Values) -> bool {
        let holds = |(key, value): &(String, Fingerprint)| values[key.as_bytes()] == *value;
        // The keys that may have got their values from the transactions that have been passed.
        let mut unsettled = BTreeSet::new();
        let absent = BTreeSet::from_iter(self.keys().filter(|key| values[key.as_bytes()].is_empty()).cloned());
        for (_, Transaction { checks, deletes, puts }) in self.0.range(..=applied).rev() {
            // Had it failed, it would have found these values as it left them, and so would not have failed.
            let has_succeeded = checks.iter().all(|check| holds(check) && !unsettled.contains(&check.0));
            unsettled.extend(puts.iter().filter(|put| holds(put)).map(|(key, _)| key));
            unsettled.extend(deletes.iter().flat_map(|keys| absent.range(keys.clone())));
            if has_succeeded && puts.iter().any(|(key, _)| !unsettled.contains(key)) {
                return false;
            }
        }
        true
    }
}

pub fn deleted_keys(operation: &Operation) -> Option<Range<String>> {
    let delete = operation.delete_range.as_ref()?;
    let keys = match delete.range_end.as_str() {
        "" => tutti_ledger::store::only(&delete.key),
        end => delete.key.clone()..end.into(),
    };
    (!keys.is_empty()).then_some(keys)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tutti_ledger::etcd::messages::{Compare, DeleteRange, Put};

    use super::*;

    const KEYS: [&str; 3] = ["a", "b", "c"];

    /// It checks, deletes and puts any of few keys, with few values, so that values often come back.
    fn random_txn(rng: &mut ChaCha8Rng) -> Txn {
        let mut txn = Txn::default();
        for key in KEYS.map(String::from) {
            let [checked, value] = [(); 2].map(|()| Bytes::from(vec![rng.random_range(0..3)]));
            if rng.random_ratio(1, 3) {
                txn.compare.push(Compare::equal(key.clone(), rng.random_ratio(3, 4).then_some(checked)));
            }
            txn.success.push(match rng.random_range(0..4) {
                0 => Operation { put: Some(Put { key, value }), ..Operation::default() },
                1 => {
                    Operation { delete_range: Some(DeleteRange { key, range_end: "".into() }), ..Operation::default() }
                }
                _ => continue,
            });
        }
        txn
    }

    fn apply(txn: &Txn, values: &mut Values) {
        if txn.compare.iter().all(|check| values[check.key.as_bytes()] == check.value.clone().unwrap_or_default()) {
            for operation in &txn.success {
                values.extend(operation.delete_range.clone().map(|delete| (delete.key.into(), Vec::new())));
                values.extend(operation.put.clone().map(|put| (put.key.into(), put.value.into())));
            }
        }
    }

    #[test]
    fn a_sound_database_always_fits_and_one_that_has_skipped_the_last_put_never_does() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2000 {
            let (mut log, mut values) = (Transactions::default(), KEYS.map(|key| (key.into(), Vec::new())).into());
            for index in 1..=20 {
                let (txn, before) = (random_txn(&mut rng), Values::clone(&values));
                log.add(index, &txn);
                apply(&txn, &mut values);
                assert!(log.can_lead_to(index, &values) && log.can_lead_to(index - 1, &before));
                if values.iter().any(|(key, value)| !value.is_empty() && before[key] != *value) {
                    assert!(!log.can_lead_to(index, &before));
                }
            }
        }
    }
}
