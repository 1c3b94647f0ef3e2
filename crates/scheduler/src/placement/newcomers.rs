//! A worker with an empty disk is promised its home slices at once, and fetches their keys before any other.
//!
//! Each is taken from the worker that would end last, so each key that arrives moves one slice, and no other slice moves.
//! Only the first lane promises homes. The others give theirs as the worker's further keys come.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tutti_protocol::SliceId;

use super::Placement;
use super::lanes::DueHome;
use crate::workers::{WorkerId, Workers};

impl Placement {
    pub(super) fn promise_homes(&mut self, workers: &Workers) {
        let staying = workers.ids().filter(|&id| self.is_staying(id, workers));
        let (newcomers, others): (Vec<_>, Vec<_>) = staying.partition(|id| self.disks[id.index()].len() == 0);
        if newcomers.is_empty() {
            return;
        }
        let homes = self.likely_homes(&others, workers);
        let srs = self.srs;
        // The bits of a positive float have the float's own order.
        let time =
            |id, slices: usize| (slices as f32 * workers.pace(id, srs).usual / workers[id].cores as f32).to_bits();
        let mut counts = vec![0; workers.len()];
        for band in self.bands() {
            let mut offers = vec![Vec::new(); workers.len()];
            for (slice, home) in band.filter_map(|slice| Some((slice, homes[slice as usize]?))) {
                offers[home.index()].push(slice);
                counts[home.index()] += 1;
            }
            let mut givers = BinaryHeap::from_iter(others.iter().map(|&id| (time(id, counts[id.index()]), id)));
            let mut takers =
                BinaryHeap::from_iter(newcomers.iter().map(|&id| Reverse((time(id, counts[id.index()] + 1), id))));
            while let Some((giver_time, giver)) = givers.pop() {
                let Some(slice) = offers[giver.index()].pop() else { continue };
                let Some(Reverse((_, taker))) = takers.pop().filter(|taker| taker.0.0 < giver_time) else { break };
                self.lanes[0].due_homes[slice as usize] =
                    Some(DueHome { home: taker, awaited: taker, is_promised: true });
                self.disks[taker.index()].to_fetch.push(slice);
                counts[giver.index()] -= 1;
                counts[taker.index()] += 1;
                givers.push((time(giver, counts[giver.index()]), giver));
                takers.push(Reverse((time(taker, counts[taker.index()] + 1), taker)));
            }
        }
    }

    /// Puts each worker's urgent keys first: the vital ones, and those of its own slices. Keys that nobody holds follow,
    /// in case the worker that should fetch them is slow.
    pub(super) fn order_fetches(&mut self, workers: &Workers) {
        let is_held = |holders: &Vec<WorkerId>| holders.iter().any(|&holder| self.is_staying(holder, workers));
        let is_held = Vec::from_iter(self.holders.iter().map(is_held));
        for (id, disk) in workers.ids().zip(&mut self.disks) {
            let is_due = |&slice: &SliceId| self.lanes[0].due_homes[slice as usize].is_some_and(|due| due.home == id);
            disk.urgent.extend(disk.to_fetch.iter().copied().filter(is_due));
            disk.to_fetch.sort_by_cached_key(|slice| (!disk.urgent.contains(slice), is_held[*slice as usize]));
        }
    }

    /// By slice: where it will start once the `staying` workers have their urgent keys.
    fn likely_homes(&self, staying: &[WorkerId], workers: &Workers) -> Vec<Option<WorkerId>> {
        let mut homes =
            Vec::from_iter(self.homes(0).iter().map(|home| home.filter(|&id| self.is_staying(id, workers))));
        for &id in staying {
            self.disks[id.index()].urgent.iter().for_each(|&slice| homes[slice as usize] = Some(id));
        }
        for (home, holders) in homes.iter_mut().zip(&self.holders) {
            *home = home.or_else(|| holders.iter().copied().find(|&id| self.is_staying(id, workers)));
        }
        homes
    }
}
