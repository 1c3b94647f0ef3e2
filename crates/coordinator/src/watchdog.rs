//! Noticing that a leader's scheduler has stopped, as when a thread is stuck while it holds the lock.
//!
//! The heartbeat would go on, so no standby would take over. Nothing in the process can free the lock, and the runtime's
//! threads may all be waiting for it. So the watchdog has a thread of its own, and its cure is to restart the process.

use std::time::Duration;

use parking_lot::Mutex;

pub(crate) const POLL_PERIOD: Duration = Duration::from_secs(1);
/// After this many polls with no sign of life, the coordinator says that it is not ready. It counts polls and not time,
/// so a paused machine adds nothing.
const POLLS_UNTIL_UNREADY: u32 = 5;
/// After this many it restarts. The machine may only be slow, so this doubles with each restart that has brought no outcome.
const POLLS_UNTIL_RESTART: u32 = 20;

/// The polls since the scheduler last ran, or `None` while this coordinator does not lead.
#[derive(Default)]
pub(crate) struct Watchdog(Mutex<Option<u32>>);

/// Keeps the watchdog armed, until it is dropped.
pub(crate) struct Armed<'a>(&'a Watchdog);

impl Watchdog {
    pub fn arm(&self) -> Armed<'_> {
        *self.0.lock() = Some(0);
        Armed(self)
    }

    pub fn is_stalled(&self) -> bool {
        self.0.lock().is_some_and(|polls| polls >= POLLS_UNTIL_UNREADY)
    }

    /// Call it every [`POLL_PERIOD`]. It says whether the process must restart.
    pub fn on_poll(&self, restarts: u32) -> bool {
        let mut polls = self.0.lock();
        *polls = polls.map(|polls| polls + 1);
        polls.is_some_and(|polls| polls >= POLLS_UNTIL_RESTART << restarts)
    }
}

impl Armed<'_> {
    /// The scheduler has run.
    pub fn feed(&self) {
        *self.0.0.lock() = Some(0);
    }
}

impl Drop for Armed<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_leader_whose_scheduler_stands_still_is_restarted() {
        let watchdog = Watchdog::default();
        let polls_until_restart = |restarts| (1..1000).find(|_| watchdog.on_poll(restarts));
        assert_eq!(polls_until_restart(0), None);
        let armed = watchdog.arm();
        assert_eq!((polls_until_restart(0), watchdog.is_stalled()), (Some(20), true));
        armed.feed();
        assert!(!watchdog.is_stalled());
        assert_eq!(polls_until_restart(2), Some(80));
        drop(armed);
        assert_eq!((polls_until_restart(0), watchdog.is_stalled()), (None, false));
    }
}
