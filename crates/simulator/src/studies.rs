//! The experiments behind journal/balancing.md and journal/inputs.md.

use std::time::Duration;

use rand::seq::index;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tutti_scheduler::Tuning;

use crate::{BatchRecord, Fault, Keys, Lie, Machines, Scenario, Target, Violation, When, run};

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
    /// A busy worker's compute thread hangs.
    Hang,
    /// A busy worker drops to a fifth of its speed.
    Crawl,
    /// It did so a batch earlier.
    CrawlBefore,
    /// One worker in twenty is killed at once.
    Rack,
    /// The leader is killed.
    Leader,
    /// One commitment of a busy worker is wrong.
    WrongReply,
}

/// A cluster, and how it deals with stragglers.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// Slices that need a worker.
    pub slices: u32,
    /// The circuit, given its slices.
    pub keys: fn(u32) -> Keys,
    /// Workers.
    pub workers: u32,
    /// What they run on.
    pub machines: Machines,
    /// The scheduler's tuning.
    pub tuning: Tuning,
    /// How many batches run before the one that is measured, so that the leader knows its workers.
    pub warm_ups: usize,
}

/// One measured batch.
#[derive(Clone, Debug)]
pub struct Trial {
    /// All that was recorded of it.
    pub batch: BatchRecord,
    /// Its wait over that of the same batch with no trouble.
    pub slowdown: f64,
    /// Its wait over the wait that perfect balance would give.
    pub imbalance: f64,
    /// The work that it took beyond the least possible, as a share of that.
    pub duplicate: f64,
}

impl Setup {
    /// The default tuning on this cluster.
    pub fn new(slices: u32, workers: u32, machines: Machines) -> Setup {
        Setup { slices, keys: Keys::even, workers, machines, tuning: Tuning::default(), warm_ups: 2 }
    }

    /// Runs seeds `0..seeds`, each with the trouble at a moment of its own.
    pub fn trials(&self, trouble: Trouble, seeds: u64) -> Result<Vec<Trial>, Violation> {
        (0..seeds).into_par_iter().map(|seed| self.trial(trouble, seed, false)).collect()
    }

    /// Runs one seed, first calm and then with the trouble.
    pub fn trial(&self, trouble: Trouble, seed: u64, is_traced: bool) -> Result<Trial, Violation> {
        let mut scenario = Scenario::calm(seed, self.slices, self.workers, self.machines, self.warm_ups + 1);
        scenario.config.tuning = self.tuning;
        scenario.keys = vec![(self.keys)(self.slices)];
        scenario.coordinators = if trouble == Trouble::Leader { 3 } else { 1 };
        scenario.batches.iter_mut().for_each(|batch| batch.delay = self.machines.msm * 80);
        scenario.is_traced = is_traced && trouble == Trouble::Calm;
        let calm = run(&scenario)?.batches.remove(self.warm_ups);
        (scenario.faults, scenario.is_traced) = (self.faults(trouble, seed, calm.wait), is_traced);
        let batch =
            if scenario.faults.is_empty() { calm.clone() } else { run(&scenario)?.batches.remove(self.warm_ups) };
        let least = scenario.keys[0].batch_msms();
        let kinds = self.machines.kinds.iter().cycle().take(self.workers as usize);
        let balanced = batch.busy / kinds.map(|kind| kind.threads).sum::<u32>();
        Ok(Trial {
            slowdown: batch.wait.div_duration_f64(calm.wait),
            imbalance: batch.wait.div_duration_f64(balanced),
            duplicate: batch.work / least - 1.0,
            batch,
        })
    }

    fn faults(&self, trouble: Trouble, seed: u64, calm: Duration) -> Vec<(When, Fault)> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let when = When { batch: self.warm_ups, after: calm.mul_f64(rng.random()) };
        let (target, long) = (Target::Serving(rng.random_range(0..self.slices)), calm * 6);
        let kill = |target| Fault::Kill { target, down: long, loses_disk: false, is_quiet: false };
        let crawl = Fault::Slow { target, factor: 5.0, length: calm * 1000 };
        match trouble {
            Trouble::Calm => Vec::new(),
            Trouble::ShortPause => vec![(when, Fault::Pause { target, length: Duration::from_secs(2) })],
            Trouble::LongPause => vec![(when, Fault::Pause { target, length: long })],
            Trouble::Kill => vec![(when, kill(target))],
            Trouble::Hang => vec![(when, Fault::Hang { target, length: long })],
            Trouble::Crawl => vec![(when, crawl)],
            Trouble::CrawlBefore => vec![(When { batch: self.warm_ups - 1, after: Duration::from_millis(1) }, crawl)],
            Trouble::Rack => {
                let victims = index::sample(&mut rng, self.workers as usize, self.workers.div_ceil(20) as usize);
                victims.into_iter().map(|worker| (when, kill(Target::Worker(worker as u32)))).collect()
            }
            Trouble::WrongReply => vec![(when, Fault::Lie { target, lie: Lie::Commitments, times: 1 })],
            Trouble::Leader => vec![(when, Fault::KillLeader { down: long })],
        }
    }
}

/// The value that this share of `values` does not exceed.
pub fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * share).round() as usize]
}
