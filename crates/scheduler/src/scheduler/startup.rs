//! A new leader's start: it gives the workers time to connect and report their keys before it assigns anything to them.
//!
//! The leader waits only while the fleet *grows*, so a worker that comes again and again, under any name, delays nothing.
//! A leader that has lost every worker starts again in the same way. Otherwise the first to return would get all the work.
//! That [`Regathering`] is short, since it holds up downloads too.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Scheduler;
use crate::queue::Queue;
use crate::workers::{Health, Worker};

/// However long the fleet goes on growing, a stage waits at most this many of its quiet times after a worker is ready.
const QUIET_TIMES_MAX: u32 = 10;
/// The shortest quiet time is this part of the longest. It allows for a busy worker's wait for its processor.
const QUIET_PART_MIN: u32 = 6;

/// While most workers are still opening keys that a saved batch waits for, the quiet time is this. Those keys may never open.
const QUIET_WHILE_OPENING: Duration = Duration::from_secs(1);

/// How far a new leader's start has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Startup {
    /// The leader only collects inventories.
    Listening,
    /// The leader starts batches, with the keys that workers already have.
    Proving,
    /// The leader also tells workers to fetch more keys.
    Complete,
}

/// A startup after the loss of every worker. It lasts one quiet time at most, and no time if the workers bring no keys.
#[derive(Debug, Default)]
pub(super) struct Regathering {
    /// Counted from when the first worker was ready, even if that one is lost again.
    ends_at: Option<Duration>,
}

/// How the fleet has grown since it last had no live worker.
#[derive(Debug, Default)]
pub(super) struct Growth {
    /// The most workers that have been alive at once.
    alive_max: u32,
    /// The same, of those that had opened a set of keys.
    ready_max: u32,
    /// The same, of those that had also opened every set that a saved batch waits for.
    prepared_max: u32,
    /// When any of these numbers last rose.
    grew_at: Duration,
    first_ready_at: Option<Duration>,
}

impl Growth {
    fn observe(&mut self, [alive, ready, prepared]: [u32; 3], now: Duration) {
        if alive == 0 {
            *self = Growth { grew_at: now, ..Growth::default() };
        }
        if alive > self.alive_max || ready > self.ready_max || prepared > self.prepared_max {
            self.grew_at = now;
        }
        self.alive_max = self.alive_max.max(alive);
        self.ready_max = self.ready_max.max(ready);
        self.prepared_max = self.prepared_max.max(prepared);
        if ready > 0 {
            self.first_ready_at.get_or_insert(now);
        }
    }

    /// Whether the fleet has not grown for the time `quiet`, or has been waited for long enough.
    fn has_settled(&self, quiet: Duration, now: Duration) -> bool {
        now >= self.grew_at + quiet || self.first_ready_at.is_some_and(|at| now >= at + quiet * QUIET_TIMES_MAX)
    }
}

impl Scheduler {
    /// Moves on to the next stage of the startup if it is time to, and returns whether it did.
    pub(super) fn advance_startup(&mut self) -> bool {
        let is_away = |worker: &Worker| matches!(worker.health, Health::Gone | Health::Down) || worker.is_starting();
        if self.startup != Startup::Listening && self.workers.iter().all(is_away) {
            (self.startup, self.growth) = (Startup::Listening, Growth::default());
            self.regathering = Some(Regathering::default());
        }
        if self.startup == Startup::Complete {
            return false;
        }
        let awaited = BTreeSet::from_iter(self.queues.busy().flat_map(Queue::awaited_sets));
        let is_opening = |worker: &Worker| {
            let mut unopened = worker.lacking_sets().filter(|&set| worker.ability(set).is_none());
            unopened.any(|set| awaited.contains(&set))
        };
        let ready = self.workers.live().filter(|worker| !worker.is_starting());
        let prepared = ready.clone().filter(|worker| !is_opening(worker)).count() as u32;
        let (alive, ready) = (self.workers.alive(), ready.count() as u32);
        self.growth.observe([alive, ready, prepared], self.now);
        let is_regathered = ready > 0 && self.has_regathered();
        let tuning = &self.config.tuning;
        let has_settled = |quiet| self.growth.has_settled(quiet, self.now);
        if is_regathered
            || prepared >= self.config.workers_expected
            || (ready > 0 && has_settled(tuning.quiet_before_keys))
        {
            self.startup = Startup::Complete;
        } else if self.startup == Startup::Listening
            && has_settled(if 2 * prepared < alive { QUIET_WHILE_OPENING } else { self.quiet_before_proving() })
            && self.survey().has_keys_of_any_queue()
        {
            self.startup = Startup::Proving;
        } else {
            return false;
        }
        true
    }

    /// Asked only while a worker is ready.
    fn has_regathered(&mut self) -> bool {
        let Some(Regathering { ends_at }) = &mut self.regathering else { return false };
        let holds_keys = |id| self.key_sets.placements.values().any(|placement| !placement.held_by(id).is_empty());
        self.now >= *ends_at.get_or_insert(self.now + self.config.tuning.quiet_before_keys)
            || !self.workers.ids().any(|id| self.workers[id].is_alive() && holds_keys(id))
    }

    /// Whether the workers that are back get no work yet, since more are probably coming.
    pub(super) fn is_gathering_workers(&self) -> bool {
        self.startup == Startup::Listening && self.growth.ready_max > 0
    }

    /// When the leader may start proving if no more workers come, unless that time has passed.
    pub(super) fn listening_ends_at(&self) -> Option<Duration> {
        let at = self.growth.grew_at + self.quiet_before_proving();
        (self.startup == Startup::Listening && at > self.now).then_some(at)
    }

    /// Workers that were linked to a standby all answer within a round trip of its term's start, and those that must dial come
    /// over a longer time. So once most are there, the leader waits only as long again as those took. The rest are probably in
    /// the zone that the last leader was lost with.
    fn quiet_before_proving(&self) -> Duration {
        let quiet_max = self.config.tuning.quiet_before_proving;
        if 2 * self.growth.ready_max <= self.config.workers_expected {
            return quiet_max;
        }
        (self.growth.grew_at - self.began_at).clamp(quiet_max / QUIET_PART_MIN, quiet_max)
    }
}
