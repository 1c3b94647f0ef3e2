//! Which of a key's holders starts on its slice.
//!
//! Moving a slice to another holder costs only the loading of a key, so slices leave slow and overloaded workers
//! between batches. If no idle worker holds the key, a chain of workers each take their neighbour's slice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tutti_work::SliceId;

use super::{Cluster, WorkerId};
use crate::Note;

/// A slice moves only if that looks this much better, so that noise moves nothing.
const GAIN_MIN: f32 = 1.25;

impl Cluster {
    /// Finds a worker for each slice that has none.
    pub(super) fn choose_primaries(&mut self) {
        let mut keyless = Vec::new();
        for slice in 0..self.config.slices {
            let (index, is_staying) = (slice as usize, |id: &WorkerId| self[*id].is_staying());
            let primary = self.placement.primaries[index];
            if primary.as_ref().is_some_and(is_staying) {
                continue;
            }
            let fit = self.holders(slice).filter(is_staying).filter(|&id| self.has_room(id));
            let best = fit.min_by_key(|&id| (!self[id].holds(slice), self[id].own.len(), self[id].keys.len()));
            self.placement.homes[index] = self.placement.homes[index].or(primary);
            self.set_primary(slice, best);
            keyless.extend(best.is_none().then_some(slice));
        }
        if self.placement.is_open && !keyless.is_empty() {
            self.hand_out(keyless);
        }
    }

    /// Takes slices from the workers that would finish last, for as long as that helps.
    pub(super) fn balance(&mut self, is_between_batches: bool) {
        (0..self.config.slices).for_each(|slice| self.send_home(slice));
        let mut workers: Vec<_> = self.ids().filter(|&id| self[id].is_staying()).collect();
        workers.sort_by(|&a, &b| self.time_for(b, 0).total_cmp(&self.time_for(a, 0)));
        let fair_share = (self.config.slices as usize).div_ceil(workers.len().max(1));
        let best = workers.iter().map(|&id| self.time_for(id, 1)).fold(f32::INFINITY, f32::min);
        // Workers from which a search has failed. Later searches ask for more, and need not pass through them.
        let mut dead_ends = BTreeSet::new();
        for id in workers {
            while self.time_for(id, 0) > best * GAIN_MIN {
                // Speeds are noisy, so only so many moves are made on their account.
                let is_for_speed = self[id].own.len() <= fair_share;
                if is_for_speed && !(is_between_batches && self.placement.moves_left > 0) {
                    break;
                }
                let Some(moves) = self.relieve(id, &mut dead_ends) else { break };
                self.placement.moves_left = self.placement.moves_left.saturating_sub(moves);
            }
        }
    }

    pub(super) fn has_room(&self, id: WorkerId) -> bool {
        self[id].own.len() < self.config.slices_per_worker_max as usize
    }

    pub(super) fn set_primary(&mut self, slice: SliceId, to: Option<WorkerId>) {
        let from = std::mem::replace(&mut self.placement.primaries[slice as usize], to);
        for id in from.into_iter().chain(to) {
            self[id].own.retain(|&own| own != slice);
            self[id].is_told_of_keys = false;
        }
        if let Some(to) = to {
            self[to].own.push(slice);
        }
        if let (Some(from), Some(to)) = (from, to) {
            self.note(Note::Moved { slice, from: self.name(from), to: self.name(to) });
        }
    }

    /// Gives slices whose keys nobody has to the workers with the least to do.
    fn hand_out(&mut self, slices: Vec<SliceId>) {
        let load = |cluster: &Cluster, id: WorkerId| (cluster[id].own.len(), cluster[id].keys.len(), id);
        let mut workers: BTreeSet<_> =
            self.ids().filter(|&id| self[id].is_staying()).map(|id| load(self, id)).collect();
        for slice in slices {
            let Some((.., id)) = workers.pop_first().filter(|&(.., id)| self.has_room(id)) else { return };
            self.give_key(id, slice);
            self.set_primary(slice, Some(id));
            workers.insert(load(self, id));
        }
    }

    /// A worker that is back takes its slice back, and the spare that stood in is again a spare, with its many keys.
    fn send_home(&mut self, slice: SliceId) {
        let Some(home) = self.placement.homes[slice as usize] else { return };
        if self[home].is_staying() && self[home].holds(slice) {
            self.placement.homes[slice as usize] = None;
            let primary = self.placement.primaries[slice as usize];
            if primary.is_some_and(|id| self[home].own.len() < self[id].own.len()) {
                self.set_primary(slice, Some(home));
            }
        }
    }

    /// How long a worker would take over its slices and `more`. If they do not all fit in its memory, those that take
    /// turns in it are built again for each round, which about doubles their cost.
    fn time_for(&self, id: WorkerId, more: usize) -> f32 {
        let slowness = if self.config.tactics.move_slices { self[id].slowness.standing() } else { 1.0 };
        let slices = self[id].own.len() + more;
        let rebuilt = if slices > self[id].runs_max { slices + 1 - self[id].runs_max } else { 0 };
        (slices + rebuilt) as f32 * slowness
    }

    /// Takes one slice off `start` by the shortest chain that ends at a worker with time for it. Returns its length.
    fn relieve(&mut self, start: WorkerId, dead_ends: &mut BTreeSet<WorkerId>) -> Option<u32> {
        let time_max = self.time_for(start, 0) / GAIN_MIN;
        let time = |id: WorkerId| self.time_for(id, 1);
        // Each worker reached, with the slice that it would take and the worker that it would take it from.
        let mut takes: BTreeMap<WorkerId, (SliceId, WorkerId)> = BTreeMap::new();
        let mut givers = VecDeque::from([start]);
        while let Some(giver) = givers.pop_front() {
            let mut ends = Vec::new();
            for &slice in &self[giver].own {
                for taker in self.holders(slice).filter(|&id| self[id].is_staying() && self[id].holds(slice)) {
                    if taker != start && !dead_ends.contains(&taker) && !takes.contains_key(&taker) {
                        takes.insert(taker, (slice, giver));
                        givers.push_back(taker);
                        ends.extend((self.has_room(taker) && time(taker) < time_max).then_some(taker));
                    }
                }
            }
            if let Some(mut taker) = ends.into_iter().min_by(|&a, &b| time(a).total_cmp(&time(b))) {
                let mut moves = 0;
                while let Some(&(slice, giver)) = takes.get(&taker) {
                    self.set_primary(slice, Some(taker));
                    (taker, moves) = (giver, moves + 1);
                }
                return Some(moves);
            }
        }
        dead_ends.extend(takes.into_keys());
        None
    }
}
