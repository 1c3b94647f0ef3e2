//! How quickly a coordinator's own disk takes its high-water mark. Every change waits for that write, so a leader with a slow
//! disk counts it into its [delay](crate::delay), and gives way to a standby whose disk is quick.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Beat, Ledger};

/// A disk is slow if this many writes in a row have each taken [`SLOW_MIN`], or one has lasted for [`HUNG_MIN`].
const WRITES: usize = 3;
const SLOW_MIN: Duration = Duration::from_millis(300);
const HUNG_MIN: Duration = Duration::from_secs(5);
/// It is quick if none of them has taken this long. The gap keeps coordinators that share a busy disk from taking turns.
const QUICK_MAX: Duration = Duration::from_millis(75);
/// The status names a disk only after this many writes in a row that no answer could wait for.
const LATE_WRITES: usize = 8;
/// Once there has been nothing to write for this long, the last writes no longer count.
const MEMORY_TIME: Duration = Duration::from_secs(60);
/// How long an answer waits for the mark to reach the disk. A slower write goes on behind it.
pub(crate) const SAVE_WAIT_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(crate) struct DiskPace {
    /// How long the last writes took, from the latest.
    times: VecDeque<Duration>,
    written_at: Option<Instant>,
    /// When the write that is under way began, or was asked for.
    pub writing_since: Option<Instant>,
}

impl DiskPace {
    pub fn end_write(&mut self) {
        self.times.push_front(self.writing_for());
        self.times.truncate(LATE_WRITES);
        (self.written_at, self.writing_since) = (Some(Instant::now()), None);
    }

    pub fn writing_for(&self) -> Duration {
        self.writing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn is_always_late(&self) -> bool {
        self.holds_for_last(LATE_WRITES, |time| time > SAVE_WAIT_MAX)
    }

    fn is_slow(&self) -> bool {
        self.writing_for() >= HUNG_MIN || self.holds_for_last(WRITES, |time| time >= SLOW_MIN)
    }

    fn is_quick(&self) -> bool {
        self.recent().take(WRITES).chain([self.writing_for()]).all(|time| time < QUICK_MAX)
    }

    fn holds_for_last(&self, count: usize, holds: impl Fn(Duration) -> bool) -> bool {
        self.recent().take_while(|&time| holds(time)).count() >= count
    }

    fn recent(&self) -> impl Iterator<Item = Duration> {
        self.times.iter().copied().filter(|_| self.written_at.is_some_and(|at| at.elapsed() < MEMORY_TIME))
    }
}

impl Ledger {
    /// The delay that this process tells of as the leader.
    pub(crate) fn delay_as_leader(&self) -> Option<Duration> {
        self.delay().map(|delay| delay + SAVE_WAIT_MAX * self.high_water.pace().is_slow().into())
    }

    /// This standby's delay, to compare with that in the leader's `beat`, which may count a slow disk.
    pub fn delay_beside(&self, beat: Beat) -> Option<Duration> {
        let counts_disk = beat.delay >= Some(SAVE_WAIT_MAX) && !self.high_water.pace().is_quick();
        self.delay().map(|delay| delay + SAVE_WAIT_MAX * counts_disk.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_disk_is_slow_or_quick_only_by_several_writes_or_one_that_hangs() {
        let mut pace = DiskPace::default();
        let mut after = async |times_ms: &[u64]| {
            for &ms in times_ms {
                pace.writing_since = Some(Instant::now());
                tokio::time::sleep(Duration::from_millis(ms)).await;
                assert!(ms < 5000 || pace.is_slow());
                pace.end_write();
            }
            (pace.is_quick(), pace.is_slow(), pace.is_always_late())
        };
        assert_eq!(after(&[5]).await, (true, false, false));
        assert_eq!(after(&[5000, 800]).await, (false, false, false));
        assert_eq!(after(&[800]).await, (false, true, false));
        assert_eq!(after(&[800; 5]).await, (false, true, true));
        assert_eq!(after(&[5, 5]).await, (false, false, false));
        assert_eq!(after(&[5]).await, (true, false, false));
    }
}
