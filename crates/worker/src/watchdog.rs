//! Ends a worker whose computation hangs, so that its supervisor starts a sound one.
//!
//! The leader gives a hung worker's tasks to others long before this. But a thread cannot be stopped from outside, so
//! without this a circuit that loops on one input would cost the cluster some workers until an operator came.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

const POLL_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Watchdog {
    /// For each running task, by its number: how many polls have found it running.
    polls: Mutex<BTreeMap<u64, u32>>,
}

/// A computation is watched until this is dropped.
pub(crate) struct Watched<'a> {
    watchdog: &'a Watchdog,
    number: u64,
}

impl Watchdog {
    pub fn watch(&self) -> Watched<'_> {
        let mut polls = self.lock();
        let number = polls.last_key_value().map_or(0, |(last, _)| last + 1);
        polls.insert(number, 0);
        Watched { watchdog: self, number }
    }

    /// Returns once a task has run for `seconds_max`. It counts polls and does not read a clock, so a pause of the
    /// whole process counts as one second.
    pub async fn until_hung(&self, seconds_max: u32) {
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            for polls in self.lock().values_mut() {
                *polls += 1;
                if *polls > seconds_max {
                    return;
                }
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, u32>> {
        self.polls.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        self.watchdog.lock().remove(&self.number);
    }
}
