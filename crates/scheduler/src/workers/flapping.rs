//! Noticing a worker that *flaps*: it takes work, and abandons it before any task of it is late.
//!
//! A worker abandons a run when its link ends, when it sends an inventory, or when it says that the key is lost. Each of
//! these also stops its task's timer, so a worker that does so often enough is never overdue and never hung, and may be
//! given the same work for ever. So they are counted, as routers count a route's flaps (RFC 2439).

use tutti_protocol::RunId;

use super::{WorkerId, Workers};

/// How often a worker may abandon one run before some batch ends. A sound worker stays within this even if its link breaks several times.
const ABANDONMENTS_MAX: u32 = 8;

impl Workers {
    /// Records that a worker has abandoned runs whose replies were wanted of it. Returns whether it is flapping.
    pub fn count_abandoned(&mut self, id: WorkerId, runs: impl Iterator<Item = RunId>) -> bool {
        let mut is_flapping = false;
        for run in runs {
            let count = self[id].abandoned.entry(run).or_default();
            *count += 1;
            is_flapping |= *count > ABANDONMENTS_MAX;
        }
        is_flapping
    }
}
