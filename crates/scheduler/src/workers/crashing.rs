//! Noticing a worker whose executors keep dying on valid batches. Each such death costs a batch a check, and may hold it back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tutti_protocol::{KeySetId, Tag};

use super::signs::{Control, CrashStreak};
use super::{Worker, WorkerId, Workers};

/// A sound worker may run out of time on a slice that is slower than any before. The next batch's limit allows for that.
const BATCHES_MIN: u32 = 3;
/// A worker is passed over for as long as its streak has lasted, up to this. So one that is mended comes back by itself.
const PASSED_OVER_MAX: Duration = Duration::from_secs(900);

impl Workers {
    /// A batch with these keys has been proven.
    pub fn count_crashes(
        &mut self,
        set: KeySetId,
        builders: BTreeSet<WorkerId>,
        crashers: BTreeMap<WorkerId, Control>,
        now: Duration,
    ) {
        builders.into_iter().for_each(|id| _ = self[id].crash_streaks.remove(&set));
        for (id, control) in crashers {
            let (earlier, began_at) = self[id].crash_streaks.get(&set).map_or((0, now), |it| (it.batches, it.began_at));
            let (batches, passed_over_until) = (earlier.saturating_add(1), now + (now - began_at).min(PASSED_OVER_MAX));
            self[id].crash_streaks.insert(set, CrashStreak { batches, began_at, passed_over_until, control });
        }
    }
}

impl Worker {
    pub fn keeps_crashing(&self, set: KeySetId) -> bool {
        self.crash_streaks.get(&set).is_some_and(|streak| streak.batches >= BATCHES_MIN)
    }

    /// It has ended a task with this tag. If that was a control's, its streak is over.
    pub fn pass_control(&mut self, tag: Tag) {
        self.crash_streaks.retain(|_, streak| Tag::first(streak.control.run) != tag);
    }

    /// Whether it gets only those slices of a batch that no other worker can take.
    pub fn is_passed_over(&self, set: KeySetId, now: Duration) -> bool {
        self.keeps_crashing(set) && now < self.crash_streaks[&set].passed_over_until
    }
}
