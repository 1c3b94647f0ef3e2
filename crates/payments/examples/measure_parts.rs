//! What the parts of the circuit `rollup` cost, beside those of `payments`: the least time of several runs, on one thread.
//!
//! `cargo run --release -p tutti-payments --example measure_parts -- [WORDS]`, to time only what has those words

use std::hint::black_box;
use std::time::Instant;

use ark_ff::Field;
use tutti_circuit::Circuit;
use tutti_kernels::Backend;
use tutti_payments::parts::signature::{Secret, sign_all, verify_all};
use tutti_payments::parts::{Fr, hash};
use tutti_payments::{CHAIN_ID_DEFAULT, Design, Params, Payments, Role, RollupRules, State};

const ROWS_LOG2: u32 = 18;
const RUNS: usize = 25;
const SIGNATURES: usize = 4096;

fn main() {
    let drafts = Vec::from_iter((1..=SIGNATURES as u64).map(|k| (Secret::from(k).inverse().unwrap(), Fr::from(k))));
    let signed = sign_all(&drafts);
    let (left, right): (Vec<_>, Vec<_>) = signed.iter().map(|signed| (signed.key, signed.signature.s)).unzip();
    let params = Params::new(ROWS_LOG2, 4096, Some(49_152));
    let witnesses = [slices::<Fr>(params), slices::<RollupRules>(params.for_rollup())];

    for backend in Backend::available() {
        backend.run(1, || {
            time("a hash in a chain", 1000, || right[..1000].iter().copied().reduce(hash::compress));
            for count in [2, 4, 16, 64, 255, 256, SIGNATURES] {
                time(&format!("a hash among {count}"), count, || hash::compress_all(&left[..count], &right[..count]));
            }
            time("signing", SIGNATURES, || sign_all(&drafts));
            time("checking alone", 1, || signed[0].verify());
            for count in [8, 64, SIGNATURES] {
                time(&format!("checking among {count}"), count, || verify_all(&signed[..count]));
            }
            witnesses.iter().for_each(|time_witnesses| time_witnesses());
        });
    }
}

/// Gives what times the witness of a full hash slice, and of a full plain slice.
fn slices<R: Design<Field = Fr>>(params: Params) -> Box<dyn Fn() + Sync> {
    let circuit = Payments::<R>::new(params.with_best_cut::<R>(None).unwrap()).unwrap();
    let mut state = State::<R>::for_tests(1 << 16, CHAIN_ID_DEFAULT);
    let batch = state.pack(&state.make_up_payments(1, 1024, None), circuit.packing()).unwrap();
    let inputs = circuit.split(&batch).unwrap().inputs;
    Box::new(move || {
        for (role, name) in [(Role::Slots, "hash"), (Role::Signatures, "plain")] {
            let slice = (0..).find(|&slice| circuit.role(slice) == role).unwrap();
            let what = format!("{}'s {name} slice", R::KIND);
            time(&what, 1, || circuit.witness(slice, &inputs[slice as usize]).unwrap());
        }
    })
}

fn time<T>(what: &str, count: usize, work: impl Fn() -> T) {
    let what = format!("{}: {what}", Backend::current());
    if std::env::args().nth(1).is_some_and(|words| !what.contains(&words)) {
        return;
    }
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    println!("{what:36}{:10.2} µs", (0..RUNS).map(once).min().unwrap().as_secs_f64() * 1e6 / count as f64);
}
