//! The simulator's command line: `cargo run --release -p tutti-simulator -- --help`.

mod fleet_tables;
mod slot_tables;

use std::process::ExitCode;
use std::time::Duration;

use clap::{Args, Parser, ValueEnum};
use rayon::prelude::*;
use tutti_scheduler::Tuning;
use tutti_simulator::churn::{Cost, Fleet, NOTICE};
use tutti_simulator::loads::{Figures, Load};
use tutti_simulator::slots::{Circuit, Faults, Slots};
use tutti_simulator::studies::{Setup, Trial, Trouble, quantile};
use tutti_simulator::{Departure, Keys, Kind, Machines, Scenario, Violation, run, target};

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
        #[command(flatten)]
        draw: Draw,
    },
    /// Runs one seed of `chaos` again, and prints every step.
    Replay {
        seed: u64,
        #[command(flatten)]
        draw: Draw,
    },
    /// Measures what each kind of trouble costs one cluster.
    Stragglers {
        #[arg(long, default_value_t = 16)]
        slices: u32,
        #[arg(long, default_value_t = 24)]
        workers: u32,
        #[arg(long, value_enum, default_value_t = Size::Small)]
        size: Size,
        /// The host's cores, if the workers share them.
        #[arg(long)]
        cores: Option<u32>,
        #[arg(long, default_value_t = 200)]
        seeds: u64,
        /// Only calm batches.
        // Gives the baseline alone, in less time. Off, since the troubles are what is measured. Turn it on to study a
        // calm batch. The gain was not measured: journal/simulator.md.
        #[arg(long)]
        calm: bool,
        /// Batches before the one that is measured.
        #[arg(long, default_value_t = 2)]
        warm_ups: usize,
    },
    /// Measures the real batch, at the load of 512, 128 and 64 machines.
    Loads {
        #[arg(long, default_value_t = 16)]
        seeds: u64,
    },
    /// Measures a fleet of eight-core machines in three zones, with real keys.
    Fleet {
        table: fleet_tables::Table,
        #[arg(long, default_value_t = 128)]
        workers: u32,
        /// The largest rollup's slices [default: 1,364 for 128 workers]
        #[arg(long)]
        slices: Option<u32>,
        /// One-core machines of this kind instead.
        #[arg(long, value_enum)]
        size: Option<Size>,
        #[arg(long, default_value_t = 16)]
        seeds: u64,
    },
    /// Measures each queue's wait from the seal, when that fleet serves sixteen rollups.
    Slots {
        #[arg(long, value_enum, default_value = "every")]
        faults: Faults,
        #[arg(long, value_enum, default_value = "rollup")]
        circuit: Circuit,
        #[arg(long, default_value_t = 72, value_parser = clap::value_parser!(u32).range(12..))]
        workers: u32,
        /// How many rollups there are, the largest first. Beyond sixteen, the fifteen smaller ones repeat.
        #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=1000))]
        rollups: u16,
        /// The payments in a full batch of the largest rollup.
        #[arg(long, default_value_t = 49_152)]
        payments: u32,
        /// The share of the payments that each rollup has.
        #[arg(long, default_value_t = 1.0)]
        load: f64,
        /// How many times as long as the real fleet's the cores take.
        #[arg(long, default_value_t = 1.0)]
        slowness: f64,
        /// The share of the machines that are spot machines.
        #[arg(long, default_value_t = 0.5)]
        spot_share: f64,
        /// The slots before all batches are full.
        #[arg(long, default_value_t = 2)]
        before_peak: u32,
        /// One more queue sends a tiny batch twice a second.
        // Off, since the target has no such queue. Turn it on to play the run in journal/sealed-work-first.md.
        #[arg(long)]
        trickle: bool,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
        seeds: u64,
        /// How many of each seed's slowest batches to list.
        #[arg(long, default_value_t = 0)]
        slowest: usize,
        /// Prints each step.
        // Shows where a wait went. Off, since the output is long. Turn it on to explain a slow batch:
        // journal/slowest-batches.md.
        #[arg(long, conflicts_with = "seeds")]
        trace: bool,
    },
    /// Compares replies for each slice with replies for groups, on machines of eight cores.
    Groups {
        #[arg(long, default_value_t = 64)]
        workers: u32,
        #[arg(long, default_value_t = 34)]
        slices_each: u32,
        /// Machines differ by 12% and not by 5%, and have noisy neighbours.
        // Shows what the fastest machine sends, with half as many slices again. Off, since it blurs what each trouble
        // costs. Turn it on to study bytes: journal/grouped-replies.md.
        #[arg(long)]
        uneven: bool,
        #[arg(long, default_value_t = 16)]
        seeds: u64,
    },
    /// Measures what a machine of eight cores adds to a wait of 4 s, by leaving with notice and without.
    Leaving {
        #[arg(long, default_value_t = 128)]
        workers: u32,
        #[arg(long, default_value_t = 1321)]
        slices: u32,
        #[arg(long, default_value_t = 32)]
        seeds: u64,
    },
    /// Compares how fast a backlog drains on 128 machines, with one batch and with two at once.
    Backlog,
    /// Measures the scheduler's own time for a proof, up to 10,000 workers.
    Scale,
}

/// Which scenario a seed stands for.
#[derive(Args, Clone, Copy)]
struct Draw {
    /// A fixed number of workers, with seven slices for every eight.
    #[arg(long)]
    workers: Option<u32>,
    /// Many slices for each worker, machines of several sizes, hangs, cancellations and batches that crash workers.
    // This and the next two each reach faults that the plain draw does not. They are off because each gives a seed
    // another meaning. Run each in turn after changing the scheduler. What they found is in journal/simulator.md; no
    // other gain was measured.
    #[arg(long, conflicts_with = "workers")]
    mayhem: bool,
    /// All that, on several queues with chains, whose settings and keys change as they run.
    #[arg(long, conflicts_with_all = ["workers", "mayhem"])]
    rollups: bool,
    /// Any of the three, with most batches sent while they fill, and some of those broken off and sent again.
    #[arg(long, conflicts_with_all = ["workers", "mayhem", "rollups"])]
    streams: bool,
    /// The mirrors' disks are all lost or put back, and the archive fails or forgets.
    // Off for the same reason. Run it after changing the ledger: journal/simulator.md.
    #[arg(long, conflicts_with_all = ["workers", "mayhem", "rollups", "streams"])]
    disasters: bool,
    /// The same as --streams, in zones that are lost or slow.
    // Off for the same reason. Run it after changing the placement or the failure detector: journal/zones.md.
    #[arg(long, conflicts_with_all = ["workers", "mayhem", "rollups", "streams", "disasters", "churn"])]
    zones: bool,
    /// Any of the first four, while machines are replaced by ones with new names and empty disks.
    // Off for the same reason. Run it after changing how workers come and go: journal/leaving.md.
    #[arg(long, conflicts_with_all = ["workers", "mayhem", "rollups", "streams", "disasters"])]
    churn: bool,
    /// The leader's checks crash on what crashes workers, so that workers must confirm it.
    // Reaches code that the other draws do not, and found three stalls. Off, since it gives each seed another meaning.
    // Turn it on after changing how crashes are confirmed: journal/bugs/old-orders-held-a-workers-memory.md.
    #[arg(long)]
    crashing_checks: bool,
    /// Workers reply for groups, however few slices they have.
    // Reaches sums, which the small clusters of the other draws seldom use. Off, since it gives each seed another meaning.
    // Turn it on after changing the scheduler: journal/grouped-replies.md.
    #[arg(long)]
    groups: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Size {
    /// One host, and slices of 2^16 rows.
    Small,
    /// Separate machines, and slices of 2^18 rows.
    Fine,
    /// The same, on machines whose speed changes every few seconds.
    Restless,
    /// Separate machines, and slices of 2^21 rows.
    Plain,
}

impl Size {
    fn machines(self) -> Machines {
        [Machines::SMALL, Machines::FINE, Machines::RESTLESS, Machines::REAL][self as usize]
    }
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Chaos { from, seeds, draw } => return chaos(from..from + seeds, draw),
        Command::Replay { seed, draw } => {
            let scenario = Scenario { is_traced: true, ..draw.scenario(seed) };
            println!("{scenario:?}");
            run(&scenario).map(drop)
        }
        Command::Stragglers { slices, workers, size, cores, seeds, calm, warm_ups } => {
            let machines = size.machines();
            let setup = Setup { warm_ups, ..Setup::new(slices, workers, Machines { cores, ..machines }) };
            stragglers(setup, seeds, calm)
        }
        Command::Loads { seeds } => loads(seeds),
        Command::Fleet { table, workers, slices, size, seeds } => {
            let fleet = target::Fleet::of(workers);
            let machines =
                size.map_or(fleet.machines, |size| Machines { zones: fleet.machines.zones, ..size.machines() });
            fleet_tables::print(
                table,
                target::Fleet { slices: slices.unwrap_or(fleet.slices), machines, ..fleet },
                seeds,
            )
        }
        Command::Slots {
            faults,
            circuit,
            workers,
            rollups,
            payments,
            load,
            slowness,
            spot_share,
            before_peak,
            trickle,
            from,
            seeds,
            slowest,
            trace,
        } => {
            let slots = Slots {
                rollups: rollups.into(),
                largest: f64::from(payments) / 49_152.0,
                load,
                slowness,
                spot_share,
                before_peak,
                has_trickle: trickle,
                ..Slots::new(circuit, workers)
            };
            slot_tables::print(slots, faults, from..from + seeds, slowest, trace)
        }
        Command::Groups { workers, slices_each, seeds, uneven } => groups(workers, slices_each, seeds, uneven),
        Command::Leaving { workers, slices, seeds } => leaving(workers, slices, seeds),
        Command::Backlog => backlog(),
        Command::Scale => scale(),
    };
    result.inspect_err(|violation| println!("{violation}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

impl Draw {
    fn scenario(self, seed: u64) -> Scenario {
        let scenario = match self.workers {
            Some(workers) => Scenario::chaos_on(seed, (workers * 7).div_ceil(8), workers),
            None if self.mayhem => Scenario::mayhem(seed),
            None if self.rollups => Scenario::rollups(seed),
            None if self.streams => Scenario::streams(seed),
            None if self.disasters => Scenario::disasters(seed),
            None if self.zones => Scenario::zones(seed),
            None if self.churn => Scenario::churn(seed),
            None => Scenario::chaos(seed),
        };
        let scenario = if self.groups { scenario.in_groups() } else { scenario };
        Scenario { do_checks_crash: self.crashing_checks, ..scenario }
    }
}

fn chaos(seeds: std::ops::Range<u64>, draw: Draw) -> ExitCode {
    let fails = |&seed: &u64| match std::panic::catch_unwind(|| run(&draw.scenario(seed))) {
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

fn stragglers(setup: Setup, seeds: u64, is_only_calm: bool) -> Result<(), Violation> {
    use Trouble::*;
    let spread = |trials: &[Trial], figure: fn(&Trial) -> f64| {
        let [median, worst] = [0.5, 1.0].map(|share| quantile(trials.iter().map(figure), share));
        format!("{median:.2} / {worst:.2}")
    };
    let calm = setup.trials(Calm, seeds)?;
    let mean = |figure: &dyn Fn(&Trial) -> f64| calm.iter().map(figure).sum::<f64>() / seeds as f64;
    let rounds = (0..5).map(|round| format!("{:.2}", mean(&|trial| trial.batch.stats.proving.rounds_ms[round]) / 1e3));
    println!(
        "Calm, median / worst: {} s, {} times balanced.\n\
         Means: rounds of {} s, {:.1}% duplicate work, {:.0} stand-ins, {:.0} bytes from the busiest worker.",
        spread(&calm, |trial| trial.batch.wait.as_secs_f64()),
        spread(&calm, |trial| trial.imbalance),
        rounds.collect::<Vec<_>>().join(" + "),
        mean(&|trial| trial.duplicate * 100.0),
        mean(&|trial| trial.batch.stats.proving.stand_ins.into()),
        mean(&|trial| trial.batch.bytes_max as f64),
    );
    if !is_only_calm {
        let troubles = [ShortPause, LongPause, Kill, Hang, Crawl, CrawlBefore, Rack, Leader].into_iter();
        let cost = |trouble| Ok(format!("{trouble:?} {}", spread(&setup.trials(trouble, seeds)?, |it| it.slowdown)));
        println!("Times calm: {}", troubles.map(cost).collect::<Result<Vec<_>, _>>()?.join(", "));
    }
    Ok(())
}

fn loads(seeds: u64) -> Result<(), Violation> {
    println!("| Load | Upload | Faults | Wait, s | Rounds, s | Balanced, s | Duplicate work | Most bytes |");
    println!("|---|---|---|---|---|---|---|---|");
    for load in [Load::Of512, Load::Of128, Load::Of64] {
        for (is_streamed, has_faults) in [(false, false), (false, true), (true, false), (true, true)] {
            let runs = (0..seeds).into_par_iter().map(|seed| load.measure(seed, is_streamed, has_faults));
            let batches = runs.collect::<Result<Vec<_>, _>>()?.concat();
            let mean =
                |figure: &dyn Fn(&Figures) -> f64| batches.iter().map(figure).sum::<f64>() / batches.len() as f64;
            println!(
                "| {load:?} | {} | {has_faults} | {:.2} | {:.2?} | {:.2} | {:.1}% | {} |",
                if is_streamed { "streamed" } else { "whole" },
                mean(&|batch| batch.wait),
                [0, 1, 2, 3, 4].map(|round| mean(&|batch| batch.rounds[round])),
                mean(&|batch| batch.balanced),
                mean(&|batch| batch.duplicate * 100.0),
                batches.iter().map(|batch| batch.bytes_max).max().unwrap_or(0),
            );
        }
    }
    Ok(())
}

fn groups(workers: u32, slices_each: u32, seeds: u64, is_uneven: bool) -> Result<(), Violation> {
    use Trouble::*;
    const TROUBLES: [Trouble; 8] = [Calm, ShortPause, LongPause, Kill, Hang, Crawl, Leader, WrongReply];
    let usual = Tuning { ungrouped_slices_max: 0, ..Tuning::default() };
    let designs = [
        ("each slice", Tuning { ungrouped_slices_max: usize::MAX, ..usual }),
        ("sums alone", Tuning { long_hold_tasks: 0.0, ..usual }),
        ("groups", usual),
        ("unbounded groups", Tuning { group_slices_max: u32::MAX, ..usual }),
    ];
    let kinds = &[Kind { threads: 8, slowness: 1.0 }];
    let uneven = Machines { msm: Duration::from_millis(350), kinds, ..Machines::FINE };
    let machines = if is_uneven { uneven } else { Machines { noisy_share: 0.0, spread: 0.05, ..uneven } };
    println!("Waits in seconds, as the mean / the worst.");
    for (design, tuning) in designs {
        let setup = Setup {
            tuning,
            keys: Keys::on_bls12_381,
            warm_ups: 1,
            ..Setup::new(workers * slices_each, workers, machines)
        };
        let calm = setup.trials(Calm, seeds)?;
        let mean = |trials: &[Trial], figure: fn(&Trial) -> f64| trials.iter().map(figure).sum::<f64>() / seeds as f64;
        println!(
            "{design}: {:.3} times balanced, {:.1}% duplicate work, {:.0} bytes from a worker, and {:.0} / {:.0} from the busiest",
            mean(&calm, |trial| trial.imbalance),
            mean(&calm, |trial| trial.duplicate * 100.0),
            mean(&calm, |trial| trial.batch.stats.sent.bytes as f64) / f64::from(workers),
            mean(&calm, |trial| trial.batch.bytes_max as f64),
            quantile(calm.iter().map(|trial| trial.batch.bytes_max as f64), 1.0),
        );
        let cost = |trouble| {
            let (trials, wait) = (setup.trials(trouble, seeds)?, |trial: &Trial| trial.batch.wait.as_secs_f64());
            Ok(format!("{trouble:?} {:.1} / {:.1}", mean(&trials, wait), quantile(trials.iter().map(wait), 1.0)))
        };
        println!("  {}", TROUBLES.into_iter().map(cost).collect::<Result<Vec<_>, _>>()?.join(", "));
    }
    Ok(())
}

fn leaving(workers: u32, slices: u32, seeds: u64) -> Result<(), Violation> {
    println!(
        "| Upload | Calm, s | Departure | Added to the wait: mean / p90 / worst | To the next | Stayed at most, s |"
    );
    println!("|---|---|---|---|---|---|");
    for is_streamed in [false, true] {
        let fleet = Fleet { workers, slices, is_streamed };
        let measure = |departure| -> Result<Vec<Cost>, _> {
            (0..seeds).into_par_iter().map(|seed| fleet.measure(seed, departure)).collect()
        };
        let calm = measure(None)?;
        for departure in [Departure::Notice(NOTICE), Departure::Killed, Departure::Silent] {
            let costs = measure(Some(departure))?;
            let [in_hand, next] = [0, 1].map(|batch| {
                let added = costs.iter().zip(&calm).map(|(it, calm)| (it.waits[batch] / calm.waits[batch] - 1.0) * 1e2);
                let [p90, worst] = [0.9, 1.0].map(|share| quantile(added.clone(), share));
                format!("{:.1}% / {p90:.1}% / {worst:.1}%", added.sum::<f64>() / seeds as f64)
            });
            println!(
                "| {} | {:.2} | {departure:?} | {in_hand} | {next} | {:.1} |",
                if is_streamed { "streamed" } else { "whole" },
                quantile(calm.iter().map(|it| it.waits[0]), 0.5),
                quantile(costs.iter().map(|it| it.stayed), 1.0),
            );
        }
    }
    Ok(())
}

fn backlog() -> Result<(), Violation> {
    const BATCHES: usize = 8;
    println!("| Slices | Batches at once | Seconds a batch | Duplicate work | First batch, s |\n|---|---|---|---|---|");
    let shapes = [(110, Machines::REAL), (909, Machines::FINE)];
    for ((slices, machines), batches_at_once) in shapes.into_iter().flat_map(|shape| [(shape, 1), (shape, 2)]) {
        let drain = |seed| {
            let mut scenario = Scenario::calm(seed, slices, 128, machines, 1 + BATCHES);
            scenario.config.tuning.batches_at_once = batches_at_once;
            // One batch shows the leader its workers' speeds, and then the rest come at once.
            for batch in &mut scenario.batches[2..] {
                batch.waits_for_last = false;
                batch.delay = Duration::ZERO;
            }
            let batches = run(&scenario)?.batches.split_off(1);
            let waits = || batches.iter().map(|batch| batch.wait.as_secs_f64());
            let least = scenario.keys[0].batch_msms() * BATCHES as f64;
            let duplicate = (batches.iter().map(|batch| batch.work).sum::<f64>() / least - 1.0) * 100.0;
            Ok([quantile(waits(), 1.0) / BATCHES as f64, duplicate, quantile(waits(), 0.0)])
        };
        let runs = (0..5).into_par_iter().map(drain).collect::<Result<Vec<_>, Violation>>()?;
        let [each, duplicate, first] = [0, 1, 2].map(|figure| quantile(runs.iter().map(|run| run[figure]), 0.5));
        println!("| {slices} | {batches_at_once} | {each:.1} | {duplicate:.1}% | {first:.1} |");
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
