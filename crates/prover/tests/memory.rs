//! A prover keeps to its budget. This is a program of its own, since it measures the whole process.
#![cfg(target_os = "linux")]

use std::sync::Arc;

use bytes::Bytes;
use tutti_circuit::random::{Params, Random};
use tutti_circuit::{
    BatchError, Circuit, Example, Footprint, Layout, NoWitness, Shape, SliceId, Split, Unavailable, Witness,
};
use tutti_kernels::{Backend, Scalar, msm_thread_bytes};
use tutti_prover::{Bls12_381, Bn254, Budget, Curve, Prover, SliceKey, Task};

/// Tells this program to check one case, in a process of its own.
const CASE: &str = "TUTTI_MEMORY_CASE";

const ROWS_LOG2: u32 = 16;

/// The most that one more thread may take for its MSMs, on either curve and at any size.
const THREAD_BYTES_MAX: usize = 10 << 20;

#[derive(Clone, Copy, Debug)]
struct Case {
    budget_mib: usize,
    expected: u32,
    threads: usize,
    own_templates: bool,
    runs_max: usize,
    /// How many of the threads work on each task together.
    threads_per_task: usize,
    check: fn(Case, &Budget),
}

const fn case(budget_mib: usize, expected: u32, threads: usize, own_templates: bool, runs_max: usize) -> Case {
    Case { budget_mib, expected, threads, own_templates, runs_max, threads_per_task: 1, check: check::<Bn254> }
}

/// The least for one run and for two, then budgets whose caches must give way. Last come the least budgets for many
/// threads, side by side and together, and for the curve with the larger points, and then three circuits in one budget.
const CASES: [Case; 13] = [
    case(37, 1, 1, false, 1),
    case(45, 2, 1, false, 2),
    case(59, 1, 1, false, 3),
    case(90, 1, 1, false, 7),
    case(90, 2, 1, false, 7),
    case(110, 2, 2, false, 7),
    case(160, 1, 1, false, 16),
    case(110, 2, 1, true, 6),
    case(131, 4, 4, false, 4),
    Case { threads_per_task: 8, ..case(58, 1, 8, false, 1) },
    Case { check: check::<Bls12_381>, ..case(41, 1, 1, false, 1) },
    Case { check: check::<Bls12_381>, threads_per_task: 4, ..case(103, 2, 8, false, 2) },
    Case { check: check_circuits_in_turn, ..case(90, 2, 1, false, 0) },
];

/// The templates of circuits that have no run stay in memory, so the next circuit's `runs_max` must count them.
const IDLE_CIRCUITS: Case = Case { check: check_beside_idle_circuits, ..case(90, 1, 1, false, 7) };

#[test]
fn more_runs_than_expected_keep_to_the_budget() {
    if let Ok(index) = std::env::var(CASE) {
        let case = *CASES.get(index.parse::<usize>().unwrap()).unwrap_or(&IDLE_CIRCUITS);
        tutti_kernels::unmap_large_blocks_when_freed();
        let before_kib = status_kib("RssAnon");
        Backend::current().run(1, || (case.check)(case, &Budget::new(case.budget_mib << 20, case.threads)));
        let peak_kib = status_kib("VmHWM") - status_kib("RssFile") - before_kib;
        println!("{peak_kib} KiB at the peak");
        // `Unshared` holds one more template, to copy from.
        let excused_kib = if case.own_templates { (16 << ROWS_LOG2) / 1024 } else { 0 };
        return assert!(peak_kib - excused_kib <= case.budget_mib << 10, "the peak is over the budget");
    }
    // Each process measures only itself, and in turn they take over five minutes.
    let outputs = std::thread::scope(|scope| {
        let checks = Vec::from_iter((0..CASES.len()).map(|index| scope.spawn(move || check_in_a_process(index))));
        Vec::from_iter(checks.into_iter().map(|check| check.join().unwrap()))
    });
    for (case, output) in CASES.iter().zip(outputs) {
        assert!(output.status.success(), "{case:?}: {}", String::from_utf8_lossy(&output.stdout));
    }
}

#[test]
fn runs_beside_idle_circuits_keep_to_the_budget() {
    let output = check_in_a_process(CASES.len());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn an_idle_circuit_gives_up_the_templates_that_are_its_slices_own() {
    let budget = Budget::new(16 << 20, 1);
    let random = Random::new(Params { rows_log2: 12, slices: 8, plain: false }).unwrap();
    let idle = Prover::<Bn254>::new(Arc::new(Unshared(random)), &budget);
    idle.set_expected_slices(&[0, 1, 2, 3]);
    let mut keys = Vec::new();
    while !budget.is_exceeded() {
        keys.push(budget.reserve(1 << 19));
    }
    idle.unload_waiting();
    assert!(!budget.is_exceeded());
}

fn check_in_a_process(index: usize) -> std::process::Output {
    let mut program = std::process::Command::new(std::env::current_exe().unwrap());
    program.arg("more_runs_than_expected").env(CASE, index.to_string()).output().unwrap()
}

/// The budget allows for whatever a thread says that it takes, so only this notices if that grows.
#[test]
fn no_thread_takes_more_than_its_bound() {
    fn check<C: Curve>() {
        for rows_log2 in 2..=28 {
            for threads in [1, 2, 3, 8, 64] {
                let bytes = msm_thread_bytes::<C::G1>(1 << rows_log2, threads);
                assert!(bytes <= THREAD_BYTES_MAX, "{bytes} bytes for 2^{rows_log2} rows on {threads} threads");
            }
        }
    }
    for backend in Backend::available() {
        backend.run(1, check::<Bn254>);
        backend.run(1, check::<Bls12_381>);
    }
}

fn check<C: Curve>(case: Case, budget: &Budget) {
    assert_eq!(run_batches::<C>(case, budget, ROWS_LOG2).runs_max(), case.runs_max);
}

/// Each prover stays, with whatever caches the next leaves it.
fn check_circuits_in_turn(case: Case, budget: &Budget) {
    let first = run_batches::<Bn254>(case, budget, ROWS_LOG2 - 1);
    let second = run_batches::<Bls12_381>(case, budget, ROWS_LOG2);
    let _all = (first, second, run_batches::<Bn254>(case, budget, ROWS_LOG2 - 1));
}

fn check_beside_idle_circuits(case: Case, budget: &Budget) {
    let idle = |_| {
        let random = Random::new(Params { rows_log2: ROWS_LOG2, slices: 8, plain: false }).unwrap();
        let prover = Prover::<Bn254>::new(Arc::new(random), budget);
        prover.set_expected_slices(&[0]);
        prover
    };
    let _idle = Vec::from_iter((0..6).map(idle));
    run_batches::<Bn254>(case, budget, ROWS_LOG2);
}

/// Runs a batch of the expected slices, and then one of as many slices as fit, task by task.
fn run_batches<C: Curve>(case: Case, budget: &Budget, rows_log2: u32) -> Prover<C> {
    let params = Params { rows_log2, slices: 8, plain: false };
    let random = Random::<C::Scalar>::new(params).unwrap();
    let inputs = random.split(&random.generate(1)).unwrap().inputs;
    let circuit: Arc<dyn Circuit<C::Scalar>> =
        if case.own_templates { Arc::new(Unshared(random)) } else { Arc::new(random) };
    let shape = circuit.shape();
    let prover = Prover::<C>::new(circuit, budget);
    prover.set_expected_slices(&Vec::from_iter(0..case.expected));
    // No answer is checked here, so any points and challenges will do.
    let mut points = blake3::Hasher::new().finalize_xof();
    let challenges = [2, 3, 1, 14].map(|words| Bytes::from(vec![7; 32 * words]));
    let pool = |_| Backend::current().pool(case.threads_per_task);
    let pools = Vec::from_iter((0..case.threads / case.threads_per_task).map(pool));

    for slices in [case.expected, prover.runs_max().min(8) as u32] {
        let start = |slice: u32| {
            let run = prover.start(slice, &inputs[slice as usize]).unwrap();
            let room = budget.reserve(SliceKey::<C>::bytes(&shape));
            (run, SliceKey::read(&shape, &mut points).unwrap().holding(room))
        };
        let mut runs: Vec<_> = (0..slices).map(start).collect();
        (0..).zip(&runs).for_each(|(slice, (_, key))| while prover.precompute(slice, key) {});
        let runs_per_pool = runs.len().div_ceil(pools.len());
        for task in Task::ALL.into_iter().filter(|task| ![Task::A, Task::B, Task::Z].contains(task)) {
            std::thread::scope(|scope| {
                for (pool, runs) in pools.iter().zip(runs.chunks_mut(runs_per_pool)) {
                    let work =
                        || runs.iter_mut().for_each(|(run, key)| drop(run.run(task, Some(key), &challenges).unwrap()));
                    scope.spawn(|| pool.install(work));
                }
            });
        }
    }
    prover
}

/// A circuit that gives each slice a copy of the template.
struct Unshared<F>(Random<F>);

impl<F: Scalar> Circuit<F> for Unshared<F> {
    fn shape(&self) -> Shape {
        self.0.shape()
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let Layout { template, links } = self.0.layout(slice)?;
        Ok(Layout { template: Arc::new((*template).clone()), links })
    }

    fn footprint(&self) -> Footprint {
        Footprint { own_templates: true, ..self.0.footprint() }
    }

    fn batch_bytes_max(&self) -> usize {
        self.0.batch_bytes_max()
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        self.0.split(batch)
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        self.0.witness(slice, input)
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}

fn status_kib(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}
