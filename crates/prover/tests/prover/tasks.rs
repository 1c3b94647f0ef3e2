//! Tasks in any order, with any budget, on any thread: each reply is that of the plain run.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use proptest::prelude::*;
use tutti_circuit::random::{Params, Random};
use tutti_kernels::Backend;
use tutti_prover::bench::{Machine, Share};
use tutti_prover::{Bn254, Budget, ComputeError, Prover, SliceKey, SliceRun, Task};

use crate::cluster::Cluster;

const SLICES: u32 = 4;

/// What a prover's caches leave unspent. It is far more than these small slices' caches take.
const SLACK_BYTES: usize = 2 << 20;

/// A cluster, and for each of two batch ids and each slice, the challenges and each task's reply from a fresh run.
struct Known {
    cluster: Cluster<Bn254>,
    by_batch: [Vec<Replies>; 2],
}

struct Replies {
    challenges: Vec<Bytes>,
    by_task: BTreeMap<Task, Bytes>,
}

/// With fifth powers, and with plain gates.
static KNOWN: LazyLock<[Known; 2]> = LazyLock::new(|| {
    [false, true].map(|plain| {
        let mut cluster = Cluster::<Bn254>::random(6, SLICES, plain);
        let by_batch = [1, 2].map(|batch_id| {
            cluster.batch_id = batch_id;
            let replies = |(slice, challenges): (u32, Vec<Bytes>)| {
                let key = cluster.slice_keys.get(slice as usize);
                let reply = |task| (task, cluster.start(slice).run(task, key, &challenges).unwrap());
                Replies { by_task: Task::ALL.map(reply).into(), challenges }
            };
            (0..).zip(cluster.prove().told).map(replies).collect()
        });
        Known { cluster, by_batch }
    })
});

impl Known {
    /// A prover with so many 64ths of the way from the budget that has no caches to the one that has all.
    fn prover(&self, sixty_fourths: usize, threads: usize) -> Prover<Bn254> {
        let circuit = &self.cluster.circuit;
        let useful =
            Prover::<Bn254>::memory_bytes_useful(&circuit.shape(), circuit.footprint(), SLICES as usize, threads);
        let without_caches = useful.start() + SLACK_BYTES;
        Prover::new(
            circuit.clone(),
            &Budget::new(without_caches + (useful.end() - without_caches) * sixty_fourths / 64, threads),
        )
    }

    fn start(&self, prover: &Prover<Bn254>, slice: u32) -> SliceRun<Bn254> {
        prover.start(slice, &self.cluster.split.inputs[slice as usize]).unwrap()
    }

    fn check(&self, run: &mut SliceRun<Bn254>, slice: u32, batch: usize, task: Task) {
        let Replies { challenges, by_task } = &self.by_batch[batch][slice as usize];
        let key = self.cluster.slice_keys.get(slice as usize).filter(|_| task.needs_key());
        let reply = run.run(task, key, &challenges[..task.challenges_needed()]).unwrap();
        assert_eq!(reply, by_task[&task], "slice {slice}, {task:?}");
        assert_eq!(reply.len(), task.reply_bytes::<Bn254>());
    }
}

#[derive(Clone, Debug)]
enum Step {
    Run { slice: u32, batch: usize, task: Task },
    Drop(u32),
    Precompute { slice: u32, parts: usize },
    Expect(Vec<u32>),
}

fn step() -> impl Strategy<Value = Step> {
    let batch = prop_oneof![4 => Just(0), 1 => Just(1)];
    let run = (0..SLICES, batch, prop::sample::select(&Task::ALL));
    prop_oneof![
        12 => run.prop_map(|(slice, batch, task)| Step::Run { slice, batch, task }),
        1 => (0..SLICES).prop_map(Step::Drop),
        3 => (0..SLICES, 8..40usize).prop_map(|(slice, parts)| Step::Precompute { slice, parts }),
        1 => prop::collection::vec(0..SLICES + 1, 0..5).prop_map(Step::Expect),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_order_of_tasks_and_challenges_gives_the_same_replies(
        plain: bool,
        sixty_fourths in prop_oneof![0..=64usize, 64..400usize],
        steps in prop::collection::vec(step(), 1..60),
    ) {
        let known = &KNOWN[usize::from(plain)];
        let prover = known.prover(sixty_fourths, 1);
        let mut runs = BTreeMap::new();
        Backend::current().run(1, || {
            prover.set_expected_slices(&[0, 1]);
            for step in steps {
                match step {
                    Step::Run { slice, batch, task } => {
                        known.check(runs.entry(slice).or_insert_with(|| known.start(&prover, slice)), slice, batch, task);
                    }
                    Step::Drop(slice) => drop(runs.remove(&slice)),
                    Step::Precompute { slice, parts } => {
                        (0..parts).for_each(|_| _ = prover.precompute(slice, &known.cluster.slice_keys[slice as usize]));
                    }
                    Step::Expect(slices) => prover.set_expected_slices(&slices),
                }
            }
        });
    }
}

#[test]
fn threads_that_share_a_prover_give_the_same_replies() {
    let known = &KNOWN[0];
    for sixty_fourths in (0..=64).step_by(8) {
        let prover = &known.prover(sixty_fourths, SLICES as usize);
        let work = |slice| {
            for batch in [0, 1, 0] {
                let mut run = known.start(prover, slice);
                Task::ALL.into_iter().for_each(|task| known.check(&mut run, slice, batch, task));
                prover.set_expected_slices(&[slice]);
            }
        };
        std::thread::scope(|scope| {
            for slice in 0..SLICES {
                scope.spawn(move || Backend::current().run(1, || work(slice)));
            }
        });
    }
}

#[test]
fn copies_of_a_key_serve_only_that_key() {
    let known = &KNOWN[0];
    let prover = known.prover(1000, 1);
    let [key, other_key] = &[1, 2].map(|slice| copy_of(&known.cluster.slice_keys[slice]));
    assert!(!prover.precompute(1, key), "the slice is not expected");
    prover.set_expected_slices(&[1]);
    for key in [other_key, key] {
        let parts = (0..100).take_while(|_| prover.precompute(1, key)).count();
        assert!((1..100).contains(&parts));
        let mut run = known.start(&prover, 1);
        Task::ALL.into_iter().for_each(|task| known.check(&mut run, 1, 0, task));
        let Replies { challenges, .. } = &known.by_batch[0][1];
        for task in Task::ALL {
            assert_eq!(run.run(task, Some(key), challenges), run.run(task, Some(&copy_of(key)), challenges));
        }
    }
}

#[test]
fn each_task_comes_after_those_that_it_needs() {
    assert!(Task::ALL.is_sorted());
    for task in Task::ALL {
        assert!(task.needs().is_sorted() && task.needs().iter().all(|needed| *needed < task));
        for needed in task.needs() {
            assert!(needed.challenges_needed() <= task.challenges_needed() && !needed.needs_key());
            assert!(needed.needs().iter().all(|indirect| task.needs().contains(indirect)));
        }
    }
}

#[test]
fn a_request_without_what_it_needs_is_an_error() {
    let cluster = &KNOWN[0].cluster;
    let run = |task| cluster.start(0).run(task, None, &[]);
    assert_eq!(run(Task::A), Err(ComputeError::MissingKey { task: Task::A }));
    assert_eq!(run(Task::R1), Err(ComputeError::MissingChallenges { task: Task::R1, needed: 2, given: 0 }));
    assert!(cluster.prover.start(SLICES, &[]).is_err());
}

/// Workers' replies are compared when a slice is in dispute, which is just when its carries may be wrong.
#[test]
fn carries_that_do_not_follow_from_the_product_get_the_same_replies_whatever_is_cached() {
    let Known { cluster, by_batch } = &KNOWN[0];
    let mut challenges = by_batch[0][1].challenges.clone();
    challenges[1] = by_batch[0][2].challenges[1].clone();
    let (mut run, key) = (cluster.start(1), cluster.slice_keys.get(1));
    for task in Task::ALL {
        assert_eq!(run.run(task, key, &challenges).unwrap(), cluster.start(1).run(task, key, &challenges).unwrap());
    }
}

#[test]
fn an_alpha_of_zero_is_an_error() {
    let Known { cluster, by_batch } = &KNOWN[0];
    let mut challenges = by_batch[0][1].challenges.clone();
    challenges[2] = vec![0; 32].into();
    assert!(cluster.start(1).run(Task::Opening, cluster.slice_keys.get(1), &challenges).is_err());
}

#[test]
fn circuits_with_one_key_share_its_copies() {
    let budget = Budget::new(1 << 30, 1);
    let provers = KNOWN.each_ref().map(|known| Prover::new(known.cluster.circuit.clone(), &budget));
    let key = &copy_of(&KNOWN[0].cluster.slice_keys[1]);
    let [first, second] = provers.each_ref().map(|prover| {
        prover.set_expected_slices(&[1]);
        (0..100).take_while(|_| prover.precompute(1, key)).count()
    });
    assert!(second <= 3 && first > 3, "only each wire's sums are the circuit's own");
    for (known, prover) in KNOWN.iter().zip(&provers) {
        let Replies { challenges, by_task } = &known.by_batch[0][1];
        let mut run = known.start(prover, 1);
        Task::ALL
            .into_iter()
            .for_each(|task| assert_eq!(run.run(task, Some(key), challenges).unwrap(), by_task[&task]));
    }
}

#[test]
fn a_key_that_comes_late_gets_copies_in_place_of_the_sums_of_another() {
    const PARTS_OF_COPIES: usize = 16;
    const BUDGET_KEYS: usize = 1 << 13;
    let cluster = &KNOWN[0].cluster;
    let key_bytes = SliceKey::<Bn254>::bytes(&cluster.circuit.shape());
    let late_gets_copies = |parts_max: usize, other_keys: usize| {
        let budget = Budget::new(BUDGET_KEYS * key_bytes, 1);
        let prover = Prover::new(cluster.circuit.clone(), &budget);
        let [early, late] = &[1, 2].map(|slice| copy_of(&cluster.slice_keys[slice]));
        prover.set_expected_slices(&[1, 2]);
        let parts = (0..parts_max).take_while(|_| prover.precompute(1, early)).count();
        assert!(parts >= parts_max.min(PARTS_OF_COPIES + 1), "some wire has sums");
        let _room = budget.reserve(other_keys * key_bytes);
        prover.precompute(2, late)
    };
    let too_many = Vec::from_iter(0..BUDGET_KEYS).partition_point(|&keys| late_gets_copies(PARTS_OF_COPIES, keys));
    // That leaves room for two copies beside no sums, so three keys fewer leave room for five.
    assert!(late_gets_copies(100, too_many - 3));
}

/// A key without the shifted copies that other tests may have left in it.
fn copy_of(key: &SliceKey<Bn254>) -> SliceKey<Bn254> {
    let mut bytes = Vec::new();
    key.write(&mut bytes).unwrap();
    SliceKey::read(&KNOWN[0].cluster.circuit.shape(), &bytes[..]).unwrap()
}

#[test]
fn the_benchmark_proves_its_share() {
    let circuit = Random::new(Params { rows_log2: 6, slices: 4, plain: false }).unwrap();
    let batch = circuit.generate(1);
    let share =
        Share::<Bn254>::new(Arc::new(circuit), Machine { memory_bytes: 64 << 20, pools: 2, threads_per_pool: 1 });
    share.warm();
    share.precompute();
    assert!(share.prove(&batch).unwrap().by_task.into_keys().eq(Task::ALL));
}
