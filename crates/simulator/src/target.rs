//! A fleet of eight-core machines in three zones, with real keys: the experiments behind journal/zones.md and
//! journal/new-machines.md.

use std::time::Duration;

use tutti_scheduler::Tuning;

use crate::{
    Batch, Downloads, Fault, Filling, Keys, Kind, Machines, Record, Scenario, SlowPath, Target, Violation, When, run,
};

/// A gigabit a second, in bytes.
pub const GIGABIT: f64 = 125e6;
/// The batches that come first, so that the leader knows its workers.
const WARM_UPS: usize = 2;
pub(crate) const SLOT: Duration = Duration::from_secs(12);
/// The zone that faults strike.
pub(crate) const ZONE: &str = "a";
/// A fault outlasts the batches that are measured, and a worker is expected back for longer.
const FAULT_LENGTH: Duration = Duration::from_secs(110);

/// The fleet. With 128 workers its batch is 49,152 payments on BLS12-381, and with fewer each has the same load.
#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    /// Workers.
    pub workers: u32,
    /// The slices of the largest rollup.
    pub slices: u32,
    /// What the workers run on.
    pub machines: Machines,
    /// How they get their keys.
    pub downloads: Downloads,
    /// The scheduler's tuning.
    pub tuning: Tuning,
    /// How long a batch takes to fill. Waits count from the seal.
    pub fill_time: Duration,
}

/// What the loss of a zone cost, in seconds.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    /// The wait of the batch in hand.
    pub wait: f64,
    /// The same, less what the remaining cores need. That allows nothing for building the lost slices' state again.
    pub excess: f64,
    /// The wait of the next batch, which has only the remaining workers.
    pub next_wait: f64,
    /// The keys that were fetched for the loss.
    pub keys_fetched: u32,
}

/// The seconds from a new machine's start.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// Until it had ended a task.
    pub first_task: f64,
    /// Until it had an even share of the home slices, to within one.
    pub full_share: f64,
    /// Until it had all its keys.
    pub all_keys: f64,
}

impl Fleet {
    /// So many workers, each with a link of a gigabit, and whole uploads.
    pub fn of(workers: u32) -> Fleet {
        let machines = Machines {
            msm: Duration::from_millis(420),
            input_bytes: 22_000,
            runs_max: 8,
            kinds: &[Kind { threads: 8, slowness: 1.0 }],
            zones: &["a", "b", "c"],
            ..Machines::FINE
        };
        let downloads = Downloads { connection: GIGABIT / 2.0, worker: GIGABIT, store: GIGABIT * f64::from(workers) };
        let slices = 1364 * workers / 128;
        Fleet { workers, slices, machines, downloads, tuning: Tuning::default(), fill_time: Duration::ZERO }
    }

    /// The same fleet on machines that all have one speed, so that two runs differ only by their faults.
    pub fn steady(&self) -> Fleet {
        Fleet { machines: Machines { spread: 0.0, noisy_share: 0.0, ..self.machines }, ..*self }
    }

    /// The warm-ups, and then `batches` more of the largest rollup, one after the other.
    pub fn scenario(&self, seed: u64, batches: usize) -> Scenario {
        let mut scenario = Scenario::calm(seed, self.slices, self.workers, self.machines, WARM_UPS + batches);
        (scenario.config.tuning, scenario.config.workers_min, scenario.coordinators) = (self.tuning, 1, 3);
        scenario.network.downloads = Some(self.downloads);
        scenario.keys = vec![keys(self.slices)];
        let filling = Some(Filling { time: self.fill_time, ..Filling::default() }).filter(|it| !it.time.is_zero());
        scenario.batches.fill(Batch { waits_for_last: true, filling, ..Batch::default() });
        scenario
    }

    /// The waits of four batches, of which the first meets these faults as it starts.
    pub fn waits(&self, seed: u64, faults: &[Fault]) -> Result<Vec<f64>, Violation> {
        let mut scenario = self.scenario(seed, 4);
        scenario.faults.extend(faults.iter().map(|&fault| (When { batch: WARM_UPS, after: Duration::ZERO }, fault)));
        let record = run(&scenario)?;
        Ok((WARM_UPS..WARM_UPS + 4).map(|batch| self.wait(&record, batch)).collect())
    }

    /// One worker in sixteen drops to a fifth of its speed.
    pub fn stragglers(&self) -> Vec<Fault> {
        let crawl = |worker| Fault::Slow { target: Target::Worker(worker), factor: 5.0, length: FAULT_LENGTH };
        (0..self.workers.div_ceil(16)).map(crawl).collect()
    }

    /// A zone is reached only by this path.
    pub fn slow_zone(path: SlowPath) -> Fault {
        Fault::SlowZone { zone: ZONE, length: FAULT_LENGTH, path, has_leader: false }
    }

    /// A zone loses power.
    pub fn lost_zone(has_leader: bool) -> Fault {
        Fault::LoseZone { zone: ZONE, length: FAULT_LENGTH, is_cut: false, has_leader }
    }

    /// A zone loses power once this `share` of a calm batch's wait has passed.
    pub fn lose_zone(&self, seed: u64, share: f64, has_leader: bool) -> Result<Loss, Violation> {
        let calm = self.calm_wait(seed)?;
        let mut scenario = self.scenario(seed, 2);
        let after = self.fill_time + Duration::from_secs_f64(calm * share);
        scenario.faults.push((When { batch: WARM_UPS, after }, Fleet::lost_zone(has_leader)));
        let record = run(&scenario)?;
        let slowdown = f64::from(self.workers) / f64::from(self.workers - self.workers.div_ceil(3));
        let needed = calm + calm * (1.0 - share) * (slowdown - 1.0);
        let wait = self.wait(&record, WARM_UPS);
        Ok(Loss {
            wait,
            excess: wait - needed,
            next_wait: self.wait(&record, WARM_UPS + 1),
            keys_fetched: record.keys_fetched - record.keys_fetched_at_start,
        })
    }

    /// A machine with an empty disk joins the busy fleet, this long into a batch.
    pub fn join(&self, seed: u64, after: Duration) -> Result<Arrival, Violation> {
        // Its share would otherwise depend on its speed.
        let mut scenario = self.steady().scenario(seed, 9);
        scenario.faults.push((When { batch: WARM_UPS, after }, Fault::Join { workers: 1 }));
        let record = run(&scenario)?;
        let (worker, joined_at) = (&record.workers[&self.workers], record.batches[WARM_UPS].submitted_at + after);
        let since = |at: Option<Duration>| at.map_or(f64::INFINITY, |at| (at - joined_at).as_secs_f64());
        let share = (self.slices / (self.workers + 1)) as usize;
        Ok(Arrival {
            first_task: since(worker.first_task_at),
            full_share: since(worker.homes.iter().find(|&&(_, homes)| homes >= share).map(|&(at, _)| at)),
            all_keys: since(worker.keys_fetched_at.last().copied()),
        })
    }

    /// Every disk is empty. Returns the seconds until each key has a holder, and the copies of each key fetched by then.
    pub fn start(&self, seed: u64) -> Result<(f64, f64), Violation> {
        let record = run(&self.scenario(seed, 0))?;
        let mut times = Vec::from_iter(record.workers.values().flat_map(|worker| &worker.keys_fetched_at));
        times.sort_unstable();
        let fetched = record.keys_fetched_until_served;
        Ok((times[fetched as usize - 1].as_secs_f64(), f64::from(fetched) / f64::from(self.slices)))
    }

    fn calm_wait(&self, seed: u64) -> Result<f64, Violation> {
        Ok(self.wait(&run(&self.scenario(seed, 1))?, WARM_UPS))
    }

    fn wait(&self, record: &Record, batch: usize) -> f64 {
        (record.batches[batch].wait - self.fill_time).as_secs_f64()
    }
}

/// Slices of 2^19 rows on BLS12-381.
fn keys(slices: u32) -> Keys {
    let mut keys = Keys::payments(slices);
    keys.workload.key_bytes = 96 << 19;
    keys
}
