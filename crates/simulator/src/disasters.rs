//! A scenario from one seed in which the ledger has an archive, and every disk of the cluster is lost or put back.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chaos::pick;
use crate::rollups::link_batches;
use crate::{Archiving, Batch, Disaster, Fault, Outage, Queue, Scenario, When};

impl Scenario {
    /// From this seed on, every ledger stops while its archive is down, and its disks may go at that very time.
    pub const FIRST_STRICT_SEED: u64 = 1_000_000;

    /// A very small cluster with the faults of [`Scenario::chaos`] but for lies, and with disasters.
    /// Changing how this draws changes what every seed means.
    /// A replicated ledger has `--serve-without-archive` if the seed is below [`Scenario::FIRST_STRICT_SEED`].
    pub fn disasters(seed: u64) -> Scenario {
        let serves_on = seed < Scenario::FIRST_STRICT_SEED;
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(24) ^ 0xd15c);
        let mut scenario = Scenario::chaos_on(seed, pick(rng, &[1, 1, 2]), pick(rng, &[1, 2]));
        let delay_max = Duration::from_millis(pick(rng, &[2, 10, 60]));
        scenario.archive = Some(Archiving {
            delay_max,
            names_ids: rng.random_bool(0.4),
            waits_for_audits: rng.random_bool(0.005),
            serves_on,
        });
        scenario.coordinators = pick(rng, &[1, 1, 1, 2, 3]);
        scenario.machines.msm = Duration::from_millis(pick(rng, &[1, 5]));
        scenario.machines.input_bytes = 100;
        scenario.network.store_errors = pick(rng, &[0.0, 0.0, 0.01, 0.05]);
        scenario.config.tuning.absence_max = Duration::from_secs(2);
        scenario.faults.retain(|(_, fault)| !matches!(fault, Fault::Lie { .. }));
        scenario.faults.truncate(pick(rng, &[0, 1, 3]));
        // About as long as a batch takes from its submission to its outcome.
        let batch_time = Duration::from_millis(100) + scenario.machines.msm * 16 + delay_max * 12;
        for batch in &mut scenario.batches {
            batch.delay = batch_time.mul_f64(pick(rng, &[0.0, 0.3, 1.0, 4.0]));
        }
        // Pruning takes 64 outcomes at a time, and the log is first trimmed after 512 changes.
        let more = match rng.random_range(0..400) {
            0 => 280,
            1..=16 => 70,
            _ => rng.random_range(0..4),
        };
        scenario.queues[0].settings.keep_outcomes = Some(1);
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
        if scenario.coordinators > 1 && serves_on {
            scenario.faults.iter_mut().for_each(|(_, fault)| keep_pause_survivable(fault));
        }
        scenario
    }
}

/// A pause is modelled as calls that stall, while timers run on. After a longer one, both tries of a probe have timed out.
const UNNOTICED_PAUSE_MAX: Duration = Duration::from_millis(1300);

/// To a replicated ledger, a long pause is a failure of the archive.
fn keep_pause_survivable(fault: &mut Fault) {
    match fault {
        Fault::PauseLeader { length } => *fault = Fault::Disaster(Disaster::PauseLeader { length: *length }),
        Fault::Disaster(Disaster::Twin { leader_pause, .. }) => *leader_pause = UNNOTICED_PAUSE_MAX.min(*leader_pause),
        _ => {}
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
