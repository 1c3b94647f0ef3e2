//! Which keys a worker has on disk, which it should have, and which it keeps warm.

use std::collections::{BTreeSet, VecDeque};

use tutti_protocol::{KeyId, KeySetId, Report, SliceId, SrsId, TaskSet};

use super::Agenda;
use super::run::Run;

/// Something for the key thread to do. It should run at a low priority, so that it takes little time from proving.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyAction {
    /// Delete this key from disk.
    Delete(KeyId),
    /// Get ready for a batch of this set that brings these slices: load their keys, and warm the prover. This replaces
    /// what was prepared before, for any set.
    Prepare(KeySetId, Vec<SliceId>),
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
    pub home_slices: Vec<SliceId>,
    /// Seconds of one core for a task of cost 1. A new leader takes this for the worker's usual pace.
    pub pace: Option<f32>,
}

/// The set and the home slices that were last prepared for.
#[derive(Debug)]
pub(super) struct Prepared {
    pub set: KeySetId,
    home_slices: Vec<SliceId>,
    /// The slices whose keys the worker has loaded and keeps in memory.
    loaded: Vec<SliceId>,
    /// How many of the `loaded` slices have finished precomputing. A batch may push the results out of memory, so the
    /// count starts again after each batch.
    precomputed: usize,
}

impl<S> Agenda<S> {
    /// What the key thread should do now, if anything. It keeps warm the first set that the worker can prove with.
    pub fn next_key_action(&mut self) -> Option<KeyAction> {
        if let Some(key) = self.to_delete.pop_first() {
            return Some(KeyAction::Delete(key));
        }
        let warm = self.key_sets.iter().flatten().find(|keys| self.is_open(keys.id()))?;
        if !self.has_spare_time() {
            self.prepared.as_mut()?.precomputed = 0;
            return None;
        }
        let (set, keys) = (warm.id(), self.keys.entry(warm.srs).or_default());
        let Some(prepared) = self.prepared.as_ref().filter(|it| it.set == set && it.home_slices == keys.home_slices)
        else {
            let held = keys.home_slices.iter().copied().filter(|slice| keys.on_disk.contains(slice)).collect();
            let home_slices = keys.home_slices.clone();
            self.prepared = Some(Prepared { set, home_slices, loaded: Vec::new(), precomputed: 0 });
            return Some(KeyAction::Prepare(set, held));
        };
        let &slice = prepared.loaded.get(prepared.precomputed)?;
        keys.to_fetch.is_empty().then_some(KeyAction::Precompute(set, slice))
    }

    /// The keys of these slices are loaded, and stay so until the next [`KeyAction::Prepare`].
    pub fn on_prepared(&mut self, loaded: Vec<SliceId>) {
        if let Some(prepared) = &mut self.prepared {
            prepared.loaded = loaded;
        }
    }

    /// The slice of the last [`KeyAction::Precompute`] needs no more of it.
    pub fn on_precomputed(&mut self) {
        if let Some(prepared) = &mut self.prepared {
            prepared.precomputed += 1;
        }
    }

    /// The key of this SRS to fetch or derive now, if any. The open sets can give the keys of its first `slices` slices.
    ///
    /// Each SRS has a fetcher of its own, so that one whose store hangs holds up no other. It calls
    /// [`Agenda::on_key_fetched`] once the key is on disk. If the fetch fails, it waits a little and asks again.
    pub fn next_fetch(&mut self, srs: SrsId, slices: u32) -> Option<KeyId> {
        let to_fetch = &mut self.keys.get_mut(&srs)?.to_fetch;
        let slice = to_fetch.remove(to_fetch.iter().position(|&slice| slice < slices)?)?;
        // It goes to the back until it has been fetched, so that one that keeps failing does not hold up the rest.
        to_fetch.push_back(slice);
        Some(KeyId { srs, slice })
    }

    /// A key is now on disk.
    pub fn on_key_fetched(&mut self, key: KeyId, reports: &mut Vec<Report>) {
        // Its sets may have left the service during the fetch.
        if self.key_sets.iter().flatten().any(|keys| keys.srs == key.srs) {
            let keys = self.keys.entry(key.srs).or_default();
            keys.on_disk.insert(key.slice);
            keys.to_fetch.retain(|&slice| slice != key.slice);
            self.to_delete.remove(&key);
            reports.push(Report::KeyHeld(key));
        }
    }

    /// A key is no longer on disk. The leader will give its slice to others.
    pub fn on_key_lost(&mut self, key: KeyId, reports: &mut Vec<Report>) {
        if let Some(keys) = self.keys.get_mut(&key.srs) {
            keys.on_disk.remove(&key.slice);
        }
        self.runs.iter_mut().filter(|run| run.key == key).for_each(|run| run.wanted = TaskSet::NONE);
        reports.push(Report::KeyLost(key));
    }

    /// The slices whose keys of this SRS are on disk.
    pub fn held_slices(&self, srs: SrsId) -> Vec<SliceId> {
        self.keys.get(&srs).map_or(Vec::new(), |keys| keys.on_disk.iter().copied().collect())
    }

    pub(super) fn on_key_orders(
        &mut self,
        srs: SrsId,
        fetch: Vec<SliceId>,
        homes: Vec<SliceId>,
        reports: &mut Vec<Report>,
    ) {
        let keys = self.keys.entry(srs).or_default();
        let (held, missing): (Vec<_>, Vec<_>) = fetch.into_iter().partition(|slice| keys.on_disk.contains(slice));
        keys.to_fetch = missing.into();
        keys.home_slices = homes;
        // The leader has no record of a key that it had no use for when the inventory came.
        reports.extend(held.into_iter().map(|slice| Report::KeyHeld(KeyId { srs, slice })));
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
