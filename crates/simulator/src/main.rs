//! The simulator's command line: `cargo run --release -p tutti-simulator -- --help`.

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use rayon::prelude::*;
use tutti_scheduler::Tactics;
use tutti_simulator::studies::{Setup, Trial, Trouble, designs, quantile};
use tutti_simulator::{Machines, Scenario, Violation, run};

/// Runs a simulated Tutti cluster.
#[derive(Parser)]
enum Command {
    /// Runs random clusters with random faults, and checks every promise.
    Chaos {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many seeds.
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        /// A fixed number of workers, with seven slices for every eight.
        #[arg(long)]
        workers: Option<u32>,
    },
    /// Runs one seed of `chaos` again, and prints every step.
    Replay {
        seed: u64,
        #[arg(long)]
        workers: Option<u32>,
    },
    /// Compares the designs against stragglers on one cluster.
    Stragglers {
        #[arg(long, default_value_t = 16)]
        slices: u32,
        #[arg(long, default_value_t = 24)]
        workers: u32,
        /// Separate machines and slices of 2^21 rows, instead of one host and 2^16.
        #[arg(long)]
        real: bool,
        /// The host's cores, if the workers share them.
        #[arg(long)]
        cores: Option<u32>,
        /// Holders of each key besides the first.
        #[arg(long)]
        stand_ins: Option<u32>,
        #[arg(long, default_value_t = 200)]
        seeds: u64,
        /// Only the design in use.
        #[arg(long)]
        last: bool,
    },
    /// Compares how fast a backlog drains with one, two and three batches at once.
    Backlog,
    /// Measures the scheduler's own time for a proof, up to 10,000 workers.
    Scale,
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Chaos { from, seeds, workers } => return chaos(from..from + seeds, workers),
        Command::Replay { seed, workers } => {
            let scenario = Scenario { is_traced: true, ..scenario(seed, workers) };
            println!("{scenario:?}");
            run(&scenario).map(drop)
        }
        Command::Stragglers { slices, workers, real, cores, stand_ins, seeds, last } => {
            let machines = Machines { cores, ..if real { Machines::REAL } else { Machines::SMALL } };
            stragglers(Setup { stand_ins, ..Setup::new(slices, workers, machines) }, seeds, last)
        }
        Command::Backlog => backlog(),
        Command::Scale => scale(),
    };
    result.inspect_err(|violation| println!("{violation}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn scenario(seed: u64, workers: Option<u32>) -> Scenario {
    workers
        .map_or_else(|| Scenario::chaos(seed), |workers| Scenario::chaos_on(seed, (workers * 7).div_ceil(8), workers))
}

fn chaos(seeds: std::ops::Range<u64>, workers: Option<u32>) -> ExitCode {
    let fails = |&seed: &u64| match std::panic::catch_unwind(|| run(&scenario(seed, workers))) {
        Ok(result) => result.inspect_err(|violation| println!("seed {seed}: {violation}")).is_err(),
        Err(_) => {
            println!("seed {seed}: panicked");
            true
        }
    };
    let failures = seeds.clone().into_par_iter().filter(fails).count();
    println!("{failures} of {} seeds failed", seeds.count());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn stragglers(setup: Setup, seeds: u64, is_only_last: bool) -> Result<(), Violation> {
    use Trouble::*;
    let troubles = [ShortPause, LongPause, Kill, Crawl, CrawlBefore, Rack, Leader];
    let wait = |trials: &[Trial], share| quantile(trials.iter().map(|trial| trial.batch.wait.as_secs_f64()), share);
    println!("Waits in seconds, median / worst of {seeds} seeds.\n");
    println!("| Design | Calm | Duplicate work, mean | Bytes | {} |", troubles.map(|it| format!("{it:?}")).join(" | "));
    println!("|{}", "---|".repeat(4 + troubles.len()));
    for (name, tactics) in designs().into_iter().filter(|(_, tactics)| !is_only_last || *tactics == setup.tactics) {
        let setup = Setup { tactics, ..setup };
        let calm = setup.trials(Calm, seeds)?;
        let duplicate = calm.iter().map(|trial| trial.duplicate).sum::<f64>() / seeds as f64 * 100.0;
        let bytes = calm.iter().map(|trial| trial.batch.bytes_per_slice_max).max().unwrap_or(0);
        print!("| {name} | {:.2} / {:.2} | {duplicate:.1}% | {bytes} |", wait(&calm, 0.5), wait(&calm, 1.0));
        for trouble in troubles {
            let trials = setup.trials(trouble, seeds)?;
            print!(" {:.2} / {:.2} |", wait(&trials, 0.5), wait(&trials, 1.0));
        }
        println!();
    }
    Ok(())
}

fn backlog() -> Result<(), Violation> {
    const BATCHES: usize = 12;
    println!("| Batches at once | Seconds a batch | Duplicate work | First batch, s |\n|---|---|---|---|");
    for batches_at_once in 1..=3 {
        let mut scenario = Scenario::calm(0, 440, 512, Machines::REAL, BATCHES);
        scenario.config.tactics = Tactics { batches_at_once, ..Tactics::default() };
        scenario.batches.iter_mut().for_each(|batch| (batch.waits_for_last, batch.delay) = (false, Duration::ZERO));
        let batches = run(&scenario)?.batches;
        let waits = || batches.iter().map(|batch| batch.wait.as_secs_f64());
        let least = f64::from(tutti_scheduler::cost::from_cold(scenario.config.pieces)) * 440.0 * BATCHES as f64;
        let duplicate = (batches.iter().map(|batch| batch.work).sum::<f64>() / least - 1.0) * 100.0;
        let (each, first) = (quantile(waits(), 1.0) / BATCHES as f64, quantile(waits(), 0.0));
        println!("| {batches_at_once} | {each:.1} | {duplicate:.1}% | {first:.1} |");
    }
    Ok(())
}

fn scale() -> Result<(), Violation> {
    const BATCHES: u32 = 3;
    println!(
        "| Slices | Workers | Events a proof | Scheduler, ms a proof | Wait, s | Ready after, s |\n|---|---|---|---|---|---|"
    );
    for (slices, workers) in [(128, 150), (440, 512), (1024, 1000), (1024, 1200), (4096, 4800), (8192, 10_000)] {
        let record = run(&Scenario::calm(0, slices, workers, Machines::REAL, BATCHES as usize))?;
        let (events, time) =
            (record.events / u64::from(BATCHES), (record.scheduler_time / BATCHES).as_secs_f64() * 1e3);
        let wait = quantile(record.batches.iter().map(|batch| batch.wait.as_secs_f64()), 0.5);
        println!("| {slices} | {workers} | {events} | {time:.0} | {wait:.1} | {} |", record.ready_after.as_secs());
    }
    Ok(())
}
