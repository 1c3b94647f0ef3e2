//! Keeping an input that kills or hangs whoever builds its witness from taking every worker in turn.
//!
//! Until some worker has delivered a piece of a slice, only two are given it. If neither is left, the coordinator checks
//! the slice itself. That either fails the batch or clears the slice, so deaths alone never fail anything.

use std::time::Duration;

use tutti_work::SliceId;

use super::Proof;
use crate::cluster::Cluster;

const TRIES_BEFORE_CHECK: usize = 2;
/// The check may be slow or unable to run, so after this long one more worker is risked. Each later wait is twice as long.
const HOLD: Duration = Duration::from_secs(10);
const HOLD_DOUBLINGS_MAX: usize = 5;

/// The attempts at one slice's witness.
#[derive(Debug, Default)]
pub(super) struct Tries {
    /// Workers that had the slice and are gone.
    pub lost: usize,
    /// Tries that were allowed because the check took too long.
    extra: usize,
    held_since: Option<Duration>,
}

impl Proof {
    /// Whether no further worker may be given the slice for now.
    pub(super) fn is_held_back(&self, slice: SliceId) -> bool {
        let slot = &self.slots[slice as usize];
        let is_spent = slot.tries.lost + slot.runners.len() >= TRIES_BEFORE_CHECK + slot.tries.extra;
        slot.have.is_empty() && is_spent && !self.has_passed(Some(slice))
    }

    /// Nobody can take the slice. If that is because it is held back, the coordinator tries it.
    pub(super) fn suspect_poison(&mut self, slice: SliceId, cluster: &mut Cluster) {
        if !self.is_held_back(slice) {
            return;
        }
        self.order_check(Some(slice), cluster);
        let tries = &mut self.slots[slice as usize].tries;
        let held = cluster.now - *tries.held_since.get_or_insert(cluster.now);
        if held > HOLD * (1 << tries.extra.min(HOLD_DOUBLINGS_MAX)) {
            tries.extra += 1;
            tries.held_since = None;
        }
    }
}
