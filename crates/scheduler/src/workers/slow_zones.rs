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

/// How long a worker took to answer its last two probes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AnswerTimes([Duration; 2]);

impl AnswerTimes {
    pub fn push(&mut self, time: Duration) {
        self.0 = [self.0[1], time];
    }

    /// One late answer may be from a pause, so this is the shorter.
    fn round_trip(self) -> Duration {
        self.0[0].min(self.0[1])
    }
}

impl Workers {
    pub fn is_in_slow_zone(&self, id: WorkerId) -> bool {
        self.slow_zones.contains(&self[id].zone)
    }

    /// Decides which zones to leave out, when the batches in hand take `round_work` of one core for each round. With
    /// `None`, no round waits, and the last figure stands, so that open batches start where they will be ended.
    pub fn find_slow_zones(&mut self, round_work: Option<Duration>) {
        self.round_work = round_work.unwrap_or(self.round_work);
        self.slow_zones = self.zones_too_slow_for(self.round_work);
    }

    /// The zones whose round trips cost more than their cores save, in a round that takes `round_work` of one core.
    pub fn zones_too_slow_for(&self, round_work: Duration) -> Vec<Arc<str>> {
        if self.iter().all(|worker| worker.answer_times.round_trip() < ROUND_TRIP_MIN) {
            return Vec::new();
        }
        let zones = self.zones_by_round_trip();
        let waits = zones.iter().scan(0, |cores, &(round_trip, more_cores, _)| {
            *cores += more_cores;
            Some(round_work / *cores + if round_trip < ROUND_TRIP_MIN { Duration::ZERO } else { round_trip })
        });
        let best = (1..).zip(waits).reduce(|best, next| if next.1 <= best.1 { next } else { best });
        let used = best.map_or(0, |(zones, _)| zones);
        zones.into_iter().skip(used).map(|(.., name)| name).collect()
    }

    /// Each zone's median round trip, its live cores and its name, the nearest zone first.
    fn zones_by_round_trip(&self) -> Vec<(Duration, u32, Arc<str>)> {
        let mut by_name = BTreeMap::<_, (Vec<Duration>, u32)>::new();
        for worker in self.live() {
            let (round_trips, cores) = by_name.entry(&worker.zone).or_default();
            round_trips.push(worker.answer_times.round_trip());
            *cores += worker.cores;
        }
        let mut zones = Vec::new();
        for (name, (mut round_trips, cores)) in by_name {
            round_trips.sort_unstable();
            zones.push((round_trips[round_trips.len() / 2], cores, name.clone()));
        }
        zones.sort_unstable();
        zones
    }
}
