//! No worker keeps far more than its share of the keys.

mod common;

use std::time::Duration;

use tutti_protocol::JobId;

use crate::common::fleet::{Fleet, right};

/// Every worker begins with all 32 keys, where its share is 8.
#[test]
fn workers_give_up_the_keys_that_have_copies_to_spare() {
    let mut fleet = Fleet::new(32, 32, JobId(1));
    fleet.run(Duration::from_secs(100), |_, work| right(work));
    assert!(fleet.is_proven() && fleet.summary().ready);
    assert!(fleet.keys_held().iter().all(|held| (8..=10).contains(held)), "{:?}", fleet.keys_held());
}
