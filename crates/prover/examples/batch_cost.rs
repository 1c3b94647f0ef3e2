//! What a batch of payments costs the workers, on BLS12-381 with blobs. It proves a slice of each kind, each on one
//! thread, and multiplies their processor times by how many such slices each size has. It needs Linux.
//!
//!     cargo run --release -p tutti-prover --example batch_cost -- --rollup --sizes 12
//!     cargo run --release -p tutti-prover --example batch_cost -- --uncut
//!     cargo run --release -p tutti-prover --example batch_cost -- --accounts-max 1048576 --sizes 12

use std::collections::BTreeMap;
use std::sync::Arc;

use ark_ff::Field;
use bytes::Bytes;
use clap::Parser;
use tutti_circuit::batch::to_word;
use tutti_circuit::{Circuit, Size, SliceId};
use tutti_payments::{Params, Payments, Role, State, Traffic};
use tutti_prover::{Bls12_381, Budget, Prover, Secrets, SliceKey, Task};

type Fr = <Bls12_381 as tutti_verifier::Curve>::Scalar;

const ACCOUNTS: u32 = 1 << 18;
const MEMORY_BYTES: usize = 3200 << 20;

#[derive(Clone, Copy, Debug, Parser)]
struct Case {
    #[arg(long, default_value_t = 49_152)]
    payments: u32,
    #[arg(long, default_value_t = 19)]
    rows_log2: u32,
    #[arg(long)]
    accounts_max: Option<u32>,
    #[arg(long, default_value_t = 1)]
    sizes: u32,
    /// Hash every payment's paths up to the root.
    // It gains nothing: it is the circuit to compare with. journal/cut-tree.md has both.
    #[arg(long)]
    uncut: bool,
    /// The circuit `rollup`, and not `payments`.
    #[arg(long, conflicts_with = "uncut")]
    rollup: bool,
    /// Which traffic to make up.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many times each slice is proven. The median counts.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Prove so many slices of each common kind at once, as a busy machine does.
    #[arg(long, default_value_t = 1)]
    side_by_side: usize,
    /// Make no shifted copies of the keys, as for a slice that a worker has only just taken over.
    #[arg(long)]
    stand_in: bool,
}

/// The seconds that each task takes.
type Seconds = BTreeMap<Task, f64>;

fn main() {
    let case = Case::parse();
    let asked = Params { blobs: true, sizes: case.sizes, ..Params::new(case.rows_log2, 1 << 16, Some(case.payments)) };
    let accounts = ACCOUNTS.min(case.accounts_max.unwrap_or(ACCOUNTS));
    let traffic = Traffic { seed: case.seed, ..Traffic::default() };
    println!("{case:?}, {} kernels", tutti_kernels::Backend::current());
    if case.rollup {
        let params = asked.for_rollup().with_best_cut::<tutti_payments::RollupRules>(case.accounts_max).unwrap();
        let circuit = Arc::new(tutti_payments::Rollup::new(params).unwrap());
        let batch = tutti_payments::generate(&mut State::for_tests(accounts, 1), &circuit, traffic);
        return report(case, circuit.clone(), |slice| circuit.role(slice), &batch);
    }
    let params = if case.uncut { asked } else { asked.with_best_cut::<Fr>(case.accounts_max).unwrap() };
    let circuit = Arc::new(Payments::<Fr>::new(params).unwrap());
    let batch = tutti_payments::generate(&mut State::for_tests(accounts, circuit.chain_id()), &circuit, traffic);
    report(case, circuit.clone(), |slice| circuit.role(slice), &batch);
}

fn report(case: Case, circuit: Arc<dyn Circuit<Fr>>, role_of: impl Fn(SliceId) -> Role, batch: &Bytes) {
    let start = thread_seconds();
    let inputs = circuit.split(batch).unwrap().inputs;
    println!("{} bytes, split in {:.2} s", batch.len(), thread_seconds() - start);
    let mut by_role = BTreeMap::<Role, Vec<SliceId>>::new();
    (0..circuit.shape().active).for_each(|slice| by_role.entry(role_of(slice)).or_default().push(slice));
    let is_early = |role| matches!(role, Role::Slots | Role::Signatures);
    let seconds: BTreeMap<Role, [f64; 2]> = std::thread::scope(|scope| {
        let start = |&slice: &SliceId| {
            let (circuit, input) = (circuit.clone(), &inputs[slice as usize]);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
            scope.spawn(move || pool.install(|| time_slice(circuit, slice, input, case)))
        };
        let threads = Vec::from_iter(by_role.iter().map(|(&role, slices)| {
            (role, Vec::from_iter(slices.iter().take(if is_early(role) { case.side_by_side } else { 1 }).map(start)))
        }));
        let median = |(role, threads): (Role, Vec<std::thread::ScopedJoinHandle<Vec<Seconds>>>)| {
            let runs = Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
            let (mut parts, mut by_task) = ([0.0; 2], String::new());
            for task in Task::ALL {
                let mut seconds = Vec::from_iter(runs.iter().map(|run| run[&task]));
                seconds.sort_by(f64::total_cmp);
                parts[usize::from(task.challenges_needed() > 0)] += seconds[seconds.len() / 2];
                by_task += &format!(" {} {:.0}", task.name(), 1e3 * seconds[seconds.len() / 2]);
            }
            let [first, later] = parts;
            println!("{:5} × {role:?}: {first:.2} + {later:.2} s. In ms:{by_task}", by_role[&role].len());
            (role, if is_early(role) { parts } else { [0.0, first + later] })
        };
        threads.into_iter().map(median).collect()
    });

    let cost = |active| [0, 1].map(|part| (0..active).map(|slice| seconds[&role_of(slice)][part]).sum::<f64>());
    let full: f64 = cost(circuit.shape().active).iter().sum();
    for Size { active, capacity } in circuit.sizes().iter() {
        let [before, after] = cost(*active);
        let (all, percent) = (before + after, 100.0 * (before + after) / full);
        println!(
            "{capacity:6} payments, {active:5} slices: {all:7.1} CPU-seconds, {percent:5.1}%, {after:7.1} after the seal"
        );
    }
}

/// The times of a warm worker, for each repeat. The challenges are made up, which changes no task's work.
fn time_slice(circuit: Arc<dyn Circuit<Fr>>, slice: SliceId, input: &Bytes, case: Case) -> Vec<Seconds> {
    let key = SliceKey::generate(&Secrets::<Bls12_381>::from_seed(b"benchmark"), &circuit.shape(), slice);
    let prover = Prover::<Bls12_381>::new(circuit, &Budget::new(MEMORY_BYTES, 1));
    prover.set_expected_slices(&[slice]);
    while !case.stand_in && prover.precompute(slice, &key) {}

    let mut scalars = (2u64..).map(|number| Fr::from(number).inverse().unwrap().pow([5]));
    let time = |_| {
        let challenges = [2, 3, 1, 14].map(|words| Bytes::from_iter(scalars.by_ref().take(words).flat_map(to_word)));
        let mut last = thread_seconds();
        let mut run = prover.start(slice, input).unwrap();
        let time_task = |task: Task| {
            run.run(task, Some(&key), &challenges[..task.round() as usize]).unwrap();
            let start = std::mem::replace(&mut last, thread_seconds());
            (task, last - start)
        };
        Task::of_circuit(false).map(time_task).collect()
    };
    (0..case.repeats).map(time).collect()
}

fn thread_seconds() -> f64 {
    // The kernel brings the count up to date only at a tick, or when the thread yields.
    std::thread::yield_now();
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}
