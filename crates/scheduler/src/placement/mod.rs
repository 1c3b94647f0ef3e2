//! Who holds which keys of one SRS, and where each slice starts.
//!
//! A worker can take a slice only if it has that slice's key. A key takes seconds to fetch and a moment to load, so
//! each is kept on several workers' disks. Workers say what they hold and the leader starts from that, so restarts and
//! new leaders move nothing.

mod absence;
mod homes;
mod lanes;
mod newcomers;
mod replication;
mod room;
mod sets;
mod surplus;
#[cfg(test)]
mod tests;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tutti_protocol::{HeldKeys, KeySetId, Order, SliceId, SrsId};

use self::absence::Presumed;
use self::lanes::Lane;
use self::sets::SharingSet;
use self::zones::Confined;
use crate::Config;
use crate::event::Outbox;
use crate::workers::{Health, WorkerId, Workers};

#[derive(Debug, Default)]
pub(crate) struct Placement {
    pub srs: SrsId,
    sets: BTreeMap<KeySetId, SharingSet>,
    /// By worker.
    disks: Vec<Disk>,
    /// By slice: the workers that hold its key, whether or not they are alive. This is an index of `disks`.
    pub holders: Vec<Vec<WorkerId>>,
    /// By slice: how long it takes, where 1 is an ordinary slice.
    costs: Vec<f32>,
    /// How many slices each smaller size has, the smallest first. Each is spread evenly, as the whole is.
    pub smaller_sizes: Vec<u32>,
    /// The keys from this slice on give way to earlier ones, even if they have no other copy.
    expendable_from: Option<SliceId>,
    /// There is at least one.
    lanes: Vec<Lane>,
    /// `None` until the leader first hands out keys.
    presumed: Option<Presumed>,
    /// While the fleet lacks a copy's worth of its workers: until when the others do not make up for them.
    spared_until: Option<Duration>,
    pub confined: Option<Confined>,
    /// Whether a disk has changed since this was last cleared.
    pub has_changed: bool,
    /// The same, of a worker's state.
    pub have_workers_changed: bool,
}

/// One worker's keys.
#[derive(Debug, Default)]
struct Disk {
    held: BTreeSet<SliceId>,
    /// Those that it should fetch, the most urgent first.
    to_fetch: Vec<SliceId>,
    /// Those of them that no other download should take bandwidth from.
    urgent: BTreeSet<SliceId>,
    /// Those that it fetches while some of their holders are absent, each with those holders.
    in_place_of: BTreeMap<SliceId, Vec<WorkerId>>,
    /// Since when it has had keys to fetch, and none has come.
    waiting_since: Option<Duration>,
    /// What it was last told: the keys to fetch that have not come since, and its home slices.
    told: Option<(Vec<SliceId>, Vec<SliceId>)>,
}

impl Disk {
    fn len(&self) -> usize {
        self.held.len() + self.to_fetch.len()
    }

    fn fetch_first(&mut self, slice: SliceId) {
        self.to_fetch.insert(0, slice);
        self.urgent.insert(slice);
    }
}

impl Placement {
    /// A placement of no slices yet, for a leader that has met this many workers.
    pub fn new(srs: SrsId, workers: usize) -> Placement {
        let disks = std::iter::repeat_with(Disk::default).take(workers).collect();
        Placement { srs, disks, lanes: vec![Lane::default()], has_changed: true, ..Placement::default() }
    }

    /// Places this many slices from now on. Circuits of one shape may differ in how many are active, and a worker can
    /// fetch only the keys that a set in service uses.
    fn resize(&mut self, slices: u32) {
        if slices == self.slices() {
            return;
        }
        self.has_changed = true;
        self.holders.resize(slices as usize, Vec::new());
        self.costs.resize(slices as usize, 1.0);
        for lane in &mut self.lanes {
            lane.homes.resize(slices as usize, None);
            lane.due_homes.resize(slices as usize, None);
        }
        for disk in &mut self.disks {
            disk.held.retain(|&slice| slice < slices);
            disk.to_fetch.retain(|&slice| slice < slices);
            disk.urgent.retain(|&slice| slice < slices);
            disk.told = None;
        }
    }

    /// Says how long each of the first slices takes, where 1 is an ordinary slice.
    pub fn set_costs(&mut self, costs: impl IntoIterator<Item = f32>) {
        for (known, cost) in self.costs.iter_mut().zip(costs) {
            *known = cost;
        }
    }

    pub fn is_stale(&self) -> bool {
        self.has_changed || self.have_workers_changed
    }

    pub fn slices(&self) -> u32 {
        self.holders.len() as u32
    }

    pub fn held_by(&self, worker: WorkerId) -> &BTreeSet<SliceId> {
        &self.disks[worker.index()].held
    }

    /// How many keys a worker has still to fetch.
    pub fn keys_missing(&self, worker: WorkerId) -> u32 {
        self.disks[worker.index()].to_fetch.len() as u32
    }

    /// Whether a worker has long failed to get any key, as it does with a full disk or no route to the key store.
    pub fn is_stuck(&self, worker: WorkerId, config: &Config, now: Duration) -> bool {
        self.disks[worker.index()].waiting_since.is_some_and(|since| now >= since + config.tuning.absence_max)
    }

    /// A new worker has this place in the list. Whoever had it before is forgotten.
    pub fn add_worker(&mut self, worker: WorkerId) {
        self.disks.resize_with(self.disks.len().max(worker.index() + 1), Disk::default);
        for slice in self.held_by(worker).clone() {
            self.remove_key(worker, slice);
        }
        self.disks[worker.index()] = Disk::default();
        for due in self.lanes.iter_mut().flat_map(|lane| &mut lane.due_homes) {
            due.take_if(|due| due.home == worker || due.awaited == worker);
        }
    }

    /// A worker keeps what it has, and fetches again what it has lost.
    pub fn on_inventory(&mut self, worker: WorkerId, inventory: &HeldKeys) {
        let held: BTreeSet<SliceId> = inventory.slices.iter().copied().collect();
        for slice in self.held_by(worker) - &held {
            self.on_key_lost(worker, slice);
        }
        held.into_iter().for_each(|slice| self.on_key_held(worker, slice));
        self.adopt_homes(worker, &inventory.home_slices);
        self.disks[worker.index()].told = None;
        self.has_changed = true;
    }

    pub fn on_key_held(&mut self, worker: WorkerId, slice: SliceId) {
        let disk = &mut self.disks[worker.index()];
        let Some(holders) = self.holders.get_mut(slice as usize) else { return };
        if disk.held.insert(slice) {
            holders.push(worker);
            disk.waiting_since = None;
            disk.urgent.remove(&slice);
            disk.to_fetch.retain(|&other| other != slice);
            disk.told.iter_mut().for_each(|(to_fetch, _)| to_fetch.retain(|&other| other != slice));
            self.has_changed = true;
        }
    }

    pub fn on_key_lost(&mut self, worker: WorkerId, slice: SliceId) {
        if self.remove_key(worker, slice) {
            self.disks[worker.index()].to_fetch.push(slice);
        }
    }

    /// Sends new orders to each worker whose keys to fetch, or whose home slices, are not what it was last told.
    /// Returns whether any of them has keys to fetch.
    pub fn send_key_orders(&mut self, workers: &Workers, out: &mut Outbox) -> bool {
        let mut has_fetches = false;
        for (id, home_slices) in workers.ids().zip(self.home_slices()) {
            let disk = &mut self.disks[id.index()];
            let news = (disk.to_fetch.clone(), home_slices);
            if workers[id].health != Health::Gone && disk.told.as_ref() != Some(&news) {
                let (fetch, home_slices) = disk.told.insert(news).clone();
                let urgent = fetch.iter().take_while(|slice| disk.urgent.contains(slice)).count() as u32;
                has_fetches |= !fetch.is_empty();
                out.send(&workers[id], Order::Keys { srs: self.srs, fetch, urgent, home_slices });
            }
        }
        has_fetches
    }

    /// Whether a worker can be counted on for later batches with these keys.
    fn is_staying(&self, worker: WorkerId, workers: &Workers) -> bool {
        workers[worker].is_staying() && !workers[worker].has_no_use_for(self.srs)
    }

    /// Returns whether the worker held the key.
    fn remove_key(&mut self, worker: WorkerId, slice: SliceId) -> bool {
        let was_held = self.disks[worker.index()].held.remove(&slice);
        if was_held {
            self.holders[slice as usize].retain(|&holder| holder != worker);
            self.lanes.iter_mut().for_each(|lane| _ = lane.homes[slice as usize].take_if(|home| *home == worker));
            self.has_changed = true;
        }
        was_held
    }
}
