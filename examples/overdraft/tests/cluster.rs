//! The example on a cluster of real processes.

use std::process::Command;

#[test]
fn its_batches_are_proven_on_both_curves() {
    for curve in ["bn254", "bls12-381"] {
        // `bench` verifies every proof, and fails if one is wrong.
        let flags = "bench --slices 4 --rows-log2 10 --workers 3 --threads 1 --batches 2 --curve".split(' ');
        assert!(Command::new(env!("CARGO_BIN_EXE_overdraft")).args(flags).arg(curve).status().unwrap().success());
    }
}
