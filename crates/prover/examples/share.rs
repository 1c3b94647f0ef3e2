//! Times one machine's share of a batch, task by task, on a fresh batch each time. Every proof is verified.
//!
//!     cargo run --release -p tutti-prover --example share -- payments 18 --payments 77  # one of 512 machines
//!     cargo run --release -p tutti-prover --example share -- payments 19 --payments 313 # one of 128
//!     cargo run --release -p tutti-prover --example share -- payments 21 --memory 2042  # one large slice

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use tutti_circuit::Circuit;
use tutti_circuit::random::{self, Random};
use tutti_payments::{PaymentField, Payments, State, Traffic};
use tutti_prover::bench::{Machine, Share};
use tutti_prover::{Bls12_381, Bn254, Curve, Round, Task};

const ACCOUNTS: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    Payments,
    Random,
    RandomPlain,
}

#[derive(Clone, Copy, Debug, Parser)]
struct Case {
    kind: Kind,
    rows_log2: u32,
    /// For `payments`, how many the machine has.
    #[arg(long, default_value_t = 77)]
    payments: u32,
    /// For `random`, the machine's slices: a power of two.
    #[arg(long, default_value_t = 1)]
    slices: u32,
    /// Use BLS12-381 instead of BN254.
    // This and the two switches below gain nothing: each measures a slower case. They are off so that the default is
    // a warm worker on BN254. Turn one on to see what that case costs: journal/slice-speed.md.
    #[arg(long)]
    bls: bool,
    /// How many slices are worked on side by side.
    #[arg(long, default_value_t = 1)]
    pools: usize,
    /// The threads that work on one slice.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The prover's budget, in MiB.
    #[arg(long, default_value_t = 3194)]
    memory: usize,
    /// Leave the warming to the first batch.
    // This and the next gain nothing: they show what warm caches are worth. Off, since a real worker warms. Turn them
    // on to time a stand-in, or a worker that never rests: journal/slice-memory.md.
    #[arg(long)]
    cold: bool,
    /// Leave out the work that a worker does only while it is idle.
    #[arg(long)]
    never_idle: bool,
    /// Drop every run before this round, from 1 to 5, to time a stand-in that takes a slice over there.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=5))]
    stand_in_from: Option<u8>,
    #[arg(long, default_value_t = 3)]
    batches: u64,
}

fn main() {
    let case = Case::parse();
    println!("{case:?}, {} kernels", tutti_kernels::Backend::current());
    if case.bls { measure::<Bls12_381>(case) } else { measure::<Bn254>(case) }
}

fn measure<C: Curve<Scalar: PaymentField>>(case: Case) {
    let (circuit, batches) = circuit_and_batches::<C::Scalar>(case);
    let slices = circuit.shape().active;
    let machine = Machine { memory_bytes: case.memory << 20, pools: case.pools, threads_per_pool: case.threads };
    let share = Share::<C>::new(circuit, machine);
    assert!(share.fits(), "{slices} slices do not fit in {} MiB", case.memory);
    // Resets the peak of resident memory, on Linux.
    let _ = std::fs::write("/proc/self/clear_refs", "5");
    if !case.cold {
        println!("warming: {:.3} s", share.warm().as_secs_f64());
    }
    if !case.cold && !case.never_idle {
        println!("precomputing: {:.3} s", share.precompute().as_secs_f64());
    }
    let slice_ms = |time: Duration| time.as_secs_f64() * 1e3 / f64::from(slices);
    let stand_in_from = case.stand_in_from.map(|round| Round::ALL[usize::from(round) - 1]);
    let mut all: Vec<_> = (batches.iter())
        .map(|batch| {
            let times = share.prove_standing_in(batch, stand_in_from).unwrap();
            let tasks = times.by_task.iter().map(|(task, &time)| format!("{} {:.1}", task.name(), slice_ms(time)));
            println!("{:.3} s; ms a slice: {}", times.total().as_secs_f64(), Vec::from_iter(tasks).join(", "));
            times
        })
        .collect();

    all.sort_by_key(|times| times.total());
    let median = &all[all.len() / 2];
    let msm = median.by_task[&Task::R1];
    let costs = median.by_task.iter().map(|(task, time)| format!("{} {:.2}", task.name(), time.div_duration_f64(msm)));
    println!("in MSMs: {}", Vec::from_iter(costs).join(", "));
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
    println!(
        "median {:.3} s, worst {:.3} s; {:.0} ms a slice; peak {} MiB",
        median.total().as_secs_f64(),
        all[all.len() - 1].total().as_secs_f64(),
        slice_ms(median.total()),
        peak_kib.unwrap_or(0) / 1024,
    );
}

fn circuit_and_batches<F: PaymentField>(case: Case) -> (Arc<dyn Circuit<F>>, Vec<Bytes>) {
    let Case { rows_log2, slices, .. } = case;
    let seeds = 0..case.batches;
    if case.kind == Kind::Payments {
        let params = tutti_payments::Params::new(rows_log2, 1 << 20, Some(case.payments));
        let slices = Payments::<F>::new(params).unwrap().shape().active.next_power_of_two();
        let circuit = Payments::<F>::new(tutti_payments::Params { slices, ..params }).unwrap();
        let mut state = State::for_tests(ACCOUNTS, circuit.chain_id());
        let traffic = seeds.map(|seed| Traffic { seed, payments: None, flaw: None });
        let batches = traffic.map(|traffic| tutti_payments::generate(&mut state, &circuit, traffic)).collect();
        (Arc::new(circuit), batches)
    } else {
        let circuit = Random::new(random::Params { rows_log2, slices, plain: case.kind == Kind::RandomPlain }).unwrap();
        let batches = seeds.map(|seed| circuit.generate(seed)).collect();
        (Arc::new(circuit), batches)
    }
}
