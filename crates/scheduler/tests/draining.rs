//! Taking a worker out.

mod common;

use std::time::Duration;

use tutti_protocol::JobId;
use tutti_scheduler::{Event, LinkId};

use crate::common::fleet::{Fleet, right};

const JOB: JobId = JobId(1);

#[test]
fn an_operators_drain_outlasts_a_change_of_leader() {
    for is_first_order_lost in [false, true] {
        let mut fleet = Fleet::new(4, 2, JOB);
        fleet.run(Duration::from_millis(50), |_, work| right(work));
        fleet.frozen = is_first_order_lost.then_some(LinkId(0));
        fleet.handle(Event::Drain("0".into()));
        if fleet.frozen.take().is_some() {
            fleet.handle(Event::Left(LinkId(0)));
            fleet.connect(0);
            fleet.handle(Event::Tick);
        }
        assert!(!fleet.is_dismissed(0), "it has left too soon to show anything");
        fleet.replace_leader(JOB);
        fleet.run(Duration::from_secs(10), |_, work| right(work));
        assert!(fleet.is_proven() && fleet.is_dismissed(0) && !fleet.is_dismissed(1));
    }
}
