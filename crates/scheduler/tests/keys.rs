//! No worker keeps far more than its share of the keys.

use crate::common;

use std::time::Duration;

use tutti_ledger::{Change, KeySetRecord, KeySets, QueueRecord, QueueSettings, Tips};
use tutti_protocol::{Ability, JobId, KeySetId, Report};
use tutti_scheduler::{Event, LinkId};

use crate::common::fleet::{Fleet, right};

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
    let manifest = [2; 32];
    let sets = KeySets::only(KeySetRecord { manifest, srs: common::SRS.0, slices: 32, ..KeySetRecord::default() });
    let record =
        QueueRecord { name: "new".into(), rank: 1, settings: QueueSettings::default(), sets, is_removed: false };
    fleet.handle(Event::Ledger(Change::Queue {
        record,
        last_accepted: 0,
        last_published: 0,
        tips: Tips::new(),
        deadlines_missed: 0,
    }));
    for worker in 0..32 {
        let ability = if worker == 0 { Ability::Able { runs_max: 2 } } else { Ability::Unable("it is old".into()) };
        fleet.handle(common::report(LinkId(worker), Report::Ability(KeySetId::of(&manifest), ability)));
    }
    fleet.run(Duration::from_secs(100), |_, work| right(work));
    let held = fleet.keys_held();
    assert!(held[0] == 32 && held[1..].iter().all(|&held| held <= 10), "{held:?}");
}
