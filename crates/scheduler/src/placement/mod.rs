//! Who holds which keys, and where each slice starts.
//!
//! A worker can take a slice only if it has that slice's key. A key takes seconds to fetch and a moment to load, so
//! each is kept on several workers' disks. Workers say what they hold and the leader only adds to that, so restarts and
//! new leaders move nothing.

mod homes;
mod replication;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::{Inventory, Order, SliceId};

use self::homes::FormerHome;
use crate::event::Outbox;
use crate::workers::{Health, WorkerId, Workers};

#[derive(Debug)]
pub(crate) struct Placement {
    /// By worker.
    disks: Vec<Disk>,
    /// By slice: the workers that hold its key. This is an index of `disks`.
    holders: Vec<Vec<WorkerId>>,
    /// By slice: the holder that is given it when a batch starts.
    homes: Vec<Option<WorkerId>>,
    /// By slice: the home that it had until some worker went away, and goes back to if that worker returns.
    former_homes: Vec<Option<FormerHome>>,
    /// Whether a disk has changed since this was last cleared.
    pub has_changed: bool,
}

/// One worker's keys.
#[derive(Debug, Default)]
struct Disk {
    held: BTreeSet<SliceId>,
    /// Those that it should fetch, the most urgent first.
    to_fetch: Vec<SliceId>,
    /// Since when it has had keys to fetch, and none has come.
    waiting_since: Option<Duration>,
    /// What it was last told: the keys to fetch that have not come since, and its home slices.
    told: Option<(Vec<SliceId>, Vec<SliceId>)>,
}

impl Disk {
    fn len(&self) -> usize {
        self.held.len() + self.to_fetch.len()
    }
}

impl Placement {
    pub fn new(slices: u32) -> Placement {
        let slices = slices as usize;
        Placement {
            disks: Vec::new(),
            holders: vec![Vec::new(); slices],
            homes: vec![None; slices],
            former_homes: vec![None; slices],
            has_changed: true,
        }
    }

    /// By slice: the workers that hold its key, whether or not they are alive.
    pub fn holders(&self) -> &[Vec<WorkerId>] {
        &self.holders
    }

    /// By slice: the worker that it starts on.
    pub fn homes(&self) -> &[Option<WorkerId>] {
        &self.homes
    }

    /// By worker: the slices that start on it.
    pub fn home_slices(&self) -> Vec<Vec<SliceId>> {
        let mut by_worker = vec![Vec::new(); self.disks.len()];
        for (slice, home) in (0..).zip(&self.homes) {
            home.iter().for_each(|home| by_worker[home.index()].push(slice));
        }
        by_worker
    }

    pub fn held_by(&self, worker: WorkerId) -> &BTreeSet<SliceId> {
        &self.disks[worker.index()].held
    }

    /// How many keys a worker has still to fetch.
    pub fn keys_missing(&self, worker: WorkerId) -> u32 {
        self.disks[worker.index()].to_fetch.len() as u32
    }

    /// How many live workers hold a slice's key.
    pub fn live_copies(&self, slice: SliceId, workers: &Workers) -> usize {
        self.holders[slice as usize].iter().filter(|&&holder| workers[holder].is_alive()).count()
    }

    /// A new worker has this place in the list. Whoever had it before is forgotten.
    pub fn add_worker(&mut self, worker: WorkerId) {
        self.disks.resize_with(self.disks.len().max(worker.index() + 1), Disk::default);
        for slice in self.held_by(worker).clone() {
            self.remove_key(worker, slice);
        }
        self.disks[worker.index()] = Disk::default();
        for former in &mut self.former_homes {
            former.take_if(|former| former.home == worker || former.absent == worker);
        }
    }

    /// A worker keeps what it has, and fetches again what it has lost.
    pub fn on_inventory(&mut self, worker: WorkerId, inventory: &Inventory) {
        let held: BTreeSet<SliceId> = inventory.keys.iter().copied().collect();
        for slice in self.held_by(worker) - &held {
            self.on_key_lost(worker, slice);
        }
        held.into_iter().for_each(|slice| self.on_key_held(worker, slice));
        for &slice in &inventory.home_slices {
            if self.held_by(worker).contains(&slice) {
                self.homes[slice as usize].get_or_insert(worker);
            }
        }
        self.disks[worker.index()].told = None;
        self.has_changed = true;
    }

    pub fn on_key_held(&mut self, worker: WorkerId, slice: SliceId) {
        let disk = &mut self.disks[worker.index()];
        let Some(holders) = self.holders.get_mut(slice as usize) else { return };
        if disk.held.insert(slice) {
            holders.push(worker);
            disk.waiting_since = None;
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
    pub fn send_key_orders(&mut self, workers: &Workers, out: &mut Outbox) {
        for (id, home_slices) in workers.ids().zip(self.home_slices()) {
            let disk = &mut self.disks[id.index()];
            let news = (disk.to_fetch.clone(), home_slices);
            if workers[id].health != Health::Gone && disk.told.as_ref() != Some(&news) {
                let (fetch, home_slices) = disk.told.insert(news).clone();
                out.send(&workers[id], Order::Keys { fetch, home_slices });
            }
        }
    }

    /// Returns whether the worker held the key.
    fn remove_key(&mut self, worker: WorkerId, slice: SliceId) -> bool {
        let was_held = self.disks[worker.index()].held.remove(&slice);
        if was_held {
            self.holders[slice as usize].retain(|&holder| holder != worker);
            self.homes[slice as usize].take_if(|home| *home == worker);
            self.has_changed = true;
        }
        was_held
    }
}
