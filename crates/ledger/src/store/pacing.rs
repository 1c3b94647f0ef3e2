//! How far apart the copies of a call are sent. A copy finds a way round a silent member, but each goes through etcd's
//! log, and so makes a ledger that is merely slow slower still.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

/// A ledger is slow only if this many answers in a row were.
const LATENCIES_KEPT: usize = 8;
/// A call that is sent to a paused member must still be answered by another within its deadline of 5 s.
const GAP_MAX: Duration = Duration::from_secs(2);

pub struct Pacing {
    /// The gap while the ledger is quick.
    pub gap_min: Duration,
    members: usize,
    /// How long the last few answers took, each from when its own copy was sent.
    latencies: Mutex<VecDeque<Duration>>,
}

impl Pacing {
    pub fn new(gap_min: Duration, members: usize) -> Self {
        Self { gap_min, members, latencies: Mutex::new([Duration::ZERO; LATENCIES_KEPT].into()) }
    }

    pub fn note_answer(&self, latency: Duration) {
        let mut latencies = self.latencies.lock().expect("no holder of the lock panics");
        latencies.pop_front();
        latencies.push_back(latency);
    }

    /// How long to wait before the next copy. It doubles with each, once there are as many unanswered as members.
    pub fn gap(&self, unanswered: usize) -> Duration {
        let quickest = self.latencies.lock().expect("no holder of the lock panics").iter().copied().min();
        let usual = self.gap_min.max(quickest.unwrap_or_default() * 2);
        let doublings = (unanswered + 1).saturating_sub(self.members);
        usual.saturating_mul(2_u32.saturating_pow(doublings as u32)).min(GAP_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_reach_every_member_soon_and_then_back_off() {
        let pacing = Pacing::new(Duration::from_millis(100), 3);
        let gaps_ms = || [1, 2, 3, 4, 5, 6, 7].map(|unanswered| pacing.gap(unanswered).as_millis());
        let quick = [100, 100, 200, 400, 800, 1600, 2000];
        for _ in 0..8 {
            assert_eq!(gaps_ms(), quick);
            pacing.note_answer(Duration::from_millis(700));
        }
        assert_eq!(gaps_ms(), [1400, 1400, 2000, 2000, 2000, 2000, 2000]);
        pacing.note_answer(Duration::from_millis(5));
        assert_eq!(gaps_ms(), quick);
    }
}
