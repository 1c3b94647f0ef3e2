//! Times one slice, from its input to a verified proof, on a fresh batch each time.
//!
//!     cargo run --release -p tutti-prover --example slice                  # every target, in a few minutes
//!     cargo run --release -p tutti-prover --example slice -- payments 21   # one case, piece by piece

mod measure;

use clap::{Parser, ValueEnum};
use measure::{Figures, measure};
use tutti_prover::{Bls12_381, Bn254};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    Payments,
    Random,
    RandomPlain,
}

#[derive(Clone, Copy, Debug, Parser)]
struct Case {
    kind: Kind,
    rows_log2: u32,
    /// Use BLS12-381 instead of BN254.
    #[arg(long)]
    bls: bool,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The prover's budget, in MiB.
    #[arg(long, default_value_t = 2000)]
    memory: usize,
    /// Also stand in: compute single pieces from cold, beside a run of one's own that was stopped in round 3.
    #[arg(long)]
    stand_in: bool,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

impl Case {
    fn run(self) -> Figures {
        println!("\n{self:?}, {} kernels", tutti_kernels::Backend::current());
        if self.bls { measure::<Bls12_381>(self) } else { measure::<Bn254>(self) }
    }
}

fn main() {
    if std::env::args().len() > 1 {
        Case::parse().run();
        return;
    }
    let run = |args: &str| Case::parse_from(["slice"].into_iter().chain(args.split(' '))).run();
    let one = run("payments 21");
    let two = run("payments 21 --memory 3200 --stand-in --repeats 1");
    let eight = run("payments 21 --threads 8");
    let small = run("payments 16 --threads 4 --repeats 21");
    let [bn254, bls] = ["random 20", "random 20 --bls"].map(run);

    println!("\nMedians. bench/halo2 has the comparison with halo2-axiom.");
    let row = |what: &str, measured: String, target: &str| println!("{what:<44}{measured:<28}target: {target}");
    let in_msms = format!("{:.1} s, {:.1} MSMs", one.seconds, one.seconds / one.msm_seconds);
    row("2^21 slice of payments, one core", in_msms, "at most 20 MSMs");
    row("peak memory, one slice", format!("{} MiB", one.peak_mib), "at most 2,048");
    row("peak memory, standing in for a second", format!("{} MiB", two.peak_mib), "at most 3,276");
    row("8 threads against 1", format!("{:.1} times faster", one.seconds / eight.seconds), "at least 6");
    row("2^16 slice of payments, 4 threads", format!("{:.0} ms", small.seconds * 1e3), "about 180");
    row(
        "BLS12-381 against BN254, random at 2^20",
        format!("{:.2} times the time", bls.seconds / bn254.seconds),
        "at most 2.5",
    );
}
