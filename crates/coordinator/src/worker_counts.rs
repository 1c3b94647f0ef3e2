//! Noticing a leader that holds the ledger but is cut off from the workers.
//!
//! Its beat in the ledger goes on, so no standby would take over. But workers dial every coordinator, and say when
//! they have no leader. Paused or dead workers say nothing, so a mere shortage of workers unseats nobody.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tutti_ledger::Leader;

/// Longer than workers take to find a new leader.
const PATIENCE: Duration = Duration::from_secs(2);

/// The workers that are linked to this coordinator.
#[derive(Default)]
pub(crate) struct Reach {
    linked: Arc<AtomicU32>,
    /// Those of them that follow a leader.
    led: AtomicU32,
}

/// One worker's place in the count.
pub(crate) struct Counted<'a> {
    reach: &'a Reach,
    is_led: bool,
}

impl Reach {
    pub fn count(&self) -> Counted<'_> {
        self.linked.fetch_add(1, Relaxed);
        Counted { reach: self, is_led: false }
    }

    /// The count of linked workers, as it changes.
    pub fn linked(&self) -> Arc<AtomicU32> {
        self.linked.clone()
    }

    /// A test to repeat on the leader: has it had too few workers for some time, while this coordinator has enough?
    /// Too few is fewer than are `needed`, than three quarters of those `expected`, or than half of those that reach
    /// this coordinator. A bar counts only if this coordinator would clear it.
    ///
    /// The test is also given the leader's own count of linked workers, since some of those may be out of this
    /// coordinator's sight. So the seat moves only to a coordinator with more workers, and cannot go round for ever.
    pub fn cut_off_test(&self, needed: u32, expected: u32) -> impl FnMut(&Leader, u32) -> bool {
        let most = (expected * 3).div_ceil(4);
        let mut suspect: Option<(u64, Instant)> = None;
        move |leader, linked_to_leader| {
            let led = self.led.load(Relaxed).max(linked_to_leader);
            let linked = self.linked.load(Relaxed);
            let bars = [needed, most, linked.div_ceil(2)];
            let is_short = needed <= linked && bars.iter().any(|&bar| led < bar && bar <= linked);
            suspect.take_if(|(epoch, _)| !is_short || *epoch != leader.epoch);
            is_short && suspect.get_or_insert((leader.epoch, Instant::now())).1.elapsed() >= PATIENCE
        }
    }
}

impl Counted<'_> {
    pub fn set_led(&mut self, is_led: bool) {
        match (std::mem::replace(&mut self.is_led, is_led), is_led) {
            (false, true) => _ = self.reach.led.fetch_add(1, Relaxed),
            (true, false) => _ = self.reach.led.fetch_sub(1, Relaxed),
            _ => {}
        }
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.set_led(false);
        self.reach.linked.fetch_sub(1, Relaxed);
    }
}
