//! When a leader that must refuse a queue's batches, because it cannot open their keys, gives its seat to a standby.
//!
//! A change of leader costs every queue, so the leader gives way only if a standby has those keys open. That standby may
//! lack another queue's keys, so a coordinator gives way ever more rarely.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tutti_protocol::KeySetId;

/// How long a coordinator that has given way waits before it stands again.
pub(crate) const STAND_BY_TIME: Duration = Duration::from_secs(5);
/// The time between two of one coordinator's handovers doubles from the first of these to the second.
const GAP_MIN: Duration = Duration::from_secs(15);
const GAP_MAX: Duration = Duration::from_secs(3600);

/// The sets of keys for lack of which a leader has just refused uploads.
#[derive(Default)]
pub(crate) struct LackingKeys {
    sets: Mutex<BTreeSet<KeySetId>>,
    noted: Notify,
}

impl LackingKeys {
    pub fn note(&self, set: KeySetId) {
        self.sets.lock().insert(set);
        self.noted.notify_one();
    }

    /// Waits for a refusal, and returns the sets that were noted since the last call.
    pub async fn take(&self) -> BTreeSet<KeySetId> {
        self.noted.notified().await;
        std::mem::take(&mut self.sets.lock())
    }
}

#[derive(Default)]
pub(crate) struct Handovers {
    /// When the last one was, and the gap that must follow it.
    last: Option<(Instant, Duration)>,
}

impl Handovers {
    /// Counts a handover, unless it is too soon for one.
    pub fn try_now(&mut self, now: Instant) -> bool {
        let gap = match self.last {
            None => GAP_MIN,
            Some((at, gap)) if now >= at + gap => GAP_MAX.min(2 * gap),
            Some(_) => return false,
        };
        self.last = Some((now, gap));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coordinators_that_each_lack_some_keys_cost_ever_fewer_changes_of_leader() {
        let (mut handovers, start) = (Handovers::default(), Instant::now());
        let seconds = (0..12_000).filter(|&second| handovers.try_now(start + Duration::from_secs(second)));
        assert_eq!(Vec::from_iter(seconds), [0, 15, 45, 105, 225, 465, 945, 1905, 3825, 7425, 11_025]);
    }
}
