//! The tables of the command `slots`.

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use tutti_simulator::slots::{self, Faults, Slots};
use tutti_simulator::studies::quantile;
use tutti_simulator::{BatchRecord, CoreTime, Record, Scenario, Violation, run};

use crate::fleet_tables::figures;

pub fn print(load: Slots, faults: Faults, seeds: Range<u64>, slowest: usize, is_traced: bool) -> Result<(), Violation> {
    let play = |seed| {
        let scenario = Scenario { is_traced, ..load.scenario(seed, faults) };
        Ok((run(&scenario)?, scenario))
    };
    let runs: Vec<(Record, Scenario)> = seeds.into_par_iter().map(play).collect::<Result<_, _>>()?;
    let peak = load.peak(faults);
    let mean = |record: &Record, figure: &dyn Fn(&BatchRecord) -> f64| {
        peak.clone().map(|slot| figure(&record.batches[slot as usize])).sum::<f64>() / peak.len() as f64
    };
    println!("Each figure is the mean of the seeds, and then the worst. Means are of the largest rollup at the peak.");
    let waits = figures(&runs, |(record, scenario)| {
        let worst = |queues: Range<usize>| queues.flat_map(|it| slots::waits(scenario, record, it)).fold(0.0, f64::max);
        let middle = load.rollups.min(4);
        [worst(0..1), worst(1..middle), worst(middle..load.rollups), mean(record, &|it| it.wait.as_secs_f64() - 12.0)]
    });
    println!("Seconds from the seal: the largest's worst | the next three's | the others' | mean: {waits}");
    let of_slot = |slot: u32| figures(&runs, |(record, _)| [record.batches[slot as usize].wait.as_secs_f64() - 12.0]);
    println!("The largest's, slot by slot: {}", Vec::from_iter(peak.clone().map(of_slot)).join(" | "));
    let rounds = figures(&runs, |(record, _)| {
        [0, 1, 2, 3, 4].map(|round| mean(record, &|it| it.stats.proving.rounds_ms[round] / 1e3))
    });
    println!("Mean rounds: {rounds}");
    let work = figures(&runs, |(record, scenario)| {
        let stand_ins = mean(record, &|it| it.stats.proving.stand_ins.into());
        let repeated = mean(record, &|it| (it.work / scenario.keys[0].batch_msms() - 1.0) * 100.0);
        [mean(record, &|it| it.busy.as_secs_f64()), repeated, stand_ins]
    });
    println!("Mean core-seconds | % repeated | stand-ins: {work}");
    let beside = figures(&runs, |(record, _)| {
        let time = |of: fn(CoreTime) -> Duration| mean(record, &|it| of(it.beside).as_secs_f64());
        let all = mean(record, &|it| it.wait.as_secs_f64() - 12.0) * f64::from(load.workers * 8);
        let [own, sealed, open] = [time(|it| it.own), time(|it| it.sealed), time(|it| it.open)];
        [own, sealed, open, all - own - sealed - open]
    });
    println!("Core-seconds of its wait: its own | other sealed batches' | open batches' | idle or lost: {beside}");
    let homes = figures(&runs, |(record, _)| {
        let moved = |pair: &[BatchRecord]| {
            let moved = pair[0].starts.iter().filter(|&(slice, worker)| pair[1].starts.get(slice) != Some(worker));
            moved.count() as f64 / pair[0].starts.len() as f64
        };
        let pairs = record.batches[peak.start as usize..peak.end as usize].windows(2);
        let twice = mean(record, &|it| f64::from(it.witnesses) / it.starts.len() as f64 - 1.0);
        let cold = mean(record, &|it| f64::from(it.cold_msms) / f64::from(it.msms.iter().sum::<u32>()));
        [pairs.map(moved).sum::<f64>() / (peak.len() - 1) as f64, twice, cold].map(|share| share * 100.0)
    });
    println!("% of slices that began on another worker | of witnesses built again | of MSMs without copies: {homes}");
    let counts = figures(&runs, |(record, _)| {
        let bytes = record.batches.iter().map(|it| it.stats.sent.bytes_per_worker_max).max().unwrap_or(0);
        let keys = record.keys_fetched - record.keys_fetched_at_start;
        [record.refusals.into(), record.terms.into(), keys.into(), bytes as f64 / 1e3, record.homes_moved.into()]
    });
    println!("Refusals | terms | keys fetched | most KB from a worker | homes moved: {counts}");
    let leader = figures(&runs, |(record, _)| {
        let slots = f64::from(peak.end);
        let [ran, charged] = [record.scheduler_time, record.leader_busy].map(|time| time.as_secs_f64() / slots);
        [ran, charged, record.events as f64 / slots / 1e3, record.summary.wanted.into()]
    });
    if load.has_trickle {
        let worst = figures(&runs, |(record, scenario)| [quantile(slots::waits(scenario, record, load.rollups), 1.0)]);
        println!("The tiny batches' worst wait: {worst}");
    }
    println!("In a slot: the scheduler's own seconds | those charged | thousands of events; workers wanted: {leader}");
    if slowest > 0 {
        println!("The slowest: seed | batch | queue | sealed at | wait | rounds | core-seconds | stand-ins");
        runs.iter().for_each(|(record, scenario)| list_slowest(record, scenario, slowest));
    }
    Ok(())
}

fn list_slowest(record: &Record, scenario: &Scenario, count: usize) {
    let fill_time = |index: usize| scenario.batches[index].filling.unwrap_or_default().time;
    let mut indices = Vec::from_iter(0..record.batches.len());
    indices.sort_by_key(|&index| std::cmp::Reverse(record.batches[index].wait - fill_time(index)));
    indices.truncate(count);
    indices.sort_unstable();
    for index in indices {
        let (seed, queue, it) = (scenario.seed, scenario.batches[index].queue, &record.batches[index]);
        let (sealed_at, wait) = (it.submitted_at + fill_time(index), it.wait - fill_time(index));
        let rounds = Vec::from_iter(it.stats.proving.rounds_ms.iter().map(|ms| ms / 1e3));
        let (busy, stand_ins) = (it.busy.as_secs(), it.stats.proving.stand_ins);
        println!("{seed} | {index} | {queue} | {sealed_at:.1?} | {wait:.2?} | {rounds:.2?} | {busy} | {stand_ins}");
    }
}
