//! What a cut tree costs the packer and the leader, for 49,152 payments on BLS12-381: processor time, on one thread.
//! It leaves out the signatures and the blobs, which a cut does not change. It needs Linux.
//!
//! `cargo run --release -p tutti-payments --example measure_cut -- [ACCOUNTS_MAX]`

use std::sync::Arc;

use ark_bls12_381::Fr;
use bytes::Bytes;
use tutti_circuit::Circuit;
use tutti_payments::{CHAIN_ID_DEFAULT, Packing, Params, Payments, Role, State};

const PAYMENTS: u32 = 49_152;
const ACCOUNTS: u32 = 1 << 20;

fn main() {
    let accounts_max = std::env::args().nth(1).map(|text| text.parse().expect("a number"));
    let params = Params::new(19, 4096, Some(PAYMENTS));
    let [uncut, cut] = [params, params.with_best_cut::<Fr>(accounts_max).unwrap()]
        .map(|params| Arc::new(Payments::<Fr>::new(params).unwrap()));
    let genesis = State::<Fr>::for_tests(accounts_max.unwrap_or(ACCOUNTS).min(ACCOUNTS), CHAIN_ID_DEFAULT);
    let payments = genesis.make_up_payments(1, PAYMENTS, None);
    let cases =
        [("no cut", &uncut, None), ("a cut, with notes", &cut, cut.cut()), ("a cut, with no notes", &cut, None)];

    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        for (name, circuit, cut) in cases.repeat(3) {
            println!("\n{name}");
            let mut state = genesis.clone();
            let per_slice = Some(circuit.per_slice());
            let mut packer = state.packer(Packing { unchecked: true, per_slice, cut, ..Packing::default() });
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
    let start = milliseconds();
    let result = work();
    println!("{what:22}{:6} ms", milliseconds() - start);
    result
}
