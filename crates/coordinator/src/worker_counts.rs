//! Noticing a leader that holds the ledger but is cut off from the workers.
//!
//! Such a leader's heartbeat in the ledger goes on, so no standby would take over. But workers dial every coordinator,
//! and tell each one when they have no leader. Paused or dead workers say nothing, so a mere shortage of workers
//! deposes nobody.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tutti_ledger::LeaderRecord;

/// How long a leader must have been short of workers before it is replaced. Workers find a new leader in less.
const SHORTAGE_TIME_MIN: Duration = Duration::from_secs(2);

/// The workers that are linked to this coordinator.
#[derive(Default)]
pub(crate) struct WorkerCounts {
    linked: Arc<AtomicU32>,
    /// Those of them that follow a leader.
    led: AtomicU32,
}

/// Counts one linked worker, until it is dropped.
pub(crate) struct Counted<'a> {
    worker_counts: &'a WorkerCounts,
    is_led: bool,
}

impl WorkerCounts {
    pub fn count(&self) -> Counted<'_> {
        self.linked.fetch_add(1, Relaxed);
        Counted { worker_counts: self, is_led: false }
    }

    /// The count of linked workers, as it changes.
    pub fn linked(&self) -> Arc<AtomicU32> {
        self.linked.clone()
    }

    /// Returns a function that a standby calls on each poll, and that says whether to replace the leader. It does once
    /// the leader has had too few workers for some time, while this coordinator has enough. There are three thresholds:
    /// the workers `needed`, three quarters of those `expected`, and half of those linked to this coordinator. A
    /// threshold counts only if this coordinator reaches it.
    ///
    /// The function is also given the leader's own count of linked workers, since some of those may not reach this
    /// coordinator. So leadership moves only to a coordinator with more workers, and cannot go round for ever.
    pub fn leader_cut_off_detector(&self, needed: u32, expected: u32) -> impl FnMut(&LeaderRecord, u32) -> bool {
        let most = (expected * 3).div_ceil(4);
        let mut suspect: Option<(u64, Instant)> = None;
        move |leader, linked_to_leader| {
            let led = self.led.load(Relaxed).max(linked_to_leader);
            let linked = self.linked.load(Relaxed);
            let thresholds = [needed, most, linked.div_ceil(2)];
            let is_short =
                needed <= linked && thresholds.iter().any(|&threshold| led < threshold && threshold <= linked);
            suspect.take_if(|(epoch, _)| !is_short || *epoch != leader.epoch);
            is_short && suspect.get_or_insert((leader.epoch, Instant::now())).1.elapsed() >= SHORTAGE_TIME_MIN
        }
    }
}

impl Counted<'_> {
    pub fn set_led(&mut self, is_led: bool) {
        match (std::mem::replace(&mut self.is_led, is_led), is_led) {
            (false, true) => _ = self.worker_counts.led.fetch_add(1, Relaxed),
            (true, false) => _ = self.worker_counts.led.fetch_sub(1, Relaxed),
            _ => {}
        }
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.set_led(false);
        self.worker_counts.linked.fetch_sub(1, Relaxed);
    }
}
