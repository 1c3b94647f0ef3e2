//! The workers that are linked to this coordinator, whether or not it leads, and what each has said on its link.
//!
//! Workers are known by the names in their certificates, so one counts once however many links it opens. Only its
//! latest few are kept.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use time::OffsetDateTime;
use tokio_util::sync::CancellationToken;

/// More than one, since a worker may know this coordinator by two addresses. A further link replaces the oldest, which
/// may be a dead process's.
const LINKS_PER_WORKER_MAX: usize = 3;

#[derive(Default)]
pub(crate) struct LinkedWorkers {
    /// Each worker's open links, the oldest first.
    by_name: Mutex<BTreeMap<String, BTreeMap<u64, Link>>>,
    links_made: AtomicU64,
    /// Whether any worker has followed a leader of this coordinator's ledger, since this process started.
    has_any_served: AtomicBool,
    /// The file that tells a later start so, unless an earlier one has written it.
    unwritten_note: Option<PathBuf>,
}

/// What is known of one link.
struct Link {
    certificate_expires: OffsetDateTime,
    replaced: CancellationToken,
    /// The epoch of the leader that the worker says it follows.
    led_in: Option<u64>,
    serves_another: bool,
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
    pub fn new(data_dir: &Path) -> Self {
        let is_written = |note: &PathBuf| note.try_exists().is_ok_and(|exists| exists); // Writing it again does no harm.
        Self {
            unwritten_note: Some(data_dir.join("ledger-in-use")).filter(|note| !is_written(note)),
            ..Self::default()
        }
    }

    pub fn add<'a>(&'a self, worker: &'a str, certificate_expires: OffsetDateTime) -> Entry<'a> {
        let number = self.links_made.fetch_add(1, Relaxed);
        let replaced = CancellationToken::new();
        let link = Link { certificate_expires, replaced: replaced.clone(), led_in: None, serves_another: false };
        let mut by_name = self.by_name.lock();
        let links = by_name.entry(worker.to_owned()).or_default();
        links.insert(number, link);
        links.values().rev().skip(LINKS_PER_WORKER_MAX).for_each(|old| old.replaced.cancel());
        Entry { table: self, worker, number, replaced }
    }

    pub fn count(&self) -> u32 {
        self.by_name.lock().len() as u32
    }

    pub fn has_any_served(&self) -> bool {
        self.has_any_served.load(Relaxed)
    }

    /// The same, but since this coordinator's disk was new.
    pub fn has_any_ever_served(&self) -> bool {
        self.has_any_served() || self.unwritten_note.is_none()
    }

    /// Whether workers are linked, and all say that they serve another ledger. So no worker's word can silence a coordinator
    /// that others serve.
    pub fn all_serve_another(&self) -> bool {
        let by_name = self.by_name.lock();
        !by_name.is_empty() && by_name.values().flat_map(BTreeMap::values).all(|link| link.serves_another)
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
}

impl Entry<'_> {
    pub fn note_led_in(&self, epoch: Option<u64>) {
        let is_first = epoch.is_some() && !self.table.has_any_served.swap(true, Relaxed);
        if let Some(note) = self.table.unwritten_note.clone().filter(|_| is_first) {
            tokio::task::spawn_blocking(move || {
                if let Err(error) = std::fs::write(&note, "") {
                    tracing::warn!(%error, "cannot write {}, so a restart may wait for a worker", note.display());
                }
            });
        }
        self.update(|link| link.led_in = epoch);
    }

    pub fn note_serves_another(&self, does: bool) {
        self.update(|link| link.serves_another = does);
    }

    fn update(&self, change: impl FnOnce(&mut Link)) {
        let mut by_name = self.table.by_name.lock();
        let link = by_name.get_mut(self.worker).and_then(|links| links.get_mut(&self.number)).expect("it is listed");
        change(link);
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
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_counts_once_until_its_last_link_closes() {
        let table = LinkedWorkers::default();
        let mut links = Vec::from_iter((0..12).map(|_| table.add("a", OffsetDateTime::UNIX_EPOCH)));
        links[0].note_led_in(Some(1));
        while !links.is_empty() {
            assert_eq!((table.counts(1), table.count()), (Counts { linked: 1, led: 1 }, 1));
            links.pop();
        }
        assert_eq!((table.counts(1), table.count()), (Counts { linked: 0, led: 0 }, 0));
    }

    #[test]
    fn a_worker_that_follows_an_earlier_leader_is_not_led() {
        let table = LinkedWorkers::default();
        let link = table.add("a", OffsetDateTime::UNIX_EPOCH);
        link.note_led_in(Some(4));
        assert_eq!([3, 4, 5].map(|epoch| table.counts(epoch).led), [1, 1, 0]);
    }

    #[test]
    fn a_coordinator_is_unserved_only_while_every_linked_worker_says_so() {
        let table = LinkedWorkers::default();
        assert!(!table.all_serve_another());
        let [objector, other] = ["a", "b"].map(|name| table.add(name, OffsetDateTime::UNIX_EPOCH));
        objector.note_serves_another(true);
        assert!(!table.all_serve_another());
        drop(other);
        assert!(table.all_serve_another() && !table.has_any_served());
    }
}
