//! A scenario from one seed in which every coordinator's disk is lost or put back, and the archive fails or forgets.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chaos::pick;
use crate::rollups::link_batches;
use crate::{Archiving, Batch, Disaster, Fault, Outage, Queue, Scenario, When};

impl Scenario {
    /// A very small cluster with the faults of [`Scenario::chaos`] but for lies, and with disasters.
    /// Changing how this draws changes what every seed means.
    pub fn disasters(seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(24) ^ 0xd15c);
        let mut scenario = Scenario::chaos_on(seed, pick(rng, &[1, 1, 2]), pick(rng, &[1, 2]));
        let round_trip_max = Duration::from_millis(pick(rng, &[2, 10, 60]));
        let (names_ids, pack_entries) = (rng.random_bool(0.4), pick(rng, &[4, 16, 256]));
        (scenario.archive, scenario.names_ids) = (Some(Archiving { round_trip_max, pack_entries }), names_ids);
        scenario.coordinators = pick(rng, &[1, 1, 1, 1, 1, 1, 3, 3, 3, 5]);
        scenario.machines.msm = Duration::from_millis(pick(rng, &[1, 5]));
        scenario.machines.input_bytes = 100;
        scenario.network.store_errors = pick(rng, &[0.0, 0.0, 0.01, 0.05]);
        scenario.config.tuning.absence_max = Duration::from_secs(2);
        scenario.faults.retain(|(_, fault)| !matches!(fault, Fault::Lie { .. }));
        scenario.faults.truncate(pick(rng, &[0, 1, 3]));
        // About as long as a batch takes from its submission to its outcome.
        let batch_time = Duration::from_millis(100) + scenario.machines.msm * 16 + round_trip_max * 12;
        for batch in &mut scenario.batches {
            batch.delay = batch_time.mul_f64(pick(rng, &[0.0, 0.3, 1.0, 4.0]));
        }
        // A pack of the usual size is first made after 512 entries.
        let more = match rng.random_range(0..400) {
            0 => 280,
            1..=16 => 70,
            _ => rng.random_range(0..4),
        };
        scenario.batches.extend(vec![Batch { waits_for_last: true, ..Batch::default() }; more]);
        if more < 200 && rng.random_bool(0.3) {
            scenario.keys[0].chain = Some(0);
            link_batches(rng, scenario.batches.iter_mut());
        } else if rng.random_bool(0.3) {
            scenario.queues.push(Queue::default());
            scenario.batches.extend([Batch { queue: 1, delay: batch_time, ..Batch::default() }; 3]);
        }

        let kinds: Vec<u32> = (0..KINDS).filter(|&kind| kind == 0 || rng.random_bool(0.4)).collect();
        for _ in 0..rng.random_range(1..6) + more / 20 {
            let batches = scenario.batches.len();
            let first = pick(rng, &[0, batches.saturating_sub(30)]);
            let batch = rng.random_range(first..batches);
            // Each may strike while the cluster recovers from the last.
            let mut after = Duration::ZERO;
            for _ in 0..pick(rng, &[1, 1, 2, 3]) {
                after += batch_time.mul_f64(pick(rng, &[0.3, 1.0, 1.0, 5.0]) * rng.random::<f64>());
                let kind = pick(rng, &kinds);
                scenario.faults.push((When { batch, after }, fault(rng, kind, batch)));
            }
        }
        scenario
    }
}

const KINDS: u32 = 9;

fn fault(rng: &mut ChaCha8Rng, kind: u32, batch: usize) -> Fault {
    let mut time = |milliseconds: &[u64]| Duration::from_millis(pick(rng, milliseconds)).mul_f64(rng.random());
    let (age, length, pause) = (time(&[20, 200, 1000, 5000, 60_000]), time(&[300, 3000, 12_000]), time(&[0, 3000]));
    Fault::Disaster(match kind {
        0 => Disaster::LoseDisks {
            back_by: rng.random_bool(0.65).then_some(age),
            coordinators_down: rng.random_bool(0.6).then_some(pause),
            replaces_workers: rng.random(),
        },
        1 => Disaster::Twin { age: pick(rng, &[age, Duration::ZERO]), length: length + pause, leader_pause: pause },
        2 => Disaster::Outage { outage: pick(rng, &[Outage::Down, Outage::Full, Outage::Slow]), length },
        3 => Disaster::Outage { outage: Outage::Flaky, length },
        4 => pick(rng, &[Disaster::RollBackArchive { back_by: age }, Disaster::DamageArchive]),
        5 => return pick(rng, &[Fault::Cancel { batch }, Fault::CancelAtPublication { batch }]),
        6 => return Fault::Revoke { worker: rng.random() },
        7 => return Fault::KillLeader { down: pause },
        _ => return pick(rng, &[Fault::PauseLeader { length }, Fault::CutLeader { length }]),
    })
}
