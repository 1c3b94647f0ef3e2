//! Leaving out a zone whose network is slow.
//!
//! Each round waits for a round trip to the farthest worker that has a part in it, however small that part. So a slow
//! zone is either used in full, or is given nothing new: whichever ends the batches in hand sooner.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{WorkerId, Workers};

/// A shorter round trip may only be a busy machine's, and never makes a zone slow.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(100);
/// An answer that takes longer was held up by a partition or a pause, and says nothing of the path that it came by.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

/// How long a worker took to answer its last few probes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AnswerTimes([Duration; 8]);

impl AnswerTimes {
    pub fn push(&mut self, time: Duration) {
        if time > ANSWER_TIME_MAX {
            *self = AnswerTimes::default();
        } else {
            self.0.rotate_right(1);
            self.0[0] = time;
        }
    }

    /// The longest, or zero if fewer than two were slow: one late answer may be from a pause. A lossy or narrow path
    /// answers most probes at once, but a round has many messages and waits for the slowest.
    fn round_trip(&self) -> Duration {
        let slow = self.0.iter().copied().filter(|&time| time >= ROUND_TRIP_MIN);
        slow.clone().max().filter(|_| slow.count() > 1).unwrap_or_default()
    }
}

/// The live workers of one zone. The nearest zone sorts first.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Zone {
    /// A third of the workers have a round trip at least this long.
    round_trip: Duration,
    cores: u32,
    name: Arc<str>,
}

impl Workers {
    pub fn is_in_slow_zone(&self, id: WorkerId) -> bool {
        self.slow_zones.contains(&self[id].zone)
    }

    /// Decides which zones to leave out, when the batches in hand take `round_work` of one core for each round. With
    /// `None`, no round waits, and the last figure stands, so that open batches start where they will be ended.
    pub fn find_slow_zones(&mut self, round_work: Option<Duration>) {
        self.round_work = round_work.unwrap_or(self.round_work);
        self.zones = self.zones_by_round_trip();
        self.slow_zones = self.zones_too_slow_for(self.round_work);
    }

    /// The zones whose round trips cost more than their cores save, in a round that takes `round_work` of one core.
    pub fn zones_too_slow_for(&self, round_work: Duration) -> Vec<Arc<str>> {
        let waits = self.zones.iter().scan(0, |cores, zone| {
            *cores += zone.cores;
            Some(round_work / *cores + zone.round_trip)
        });
        let best = (1..).zip(waits).reduce(|best, next| if next.1 <= best.1 { next } else { best });
        let used = best.map_or(0, |(zones, _)| zones);
        self.zones[used..].iter().map(|zone| zone.name.clone()).collect()
    }

    /// The zones, the nearest first, or none if no worker is slow to answer.
    fn zones_by_round_trip(&self) -> Vec<Zone> {
        if self.iter().all(|worker| worker.answer_times.round_trip().is_zero()) {
            return Vec::new();
        }
        let mut by_name = BTreeMap::<_, (Vec<Duration>, u32)>::new();
        for worker in self.live() {
            let (round_trips, cores) = by_name.entry(&worker.zone).or_default();
            round_trips.push(worker.answer_times.round_trip());
            *cores += worker.cores;
        }
        let mut zones = Vec::new();
        for (name, (mut round_trips, cores)) in by_name {
            round_trips.sort_unstable();
            zones.push(Zone { round_trip: round_trips[round_trips.len() * 2 / 3], cores, name: name.clone() });
        }
        zones.sort_unstable();
        zones
    }
}
