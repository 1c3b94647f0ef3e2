//! The program as it ships takes no branch, and reads no address, that depends on a contributor's secrets, or a setup's.
//!
//! Valgrind's memcheck follows undefined bits through every instruction, and reports each jump or address that depends on
//! one. `secret_draws.c` marks the secrets as undefined, and `allowed.supp` lists the branches that remain, with reasons.
//! Valgrind has no AVX-512, so `kernels/tests/same_steps.rs` checks those kernels in another way.
//!
//! `cargo xtask test` runs these twice: the second time, `SHIPPED_PROGRAM` names what `cargo build` has made.

use std::process::Command;

use tutti_kernels::Backend;

use crate::support::*;

fn contribute_under_valgrind(curve: &str) {
    let dir = Folder::new();
    succeeds(&mut tutti(dir.path(), &format!("ceremony new c --curve {curve} --slices 2 --rows-log2 3")));
    // With one thread, no job runs on top of the frames of another, which might be allowed to branch.
    let contribute = |_| "ceremony contribute c --name Ada --threads 1 --allow-swap".to_owned();
    // Two factors and two nonces.
    run_under_valgrind(&dir, curve, contribute, 4);
}

fn set_up_under_valgrind(curve: &str) {
    let setup = |backend| format!("setup --dir {backend} --curve {curve} --circuit random --slices 2 --rows-log2 3");
    run_under_valgrind(&Folder::new(), curve, setup, 2);
}

/// Runs a command that draws so many secrets, with each of the kernels that valgrind has.
fn run_under_valgrind(dir: &Folder, curve: &str, command: impl Fn(Backend) -> String, secrets: usize) {
    let here = repository().join("crates/tutti/tests/end_to_end/constant_time");
    let library = dir.path().join("secret_draws.so");
    succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(here.join("secret_draws.c")));

    let emulated = Backend::available().iter().filter(|backend| ![Backend::Avx512, Backend::Ifma].contains(backend));
    for backend in emulated {
        let mut valgrind = program("valgrind", dir.path(), "--quiet --error-exitcode=99 --num-callers=100");
        valgrind.arg(format!("--suppressions={}", here.join("allowed.supp").display()));
        valgrind.arg(std::env::var_os("SHIPPED_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_tutti").into()));
        valgrind.args(command(*backend).split(' ')).env("RAYON_NUM_THREADS", "1");
        valgrind.env("LD_PRELOAD", &library).env("TUTTI_KERNELS", backend.name());
        let output = valgrind.output().expect("valgrind is missing; run `cargo xtask tools`");
        let report = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "on {curve}, with the {backend} kernels:\n{report}");
        assert_eq!(report.matches("marked a secret").count(), secrets, "{report}");
    }
}

#[test]
fn no_branch_or_address_depends_on_a_contributors_secrets_on_bn254() {
    contribute_under_valgrind("bn254");
}

#[test]
fn no_branch_or_address_depends_on_a_contributors_secrets_on_bls12_381() {
    contribute_under_valgrind("bls12-381");
}

#[test]
fn no_branch_or_address_depends_on_a_setups_secrets() {
    set_up_under_valgrind("bn254");
    set_up_under_valgrind("bls12-381");
}
