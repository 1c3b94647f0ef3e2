//! Which of a key's holders is given its slice when a batch starts.
//!
//! Each worker should get work in proportion to its speed, and slices may differ in cost. The other holders of an overloaded worker's slices may all
//! be busy enough already. Then each of a chain of workers passes one slice on to the next, up to one that has time for
//! it: an augmenting path, as in bipartite matching.
//!
//! A small batch has only the first slices, so every size must be even too. The slices that a size adds to the one before
//! are its *band*. Bands are placed from the lowest, each on top of the load of those below, which it never moves.
//!
//! Each lane is placed in turn. It must be even by itself, for a batch that is alone, so the lanes before it count only in part.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use tutti_protocol::SliceId;

use super::Placement;
use super::lanes::{DueHome, Lane};
use crate::Tuning;
use crate::workers::{WorkerId, Workers};

/// What a slice in an earlier lane counts for, against one in the lane that is being placed.
const EARLIER_LANE_WEIGHT: f32 = 0.3;

impl Placement {
    /// Finds a home for each slice that has none. It also moves slices off overloaded workers: in every lane, or `only` in
    /// those of the queues with these places among the sharers.
    pub fn choose_homes(&mut self, workers: &Workers, only: Option<&[usize]>, tuning: &Tuning) {
        let staying = Vec::from_iter(workers.ids().map(|id| self.is_staying(id, workers)));
        let (bands, mut lanes) = (self.bands(), std::mem::take(&mut self.lanes));
        let mut earlier = vec![0.0; self.disks.len()];
        let count = lanes.len();
        for (number, lane) in lanes.iter_mut().enumerate() {
            let may_even_out = only.is_none_or(|places| places.iter().any(|place| place % count == number));
            for (home, due) in lane.homes.iter_mut().zip(&mut lane.due_homes) {
                if let Some(home) = home.take_if(|home| !staying[home.index()]) {
                    due.get_or_insert(DueHome { home, awaited: home, is_promised: false });
                }
            }
            if may_even_out || lane.homes.contains(&None) || lane.due_homes.iter().any(Option::is_some) {
                let (slices, costs) = (vec![Vec::new(); self.disks.len()], vec![0.0; self.disks.len()]);
                let (earlier, staying) = (&earlier, &staying);
                let mut loads = Loads { placement: self, lane, workers, band: 0..0, slices, costs, earlier, staying };
                for band in &bands {
                    loads.add_band(band.clone());
                    loads.assign_missing_homes();
                    loads.move_to_due_homes();
                    if may_even_out {
                        loads.even_out(tuning.home_gain_min);
                    }
                }
            }
            for (home, cost) in lane.homes.iter().zip(&self.costs) {
                home.iter().for_each(|home| earlier[home.index()] += cost * EARLIER_LANE_WEIGHT);
            }
        }
        self.lanes = lanes;
    }

    pub(super) fn bands(&self) -> Vec<Range<SliceId>> {
        let sizes = self.smaller_sizes.iter().copied().filter(|&size| size < self.slices());
        [0].into_iter().chain(sizes.clone()).zip(sizes.chain([self.slices()])).map(|(start, end)| start..end).collect()
    }

    fn cost_of(&self, slices: &[SliceId]) -> f32 {
        slices.iter().map(|&slice| self.costs[slice as usize]).sum()
    }
}

struct Loads<'a> {
    placement: &'a Placement,
    lane: &'a mut Lane,
    workers: &'a Workers,
    /// The slices that may move.
    band: Range<SliceId>,
    /// By worker: the slices that start on it, up to the end of the band.
    slices: Vec<Vec<SliceId>>,
    /// By worker: the cost of those.
    costs: Vec<f32>,
    /// By worker: what its slices in the earlier lanes count for.
    earlier: &'a [f32],
    /// By worker: whether it can be counted on.
    staying: &'a [bool],
}

impl Loads<'_> {
    fn add_band(&mut self, band: Range<SliceId>) {
        self.band = band;
        for slice in self.band.clone() {
            if let Some(home) = self.lane.homes[slice as usize] {
                self.slices[home.index()].push(slice);
                self.costs[home.index()] += self.placement.cost_of(&[slice]);
            }
        }
    }

    fn assign_missing_homes(&mut self) {
        for slice in self.band.clone() {
            if self.lane.homes[slice as usize].is_none()
                && let Some(home) = self.soonest_done(self.staying_holders(slice), |_| slice)
            {
                self.set_home(slice, home);
            }
        }
    }

    /// When a worker is back, every move that its absence caused is undone. So a restart leaves the cluster as it was.
    fn move_to_due_homes(&mut self) {
        for slice in self.band.clone() {
            if let Some(DueHome { home, awaited, .. }) = self.lane.due_homes[slice as usize]
                && self.is_staying(awaited)
                && self.staying_holders(slice).any(|holder| holder == home)
            {
                self.lane.due_homes[slice as usize] = None;
                self.set_home(slice, home);
            }
        }
    }

    /// Takes slices from the workers that would end last, for as long as that gains enough.
    fn even_out(&mut self, gain_min: f32) {
        let mut latest: Vec<_> = self.workers.ids().filter(|id| !self.slices[id.index()].is_empty()).collect();
        // The bits of a positive float have the float's own order.
        latest.sort_by_cached_key(|&id| Reverse(self.time(id).to_bits()));
        // Workers from which a search has failed. Later searches ask for more, and need not pass through them.
        let mut dead_ends = FxHashSet::default();
        for worker in latest {
            while self.relieve(worker, self.time(worker) / gain_min, &mut dead_ends) {}
        }
    }

    /// Takes one slice off `start`, by the shortest chain that ends at a worker that would still end before `time_max`.
    fn relieve(&mut self, start: WorkerId, time_max: f32, dead_ends: &mut FxHashSet<WorkerId>) -> bool {
        // Each worker reached, with the slice that it would take and the worker that it would take it from.
        let mut takes: FxHashMap<WorkerId, (SliceId, WorkerId)> = FxHashMap::default();
        let mut givers = VecDeque::from([start]);
        while let Some(giver) = givers.pop_front() {
            let mut reached = Vec::new();
            for &slice in self.slices[giver.index()].iter().filter(|slice| self.band.contains(slice)) {
                if let Some(&(taken, _)) = takes.get(&giver)
                    && !self.can_swap(giver, slice, taken, time_max)
                {
                    continue;
                }
                for taker in self.staying_holders(slice) {
                    if taker != start && !dead_ends.contains(&taker) && !takes.contains_key(&taker) {
                        takes.insert(taker, (slice, giver));
                        reached.push(taker);
                    }
                }
            }
            let last = self.soonest_done(reached.iter().copied(), |taker| takes[&taker].0);
            if let Some(mut taker) = last.filter(|&taker| self.time_with(taker, takes[&taker].0) < time_max) {
                let mut due = self.slices[start.index()].iter().filter_map(|&it| self.lane.due_homes[it as usize]);
                let cause = due.find(|due| !due.is_promised);
                while let Some(&(slice, giver)) = takes.get(&taker) {
                    if let Some(DueHome { awaited, .. }) = cause {
                        self.lane.due_homes[slice as usize].get_or_insert(DueHome {
                            home: giver,
                            awaited,
                            is_promised: false,
                        });
                    }
                    self.set_home(slice, taker);
                    taker = giver;
                }
                return true;
            }
            givers.extend(reached);
        }
        dead_ends.extend(takes.into_keys());
        false
    }

    /// Whether a worker in the middle of a chain would be no worse off for a swap, or still end before `time_max`.
    fn can_swap(&self, id: WorkerId, given: SliceId, taken: SliceId, time_max: f32) -> bool {
        let more = self.placement.cost_of(&[taken]) - self.placement.cost_of(&[given]);
        more <= 0.0 || self.time_of(id, self.slices[id.index()].len(), self.costs[id.index()] + more) < time_max
    }

    /// How long a worker would take over its slices, in arbitrary units.
    fn time(&self, id: WorkerId) -> f32 {
        self.time_of(id, self.slices[id.index()].len(), self.costs[id.index()])
    }

    /// The same, with one slice more.
    fn time_with(&self, id: WorkerId, slice: SliceId) -> f32 {
        self.time_of(id, self.slices[id.index()].len() + 1, self.costs[id.index()] + self.placement.cost_of(&[slice]))
    }

    /// If a worker's slices do not all fit in its memory, those that take turns in it are built again for each round,
    /// which about doubles their cost.
    fn time_of(&self, id: WorkerId, slices: usize, cost: f32) -> f32 {
        let srs = self.placement.srs;
        let runs_max = self.workers[id].runs_max_for(srs) as usize;
        let rebuilt = if slices > runs_max { slices + 1 - runs_max } else { 0 };
        (self.earlier[id.index()] + cost + rebuilt as f32) * self.workers.pace(id, srs).usual
            / self.workers[id].cores as f32
    }

    /// The worker that would end first if each were given the slice that is `offered` to it.
    fn soonest_done(
        &self,
        workers: impl Iterator<Item = WorkerId>,
        offered: impl Fn(WorkerId) -> SliceId,
    ) -> Option<WorkerId> {
        workers.min_by(|&a, &b| self.time_with(a, offered(a)).total_cmp(&self.time_with(b, offered(b))))
    }

    fn staying_holders(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> {
        self.placement.holders[slice as usize].iter().copied().filter(|&holder| self.is_staying(holder))
    }

    fn is_staying(&self, worker: WorkerId) -> bool {
        self.staying[worker.index()]
    }

    fn set_home(&mut self, slice: SliceId, home: WorkerId) {
        if let Some(earlier) = self.lane.homes[slice as usize].replace(home) {
            self.slices[earlier.index()].retain(|&other| other != slice);
            self.costs[earlier.index()] = self.placement.cost_of(&self.slices[earlier.index()]);
        }
        self.slices[home.index()].push(slice);
        self.costs[home.index()] += self.placement.cost_of(&[slice]);
    }
}
