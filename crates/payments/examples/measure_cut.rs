//! What a cut tree costs the packer and the leader, for 49,152 payments on BLS12-381: processor time, on one thread.
//! Only the split of a batch with no notes starts more threads, so read that by the clock.
//! It leaves out the signatures, which a cut does not change. Only `rollup` has blobs here. It needs Linux.
//!
//! `cargo run --release -p tutti-payments --example measure_cut -- [ACCOUNTS_MAX]`

use std::sync::Arc;
use std::time::Instant;

use ark_bls12_381::Fr;
use bytes::Bytes;
use tutti_circuit::Circuit;
use tutti_payments::{CHAIN_ID_DEFAULT, Design, Packing, Params, Payments, Role, RollupRules, State};

const PAYMENTS: u32 = 49_152;
const ACCOUNTS: u32 = 1 << 20;

fn main() {
    let accounts_max = std::env::args().nth(1).map(|text| text.parse().expect("a number"));
    let params = Params::new(19, 4096, Some(PAYMENTS));
    let accounts = accounts_max.unwrap_or(ACCOUNTS).min(ACCOUNTS);
    measure::<Fr>(params, accounts);
    measure::<Fr>(params.with_best_cut::<Fr>(accounts_max).unwrap(), accounts);
    measure::<RollupRules>(params.for_rollup().with_best_cut::<RollupRules>(accounts_max).unwrap(), accounts);
}

fn measure<R: Design>(params: Params, accounts: u32) {
    let circuit = Arc::new(Payments::<R>::new(params).unwrap());
    let genesis = State::<R>::for_tests(accounts, CHAIN_ID_DEFAULT);
    let payments = genesis.make_up_payments(1, PAYMENTS, None);
    let cases = match circuit.cut() {
        None => vec![("no cut", None)],
        cut => vec![("a cut, with notes", cut), ("a cut, with no notes", None)],
    };

    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        for (name, cut) in cases.repeat(3) {
            println!("\n`{}`, {name}", R::KIND);
            let mut state = genesis.clone();
            let mut packer = state.packer(Packing { unchecked: true, cut, ..circuit.packing() });
            time("pack, as it fills", || payments.chunks(256).for_each(|some| packer.extend(some).unwrap()));
            let early = packer.take();
            let batch = Bytes::from([early.clone(), packer.finish()].concat());

            let mut splitter = circuit.clone().splitter();
            time("split, as it fills", || splitter.advance(&early).unwrap());
            let split = time("split, at the seal", || splitter.finish(&batch).unwrap());
            let late = (0..).zip(&split.inputs).filter(|&(slice, _)| circuit.role(slice) < Role::Slots);
            let late_bytes: usize = late.map(|(_, input)| input.len()).sum();
            println!("the batch has {} bytes, and the inputs that wait for the seal {late_bytes}", batch.len());
        }
    });
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let milliseconds = || {
        let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        statistics.split(' ').next().unwrap().parse::<u64>().unwrap() / 1_000_000
    };
    let (start, began) = (milliseconds(), Instant::now());
    let result = work();
    println!(
        "{what:22}{:6} ms on this thread, {:6} ms by the clock",
        milliseconds() - start,
        began.elapsed().as_millis()
    );
    result
}
