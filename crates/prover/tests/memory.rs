//! A prover keeps to its budget. This is a program of its own, since it measures the whole process.
#![cfg(target_os = "linux")]

use std::ops::ControlFlow;
use std::sync::Arc;

use ark_bn254::Fr;
use bytes::Bytes;
use tutti_circuit::Circuit;
use tutti_circuit::random::{Params, Random};
use tutti_kernels::Backend;
use tutti_prover::{Bn254, Prover, SliceKey};
use tutti_work::Piece;

/// The budget in MiB, and the runs, for the test that this program starts in a process of its own.
const CASE: &str = "TUTTI_MEMORY_CASE";

#[test]
fn runs_that_interrupt_each_other_keep_to_the_budget() {
    if let Ok(case) = std::env::var(CASE) {
        let (mib, runs) = case.split_once(' ').unwrap();
        return Backend::current().run(1, || check(mib.parse().unwrap(), runs.parse().unwrap()));
    }
    // The least for one run and for two, then each just enough to be fast, then two with everything cached.
    for case in ["40 1", "58 2", "62 1", "82 2", "120 2"] {
        let output = std::process::Command::new(std::env::current_exe().unwrap()).env(CASE, case).output().unwrap();
        assert!(output.status.success(), "{case}: {}", String::from_utf8_lossy(&output.stdout));
    }
}

fn check(budget_mib: usize, runs: usize) {
    let before_kib = status_kib("RssAnon");
    let circuit = Arc::new(Random::<Fr>::new(Params { rows_log2: 16, slices: 2, plain: false }).unwrap());
    let (shape, inputs) = (circuit.shape(), circuit.split(&circuit.generate(1)).unwrap().inputs);
    let prover = Prover::<Bn254>::new(circuit, budget_mib << 20, runs);
    assert_eq!(prover.runs_max(), runs);
    prover.warm(0);
    // No answer is checked here, so any points and challenges will do.
    let mut points = blake3::Hasher::new().finalize_xof();
    let keys: Vec<_> = (0..runs).map(|_| SliceKey::read(&shape, &mut points).unwrap()).collect();
    let told = [2, 3, 1, 14].map(|words| Bytes::from(vec![7; 32 * words]));

    let mut live = Vec::new();
    for (slice, key) in keys.iter().enumerate() {
        live.push((prover.start(slice as u32, &inputs[slice]).unwrap(), key));
        // Each piece is stopped midway through its own work, and left so while the next one runs.
        for (piece, msms) in
            [(Piece::H3, 1.0), (Piece::B, 0.2), (Piece::H3, 1.9), (Piece::H0, 1.2), (Piece::Opening, 9.0)]
        {
            for (run, key) in live.iter_mut().rev() {
                let mut left = msms;
                let mut pace = |cost| {
                    left -= cost;
                    if left > 0.0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                };
                run.compute(piece, Some(key), &told, &mut pace).unwrap();
            }
        }
    }
    let peak_kib = status_kib("VmHWM") - status_kib("RssFile") - before_kib;
    println!("{peak_kib} KiB at the peak");
    assert!(peak_kib <= budget_mib << 10);
}

fn status_kib(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}
