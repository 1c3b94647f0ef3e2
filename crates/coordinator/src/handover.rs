//! When a leader that must refuse a queue's batches, because it cannot open their keys, gives its seat to a standby.
//!
//! It cannot tell whether the standby has those keys, and a change of leader costs every queue. So it gives way ever
//! more rarely.

use std::time::{Duration, Instant};

/// How long a coordinator that has given way waits before it stands again.
pub(crate) const STAND_BY_TIME: Duration = Duration::from_secs(5);
/// The time between two of one coordinator's handovers doubles from the first of these to the second.
const GAP_MIN: Duration = Duration::from_secs(15);
const GAP_MAX: Duration = Duration::from_secs(3600);
/// How long a leader refuses a queue whose folder is missing or damaged, before it interrupts other queues' work.
const BUSY_WAIT: Duration = Duration::from_secs(60);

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

    /// As [`Self::try_now`], though other queues are busy. A key store that is not mounted looks like a missing folder, so
    /// the standbys are tried in the end.
    pub fn try_though_busy(&mut self, first_refusal: Instant, now: Instant) -> bool {
        now >= first_refusal + BUSY_WAIT && self.try_now(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_no_coordinator_can_open_cost_ever_fewer_changes_of_leader() {
        let (mut handovers, start) = (Handovers::default(), Instant::now());
        let seconds = (0..12_000).filter(|&second| handovers.try_now(start + Duration::from_secs(second)));
        assert_eq!(Vec::from_iter(seconds), [0, 15, 45, 105, 225, 465, 945, 1905, 3825, 7425, 11_025]);
    }

    #[test]
    fn busy_queues_are_interrupted_a_minute_into_each_term_and_then_ever_more_rarely() {
        let (mut handovers, start) = (Handovers::default(), Instant::now());
        let mut first_refusal = start;
        let seconds = (0..2500).filter(|&second| {
            let now = start + Duration::from_secs(second);
            let gives_way = handovers.try_though_busy(first_refusal, now);
            if gives_way {
                first_refusal = now;
            }
            gives_way
        });
        assert_eq!(Vec::from_iter(seconds), [60, 120, 180, 240, 360, 600, 1080, 2040]);
    }
}
