//! The experiments behind journal/stragglers.md and journal/beyond-one-coordinator.md.

use std::time::Duration;

use rand::seq::index;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tutti_scheduler::{Tactics, cost};

use crate::{BatchRecord, Fault, Machines, Scenario, Target, Violation, When, run};

/// Batches that run before the one that is measured, so that the leader knows its workers.
const WARM_UPS: usize = 2;

/// What happens during the batch that is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Nothing.
    Calm,
    /// A busy worker is paused for 2 s.
    ShortPause,
    /// A busy worker is paused until the batch is over.
    LongPause,
    /// A busy worker is killed.
    Kill,
    /// A busy worker drops to a fifth of its speed.
    Crawl,
    /// It did so a batch earlier.
    CrawlBefore,
    /// One worker in twenty is killed at once.
    Rack,
    /// The leader is killed.
    Leader,
}

/// A cluster, and how it deals with stragglers.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// Slices that need a worker.
    pub slices: u32,
    /// Workers.
    pub workers: u32,
    /// What they run on.
    pub machines: Machines,
    /// Holders of each key besides the first, if not the default.
    pub stand_ins: Option<u32>,
    /// The design under test.
    pub tactics: Tactics,
}

/// One measured batch.
#[derive(Clone, Debug)]
pub struct Trial {
    /// All that was recorded of it.
    pub batch: BatchRecord,
    /// Its wait over that of the same batch with no trouble.
    pub slowdown: f64,
    /// The work that it took beyond the least possible, as a share of that.
    pub duplicate: f64,
}

impl Setup {
    /// The default tactics on this cluster.
    pub fn new(slices: u32, workers: u32, machines: Machines) -> Setup {
        Setup { slices, workers, machines, stand_ins: None, tactics: Tactics::default() }
    }

    /// Runs seeds `0..seeds`, each with the trouble at a moment of its own.
    pub fn trials(&self, trouble: Trouble, seeds: u64) -> Result<Vec<Trial>, Violation> {
        (0..seeds).into_par_iter().map(|seed| self.trial(trouble, seed, false)).collect()
    }

    /// Runs one seed, first calm and then with the trouble.
    pub fn trial(&self, trouble: Trouble, seed: u64, is_traced: bool) -> Result<Trial, Violation> {
        let mut scenario = Scenario::calm(seed, self.slices, self.workers, self.machines, WARM_UPS + 1);
        scenario.config.tactics = self.tactics;
        scenario.config.stand_ins = self.stand_ins.unwrap_or(scenario.config.stand_ins);
        scenario.coordinators = if trouble == Trouble::Leader { 3 } else { 1 };
        scenario.batches.iter_mut().for_each(|batch| batch.delay = self.machines.msm * 80);
        scenario.is_traced = is_traced && trouble == Trouble::Calm;
        let calm = run(&scenario)?.batches.remove(WARM_UPS);
        (scenario.faults, scenario.is_traced) = (self.faults(trouble, seed, calm.wait), is_traced);
        let batch = if scenario.faults.is_empty() { calm.clone() } else { run(&scenario)?.batches.remove(WARM_UPS) };
        let least = f64::from(cost::from_cold(scenario.config.pieces)) * f64::from(self.slices);
        Ok(Trial { slowdown: batch.wait.div_duration_f64(calm.wait), duplicate: batch.work / least - 1.0, batch })
    }

    fn faults(&self, trouble: Trouble, seed: u64, calm: Duration) -> Vec<(When, Fault)> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let when = When { batch: WARM_UPS, after: calm.mul_f64(rng.random()) };
        let (target, long) = (Target::Serving(rng.random_range(0..self.slices)), calm * 6);
        let kill = |target| Fault::Kill { target, down: long, loses_disk: false, is_quiet: false };
        let crawl = Fault::Slow { target, factor: 5.0, length: calm * 1000 };
        match trouble {
            Trouble::Calm => Vec::new(),
            Trouble::ShortPause => vec![(when, Fault::Pause { target, length: Duration::from_secs(2) })],
            Trouble::LongPause => vec![(when, Fault::Pause { target, length: long })],
            Trouble::Kill => vec![(when, kill(target))],
            Trouble::Crawl => vec![(when, crawl)],
            Trouble::CrawlBefore => vec![(When { batch: WARM_UPS - 1, after: Duration::from_millis(1) }, crawl)],
            Trouble::Rack => {
                let victims = index::sample(&mut rng, self.workers as usize, self.workers.div_ceil(20) as usize);
                victims.into_iter().map(|worker| (when, kill(Target::Worker(worker as u32)))).collect()
            }
            Trouble::Leader => vec![(when, Fault::KillLeader { down: long })],
        }
    }
}

/// The designs that are compared, each adding one measure to the one before.
pub fn designs() -> [(&'static str, Tactics); 5] {
    let all = Tactics::default();
    let moving = Tactics { fill_waits: false, ..all };
    let racing = Tactics { move_slices: false, ..moving };
    let shared = Tactics { duplicate_share_max: 0.0, ..racing };
    let single = Tactics { sharers_max: 1, ..shared };
    [
        ("one stand-in", single),
        ("+ sharing", shared),
        ("+ help the slow", racing),
        ("+ move slices", moving),
        ("+ fill waits", all),
    ]
}

/// The value that this share of `values` does not exceed.
pub fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * share).round() as usize]
}
