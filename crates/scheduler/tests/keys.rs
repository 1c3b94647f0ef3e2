//! No worker keeps far more than its share of the keys.

use crate::common;

use std::time::Duration;

use tutti_protocol::{Ability, JobId, KeySetId, Report};
use tutti_records::{Alternate, Change, KeySetRecord, KeySets, QueueRecord, QueueSettings, Tips};
use tutti_scheduler::{Event, LinkId, Workload};

use crate::common::fleet::{Fleet, right};

const OTHER: [u8; 32] = [2; 32];

fn record_of(manifest: [u8; 32]) -> KeySetRecord {
    KeySetRecord { manifest, srs: common::SRS.0, slices: 32, ..KeySetRecord::default() }
}

fn tell_of_queue(fleet: &mut Fleet, name: &str, sets: KeySets) {
    let rank = (name != common::QUEUE).into();
    let record = QueueRecord { name: name.into(), rank, settings: QueueSettings::default(), sets, is_removed: false };
    let tips = Tips::new();
    fleet.handle(Event::Ledger(Change::Queue {
        record,
        last_accepted: 0,
        last_published: 0,
        tips,
        deadlines_missed: 0,
    }));
}

/// Each worker says whether it can prove with the other keys.
fn tell_of_abilities(fleet: &mut Fleet, workers: u64, is_able: impl Fn(u64) -> bool) {
    for worker in 0..workers {
        let ability = if is_able(worker) { Ability::Able { runs_max: 2 } } else { Ability::Unable("it is old".into()) };
        fleet.handle(common::report(LinkId(worker), Report::Ability(KeySetId::of(&OTHER), ability)));
    }
}

/// Every worker begins with all 32 keys, where its share is 8.
#[test]
fn workers_give_up_the_keys_that_have_copies_to_spare() {
    let mut fleet = Fleet::new(32, 32, JobId(1));
    fleet.run(Duration::from_secs(100), |_, work| right(work));
    assert!(fleet.is_proven() && fleet.summary().ready);
    assert!(fleet.keys_held().iter().all(|held| (8..=10).contains(held)), "{:?}", fleet.keys_held());
}

/// A second queue's circuit shares the first one's keys, and only the first worker's release knows it.
#[test]
fn a_worker_keeps_the_keys_that_their_other_holders_cannot_use_for_some_queue() {
    let mut fleet = Fleet::new(32, 32, JobId(1));
    tell_of_queue(&mut fleet, "new", KeySets::only(record_of(OTHER)));
    tell_of_abilities(&mut fleet, 32, |worker| worker == 0);
    fleet.run(Duration::from_secs(100), |_, work| right(work));
    let held = fleet.keys_held();
    assert!(held[0] == 32 && held[1..].iter().all(|&held| held <= 10), "{held:?}");
}

#[test]
fn a_draining_worker_stays_until_its_keys_are_on_a_worker_that_can_use_them_for_every_queue() {
    let mut fleet = Fleet::new(32, 2, JobId(1));
    tell_of_queue(&mut fleet, "new", KeySets::only(record_of(OTHER)));
    fleet.start_transient(2, "empty", 1, 0..0);
    tell_of_abilities(&mut fleet, 3, |worker| worker != 1);
    fleet.handle(Event::Drain("0".into()));
    fleet.run(Duration::from_secs(30), |_, work| right(work));
    assert!(fleet.is_proven() && !fleet.is_dismissed(0));
    fleet.handle(common::report(LinkId(2), Report::KeysHeld(common::SRS, (0..32).collect())));
    fleet.run(Duration::from_secs(1), |_, work| right(work));
    assert!(fleet.is_dismissed(0));
}

/// No worker says whether it can open the second queue's keys, as when their folder hangs.
#[test]
fn a_drain_does_not_wait_for_keys_that_its_worker_is_still_opening() {
    let mut fleet = Fleet::new(32, 2, JobId(1));
    tell_of_queue(&mut fleet, "new", KeySets::only(record_of(OTHER)));
    fleet.run(Duration::from_secs(10), |_, work| right(work));
    fleet.handle(Event::Drain("0".into()));
    fleet.run(Duration::from_secs(1), |_, work| right(work));
    assert!(fleet.is_proven() && fleet.is_dismissed(0));
}

/// The new keys have an SRS of their own. Of four workers, the `faulty` ones fetch none of its keys, or cannot even open them.
#[test]
fn a_switch_of_keys_passes_over_no_live_worker() {
    for (faulty, can_open) in [(1, true), (1, false), (3, false)] {
        let (mut fleet, srs) = (Fleet::new(32, 4, JobId(1)), tutti_protocol::SrsId(8));
        let all = vec![record_of([1; 32]), KeySetRecord { srs: srs.0, ..record_of(OTHER) }];
        tell_of_queue(&mut fleet, common::QUEUE, KeySets { all, current: 0, alternate: Some(Alternate::Next(1)) });
        fleet.handle(Event::KeysOpened { set: KeySetId::of(&OTHER), workload: Workload::even(common::table(), 32) });
        tell_of_abilities(&mut fleet, 4, |worker| can_open || worker >= faulty);
        for worker in faulty..4 {
            fleet.handle(common::report(LinkId(worker), Report::KeysHeld(srs, (0..32).collect())));
        }
        let is_ready = [100, 60].map(|seconds| {
            fleet.run(Duration::from_secs(seconds), |_, work| right(work));
            fleet.scheduler.survey().fetch_progress(common::QUEUE).unwrap().ready
        });
        assert_eq!(is_ready, [false; 2], "with {faulty} faulty workers that can open the keys: {can_open}");
    }
}
