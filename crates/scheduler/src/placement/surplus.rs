//! A worker that took more than its share of the keys while others were missing gives the surplus up once they hold it.

use std::collections::BTreeSet;

use tutti_protocol::{KeyId, Order, SliceId};

use super::Placement;
use super::zones::{Need, Zones};
use crate::Config;
use crate::event::Outbox;
use crate::workers::{WorkerId, Workers};

/// A worker keeps up to this many times its share of the keys, so that small changes in the fleet delete nothing.
const SURPLUS_FACTOR: f32 = 1.25;
/// The most keys that a worker is told to drop at once. Each costs it a report.
const DROPS_MAX: usize = 8;

impl Placement {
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
        let copies_wanted = self.copies(config);
        let zones = Zones::new(workers, |id| self.is_staying(id, workers), copies_wanted);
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
                let need = zones.need(zones.of(id), &others);
                let is_spare = others.len() >= copies_wanted && keeps_hosts && need != Need::Lacking;
                is_spare.then_some((need, others.len(), slice))
            };
            let is_idle = |&slice: &SliceId| !self.is_home(id, slice) && !is_in_use(id, slice);
            if let Some((.., slice)) =
                self.held_by(id).iter().copied().filter(is_idle).filter_map(copies_elsewhere).max()
            {
                self.remove_key(id, slice);
                out.send(&workers[id], Order::DropKey(KeyId { srs: self.srs, slice }));
            }
        }
    }
}
