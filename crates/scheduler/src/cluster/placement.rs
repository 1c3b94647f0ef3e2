//! Who holds which keys.
//!
//! A key takes seconds to fetch and a moment to load, so stand-ins hold theirs beforehand. The placement is only ever
//! added to, from what workers say they hold, so restarts and new leaders move nothing.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use tutti_work::SliceId;

use super::{Cluster, Worker, WorkerId};
use crate::{Hello, Order};

/// A worker that went less long ago is expected back, and its keys are not all replaced.
const ABSENCE_MAX: Duration = Duration::from_secs(120);

/// A worker is given no further key in a hurry while a proof is waiting for this many of its keys.
const PRESSING_MAX: usize = 2;

/// How many of the emptiest workers are looked at to find one on a new host.
const HOSTS_TRIED_MAX: usize = 8;

#[derive(Debug)]
pub(crate) struct Placement {
    /// By slice: the worker that starts on it.
    pub primaries: Vec<Option<WorkerId>>,
    /// By slice: the workers that hold its key, or have been told to.
    pub holders: Vec<Vec<WorkerId>>,
    /// By slice: the worker that started on it until it went away, and gets it back if it returns.
    pub(super) homes: Vec<Option<WorkerId>>,
    /// How many more slices may move off slow workers before the next batch ends.
    pub(super) moves_left: u32,
    /// Whether anything has happened that may call for a change.
    pub is_stale: bool,
    /// Whether new keys may be handed out. At start-up that waits for the workers to stop trickling in.
    pub is_open: bool,
}

impl Placement {
    pub fn new(slices: u32) -> Placement {
        let slices = slices as usize;
        let nobody = vec![None; slices];
        let holders = vec![Vec::new(); slices];
        Placement { primaries: nobody.clone(), holders, homes: nobody, moves_left: 0, is_stale: true, is_open: false }
    }
}

/// Workers by how few keys they have. Ties fall in a scattered order, so that no two slices share all their holders.
struct Emptiest(BinaryHeap<Reverse<(usize, u32, WorkerId)>>);

impl Emptiest {
    fn push(&mut self, id: WorkerId, worker: &Worker) {
        let keys = worker.keys.len();
        let mixed = (id.0 + 1).wrapping_mul(0x9e37_79b9) ^ (keys as u32).wrapping_mul(0x85eb_ca6b);
        self.0.push(Reverse((keys, (mixed ^ mixed >> 15).wrapping_mul(0xc2b2_ae35), id)));
    }
}

impl Cluster {
    /// Brings the placement up to date, and tells the workers. Optional changes wait until `is_between_batches`.
    pub fn place(&mut self, is_between_batches: bool) {
        self.placement.is_stale = false;
        self.choose_primaries();
        self.balance(is_between_batches);
        if self.placement.is_open {
            let is_anyone_away = self.workers.iter().any(|worker| !worker.is_alive() && self.is_expected(worker));
            if is_between_batches && !is_anyone_away {
                self.stock_spares();
            }
            self.add_stand_ins();
        }
        for id in self.ids() {
            self.tell_keys(id);
        }
    }

    /// A proof is waiting for a suitable worker to hold this key.
    pub fn press_for_key(&mut self, slice: SliceId, is_suitable: impl Fn(&Cluster, WorkerId) -> bool) {
        let is_fit = |cluster: &Cluster, id: WorkerId| cluster[id].is_alive() && is_suitable(cluster, id);
        if self.holders(slice).any(|id| is_fit(self, id) && self[id].holds(slice)) || !self.placement.is_open {
            return;
        }
        if !self.holders(slice).any(|id| is_fit(self, id)) {
            let fit = self.ids().filter(|&id| self[id].pressing.len() < PRESSING_MAX && is_fit(self, id));
            let Some(id) = fit.min_by_key(|&id| {
                (self[id].draining, self[id].pressing.len(), self[id].own.len(), self[id].keys.len())
            }) else {
                return;
            };
            self.give_key(id, slice);
        }
        for id in self.placement.holders[slice as usize].clone() {
            if is_fit(self, id) && !self[id].pressing.contains(&slice) {
                self[id].pressing.push(slice);
                self[id].is_told_of_keys = false;
                self.tell_keys(id);
            }
        }
    }

    pub fn holders(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> + Clone {
        self.placement.holders[slice as usize].iter().copied()
    }

    /// How many live workers have this key on disk.
    pub fn live_copies(&self, slice: SliceId) -> usize {
        self.holders(slice).filter(|&id| self[id].is_present() && self[id].holds(slice)).count()
    }

    /// Records that a key is on a worker's disk, or is not.
    pub fn set_held(&mut self, id: WorkerId, slice: SliceId, is_held: bool) {
        if let Some(held) = self[id].keys.get_mut(&slice) {
            *held = is_held;
            self[id].pressing.retain(|&pressing| pressing != slice);
            self.placement.is_stale = true;
        }
    }

    /// A worker keeps what it has, and fetches again what it has lost.
    pub(super) fn learn_keys(&mut self, id: WorkerId, hello: &Hello) {
        let slices = self.config.slices;
        self[id].keys.values_mut().for_each(|held| *held = false);
        for &slice in hello.keys.iter().filter(|&&slice| slice < slices) {
            self.add_holder(id, slice);
            self.set_held(id, slice, true);
        }
        for &slice in hello.own.iter().filter(|&&slice| slice < slices) {
            if self.placement.primaries[slice as usize].is_none() && self.has_room(id) {
                self.add_holder(id, slice);
                self.set_primary(slice, Some(id));
            }
        }
        self[id].is_told_of_keys = false;
        self.placement.is_stale = true;
    }

    /// Has a worker fetch a key, and makes room by dropping its least needed one if it must.
    pub(super) fn give_key(&mut self, id: WorkerId, slice: SliceId) {
        if self[id].keys.len() >= self.keys_max() && !self[id].keys.contains_key(&slice) {
            let worker = &self[id];
            let is_in_use = |key: SliceId| {
                worker.own.contains(&key)
                    || worker.pressing.contains(&key)
                    || worker.runs.iter().any(|run| run.id.slice == key)
            };
            let spare_keys = worker.keys.keys().copied().filter(|&key| !is_in_use(key) && self.live_copies(key) > 1);
            if let Some(key) = spare_keys.max_by_key(|&key| self.live_copies(key)) {
                self[id].keys.remove(&key);
                self.placement.holders[key as usize].retain(|&holder| holder != id);
            }
        }
        self.add_holder(id, slice);
    }

    fn add_holder(&mut self, id: WorkerId, slice: SliceId) {
        if let Entry::Vacant(entry) = self[id].keys.entry(slice) {
            entry.insert(false);
            self[id].is_told_of_keys = false;
            self.placement.holders[slice as usize].push(id);
        }
    }

    fn keys_max(&self) -> usize {
        let config = &self.config;
        config.keys_per_spare_max.max(config.slices_per_worker_max.saturating_mul(config.stand_ins + 1)) as usize
    }

    fn is_expected(&self, worker: &Worker) -> bool {
        worker.boot.is_some() && self.now.saturating_sub(worker.heard_at) < ABSENCE_MAX
    }

    /// Spreads keys over the workers with no slice of their own, so that many slices can lose their workers at once
    /// and each find an idle stand-in.
    fn stock_spares(&mut self) {
        let is_spare = |worker: &Worker| worker.is_staying() && worker.own.is_empty();
        let mut spares = self.emptiest(is_spare);
        let mut slices: Vec<SliceId> = (0..self.config.slices).collect();
        // If there are too few spares to go round, the slices of overloaded workers come first.
        slices.sort_by_key(|&slice| Reverse(self.placement.primaries[slice as usize].map(|id| self[id].own.len())));
        for copies in 1..=self.config.spares_per_slice as usize {
            for &slice in &slices {
                if self.holders(slice).filter(|&id| is_spare(&self[id])).count() < copies {
                    self.add_emptiest(slice, &mut spares, self.config.keys_per_spare_max as usize);
                }
            }
        }
    }

    /// Gives every slice its stand-ins, one of them on another host if there is one.
    fn add_stand_ins(&mut self) {
        let mut workers = self.emptiest(Worker::is_staying);
        let hosts: BTreeSet<_> = self.workers.iter().filter(|w| w.is_staying()).map(|w| w.host_index).collect();
        let wanted = self.config.stand_ins as usize + 1;
        for copies in 2..=wanted {
            for slice in 0..self.config.slices {
                // A slice's first stand-in is replaced at once. The others are waited for.
                let counts = |worker: &Worker| worker.is_staying() || (copies > 2 && self.is_expected(worker));
                if self.holders(slice).filter(|&id| counts(&self[id])).count() < copies {
                    self.add_emptiest(slice, &mut workers, self.keys_max());
                }
            }
        }
        if wanted > 1 && hosts.len() > 1 {
            (0..self.config.slices).for_each(|slice| self.spread_over_hosts(slice));
        }
    }

    fn spread_over_hosts(&mut self, slice: SliceId) {
        let mut hosts = self.holders(slice).filter(|&id| self[id].is_staying()).map(|id| self[id].host_index);
        let Some(host) = hosts.next().filter(move |&first| hosts.all(|host| host == first)) else { return };
        let fits =
            |worker: &Worker| worker.is_staying() && worker.host_index != host && worker.keys.len() < self.keys_max();
        if let Some(id) = self.ids().filter(|&id| fits(&self[id])).min_by_key(|&id| self[id].keys.len()) {
            self.add_holder(id, slice);
        }
    }

    fn emptiest(&self, is_wanted: impl Fn(&Worker) -> bool) -> Emptiest {
        let mut emptiest = Emptiest(BinaryHeap::new());
        self.ids().filter(|&id| is_wanted(&self[id])).for_each(|id| emptiest.push(id, &self[id]));
        emptiest
    }

    /// Gives the key to one of the emptiest workers that lack it, on a new host if that can be had.
    fn add_emptiest(&mut self, slice: SliceId, workers: &mut Emptiest, keys_max: usize) {
        let (mut seen, mut chosen) = (Vec::new(), None);
        while seen.len() < HOSTS_TRIED_MAX + self.holders(slice).count()
            && let Some(Reverse((keys, _, id))) = workers.0.pop()
        {
            if keys >= keys_max {
                workers.0.clear();
                break;
            }
            seen.push(id);
            if self.holders(slice).all(|holder| self[holder].host_index != self[id].host_index) {
                chosen = Some(id);
                break;
            }
            chosen = chosen.or((!self[id].keys.contains_key(&slice)).then_some(id));
        }
        if let Some(id) = chosen {
            self.add_holder(id, slice);
        }
        seen.into_iter().for_each(|id| workers.push(id, &self[id]));
    }

    fn tell_keys(&mut self, id: WorkerId) {
        let worker = &mut self[id];
        if worker.greeted && !std::mem::replace(&mut worker.is_told_of_keys, true) {
            let keys = worker.keys.keys().copied().collect();
            let missing = worker.keys.keys().copied().filter(|&slice| !worker.holds(slice)).collect();
            let order = Order::Hold { own: worker.own.clone(), pressing: worker.pressing.clone(), keys, missing };
            self.send(id, order);
        }
    }
}
