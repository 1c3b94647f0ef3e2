//! Leaving out a zone whose network is slow.
//!
//! Each round waits for a round trip to the farthest worker that has a part in it, however small that part. So a slow
//! zone is either used in full, or is left out: whichever ends the batches in hand sooner.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{WorkerId, Workers};

/// A shorter round trip may only be a busy machine's, and never makes a zone slow.
pub(super) const ROUND_TRIP_MIN: Duration = Duration::from_millis(100);
/// An answer that takes longer was held up by a partition or a pause, and says nothing of the path that it came by.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
/// A busy leader, or a busy host that all share, delays the answers of every zone. They then differ, but not by this factor.
const RATIO_MIN: u32 = 4;
/// One late answer may be from a pause, but not one from each of this many workers, if they are most of their zone.
const WITNESSES_MIN: usize = 4;
/// TCP sends a lost packet again after a round trip and this.
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// A round crosses the path once for its challenge and its replies, and once more for the tasks that move at its end.
const CROSSINGS: u32 = 2;

/// How long a worker took to answer its last few probes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AnswerTimes {
    /// The latest comes first.
    times: [Duration; 8],
    /// How long the present probe had waited at the last tick.
    pub waiting: Duration,
}

impl AnswerTimes {
    pub fn push(&mut self, time: Duration) {
        self.waiting = Duration::ZERO;
        if time > ANSWER_TIME_MAX {
            *self = AnswerTimes::default();
        } else {
            self.times.rotate_right(1);
            self.times[0] = time;
        }
    }

    pub(super) fn was_last_slow(&self) -> bool {
        self.times[0] >= ROUND_TRIP_MIN
    }

    /// The time of the last answer, or of the awaited one if that is slower already.
    fn latest(&self) -> Duration {
        self.times[0].max(self.waiting)
    }

    /// Two of the answers took at least this long.
    fn second_longest(&self) -> Duration {
        let mut times = self.times;
        times.sort_unstable();
        times[times.len() - 2]
    }

    /// What a round should expect of a path that is slow. A lossy one answers most probes sooner, but a round has many
    /// messages and waits for the slowest. A few answers cannot show that no packet is lost, so until all are slow, one is.
    fn round_trip(&self) -> Duration {
        let slow = self.times.into_iter().chain([self.waiting]).filter(|&time| time >= ROUND_TRIP_MIN);
        let with_loss = slow.clone().min().filter(|_| slow.clone().count() < self.times.len());
        slow.max().max(with_loss.map(|time| time * 2 + RETRANSMISSION)).unwrap_or_default()
    }
}

/// The live workers of one zone. The nearest zone sorts first.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Zone {
    /// A third of the workers have a round trip at least this long. It is zero unless the zone is slow.
    round_trip: Duration,
    cores: u32,
    name: Arc<str>,
}

impl Workers {
    pub fn is_in_slow_zone(&self, id: WorkerId) -> bool {
        self.slow_zones.contains(&self[id].zone)
    }

    /// The cores of the live workers, but for those in zones that are left out.
    pub fn usable_cores(&self) -> u32 {
        self.live_ids().filter(|&id| !self.is_in_slow_zone(id)).map(|id| self[id].cores).sum()
    }

    /// Takes in the latest answers to probes. Returns whether any zone is slow enough to be weighed against its cores.
    pub fn time_zones(&mut self) -> bool {
        self.zones = self.zones_by_round_trip();
        self.zones.last().is_some_and(|zone| !zone.round_trip.is_zero())
    }

    /// The zones whose round trips cost more than their cores save, in a round that takes `round_work` of one core.
    pub fn zones_too_slow_for(&self, round_work: Duration) -> Vec<Arc<str>> {
        let waits = self.zones.iter().scan(0, |cores, zone| {
            *cores += zone.cores;
            Some(round_work / *cores + zone.round_trip * CROSSINGS)
        });
        let best = (1..).zip(waits).reduce(|best, next| if next.1 <= best.1 { next } else { best });
        let used = best.map_or(0, |(zones, _)| zones);
        self.zones[used..].iter().map(|zone| zone.name.clone()).collect()
    }

    /// The zones, the nearest first, or none if no worker is slow to answer.
    fn zones_by_round_trip(&self) -> Vec<Zone> {
        let is_slow = |it: &AnswerTimes| it.times.iter().chain([&it.waiting]).any(|&time| time >= ROUND_TRIP_MIN);
        if !self.live().any(|worker| is_slow(&worker.answer_times)) {
            return Vec::new();
        }
        let mut by_name = BTreeMap::<_, (Vec<AnswerTimes>, u32)>::new();
        for worker in self.live() {
            let (answers, cores) = by_name.entry(&worker.zone).or_default();
            answers.push(worker.answer_times);
            *cores += worker.cores;
        }
        // If most of the fleet has just turned slow, the leader's own zone has, and another leader is about to take over.
        let all_cores: u32 = by_name.values().map(|(_, cores)| cores).sum();
        let turned = by_name.values().filter(|(answers, _)| latest_of_most(answers) >= ROUND_TRIP_MIN);
        let is_theirs = 5 * turned.map(|(_, cores)| cores).sum::<u32>() <= 3 * all_cores;
        // The delay that a zone has shown beyond doubt: twice in a third of its workers, or just now in most of them.
        let shown_delay = |answers: &[AnswerTimes]| {
            let just_now = if is_theirs { latest_of_most(answers) } else { Duration::ZERO };
            just_now.max(of_a_third(answers, AnswerTimes::second_longest))
        };
        let nearest = by_name.values().map(|(answers, _)| shown_delay(answers)).min().unwrap_or_default();
        let zone = |(name, (answers, cores)): (&Arc<str>, (Vec<AnswerTimes>, u32))| {
            let is_slow = shown_delay(&answers) >= ROUND_TRIP_MIN.max(nearest * RATIO_MIN);
            let round_trip = if is_slow { of_a_third(&answers, AnswerTimes::round_trip) } else { Duration::ZERO };
            Zone { round_trip, cores, name: name.clone() }
        };
        let mut zones = Vec::from_iter(by_name.into_iter().map(zone));
        zones.sort_unstable();
        zones
    }
}

/// The longest time that the latest answers of most workers, and of at least [`WITNESSES_MIN`], have taken.
fn latest_of_most(answers: &[AnswerTimes]) -> Duration {
    let mut latest = Vec::from_iter(answers.iter().map(AnswerTimes::latest));
    latest.sort_unstable();
    latest.iter().rev().nth((WITNESSES_MIN - 1).max(answers.len() / 2)).copied().unwrap_or_default()
}

/// The longest time that a third of the workers have.
fn of_a_third(answers: &[AnswerTimes], time: fn(&AnswerTimes) -> Duration) -> Duration {
    let mut times = Vec::from_iter(answers.iter().map(time));
    times.sort_unstable();
    times[times.len() * 2 / 3]
}
