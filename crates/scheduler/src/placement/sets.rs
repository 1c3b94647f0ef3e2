//! The sets of keys that share one placement. A worker may be able to prove with only some of them, as when its mirror lacks
//! a queue's folder. Its copies then count only for those, and it can fetch only their slices' keys.

use std::collections::BTreeMap;
use std::time::Duration;

use tutti_protocol::KeySetId;

use super::Placement;
use crate::workers::{WorkerId, Workers};

/// A worker that takes this much longer than another to open a set may have a store that hangs.
const OPENING_LAG_MAX: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(super) struct SharingSet {
    slices: u32,
    /// Since when each staying worker has been opening it while another could prove with it.
    opening_since: BTreeMap<WorkerId, Duration>,
}

/// A set that some of the staying workers can prove with, and some cannot.
pub(super) struct PartlyServed {
    pub slices: u32,
    /// In ascending order.
    pub unable: Vec<WorkerId>,
}

impl Placement {
    /// Places the keys of these sets from now on. Each comes with its count of slices.
    pub fn follow_sets(&mut self, sets: impl Iterator<Item = (KeySetId, u32)>) {
        let mut known = std::mem::take(&mut self.sets);
        self.sets.extend(sets.map(|(id, slices)| (id, SharingSet { slices, ..known.remove(&id).unwrap_or_default() })));
        self.resize(self.sets.values().map(|set| set.slices).max().unwrap_or(0));
    }

    /// Whether a worker has the last copy of a key among the workers that stay, and has opened a set that uses it.
    pub fn depends_on(&self, id: WorkerId, workers: &Workers) -> bool {
        self.sets.iter().filter(|&(&set, _)| workers[id].is_able(set)).any(|(&set, sharing)| {
            let is_heir = |&other: &WorkerId| workers[other].is_staying() && workers[other].is_able(set);
            let mut held = self.held_by(id).range(..sharing.slices);
            workers.iter().any(|other| other.is_staying() && !other.is_unable(set))
                && held.any(|&slice| !self.holders[slice as usize].iter().any(is_heir))
        })
    }

    /// The workers that can fetch the keys of only the first slices, each with the count of those.
    pub(super) fn reaches(&self, workers: &Workers) -> BTreeMap<WorkerId, u32> {
        let reach = |id: WorkerId| {
            let usable = self.sets.iter().filter(|&(&set, _)| !workers[id].is_unable(set));
            Some((id, usable.map(|(_, set)| set.slices).max()?))
        };
        let lacking = workers.ids().filter(|&id| workers[id].lacking_sets().next().is_some());
        lacking.filter_map(reach).filter(|&(_, slices)| slices < self.slices()).collect()
    }

    pub(super) fn find_partly_served_sets(&mut self, workers: &Workers, now: Duration) -> Vec<PartlyServed> {
        let staying = Vec::from_iter(workers.ids().filter(|&id| self.is_staying(id, workers)));
        let (mut found, mut lacking) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &worker in &staying {
            workers[worker].lacking_sets().for_each(|set| lacking.entry(set).or_default().push(worker));
        }
        for (&id, set) in &mut self.sets {
            let before = std::mem::take(&mut set.opening_since);
            let mut unable = lacking.remove(&id).unwrap_or_default();
            if unable.len() == staying.len() {
                continue;
            }
            let opening = unable.iter().filter(|&&it| !workers[it].is_unable(id));
            set.opening_since.extend(opening.map(|it| (*it, before.get(it).copied().unwrap_or(now))));
            unable.retain(|it| set.opening_since.get(it).is_none_or(|&since| now >= since + OPENING_LAG_MAX));
            if !unable.is_empty() {
                found.push(PartlyServed { slices: set.slices, unable });
            }
        }
        found
    }
}
