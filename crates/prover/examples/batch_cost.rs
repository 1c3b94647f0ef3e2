//! What a batch of payments costs the workers, on BLS12-381 with blobs. It proves one slice of each kind, each on one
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
}

/// The seconds that a slice takes before the seal if its payments have come, and those that it takes after.
type Seconds = [f64; 2];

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
    let first_of_each = BTreeMap::from_iter((0..circuit.shape().active).rev().map(|slice| (role_of(slice), slice)));
    let seconds: BTreeMap<Role, Seconds> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(first_of_each.into_iter().map(|(role, slice)| {
            let (circuit, input) = (&circuit, &inputs[slice as usize]);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
            (role, scope.spawn(move || pool.install(|| time_slice(circuit.clone(), slice, input, case.repeats))))
        }));
        let median = |(role, thread): (Role, std::thread::ScopedJoinHandle<(f64, Vec<Seconds>)>)| {
            let (witness, seconds) = thread.join().unwrap();
            let [first, later] = seconds[seconds.len() / 2];
            let count = (0..circuit.shape().active).filter(|&slice| role_of(slice) == role).count();
            println!("{count:5} × {role:?}: {first:.2} + {later:.2} s, with a witness of {witness:.2} s");
            (role, if matches!(role, Role::Slots | Role::Signatures) { [first, later] } else { [0.0, first + later] })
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

/// The time of the witness alone, and the times of a warm worker, from the shortest. The challenges are made up, which
/// changes no task's work.
fn time_slice(circuit: Arc<dyn Circuit<Fr>>, slice: SliceId, input: &Bytes, repeats: usize) -> (f64, Vec<Seconds>) {
    let shape = circuit.shape();
    let key = SliceKey::generate(&Secrets::<Bls12_381>::from_seed(b"benchmark"), &shape, slice);
    let prover = Prover::<Bls12_381>::new(circuit.clone(), &Budget::new(MEMORY_BYTES, 1));
    prover.set_expected_slices(&[slice]);
    while prover.precompute(slice, &key) {}

    let mut scalars = (2u64..).map(|number| Fr::from(number).inverse().unwrap().pow([5]));
    let time = |_| {
        let challenges = [2, 3, 1, 14].map(|words| Bytes::from_iter(scalars.by_ref().take(words).flat_map(to_word)));
        let (start, mut later) = (thread_seconds(), 0.0);
        let mut run = prover.start(slice, input).unwrap();
        for task in Task::of_circuit(false) {
            let task_start = thread_seconds();
            run.run(task, Some(&key), &challenges[..task.round() as usize]).unwrap();
            if task.challenges_needed() > 0 {
                later += thread_seconds() - task_start;
            }
        }
        [thread_seconds() - start - later, later]
    };
    let mut seconds = Vec::from_iter((0..repeats).map(time));
    seconds.sort_by(|a, b| (a[0] + a[1]).total_cmp(&(b[0] + b[1])));
    let start = thread_seconds();
    circuit.witness(slice, input).unwrap();
    (thread_seconds() - start, seconds)
}

fn thread_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}
