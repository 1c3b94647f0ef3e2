//! Which catalogue a log belongs to. Logs of different catalogues cannot be compared by their terms.
//!
//! Members that all start without their disks begin another catalogue, and both then exist. So a leader gives a catalogue a random
//! identity before its label, or at the first write if it has a label and no identity.

use std::collections::BTreeMap;

use crate::catalogue::{IDENTITY, LABEL, writes_of};
use crate::journal::Log;

#[derive(Clone, Copy)]
pub struct Lineage {
    /// The call that wrote the label last.
    label: Option<u64>,
    identity: Option<u64>,
    /// Whether the log has a label, and shows its identity to be committed. A leader waits for that before its next write.
    is_sure: bool,
}

impl Lineage {
    pub fn of(log: &Log) -> Self {
        let (mut label, mut identity) = (log.snapshot.call_of(LABEL), log.snapshot.call_of(IDENTITY));
        let mut is_sure = label.is_some() && identity.is_some();
        for (name, _, writer) in writes_of(log.entries.values()) {
            if name == IDENTITY {
                identity.get_or_insert(writer.call);
                continue;
            }
            label = (name == LABEL).then_some(writer.call).or(label);
            is_sure |= label.is_some() && identity.is_some();
        }
        Self { label, identity, is_sure }
    }

    pub fn has_ledger(self) -> bool {
        self.label.is_some()
    }

    /// Whether no ledger has even been begun in it.
    pub fn is_blank(self) -> bool {
        self.label.is_none() && self.identity.is_none()
    }

    /// Whether this log has a ledger, of which the other is no version.
    pub fn has_another_ledger_than(self, other: Self) -> bool {
        self.has_ledger() && if self.is_sure { self.identity != other.identity } else { self.label != other.label }
    }
}

/// Which of these logs belong to the ledger that the most of them have, or all if none has a ledger. `None` if two ledgers tie.
pub fn of_commonest_ledger(logs: &[Lineage]) -> Option<Vec<bool>> {
    let count = |identity| logs.iter().filter(|log| log.identity == Some(identity)).count();
    let sure = logs.iter().filter(|log| log.is_sure).filter_map(|log| log.identity);
    let counts = BTreeMap::from_iter(sure.map(|identity| (identity, count(identity))));
    let most = counts.values().max();
    let has_any_ledger = logs.iter().any(|log| log.has_ledger());
    match Vec::from_iter(counts.iter().filter(|(_, count)| Some(*count) == most))[..] {
        [] => Some(logs.iter().map(|log| log.has_ledger() || !has_any_ledger).collect()),
        [(&identity, _)] => Some(logs.iter().map(|log| log.identity == Some(identity)).collect()),
        _ => None,
    }
}
