//! Which keys a worker has on disk, which it should have, and which it keeps warm.

use std::collections::{BTreeSet, VecDeque};

use tutti_protocol::{KeyId, KeySetId, Report, SliceId, SrsId, TaskSet};

use super::Agenda;
use super::run::Run;

/// The most keys that a worker downloads at once, unless it has more SRSs. One connection to an object store seldom
/// fills a machine's link.
const FETCHES_MAX: usize = 4;

/// Something for the key thread to do. It should run at a low priority, so that it takes little time from proving.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyAction {
    /// Delete this key from disk.
    Delete(KeyId),
    /// Get ready for batches of these sets that bring these slices: load their keys, and warm the provers. The first set
    /// matters most. This replaces all that was prepared before.
    Prepare(Vec<(KeySetId, Vec<SliceId>)>),
    /// Do a short part of the optional work that makes this slice's tasks faster. Once there is none left, call
    /// [`on_precomputed`](super::Agenda::on_precomputed).
    Precompute(KeySetId, SliceId),
}

/// What a worker has of one SRS.
#[derive(Debug, Default)]
pub(super) struct Keys {
    pub on_disk: BTreeSet<SliceId>,
    /// The most urgent first.
    pub to_fetch: VecDeque<SliceId>,
    /// The keys that no spare one may take bandwidth from.
    urgent: BTreeSet<SliceId>,
    /// The keys that are on their way.
    fetching: BTreeSet<SliceId>,
    /// How many spare keys have come since the last urgent one.
    spares_fetched: usize,
    /// The keys that have come, and wait to share a report.
    unreported: Vec<SliceId>,
    /// The keys that have been reported twice. The second report may cross an order to drop the key.
    reported_again: BTreeSet<SliceId>,
    /// How many keys have been reported during the present batch.
    reported: usize,
    pub home_slices: Vec<SliceId>,
    /// Seconds of one core for a task of cost 1. A new leader takes this for the worker's usual pace.
    pub pace: Option<f32>,
}

impl Keys {
    /// Spare keys wait for this worker's urgent ones. They then start with one at a time, and one more for each that
    /// comes, since other workers' urgent keys may need the store.
    fn has_room_for_spare(&self) -> bool {
        self.fetching.is_disjoint(&self.urgent) && self.fetching.len() <= self.spares_fetched
    }

    /// An inventory has listed every key.
    pub fn on_listed(&mut self) {
        self.unreported.clear();
        self.reported_again.clear();
    }

    fn report(&mut self, srs: SrsId, reports: &mut Vec<Report>) {
        if !self.unreported.is_empty() {
            self.reported += self.unreported.len();
            reports.push(Report::KeysHeld(srs, std::mem::take(&mut self.unreported)));
        }
    }
}

/// The sets and their home slices that were last prepared for.
#[derive(Debug)]
pub(super) struct Prepared {
    homes: Vec<(KeySetId, Vec<SliceId>)>,
    /// The slices whose keys the worker has loaded and keeps in memory.
    loaded: Vec<(KeySetId, SliceId)>,
    /// How many of the `loaded` slices have finished precomputing. A batch may push the results out of memory, so the
    /// count starts again after each batch.
    precomputed: usize,
}

impl Prepared {
    pub fn has(&self, set: KeySetId) -> bool {
        self.homes.iter().any(|(prepared, _)| *prepared == set)
    }
}

impl<S> Agenda<S> {
    /// What the key thread should do now, if anything.
    pub fn next_key_action(&mut self) -> Option<KeyAction> {
        if let Some(key) = self.to_delete.pop_first() {
            return Some(KeyAction::Delete(key));
        }
        if !self.has_spare_time() {
            self.prepared.as_mut()?.precomputed = 0;
            return None;
        }
        let sets = self.sets_to_warm();
        let &(_, first_srs) = sets.first()?;
        let homes_of = |srs| self.keys.get(&srs).into_iter().flat_map(|keys| keys.home_slices.iter().copied());
        let homes = Vec::from_iter(sets.iter().map(|&(set, srs)| (set, Vec::from_iter(homes_of(srs)))));
        let Some(prepared) = self.prepared.as_ref().filter(|prepared| prepared.homes == homes) else {
            let held_of = |srs| homes_of(srs).filter(|&slice| self.is_on_disk(KeyId { srs, slice })).collect();
            let held = sets.iter().map(|&(set, srs)| (set, held_of(srs))).collect();
            self.prepared = Some(Prepared { homes, loaded: Vec::new(), precomputed: 0 });
            return Some(KeyAction::Prepare(held));
        };
        let &(set, slice) = prepared.loaded.get(prepared.precomputed)?;
        let has_all_keys = self.keys.get(&first_srs).is_none_or(|keys| keys.to_fetch.is_empty());
        has_all_keys.then_some(KeyAction::Precompute(set, slice))
    }

    /// The first open set of each SRS. The others share its keys.
    fn sets_to_warm(&self) -> Vec<(KeySetId, SrsId)> {
        let mut seen = BTreeSet::new();
        let open = self.key_sets.iter().flatten().filter(|keys| self.is_open(keys.id()));
        open.filter(|keys| seen.insert(keys.srs)).map(|keys| (keys.id(), keys.srs)).collect()
    }

    /// The keys of these slices are loaded, and stay so until the next [`KeyAction::Prepare`]. They are precomputed in
    /// this order.
    pub fn on_prepared(&mut self, loaded: Vec<(KeySetId, SliceId)>) {
        if let Some(prepared) = &mut self.prepared {
            prepared.loaded = loaded;
        }
    }

    /// Whether the key thread must give up the rest of a [`KeyAction::Prepare`], since a sealed batch has come to want the
    /// cores. If so, it gets that action again in its next spare time.
    pub fn puts_off_preparing(&mut self) -> bool {
        let is_pressed = self.runs.iter().any(|run| run.is_wanted() && !run.is_early());
        self.prepared.take_if(|_| is_pressed);
        is_pressed
    }

    /// The slice of the last [`KeyAction::Precompute`] needs no more of it.
    pub fn on_precomputed(&mut self) {
        if let Some(prepared) = &mut self.prepared {
            prepared.precomputed += 1;
        }
    }

    /// The key of this SRS to fetch or derive now, if any. The open sets can give the keys of its first `slices` slices.
    ///
    /// Each SRS has a fetcher of its own, which is always given one key, so that a store that hangs holds up no other
    /// SRS. The fetcher may ask for more meanwhile. Each fetch must end in [`Agenda::on_key_fetched`] or
    /// [`Agenda::on_fetch_failed`].
    pub fn next_fetch(&mut self, srs: SrsId, slices: u32) -> Option<KeyId> {
        let fetches: usize = self.keys.values().map(|keys| keys.fetching.len()).sum();
        let keys = self.keys.get_mut(&srs).filter(|keys| keys.fetching.is_empty() || fetches < FETCHES_MAX)?;
        let place = keys.to_fetch.iter().position(|slice| *slice < slices && !keys.fetching.contains(slice))?;
        if !keys.urgent.contains(&keys.to_fetch[place]) && !keys.has_room_for_spare() {
            return None;
        }
        // It goes to the back until it has been fetched, so that one that keeps failing does not hold up the rest.
        let slice = keys.to_fetch.remove(place)?;
        keys.to_fetch.push_back(slice);
        keys.fetching.insert(slice);
        Some(KeyId { srs, slice })
    }

    /// A key is now on disk.
    ///
    /// During a batch, each report waits until it has half as many keys as all the earlier ones, or the last key. So
    /// the number of reports grows only with the logarithm of the number of keys, which keeps to the byte budget.
    pub fn on_key_fetched(&mut self, key: KeyId, reports: &mut Vec<Report>) {
        // Its sets may have left the service during the fetch.
        if self.key_sets.iter().flatten().all(|keys| keys.srs != key.srs) {
            return;
        }
        self.to_delete.remove(&key);
        let keys = self.keys.entry(key.srs).or_default();
        keys.on_disk.insert(key.slice);
        keys.to_fetch.retain(|&slice| slice != key.slice);
        keys.fetching.remove(&key.slice);
        keys.unreported.push(key.slice);
        let was_urgent = keys.urgent.remove(&key.slice);
        keys.spares_fetched = if was_urgent { 0 } else { keys.spares_fetched + 1 };
        if self.batches.is_empty() {
            keys.reported = 0;
        }
        let is_last = keys.to_fetch.is_empty() || (was_urgent && keys.urgent.is_empty());
        if is_last || keys.unreported.len() >= keys.reported / 2 {
            keys.report(key.srs, reports);
        }
    }

    /// A key did not come. It is tried again after the others.
    pub fn on_fetch_failed(&mut self, key: KeyId, reports: &mut Vec<Report>) {
        if let Some(keys) = self.keys.get_mut(&key.srs) {
            keys.fetching.remove(&key.slice);
            keys.report(key.srs, reports);
        }
    }

    /// A key is no longer on disk. The leader will give its slice to others.
    pub fn on_key_lost(&mut self, key: KeyId, reports: &mut Vec<Report>) {
        self.forget_key(key);
        reports.push(Report::KeyLost(key));
    }

    /// The leader has struck the key off already, so a report would mostly just cost bytes.
    pub(super) fn drop_key(&mut self, key: KeyId, reports: &mut Vec<Report>) {
        let may_count_on_it = self.runs.iter().any(|run| run.key == key)
            || self.keys.get(&key.srs).is_some_and(|keys| keys.reported_again.contains(&key.slice));
        self.to_delete.insert(key);
        self.forget_key(key);
        reports.extend(may_count_on_it.then_some(Report::KeyLost(key)));
    }

    fn forget_key(&mut self, key: KeyId) {
        if let Some(keys) = self.keys.get_mut(&key.srs) {
            keys.on_disk.remove(&key.slice);
            keys.reported_again.remove(&key.slice);
            keys.unreported.retain(|&slice| slice != key.slice);
        }
        self.runs.iter_mut().filter(|run| run.key == key).for_each(|run| run.wanted = TaskSet::NONE);
    }

    /// The slices whose keys of this SRS are on disk.
    pub fn held_slices(&self, srs: SrsId) -> Vec<SliceId> {
        self.keys.get(&srs).map_or(Vec::new(), |keys| keys.on_disk.iter().copied().collect())
    }

    pub(super) fn on_key_orders(
        &mut self,
        srs: SrsId,
        fetch: Vec<SliceId>,
        urgent: u32,
        homes: Vec<SliceId>,
        reports: &mut Vec<Report>,
    ) {
        let keys = self.keys.entry(srs).or_default();
        keys.urgent = fetch.iter().take(urgent as usize).copied().collect();
        let (mut held, missing): (Vec<_>, Vec<_>) = fetch.into_iter().partition(|slice| keys.on_disk.contains(slice));
        keys.to_fetch = missing.into();
        keys.home_slices = homes;
        // The leader has no record of a key that it had no use for when the inventory came.
        held.retain(|slice| !keys.unreported.contains(slice));
        keys.unreported.extend(&held);
        keys.reported_again.extend(&held);
        if !held.is_empty() || keys.to_fetch.is_empty() {
            keys.report(srs, reports);
        }
    }

    /// A batch has ended, so the byte budget starts afresh.
    pub(super) fn renew_key_reports(&mut self, reports: &mut Vec<Report>) {
        for (&srs, keys) in &mut self.keys {
            keys.report(srs, reports);
            keys.reported = 0;
        }
    }

    pub(super) fn is_on_disk(&self, key: KeyId) -> bool {
        self.keys.get(&key.srs).is_some_and(|keys| keys.on_disk.contains(&key.slice))
    }

    /// Whether the worker is idle, or only waits for more of an open batch.
    fn has_spare_time(&self) -> bool {
        let is_waiting_for_seal = |run: &Run<S>| run.is_early() && run.next_task().is_none();
        self.running.is_empty() && self.runs.iter().all(|run| !run.is_wanted() || is_waiting_for_seal(run))
    }
}
