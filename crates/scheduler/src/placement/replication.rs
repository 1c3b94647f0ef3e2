//! Replication of keys: which further keys each worker should fetch.
//!
//! Each slice's key should be on `key_copies` workers, on different hosts where possible. Each worker should hold a
//! share of all the copies in proportion to its cores, or a new worker could not be given work. Copies are scattered,
//! so that a lost worker's slices spread over many others. A worker that took more than its share while others were
//! missing gives the surplus up once they hold it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use tutti_protocol::{KeyId, Order, SliceId};

use super::Placement;
use crate::Config;
use crate::event::Outbox;
use crate::workers::{WorkerId, Workers};

/// How many of the emptiest workers are looked at to find one on a new host. Without a bound, a fleet on one host
/// would be searched in full for every copy.
const HOSTS_TRIED_MAX: usize = 8;
/// A slice needs a worker and a stand-in. A key with fewer copies than that on live workers is copied at once, even if
/// its other holders are expected back.
const LIVE_COPIES_MIN: usize = 2;
/// A fleet that has all its workers still expects one absent worker back for every this many that are staying. So a
/// restart moves no key, even where more workers run than `--workers` says.
const STAYING_PER_ABSENT: usize = 8;
/// A worker keeps up to this many times its share of the keys, so that small changes in the fleet delete nothing.
const SURPLUS_FACTOR: f32 = 1.25;
/// The most keys that a worker is told to drop at once. Each costs it a report.
const DROPS_MAX: usize = 8;

impl Placement {
    /// Decides on the keys to fetch. Each slice in `distrusted` needs a holder besides those named with it.
    pub fn replicate_keys(
        &mut self,
        workers: &Workers,
        distrusted: &[(SliceId, Vec<WorkerId>)],
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let mut replicator = Replicator::new(self, workers, config, now);
        for copies in 1..=config.tuning.key_copies {
            for slice in 0..replicator.placement.slices() {
                if replicator.is_short(slice, copies) && !replicator.add_copy(slice, copies == 1, out) && copies == 1 {
                    replicator.fall_back_on_draining(slice, &[]);
                }
            }
        }
        for (slice, holders) in distrusted {
            let has_only_those = replicator.staying_planned_holders(*slice).all(|holder| holders.contains(&holder));
            if has_only_those && !replicator.add_copy(*slice, true, out) {
                replicator.fall_back_on_draining(*slice, holders);
            }
        }
        replicator.top_up();
    }

    /// Has each worker with far more than its share of the keys drop some that have copies to spare, unless `is_in_use`.
    pub fn drop_surplus_keys(
        &mut self,
        workers: &Workers,
        is_in_use: impl Fn(WorkerId, SliceId) -> bool,
        config: &Config,
        out: &mut Outbox,
    ) {
        let staying = Vec::from_iter(workers.ids().filter(|&id| self.is_staying(id, workers)));
        let cores: u32 = staying.iter().map(|&id| workers[id].cores).sum();
        let copies_wanted = config.tuning.key_copies;
        let share_per_core = (copies_wanted * self.holders.len()) as f32 / cores as f32;
        // The workers take turns, so that the first does not use up the spare copies of all the keys that others hold.
        for id in (0..DROPS_MAX).flat_map(|_| staying.iter().copied()) {
            let keys_max = (share_per_core * workers[id].cores as f32 * SURPLUS_FACTOR).ceil() as usize;
            if self.held_by(id).len() <= keys_max {
                continue;
            }
            let copies_elsewhere = |slice: SliceId| {
                let holders = self.holders[slice as usize].iter().copied();
                let is_stand_in = |&other: &WorkerId| {
                    other != id
                        && self.is_staying(other, workers)
                        && workers[other].is_as_able_as(&workers[id], self.srs)
                };
                let others = Vec::from_iter(holders.filter(is_stand_in));
                let hosts = BTreeSet::from_iter(others.iter().map(|&other| &workers[other].host));
                let keeps_hosts = hosts.contains(&workers[id].host) || hosts.len() >= copies_wanted;
                (others.len() >= copies_wanted && keeps_hosts).then_some((others.len(), slice))
            };
            let is_idle = |&slice: &SliceId| self.homes[slice as usize] != Some(id) && !is_in_use(id, slice);
            if let Some((_, slice)) =
                self.held_by(id).iter().copied().filter(is_idle).filter_map(copies_elsewhere).max()
            {
                self.remove_key(id, slice);
                out.send(&workers[id], Order::DropKey(KeyId { srs: self.srs, slice }));
            }
        }
    }

    /// The workers that are not staying, and whose keys count as copies all the same. They were heard from lately, and the
    /// fleet has places for them: where machines come back under new names, the old names never return.
    fn expected_back(&self, workers: &Workers, config: &Config, now: Duration) -> BTreeSet<WorkerId> {
        let (staying, mut absent): (Vec<_>, Vec<_>) = workers.ids().partition(|&id| self.is_staying(id, workers));
        absent.retain(|&id| {
            let worker = &workers[id];
            worker.may_return(now, &config.tuning) && worker.boot.is_some() && !worker.has_no_use_for(self.srs)
        });
        absent.sort_by_key(|&id| Reverse(workers[id].contact.heard_at));
        let missing = (config.workers_expected as usize).saturating_sub(staying.len());
        absent.into_iter().take(missing.max(staying.len().div_ceil(STAYING_PER_ABSENT))).collect()
    }
}

struct Replicator<'a> {
    placement: &'a mut Placement,
    workers: &'a Workers,
    config: &'a Config,
    now: Duration,
    /// See [`Placement::expected_back`].
    expected_back: BTreeSet<WorkerId>,
    /// By slice: the workers that hold its key or are to fetch it, and that are here or expected back.
    planned_holders: Vec<Vec<WorkerId>>,
    /// The workers that can fetch, the one with the fewest keys for each core first.
    emptiest: BinaryHeap<Reverse<(usize, u32, WorkerId)>>,
}

impl<'a> Replicator<'a> {
    fn new(placement: &'a mut Placement, workers: &'a Workers, config: &'a Config, now: Duration) -> Replicator<'a> {
        let planned_holders = vec![Vec::new(); placement.slices() as usize];
        let expected_back = placement.expected_back(workers, config, now);
        let mut replicator =
            Replicator { placement, workers, config, now, expected_back, planned_holders, emptiest: BinaryHeap::new() };
        for id in workers.ids() {
            let disk = &mut replicator.placement.disks[id.index()];
            disk.waiting_since = (!disk.to_fetch.is_empty()).then(|| disk.waiting_since.unwrap_or(now));
            if replicator.is_expected(id) {
                let disk = &replicator.placement.disks[id.index()];
                let coming = if replicator.is_stuck(id) { &[][..] } else { &disk.to_fetch };
                disk.held.iter().chain(coming).for_each(|&slice| replicator.planned_holders[slice as usize].push(id));
            }
            if replicator.is_staying(id) && !replicator.is_stuck(id) {
                replicator.enqueue(id);
            }
        }
        replicator
    }

    fn is_short(&self, slice: SliceId, copies: usize) -> bool {
        if copies <= LIVE_COPIES_MIN {
            self.staying_planned_holders(slice).count() < copies
        } else {
            self.planned_holders[slice as usize].len() < copies
        }
    }

    /// Has one of the workers with the fewest keys fetch this key. If it `is_vital`, which means that a proof cannot go
    /// on without it, it goes to the front of that worker's list, and a worker at its limit gives up another key for
    /// it. Returns whether a worker was found.
    fn add_copy(&mut self, slice: SliceId, is_vital: bool, out: &mut Outbox) -> bool {
        let planned_holders = &self.planned_holders[slice as usize];
        let mut seen = Vec::new();
        let mut chosen = None;
        while seen.len() < HOSTS_TRIED_MAX + planned_holders.len()
            && let Some(Reverse((.., id))) = self.emptiest.pop()
        {
            seen.push(id);
            if planned_holders.contains(&id) || (self.is_full(id) && !is_vital) {
                continue;
            }
            if planned_holders.iter().all(|&holder| self.workers[holder].host != self.workers[id].host) {
                chosen = Some(id);
                break;
            }
            chosen = chosen.or(Some(id));
        }
        let chosen = chosen.filter(|&id| !self.is_full(id) || self.make_room(id, out));
        if let Some(id) = chosen {
            self.planned_holders[slice as usize].push(id);
            let to_fetch = &mut self.placement.disks[id.index()].to_fetch;
            to_fetch.insert(if is_vital { 0 } else { to_fetch.len() }, slice);
        }
        seen.into_iter().for_each(|id| self.enqueue(id));
        chosen.is_some()
    }

    /// Has a draining worker fetch a vital key for which no staying worker was found, unless one of them has it
    /// already. The `distrusted` holders do not count.
    fn fall_back_on_draining(&mut self, slice: SliceId, distrusted: &[WorkerId]) {
        let (workers, disks) = (self.workers, &self.placement.disks);
        let is_draining = |id: WorkerId| {
            workers[id].is_draining && workers[id].is_alive() && !workers[id].has_no_use_for(self.placement.srs)
        };
        let draining = || workers.ids().filter(|&id| is_draining(id) && !distrusted.contains(&id));
        let has_key = |id: WorkerId| {
            let disk = &disks[id.index()];
            disk.held.contains(&slice) || (disk.to_fetch.contains(&slice) && !self.is_stuck(id))
        };
        let able = draining().filter(|&id| !self.is_full(id) && !self.is_stuck(id));
        if let Some(id) = able.min_by_key(|id| disks[id.index()].len()).filter(|_| !draining().any(has_key)) {
            self.placement.disks[id.index()].to_fetch.insert(0, slice);
        }
    }

    /// Gives up the worker's key that has the most other copies, unless each is the last one.
    fn make_room(&mut self, id: WorkerId, out: &mut Outbox) -> bool {
        let spare_copies = |slice: SliceId| self.staying_planned_holders(slice).count() - 1;
        let held = self.placement.held_by(id).iter().copied();
        let Some(slice) = held.filter(|&slice| spare_copies(slice) > 0).max_by_key(|&slice| spare_copies(slice)) else {
            return false;
        };
        self.placement.remove_key(id, slice);
        self.planned_holders[slice as usize].retain(|&holder| holder != id);
        out.send(&self.workers[id], Order::DropKey(KeyId { srs: self.placement.srs, slice }));
        true
    }

    /// Gives each worker more keys, the rarest first, until it holds its part of all the copies.
    fn top_up(&mut self) {
        let expected = self.workers.ids().filter(|&id| self.is_expected(id));
        let cores: usize = expected.map(|id| self.workers[id].cores as usize).sum();
        let slices = self.planned_holders.len();
        let copies = self.config.tuning.key_copies * slices;
        let rarity = |planned_holders: &[Vec<WorkerId>], slice: SliceId| {
            let copies = planned_holders[slice as usize].len();
            Reverse((copies, scatter(slice, copies), slice))
        };
        let mut rarest: BinaryHeap<_> =
            (0..slices as SliceId).map(|slice| rarity(&self.planned_holders, slice)).collect();
        for id in Vec::from_iter(self.workers.ids().filter(|&id| self.is_staying(id))) {
            let part = (copies * self.workers[id].cores as usize / cores).clamp(1, slices);
            let mut seen = Vec::new();
            while self.placement.disks[id.index()].len() < part
                && !self.is_stuck(id)
                && !self.is_full(id)
                && let Some(Reverse((.., slice))) = rarest.pop()
            {
                seen.push(slice);
                if !self.planned_holders[slice as usize].contains(&id) {
                    self.planned_holders[slice as usize].push(id);
                    self.placement.disks[id.index()].to_fetch.push(slice);
                }
            }
            rarest.extend(seen.into_iter().map(|slice| rarity(&self.planned_holders, slice)));
        }
    }

    fn enqueue(&mut self, id: WorkerId) {
        let keys = self.placement.disks[id.index()].len();
        self.emptiest.push(Reverse((keys / self.workers[id].cores as usize, scatter(id.0, keys), id)));
    }

    fn staying_planned_holders(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> {
        self.planned_holders[slice as usize].iter().copied().filter(|&holder| self.is_staying(holder))
    }

    fn is_staying(&self, id: WorkerId) -> bool {
        self.placement.is_staying(id, self.workers)
    }

    /// Whether a worker has long failed to get any key, as it does with a full disk or no route to the key store.
    fn is_stuck(&self, id: WorkerId) -> bool {
        let waiting_since = self.placement.disks[id.index()].waiting_since;
        waiting_since.is_some_and(|since| self.now >= since + self.config.tuning.absence_max)
    }

    fn is_full(&self, id: WorkerId) -> bool {
        let keys_per_core_max = self.config.keys_per_core_max(self.placement.slices());
        self.placement.disks[id.index()].len() >= keys_per_core_max * self.workers[id].cores as usize
    }

    fn is_expected(&self, id: WorkerId) -> bool {
        self.is_staying(id) || self.expected_back.contains(&id)
    }
}

/// A hash for breaking ties, so that no two slices have all their holders in common.
fn scatter(number: u32, round: usize) -> u32 {
    let mixed = (number + 1).wrapping_mul(0x9e37_79b9) ^ (round as u32).wrapping_mul(0x85eb_ca6b);
    (mixed ^ mixed >> 15).wrapping_mul(0xc2b2_ae35)
}
