//! Refusals that rest on measured speed.

mod common;
mod growing;

use std::ops::Range;

use common::{hang, kill, seconds, slow, wait, with};
use tutti_simulator::{Batch, Filling, Machines, Record, Scenario, run};

const SEEDS: Range<u64> = 0..5;
const BATCHES: usize = 10;
const STEADY: Machines = Machines { noisy_share: 0.0, ..Machines::FINE };

/// Runs the batches, with those in `spell` at a third of the speed. One worker of six is dead, and the cadence is twice
/// the calm wait. The fleet is given no time to grow. Also returns that cadence, in seconds.
fn with_slow_batches(seed: u64, slices: u32, spell: Range<usize>) -> (Record, f64) {
    let mut scenario = with(Scenario::calm(seed, slices, 6, STEADY, BATCHES), 0, 0.0, [kill(0, 1000.0)]);
    let cadence = 2.0 * wait(&run(&scenario).unwrap(), BATCHES - 1);
    scenario.config.defaults.cadence = seconds(cadence);
    scenario.config.tuning.growth_time = seconds(0.0);
    let mut scenario = with(scenario, spell.start, 0.0, (1..6).map(|worker| slow(worker, 3.0, 1000.0)));
    scenario = with(scenario, spell.end, 0.0, (1..6).map(|worker| slow(worker, 1.0, 0.0)));
    (run(&scenario).unwrap(), cadence)
}

/// For how many seconds a batch was refused.
fn refused_for(record: &Record, batch: usize) -> f64 {
    record.batches[batch].hints.iter().map(|hint| hint.as_secs_f64()).sum()
}

#[test]
fn one_slow_batch_has_no_other_refused() {
    for seed in SEEDS {
        for (slices, slow_batch) in [(6, 3), (24, 3), (24, 1), (24, 0)] {
            let (record, _) = with_slow_batches(seed, slices, slow_batch..slow_batch + 1);
            assert_eq!(record.refusals, 0, "seed {seed}, {slices} slices, and batch {slow_batch} slow");
        }
    }
}

#[test]
fn a_slow_cluster_refuses_but_is_tried_within_a_cadence_and_one_quick_batch_clears_it() {
    for seed in SEEDS {
        for spell in [0..6, 1..6] {
            let (record, cadence) = with_slow_batches(seed, 24, spell);
            let refused: Vec<f64> = (0..BATCHES).map(|batch| refused_for(&record, batch)).collect();
            assert!(refused[4..=6].iter().all(|&time| time > 0.0), "{refused:?} with seed {seed}");
            assert!(refused.iter().all(|&time| time < cadence), "{refused:?} with seed {seed}, cadence {cadence}");
            assert_eq!(refused[7..], [0.0; 3], "with seed {seed}");
        }
    }
}

/// Sixteen workers that are 95% busy, with a batch in each cadence. Also returns the cadence, in seconds.
fn nearly_full(seed: u64, batches: usize) -> (Scenario, f64) {
    let mut scenario = with(Scenario::calm(seed, 112, 16, STEADY, 2), 0, 0.0, []);
    let cadence = wait(&run(&scenario).unwrap(), 1) / 0.95;
    scenario.config.defaults.cadence = seconds(cadence);
    scenario.batches = vec![Batch { delay: seconds(cadence), ..Batch::default() }; batches];
    (scenario, cadence)
}

#[test]
fn a_nearly_full_fleet_refuses_nothing_for_a_brief_loss_or_one_slow_batch() {
    for seed in SEEDS {
        let (mut scenario, cadence) = nearly_full(seed, 8);
        // Each of these workers is away when the next batch comes.
        scenario = with(scenario, 0, 0.5 * cadence, [kill(0, 0.7 * cadence)]);
        scenario = with(scenario, 2, 0.5 * cadence, (1..4).map(|worker| kill(worker, 0.7 * cadence)));
        scenario = with(scenario, 4, 0.0, (0..16).map(|worker| slow(worker, 1.5, cadence)));
        scenario = with(scenario, 4, 0.1 * cadence, [hang(5, 3.0 * cadence)]);
        assert_eq!(run(&scenario).unwrap().refusals, 0, "seed {seed}");
    }
}

#[test]
fn no_batch_is_refused_on_the_speed_of_a_cold_batchs_early_tasks() {
    let (mut scenario, cadence) = nearly_full(0, 1);
    scenario.batches[0].filling = Some(Filling { time: seconds(2.0 * cadence), ..Filling::default() });
    scenario = with(scenario, 0, 0.0, (0..16).map(|worker| slow(worker, 2.0, 2.0 * cadence)));
    scenario = with(scenario, 0, 1.8 * cadence, (1..5).map(|worker| kill(worker, cadence)));
    assert_eq!(run(&scenario).unwrap().refusals, 0);
}

#[test]
fn a_fleet_that_stays_too_small_refuses_and_its_backlog_stays_short() {
    for (lost, has_time_to_grow) in [(4, false), (8, false), (4, true), (8, true)] {
        let (scenario, cadence) = nearly_full(0, 20);
        let mut scenario = with(scenario, 2, 0.0, (0..lost).map(|worker| kill(worker, 100.0 * cadence)));
        scenario.config.defaults.backlog_max = 100;
        // While a fleet may be growing, only the deadline keeps its backlog short.
        if has_time_to_grow {
            scenario.config.defaults.deadline = Some(seconds(cadence));
        } else {
            scenario.config.tuning.growth_time = seconds(0.0);
        }
        let record = run(&scenario).unwrap();
        let since_admission = |batch| (wait(&record, batch) - refused_for(&record, batch)) / cadence;
        let waits = Vec::from_iter((0..20).map(since_admission));
        assert!(record.refusals > 0 && waits.iter().all(|&cadences| cadences < 3.0), "{lost} lost: {waits:?}");
    }
}

#[test]
fn fleets_of_any_size_want_about_as_many_workers_and_so_many_keep_the_cadence_with_little_to_spare() {
    const CADENCE: f64 = 14.0;
    let with_workers = |workers| {
        let mut scenario = with(Scenario::calm(0, 112, workers, Machines { spread: 0.0, ..STEADY }, 3), 0, 0.0, []);
        scenario.config.defaults.cadence = seconds(CADENCE);
        let record = run(&scenario).unwrap();
        println!("{workers} workers take {:.1} s, and want {}", wait(&record, 2), record.summary.wanted);
        record
    };
    let wanted = [6, 16, 28].map(|workers| with_workers(workers).summary.wanted);
    let (followed, smaller) = (with_workers(wanted[1]), with_workers(wanted[1] * 3 / 4));
    assert!(wanted.iter().all(|count| count.abs_diff(followed.summary.wanted) <= 1), "{wanted:?}");
    assert!(wait(&followed, 2) < CADENCE && wait(&smaller, 2) > CADENCE);
}

/// One worker is slow for a batch, and later all are. The tasks' true costs are fixed, or each size of fleet would draw others.
#[test]
fn the_workers_that_are_wanted_keep_the_cadence_and_want_about_as_many_as_they_are() {
    const CADENCE: f64 = 14.0;
    let with_workers = |workers| {
        let mut scenario = with(
            Scenario::calm(0, 112, workers, Machines { cost_error: 1.0, ..STEADY }, 6),
            2,
            0.0,
            [slow(0, 5.0, CADENCE)],
        );
        scenario.config.defaults.cadence = seconds(CADENCE);
        run(&with(scenario, 4, 0.0, (0..workers).map(|worker| slow(worker, 2.0, 3.0)))).unwrap()
    };
    let wanted = [6, 16, 28].map(|workers| with_workers(workers).summary.wanted);
    let (followed, smaller) = (with_workers(wanted[1]), with_workers(wanted[1] * 3 / 4));
    assert!(wait(&followed, 1) < CADENCE && wait(&smaller, 1) > CADENCE);
    let is_steady = wanted.iter().all(|count| count.abs_diff(followed.summary.wanted) <= 2);
    assert!(is_steady, "{wanted:?}, and then {}", followed.summary.wanted);
}
