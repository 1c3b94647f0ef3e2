//! Fleets whose machines come and go: a scenario from one seed, and the experiment behind journal/leaving.md.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chaos::pick;
use crate::{Departure, Fault, Filling, Keys, Kind, Machines, Scenario, Target, Violation, When, run};

/// How long a worker drains by default. It then has a second to exit in.
pub const NOTICE: Duration = Duration::from_secs(9);

impl Scenario {
    /// One of the other kinds of trouble, on a fleet of which half or all have joined with a token. Machines are replaced,
    /// two in five with no notice. Changing how this draws changes what every seed means.
    pub fn churn(seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(16) ^ 0x5907);
        let draws = [Scenario::chaos, Scenario::mayhem, Scenario::rollups, Scenario::streams];
        let mut scenario = draws[seed as usize % draws.len()](seed);
        let (slices, workers) = (scenario.keys[0].workload.slices(), scenario.config.workers_expected);
        let proof = scenario.machines.msm * 16 * slices.div_ceil(workers);
        scenario.transient_workers = pick(rng, &[workers.div_ceil(2), workers]);

        for batch in 0..scenario.batches.len() {
            let length = proof + scenario.batches[batch].filling.map_or(Duration::ZERO, |filling| filling.time);
            for _ in 0..pick(rng, &[0, 1, 1, 2, workers]) {
                let notice = Departure::Notice(pick(rng, &[proof / 4, NOTICE, NOTICE]));
                let fault = Fault::Replace {
                    target: Target::Worker(rng.random_range(0..scenario.transient_workers)),
                    departure: pick(rng, &[notice, notice, notice, Departure::Killed, Departure::Silent]),
                    down: pick(rng, &[proof / 8, Duration::from_secs(4), Duration::from_secs(30)]),
                };
                scenario.faults.push((When { batch, after: length.mul_f64(rng.random_range(0.0..1.5)) }, fault));
            }
        }
        scenario
    }
}

/// A fleet that proves a batch every 12 s, and loses one machine.
#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    /// Machines, of eight cores each.
    pub workers: u32,
    /// Slices of the payment circuit. They are sized so that a batch waits for about 4 s.
    pub slices: u32,
    /// Whether each batch is sent while it fills, or else whole.
    pub is_streamed: bool,
}

/// What one departure has cost.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The seconds from the seal to the proof, of the batch in hand and of the next.
    pub waits: [f64; 2],
    /// The seconds from the fault until the machine had gone.
    pub stayed: f64,
}

const CADENCE: Duration = Duration::from_secs(12);
const WAIT: Duration = Duration::from_secs(4);
/// The batches that come first, so that the leader knows its workers.
const WARM_UPS: usize = 2;

impl Fleet {
    /// Runs one seed. The machine goes at a moment of the seed's own, from just before the seal until the proof.
    pub fn measure(self, seed: u64, departure: Option<Departure>) -> Result<Cost, Violation> {
        let keys = Keys::payments(self.slices);
        // What the cores do within a wait, over what they would do if all were busy and no work came before the seal.
        let share = if self.is_streamed { 1.15 } else { 0.75 };
        let machines = Machines {
            msm: WAIT.mul_f64(share * f64::from(8 * self.workers) / keys.batch_msms()),
            kinds: &[Kind { threads: 8, slowness: 1.0 }],
            // Busy neighbours would move a wait by more than a departure does.
            noisy_share: 0.0,
            ..Machines::FINE
        };
        let fill_time = if self.is_streamed { CADENCE } else { Duration::ZERO };
        let mut scenario = Scenario::calm(seed, self.slices, self.workers, machines, WARM_UPS + 2);
        (scenario.keys, scenario.transient_workers) = (vec![keys], self.workers);
        for batch in &mut scenario.batches {
            batch.filling = self.is_streamed.then_some(Filling { time: fill_time, ..Filling::default() });
            (batch.waits_for_last, batch.delay) = (false, CADENCE);
        }
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let after = rng.random_range(fill_time.saturating_sub(WAIT / 2)..fill_time + WAIT.mul_f64(0.9));
        let when = When { batch: WARM_UPS, after };
        let target = Target::Worker(rng.random_range(0..self.workers));
        let replace = |departure| (when, Fault::Replace { target, departure, down: CADENCE / 2 });
        scenario.faults.extend(departure.map(replace));

        let record = run(&scenario)?;
        let struck_at = record.batches[WARM_UPS].submitted_at + when.after;
        Ok(Cost {
            waits: [0, 1].map(|next| (record.batches[WARM_UPS + next].wait - fill_time).as_secs_f64()),
            stayed: record.departures.first().map_or(0.0, |&at| (at - struck_at).as_secs_f64()),
        })
    }
}
