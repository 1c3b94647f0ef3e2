//! What a node's start and a batch's seal cost with the largest `rollup`: 49,152 payments in 12 sizes. The times are one thread's processor time.
//!
//! `cargo run --release -p tutti-payments --example measure_start`

use std::sync::Arc;

use bytes::Bytes;
use cpu_time::ThreadTime;
use tutti_circuit::{Circuit, digest};
use tutti_payments::{CHAIN_ID_DEFAULT, Cut, Packing, Params, Role, Rollup, RollupRules, State};

const PAYMENTS: u32 = 49_152;
const ACCOUNTS: u32 = 1 << 20;

fn main() {
    let cut = Some(Cut { height: 8, entries_log2: 16, branch_log2: 6 });
    let params = Params::new(18, 2048, Some(PAYMENTS)).for_rollup();
    let params = Params { sizes: 12, per_slice: Some(66), hash_slices: Some(1), cut, ..params };
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let circuit = one_thread.install(|| {
        let circuit = Arc::new(time("make the circuit", || Rollup::new(params).unwrap()));
        time("its first layout", || circuit.layout(0).unwrap());
        println!("{}", hex::encode(time("its digest", || digest(&*circuit).unwrap())));
        circuit
    });

    let mut state = State::<RollupRules>::for_tests(ACCOUNTS, CHAIN_ID_DEFAULT);
    let payments = state.make_up_payments(1, PAYMENTS, None);
    let mut packer = state.packer(Packing { unchecked: true, ..circuit.packing() });
    payments.chunks(256).for_each(|some| packer.extend(some).unwrap());
    let early = packer.take();
    let batch = Bytes::from([early.clone(), packer.finish()].concat());
    one_thread.install(|| {
        for _ in 0..3 {
            time("split a saved batch", || circuit.split(&batch).unwrap());
            let mut splitter = circuit.clone().splitter();
            splitter.advance(&early).unwrap();
            let inputs = time("split at the seal", || splitter.finish(&batch).unwrap()).inputs;
            for role in [Role::Head, Role::Collector, Role::Tree, Role::Slots, Role::Signatures] {
                let slices = Vec::from_iter((0..inputs.len() as u32).filter(|&slice| circuit.role(slice) == role));
                let (slice, input) = (slices[0], &inputs[slices[0] as usize]);
                let what = format!("one witness of {} {role:?}, from {} kB", slices.len(), input.len() / 1000);
                time(&what, || circuit.witness(slice, input).unwrap());
            }
        }
    });
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = ThreadTime::now();
    let result = work();
    println!("{:7.1} ms  {what}", began.elapsed().as_secs_f64() * 1e3);
    result
}
