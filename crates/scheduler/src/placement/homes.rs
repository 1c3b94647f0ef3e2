//! Which of a key's holders is given its slice when a batch starts.
//!
//! Each worker should get slices in proportion to its speed. The other holders of an overloaded worker's slices may all
//! be busy enough already. Then each of a chain of workers passes one slice on to the next, up to one that has time for
//! it: an augmenting path, as in bipartite matching.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tutti_protocol::SliceId;

use super::Placement;
use crate::Tuning;
use crate::workers::{WorkerId, Workers};

/// Where a slice started before a worker's absence moved it.
#[derive(Clone, Copy, Debug)]
pub(super) struct FormerHome {
    pub home: WorkerId,
    /// The worker that went away: the home itself, or one whose slices pushed this one along a chain.
    pub absent: WorkerId,
}

impl Placement {
    /// Finds a home for each slice that has none. With `may_even_out`, also moves slices off overloaded workers.
    pub fn choose_homes(&mut self, workers: &Workers, may_even_out: bool, tuning: &Tuning) {
        for (home, former) in self.homes.iter_mut().zip(&mut self.former_homes) {
            if let Some(home) = home.take_if(|home| !workers[*home].is_staying()) {
                former.get_or_insert(FormerHome { home, absent: home });
            }
        }
        let mut loads = Loads { slices: self.home_slices(), placement: self, workers };
        loads.assign_missing_homes();
        loads.restore_former_homes();
        if may_even_out {
            loads.even_out(tuning.home_gain_min);
        }
    }
}

struct Loads<'a> {
    placement: &'a mut Placement,
    workers: &'a Workers,
    /// By worker: the slices that start on it.
    slices: Vec<Vec<SliceId>>,
}

impl Loads<'_> {
    fn assign_missing_homes(&mut self) {
        for slice in 0..self.placement.homes.len() as SliceId {
            if self.placement.homes[slice as usize].is_none()
                && let Some(home) = self.least_loaded(self.staying_holders(slice))
            {
                self.set_home(slice, home);
            }
        }
    }

    /// When a worker is back, every move that its absence caused is undone. So a restart leaves the cluster as it was.
    fn restore_former_homes(&mut self) {
        for slice in 0..self.placement.homes.len() as SliceId {
            if let Some(FormerHome { home, absent }) = self.placement.former_homes[slice as usize]
                && self.workers[absent].is_staying()
                && self.staying_holders(slice).any(|holder| holder == home)
            {
                self.placement.former_homes[slice as usize] = None;
                self.set_home(slice, home);
            }
        }
    }

    /// Takes slices from the workers that would end last, for as long as that gains enough.
    fn even_out(&mut self, gain_min: f32) {
        let mut latest: Vec<_> = self.workers.ids().filter(|&id| self.workers[id].is_staying()).collect();
        latest.sort_by(|&a, &b| self.time(b, 0).total_cmp(&self.time(a, 0)));
        // Workers from which a search has failed. Later searches ask for more, and need not pass through them.
        let mut dead_ends = BTreeSet::new();
        for worker in latest {
            while self.relieve(worker, self.time(worker, 0) / gain_min, &mut dead_ends) {}
        }
    }

    /// Takes one slice off `start`, by the shortest chain that ends at a worker that would still end before `time_max`.
    fn relieve(&mut self, start: WorkerId, time_max: f32, dead_ends: &mut BTreeSet<WorkerId>) -> bool {
        // Each worker reached, with the slice that it would take and the worker that it would take it from.
        let mut takes: BTreeMap<WorkerId, (SliceId, WorkerId)> = BTreeMap::new();
        let mut givers = VecDeque::from([start]);
        while let Some(giver) = givers.pop_front() {
            let mut reached = Vec::new();
            for &slice in &self.slices[giver.index()] {
                for taker in self.staying_holders(slice) {
                    if taker != start && !dead_ends.contains(&taker) && !takes.contains_key(&taker) {
                        takes.insert(taker, (slice, giver));
                        reached.push(taker);
                    }
                }
            }
            let last = self.least_loaded(reached.iter().copied());
            if let Some(mut taker) = last.filter(|&taker| self.time(taker, 1) < time_max) {
                let cause = self.slices[start.index()].iter().find_map(|&it| self.placement.former_homes[it as usize]);
                while let Some(&(slice, giver)) = takes.get(&taker) {
                    if let Some(FormerHome { absent, .. }) = cause {
                        self.placement.former_homes[slice as usize].get_or_insert(FormerHome { home: giver, absent });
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

    /// How long a worker would take over its slices and `more`, in arbitrary units. If they do not all fit in its
    /// memory, those that take turns in it are built again for each round, which about doubles their cost.
    fn time(&self, id: WorkerId, more: usize) -> f32 {
        let (slices, runs_max) = (self.slices[id.index()].len() + more, self.workers[id].runs_max as usize);
        let rebuilt = if slices > runs_max { slices + 1 - runs_max } else { 0 };
        (slices + rebuilt) as f32 * self.workers.pace(id).usual / self.workers[id].cores as f32
    }

    fn least_loaded(&self, workers: impl Iterator<Item = WorkerId>) -> Option<WorkerId> {
        workers.min_by(|&a, &b| self.time(a, 1).total_cmp(&self.time(b, 1)))
    }

    fn staying_holders(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> {
        self.placement.holders[slice as usize].iter().copied().filter(|&holder| self.workers[holder].is_staying())
    }

    fn set_home(&mut self, slice: SliceId, home: WorkerId) {
        if let Some(earlier) = self.placement.homes[slice as usize].replace(home) {
            self.slices[earlier.index()].retain(|&other| other != slice);
        }
        self.slices[home.index()].push(slice);
    }
}
