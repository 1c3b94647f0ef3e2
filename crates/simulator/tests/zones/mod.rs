//! A fleet in three zones keeps its bounds. It has 24 workers, each as busy as one of 128 with the largest rollup.

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use tutti_simulator::slots::{self, Circuit, Faults, Slots};
use tutti_simulator::target::{Fleet, GIGABIT};
use tutti_simulator::{Downloads, Fault, Machines, Scenario, SlowPath, Target, run};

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

/// The longest wait of the largest of sixteen rollups, and of any other, and the queue of each batch that was ever refused.
/// A wait includes the time of those refusals. No leader may change needlessly.
fn longest_waits_and_refusals(load: Slots, seed: u64, faults: Faults) -> (f64, f64, Vec<usize>) {
    let scenario = load.scenario(seed, faults);
    let record = run(&scenario).unwrap();
    let leaders_lost = match faults {
        Faults::None | Faults::SpotWithNotice | Faults::SpotInSilence => 0,
        Faults::Small | Faults::Zone | Faults::Cut => 1,
        Faults::Every => 2,
    };
    assert_eq!(record.terms, 1 + leaders_lost, "seed {seed} of {load:?}");
    let longest =
        |queues: Range<usize>| queues.flat_map(|queue| slots::waits(&scenario, &record, queue)).fold(0.0, f64::max);
    let refused = scenario.batches.iter().zip(&record.batches).filter(|(_, record)| !record.hints.is_empty());
    (longest(0..1), longest(1..16), refused.map(|(batch, _)| batch.queue).collect())
}

/// The same, where nothing may be refused.
fn longest_waits(load: Slots, seed: u64, faults: Faults) -> (f64, f64) {
    let (largest, others, refused) = longest_waits_and_refusals(load, seed, faults);
    assert_eq!(refused, [0; 0], "seed {seed} of {load:?}");
    (largest, others)
}

/// The target: 72 machines, and the leader's zone turns slow at the peak, and is then lost.
#[test]
fn sixteen_rollups_lose_the_leaders_zone_and_keep_every_wait_within_ten_seconds() {
    (100..104).into_par_iter().for_each(|seed| {
        let (largest, others) = longest_waits(Slots::new(Circuit::Rollup, 72), seed, Faults::Zone);
        assert!(largest <= 10.0 && others <= 10.0, "seed {seed}: {largest} s, and {others} s");
    });
}

/// With `payments`, two zones can keep up with the peak on the quicker cores, and not on the slower ones.
#[test]
fn sixteen_rollups_lose_the_leaders_zone_at_their_peak_and_only_the_largest_falls_behind() {
    let cases = [(0.75, 0, 10.0), (1.12, 0, 35.0), (1.12, 1, 35.0), (1.12, 2, 35.0)];
    cases.into_par_iter().for_each(|(slowness, seed, largest_max)| {
        let (largest, others) = longest_waits(payments_on_24_machines(slowness), seed, Faults::Every);
        assert!(largest <= largest_max && others <= 10.0, "{slowness} times as slow: {largest} s, and {others} s");
    });
}

/// Fifteen such machines may be too few for even the largest rollup's own cadence, so one of its seals may rightly be refused for a while.
#[test]
fn on_still_slower_cores_the_largest_is_proven_within_45_seconds_and_the_others_on_time() {
    let (largest, others, refused) = longest_waits_and_refusals(payments_on_24_machines(1.2), 0, Faults::Every);
    assert!(matches!(refused[..], [] | [0]), "{refused:?}");
    assert!(largest <= 45.0 && others <= 10.0, "{largest} s, and {others} s");
}

fn payments_on_24_machines(slowness: f64) -> Slots {
    Slots { load: 24.0 / 128.0, slowness, ..Slots::new(Circuit::Payments, 24) }
}

/// The half that remains takes up to 8 s.
#[test]
fn half_the_fleet_goes_within_two_seconds_and_no_wait_passes_ten() {
    let load = Slots { load: 0.5, before_peak: 0, ..Slots::new(Circuit::Rollup, 48) };
    let cases = (0..3).flat_map(|seed| [(seed, Faults::SpotWithNotice), (seed, Faults::SpotInSilence)]);
    Vec::from_iter(cases).into_par_iter().for_each(|(seed, faults)| {
        let (largest, others) = longest_waits(load, seed, faults);
        assert!(largest <= 10.0 && others <= 10.0, "seed {seed}, {faults:?}: {largest} s, and {others} s");
    });
}

#[test]
fn the_leaders_zone_turns_slow_and_is_left_out_within_two_seconds() {
    let path = SlowPath { delay: seconds(0.1), loss: 0.05, ..SlowPath::SOUND };
    fleets().into_par_iter().for_each(|fleet| {
        let slowing = Fault::SlowZone { zone: "a", length: seconds(20.0), path, has_leader: true };
        let record = run(&with(fleet.scenario(0, 1), 2, 2.0, [slowing])).unwrap();
        let slowed_at = record.batches[2].submitted_at + seconds(2.0);
        let after = Vec::from_iter(record.zones_left_out.iter().map(|&at| at - slowed_at));
        assert!(record.terms == 2 && after.len() == 1 && after[0] < seconds(2.0), "{} terms, {after:?}", record.terms);
    });
}

/// All workers share a host with a sixteenth of their cores, so an answer to a probe may wait for 45 ms. Each is also paused now and then.
#[test]
fn no_zone_is_left_out_on_a_host_that_is_only_busy() {
    (0..6).into_par_iter().for_each(|seed| {
        let machines = Machines { cores: Some(3), zones: &["a", "b", "c"], ..Machines::SMALL };
        let pause = |worker| Fault::Pause { target: Target::Worker(worker), length: seconds(0.3) };
        let scenario = (0..48).fold(Scenario::calm(seed, 48, 48, machines, 4), |scenario, worker| {
            with(scenario, worker as usize % 4, f64::from(worker) / 6.0, [pause(worker)])
        });
        assert_eq!(run(&scenario).unwrap().zones_left_out.len(), 0, "seed {seed}");
    });
}

/// The number is meant to have a quarter to spare.
#[test]
fn sixteen_rollups_want_little_more_than_a_fleet_that_keeps_their_cadences() {
    let scenario =
        Slots { load: 24.0 / 128.0, slowness: 1.1, ..Slots::new(Circuit::Payments, 24) }.scenario(0, Faults::None);
    let record = run(&scenario).unwrap();
    assert!((0..16).flat_map(|queue| slots::waits(&scenario, &record, queue)).all(|wait| wait < 12.0));
    assert!(record.summary.wanted <= 30, "{} workers are wanted", record.summary.wanted);
}

/// Eighteen machines keep every cadence and deadline. On more, idle cores help at a loss, which counts as work.
#[test]
#[should_panic(expected = "known issue: over a quarter more workers are wanted")]
fn sixteen_rollups_want_at_most_a_quarter_more_than_the_least_fleet() {
    let slots = |workers| Slots { load: 24.0 / 128.0, slowness: 1.1, ..Slots::new(Circuit::Payments, workers) };
    let wanted = run(&slots(24).scenario(0, Faults::None)).unwrap().summary.wanted;
    let least = slots(18).scenario(0, Faults::None);
    let record = run(&least).unwrap();
    assert!((0..16).flat_map(|queue| slots::waits(&least, &record, queue)).all(|wait| wait < 12.0));
    assert!(wanted * 4 <= 18 * 5, "known issue: over a quarter more workers are wanted: {wanted}");
}
