//! The clock by which a term stamps and times batches.
//!
//! A new leader inherits batches that the last leader stamped, and their two clocks may differ. So while such batches wait,
//! it goes on with the last leader's clock, if it knows that one. A standby knows it from the leader's heartbeats, and a
//! restarted process from the ledger's hint, if its machine has not rebooted. Otherwise nothing tells a gap between two
//! clocks from an outage, and the inherited batches' times are only estimates.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

pub(crate) const HINT: &str = "clock";
/// Clocks that differ by less are taken to agree. A heartbeat's reading can be about this old.
const SKEW_MIN: Duration = Duration::from_millis(500);
/// How many of the leader's readings a standby keeps. The one that came soonest counts.
const SIGHTINGS_MAX: usize = 10;

/// One term's clock. It never goes back.
#[derive(Clone, Debug)]
pub(crate) struct TermClock {
    /// The terms that have used it, up to this one.
    epochs: RangeInclusive<u64>,
    began: Instant,
    began_since_1970: Duration,
}

/// What a term's clock said at some moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    epochs: RangeInclusive<u64>,
    since_1970: Duration,
}

/// A reading, and its moment by the clock of one boot of one machine. Nobody can set that clock.
#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    reading: Reading,
    boot_id: Option<String>,
    since_boot: Duration,
}

/// What the waiting batches say of the clocks that stamped them.
#[derive(Clone, Copy)]
pub(crate) struct Stamps {
    pub last_epoch: u64,
    pub latest: Duration,
}

/// The leader's latest readings that this process has seen.
#[derive(Default)]
pub(crate) struct ClockWatch(VecDeque<Sighting>);

impl TermClock {
    /// The time since 1970.
    pub fn now(&self) -> Duration {
        self.time_at(Instant::now())
    }

    /// A moment before the term counts as the term's start.
    pub fn time_at(&self, moment: Instant) -> Duration {
        self.began_since_1970 + moment.saturating_duration_since(self.began)
    }

    pub fn moment_of(&self, time: Duration) -> Instant {
        self.began + time.saturating_sub(self.began_since_1970)
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Whether a batch that was saved in this epoch was stamped by this clock.
    pub fn has_stamped(&self, epoch: u64) -> bool {
        self.epochs.contains(&epoch)
    }

    pub fn read(&self) -> Reading {
        Reading { epochs: self.epochs.clone(), since_1970: self.now() }
    }

    pub fn to_hint(&self) -> Bytes {
        serde_json::to_vec(&Sighting::now(self.read())).expect("a sighting is plain data").into()
    }
}

impl Sighting {
    fn now(reading: Reading) -> Self {
        let since_boot = clock_gettime(ClockId::Boottime).try_into().unwrap_or_default();
        Sighting { reading, boot_id: std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok(), since_boot }
    }
}

impl ClockWatch {
    /// Notes the reading in a heartbeat that has just come.
    pub fn see(&mut self, reading: Reading) {
        if self.0.front().is_none_or(|last| last.reading != reading) {
            self.0.push_front(Sighting::now(reading));
            self.0.truncate(SIGHTINGS_MAX);
        }
    }

    /// The clock for a new term. `stamps` is `None` if no batch waits.
    pub fn start_term(&self, epoch: u64, hint: Option<&[u8]>, stamps: Option<Stamps>) -> TermClock {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let own = Sighting::now(Reading { epochs: epoch..=epoch, since_1970 });
        let hint = hint.and_then(|hint| serde_json::from_slice(hint).ok());
        let Reading { epochs, since_1970 } = self.choose(own, hint.as_ref(), stamps);
        TermClock { epochs, began: Instant::now(), began_since_1970: since_1970 }
    }

    fn choose(&self, own: Sighting, hint: Option<&Sighting>, stamps: Option<Stamps>) -> Reading {
        let Some(stamps) = stamps else { return own.reading };
        let hint = hint.filter(|hint| hint.boot_id.is_some() && hint.boot_id == own.boot_id);
        let as_of_now = |Sighting { reading, since_boot, .. }: &Sighting| {
            let time = reading.since_1970 + own.since_boot.checked_sub(*since_boot)?;
            Some((*reading.epochs.end(), time, *reading.epochs.start()))
        };
        let Reading { epochs, since_1970: own_time } = own.reading.clone();
        match self.0.iter().chain(hint).filter_map(as_of_now).max() {
            Some((last_epoch, time, first_epoch)) if last_epoch >= stamps.last_epoch => Reading {
                epochs: first_epoch..=*epochs.end(),
                since_1970: if time.abs_diff(own_time) > SKEW_MIN { time } else { own_time },
            },
            _ => Reading { epochs, since_1970: own_time.max(stamps.latest) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAITING: Option<Stamps> = Some(Stamps { last_epoch: 4, latest: Duration::from_secs(990) });

    fn sighting(epoch: u64, boot_id: &str, since_boot: u64, since_1970: u64) -> Sighting {
        let [since_boot, since_1970] = [since_boot, since_1970].map(Duration::from_secs);
        Sighting { reading: Reading { epochs: epoch..=epoch, since_1970 }, boot_id: Some(boot_id.into()), since_boot }
    }

    /// The time at which term 5 starts, 70 s after the boot of "here", and whether its clock has stamped term 4's batches.
    fn start(watch: &ClockWatch, hint: Option<&Sighting>, own_time: u64, stamps: Option<Stamps>) -> (u64, bool) {
        let reading = watch.choose(sighting(5, "here", 70, own_time), hint, stamps);
        (reading.since_1970.as_secs(), reading.epochs.contains(&4))
    }

    #[test]
    fn a_machine_that_has_not_rebooted_goes_on_with_the_last_leaders_clock_while_batches_wait() {
        let (watch, hint) = (ClockWatch::default(), sighting(4, "here", 10, 1000));
        for own_time in [900, 1060, 4660] {
            assert_eq!(start(&watch, Some(&hint), own_time, WAITING), (1060, true));
        }
        assert_eq!(start(&watch, Some(&hint), 4660, None), (4660, false));
    }

    #[test]
    fn a_standby_goes_by_the_reading_that_came_soonest() {
        let watch = ClockWatch([sighting(4, "here", 30, 1002), sighting(4, "here", 10, 1000)].into());
        assert_eq!(start(&watch, Some(&sighting(4, "there", 5, 950)), 4660, WAITING), (1060, true));
    }

    #[test]
    fn an_unknown_clock_hides_no_outage_and_gives_only_estimates() {
        let before_the_stamps = ClockWatch([sighting(3, "here", 10, 7)].into());
        let hint = sighting(4, "there", 10, 1000);
        assert_eq!(start(&before_the_stamps, Some(&hint), 4660, WAITING), (4660, false));
        assert_eq!(start(&before_the_stamps, Some(&hint), 900, WAITING), (990, false));
    }
}
