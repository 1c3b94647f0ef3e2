//! Probes count against the byte budget, unless the fleet is idle.

use crate::common;

use std::time::Duration;

use tutti_protocol::{JobId, Order};
use tutti_scheduler::{Action, LinkId};

use crate::common::fleet::{Fleet, right};

#[test]
fn an_upload_that_has_no_input_yet_gets_no_more_probes_than_any_other() {
    let mut fleet = Fleet::new(2, 2, JobId(1));
    fleet.run(Duration::from_secs(5), |_, work| right(work));
    assert!(fleet.is_proven());
    fleet.actions.clear();
    let [opened, ..] = common::upload(JobId(2), Vec::new());
    fleet.handle(opened);
    fleet.run(Duration::from_secs(570), |_, work| right(work));
    let probes = fleet.actions.iter().filter(|action| matches!(action, Action::Send(LinkId(0), Order::Probe(_))));
    assert!((1..=44).contains(&probes.count()));
}
