//! Each field of `Tuning` earns its place: in some scenario, a figure is clearly worse with the field switched off.
//!
//! A figure is an average over several seeds, and less is better. `--nocapture` prints them, for journal/simulator.md.

mod common;

use std::time::Duration;

use common::{hang, kill, seconds, slow, wait, with};
use rayon::prelude::*;
use tutti_scheduler::Tuning;
use tutti_simulator::slots::{Circuit, Faults, Slots};
use tutti_simulator::studies::quantile;
use tutti_simulator::{
    Batch, Fault, Keys, Kind, LeaderCosts, Lie, Machines, Queue, Record, Scenario, Target, run, slice_cost, tasks,
};

const SEEDS: u64 = 20;
/// These stand for infinity.
const HUGE: f32 = 1e5;
const NEVER: Duration = Duration::from_secs(1_000_000);

/// Asserts that the figure is more than `factor` times worse once `switch_off` has changed the default tuning.
#[track_caller]
fn check(scenario: Scenario, switch_off: fn(&mut Tuning), figure: fn(&Record) -> f64, factor: f64) {
    check_over(SEEDS, scenario, switch_off, figure, factor);
}

#[track_caller]
fn check_over(seeds: u64, scenario: Scenario, switch_off: fn(&mut Tuning), figure: fn(&Record) -> f64, factor: f64) {
    let mean = |figures: Vec<f64>| figures.iter().sum::<f64>() / figures.len() as f64;
    check_average(mean, seeds, scenario, switch_off, figure, factor);
}

#[track_caller]
fn check_average(
    average: fn(Vec<f64>) -> f64,
    seeds: u64,
    scenario: Scenario,
    switch_off: fn(&mut Tuning),
    figure: fn(&Record) -> f64,
    factor: f64,
) {
    let measure = |scenario: &Scenario| {
        let of_seed = |seed| figure(&run(&Scenario { seed, ..scenario.clone() }).unwrap());
        average((0..seeds).into_par_iter().map(of_seed).collect())
    };
    let mut without = scenario.clone();
    switch_off(&mut without.config.tuning);
    let (with, without) = (measure(&scenario), measure(&without));
    println!("{}: {with:.3} with, {without:.3} without", std::thread::current().name().unwrap_or_default());
    assert!(without > with * factor, "{with} with it, and {without} without");
}

/// One host, with a slice each for 16 workers, and 8 spares. A batch takes 0.6 s.
fn small(batches: usize) -> Scenario {
    Scenario::calm(0, 16, 24, Machines::SMALL, batches)
}

/// Separate machines, with a large slice each and a few spares. A batch takes 16 s.
fn plain(batches: usize) -> Scenario {
    Scenario::calm(0, 28, 32, Machines::REAL, batches)
}

/// Separate machines, with seven small slices each. A batch takes 11 s.
fn fine(batches: usize) -> Scenario {
    Scenario::calm(0, 85, 12, Machines::FINE, batches)
}

fn on(mut scenario: Scenario, change: fn(&mut Machines)) -> Scenario {
    change(&mut scenario.machines);
    scenario
}

/// The mean wait in seconds, without the first batch, in which the leader meets its workers.
fn later_wait(record: &Record) -> f64 {
    (1..record.batches.len()).map(|batch| wait(record, batch)).sum::<f64>() / (record.batches.len() - 1) as f64
}

fn last_wait(record: &Record) -> f64 {
    wait(record, record.batches.len() - 1)
}

/// The work beyond the least possible, in percent.
fn repeated_work(record: &Record) -> f64 {
    let least = slice_cost(&tasks(false)) * (record.batches[0].msms.len() * record.batches.len()) as f64;
    (record.batches.iter().map(|batch| batch.work).sum::<f64>() / least - 1.0) * 100.0
}

/// How many inputs the leader sends again, for each batch.
fn stand_ins(record: &Record) -> f64 {
    record.batches.iter().map(|batch| f64::from(batch.stats.proving.stand_ins)).sum::<f64>()
        / record.batches.len() as f64
}

fn keys_loaded(record: &Record) -> f64 {
    f64::from(record.keys_loaded)
}

/// How often any worker's number of home slices changed.
fn homes_changed(record: &Record) -> f64 {
    record.workers.values().map(|worker| worker.homes.len() as f64).sum()
}

fn keys_fetched_later(record: &Record) -> f64 {
    f64::from(record.keys_fetched - record.keys_fetched_at_start)
}

fn pause(worker: u32, length: f64) -> Fault {
    Fault::Pause { target: Target::Worker(worker), length: seconds(length) }
}

/// A third of the workers are struck `after` seconds into the run. Does the leader know when the second batch comes?
fn is_refused_after(fault: fn(u32, f64) -> Fault, after: f64, change: fn(&mut Tuning)) -> bool {
    let mut scenario = with(small(2), 0, after, (0..8).map(|worker| fault(worker, 30.0)));
    scenario.config.workers_min = 22;
    scenario.batches[1].delay = seconds(12.0);
    change(&mut scenario.config.tuning);
    match run(&scenario) {
        Ok(record) => record.refusals > 0,
        Err(violation) if violation.promise == "P6" => false,
        Err(violation) => panic!("{violation}"),
    }
}

#[test]
fn gain_share_min() {
    check(small(6), |it| it.gain_share_min = 0.0, repeated_work, 1.5);
}

#[test]
fn repeated_work_price() {
    check(small(6), |it| it.repeated_work_price = 0.0, repeated_work, 1.5);
    check(plain(4), |it| it.repeated_work_price = 1.0, later_wait, 1.07);
}

#[test]
fn hedge_budget_share() {
    check(on(small(4), |it| it.cores = Some(4)), |it| it.hedge_budget_share = HUGE, repeated_work, 2.0);
    check(on(plain(4), |it| it.hosts = Some(1)), |it| it.hedge_budget_share = 0.0, later_wait, 1.04);
}

#[test]
fn recruiting_tasks() {
    // The factor is 1.4, but 20 seeds give anything from 1.2 to 1.55: journal/leader-scale.md.
    check_over(200, plain(6), |it| it.recruiting_tasks = 0.0, stand_ins, 1.3);
}

#[test]
fn input_bytes_per_second() {
    let large_inputs = on(small(3), |it| it.input_bytes = 4_000_000);
    check(large_inputs, |it| it.input_bytes_per_second = f32::INFINITY, later_wait, 1.4);
}

#[test]
fn tick_gap_tasks() {
    let quick = on(small(2), |it| it.msm = seconds(0.004));
    let stuck = Fault::Hang { target: Target::Serving(3), length: seconds(1.0) };
    check(with(quick, 1, 0.025, [stuck]), |it| it.tick_gap_tasks = HUGE, last_wait, 1.5);
}

#[test]
fn overdue_growth() {
    let stuck = Fault::Hang { target: Target::Serving(3), length: seconds(10.0) };
    check(with(small(2), 1, 0.2, [stuck]), |it| it.overdue_growth = 0.0, last_wait, 2.0);
}

/// Machines of eight cores, with 34 slices on BLS12-381 each.
fn many_cores(workers: u32, batches: usize) -> Scenario {
    let kinds = &[Kind { threads: 8, slowness: 1.0 }];
    let machines = Machines { kinds, spread: 0.05, noisy_share: 0.0, ..Machines::FINE };
    let slices = 34 * workers;
    Scenario { keys: vec![Keys::on_bls12_381(slices)], ..Scenario::calm(0, slices, workers, machines, batches) }
}

fn last_bytes(record: &Record) -> f64 {
    record.batches[record.batches.len() - 1].bytes_max as f64
}

/// The MSMs of the last batch that were done more than once.
fn repeated_msms(record: &Record) -> f64 {
    record.batches[record.batches.len() - 1].msms.iter().map(|msms| f64::from(msms - 10)).sum()
}

#[test]
fn a_machine_of_eight_cores_sends_at_most_32_kb() {
    let bytes = last_bytes(&run(&many_cores(8, 2)).unwrap());
    assert!(bytes <= 32e3, "{bytes}");
}

#[test]
fn ungrouped_slices_max() {
    check_over(2, many_cores(3, 2), |it| it.ungrouped_slices_max = usize::MAX, last_bytes, 1.6);
    check(with(fine(1), 0, 7.0, [kill(0, 30.0)]), |it| it.ungrouped_slices_max = 0, repeated_msms, 1.5);
}

#[test]
fn group_slices_max() {
    let scenario = with(many_cores(3, 1), 0, 4.0, [kill(0, 30.0)]);
    check_over(8, scenario, |it| it.group_slices_max = u32::MAX, repeated_msms, 1.5);
}

#[test]
fn long_hold_tasks() {
    check_over(2, many_cores(3, 2), |it| it.long_hold_tasks = 0.0, last_bytes, 1.2);
}

#[test]
fn recent_pace_tasks() {
    check(plain(6), |it| it.recent_pace_tasks = HUGE, later_wait, 1.04);
}

#[test]
fn usual_pace_tasks() {
    // Every machine is slow for the last moments of a batch. How many does the cluster then ask an autoscaler for?
    let steady = on(fine(1), |it| it.noisy_share = 0.0);
    let mut hiccup = with(steady, 0, 8.5, (0..12).map(|worker| slow(worker, 3.0, 10.0)));
    hiccup.config.defaults.cadence = seconds(20.0);
    let workers_wanted = |record: &Record| record.summary.for_cadence.unwrap().into();
    check(hiccup, |it| it.usual_pace_tasks = it.recent_pace_tasks, workers_wanted, 1.12);
    // Eight cores end eight times as many tasks. Averaged over as few as one core ends, the pace is noise, and the homes follow it.
    let load = Slots { rollups: 1, load: 8.0 / 72.0, ..Slots::new(Circuit::Rollup, 8) };
    let restless = on(load.scenario(0, Faults::None), |it| (it.noisy_spell, it.noisy_share) = (seconds(0.3), 0.3));
    check_over(8, restless, |it| it.usual_pace_tasks /= 8.0, homes_changed, 1.1);
}

#[test]
fn cost_learning_rate() {
    check(on(small(4), |it| it.cost_error = 3.0), |it| it.cost_learning_rate = 0.0, repeated_work, 1.5);
}

#[test]
fn unused_pace_decay() {
    // Two of eight workers crawl for a while, so their slices go to others. Are they ever tried again?
    let no_spare = Scenario::calm(0, 8, 8, Machines::SMALL, 80);
    let spell = with(no_spare, 1, 0.0, (0..2).map(|worker| slow(worker, 20.0, 10.0)));
    check(spell, |it| it.unused_pace_decay = 0.0, last_wait, 1.25);
}

#[test]
fn key_copies() {
    let rack = with(on(fine(2), |it| it.fetch_msms = 40.0), 1, 3.0, (0..3).map(|worker| kill(worker, 40.0)));
    check(rack, |it| it.key_copies = Some(1), last_wait, 1.4);
    check(plain(6), |it| it.key_copies = Some(4), later_wait, 1.02);
}

#[test]
fn absence_max() {
    let restarts = with(fine(1), 0, 1.0, (0..2).map(|worker| kill(worker, 30.0)));
    check(restarts, |it| it.absence_max = Duration::ZERO, keys_fetched_later, 3.0);
}

/// The largest rollup alone, on a sixth of its machines. Two of those turn slow while the second batch fills.
#[test]
fn level_margin() {
    let load = Slots { rollups: 1, load: 1.0 / 6.0, before_peak: 0, ..Slots::new(Circuit::Rollup, 12) };
    let mut scenario = with(load.scenario(0, Faults::None), 1, 6.0, [0, 1].map(|worker| slow(worker, 2.0, 20.0)));
    scenario.batches.truncate(2);
    check(scenario, |it| it.level_margin = HUGE, |record| last_wait(record) - 12.0, 1.03);
}

/// Four rollups take nearly all of a steady fleet, whose leader is slow to combine a round. If the cores wait for each
/// challenge, the next batch's early work falls further behind in every slot.
#[test]
fn crowded_load() {
    let load = Slots { rollups: 4, load: 4.0 / 39.0, slowness: 1.1, before_peak: 0, ..Slots::new(Circuit::Rollup, 4) };
    let mut scenario = on(load.scenario(0, Faults::None), |it| (it.spread, it.noisy_share) = (0.0, 0.0));
    scenario.leader_costs = scenario.leader_costs.map(|costs| LeaderCosts { round: seconds(0.4), ..costs });
    check_over(4, scenario, |it| it.crowded_load = HUGE, |record| wait(record, 4) - 12.0, 1.2);
}

/// Four rollups take nearly all of a fleet. The largest's last round would end on single cores, beside the next batch's early work.
#[test]
fn wide_slices_per_core() {
    let load = Slots { rollups: 4, load: 8.0 / 39.0, slowness: 1.06, before_peak: 0, ..Slots::new(Circuit::Rollup, 8) };
    let last_rounds = |record: &Record| (1..5).map(|batch| record.batches[batch].stats.proving.rounds_ms[4]).sum();
    // With it or without, one seed in ten takes half as long again, and would decide a mean: journal/simulator.md.
    let median = |figures| quantile(figures, 0.5);
    check_average(median, 24, load.scenario(0, Faults::None), |it| it.wide_slices_per_core = HUGE, last_rounds, 1.05);
}

#[test]
fn home_gain_min() {
    check(small(10), |it| it.home_gain_min = 1.0, keys_loaded, 1.5);
    let uneven =
        with(Scenario::calm(0, 48, 6, Machines::FINE, 5), 0, 1.0, (0..3).map(|worker| slow(worker, 3.0, 1000.0)));
    check(uneven, |it| it.home_gain_min = HUGE, stand_ins, 1.4);
}

#[test]
fn probe_overdue_factor() {
    let paused = Fault::Pause { target: Target::Serving(3), length: seconds(10.0) };
    // No other worker has the paused one's key, so hedging cannot help, and the batch waits until that worker is down.
    let mut sole_holder = with(on(small(2), |it| it.msm = seconds(0.004)), 1, 0.02, [paused]);
    sole_holder.config.tuning.key_copies = Some(1);
    check(sole_holder, |it| it.probe_overdue_factor = HUGE, last_wait, 1.5);
}

#[test]
fn probe_gap() {
    assert!(is_refused_after(pause, 2.0, |_| {}));
    assert!(!is_refused_after(pause, 2.0, |it| it.probe_gap = NEVER));
}

#[test]
fn probe_timeout_tasks_min() {
    // Tasks take seconds, and one message in fifty is held up for as much as 0.8 s.
    let mut lossy = on(plain(3), |it| it.msm = seconds(4.0));
    lossy.network.delay = seconds(0.004);
    lossy.network.mischief = 0.02;
    check(lossy, |it| it.probe_timeout_tasks_min = 0.0, stand_ins, 1.5);
}

#[test]
fn down_after() {
    assert!(is_refused_after(pause, 2.0, |_| {}));
    assert!(!is_refused_after(pause, 2.0, |it| it.down_after = NEVER));
}

#[test]
fn hung_after_slices() {
    assert!(is_refused_after(hang, 0.2, |_| {}));
    assert!(!is_refused_after(hang, 0.2, |it| it.hung_after_slices = HUGE));
}

#[test]
fn quarantine() {
    let liar = Fault::Lie { target: Target::Serving(3), lie: Lie::Commitments, times: u32::MAX };
    check(with(small(5), 0, 0.01, [liar]), |it| it.quarantine = Duration::ZERO, later_wait, 1.3);
}

#[test]
fn quiet_before_proving() {
    let mut failover = Scenario { coordinators: 3, ..small(1) };
    // The workers take a quarter of a second to find the new leader, and one of them never does.
    failover.network.delay = seconds(0.005);
    let failover = with(failover, 0, 0.4, [kill(0, 20.0), Fault::KillLeader { down: seconds(20.0) }]);
    check(failover.clone(), |it| it.quiet_before_proving = NEVER, last_wait, 1.5);
    check(failover, |it| it.quiet_before_proving = Duration::ZERO, repeated_work, 1.3);
}

#[test]
fn quiet_before_keys() {
    check(plain(1), |it| it.quiet_before_keys = Duration::ZERO, |record| record.ready_after.as_secs_f64(), 1.5);
}

#[test]
fn batches_at_once() {
    // Eight batches come at once, to a fleet that one alone cannot keep busy.
    let mut burst = Scenario::calm(0, 4, 12, Machines::SMALL, 8);
    for batch in &mut burst.batches {
        batch.waits_for_last = false;
        batch.delay = Duration::ZERO;
    }
    let drained = |record: &Record| (0..record.batches.len()).map(|batch| wait(record, batch)).fold(0.0, f64::max);
    check(burst, |it| it.batches_at_once = 1, drained, 1.2);
}

/// So many queues share one set of keys, and each sends a batch at once.
fn sealing_together(queues: usize, slices: u32, workers: u32) -> Scenario {
    Scenario {
        queues: vec![Queue::default(); queues],
        batches: (0..queues).map(|queue| Batch { queue, ..Batch::default() }).collect(),
        ..Scenario::calm(0, slices, workers, Machines::FINE, 0)
    }
}

fn mean_wait(record: &Record) -> f64 {
    (0..record.batches.len()).map(|batch| wait(record, batch)).sum::<f64>() / record.batches.len() as f64
}

/// With one lane, the keys of four slices reach only 32 of the workers, and start on four.
#[test]
fn lanes_max() {
    check_over(4, sealing_together(20, 4, 80), |tuning| tuning.lanes_max = 1, mean_wait, 1.5);
}

/// A slow leader would first hand out every batch's slices.
#[test]
fn slices_ahead_per_core() {
    let machines = Machines { input_bytes: 1_000_000, ..Machines::FINE };
    let scenario = Scenario { machines, leader_costs: Some(LeaderCosts::measured(64)), ..sealing_together(60, 16, 16) };
    let first_waits = |record: &Record| quantile((0..record.batches.len()).map(|batch| wait(record, batch)), 0.05);
    check_over(2, scenario, |tuning| tuning.slices_ahead_per_core = usize::MAX, first_waits, 1.15);
}

/// An autoscaler gives the cluster just the workers that it asks for, and one of them dies in each batch.
#[test]
fn cadence_margin() {
    const CADENCE: f64 = 20.0;
    let late_batches = |margin: f32| {
        let late = |seed| {
            let mut scenario = Scenario::calm(seed, 170, 24, Machines::FINE, 2);
            scenario.config.defaults.cadence = seconds(CADENCE);
            scenario.config.tuning.cadence_margin = margin;
            let workers = run(&scenario).unwrap().summary.for_cadence.unwrap();
            let sized = Scenario::calm(seed, 170, workers, Machines::FINE, 3);
            let record =
                run(&(0..3).fold(sized, |it, batch| with(it, batch, 5.0, [kill(batch as u32, 12.0)]))).unwrap();
            (0..3).filter(|&batch| wait(&record, batch) > CADENCE).count()
        };
        (0..6).map(late).sum::<usize>()
    };
    let (with, without) = (late_batches(Tuning::default().cadence_margin), late_batches(1.0));
    println!("cadence_margin: {with} of 18 batches are late with, {without} without");
    assert!(without >= with + 3, "{with} of 18 batches are late with it, and {without} without");
}

/// Every machine is slow for two batches, and three of them die and stay away.
#[test]
fn remeasure_after_cadences() {
    let calm = Scenario::calm(0, 24, 8, Machines { runs_max: 8, ..Machines::SMALL }, 4);
    let spell = with(calm, 1, 0.0, (0..8).map(|worker| slow(worker, 4.0, 300.0)));
    let spell = with(spell, 3, 0.0, (0..8).map(|worker| slow(worker, 1.0, 0.0)));
    let mut spell = with(spell, 1, 1.0, (0..3).map(|worker| kill(worker, 300.0)));
    spell.config.defaults.cadence = seconds(4.0);
    check(spell, |it| it.remeasure_after_cadences = HUGE, last_wait, 3.0);
}

#[test]
fn hint_share_of_shortage() {
    let mut outage = with(small(2), 0, 0.0, (0..12).map(|worker| kill(worker, 300.0)));
    outage.config.workers_min = 18;
    check(outage, |it| it.hint_share_of_shortage = 0.0, |record| record.refusals.into(), 3.0);
}

/// A fleet with a fifth to spare loses a third of its machines for five cadences.
#[test]
fn growth_time() {
    let steady = Machines { noisy_share: 0.0, ..Machines::FINE };
    let cadence = 1.2 * wait(&run(&Scenario::calm(0, 42, 6, steady, 2)).unwrap(), 1);
    let mut loss = with(Scenario::calm(0, 42, 6, steady, 8), 2, 0.0, (0..2).map(|worker| kill(worker, 5.0 * cadence)));
    loss.config.defaults.cadence = seconds(cadence);
    loss.config.defaults.deadline = Some(seconds(cadence));
    for batch in &mut loss.batches {
        (batch.waits_for_last, batch.delay) = (false, seconds(cadence));
    }
    assert_eq!(run(&loss).unwrap().refusals, 0);
    check_over(3, loss, |it| it.growth_time = Duration::ZERO, |record| record.refusals.into(), HUGE.into());
}
