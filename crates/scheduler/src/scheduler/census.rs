//! The counts of workers and of their keys that a [`Survey`]'s answers share.

use std::rc::Rc;

use tutti_protocol::{KeySetId, SliceId};

use super::Survey;
use super::counts::{Census, Coverage};
use crate::workers::Worker;

/// The most workers in the sample. Only the effects of memory and of whole slices are estimated from it.
const SAMPLE_MAX: usize = 32;

impl Survey<'_> {
    pub(super) fn census(&self) -> &Census {
        self.census.get_or_init(|| {
            let (mut census, mut live) = (Census::default(), Vec::new());
            for (id, worker) in self.workers.ids().map(|id| (id, &self.workers[id])) {
                census.quarantined += u32::from(worker.is_blamed() && worker.is_shown());
                if worker.link.is_none() {
                    continue;
                }
                census.counted += u32::from(worker.counts_for_admission(self.now));
                live.extend(worker.is_alive().then_some((worker.cores, id)));
                census.is_any_new |= worker.owes_first_answer();
                for set in worker.troubled_sets() {
                    let troubled = census.troubled.entry(set).or_default();
                    troubled.extend((troubled.last() != Some(&id)).then_some(id));
                }
            }
            live.sort_unstable();
            let size = live.len().min(SAMPLE_MAX);
            census.sample = (0..size).map(|part| live[(2 * part + 1) * live.len() / (2 * size)].1).collect();
            (census.alive, census.cores) = (live.len() as u32, live.iter().map(|&(cores, _)| cores).sum());
            census
        })
    }

    /// The connected workers that cannot prove with a set, or have other trouble with it.
    pub(super) fn troubled_by(&self, set: KeySetId) -> impl Iterator<Item = &Worker> {
        self.census().troubled.get(&set).into_iter().flatten().map(|&id| &self.workers[id])
    }

    fn lacking(&self, set: KeySetId) -> impl Iterator<Item = &Worker> {
        self.troubled_by(set).filter(move |worker| !worker.is_able(set))
    }

    /// How many live workers can prove with a set.
    pub(super) fn able(&self, set: KeySetId) -> u32 {
        self.census().alive - self.lacking(set).filter(|worker| worker.is_alive()).count() as u32
    }

    /// How many workers count for a new batch with these keys.
    pub(super) fn counted(&self, set: KeySetId) -> u32 {
        self.census().counted - self.lacking(set).filter(|worker| worker.counts_for_admission(self.now)).count() as u32
    }

    /// Whether a connected worker has yet to say if it can prove with a set, or to answer its first probe.
    pub(super) fn is_any_arriving(&self, set: KeySetId) -> bool {
        self.census().is_any_new || self.lacking(set).any(|worker| worker.ability(set).is_none())
    }

    /// How many of a set's first `size` slices no worker holds that counts for a new batch.
    pub(super) fn unserved_slices(&self, set: KeySetId, size: u32) -> u32 {
        count_below(&self.coverage(set).unserved, self.key_sets[set].slices.min(size))
    }

    /// How many of a set's slices have no live worker that could prove them, or with `copies` of 1, just one.
    pub(super) fn slices_with_copies(&self, set: KeySetId, copies: usize) -> u32 {
        count_below(&self.coverage(set).with_copies[copies], self.key_sets[set].slices)
    }

    pub(super) fn has_keys_of_any_queue(&self) -> bool {
        self.queues.iter().any(|queue| self.slices_with_copies(queue.current_set(), 0) == 0)
    }

    pub(super) fn has_room_for_keys(&self, set: KeySetId, size: u32) -> bool {
        self.coverage(set).room >= self.key_sets[set].slices.min(size) as usize
    }

    pub(super) fn coverage(&self, set: KeySetId) -> Rc<Coverage> {
        let placement = self.key_sets.placement_of(set);
        self.coverages.get((placement.srs, self.lacking(set).next().map(|_| set)), || {
            let counts =
                Vec::from_iter(self.workers.iter().map(|it| it.counts_for_admission(self.now) && it.is_able(set)));
            let is_live = Vec::from_iter(self.workers.iter().map(|it| it.is_alive() && it.is_able(set)));
            let willing = self.workers.ids().filter(|&id| !self.workers[id].is_unable(set));
            let mut coverage = Coverage {
                room: placement.room_among(willing, &self.workers, &self.config),
                keys_missing: self.workers.live_ids().map(|id| placement.keys_missing(id)).sum(),
                ..Coverage::default()
            };
            for (slice, holders) in (0..).zip(&placement.holders) {
                coverage.unserved.extend((!holders.iter().any(|id| counts[id.index()])).then_some(slice));
                let copies = holders.iter().filter(|id| is_live[id.index()]).take(2).count();
                coverage.with_copies.get_mut(copies).into_iter().for_each(|slices| slices.push(slice));
            }
            coverage
        })
    }
}

fn count_below(slices: &[SliceId], end: SliceId) -> u32 {
    slices.partition_point(|&slice| slice < end) as u32
}
