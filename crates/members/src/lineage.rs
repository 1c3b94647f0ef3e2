//! Which catalogue a log belongs to. Logs of different catalogues cannot be compared by their terms.
//!
//! Members that all start without their disks begin another catalogue, and both then exist. So a leader gives a catalogue a random
//! identity before its label, or at the first write if it has a label and no identity.
//!
//! Members that all start from older disks begin another *branch* of one catalogue. So a catalogue remembers its last terms.

use std::collections::BTreeMap;

use crate::catalogue::{IDENTITY, LABEL, LogId, writes_of};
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
        for (name, writer) in writes_of(log.entries.values()) {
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

/// Whether most members have another ledger than `best`, or have committed an entry that it lacks. Terms cannot order such logs.
///
/// Every later leader has a committed entry, unless most disks went back. An entry is committed if most members took it in its
/// own term, if it is in a snapshot, or if a later entry says so.
pub fn has_forked_from_most(best: &Log, logs: &[&Log], members: u8) -> bool {
    let most = |holds: &dyn Fn(&Log) -> bool| logs.iter().filter(|log| holds(log)).count() > usize::from(members / 2);
    let terms = best.applied().terms;
    let lacks = |log: &Log, id: LogId| {
        surely_lacks(best, id) || terms.contradict(&log.applied().terms, id.leader_id.term, id.index)
    };
    let most_took = |id: LogId| most(&|log| log.term() == id.leader_id.term && log.end() >= id);
    most(&|log| Lineage::of(log).has_another_ledger_than(Lineage::of(best)))
        || most(&|log| lacks(log, log.last_committed()))
        || logs.iter().any(|log| most_took(log.end()) && lacks(log, log.end()))
}

fn surely_lacks(log: &Log, id: LogId) -> bool {
    match id.index > log.purged.index {
        true => log.entries.get(&id.index).is_none_or(|entry| entry.log_id != id),
        false => id.index == log.purged.index && id != log.purged,
    }
}

#[cfg(test)]
mod tests {
    use openraft::impls::EntryPayload;
    use openraft::vote::leader_id_std::CommittedLeaderId;

    use super::*;
    use crate::blob::Serial;
    use crate::catalogue::{Catalogue, Change, Command, Entry, Value, Writer};

    /// A snapshot with no identity, whose label this call wrote in this term, and at the same index.
    fn labelled(call: u64) -> Log {
        let change = Change::Write(LABEL.into(), Value::Inline("label".into()), Writer { call, replaces: false }, None);
        let payload = EntryPayload::Normal(Command { changes: vec![change], floor: Serial::default(), committed: 0 });
        let mut catalogue = Catalogue::default();
        catalogue.apply(&Entry { log_id: LogId::new(CommittedLeaderId::new(call), call), payload });
        Log::after(catalogue)
    }

    #[test]
    fn without_identities_one_later_label_does_not_beat_two() {
        let (earlier, later) = (labelled(1), labelled(2));
        assert!(has_forked_from_most(&later, &[&later, &earlier, &earlier], 3));
        assert!(!has_forked_from_most(&later, &[&later, &later, &earlier], 3));
    }
}
