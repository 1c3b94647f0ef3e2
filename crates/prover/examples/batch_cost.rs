//! What a batch of payments costs the workers, on BLS12-381 with blobs. It proves one slice of each kind, each on one
//! thread, and multiplies their processor times by how many such slices each size has. It needs Linux.
//!
//!     cargo run --release -p tutti-prover --example batch_cost -- --uncut
//!     cargo run --release -p tutti-prover --example batch_cost -- --accounts-max 1048576 --sizes 12

use std::collections::BTreeMap;
use std::sync::Arc;

use ark_ff::Field;
use bytes::Bytes;
use clap::Parser;
use tutti_circuit::batch::to_word;
use tutti_circuit::{Circuit, SliceId};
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
    /// How many times each slice is proven. The median counts.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

fn main() {
    let case = Case::parse();
    let asked = Params { blobs: true, sizes: case.sizes, ..Params::new(case.rows_log2, 1 << 16, Some(case.payments)) };
    let params = if case.uncut { asked } else { asked.with_best_cut::<Fr>(case.accounts_max).unwrap() };
    let circuit = Arc::new(Payments::<Fr>::new(params).unwrap());
    println!(
        "{case:?}, {:?}, {} a slice, {} kernels",
        params.cut,
        circuit.per_slice(),
        tutti_kernels::Backend::current()
    );

    let mut state = State::for_tests(ACCOUNTS.min(case.accounts_max.unwrap_or(ACCOUNTS)), circuit.chain_id());
    let inputs = circuit.split(&tutti_payments::generate(&mut state, &circuit, Traffic::default())).unwrap().inputs;
    let first_of_each =
        BTreeMap::from_iter((0..circuit.shape().active).rev().map(|slice| (circuit.role(slice), slice)));
    let seconds: BTreeMap<Role, f64> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(first_of_each.into_iter().map(|(role, slice)| {
            let (circuit, input) = (&circuit, &inputs[slice as usize]);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
            (role, scope.spawn(move || pool.install(|| time_slice(circuit.clone(), slice, input, case.repeats))))
        }));
        let median = |(role, thread): (Role, std::thread::ScopedJoinHandle<Vec<f64>>)| {
            let seconds = thread.join().unwrap();
            let count = (0..circuit.shape().active).filter(|&slice| circuit.role(slice) == role).count();
            println!("{count:5} × {role:?}: {seconds:.2?} s");
            (role, seconds[seconds.len() / 2])
        };
        threads.into_iter().map(median).collect()
    });

    let cost = |active| (0..active).map(|slice| seconds[&circuit.role(slice)]).sum::<f64>();
    for size in circuit.sizes().iter() {
        let percent = 100.0 * cost(size.active) / cost(circuit.shape().active);
        println!(
            "{:6} payments, {:5} slices: {:7.0} CPU-seconds, {percent:5.1}%",
            size.capacity,
            size.active,
            cost(size.active)
        );
    }
}

/// The times of a warm worker, from the shortest. The challenges are made up, which changes no task's work.
fn time_slice(circuit: Arc<Payments<Fr>>, slice: SliceId, input: &Bytes, repeats: usize) -> Vec<f64> {
    let shape = circuit.shape();
    let key = SliceKey::generate(&Secrets::<Bls12_381>::from_seed(b"benchmark"), &shape, slice);
    let prover = Prover::<Bls12_381>::new(circuit, &Budget::new(MEMORY_BYTES, 1));
    prover.set_expected_slices(&[slice]);
    while prover.precompute(slice, &key) {}

    let mut scalars = (2u64..).map(|number| Fr::from(number).inverse().unwrap().pow([5]));
    let time = |_| {
        let challenges = [2, 3, 1, 14].map(|words| Bytes::from_iter(scalars.by_ref().take(words).flat_map(to_word)));
        let start = thread_seconds();
        let mut run = prover.start(slice, input).unwrap();
        for task in Task::of_circuit(false) {
            run.run(task, Some(&key), &challenges[..task.round() as usize]).unwrap();
        }
        thread_seconds() - start
    };
    let mut seconds = Vec::from_iter((0..repeats).map(time));
    seconds.sort_by(f64::total_cmp);
    seconds
}

fn thread_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}
