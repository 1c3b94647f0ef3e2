//! A scenario with several rollups from one seed: their keys, their chains, their operators, and every kind of fault.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_records::{QueueSettings, StateTransition};
use tutti_scheduler::Workload;

use crate::chaos::pick;
use crate::{Batch, Fault, Flaw, Keys, Operation, Queue, Scenario, Target, When, model};

impl Scenario {
    /// The cluster and the faults of [`Scenario::mayhem`], shared by up to four queues that change as it runs.
    /// Changing how this draws changes what every seed means.
    pub fn rollups(seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(16) ^ 0x5eed);
        let mut scenario = Scenario::mayhem(seed);
        let (slices, workers) = (scenario.keys[0].workload.slices(), scenario.config.workers_expected);
        let proof = scenario.machines.msm * 16 * slices / workers;

        let slice_sizes = [1.0, pick(rng, &[0.1, 1.0, 2.0]), pick(rng, &[0.25, 4.0])];
        scenario.keys[0].chain = pick(rng, &[None, Some(0)]);
        scenario.keys.extend((0..4).map(|_| keys(rng, slices, slice_sizes)));
        scenario.queues[0].settings = settings(rng);
        for _ in 0..rng.random_range(0..4) {
            let added_after = rng.random_bool(0.3).then(|| proof.mul_f64(rng.random_range(0.0..3.0)));
            let keys = rng.random_range(0..scenario.keys.len());
            scenario.queues.push(Queue { keys, settings: settings(rng), added_after });
        }
        for queue in 0..scenario.queues.len() {
            scenario.batches.extend((0..rng.random_range(1..6)).map(|_| batch(rng, queue, slices, proof)));
            link_batches(rng, scenario.batches.iter_mut().filter(|batch| batch.queue == queue));
        }
        for batch in 0..scenario.batches.len() {
            // The faults that the scenario began with all strike during the first queue's first few batches.
            for _ in 0..pick(rng, &[0, 1, 1, 2]) {
                let faults = faults(rng, &scenario, batch, proof);
                let mut after = Duration::ZERO;
                for fault in faults {
                    after +=
                        pick(rng, &[proof / 4, proof, proof * 3]).mul_f64(rng.random()) + Duration::from_millis(10);
                    scenario.faults.push((When { batch, after }, fault));
                }
            }
        }
        scenario
    }
}

fn keys(rng: &mut ChaCha8Rng, slices: u32, slice_sizes: [f64; 3]) -> Keys {
    let srs = pick(rng, &[0, 0, 1, 2]);
    let tasks = model::tasks(rng.random());
    let workload = Workload::even(tasks, pick(rng, &[1, slices.div_ceil(2), slices, slices + 2]));
    Keys {
        workload,
        srs,
        slice_size: slice_sizes[usize::from(srs)],
        chain: pick(rng, &[None, Some(0), Some(0), Some(1)]),
        has_shared_gates: false,
    }
}

fn settings(rng: &mut ChaCha8Rng) -> QueueSettings {
    let settings = QueueSettings {
        cadence_s: pick(rng, &[None, Some(1), Some(10)]),
        deadline_s: pick(rng, &[None, Some(1), Some(5)]),
        is_background: rng.random_bool(0.2),
        backlog_max: pick(rng, &[None, None, Some(2)]),
    };
    pick(rng, &[(); 3]); // Without this draw, the seeds that once failed would stand for other scenarios.
    settings
}

fn batch(rng: &mut ChaCha8Rng, queue: usize, slices: u32, proof: Duration) -> Batch {
    let slice = rng.random_range(0..slices);
    let flaws = [Flaw::Payment(slice), Flaw::Copy, Flaw::Poison(slice), Flaw::HangsFrom(slice)];
    Batch {
        queue,
        link: None,
        is_for_previous_keys: rng.random_bool(0.2),
        flaw: rng.random_bool(0.2).then(|| pick(rng, &flaws)),
        waits_for_last: rng.random_bool(0.4),
        delay: pick(rng, &[Duration::ZERO, proof / 3, proof, Duration::from_secs(4)]),
        filling: None,
        size: None,
    }
}

/// Most batches start where the one before them ends, whatever becomes of it. Some go back, with a rewind or without.
pub(crate) fn link_batches<'a>(rng: &mut ChaCha8Rng, batches: impl Iterator<Item = &'a mut Batch>) {
    let mut last_end = 0;
    for (new_state, batch) in (1..).zip(batches) {
        let start = if rng.random_bool(0.75) { last_end } else { rng.random_range(0..new_state) };
        last_end = if rng.random_bool(0.9) { new_state } else { start };
        batch.link = Some(StateTransition { start: [start; 32], end: [last_end; 32], rewinds: rng.random_bool(0.3) });
    }
}

/// A few faults that follow each other, after a batch's submission.
fn faults(rng: &mut ChaCha8Rng, scenario: &Scenario, batch: usize, proof: Duration) -> Vec<Fault> {
    let queue = scenario.batches[batch].queue;
    let (keys, first_keys) = (rng.random_range(0..scenario.keys.len()), scenario.queues[queue].keys);
    let length = pick(rng, &[proof / 4, proof * 2, Duration::from_secs(20)]);
    let operate = |operation| Fault::Operate { queue, operation };
    match rng.random_range(0..9) {
        0 => vec![Fault::Cancel { batch }],
        1 => vec![Fault::CancelAtPublication { batch }],
        2 => vec![operate(Operation::Set(settings(rng)))],
        3 => vec![operate(Operation::Remove { down: length, keys: pick(rng, &[keys, first_keys]) }); 3],
        4 | 5 => {
            let removed = pick(rng, &[first_keys, first_keys, keys]);
            [Operation::AddKeys(keys), Operation::SwitchKeys(keys), Operation::RemoveKeys(removed)]
                .map(operate)
                .to_vec()
        }
        6 => {
            let (keys, is_quiet, workers) =
                (pick(rng, &[keys, first_keys]), rng.random(), scenario.config.workers_expected);
            let victims = (0..pick(rng, &[1, workers.div_ceil(2), workers])).map(Target::Worker);
            victims.map(|target| Fault::Unable { target, keys, length, is_quiet }).collect()
        }
        7 => vec![Fault::HideKeys { keys: pick(rng, &[keys, first_keys]), length }],
        _ => {
            let kind = rng.random_range(0..crate::chaos::FAULT_KINDS);
            vec![crate::chaos::fault(rng, kind, scenario, proof)]
        }
    }
}
