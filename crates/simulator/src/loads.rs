//! The real batch, of 40,000 payments with no cut, as each machine sees it in a fleet of 512, 128 or 64.

use std::sync::Arc;
use std::time::Duration;

use tutti_protocol::TaskTable;

use crate::{Fault, Filling, Keys, Machines, Scenario, Target, Violation, When, run};

/// A fleet that proves the real batch. It is simulated with 32 workers, which each have the same load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// Seven slices of 2^18 rows for each worker.
    Of512,
    /// 14 slices of 2^19 rows.
    Of128,
    /// 28 slices of 2^19 rows, which leave no memory for caches.
    Of64,
}

const WORKERS: u32 = 32;
/// The batches that come first, so that the leader knows its workers.
const WARM_UPS: usize = 2;
/// How long a batch takes to fill.
const FILL_TIME: Duration = Duration::from_secs(90);

/// What was measured of one batch.
#[derive(Clone, Copy, Debug)]
pub struct Figures {
    /// The seconds from its seal to its outcome.
    pub wait: f64,
    /// The seconds of each round.
    pub rounds: [f64; 5],
    /// The seconds that the whole batch would take with no idle worker, and nothing done twice.
    pub balanced: f64,
    /// The work beyond the least possible, as a share of that.
    pub duplicate: f64,
    /// The most bytes that a worker wrote for it.
    pub bytes_max: usize,
}

impl Load {
    /// Proves four batches after the warm-ups. With `has_faults`, one of these strikes each after its seal: a death, two
    /// deaths, a hang, and a crawl.
    pub fn measure(self, seed: u64, is_streamed: bool, has_faults: bool) -> Result<Vec<Figures>, Violation> {
        let (keys, machines) = (self.keys(), self.machines());
        let least = keys.batch_msms();
        let fill_time = if is_streamed { FILL_TIME } else { Duration::ZERO };
        let mut scenario = Scenario::calm(seed, keys.workload.slices(), WORKERS, machines, WARM_UPS + 4);
        scenario.config.workers_min = 0;
        scenario.keys = vec![keys];
        for batch in &mut scenario.batches[1..] {
            batch.filling = is_streamed.then_some(Filling { time: fill_time, swing: 0.8, ..Filling::default() });
            batch.delay = Duration::from_secs(30);
        }
        if has_faults {
            // This is a little less than the wait from the seal.
            let after_seal = machines.msm.mul_f64(0.6 * least / f64::from(WORKERS));
            for (batch, fault) in faults(after_seal * 2) {
                let tenths = (seed * 7 + batch as u64 * 3) % 10;
                scenario.faults.push((When { batch, after: fill_time + after_seal * tenths as u32 / 10 }, fault));
            }
        }
        let batches = run(&scenario)?.batches.split_off(WARM_UPS);
        let figures = batches.iter().map(|batch| Figures {
            wait: (batch.wait - fill_time).as_secs_f64(),
            rounds: [0, 1, 2, 3, 4].map(|round| batch.stats.proving.rounds_ms[round] / 1e3),
            balanced: batch.busy.as_secs_f64() / f64::from(WORKERS) * least / batch.work,
            duplicate: batch.work / least - 1.0,
            bytes_max: batch.bytes_max,
        });
        Ok(figures.collect())
    }

    fn machines(self) -> Machines {
        let small = Machines::UNEVEN;
        let large = Machines { msm: small.msm * 2, input_bytes: 2 * small.input_bytes, runs_max: 46, ..small };
        if self == Load::Of512 { small } else { large }
    }

    fn keys(self) -> Keys {
        match self {
            Load::Of512 => Keys::payments(223),
            Load::Of128 => Keys::payments(445),
            Load::Of64 => {
                let mut keys = Keys::payments(890);
                keys.workload.tasks = Arc::new(without_caches(&keys.workload.tasks));
                keys
            }
        }
    }
}

/// The tasks as measured on a worker that can keep nothing from one of them to the next but the witness and the product.
fn without_caches(table: &TaskTable) -> TaskTable {
    let mut tasks = table.tasks().to_vec();
    for task in &mut tasks {
        task.cost = match task.name {
            "wire_cosets" | "product_cosets" => 0.01,
            "quotient_low" => 2.15,
            "opening" => 2.75,
            _ => task.cost,
        };
    }
    crate::model::with_sums(TaskTable::new(table.rounds().to_vec(), tasks))
}

/// Each fault, with its batch.
fn faults(length: Duration) -> [(usize, Fault); 5] {
    let kill =
        |worker| Fault::Kill { target: Target::Worker(worker), down: length, loses_disk: false, is_quiet: false };
    [
        (WARM_UPS, kill(0)),
        (WARM_UPS + 1, kill(1)),
        (WARM_UPS + 1, kill(2)),
        (WARM_UPS + 2, Fault::Hang { target: Target::Worker(3), length }),
        (WARM_UPS + 3, Fault::Slow { target: Target::Worker(4), factor: 5.0, length }),
    ]
}
