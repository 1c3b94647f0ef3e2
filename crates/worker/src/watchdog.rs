//! Ends a worker whose computation hangs, so that its supervisor starts a sound one.
//!
//! The leader gives a hung worker's tasks to others long before this. But a thread cannot be stopped from outside, so
//! without this a circuit that loops on one input would cost the cluster some workers until an operator came.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

const LOOK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Watchdog {
    /// For each computation under way, by its number: how many looks have found it so.
    looks: Mutex<BTreeMap<u64, u32>>,
}

/// A computation is watched until this is dropped.
pub(crate) struct Watched<'a> {
    watchdog: &'a Watchdog,
    number: u64,
}

impl Watchdog {
    pub fn watch(&self) -> Watched<'_> {
        let mut looks = self.lock();
        let number = looks.last_key_value().map_or(0, |(last, _)| last + 1);
        looks.insert(number, 0);
        Watched { watchdog: self, number }
    }

    /// Returns once one computation has lasted `seconds_max`. It counts its own looks, so a pause counts as one.
    pub async fn until_hung(&self, seconds_max: u32) {
        loop {
            tokio::time::sleep(LOOK_PERIOD).await;
            for looks in self.lock().values_mut() {
                *looks += 1;
                if *looks > seconds_max {
                    return;
                }
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, u32>> {
        self.looks.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        self.watchdog.lock().remove(&self.number);
    }
}
