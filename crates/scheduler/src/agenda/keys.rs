//! Which keys a worker has on disk, and which it should have.

use std::collections::{BTreeSet, VecDeque};

use tutti_protocol::SliceId;

/// Something for the key thread to do. It should run at a low priority, so that it takes little time from proving.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyAction {
    /// Fetch or derive this key to disk, then call [`on_key_fetched`](super::Agenda::on_key_fetched). If that fails,
    /// wait a little and ask again.
    Fetch(SliceId),
    /// Delete this key from disk.
    Delete(SliceId),
    /// Get ready for a batch that brings these slices: load their keys, and warm the prover.
    Prepare(Vec<SliceId>),
    /// Do a short part of the optional work that makes this slice's tasks faster. Once there is none left, call
    /// [`on_precomputed`](super::Agenda::on_precomputed).
    Precompute(SliceId),
}

#[derive(Debug, Default)]
pub(super) struct Keys {
    on_disk: BTreeSet<SliceId>,
    to_fetch: VecDeque<SliceId>,
    to_delete: BTreeSet<SliceId>,
    home_slices: Vec<SliceId>,
    /// The home slices that were last prepared for.
    prepared: Vec<SliceId>,
    /// The slices whose keys the worker has loaded and keeps in memory.
    loaded: Vec<SliceId>,
    /// How many of the `loaded` slices have finished precomputing. A batch may push the results out of memory, so the
    /// count starts again after each batch.
    precomputed: usize,
}

impl Keys {
    pub fn new(on_disk: impl IntoIterator<Item = SliceId>) -> Keys {
        Keys { on_disk: on_disk.into_iter().collect(), ..Keys::default() }
    }

    pub fn on_orders(&mut self, fetch: Vec<SliceId>, home_slices: Vec<SliceId>) {
        self.to_fetch = fetch.into_iter().filter(|slice| !self.on_disk.contains(slice)).collect();
        self.home_slices = home_slices;
    }

    pub fn on_disk(&self) -> impl Iterator<Item = SliceId> {
        self.on_disk.iter().copied()
    }

    pub fn is_on_disk(&self, slice: SliceId) -> bool {
        self.on_disk.contains(&slice)
    }

    pub fn home_slices(&self) -> &[SliceId] {
        &self.home_slices
    }

    pub fn next_action(&mut self, is_idle: bool) -> Option<KeyAction> {
        if let Some(slice) = self.to_delete.pop_first() {
            return Some(KeyAction::Delete(slice));
        }
        if is_idle && self.prepared != self.home_slices {
            self.prepared = self.home_slices.clone();
            return Some(KeyAction::Prepare(self.prepared.iter().copied().filter(|&it| self.is_on_disk(it)).collect()));
        }
        // The key moves to the back of the list until it has been fetched, so that one that keeps failing does not hold
        // up the rest.
        if let Some(slice) = self.to_fetch.pop_front() {
            self.to_fetch.push_back(slice);
            return Some(KeyAction::Fetch(slice));
        }
        if !is_idle {
            self.precomputed = 0;
            return None;
        }
        self.loaded.get(self.precomputed).copied().map(KeyAction::Precompute)
    }

    pub fn on_prepared(&mut self, loaded: Vec<SliceId>) {
        self.loaded = loaded;
        self.precomputed = 0;
    }

    pub fn on_precomputed(&mut self) {
        self.precomputed += 1;
    }

    pub fn on_fetched(&mut self, slice: SliceId) {
        self.on_disk.insert(slice);
        self.to_delete.remove(&slice);
        self.to_fetch.retain(|&other| other != slice);
    }

    pub fn delete(&mut self, slice: SliceId) {
        self.to_delete.insert(slice);
    }

    pub fn on_lost(&mut self, slice: SliceId) {
        self.on_disk.remove(&slice);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn precomputing_comes_last_and_only_while_idle() {
        let mut keys = Keys::new([1]);
        keys.on_orders(vec![2], vec![1]);
        assert_eq!(keys.next_action(true), Some(KeyAction::Prepare(vec![1])));
        keys.on_prepared(vec![1]);
        assert_eq!(keys.next_action(true), Some(KeyAction::Fetch(2)));
        keys.on_fetched(2);
        for _batch in 0..2 {
            assert_eq!(keys.next_action(false), None);
            assert_eq!(keys.next_action(true), Some(KeyAction::Precompute(1)));
            keys.on_precomputed();
            assert_eq!(keys.next_action(true), None);
        }
    }
}
