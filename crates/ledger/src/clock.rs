//! The last leader's clock, by which the waiting batches were stamped. A new leader that can tell that its own clock
//! disagrees goes on with that one.
//!
//! The reading is only a hint. It is kept among the roster's records, so that every release leaves it out of the revision,
//! the backups and the archive.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::schema::{self, decode};
use crate::store::Key;

/// Clocks that differ by less are taken to agree.
const SKEW_MIN: Duration = Duration::from_millis(500);
/// How old a reading is taken to be, at most, when its write lands.
const WRITE_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) fn key() -> Key {
    schema::coordinator("#clock")
}

/// Nobody can set this clock, and every process of one boot shares it.
pub(crate) fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// One moment, by a leader's clock and by its machine's boot clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    since_1970: Duration,
    boot_id: Option<String>,
    since_boot: Duration,
}

impl Reading {
    pub fn of(since_1970: Duration) -> Self {
        let since_boot = since_boot();
        Reading { since_1970, boot_id: std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok(), since_boot }
    }

    fn now() -> Self {
        Self::of(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
    }
}

/// What this process has seen of the leaders' readings. Its times are by this machine's boot clock.
#[derive(Default)]
pub(crate) struct ClockWatch {
    last_asked_at: Option<Duration>,
    latest: Option<Sighting>,
}

struct Sighting {
    reading: Reading,
    /// When the ledger did not have it yet, if this process knows of such a time.
    absent_at: Option<Duration>,
    seen_at: Duration,
}

impl ClockWatch {
    fn see(&mut self, read: RangeInclusive<Duration>, reading: Option<Reading>) {
        let absent_at = self.last_asked_at.replace(*read.start());
        if self.latest.as_ref().map(|latest| &latest.reading) != reading.as_ref() {
            self.latest = reading.map(|reading| Sighting { reading, absent_at, seen_at: *read.end() });
        }
    }

    /// The last leader's time at the moment `own`, if it is sure to differ from that.
    fn other_time(&self, own: &Reading) -> Option<Duration> {
        let Sighting { reading, absent_at, seen_at } = self.latest.as_ref()?;
        let (taken_by, doubt) = if own.boot_id.is_some() && own.boot_id == reading.boot_id {
            (reading.since_boot, Some(Duration::ZERO))
        } else {
            (*seen_at, absent_at.map(|absent_at| seen_at.saturating_sub(absent_at) + WRITE_TIME_MAX))
        };
        let earliest = reading.since_1970 + own.since_boot.checked_sub(taken_by)?;
        let is_behind = own.since_1970 + SKEW_MIN < earliest;
        let is_ahead = doubt.is_some_and(|doubt| own.since_1970 > earliest + doubt + SKEW_MIN);
        (is_behind || is_ahead).then_some(earliest)
    }
}

impl Ledger {
    /// Notes what a read that began at `asked_at` has just found under [`key`].
    pub(crate) fn see_clock(&self, asked_at: Duration, stored: Option<&Bytes>) {
        let reading = stored.and_then(|stored| decode(&key(), stored).ok());
        self.clock_watch.lock().expect("no holder of the lock panics").see(asked_at..=since_boot(), reading);
    }

    /// The time since 1970 that a term starts from. It is this machine's, unless batches wait that were stamped by a clock
    /// which is known to differ. No term is kept from starting for want of that knowledge.
    pub async fn time_for_new_term(&self) -> Duration {
        let asked_at = since_boot();
        if let Ok(stored) = self.get(&key()).await {
            self.see_clock(asked_at, stored.as_ref());
        }
        let other_time = || self.clock_watch.lock().expect("no holder of the lock panics").other_time(&Reading::now());
        let is_needed = other_time().is_some()
            && self.all_progress().await.is_ok_and(|all| all.values().any(|it| it.last_published < it.last_accepted));
        other_time().filter(|_| is_needed).unwrap_or_else(|| Reading::now().since_1970)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(boot_id: &str, since_boot: u64, since_1970: u64) -> Reading {
        let [since_boot, since_1970] = [since_boot, since_1970].map(Duration::from_secs);
        Reading { since_1970, boot_id: Some(boot_id.into()), since_boot }
    }

    /// A watch that has seen each reading at the second beside it.
    fn watch(seen: &[(u64, Reading)]) -> impl Fn(Reading) -> Option<u64> + use<> {
        let mut watch = ClockWatch::default();
        for (at, reading) in seen {
            watch.see(Duration::from_secs(*at)..=Duration::from_secs(*at), Some(reading.clone()));
        }
        move |own| watch.other_time(&own).map(|time| time.as_secs())
    }

    #[test]
    fn a_machine_that_has_not_rebooted_knows_the_last_leaders_time() {
        let other_time = watch(&[(70, reading("a", 10, 1000))]);
        assert_eq!([900, 1060, 1062].map(|own| other_time(reading("a", 70, own))), [Some(1060), None, Some(1060)]);
    }

    #[test]
    fn a_standby_knows_it_to_within_seconds_once_it_has_seen_a_reading_come() {
        let last = reading("a", 12, 1002);
        let other_time = watch(&[(500, reading("a", 10, 1000)), (501, last.clone()), (560, last)]);
        assert_eq!([900, 1066, 1180].map(|own| other_time(reading("b", 561, own))), [Some(1062), None, Some(1062)]);
    }

    #[test]
    fn a_reading_of_unknown_age_hides_no_outage() {
        let other_time = watch(&[(5, reading("a", 10, 1000))]);
        assert_eq!([900, 9000].map(|own| other_time(reading("b", 6, own))), [Some(1001), None]);
    }
}
