//! Which open sets of keys are *resident*: have their circuit, prover and executors in memory.
//!
//! Any other set is built again for its next batch. So a set needs only to fit alone, and a worker's memory does not follow the
//! count of sets. Those that were used last stay, within a part of the memory: journal/many-queues.md.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use tracing::debug;

use crate::Worker;

/// Beside the set that is being proven, the others may keep one part in this many of a worker's memory.
const OTHERS_PARTS: usize = 4;

/// What a resident set's memory is worth. The least goes first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Worth {
    pub is_warm: bool,
    pub used_at: Option<Instant>,
}

/// Whether a set has had to leave memory, since the sets in service last changed.
///
/// Each set then leaves the others their whole part, however much they keep. Otherwise every set that came or went would change
/// each set's room for runs, and the leader would be told of them all.
#[derive(Default)]
pub(crate) struct Crowding(AtomicBool);

impl Crowding {
    pub fn is_crowded(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn set(&self, is_crowded: bool) {
        self.0.store(is_crowded, Relaxed);
    }
}

/// The most that the other sets may keep, beside one that needs this `--memory` for a single run.
pub(crate) fn others_bytes_max(worker: &Worker, least_mib: usize) -> usize {
    (worker.memory_mib / OTHERS_PARTS).min(worker.memory_mib.saturating_sub(least_mib)).saturating_mul(1 << 20)
}

/// Has other sets leave memory until there is room, or none is left that is not building a witness.
pub(crate) fn make_room(worker: &Worker, has_room: impl Fn() -> bool) {
    while !has_room() {
        let sets = Vec::from_iter(worker.open_sets.lock().values().cloned());
        let worths = sets.iter().filter_map(|set| Some((set.prover.worth_if_idle()?, set)));
        let Some((_, set)) = worths.min_by_key(|&(worth, _)| worth) else { return };
        worker.crowding.set(true);
        set.prover.leave_memory();
        tutti_kernels::release_free_heap();
        debug!(keys = set.named.name, "left memory");
    }
}
