//! A worker's home slices, and the shifted copies of their keys, which it makes while it has no task.

use std::collections::BTreeMap;
use std::time::Duration;

use tutti_protocol::{KeyId, SliceId, SrsId};

use super::World;

pub(super) struct Homes {
    /// By home slice: the share of its copies that is still to be made.
    left: BTreeMap<KeyId, f64>,
    /// The time until then has been spent, on tasks or on copies.
    pub busy_until: Duration,
}

impl Homes {
    pub fn since(now: Duration) -> Homes {
        Homes { left: BTreeMap::new(), busy_until: now }
    }

    pub fn has(&self, key: KeyId) -> bool {
        self.left.contains_key(&key)
    }

    pub fn has_copies(&self, key: KeyId) -> bool {
        self.left.get(&key) == Some(&0.0)
    }

    /// Takes the leader's list. A slice that leaves loses its copies, and a new one has none, unless it `is_warm`.
    pub fn follow(&mut self, srs: SrsId, slices: &[SliceId], is_warm: bool) {
        self.left.retain(|key, _| key.srs != srs || slices.contains(&key.slice));
        for &slice in slices {
            self.left.entry(KeyId { srs, slice }).or_insert(if is_warm { 0.0 } else { 1.0 });
        }
    }
}

impl World<'_> {
    /// Spends the time for which a worker has been idle on its homes' copies.
    pub(super) fn make_copies(&mut self, index: u32) {
        let (scenario, now, threads) = (self.scenario, self.now, self.workers[index as usize].threads);
        let process = self.process(index);
        if !process.tasks.is_empty() || scenario.machines.copies_msms == 0.0 {
            return;
        }
        let idle = now - std::mem::replace(&mut process.homes.busy_until, now);
        let mut msms = (idle * threads).div_duration_f64(scenario.machines.msm);
        for (key, left) in process.homes.left.iter_mut().filter(|(_, left)| **left > 0.0) {
            let set = scenario.keys.iter().find(|set| set.srs_id() == key.srs);
            let whole = scenario.machines.copies_msms * set.map_or(1.0, |set| set.slice_size);
            let made = (msms / whole).min(*left);
            *left -= made;
            msms = (msms - made * whole).max(0.0);
        }
    }
}
