//! How many workers to run next. A fleet grows at once, and shrinks in steps.

use std::time::{Duration, Instant};

/// One step takes away at most one worker in this many, so that few keys lose all their holders together.
const WORKERS_PER_LEAVER: u32 = 10;

#[derive(Clone, Copy, clap::Args)]
pub struct Limits {
    /// The fewest workers to run
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub workers_min: u32,
    /// The most workers to run
    #[arg(long, value_name = "N")]
    pub workers_max: u32,
    /// Run this many more workers than the leader wants. With 50, the fleet can lose one zone of three
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    pub spare_percent: u32,
    /// The pause before each tenth of the workers is stopped, in which the rest fetch the last leavers' keys
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub shrink_every: u32,
}

pub struct Policy {
    limits: Limits,
    /// When the fleet was last not too large, or last shrank.
    settled_at: Instant,
}

impl Policy {
    pub fn new(limits: Limits, now: Instant) -> Self {
        Policy { limits, settled_at: now }
    }

    /// `wanted` is `None` while no leader answers. The fleet then moves only to get within its limits.
    pub fn next(&mut self, running: u32, wanted: Option<u32>, now: Instant) -> u32 {
        let Limits { workers_min, workers_max, spare_percent, shrink_every } = self.limits;
        let with_spares = |wanted: u32| wanted.saturating_add(wanted.saturating_mul(spare_percent).div_ceil(100));
        let target = wanted.map_or(running, with_spares).clamp(workers_min, workers_max);
        if target < running && now < self.settled_at + Duration::from_secs(shrink_every.into()) {
            return running;
        }
        self.settled_at = now;
        target.max(running - running.div_ceil(WORKERS_PER_LEAVER))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { workers_min: 0, workers_max: 600, spare_percent: 0, shrink_every: 30 };

    /// The fleet's size after each of `signals`, which come 15 s apart.
    fn sizes(limits: Limits, mut running: u32, signals: &[Option<u32>]) -> Vec<u32> {
        let mut now = Instant::now();
        let mut policy = Policy::new(limits, now);
        Vec::from_iter(signals.iter().map(|&wanted| {
            now += Duration::from_secs(15);
            running = policy.next(running, wanted, now);
            running
        }))
    }

    #[test]
    fn a_fleet_grows_at_once_even_from_zero_but_not_past_its_limit() {
        assert_eq!(sizes(LIMITS, 0, &[Some(0), Some(512), Some(u32::MAX)]), [0, 512, 600]);
        assert_eq!(sizes(Limits { spare_percent: 50, ..LIMITS }, 0, &[Some(0), Some(5), Some(u32::MAX)]), [0, 8, 600]);
    }

    #[test]
    fn a_fleet_shrinks_by_tenths_with_a_pause_before_each() {
        assert_eq!(sizes(LIMITS, 100, &[Some(75); 7]), [100, 90, 90, 81, 81, 75, 75]);
        assert_eq!(sizes(LIMITS, 2, &[Some(0); 4]), [2, 1, 1, 0]);
        assert_eq!(sizes(LIMITS, 100, &[Some(1), Some(100), Some(1)]), [100; 3]);
    }

    #[test]
    fn with_no_leader_a_fleet_only_gets_within_its_limits() {
        assert_eq!(sizes(LIMITS, 100, &[None; 4]), [100; 4]);
        let fixed = Limits { workers_min: 85, workers_max: 85, ..LIMITS };
        assert_eq!(sizes(fixed, 1, &[None]), [85]);
        assert_eq!(sizes(fixed, 100, &[None; 4]), [100, 90, 90, 85]);
    }
}
