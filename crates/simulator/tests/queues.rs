//! Several rollups on 64 one-core machines, with seven slices of 2^18 rows each. A batch alone takes about 11 s.
//!
//! `--nocapture` prints the figures, for journal/queues.md.

mod common;
mod overload;

use std::time::Duration;

use common::{hang, kill, seconds, slow, wait, with};
use rayon::prelude::*;
use tutti_records::QueueSettings;
use tutti_simulator::{Batch, Fault, Flaw, Keys, Machines, Operation, Queue, Record, Scenario, Target, run};

const WORKERS: u32 = 64;
const SLICES: u32 = 7 * WORKERS;
const CADENCE: f64 = 90.0;
/// Each seed takes about a minute of one core.
const SEEDS: u64 = 3;

/// A fleet with no queue yet.
fn fleet(seed: u64) -> Scenario {
    let mut scenario = Scenario { coordinators: 3, ..Scenario::calm(seed, SLICES, WORKERS, Machines::FINE, 0) };
    scenario.config.workers_min = 1;
    scenario.keys.clear();
    scenario.queues.clear();
    scenario
}

fn deadline(seconds: u32) -> QueueSettings {
    QueueSettings { deadline_s: Some(seconds), ..QueueSettings::default() }
}

/// Adds a queue with a circuit of its own, on the usual SRS. It sends `count` batches, from `start` on, `gap` apart.
/// Returns the place of the first.
fn add_queue(scenario: &mut Scenario, settings: QueueSettings, count: usize, start: f64, gap: f64) -> usize {
    let (queue, first) = (scenario.queues.len(), scenario.batches.len());
    scenario.queues.push(Queue { keys: scenario.keys.len(), settings, added_after: None });
    scenario.keys.push(Keys::even(SLICES));
    let delays = [start].into_iter().chain(std::iter::repeat(gap)).take(count);
    scenario.batches.extend(delays.map(|delay| Batch { queue, delay: seconds(delay), ..Batch::default() }));
    first
}

/// One of the five faults that strike in turn, a cadence apart.
fn fault(cadence: usize) -> Vec<Fault> {
    match cadence % 5 {
        0 => vec![kill(1, 60.0)],
        1 => (2..6).map(|worker| kill(worker, 60.0)).collect(),
        2 => vec![Fault::KillLeader { down: seconds(60.0) }],
        3 => vec![hang(7, 60.0)],
        _ => vec![slow(8, 5.0, 60.0)],
    }
}

/// `queues` queues that send five batches each, `stagger` after each other. A fault strikes in each cadence.
fn under_faults(seed: u64, queues: usize, stagger: f64, settings: QueueSettings) -> Scenario {
    let mut scenario = fleet(seed);
    for queue in 0..queues {
        add_queue(&mut scenario, settings, 5, queue as f64 * stagger, CADENCE);
    }
    (0..5).fold(scenario, |scenario, cadence| with(scenario, cadence, 5.0, fault(cadence)))
}

/// The waits of one queue's batches.
fn waits(scenario: &Scenario, queue: usize) -> Vec<f64> {
    waits_in(&run(scenario).unwrap(), scenario, queue)
}

fn waits_in(record: &Record, scenario: &Scenario, queue: usize) -> Vec<f64> {
    let batches = (0..scenario.batches.len()).filter(|&batch| scenario.batches[batch].queue == queue);
    batches.map(|batch| wait(record, batch)).collect()
}

fn worst(figures: impl IntoIterator<Item = f64>) -> f64 {
    figures.into_iter().fold(0.0, f64::max)
}

fn worst_wait(scenario: &Scenario) -> f64 {
    worst(run(scenario).unwrap().batches.iter().map(|batch| batch.wait.as_secs_f64()))
}

/// Asserts that a figure is at most `limit` with every seed.
#[track_caller]
fn check(what: &str, limit: f64, figure: impl Fn(u64) -> f64 + Sync + Send) {
    let figures: Vec<f64> = (0..SEEDS).into_par_iter().map(figure).collect();
    println!("{what}: {figures:.2?}");
    assert!(figures.iter().all(|&figure| figure <= limit), "{what}: {figures:?}, and the limit is {limit}");
}

#[test]
fn six_staggered_queues_wait_as_a_lone_one_does() {
    check("six staggered queues, over a lone one", 1.3, |seed| {
        let [lone, six] = [1, 6].map(|queues| worst_wait(&under_faults(seed, queues, CADENCE / 6.0, deadline(90))));
        six / lone
    });
}

#[test]
fn four_queues_that_arrive_together_keep_the_minute() {
    check("four queues together, s", 60.0, |seed| worst_wait(&under_faults(seed, 4, 0.0, deadline(60))));
}

#[test]
fn four_backlogs_drain_as_fast_as_one() {
    for has_own_srs in [false, true] {
        check("four backlogs, over one", 1.0 / 0.95, |seed| {
            let [one, four] = [1, 4].map(|queues| {
                let mut scenario = fleet(seed);
                for queue in 0..queues {
                    add_queue(&mut scenario, deadline(60), 12 / queues, 0.0, 0.0);
                    scenario.keys[queue].srs = if has_own_srs { queue as u8 } else { 0 };
                }
                worst_wait(&scenario)
            });
            four / one
        });
    }
}

/// The second queue's waits beside a bad neighbour, over those beside a good one. The neighbour sends its batches `lead`
/// seconds earlier.
fn beside(seed: u64, lead: f64, misbehave: impl Fn(&mut Scenario)) -> f64 {
    let mut good = fleet(seed);
    add_queue(&mut good, deadline(60), 4, 0.0, CADENCE);
    add_queue(&mut good, deadline(60), 4, lead, CADENCE);
    let mut bad = good.clone();
    misbehave(&mut bad);
    worst(waits(&bad, 1).into_iter().zip(waits(&good, 1)).map(|(bad, good)| bad / good))
}

fn check_neighbour(what: &str, misbehave: impl Fn(&mut Scenario) + Sync) {
    for lead in [0.5, 8.0, 20.0] {
        check(&format!("beside {what}, {lead} s earlier"), 1.3, |seed| beside(seed, lead, &misbehave));
    }
}

fn spoil(scenario: &mut Scenario, flaw: Flaw) {
    scenario.batches[1..4].iter_mut().for_each(|batch| batch.flaw = Some(flaw));
}

#[test]
fn a_flood_makes_no_other_queue_late() {
    check_neighbour("a flood", |scenario| {
        scenario.batches[1..4].iter_mut().for_each(|batch| batch.delay = seconds(1.0));
        scenario.batches.extend([Batch { delay: seconds(1.0), ..Batch::default() }; 24]);
    });
}

/// Such a batch fails only once its earlier slices have been built, so it must keep its place until then.
#[test]
fn a_flood_does_not_hold_up_the_failure_of_an_invalid_batch() {
    for flaw in [Flaw::Payment(SLICES - 1), Flaw::Payment(SLICES / 2), Flaw::Poison(SLICES / 2)] {
        check(&format!("{flaw:?} beside a flood, s"), 60.0, |seed| {
            let mut scenario = fleet(seed);
            add_queue(&mut scenario, deadline(60), 12, 0.0, 1.0);
            let invalid = add_queue(&mut scenario, deadline(60), 1, 15.0, 0.0);
            scenario.batches[invalid].flaw = Some(flaw);
            worst(waits(&scenario, 1))
        });
    }
}

#[test]
fn missing_keys_make_no_other_queue_late() {
    check_neighbour("missing keys", |scenario| {
        let length = seconds(250.0);
        let unable = |worker| Fault::Unable { target: Target::Worker(worker), keys: 0, length, is_quiet: false };
        *scenario = with(scenario.clone(), 1, 0.2, (0..WORKERS).map(unable));
    });
}

#[test]
fn a_broken_copy_makes_no_other_queue_late() {
    check_neighbour("a broken copy", |scenario| spoil(scenario, Flaw::Copy));
}

#[test]
fn a_witness_that_crashes_makes_no_other_queue_late() {
    check_neighbour("a crashing witness", |scenario| spoil(scenario, Flaw::Poison(100)));
}

#[test]
fn a_witness_that_hangs_makes_no_other_queue_late() {
    check_neighbour("a hanging witness", |scenario| spoil(scenario, Flaw::HangsFrom(0)));
}

#[test]
fn a_small_urgent_batch_passes_a_large_one() {
    check("what a large batch adds to a small one, s", 2.0, |seed| {
        let [alone, beside] = [0, 8].map(|large_batches| {
            let mut scenario = fleet(seed);
            add_queue(&mut scenario, deadline(60), large_batches, 0.0, 15.0);
            let settings = QueueSettings { cadence_s: Some(10), ..deadline(5) };
            add_queue(&mut scenario, settings, 10, 1.0, 11.3);
            scenario.keys[1] = Keys { srs: 1, slice_size: 0.25, ..Keys::even(8) };
            waits(&scenario, 1)
        });
        worst(beside.into_iter().zip(alone).map(|(beside, alone)| beside - alone))
    });
}

#[test]
fn a_change_of_keys_under_load_costs_little() {
    for srs in [0, 1] {
        check("a change of keys, over a calm wait", 1.2, |seed| {
            let mut calm = fleet(seed);
            add_queue(&mut calm, deadline(60), 10, 0.0, 30.0);
            calm.keys.push(Keys { srs, ..Keys::even(SLICES) });
            let steps = [(0, Operation::AddKeys(1)), (5, Operation::SwitchKeys(1)), (7, Operation::RemoveKeys(0))];
            let changed = steps.into_iter().fold(calm.clone(), |scenario, (batch, operation)| {
                with(scenario, batch, 4.0, [Fault::Operate { queue: 0, operation }])
            });
            let record = run(&changed).unwrap();
            assert_eq!((record.batches[5].keys, record.batches[6].keys, record.refusals), (0, 1, 0));
            worst(waits_in(&record, &changed, 0)) / worst_wait(&calm)
        });
    }
}

/// Queues are added one by one to a fleet that has proven a batch, and then all send at the same instant.
#[test]
fn the_queues_that_are_said_to_fit_keep_their_deadline_and_two_more_would_not() {
    let together = |seed, queues| {
        let mut scenario = fleet(seed);
        for queue in 0..queues {
            add_queue(&mut scenario, deadline(60), 3, CADENCE, CADENCE);
            scenario.queues[queue].added_after = (queue > 0).then(|| Duration::from_secs(20 + queue as u64));
        }
        scenario.batches.insert(0, Batch::default());
        run(&with(with(scenario, 2, 5.0, fault(1)), 3, 5.0, fault(2))).unwrap()
    };
    let missed = |record: Record| record.queues.iter().map(|queue| queue.deadlines_missed).sum::<u64>();
    (0..SEEDS).into_par_iter().for_each(|seed| {
        let fitting = 1 + together(seed, 7).queues.iter().filter(|queue| queue.was_said_to_fit == Some(true)).count();
        let missed = [0, 1, 2].map(|more| missed(together(seed, fitting + more)));
        println!("{fitting} queues are said to fit; with 0, 1 and 2 more, {missed:?} deadlines are missed");
        assert!(missed[0] == 0 && missed[2] > 0, "{fitting} are said to fit, and {missed:?} are missed");
    });
}

#[test]
fn a_background_queue_fits_on_a_fleet_that_is_too_small_for_the_others() {
    let mut scenario = fleet(0);
    add_queue(&mut scenario, QueueSettings { cadence_s: Some(5), ..deadline(5) }, 1, 0.0, 0.0);
    for settings in [deadline(60), QueueSettings { is_background: true, ..QueueSettings::default() }] {
        add_queue(&mut scenario, settings, 1, 30.0, 0.0);
        scenario.queues.last_mut().unwrap().added_after = Some(Duration::from_secs(20));
    }
    let queues = run(&scenario).unwrap().queues;
    assert_eq!((queues[1].was_said_to_fit, queues[2].was_said_to_fit), (Some(false), Some(true)));
}

#[test]
fn a_tiny_batch_passes_a_backlog_even_as_its_worker_is_lost() {
    let (target, length) = (Target::Serving(0), seconds(20.0));
    let faults = [
        Fault::Kill { target, down: length, loses_disk: false, is_quiet: true },
        Fault::Hang { target, length },
        Fault::Slow { target, factor: 30.0, length },
    ];
    for fault in faults {
        let worst_wait = |seed| {
            let mut scenario = fleet(seed);
            scenario.config.workers_expected = 16;
            add_queue(&mut scenario, deadline(60), 8, 0.0, 0.0);
            let first = add_queue(&mut scenario, QueueSettings { cadence_s: Some(5), ..deadline(5) }, 12, 1.0, 6.3);
            scenario.keys = vec![Keys::even(112), Keys { srs: 1, slice_size: 0.005, ..Keys::even(2) }];
            for batch in 1..12 {
                scenario = with(scenario, first + batch, 0.02 * batch as f64, [fault]);
            }
            worst(waits(&scenario, 1))
        };
        let waits: Vec<f64> = (0..6).into_par_iter().map(worst_wait).collect();
        println!("a tiny batch, with {fault:?}: {waits:.2?}");
        assert!(waits.iter().all(|&wait| wait < 2.0), "{fault:?}: {waits:?}");
    }
}

#[test]
fn small_batches_cost_the_leader_no_more_on_a_fleet_ten_times_as_large() {
    let [small, large] = [40, 400].map(|workers| {
        let batch = |queue| [Batch { queue, waits_for_last: true, ..Batch::default() }; 4];
        let (queues, batches) = (vec![Queue::default(); 3], (0..3).flat_map(batch).collect());
        run(&Scenario { queues, batches, ..Scenario::calm(0, 4, workers, Machines::FINE, 0) }).unwrap()
    });
    let counts = [(small.forecasts, large.forecasts), (small.briefings, large.briefings)];
    assert!(counts.iter().all(|&(small, large)| small > 0 && large < 2 * small), "{counts:?}");
}
