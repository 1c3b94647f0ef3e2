//! The fleet's zones, and how many copies of a key belong in each.
//!
//! A key's copies are divided among the zones by their cores, and each *large* zone holds every key. So the zones that
//! remain can share out the slices of one that is lost. The workers that name no zone count as one more zone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Placement;
use crate::Config;
use crate::workers::{WorkerId, Workers};

/// A zone is large if its share is at least this many copies of each key. So to hold every key, a worker needs at most
/// twice the usual disk. A smaller zone could not carry the fleet's work anyway.
const LARGE_SHARE_MIN: f32 = 0.5;
/// A zone's share is rounded up only beyond this fraction, so that zones of 43 and 42 workers count as equal.
const SHARE_SLACK: f32 = 0.25;

/// A zone's place in [`Zones`].
pub(super) type Zone = usize;

/// How much a zone needs one more copy of a key, from the most to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// The zone must hold every key, and lacks this one.
    Lacking,
    BelowShare,
    None,
}

pub(super) struct Zones {
    /// By worker.
    zones: Vec<Zone>,
    /// By zone: its share of each key's copies.
    shares: Vec<f32>,
    /// Whether there are several large zones, and enough copies for each to have one.
    is_spread: bool,
}

impl Zones {
    /// Divides `copies` among the zones of the workers that `count`.
    pub fn new(workers: &Workers, counts: impl Fn(WorkerId) -> bool, copies: usize) -> Zones {
        let mut by_name = BTreeMap::new();
        let zones = Vec::from_iter(workers.iter().map(|worker| {
            let next = by_name.len();
            *by_name.entry(&worker.zone).or_insert(next)
        }));
        let mut cores = vec![0; by_name.len()];
        workers.ids().filter(|&id| counts(id)).for_each(|id| cores[zones[id.index()]] += workers[id].cores);
        let all_cores = cores.iter().sum::<u32>().max(1);
        let shares = Vec::from_iter(cores.iter().map(|&cores| copies as f32 * cores as f32 / all_cores as f32));
        let large = shares.iter().filter(|&&share| share >= LARGE_SHARE_MIN).count();
        Zones { zones, shares, is_spread: (2..=copies).contains(&large) }
    }

    pub fn all(&self) -> std::ops::Range<Zone> {
        0..self.shares.len()
    }

    pub fn of(&self, worker: WorkerId) -> Zone {
        self.zones[worker.index()]
    }

    pub fn must_hold_every_key(&self, zone: Zone) -> bool {
        self.is_spread && self.shares[zone] >= LARGE_SHARE_MIN
    }

    pub fn copies_in(&self, zone: Zone, holders: &[WorkerId]) -> usize {
        holders.iter().filter(|&&holder| self.of(holder) == zone).count()
    }

    /// A zone's need for a key that has these holders.
    pub fn need(&self, zone: Zone, holders: &[WorkerId]) -> Need {
        match self.copies_in(zone, holders) {
            0 if self.must_hold_every_key(zone) => Need::Lacking,
            0 => Need::BelowShare,
            copies if (copies as f32) < self.shares[zone] - SHARE_SLACK => Need::BelowShare,
            _ => Need::None,
        }
    }
}

/// The keys that would have no holder if one zone were lost.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Confined {
    pub keys: usize,
    /// Since when there have been any.
    pub since: Duration,
}

impl Placement {
    /// Counts the keys whose holders are all in one zone, if the fleet is meant to be in several.
    pub(super) fn count_confined_keys(&mut self, workers: &Workers, config: &Config, now: Duration) {
        let is_short = workers.alive() < config.workers_expected;
        let fleet = workers.iter().filter(|worker| !worker.is_forgotten);
        let fleet = fleet.filter(|worker| !worker.zone.is_empty() && (is_short || worker.is_staying()));
        let has_several_zones = BTreeSet::from_iter(fleet.map(|worker| &worker.zone)).len() > 1;
        let is_confined = |holders: &&Vec<WorkerId>| {
            let mut zones = holders.iter().filter(|&&id| self.is_staying(id, workers)).map(|&id| &workers[id].zone);
            zones.next().is_some_and(|first| zones.all(|other| other == first))
        };
        let keys = if has_several_zones { self.holders.iter().filter(is_confined).count() } else { 0 };
        self.confined = (keys > 0).then(|| Confined { keys, since: self.confined.map_or(now, |it| it.since) });
    }
}
