//! A scenario from one seed whose workers are in zones that are lost, or slow.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chaos::pick;
use crate::{Downloads, Fault, Scenario, SlowPath, When};

/// Even zones, uneven ones, some workers with no zone, and a zone for nearly each worker.
const LAYOUTS: [&[&str]; 5] = [
    &["a", "b", "c"],
    &["a", "b"],
    &["a", "a", "b", "a", "a", "c", "a", "b"],
    &["a", "", "b"],
    &["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k"],
];

impl Scenario {
    /// The trouble of [`Scenario::streams`], and that of whole zones. Changing how this draws changes what every seed means.
    pub fn zones(seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(24) ^ 0x20e5);
        let mut scenario = Scenario::streams(seed);
        let (slices, workers) = (scenario.keys[0].workload.slices(), scenario.config.workers_expected);
        let proof = scenario.machines.msm * 16 * slices.div_ceil(workers);
        scenario.machines.zones = pick(rng, &LAYOUTS);
        let downloads = Downloads { connection: 5e7, worker: 1e8, store: pick(rng, &[1e8, 1e10]) };
        scenario.network.downloads = pick(rng, &[None, Some(downloads)]);
        for _ in 0..rng.random_range(1..5) {
            let batch = rng.random_range(0..scenario.batches.len());
            let sealed = scenario.batches[batch].filling.unwrap_or_default().time;
            let after = pick(rng, &[Duration::ZERO, sealed]) + proof.mul_f64(rng.random());
            let zone = pick(rng, scenario.machines.zones);
            let length = pick(rng, &[proof / 2, proof * 3, Duration::from_secs(20), Duration::from_secs(130)]);
            let path = SlowPath {
                delay: Duration::from_millis(pick(rng, &[1, 50, 400, 2000])),
                loss: pick(rng, &[0.0, 0.02, 0.2]),
                bytes_per_second: pick(rng, &[1e5, 1e9]),
            };
            let loss = Fault::LoseZone { zone, length, is_cut: rng.random(), has_leader: rng.random() };
            let slowing = Fault::SlowZone { zone, length, path, has_leader: false };
            scenario.faults.push((When { batch, after }, pick(rng, &[loss, slowing])));
        }
        scenario.transient_workers = pick(rng, &[0, 0, workers / 2]);
        scenario
    }
}
