//! A simulation of the real ledger under the faults of its fault model (journal/one-log/simulation.md).
//!
//! A run depends only on its seed. To replay one with every call, or to run many:
//!
//! ```sh
//! TRACE=1 cargo xtask ledger-seeds 17..18
//! cargo xtask ledger-seeds 1000000..1200000
//! RECOVERY=1 cargo xtask ledger-seeds 0..20000    # the runs of `recovery`
//! AGED=1 cargo xtask ledger-seeds 0..2000          # runs from an aged ledger
//! ```

mod clients;
mod cluster;
mod dice;
mod each_call;
mod faults;
mod findings;
mod network;
mod operator;
mod recovery;
mod referee;
mod runner;
mod schedules;
mod stage;
mod stored;
mod story;
mod whole;

use runner::{Tally, run_seeds, simulate, tally};

fn run_seed(seed: u64) -> Result<Tally, String> {
    simulate(async || tally(&story::run(seed).await))
}

fn run_recovery(seed: u64) -> Result<Tally, String> {
    simulate(async || recovery::run(seed).await)
}

fn variable<T: std::str::FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

/// Each must pass, and between them they must reach every kind of edit.
fn check(seeds: std::ops::Range<u64>) {
    let (sum, failures) = run_seeds(seeds, 1, 3, run_seed);
    assert!(failures.is_empty(), "{failures:#?}");
    for kind in
        ["Term", "Accept", "Publish", "Cancel", "Body", "Revoke", "Key", "Mirrors", "Restore", "Repair", "Found"]
    {
        assert!(sum.contains_key(kind), "no run has reached a {kind}");
    }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    check(0..250);
}

#[test]
fn the_next_seeds_keep_every_promise() {
    check(250..500);
}

fn run_aged(seed: u64) -> Result<Tally, String> {
    simulate(async || tally(&story::run_from(seed, 200).await))
}

/// A round of tending looks at only a fifth of such a ledger's packs.
#[test]
fn runs_from_an_aged_ledger_keep_every_promise() {
    let (_, failures) = run_seeds(0..6, 1, 3, run_aged);
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn recoveries_with_slips_give_no_id_twice_and_bring_every_proof_back() {
    let (sum, failures) = run_seeds(0..200, 1, 3, run_recovery);
    assert!(failures.is_empty(), "{failures:#?}");
    for kind in ["Found", "halts", "restarts in a halt", "refusals", "late backups", "late disks"] {
        assert!(sum.contains_key(kind), "no run has reached {kind}");
    }
}

#[test]
fn the_seeds_that_have_found_bugs_keep_every_promise() {
    for seed in findings::SEEDS {
        run_seed(seed).unwrap_or_else(|verdict| panic!("seed {seed}: {verdict}"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..12 {
        let head = || simulate(async || story::run(seed).await.referee.head().map(|head| head.mark));
        assert_eq!(head(), head(), "seed {seed}");
    }
}

#[test]
#[ignore = "a long run, of the seeds that SEEDS names as FIRST..END"]
fn chosen_seeds() {
    let seeds: String = variable("SEEDS").expect("SEEDS is set");
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let threads = variable("THREADS").unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let run = match ["RECOVERY", "AGED"].map(|name| std::env::var_os(name).is_some()) {
        [true, _] => run_recovery,
        [_, true] => run_aged,
        _ => run_seed,
    };
    let (sum, failures) = run_seeds(seeds, threads, variable("FAILURES_MAX").unwrap_or(100), run);
    println!("{sum:?}");
    assert!(failures.is_empty(), "these seeds fail: {:?}", failures.keys());
}
