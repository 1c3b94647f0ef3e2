//! The program as it ships takes no branch, and reads no address, that depends on a contributor's secrets.
//!
//! Valgrind's memcheck follows undefined bits through every instruction, and reports each jump or address that depends on
//! one. `secret_draws.c` marks the secrets as undefined, and `allowed.supp` lists the branches that remain, with reasons.
//! Valgrind has no AVX-512, so `kernels/tests/same_steps.rs` checks those kernels in another way.

use std::process::Command;

use tutti_kernels::Backend;

use crate::support::*;

/// Two factors and two nonces.
const SECRETS: usize = 4;

fn contribute_under_valgrind(curve: &str) {
    let dir = Folder::new();
    let here = repository().join("crates/tutti/tests/end_to_end/constant_time");
    let library = dir.path().join("secret_draws.so");
    succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(here.join("secret_draws.c")));
    succeeds(&mut tutti(dir.path(), &format!("ceremony new c --curve {curve} --slices 2 --rows-log2 3")));

    let emulated = Backend::available().iter().filter(|backend| ![Backend::Avx512, Backend::Ifma].contains(backend));
    for backend in emulated {
        let mut valgrind = program("valgrind", dir.path(), "--quiet --error-exitcode=99 --num-callers=100");
        valgrind.arg(format!("--suppressions={}", here.join("allowed.supp").display()));
        valgrind.arg(env!("CARGO_BIN_EXE_tutti"));
        // With one thread, no job runs on top of the frames of another, which might be allowed to branch.
        valgrind.args("ceremony contribute c --name Ada --threads 1 --allow-swap".split(' '));
        valgrind.env("LD_PRELOAD", &library).env("TUTTI_KERNELS", backend.name());
        let output = valgrind.output().expect("valgrind is missing; run `cargo xtask tools`");
        let report = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "on {curve}, with the {backend} kernels:\n{report}");
        assert_eq!(report.matches("marked a secret").count(), SECRETS, "{report}");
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
