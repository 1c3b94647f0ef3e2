//! Replication of keys: which further keys each worker should fetch.
//!
//! Each slice's key should be on `key_copies` workers, in every zone, on different hosts, and not all transient, where possible. Each worker
//! should hold a share of all the copies in proportion to its cores, or a new worker could not be given work.
//! Copies are scattered, so that a lost worker's slices spread over many others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use tutti_protocol::{KeyId, Order, SliceId};

use super::Placement;
use super::sets::PartlyServed;
use super::zones::{Need, Zone, Zones};
use crate::Config;
use crate::event::Outbox;
use crate::workers::{WorkerId, Workers};

/// How many of the emptiest workers are looked at to find one on a new host. Without a bound, a fleet on one host
/// would be searched in full for every copy.
const HOSTS_TRIED_MAX: usize = 8;
/// A slice needs a worker and a stand-in. A key with fewer copies than that on live workers is copied at once, even if
/// its other holders are expected back.
const LIVE_COPIES_MIN: usize = 2;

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
        self.promise_homes(workers);
        let partly_served = self.find_partly_served_sets(workers, now);
        let mut replicator = Replicator::new(self, workers, &partly_served, config, now);
        replicator.trim_to_limits(out);
        for copies in 1..=replicator.copies_for_now {
            for slice in 0..replicator.placement.slices() {
                if copies == 1 && replicator.is_short(slice, 1) {
                    replicator.add_vital_copy(slice, &[], out);
                } else if replicator.is_short(slice, copies) {
                    replicator.add_copy(slice, false, &[], out);
                }
            }
        }
        partly_served.iter().for_each(|set| replicator.copy_to_able_workers(set, out));
        for (slice, unfit) in distrusted {
            replicator.recall_those_without_room();
            if replicator.staying_planned_holders(*slice).all(|holder| unfit.contains(&holder)) {
                replicator.add_vital_copy(*slice, unfit, out);
            }
        }
        if replicator.copies_for_now == replicator.copies {
            replicator.fill_zones(out);
        }
        replicator.top_up();
        self.order_fetches(workers);
        self.count_confined_keys(workers, config, now);
    }
}

struct Replicator<'a> {
    placement: &'a mut Placement,
    workers: &'a Workers,
    config: &'a Config,
    now: Duration,
    /// How many copies each key should have.
    copies: usize,
    /// See [`Placement::copies_for_now`].
    copies_for_now: usize,
    zones: Zones,
    /// See [`Placement::presume_copies`].
    presumed: Vec<usize>,
    /// See [`Placement::expected_back`].
    expected_back: BTreeSet<WorkerId>,
    /// By slice: the workers that hold its key or are to fetch it, and that are here or expected back.
    planned_holders: Vec<Vec<WorkerId>>,
    /// By zone: the workers that can fetch, the one with the fewest keys for each core first.
    emptiest: Vec<BinaryHeap<Reverse<(usize, u32, WorkerId)>>>,
    /// The workers that have left `emptiest`, since they had no room for a vital key, and so have none for a later slice's.
    without_room: Vec<WorkerId>,
    /// The workers that are kept out of `emptiest`, since the key that is being placed is of no use on them.
    left_out: BTreeSet<WorkerId>,
    /// See [`Placement::reaches`].
    reaches: BTreeMap<WorkerId, u32>,
    partly_served: &'a [PartlyServed],
}

impl<'a> Replicator<'a> {
    fn new(
        placement: &'a mut Placement,
        workers: &'a Workers,
        partly_served: &'a [PartlyServed],
        config: &'a Config,
        now: Duration,
    ) -> Replicator<'a> {
        let planned_holders = vec![Vec::new(); placement.slices() as usize];
        let expected_back = placement.expected_back(workers, config, now);
        let copies = placement.copies(config);
        let copies_for_now = placement.copies_for_now(copies, workers, config, now).max(LIVE_COPIES_MIN.min(copies));
        let is_expected = |id| placement.is_staying(id, workers) || expected_back.contains(&id);
        let expected = Vec::from_iter(workers.ids().filter(|&id| is_expected(id)));
        let zones = Zones::new(workers, is_expected, copies);
        let (emptiest, presumed) = (vec![BinaryHeap::new(); zones.all().len()], Vec::new());
        let mut replicator = Replicator {
            reaches: placement.reaches(workers),
            placement,
            workers,
            config,
            now,
            copies,
            copies_for_now,
            zones,
            presumed,
            expected_back,
            planned_holders,
            emptiest,
            without_room: Vec::new(),
            left_out: BTreeSet::new(),
            partly_served,
        };
        for id in workers.ids() {
            let disk = &mut replicator.placement.disks[id.index()];
            if let Some(&reach) = replicator.reaches.get(&id) {
                disk.to_fetch.retain(|&slice| slice < reach);
                disk.urgent.retain(|&slice| slice < reach);
            }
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
        let missing = replicator.planned_holders.iter().map(|holders| copies.saturating_sub(holders.len())).collect();
        replicator.presumed = replicator.placement.presume_copies(missing, &expected, workers, config, now);
        replicator
    }

    fn is_short(&self, slice: SliceId, copies: usize) -> bool {
        if copies <= LIVE_COPIES_MIN {
            self.staying_planned_holders(slice).count() < copies
        } else {
            self.planned_holders[slice as usize].len() + self.presumed[slice as usize] < copies
        }
    }

    /// Gives each slice of a set a worker and a stand-in among those that can prove with it.
    fn copy_to_able_workers(&mut self, set: &PartlyServed, out: &mut Outbox) {
        self.recall_those_without_room();
        for slice in 0..set.slices {
            if self.copies_for(set, slice) == 0 {
                self.add_vital_copy(slice, &set.unable, out);
            }
        }
        for slice in 0..set.slices {
            if self.copies_for(set, slice) < LIVE_COPIES_MIN.min(self.copies) {
                self.add_copy(slice, false, &set.unable, out);
            }
        }
    }

    fn copies_for(&self, set: &PartlyServed, slice: SliceId) -> usize {
        self.staying_planned_holders(slice).filter(|holder| set.unable.binary_search(holder).is_err()).count()
    }

    /// Finds a key that a proof cannot go on without some holder other than the `unfit`.
    fn add_vital_copy(&mut self, slice: SliceId, unfit: &[WorkerId], out: &mut Outbox) {
        if !self.add_copy(slice, true, unfit, out) {
            self.fall_back_on_stuck(slice, out);
            self.fall_back_on_draining(slice, unfit);
        }
    }

    /// Keeps the `unfit` workers out of `emptiest`, and those that cannot fetch this key.
    fn leave_out(&mut self, slice: SliceId, unfit: &[WorkerId]) {
        let unfit = unfit.iter().filter(|id| !self.planned_holders[slice as usize].contains(id));
        let left_out = self.reaches.keys().filter(|&&id| !self.can_fetch(id, slice)).chain(unfit).copied().collect();
        if self.left_out != left_out {
            self.left_out = left_out;
            self.emptiest.iter_mut().for_each(BinaryHeap::clear);
            self.without_room = self.candidates().filter(|&id| !self.is_stuck(id)).collect();
            self.recall_those_without_room();
        }
    }

    fn candidates(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.ids().filter(|id| self.is_staying(*id) && !self.left_out.contains(id))
    }

    fn recall_those_without_room(&mut self) {
        std::mem::take(&mut self.without_room).into_iter().for_each(|id| self.enqueue(id));
    }

    /// Adds a copy in the zone that needs it most, or else that has the emptiest worker. A vital copy goes by that worker
    /// alone, so that a new fleet's workers fetch equal parts of the first copies.
    fn add_copy(&mut self, slice: SliceId, is_vital: bool, unfit: &[WorkerId], out: &mut Outbox) -> bool {
        self.leave_out(slice, unfit);
        let rank = |zone: Zone| {
            let need = (!is_vital).then(|| self.zones.need(zone, &self.planned_holders[slice as usize]));
            Some((need, self.emptiest[zone].peek()?.0, zone))
        };
        let mut ranked = Vec::from_iter(self.zones.all().filter_map(rank));
        ranked.sort_unstable();
        ranked.into_iter().any(|(.., zone)| self.add_copy_in(zone, slice, is_vital, out))
    }

    /// Gives each large zone the keys that it lacks though they have enough copies, as when a zone is new.
    fn fill_zones(&mut self, out: &mut Outbox) {
        for zone in Vec::from_iter(self.zones.all().filter(|&zone| self.zones.must_hold_every_key(zone))) {
            for slice in 0..self.placement.slices() {
                let need = self.zones.need(zone, &self.planned_holders[slice as usize]);
                if need == Need::Lacking && self.presumed[slice as usize] == 0 {
                    self.leave_out(slice, &[]);
                    self.add_copy_in(zone, slice, false, out);
                }
            }
        }
    }

    /// Has one of a zone's emptiest workers fetch this key. If it `is_vital`, which means that a proof cannot go
    /// on without it, it goes to the front of that worker's list, and a worker at its limit gives up another key for
    /// it. The search then goes on until it meets a worker that can. Returns whether a worker was found.
    fn add_copy_in(&mut self, zone: Zone, slice: SliceId, is_vital: bool, out: &mut Outbox) -> bool {
        let planned_holders = &self.planned_holders[slice as usize];
        // Transient workers are often taken away together.
        let named = planned_holders.iter().filter(|&&holder| !self.workers[holder].is_transient).count();
        let wants_named = named < LIVE_COPIES_MIN && named < planned_holders.len() - named;
        let mut seen = Vec::new();
        let mut chosen = None;
        while seen.len() < HOSTS_TRIED_MAX + planned_holders.len()
            && let Some(Reverse((.., id))) = self.emptiest[zone].pop()
        {
            if is_vital && !self.can_make_room(id, slice) {
                self.without_room.push(id);
                continue;
            }
            seen.push(id);
            if planned_holders.contains(&id) || (self.is_full(id) && !is_vital) {
                continue;
            }
            let shares_host = planned_holders.iter().any(|&holder| self.workers[holder].host == self.workers[id].host);
            let risks = (shares_host, wants_named && self.workers[id].is_transient);
            if chosen.is_none_or(|(least, _)| risks < least) {
                chosen = Some((risks, id));
            }
            if risks == (false, false) {
                break;
            }
        }
        if let Some((_, id)) = chosen {
            self.make_room(id, slice, out);
            self.planned_holders[slice as usize].push(id);
            self.placement.note_absent_holders(id, slice, self.workers);
            let disk = &mut self.placement.disks[id.index()];
            if is_vital { disk.fetch_first(slice) } else { disk.to_fetch.push(slice) }
        }
        seen.into_iter().for_each(|id| self.enqueue(id));
        chosen.is_some()
    }

    /// Asks one more stuck worker for a vital key. What it has failed to get may be only some other keys.
    fn fall_back_on_stuck(&mut self, slice: SliceId, out: &mut Outbox) {
        let disk = |id: WorkerId| &self.placement.disks[id.index()];
        let is_unasked = |id| !disk(id).held.contains(&slice) && !disk(id).to_fetch.contains(&slice);
        let mut stuck = Vec::from_iter(self.candidates().filter(|&id| self.is_stuck(id)));
        stuck.sort_by_key(|&id| disk(id).len());
        if let Some(id) = stuck.into_iter().find(|&id| is_unasked(id) && self.can_make_room(id, slice)) {
            self.make_room(id, slice, out);
            self.placement.disks[id.index()].fetch_first(slice);
        }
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
        let able = draining().filter(|&id| !self.is_full(id) && !self.is_stuck(id) && self.can_fetch(id, slice));
        if let Some(id) = able.min_by_key(|id| disks[id.index()].len()).filter(|_| !draining().any(has_key)) {
            self.placement.disks[id.index()].fetch_first(slice);
        }
    }

    fn can_make_room(&self, id: WorkerId, vital: SliceId) -> bool {
        !self.is_full(id) || self.key_to_give_up(id, vital).is_some()
    }

    fn make_room(&mut self, id: WorkerId, vital: SliceId, out: &mut Outbox) {
        if self.is_full(id) {
            let other = self.key_to_give_up(id, vital).expect("a full worker is chosen only if it can make room");
            self.give_up(id, other, out);
        }
    }

    /// The key that a full worker would give up for the `vital` one: a spare copy, or else one that is expendable.
    fn key_to_give_up(&self, id: WorkerId, vital: SliceId) -> Option<SliceId> {
        let disk = &self.placement.disks[id.index()];
        self.most_copied(id, &disk.held).or_else(|| self.most_copied(id, &disk.to_fetch)).or_else(|| {
            let expendable_from = self.placement.expendable_from.filter(|&first| vital < first)?;
            disk.held.iter().chain(&disk.to_fetch).copied().max().filter(|&last| last >= expendable_from)
        })
    }

    /// The one of a worker's keys that has the most other copies, unless each is the last one for some set.
    fn most_copied<'s>(&self, id: WorkerId, slices: impl IntoIterator<Item = &'s SliceId>) -> Option<SliceId> {
        let copies = |slice| {
            let served =
                self.partly_served.iter().filter(|it| slice < it.slices && it.unable.binary_search(&id).is_err());
            served.map(|set| self.copies_for(set, slice)).fold(self.staying_planned_holders(slice).count(), usize::min)
        };
        let with_copies = slices.into_iter().map(|&slice| (copies(slice), slice));
        with_copies.max().filter(|&(copies, _)| copies > 1).map(|(_, slice)| slice)
    }

    /// Has a worker delete a key, or not fetch it after all.
    fn give_up(&mut self, id: WorkerId, slice: SliceId, out: &mut Outbox) {
        if self.placement.remove_key(id, slice) {
            out.send(&self.workers[id], Order::DropKey(KeyId { srs: self.placement.srs, slice }));
        }
        let disk = &mut self.placement.disks[id.index()];
        disk.to_fetch.retain(|&other| other != slice);
        disk.urgent.remove(&slice);
        self.planned_holders[slice as usize].retain(|&holder| holder != id);
    }

    /// A key that was given up during its download still comes, and takes its worker past the limit.
    fn trim_to_limits(&mut self, out: &mut Outbox) {
        for id in self.workers.ids() {
            let disk = &self.placement.disks[id.index()];
            let is_past_limit = disk.len() > self.placement.keys_max(id, self.workers, self.config);
            let away_from_home = disk.held.iter().filter(|&&slice| !self.placement.is_home(id, slice));
            if is_past_limit
                && self.is_staying(id)
                && let Some(slice) = self.most_copied(id, away_from_home)
            {
                self.give_up(id, slice, out);
            }
        }
    }

    /// Gives each worker more keys, until it holds its part of all the copies.
    fn top_up(&mut self) {
        let expected = self.workers.ids().filter(|&id| self.is_expected(id));
        let cores: usize = expected.map(|id| self.workers[id].cores as usize).sum();
        let slices = self.planned_holders.len();
        let copies = (self.copies * slices - self.presumed.iter().sum::<usize>()).min(self.copies_for_now * slices);
        let mut parts = BTreeMap::<Zone, Vec<_>>::new();
        for id in self.workers.ids().filter(|&id| self.is_staying(id) && !self.is_stuck(id)) {
            let reach = self.reaches.get(&id).map_or(slices, |&reach| reach as usize);
            let part = (copies * reach / slices * self.workers[id].cores as usize / cores).clamp(1, reach);
            if self.placement.disks[id.index()].len() < part {
                parts.entry(self.zones.of(id)).or_default().push((id, part));
            }
        }
        parts.into_iter().for_each(|(zone, parts)| self.top_up_zone(zone, parts));
    }

    /// Brings some of a zone's workers up to their parts, with the keys that are rarest there.
    fn top_up_zone(&mut self, zone: Zone, parts: Vec<(WorkerId, usize)>) {
        let mut rarest = BinaryHeap::from_iter((0..self.placement.slices()).map(|slice| self.rarity(zone, slice)));
        for (id, part) in parts {
            let mut seen = Vec::new();
            while self.placement.disks[id.index()].len() < part
                && !self.is_full(id)
                && let Some(Reverse((.., slice))) = rarest.pop()
            {
                seen.push(slice);
                if self.can_fetch(id, slice) && !self.planned_holders[slice as usize].contains(&id) {
                    self.planned_holders[slice as usize].push(id);
                    self.placement.disks[id.index()].to_fetch.push(slice);
                }
            }
            rarest.extend(seen.into_iter().map(|slice| self.rarity(zone, slice)));
        }
    }

    fn rarity(&self, zone: Zone, slice: SliceId) -> Reverse<(usize, usize, u32, SliceId)> {
        let holders = &self.planned_holders[slice as usize];
        Reverse((self.zones.copies_in(zone, holders), holders.len(), scatter(slice, holders.len()), slice))
    }

    fn enqueue(&mut self, id: WorkerId) {
        let keys = self.placement.disks[id.index()].len();
        let keys_per_1024_cores = 1024 * keys / self.workers[id].cores as usize;
        self.emptiest[self.zones.of(id)].push(Reverse((keys_per_1024_cores, scatter(id.0, keys), id)));
    }

    fn staying_planned_holders(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> {
        self.planned_holders[slice as usize].iter().copied().filter(|&holder| self.is_staying(holder))
    }

    fn is_staying(&self, id: WorkerId) -> bool {
        self.placement.is_staying(id, self.workers)
    }

    fn is_stuck(&self, id: WorkerId) -> bool {
        self.placement.is_stuck(id, self.config, self.now)
    }

    fn can_fetch(&self, id: WorkerId, slice: SliceId) -> bool {
        self.reaches.get(&id).is_none_or(|&reach| slice < reach)
    }

    fn is_full(&self, id: WorkerId) -> bool {
        self.placement.disks[id.index()].len() >= self.placement.keys_max(id, self.workers, self.config)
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
