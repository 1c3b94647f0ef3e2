//! The workers that are linked to this coordinator, whether or not it leads, and what each has said on its link.
//!
//! Workers are known by the names in their certificates, so one counts once however many links it opens. Only its
//! latest few are kept.
//!
//! Coordinators that do not share one ledger know nothing of each other, so only workers can tell. They serve one of
//! the ledgers, and a coordinator whose ledger none of them serves must not answer for the cluster. Nor must one whose
//! embedded ledger is unused, until a worker serves it: it may lack its `--ledger`, and be in no worker's list.
//! An embedded ledger that has been used may have been left behind since. Until a worker serves it again, it shows the
//! batches that it has, and denies no other.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use time::OffsetDateTime;
use tokio_util::sync::CancellationToken;
use tutti_protocol::LedgerConflict;

use crate::options::Options;

/// The longest host name with a port.
const ADDRESS_CHARACTERS_MAX: usize = 260;
const CONFLICTS_SHOWN_MAX: usize = 3;
/// More than one, since a worker may know this coordinator by two addresses. A further link replaces the oldest, which
/// may be a dead process's.
const LINKS_PER_WORKER_MAX: usize = 3;
const MAY_BE_STRAY: &str = "no worker has served this coordinator's own ledger since it started, so that may not be the \
                            cluster's; start the workers, or give this coordinator the cluster's --ledger";

#[derive(Default)]
pub(crate) struct LinkedWorkers {
    /// Each worker's open links, the oldest first.
    by_name: Mutex<BTreeMap<String, BTreeMap<u64, Link>>>,
    links_made: AtomicU64,
    /// How many names there are. A leader's heartbeat reads it.
    pub count: Arc<AtomicU32>,
    /// While nothing shows that this coordinator's ledger is the cluster's, the file that will show it after a restart.
    unwritten_note: Mutex<Option<PathBuf>>,
    /// Whether the ledger is embedded, needs workers, and has had none since this process started.
    awaits_worker: AtomicBool,
}

/// What is known of one link.
pub(crate) struct Link {
    certificate_expires: OffsetDateTime,
    replaced: CancellationToken,
    /// The epoch of the leader that the worker says it follows.
    pub led_in: Option<u64>,
    /// Whether the worker has ever named a leader on this link. A worker tells of any conflict before it does so.
    pub has_named_leader: bool,
    pub conflict: Option<LedgerConflict>,
}

/// Keeps a link in the table, until it is dropped.
pub(crate) struct Entry<'a> {
    table: &'a LinkedWorkers,
    worker: &'a str,
    number: u64,
    /// Says that the worker has too many later links, and that this one must be closed.
    pub replaced: CancellationToken,
}

/// How many workers are linked, and how many of those say that they follow the present leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Counts {
    pub linked: u32,
    pub led: u32,
}

impl LinkedWorkers {
    pub fn new(options: &Options) -> Self {
        let note = options.data_dir.join("ledger-in-use");
        let is_embedded = options.ledger.is_empty();
        LinkedWorkers {
            unwritten_note: (is_embedded && !note.exists()).then_some(note).into(),
            awaits_worker: (is_embedded && options.workers_needed > 0).into(),
            ..Self::default()
        }
    }

    pub fn awaits_worker(&self) -> bool {
        self.awaits_worker.load(Relaxed)
    }

    /// Why a batch that this coordinator's ledger lacks may have been saved all the same.
    pub fn why_in_doubt(&self) -> Option<&'static str> {
        (self.awaits_worker() || self.unwritten_note.lock().is_some()).then_some(MAY_BE_STRAY)
    }

    /// The ledger has given out an id, or a worker serves it.
    pub fn note_ledger_in_use(&self) {
        let Some(note) = self.unwritten_note.lock().take() else { return };
        if let Err(error) = std::fs::write(&note, "") {
            tracing::warn!(%error, "cannot write {}, so a restart may wait for a worker", note.display());
        }
    }

    pub fn add<'a>(&'a self, worker: &'a str, certificate_expires: OffsetDateTime) -> Entry<'a> {
        let number = self.links_made.fetch_add(1, Relaxed);
        let replaced = CancellationToken::new();
        let link = Link {
            certificate_expires,
            replaced: replaced.clone(),
            led_in: None,
            has_named_leader: false,
            conflict: None,
        };
        let mut by_name = self.by_name.lock();
        let links = by_name.entry(worker.to_owned()).or_default();
        links.insert(number, link);
        links.values().rev().skip(LINKS_PER_WORKER_MAX).for_each(|old| old.replaced.cancel());
        self.count.store(by_name.len() as u32, Relaxed);
        Entry { table: self, worker, number, replaced }
    }

    pub fn contains(&self, worker: &str) -> bool {
        self.by_name.lock().contains_key(worker)
    }

    /// A worker that follows a leader from before this `epoch` is not led: that leader may only be paused, with its links open.
    pub fn counts(&self, epoch: u64) -> Counts {
        let by_name = self.by_name.lock();
        let led = by_name.values().filter(|links| links.values().any(|link| link.led_in >= Some(epoch)));
        Counts { linked: by_name.len() as u32, led: led.count() as u32 }
    }

    /// The workers whose latest link showed a certificate of another authority than the one that expires at this time.
    pub fn certified_by_other_than(&self, expires: OffsetDateTime) -> Vec<String> {
        let by_name = self.by_name.lock();
        let is_other = |link: &Link| link.certificate_expires != expires;
        let others = by_name.iter().filter(|(_, links)| links.values().last().is_some_and(is_other));
        others.map(|(name, _)| name.clone()).collect()
    }

    /// The conflicts between ledgers that workers report, in words. The commonest comes first.
    pub fn ledger_conflicts(&self) -> Vec<String> {
        let mut counts = BTreeMap::new();
        for link in self.by_name.lock().values().flat_map(BTreeMap::values) {
            if let Some(conflict) = &link.conflict {
                *counts.entry(conflict.clone()).or_default() += 1;
            }
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, workers)| workers);
        counts.iter().rev().take(CONFLICTS_SHOWN_MAX).map(|(conflict, workers)| describe(conflict, *workers)).collect()
    }

    /// Why no worker serves this coordinator's ledger, if none ever has, or if some are linked and none does.
    /// One that does is enough, so that no worker's word can silence a coordinator that others serve.
    /// A link that has yet to speak counts for neither.
    pub fn why_unserved(&self) -> Option<String> {
        if self.by_name.lock().values().flat_map(BTreeMap::values).any(Link::serves) {
            return None;
        }
        let is_unused = self.awaits_worker() && self.unwritten_note.lock().is_some();
        self.ledger_conflicts().into_iter().next().or(is_unused.then(|| MAY_BE_STRAY.into()))
    }
}

impl Link {
    fn serves(&self) -> bool {
        match &self.conflict {
            None => self.has_named_leader,
            Some(conflict) => matches!(conflict, LedgerConflict::Ignores(_)),
        }
    }
}

impl Entry<'_> {
    pub fn update(&self, change: impl FnOnce(&mut Link)) {
        let mut by_name = self.table.by_name.lock();
        let link = by_name.get_mut(self.worker).and_then(|links| links.get_mut(&self.number)).expect("it is listed");
        change(link);
        if link.serves() {
            drop(by_name);
            self.table.awaits_worker.store(false, Relaxed);
            self.table.note_ledger_in_use();
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let mut by_name = self.table.by_name.lock();
        let links = by_name.get_mut(self.worker).expect("it is listed");
        links.remove(&self.number);
        if links.is_empty() {
            by_name.remove(self.worker);
        }
        self.table.count.store(by_name.len() as u32, Relaxed);
    }
}

fn describe(conflict: &LedgerConflict, workers: u32) -> String {
    let (LedgerConflict::Ignores(address) | LedgerConflict::Serves(address) | LedgerConflict::Awaits(address)) =
        conflict;
    // A worker chose this text, and it goes onto operators' terminals.
    let address = String::from_iter(address.chars().filter(|c| !c.is_control()).take(ADDRESS_CHARACTERS_MAX));
    let finding = match conflict {
        LedgerConflict::Ignores(_) => {
            format!("the coordinator at {address} keeps another ledger, so {workers} workers do not serve it")
        }
        LedgerConflict::Serves(_) => {
            format!("{workers} of this coordinator's workers serve the ledger at {address}, which is not the one here")
        }
        LedgerConflict::Awaits(_) => format!(
            "{workers} of this coordinator's workers also dial others, which are not known to share its ledger. Such a \
             worker serves none while it has not reached {address}, or while that keeps another ledger with ids"
        ),
    };
    format!("{finding}; give all coordinators the same --ledger, or run only one and list only that in --coordinators")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_counts_once_until_its_last_link_closes() {
        let table = LinkedWorkers::default();
        let mut links = Vec::from_iter((0..12).map(|_| table.add("a", OffsetDateTime::UNIX_EPOCH)));
        links[0].update(|link| link.led_in = Some(1));
        while !links.is_empty() {
            assert_eq!((table.counts(1), table.count.load(Relaxed)), (Counts { linked: 1, led: 1 }, 1));
            links.pop();
        }
        assert_eq!((table.counts(1), table.count.load(Relaxed)), (Counts { linked: 0, led: 0 }, 0));
    }

    #[test]
    fn a_worker_that_follows_an_earlier_leader_is_not_led() {
        let table = LinkedWorkers::default();
        let link = table.add("a", OffsetDateTime::UNIX_EPOCH);
        link.update(|link| link.led_in = Some(4));
        assert_eq!([3, 4, 5].map(|epoch| table.counts(epoch).led), [1, 1, 0]);
    }

    #[test]
    fn a_coordinator_is_unserved_only_while_every_linked_worker_says_so() {
        let table = LinkedWorkers::default();
        assert_eq!(table.why_unserved(), None);
        let [objector, server] = ["a", "b"].map(|name| table.add(name, OffsetDateTime::UNIX_EPOCH));
        objector.update(|link| link.conflict = Some(LedgerConflict::Serves("\x1bthere".into())));
        assert!(table.why_unserved().is_some(), "a worker that has only just linked may object too");
        server.update(|link| link.has_named_leader = true);
        assert_eq!((table.why_unserved(), table.ledger_conflicts().len()), (None, 1));
        drop(server);
        assert!(table.why_unserved().unwrap().contains("the ledger at there"));
        drop(objector);
        assert_eq!((table.why_unserved(), table.ledger_conflicts().len()), (None, 0));
    }
}
