//! Times each step from made-up payments to one slice's witness, at the real batch's size.
//!
//! `cargo run --release -p tutti-payments --example measure -- [bn254|bls12-381] [ACCOUNTS] [PAYMENTS]`
//!
//! `RAYON_NUM_THREADS` sets the threads. The witness is also timed on one thread.

use std::time::Instant;

use tutti_circuit::Circuit;
use tutti_payments::{CHAIN_ID_DEFAULT, Packing, Params, PaymentField, Payments, State, Target, rewind_file};

fn main() {
    let number = |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"));
    let (accounts, payments) = (number(2, 1_000_000), number(3, 40_000));
    match std::env::args().nth(1).as_deref() {
        Some("bls12-381") => measure::<ark_bls12_381::Fr>(accounts, payments),
        _ => measure::<ark_bn254::Fr>(accounts, payments),
    }
}

fn measure<F: PaymentField>(accounts: u32, count: u32) {
    let params = Params::new(21, 512, Some(count));
    let circuit = time("make the circuit", || Payments::<F>::new(params).unwrap());
    let template = time("lay out a slice", || circuit.layout(0).unwrap().template);
    println!(
        "{} payments a slice, in {} rows and {} gates",
        circuit.per_slice(),
        template.rows.len(),
        template.gates.len()
    );

    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("state");
    let mut state = time("genesis", || State::<F>::for_tests(accounts, CHAIN_ID_DEFAULT));
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    for seed in 0..3 {
        println!();
        let payments = time("make up and sign", || state.make_up_payments(seed, count, None));
        let before = state.snapshot();
        let batch = time("check and pack", || state.pack(&payments, Packing::default()).unwrap());
        time("save the state", || state.save(&path, &before).unwrap());
        let record = std::fs::read_dir(path.with_added_extension("undo")).unwrap().next().unwrap().unwrap();
        println!("the state has {} bytes", path.metadata().unwrap().len());
        println!("an undo record has {} bytes", record.metadata().unwrap().len());
        let end = rewind_file(&path, Target::Back(0)).unwrap();
        time("undo the batch", || rewind_file(&path, Target::Back(1)).unwrap());
        time("redo it", || rewind_file(&path, Target::Checkpoint(end)).unwrap());
        state = time("load the state", || State::load(&path).unwrap());

        let split = time("split", || circuit.split(&batch).unwrap());
        let inputs: usize = split.inputs.iter().map(|input| input.len()).sum();
        println!("the batch has {} bytes, and its {} inputs {inputs}", batch.len(), split.inputs.len());
        let slice = split.inputs.len() / 2;
        let witness = || circuit.witness(slice as u32, &split.inputs[slice]).unwrap();
        time("witness", witness);
        let witness = time("witness, one thread", || one_thread.install(witness));
        template.check(slice as u32, &witness, if slice == 0 { &split.public_inputs } else { &[] }).unwrap();
    }
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what:22}{:9.1} ms", start.elapsed().as_secs_f64() * 1e3);
    result
}
