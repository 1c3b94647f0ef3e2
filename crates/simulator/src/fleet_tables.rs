//! The tables of the command `fleet`.

use std::time::Duration;

use clap::ValueEnum;
use rayon::prelude::*;
use tutti_simulator::studies::quantile;
use tutti_simulator::target::{Fleet, GIGABIT};
use tutti_simulator::{Downloads, SlowPath, Violation};

const SLOT: Duration = Duration::from_secs(12);

/// What is measured. Each figure is the mean of the seeds, and then the worst.
#[derive(Clone, Copy, ValueEnum)]
pub enum Table {
    /// The waits with each number of copies of a key.
    Copies,
    /// The loss of a zone, at any moment of a batch.
    Loss,
    /// A slow zone.
    Slow,
    /// A new machine, and a whole new fleet.
    Join,
}

pub fn print(table: Table, fleet: Fleet, seeds: u64) -> Result<(), Violation> {
    let uploads = [fleet, Fleet { fill_time: SLOT, ..fleet }];
    match table {
        Table::Copies => uploads.into_iter().try_for_each(|fleet| copies(fleet, seeds)),
        Table::Loss => uploads.into_iter().try_for_each(|fleet| loss(fleet, seeds)),
        Table::Slow => uploads.into_iter().try_for_each(|fleet| slow(fleet, seeds)),
        Table::Join => join(fleet, seeds),
    }
}

fn copies(mut fleet: Fleet, seeds: u64) -> Result<(), Violation> {
    println!("Filled for {:?}: copies | calm | stragglers | a zone lost | the batch after", fleet.fill_time);
    for copies in [3, 4, 6, 8, 12] {
        fleet.tuning.key_copies = Some(copies);
        let calm = each(seeds, |seed, _| fleet.waits(seed, &[]))?.concat();
        let stragglers = each(seeds, |seed, _| fleet.waits(seed, &fleet.stragglers()))?.concat();
        let losses = each(seeds, |seed, share| fleet.lose_zone(seed, share, false))?;
        let lost = figures(&losses, |it| [it.wait, it.next_wait]);
        println!("{copies} | {} | {} | {lost}", figures(&calm, |&it| [it]), figures(&stragglers, |&it| [it]));
    }
    Ok(())
}

fn loss(fleet: Fleet, seeds: u64) -> Result<(), Violation> {
    println!("Filled for {:?}: with the leader | wait | excess | next wait | keys fetched", fleet.fill_time);
    for has_leader in [false, true] {
        let losses = each(seeds, |seed, share| fleet.lose_zone(seed, share, has_leader))?;
        let row = figures(&losses, |it| [it.wait, it.excess, it.next_wait, it.keys_fetched.into()]);
        println!("{has_leader} | {row}");
    }
    Ok(())
}

fn slow(fleet: Fleet, seeds: u64) -> Result<(), Violation> {
    println!(
        "Filled for {:?}: the zone, with its bandwidth if there were 128 workers | the waits of four batches",
        fleet.fill_time
    );
    let paths = [(1, 0.0, 8e3), (50, 0.0, 8e3), (250, 0.0, 8e3), (600, 0.0, 8e3), (2000, 0.0, 8e3), (1, 5.0, 8e3)];
    let more = [(1, 20.0, 8e3), (1, 0.0, 30.0), (1, 0.0, 10.0), (1, 0.0, 4.0), (100, 5.0, 100.0), (300, 10.0, 10.0)];
    let named = |(ms, percent, mbit): (u64, f64, f64)| {
        (
            format!("{ms} ms, {percent}% lost, {mbit} Mbit/s"),
            Fleet::slow_zone(path(ms, percent, mbit * f64::from(fleet.workers) / 128.0)),
        )
    };
    for (name, fault) in paths.into_iter().chain(more).map(named).chain([("dead".into(), Fleet::lost_zone(false))]) {
        let waits = each(seeds, |seed, _| fleet.waits(seed, &[fault]))?;
        println!("{name} | {}", figures(&waits, |it| [it[0], it[1], it[2], it[3]]));
    }
    Ok(())
}

fn join(fleet: Fleet, seeds: u64) -> Result<(), Violation> {
    println!("A new machine: Gbit/s of a connection | first task | full share | all keys");
    for gigabits in [1.0, 0.5, 0.25] {
        let fleet = Fleet { downloads: Downloads { connection: gigabits * GIGABIT, ..fleet.downloads }, ..fleet };
        let arrivals = each(seeds, |seed, share| fleet.join(seed, Duration::from_secs(8).mul_f64(share)))?;
        println!("{gigabits} | {}", figures(&arrivals, |it| [it.first_task, it.full_share, it.all_keys]));
    }
    println!("A new fleet: Gbit/s of the store | seconds until it can prove | copies fetched");
    for gigabits in [128.0, 10.0] {
        let fleet = Fleet { downloads: Downloads { store: gigabits * GIGABIT, ..fleet.downloads }, ..fleet };
        println!("{gigabits} | {}", figures(&each(seeds, |seed, _| fleet.start(seed))?, |&it| it.into()));
    }
    Ok(())
}

fn path(delay_ms: u64, loss_percent: f64, megabits: f64) -> SlowPath {
    let bytes_per_second = megabits * GIGABIT / 1e3;
    SlowPath { delay: Duration::from_millis(delay_ms), loss: loss_percent / 100.0, bytes_per_second }
}

/// Measures each seed. The seeds are also given shares that are spread evenly from 0 to 1.
fn each<T: Send>(seeds: u64, measure: impl Fn(u64, f64) -> Result<T, Violation> + Sync) -> Result<Vec<T>, Violation> {
    (0..seeds).into_par_iter().map(|seed| measure(seed, (seed as f64 + 0.5) / seeds as f64)).collect()
}

/// Each figure's mean and its worst.
pub fn figures<T, const N: usize>(runs: &[T], of_run: impl Fn(&T) -> [f64; N]) -> String {
    let column = |index: usize| {
        let values = || runs.iter().map(|run| of_run(run)[index]);
        format!("{:.2} / {:.2}", values().sum::<f64>() / runs.len() as f64, quantile(values(), 1.0))
    };
    Vec::from_iter((0..N).map(column)).join(" | ")
}
