//! Tutti against halo2-axiom: the same `random-plain` circuit, on one core, alternately, with every proof verified.
//!
//!     cargo run --release --manifest-path bench/halo2/Cargo.toml -- 16 20
//!
//! The arguments are sizes, as log2 of the rows. Tutti's time includes its witness, its check of the gates, combining
//! and the final verification. halo2's is `create_proof` alone, with the witness handed to it.

mod peer;
mod tutti;

use std::sync::Arc;
use std::time::Instant;

use tutti_circuit::Circuit;
use tutti_circuit::random::{Params, Random};
use tutti_kernels::Backend;

const REPEATS: u64 = 3;

fn main() {
    let sizes: Vec<u32> = std::env::args().skip(1).map(|size| size.parse().expect("log2 of the rows")).collect();
    for rows_log2 in if sizes.is_empty() { vec![16, 20] } else { sizes } {
        compare(rows_log2);
    }
}

fn compare(rows_log2: u32) {
    let circuit = Arc::new(Random::new(Params { rows_log2, slices: 1, plain: true }).unwrap());
    let (ours, peer) =
        (tutti::Keys::new(circuit.clone()), peer::Keys::new(&circuit.layout(0).unwrap().template, rows_log2));
    let (mut of_peer, mut of_backends) = (Vec::new(), vec![Vec::new(); Backend::available().len()]);
    for seed in 0..REPEATS {
        let split = circuit.split(&circuit.generate(seed)).unwrap();
        let witness = circuit.witness(0, &split.inputs[0]).unwrap();
        of_peer.push(Backend::Portable.run(1, || peer.prove(&witness, &split.public_inputs)));
        for (backend, seconds) in Backend::available().iter().zip(&mut of_backends) {
            seconds.push(backend.run(1, || ours.prove(&split)));
        }
    }
    println!("2^{rows_log2} rows, halo2-axiom: {of_peer:.3?} s");
    for (backend, seconds) in Backend::available().iter().zip(of_backends) {
        let times = median(&of_peer) / median(&seconds);
        println!("2^{rows_log2} rows, Tutti, {backend}: {seconds:.3?} s, {times:.1} times as fast");
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64())
}

fn median(values: &[f64]) -> f64 {
    let mut values = values.to_vec();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
