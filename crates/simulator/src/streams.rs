//! A scenario from one seed in which clients send their batches while they fill.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chaos::pick;
use crate::{Fault, Filling, Flaw, Interruption, Scenario, When};

impl Scenario {
    /// One of the other kinds of trouble, with most batches open for a while. Faults strike before the seal and after
    /// it. Changing how this draws changes what every seed means.
    pub fn streams(seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(48) ^ 0xf111);
        let mut scenario = [Scenario::chaos, Scenario::mayhem, Scenario::rollups][seed as usize % 3](seed);
        let (slices, workers) = (scenario.keys[0].workload.slices(), scenario.config.workers_expected);
        let proof = scenario.machines.msm * 16 * slices.div_ceil(workers);

        for batch in 0..scenario.batches.len() {
            if rng.random_bool(0.2) {
                continue;
            }
            let filling = filling(rng, slices, proof);
            scenario.batches[batch].filling = Some(filling);
            for (when, _) in scenario.faults.iter_mut().filter(|(when, _)| when.batch == batch) {
                when.after += filling.time.mul_f64(pick(rng, &[0.0, 0.5, 0.9, 1.0]));
            }
            if rng.random_bool(0.15) {
                let length = Duration::from_secs(pick(rng, &[1, 5, 20]));
                let fault = pick(rng, &[Fault::KillLeader { down: length }, Fault::PauseLeader { length }]);
                scenario.faults.push((When { batch, after: filling.time.mul_f64(rng.random()) }, fault));
            }
        }
        scenario
    }
}

fn filling(rng: &mut ChaCha8Rng, slices: u32, proof: Duration) -> Filling {
    let longest = Duration::from_secs(if rng.random_bool(0.05) { 600 } else { 30 });
    let time = pick(rng, &[proof / 4, proof, proof * 3, longest]);
    Filling {
        has_bursts: false,
        more_heads: 0,
        time,
        swing: rng.random(),
        late_share: pick(rng, &[0.0, 0.0, 0.5, 1.0]),
        interruption: rng.random_bool(0.4).then(|| interruption(rng, slices, time)),
    }
}

fn interruption(rng: &mut ChaCha8Rng, slices: u32, filling_time: Duration) -> Interruption {
    let slice = rng.random_range(0..slices);
    let flaws = [Flaw::PaymentsFrom(slice), Flaw::Poison(slice), Flaw::HangsFrom(slice)];
    Interruption {
        after: filling_time.mul_f64(rng.random_range(0.1..0.99)),
        repeats: 0,
        unnoticed_for: Duration::from_millis(pick(rng, &[0, 0, 0, 10_000])),
        pause: Duration::from_millis(pick(rng, &[1, 300, 300, 14_900, 40_000])),
        changed_from: rng.random_bool(0.5).then(|| rng.random_range(0..slices)),
        first_flaw: rng.random_bool(0.3).then(|| pick(rng, &flaws)),
    }
}
