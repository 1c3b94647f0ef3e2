//! After a contribution, no trace of its secrets is left in the process's memory or in any file.
//!
//! This is a program of its own, since it reads all of its memory.

#[allow(dead_code, reason = "this test needs only a folder")]
#[path = "ceremony/support.rs"]
mod support;

use std::collections::HashSet;
use std::os::unix::fs::FileExt;

use ark_bn254::Fr;
use ark_ff::{Field, PrimeField};
use support::*;
use tutti_ceremony::Secrets;
use tutti_kernels::{Backend, Secret};
use tutti_prover::Bn254;

const ROWS_LOG2: u32 = 12;

/// The secrets and the nonces are these numbers' inverses, so that the test need not hold them until it looks.
const SEEDS: [u64; 4] = [1_234_567, 7_654_321, 1_357_911, 2_468_101];

#[inline(never)]
fn secret(seed: u64) -> Secret<Fr> {
    Secret::known(Fr::from(seed).inverse().unwrap())
}

/// The words in all writable memory.
fn snapshot() -> HashSet<u64> {
    let memory = std::fs::File::open("/proc/self/mem").unwrap();
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let mut words = HashSet::new();
    let mut page = [0; 4096];
    for line in maps.lines().filter(|line| line.contains(" rw-p ")) {
        let (start, end) = line.split(' ').next().unwrap().split_once('-').unwrap();
        let [start, end] = [start, end].map(|hex| u64::from_str_radix(hex, 16).unwrap());
        for address in (start..end).step_by(page.len()) {
            if memory.read_exact_at(&mut page, address).is_ok() {
                words.extend(page.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).filter(|&word| word != 0));
            }
        }
    }
    words
}

#[test]
fn a_contribution_leaves_no_word_of_its_secrets_behind() {
    let ceremony = started::<Bn254>([ROWS_LOG2, 1, ROWS_LOG2 + 1]);
    let upload = Folder::new();
    for backend in Backend::available() {
        let factors = [secret(SEEDS[0]), secret(SEEDS[1])];
        let secrets = Secrets::<Bn254> { factors, nonces: [secret(SEEDS[2]), secret(SEEDS[3])] };
        zeroize::zeroize_stack::<{ 64 << 10 }>();
        let _ = std::fs::remove_dir_all(upload.path());
        backend.run(1, || ceremony.contribute("Ada", secrets, Some(&upload))).unwrap();
    }
    let witness = secret(99);
    let mut seen = snapshot();
    for bytes in upload.files().values() {
        seen.extend(bytes.array_windows().flat_map(|word| [u64::from_le_bytes(*word), u64::from_be_bytes(*word)]));
    }

    let is_seen = |scalar: Fr| scalar.0.0.iter().chain(&scalar.into_bigint().0).any(|word| seen.contains(word));
    let [s_x, s_y, nonces @ ..] = SEEDS.map(|seed| Fr::from(seed).inverse().unwrap());
    assert!(is_seen(Fr::from(99).inverse().unwrap()), "the search finds a secret that is still there");
    drop(witness);
    assert!(!nonces.into_iter().any(is_seen), "a nonce is left");
    for (i, j) in (0..10).flat_map(|i| (0..1 << ROWS_LOG2).map(move |j| (i, j))).skip(1) {
        assert!(!is_seen(s_y.pow([i]) * s_x.pow([j])), "s_y^{i}·s_x^{j} is left");
    }
}
