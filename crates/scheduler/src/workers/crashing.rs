//! Noticing a worker whose executors keep dying on valid batches. Each such death costs a batch a check, and may hold it back.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::KeySetId;

use super::{Worker, WorkerId, Workers};

/// A sound worker may run out of time on a slice that is slower than any before. The next batch's limit allows for that.
const BATCHES_MIN: u32 = 3;
/// A worker is passed over for as long as its streak has lasted, up to this. So one that is mended comes back by itself.
const PASSED_OVER_MAX: Duration = Duration::from_secs(900);

/// The proven batches of one set of keys that a worker has crashed on, since it last built a witness of one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CrashStreak {
    batches: u32,
    began_at: Duration,
    passed_over_until: Duration,
}

impl Workers {
    /// A batch with these keys has been proven.
    pub fn count_crashes(
        &mut self,
        set: KeySetId,
        builders: BTreeSet<WorkerId>,
        crashers: BTreeSet<WorkerId>,
        now: Duration,
    ) {
        builders.into_iter().for_each(|id| _ = self[id].crash_streaks.remove(&set));
        for id in crashers {
            let new = CrashStreak { batches: 0, began_at: now, passed_over_until: now };
            let streak = self[id].crash_streaks.entry(set).or_insert(new);
            streak.batches = streak.batches.saturating_add(1);
            streak.passed_over_until = now + (now - streak.began_at).min(PASSED_OVER_MAX);
        }
    }
}

impl Worker {
    pub fn keeps_crashing(&self, set: KeySetId) -> bool {
        self.crash_streaks.get(&set).is_some_and(|streak| streak.batches >= BATCHES_MIN)
    }

    /// Whether it gets only those slices of a batch that no other worker can take.
    pub fn is_passed_over(&self, set: KeySetId, now: Duration) -> bool {
        self.keeps_crashing(set) && now < self.crash_streaks[&set].passed_over_until
    }
}
