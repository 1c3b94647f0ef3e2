//! A fleet in three zones keeps its bounds. It has 24 workers, each as busy as one of 128 with the largest rollup.

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use tutti_simulator::slots::{self, Slots};
use tutti_simulator::target::{Fleet, GIGABIT};
use tutti_simulator::{Downloads, Fault, SlowPath, Target, run};

use crate::common::{seconds, with};

/// With whole uploads, and with batches that fill for a slot.
fn fleets() -> [Fleet; 2] {
    [Duration::ZERO, seconds(12.0)].map(|fill_time| Fleet { fill_time, ..Fleet::of(24).steady() })
}

#[test]
fn a_lost_zone_costs_at_most_two_seconds_more_than_its_cores_and_moves_no_key() {
    fleets().into_par_iter().for_each(|fleet| {
        for (share, has_leader) in [0.1, 0.5, 0.9].into_iter().flat_map(|share| [(share, false), (share, true)]) {
            let loss = fleet.lose_zone(0, share, has_leader).unwrap();
            assert!(loss.excess <= 2.0 && loss.keys_fetched == 0, "at {share}, with the leader {has_leader}: {loss:?}");
        }
    });
}

#[test]
#[should_panic(expected = "known issue: the leader's replies are lost with its zone")]
fn the_leaders_zone_costs_at_most_two_seconds_more_than_the_rest_of_the_batch_needs() {
    for (fleet, share) in fleets().into_iter().rev().flat_map(|fleet| [0.9, 0.5, 0.1].map(|share| (fleet, share))) {
        let loss = fleet.lose_zone(0, share, true).unwrap();
        assert!(
            loss.excess_with_lost_replies <= 2.0,
            "known issue: the leader's replies are lost with its zone: {loss:?}"
        );
    }
}

const LOSSY: SlowPath = SlowPath { loss: 0.2, ..SlowPath::SOUND };
const NARROW: SlowPath = SlowPath { bytes_per_second: 1e5, ..SlowPath::SOUND };

/// The mean wait with a dead zone, and then with a zone behind each path. The batch that meets the fault is left out.
fn dead_and_slow<const N: usize>(fleet: Fleet, paths: [SlowPath; N]) -> (f64, [f64; N]) {
    let mean_wait = |fault| fleet.waits(0, &[fault]).unwrap()[1..].iter().sum::<f64>() / 3.0;
    (mean_wait(Fleet::lost_zone(false)), paths.map(Fleet::slow_zone).map(mean_wait))
}

#[test]
fn a_far_zone_does_hardly_more_harm_than_a_dead_one() {
    let far = SlowPath { delay: seconds(0.6), ..SlowPath::SOUND };
    fleets().into_par_iter().for_each(|fleet| {
        let (dead, [slow]) = dead_and_slow(fleet, [far]);
        assert!(slow < 1.1 * dead, "{slow} s, and {dead} s with a dead zone");
    });
}

#[test]
fn a_lossy_or_narrow_zone_does_hardly_more_harm_than_a_dead_one() {
    fleets().into_par_iter().for_each(|fleet| {
        let (dead, slow) = dead_and_slow(fleet, [LOSSY, NARROW]);
        assert!(slow.iter().all(|&slow| slow < 1.1 * dead), "{slow:?} s, and {dead} s with a dead zone");
    });
}

#[test]
fn a_zone_that_is_only_far_is_still_used() {
    let [fleet, _] = fleets();
    let far = Fleet::slow_zone(SlowPath { delay: seconds(0.08), ..SlowPath::SOUND });
    let [calm, far] = [&[][..], &[far]].map(|faults| fleet.waits(0, faults).unwrap()[3]);
    assert!(far < calm + 1.0, "{calm} s became {far} s");
}

#[test]
fn a_new_machine_proves_within_ten_seconds_and_has_its_share_within_a_minute() {
    let mut fleet = Fleet::of(24);
    fleet.downloads.connection = GIGABIT / 4.0;
    for after in [0.5, 4.0, 7.0] {
        let arrival = fleet.join(0, seconds(after)).unwrap();
        assert!(arrival.first_task < 10.0 && arrival.full_share < 10.0 && arrival.all_keys < 60.0, "{arrival:?}");
    }
}

#[test]
fn a_new_fleet_can_prove_once_the_store_has_sent_about_one_copy_of_each_key() {
    for slices in [21, 255] {
        let mut fleet = Fleet { slices, ..Fleet::of(24) };
        fleet.downloads = Downloads { store: GIGABIT, ..fleet.downloads };
        let (time, _) = fleet.start(0).unwrap();
        let copies_sent = time * GIGABIT / (f64::from(slices) * f64::from(96 << 19));
        assert!(copies_sent < 1.25, "{copies_sent} copies of {slices} keys");
    }
}

#[test]
fn a_new_machine_with_a_full_disk_delays_no_batch() {
    let [fleet, _] = fleets();
    let faults = [Fault::Join { workers: 1 }, Fault::FillDisk { target: Target::Worker(24), length: seconds(40.0) }];
    let record = run(&with(fleet.scenario(0, 2), 1, 1.0, faults)).unwrap();
    let waits = crate::waits(&record);
    assert!(waits.iter().all(|&wait| wait < 1.05 * waits[0]), "{waits:?}");
}

/// The longest wait of the largest of sixteen rollups, and of any other. Nothing may be refused.
fn longest_waits_without_the_leaders_zone(core_seconds: f64) -> (f64, f64) {
    let load = Slots { fleet: Fleet::of(24).steady().with_batch_cost(core_seconds), before_peak: 2 };
    let scenario = load.with_every_fault(0);
    let record = run(&scenario).unwrap();
    assert_eq!((record.refusals, record.terms), (0, 3), "with {core_seconds} core-seconds");
    let longest =
        |queues: Range<usize>| queues.flat_map(|queue| slots::waits(&scenario, &record, queue)).fold(0.0, f64::max);
    (longest(0..1), longest(1..16))
}

/// Two zones can keep up with the peak on the quicker cores, and not on the slower ones.
#[test]
fn sixteen_rollups_lose_the_leaders_zone_at_their_peak_and_only_the_largest_falls_behind() {
    [(4600.0, 22.0, 10.0), (6900.0, 45.0, 15.0)].into_par_iter().for_each(|(core_seconds, largest_max, others_max)| {
        let (largest, others) = longest_waits_without_the_leaders_zone(core_seconds);
        assert!(
            largest <= largest_max && others <= others_max,
            "{core_seconds} core-seconds: {largest} s, and {others} s"
        );
    });
}

#[test]
#[should_panic(expected = "known issue: sixteen rollups miss the aims")]
fn sixteen_rollups_on_slower_cores_lose_the_leaders_zone_and_keep_the_aims_for_waits() {
    let (largest, others) = longest_waits_without_the_leaders_zone(6900.0);
    assert!(
        largest <= 22.0 && others <= 10.0,
        "known issue: sixteen rollups miss the aims: {largest} s, and {others} s"
    );
}

/// The number is meant to have a quarter to spare.
#[test]
#[should_panic(expected = "known issue: too many workers are wanted")]
fn sixteen_rollups_want_little_more_than_a_fleet_that_keeps_their_cadences() {
    let scenario = Slots { fleet: Fleet::of(24).with_batch_cost(6900.0), before_peak: 2 }.calm(0);
    let record = run(&scenario).unwrap();
    assert!((0..16).flat_map(|queue| slots::waits(&scenario, &record, queue)).all(|wait| wait < 12.0));
    assert!(record.summary.wanted <= 30, "known issue: too many workers are wanted: {}", record.summary.wanted);
}
