//! Fleets that are uneven, that shrink and grow, or that are partly broken.

mod common;
mod neighbours;
mod shrinking;
mod slots;
mod zones;

use std::time::Duration;

use common::{hang, kill, seconds, slow, wait, with};
use tutti_simulator::{
    Batch, Defect, Fault, Flaw, Keys, Kind, LeaderCosts, Machines, Queue, Record, Scenario, Target, run,
};

/// Machines that differ only as their kinds do.
const STEADY: Machines = Machines { spread: 0.0, noisy_share: 0.0, cost_error: 1.0, ..Machines::FINE };

/// The seconds that a batch would take if it were shared out perfectly over this many ordinary cores.
fn ideal_wait(scenario: &Scenario, cores: f64) -> f64 {
    scenario.keys[0].batch_msms() * scenario.machines.msm.as_secs_f64() / cores
}

fn waits(record: &Record) -> Vec<f64> {
    (0..record.batches.len()).map(|batch| wait(record, batch)).collect()
}

#[test]
fn fifty_hung_workers_of_512_do_not_stop_the_queue() {
    for (slices, machines) in [(440, Machines::REAL), (3637, Machines::FINE)] {
        let scenario =
            with(Scenario::calm(0, slices, 512, machines, 5), 1, 3.0, (0..50).map(|worker| hang(worker, 150.0)));
        let waits = waits(&run(&scenario).unwrap());
        assert!(waits.iter().all(|&wait| wait < 60.0 && wait < 2.5 * waits[0]), "{waits:?}");
    }
}

#[test]
fn a_batch_that_crashes_the_circuit_fails_after_a_few_tries() {
    for (slices, workers, machines) in [(16, 20, Machines::SMALL), (85, 12, Machines::FINE), (55, 64, Machines::REAL)] {
        for seed in 0..10 {
            let mut scenario = Scenario::calm(seed, slices, workers, machines, 3);
            scenario.batches[1].flaw = Some(Flaw::Poison(seed as u32));
            // The run itself checks that this batch fails, and that the next is proven.
            let record = run(&scenario).unwrap();
            let (crashes, waits) = (record.batches[1].crashes, waits(&record));
            assert!((1..=4).contains(&crashes), "{crashes} crashes with seed {seed} on {machines:?}");
            assert!(waits[1] < 2.0 * waits[0], "{waits:?} with seed {seed} on {machines:?}");
        }
    }
}

#[test]
fn a_poisoned_batch_that_waits_behind_another_gets_no_more_tries() {
    for (slices, workers) in [(8, 24), (16, 20), (30, 24), (85, 12)] {
        for (seed, crash_ms) in (0..32).zip([0, 20, 300, 5000].into_iter().cycle()) {
            let machines = Machines { crash_time: Duration::from_millis(crash_ms), spread: 0.5, ..Machines::SMALL };
            let mut scenario = Scenario::calm(seed, slices, workers, machines, 4);
            scenario.batches[2].flaw = Some(Flaw::Poison(seed as u32 % slices));
            scenario.batches[2].waits_for_last = false;
            scenario.batches[2].delay = machines.msm * (seed as u32 % 10);
            let record = run(&scenario).unwrap();
            let (crashes, wait) = (record.batches[2].crashes, wait(&record, 2));
            assert!((1..=4).contains(&crashes), "{crashes} crashes with seed {seed} on {workers} workers");
            assert!(wait < 25.0, "{wait} s with seed {seed} on {workers} workers");
        }
    }
}

#[test]
fn a_batch_that_hangs_every_witness_keeps_the_workers_from_the_next_only_briefly() {
    for (slices, workers, machines) in [(6, 6, Machines::SMALL), (85, 12, Machines::FINE), (55, 64, Machines::REAL)] {
        for seed in 0..10 {
            let mut scenario = Scenario::calm(seed, slices, workers, machines, 3);
            scenario.batches[1].flaw = Some(Flaw::HangsFrom(0));
            let record = run(&scenario).unwrap();
            let (crashes, waits) = (record.batches[1].crashes, waits(&record));
            assert!(crashes <= 2 * workers, "{crashes} crashes with seed {seed} on {machines:?}");
            assert!(
                waits[1] < waits[0] + 5.0 && waits[2] < 1.5 * waits[0],
                "{waits:?} with seed {seed} on {machines:?}"
            );
        }
    }
}

#[test]
fn witnesses_that_are_only_slow_are_given_longer_and_later_batches_are_not_stopped() {
    for seconds in [3, 40] {
        let machines = Machines { witness_time_extra: Duration::from_secs(seconds), ..Machines::SMALL };
        // The run itself checks that every batch is proven, and that no worker is quarantined.
        let record = run(&Scenario::calm(0, 8, 8, machines, 6)).unwrap();
        let crashes: Vec<_> = record.batches.iter().map(|batch| batch.crashes).collect();
        assert!(crashes[0] > 0 && crashes[1..] == [0; 5], "{crashes:?} with witnesses of {seconds} s");
    }
}

#[test]
fn machines_of_different_sizes_and_speeds_each_get_their_due() {
    const LARGE: Kind = Kind { threads: 4, slowness: 1.0 };
    const FAST: Kind = Kind { threads: 1, slowness: 0.5 };
    const SLOW: Kind = Kind { threads: 1, slowness: 2.0 };
    let fleets: [&[Kind]; 4] =
        [&[LARGE], &[LARGE, Kind::ORDINARY], &[FAST, SLOW], &[LARGE, FAST, SLOW, Kind::ORDINARY]];
    for kinds in fleets {
        let cores: f64 = kinds.iter().cycle().take(16).map(|kind| f64::from(kind.threads) / kind.slowness).sum();
        let scenario = Scenario::calm(0, 8 * cores as u32, 16, Machines { kinds, ..STEADY }, 4);
        let record = run(&scenario).unwrap();
        let imbalance = wait(&record, 3) / ideal_wait(&scenario, cores);
        assert!(imbalance < 1.2, "{imbalance} times the ideal wait on {kinds:?}");
    }
}

#[test]
fn machines_of_eight_cores_are_kept_busy_with_few_slices() {
    let machines = Machines { kinds: &[Kind { threads: 8, slowness: 1.0 }], ..STEADY };
    for share in [9, 14] {
        let scenario = Scenario::calm(0, 16 * share, 16, machines, 3);
        let imbalance = wait(&run(&scenario).unwrap(), 2) / ideal_wait(&scenario, 128.0);
        assert!(imbalance < 1.2, "{imbalance} times the ideal wait with {share} slices each");
    }
}

#[test]
fn one_placement_serves_a_quarter_of_the_fleet() {
    let scenario = with(Scenario::calm(0, 224, 32, STEADY, 4), 1, 3.0, (8..32).map(|worker| kill(worker, 400.0)));
    let record = run(&scenario).unwrap();
    let imbalance = wait(&record, 3) / ideal_wait(&scenario, 8.0);
    assert!(imbalance < 1.15, "{imbalance} times the ideal wait");
}

#[test]
fn workers_that_join_later_are_given_work() {
    let scenario = with(Scenario::calm(0, 224, 16, STEADY, 4), 1, 3.0, [Fault::Join { workers: 16 }]);
    let record = run(&scenario).unwrap();
    let imbalance = wait(&record, 3) / ideal_wait(&scenario, 32.0);
    assert!(imbalance < 1.2, "{imbalance} times the ideal wait");
    assert_eq!(record.terms, 1);
}

/// A batch takes 10 s on the whole cluster. Half the workers go for 140 s after the first, and the second comes then.
fn halved(cadence: f64) -> Scenario {
    let mut scenario = with(Scenario::calm(0, 112, 16, STEADY, 2), 0, 15.0, (0..8).map(|worker| kill(worker, 140.0)));
    scenario.config.defaults.cadence = seconds(cadence);
    scenario.batches[1].delay = seconds(20.0);
    scenario
}

#[test]
fn half_a_cluster_admits_if_it_keeps_the_cadence() {
    let record = run(&halved(30.0)).unwrap();
    assert_eq!(record.refusals, 0);
    assert!(wait(&record, 1) < 30.0, "{:?}", waits(&record));
}

#[test]
fn half_a_cluster_refuses_at_once_if_it_cannot_and_is_tried_again_within_a_cadence() {
    let mut scenario = halved(15.0);
    scenario.batches[1].delay = seconds(7.0);
    scenario.config.tuning.growth_time = Duration::ZERO;
    let refused_for: Duration = run(&scenario).unwrap().batches[1].hints.iter().sum();
    assert!(refused_for > seconds(3.0) && refused_for < seconds(15.0 - 7.0), "{refused_for:?}");
}

#[test]
fn half_a_cluster_refuses_with_a_growing_hint_if_that_is_below_the_floor() {
    let mut scenario = halved(15.0);
    scenario.config.workers_min = 9;
    let record = run(&scenario).unwrap();
    let hints = &record.batches[1].hints;
    assert!(hints.is_sorted() && hints[0] <= seconds(3.0) && hints.last() >= Some(&seconds(12.0)), "{hints:?}");
    assert!((125.0..160.0).contains(&wait(&record, 1)), "{:?}", waits(&record));
}

#[test]
fn in_the_fine_shape_a_machine_sends_at_most_32_kib_a_proof() {
    for seed in 0..3 {
        let scenario =
            with(Scenario::calm(seed, 455, 64, Machines::FINE, 4), 1, 5.0, (0..3).map(|worker| kill(worker, 20.0)));
        let scenario = with(with(scenario, 2, 3.0, [hang(10, 20.0)]), 3, 1.0, [slow(20, 5.0, 20.0)]);
        let bytes: Vec<_> = run(&scenario).unwrap().batches.iter().map(|batch| batch.bytes_max).collect();
        assert!(bytes.iter().all(|&bytes| bytes <= 32 << 10), "{bytes:?} with seed {seed}");
    }
}

#[test]
fn keys_that_cannot_be_fetched_by_some_workers_are_asked_of_others() {
    let full = (0..10).map(|worker| Fault::FillDisk { target: Target::Worker(worker), length: seconds(2000.0) });
    let broken = full.chain((10..15).map(|worker| kill(worker, 2000.0)));
    let mut scenario = with(Scenario::calm(0, 64, 16, Machines::SMALL, 3), 1, 0.01, broken);
    scenario.config.tuning.key_copies = Some(2);
    let waits = waits(&run(&scenario).unwrap());
    assert!(waits[1] < 2.0 * scenario.config.tuning.absence_max.as_secs_f64(), "{waits:?}");
}

/// As in the payment circuit, whose every fourth slice is plain, but with costs that are further apart.
#[test]
fn slices_of_unlike_cost_keep_the_fleet_in_balance() {
    let mut ratios = Vec::new();
    for seed in 0..8 {
        let mut scenario = Scenario::calm(seed, 96, 12, Machines { runs_max: 46, ..STEADY }, 4);
        scenario.keys[0].workload.slice_costs = [1.0, 1.0, 1.0, 0.2].repeat(24).into();
        let waits = waits(&run(&scenario).unwrap());
        ratios.extend(waits[1..].iter().map(|wait| wait / ideal_wait(&scenario, 12.0)));
    }
    assert!(ratios.iter().sum::<f64>() / (ratios.len() as f64) < 1.08, "{ratios:?}");
}

const EIGHT_CORES: &[Kind] = &[Kind { threads: 8, slowness: 1.0 }];

/// Each queue sends one batch at once, with a slice for each core of 32 workers. The leader is as busy as it would be
/// with `slowness` times as many.
fn with_a_slow_leader(queues: usize, slowness: u32) -> Scenario {
    let machines = Machines { kinds: EIGHT_CORES, msm: seconds(0.08), fetch_msms: 0.1, input_bytes: 64, ..STEADY };
    Scenario {
        leader_costs: Some(LeaderCosts::measured(slowness)),
        queues: vec![Queue::default(); queues],
        batches: (0..queues).map(|queue| Batch { queue, ..Batch::default() }).collect(),
        ..Scenario::calm(0, 256, 32, machines, 0)
    }
}

fn worst_wait(record: &Record) -> f64 {
    waits(record).into_iter().fold(0.0, f64::max)
}

#[test]
fn an_overloaded_leader_slows_down_in_proportion_and_suspects_nobody() {
    for queues in [1, 10] {
        let [slow, slower] = [64, 256].map(|slowness| run(&with_a_slow_leader(queues, slowness)).unwrap());
        let (wait, longer) = (worst_wait(&slow), worst_wait(&slower));
        assert!(slow.leader_busy.as_secs_f64() > 0.85 * wait, "the leader is not overloaded: {:?}", slow.leader_busy);
        assert!((3.0 * wait..4.2 * wait).contains(&longer), "{queues} queues: {wait} s became {longer} s");
        assert_eq!((slow.alarms, slower.alarms), (0, 0), "{queues} queues");
    }
}

/// Each worker has enough slices to be levelled.
#[test]
fn an_overloaded_leader_moves_no_slices_for_its_own_delay() {
    let [slow, slower] = [16, 64].map(|slowness| {
        worst_wait(&run(&Scenario { keys: vec![Keys::even(640)], ..with_a_slow_leader(4, slowness) }).unwrap())
    });
    assert!(slower < 4.2 * slow, "{slow} s became {slower} s");
}

#[test]
fn a_leader_that_puts_its_ticks_before_the_reports_collapses() {
    let scenario = with_a_slow_leader(1, 64);
    let [sound, collapsed] =
        [None, Some(Defect::TicksFirst)].map(|defect| run(&Scenario { defect, ..scenario.clone() }).unwrap());
    let (wait, longer, alarms) = (worst_wait(&sound), worst_wait(&collapsed), collapsed.alarms);
    assert!(longer > 2.0 * wait && alarms > 0, "{wait} s became {longer} s, with {alarms} alarms");
}

#[test]
fn a_leader_that_was_overloaded_catches_up_by_itself() {
    let batches = vec![Batch { delay: seconds(2.0), ..Batch::default() }; 20];
    let overload = Fault::SlowLeader { factor: 50, length: seconds(10.0) };
    let record = run(&with(Scenario { batches, ..with_a_slow_leader(1, 4) }, 1, 0.5, [overload])).unwrap();
    let waits = waits(&record);
    assert!(worst_wait(&record) > 5.0 * waits[0], "no backlog built up: {waits:?}");
    assert!(waits[16..].iter().all(|&wait| wait < 1.1 * waits[0]), "{waits:?}");
    assert_eq!((record.alarms, record.refusals, record.terms), (0, 0, 1));
}

/// Batch 1 starts on a third of the fleet. The others return after its first round, and get the next batch if there is one.
#[test]
fn workers_that_return_put_all_their_cores_on_the_most_urgent_batch() {
    let machines = Machines { kinds: EIGHT_CORES, fetch_msms: 0.1, ..STEADY };
    let [alone, followed] = [2, 3].map(|batches| {
        let mut scenario = Scenario::calm(0, 6 * 56, 6, machines, batches);
        scenario.batches[2..].fill(Batch { delay: seconds(10.0), ..Batch::default() });
        let cut = (2..6).map(|worker| Fault::Cut { target: Target::Worker(worker), length: seconds(9.0) });
        let record = run(&with(scenario, 1, 0.0, cut)).unwrap();
        wait(&record, 1)
    });
    assert!(followed < 1.1 * alone, "the next batch has made a wait of {alone} s into one of {followed} s");
}
