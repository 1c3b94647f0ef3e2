//! Workers that come and go, or share a name, keep no other from its keys or its work.

use std::time::Duration;

use crate::common::churn::Churn;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_worker_in_a_crash_loop_does_not_keep_a_new_leader_from_handing_out_keys() {
    for has_new_names in [false, true] {
        let mut churn = Churn::new(4, 8);
        let steady = ["a", "b", "c"].map(|name| churn.start(name));
        for life in 0..3 {
            let looping = churn.start(if has_new_names { life } else { 0 });
            churn.run(2 * SECOND);
            churn.kill(looping);
        }
        assert_eq!(steady.map(|boot| churn.keys_held(boot)), [4; 3], "new names: {has_new_names}");
    }
}

#[test]
fn a_new_leader_waits_for_a_growing_fleet_but_not_for_ever() {
    let mut churn = Churn::new(4, 100);
    let first = churn.start("first");
    for name in 0..16 {
        assert!(churn.now > 30 * SECOND || churn.keys_held(first) == 0);
        churn.start(name);
        churn.run(2 * SECOND);
    }
    assert!(churn.keys_held(first) > 0);
}

#[test]
fn names_that_have_been_replaced_do_not_count_as_holders() {
    let mut churn = Churn::new(64, 16);
    let mut fleet = Vec::from_iter((0..16).map(|name| churn.start(name)));
    for name in 16..116 {
        churn.run(SECOND / 2);
        churn.kill(fleet.remove(0));
        fleet.push(churn.start(name));
    }
    churn.run(SECOND);
    let copies: usize = fleet.iter().map(|&boot| churn.keys_held(boot)).sum();
    assert!(copies >= 7 * 64, "{copies} live copies of 64 keys");
}

#[test]
fn no_key_is_copied_for_workers_that_may_only_be_restarting() {
    for (workers_expected, absent) in [(16, 3), (8, 2)] {
        let mut churn = Churn::new(64, workers_expected);
        let mut fleet = Vec::from_iter((0..16).map(|name| churn.start(name)));
        churn.run(5 * SECOND);
        fleet.drain(..absent).for_each(|boot| churn.kill(boot));
        let held = |churn: &Churn| Vec::from_iter(fleet.iter().map(|&boot| churn.keys_held(boot)));
        let before = held(&churn);
        churn.run(30 * SECOND);
        assert_eq!(held(&churn), before);
    }
}

/// Two processes have one name. Returns the earlier and the later.
fn with_twins() -> (Churn, u32, u32) {
    let mut churn = Churn::new(4, 1);
    let earlier = churn.start("w");
    churn.run(SECOND);
    let later = churn.start("w");
    churn.run(10 * SECOND);
    (churn, earlier, later)
}

#[test]
fn of_two_processes_with_one_name_the_later_keeps_it_and_the_status_names_both() {
    let (churn, earlier, later) = with_twins();
    assert_eq!((churn.hang_ups, churn.keys_held(later), churn.summary().alive), (1, 4, 1));
    let problems = churn.summary().problems.concat();
    let named = format!("w: two processes have this name, on host-{later} and on host-{earlier}");
    assert!(problems.contains(&named), "{problems}");
}

#[test]
fn once_either_of_two_processes_with_one_name_is_gone_the_other_serves() {
    for kills_later in [false, true] {
        let (mut churn, earlier, later) = with_twins();
        churn.kill(if kills_later { later } else { earlier });
        churn.run(SECOND);
        let summary = churn.summary();
        assert_eq!((summary.alive, summary.ready, summary.problems), (1, true, Vec::new()));
    }
}

#[test]
fn the_unused_one_of_two_processes_with_one_name_may_stop_at_once() {
    let (mut churn, earlier, later) = with_twins();
    churn.drain(earlier);
    churn.run(SECOND);
    assert!(churn.is_dismissed(earlier) && !churn.is_dismissed(later));
}

#[test]
fn a_process_that_does_not_answer_keeps_its_name_from_a_live_one_only_for_seconds() {
    let (mut churn, _, later) = with_twins();
    churn.cut_power(later);
    churn.run(4 * SECOND);
    let summary = churn.summary();
    assert_eq!((summary.alive, summary.problems), (1, Vec::new()));
}

#[test]
fn a_dismissed_process_whose_link_stays_open_keeps_its_name_from_a_live_one_only_for_seconds() {
    let (mut churn, _, later) = with_twins();
    churn.start("other");
    churn.drain(later);
    while !churn.is_dismissed(later) {
        assert!(churn.now < 100 * SECOND, "it is not dismissed");
        churn.run(SECOND / 20);
    }
    churn.cut_power(later);
    churn.run(4 * SECOND);
    let summary = churn.summary();
    assert_eq!((summary.alive, summary.problems), (2, Vec::new()));
}
