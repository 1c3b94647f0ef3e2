//! Taking a worker out.

mod common;

use std::time::Duration;

use tutti_protocol::{JobId, Order};
use tutti_scheduler::{Action, Event, LinkId};

use crate::common::fleet::{Fleet, right};

const JOB: JobId = JobId(1);

fn at_work() -> Fleet {
    let mut fleet = Fleet::new(4, 2, JOB);
    while !fleet.actions.iter().any(|action| matches!(action, Action::Send(LinkId(0), Order::Assign(_)))) {
        fleet.run(Duration::from_millis(10), |_, work| right(work));
    }
    fleet
}

#[test]
fn an_operators_drain_outlasts_a_change_of_leader() {
    let mut fleet = at_work();
    fleet.handle(Event::Drain("0".into()));
    assert!(!fleet.is_dismissed(0), "it has left too soon to show anything");
    fleet.replace_leader(JOB);
    fleet.run(Duration::from_secs(10), |_, work| right(work));
    assert!(fleet.is_proven() && fleet.is_dismissed(0) && !fleet.is_dismissed(1));
}

#[test]
fn a_worker_that_has_missed_its_drain_is_told_on_its_next_link() {
    let mut fleet = at_work();
    fleet.frozen = Some(LinkId(0));
    fleet.handle(Event::Drain("0".into()));
    fleet.handle(Event::Left(LinkId(0)));
    (fleet.frozen, fleet.actions) = (None, Vec::new());
    fleet.connect(0);
    fleet.handle(Event::Tick);
    assert!(fleet.actions.iter().any(|action| matches!(action, Action::Send(LinkId(0), Order::Drain))));
}

#[test]
fn a_drain_is_confirmed_only_once_it_outlasts_a_change_of_leader() {
    let mut fleet = at_work();
    fleet.frozen = Some(LinkId(0));
    fleet.handle(Event::Drain("0".into()));
    assert!(fleet.is_unaware_of_drain(0));
    fleet.handle(Event::Left(LinkId(0)));
    assert!(fleet.is_unaware_of_drain(0), "a link that broke is taken for the worker's word");
    fleet.frozen = None;
    fleet.connect(0);
    fleet.handle(Event::Tick);
    assert!(!fleet.is_unaware_of_drain(0));
    fleet.replace_leader(JOB);
    fleet.run(Duration::from_secs(10), |_, work| right(work));
    assert!(fleet.is_proven() && fleet.is_dismissed(0));
}

#[test]
fn an_idle_worker_is_dismissed_only_once_it_has_confirmed_its_drain() {
    let mut fleet = at_work();
    fleet.run(Duration::from_secs(10), |_, work| right(work));
    fleet.frozen = Some(LinkId(0));
    fleet.handle(Event::Drain("0".into()));
    fleet.run(Duration::from_secs(1), |_, work| right(work));
    assert!(!fleet.actions.iter().any(|action| matches!(action, Action::Send(_, Order::Dismiss))));
}
