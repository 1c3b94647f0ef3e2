//! A simulation of the real ledger under the faults of its fault model (journal/one-log/simulation.md).
//!
//! A run depends only on its seed. To replay one with every call, or to run many:
//!
//! ```sh
//! TRACE=1 cargo xtask ledger-seeds 17..18
//! cargo xtask ledger-seeds 1000000..1200000
//! ```

mod clients;
mod cluster;
mod dice;
mod faults;
mod network;
mod operator;
mod referee;
mod runner;
mod stored;
mod story;
mod whole;

use runner::{Tally, run_seeds, simulate, tally};

fn run_seed(seed: u64) -> Result<Tally, String> {
    simulate(async || tally(&story::run(seed).await))
}

fn variable<T: std::str::FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

#[test]
#[ignore = "a long run, of the seeds that SEEDS names as FIRST..END"]
fn chosen_seeds() {
    let seeds: String = variable("SEEDS").expect("SEEDS is set");
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let threads = variable("THREADS").unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let (sum, failures) = run_seeds(seeds, threads, variable("FAILURES_MAX").unwrap_or(100), run_seed);
    println!("{sum:?}");
    assert!(failures.is_empty(), "these seeds fail: {:?}", failures.keys());
}
