//! A whole scenario from one seed: any shape of cluster, any traffic, and many faults at once.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_protocol::TaskId;
use tutti_scheduler::{Config, Workload};

use crate::{Batch, Fault, Flaw, Keys, Kind, Lie, Machines, Network, Queue, Scenario, Target, When, model};

impl Scenario {
    /// A small cluster in trouble. Changing how this draws changes what every seed means.
    pub fn chaos(seed: u64) -> Scenario {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let slices = pick(&mut rng, &[1, 1, 2, 3, 4, 6, 8, 16]);
        let workers = pick(&mut rng, &[1, 2, slices / 2 + 1, slices, slices + 1, slices + 3, 2 * slices + 1]);
        Scenario::chaos_on(seed, slices, workers)
    }

    /// A cluster of the given size in trouble.
    pub fn chaos_on(seed: u64, slices: u32, workers: u32) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
        let machines = machines(rng);
        let proof = machines.msm * 16 * slices.div_ceil(workers);
        let batches: Vec<_> = (0..rng.random_range(2..7)).map(|_| batch(rng, slices, proof)).collect();
        let workload = Workload::even(model::tasks(pick(rng, &[false, false, true])), slices);
        let mut scenario = Scenario {
            transient_workers: 0,
            leader_costs: None,
            seed,
            config: config(rng, slices, workers),
            coordinators: pick(rng, &[1, 3, 3]),
            heartbeat_slowness: if seed.is_multiple_of(4) { 1 } else { 3 },
            machines,
            network: Network {
                delay: Duration::from_micros(pick(rng, &[100, 500, 5000])),
                mischief: pick(rng, &[0.0, 0.01, 0.1]),
                store_errors: pick(rng, &[0.0, 0.01, 0.1]),
                ..Network::default()
            },
            archive: None,
            names_ids: false,
            keys: vec![Keys { workload, ..Keys::even(slices) }],
            queues: vec![Queue::default()],
            batches,
            faults: Vec::new(),
            do_checks_crash: false,
            defect: None,
            is_traced: false,
        };
        // Each run has only some kinds of fault, so that one kind does not always hide another.
        let kinds: Vec<u32> = (0..FAULT_KINDS).filter(|_| rng.random_bool(0.4)).collect();
        for _ in 0..if kinds.is_empty() { 0 } else { rng.random_range(1..12) } {
            let when = When {
                batch: rng.random_range(0..scenario.batches.len()),
                after: proof.mul_f64(rng.random_range(0.0..1.5)),
            };
            let (kind, victims) =
                (pick(rng, &kinds), pick(rng, &[1, 1, 1, 2, workers.div_ceil(20), workers.div_ceil(2)]));
            for _ in 0..if kind < WORKER_FAULT_KINDS { victims } else { 1 } {
                let fault = fault(rng, kind, &scenario, proof);
                scenario.faults.push((when, fault));
            }
        }
        scenario
    }

    /// A cluster in still more trouble: many slices of unlike cost for each worker, machines of several sizes, hangs,
    /// cancellations, and batches that crash their workers.
    pub fn mayhem(seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(32));
        let workers = pick(rng, &[1, 2, 3, 6, 12]);
        let slices = workers * pick(rng, &[1, 3, 7]);
        let mut scenario = Scenario::chaos_on(seed, slices, workers);
        let mixed: &[Kind] = &[Kind::ORDINARY, Kind { threads: 4, slowness: 1.0 }, Kind { threads: 1, slowness: 3.0 }];
        scenario.machines.kinds = pick(rng, &[&[Kind::ORDINARY], mixed, &[Kind { threads: 3, slowness: 1.0 }]]);
        scenario.machines.runs_max *= pick(rng, &[1, 4]);
        scenario.config.workers_min = pick(rng, &[1, scenario.config.workers_min]);
        let spread = pick(rng, &[1.0_f32, 3.0]);
        scenario.keys[0].workload.slice_costs =
            (0..slices).map(|_| spread.powf(rng.random_range(-1.0..=1.0))).collect();

        let proof = scenario.machines.msm * 16 * slices / workers;
        for batch in 0..scenario.batches.len() {
            let when = When { batch, after: proof.mul_f64(rng.random_range(0.0..1.2)) };
            let length = pick(rng, &[proof, proof * 10, Duration::from_secs(100)]);
            match rng.random_range(0..6) {
                0 => {
                    let slice = rng.random_range(0..slices);
                    scenario.batches[batch].flaw =
                        Some(if slice % 2 == 0 { Flaw::Poison(slice) } else { Flaw::HangsFrom(slice) });
                }
                1 => scenario.faults.push((when, Fault::Cancel { batch })),
                2 => {
                    let victims = (0..pick(rng, &[1, workers.div_ceil(3)])).map(Target::Worker);
                    scenario.faults.extend(victims.map(|target| (when, Fault::Hang { target, length })));
                }
                _ => {}
            }
        }
        scenario
    }

    /// The same scenario, with workers that reply for groups however few slices they have. Some lies are told in sums.
    #[must_use]
    pub fn in_groups(mut self) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed.rotate_left(16));
        self.config.tuning.ungrouped_slices_max = pick(rng, &[0, 0, 2]);
        self.config.tuning.group_slices_max = pick(rng, &[2, 3, 16]);
        for (_, fault) in &mut self.faults {
            if let Fault::Lie { lie, .. } = fault {
                *lie = pick(rng, &[*lie, *lie, Lie::Sum]);
            }
        }
        self
    }
}

const WORKER_FAULT_KINDS: u32 = 7;
pub(crate) const FAULT_KINDS: u32 = 12;

pub(crate) fn pick<T: Copy>(rng: &mut ChaCha8Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

fn machines(rng: &mut ChaCha8Rng) -> Machines {
    Machines {
        msm: Duration::from_millis(pick(rng, &[1, 30, 30, 200])),
        spread: pick(rng, &[0.0, 0.15, 0.5]),
        noisy_spell: Duration::from_secs(1),
        cost_error: pick(rng, &[1.0, 1.5, 4.0]),
        cores: pick(rng, &[None, None, Some(2)]),
        hosts: pick(rng, &[None, Some(1), Some(3)]),
        runs_max: pick(rng, &[1, 2, 2, 5]),
        ..Machines::REAL
    }
}

fn config(rng: &mut ChaCha8Rng, slices: u32, workers: u32) -> Config {
    let mut config = Config::new(workers);
    config.workers_min = (workers * 3).div_ceil(4);
    let copies = pick(rng, &[1, 2, 4]);
    // Where a worker has only one or two slices, it may hold more copies.
    let extra_copies = pick(rng, &[0, 3]);
    config.tuning.key_copies = Some(copies + if slices <= 2 * workers { extra_copies } else { 0 });
    config.tuning.absence_max = Duration::from_secs(pick(rng, &[2, 120]));
    config.defaults.backlog_max = pick(rng, &[1, 3, 16]);
    config.tuning.batches_at_once = pick(rng, &[1, 2, 2]);
    config
}

fn batch(rng: &mut ChaCha8Rng, slices: u32, proof: Duration) -> Batch {
    let flaws = [Flaw::Payment(rng.random_range(0..slices)), Flaw::Copy];
    Batch {
        flaw: rng.random_bool(0.15).then(|| pick(rng, &flaws)),
        waits_for_last: rng.random_bool(0.4),
        delay: pick(rng, &[Duration::ZERO, proof / 3, proof, Duration::from_secs(9)]),
        ..Batch::default()
    }
}

pub(crate) fn fault(rng: &mut ChaCha8Rng, kind: u32, scenario: &Scenario, proof: Duration) -> Fault {
    let config = &scenario.config;
    let targets = [
        Target::Worker(rng.random_range(0..config.workers_expected)),
        Target::Serving(rng.random_range(0..scenario.keys[0].workload.slices())),
    ];
    let target = pick(rng, &targets);
    let longest = if rng.random_bool(0.03) { 150 } else { 20 };
    let length = pick(rng, &[proof / 8, proof, Duration::from_secs(3), Duration::from_secs(longest)])
        .mul_f64(rng.random_range(0.5..1.0));
    match kind {
        0 => Fault::Kill { target, down: length, loses_disk: rng.random(), is_quiet: rng.random() },
        1 => Fault::Pause { target, length },
        2 => Fault::Cut { target, length },
        3 => Fault::Redial { target },
        4 => Fault::Slow { target, factor: pick(rng, &[2.0, 5.0, 50.0]), length },
        5 => Fault::Rot { target },
        6 => Fault::Drain { target },
        7 => {
            let replies: Vec<TaskId> = (model::tasks(false).replies() - model::PRODUCT).iter().collect();
            let (task, product) = (pick(rng, &replies), Lie::Reply(model::PRODUCT));
            let lies = [Lie::Reply(task), Lie::Commitments, product, Lie::Garbage(task), Lie::Refusal, Lie::Failure];
            // Only worker 0 may go on lying, and only where two others can outvote it.
            let lasts = config.workers_expected > 2 && rng.random_bool(0.3);
            let (target, times) = if lasts { (Target::Worker(0), u32::MAX) } else { (target, rng.random_range(1..3)) };
            Fault::Lie { target, lie: pick(rng, &lies), times }
        }
        8 => Fault::KillLeader { down: length },
        9 => Fault::PauseLeader { length },
        10 => Fault::CutLeader { length },
        _ => Fault::FillStore { length },
    }
}
