//! What a new leader says to a batch while its workers are on their way.

mod common;

use std::time::Duration;

use tutti_protocol::{Order, Report};
use tutti_scheduler::{Action, Event, LinkId, Shortage};

#[test]
fn a_late_worker_is_still_connecting_until_it_has_answered_its_first_probe() {
    let (mut scheduler, link, now) = (common::scheduler(1, 1), LinkId(0), Duration::from_secs(5));
    let (mut reports, mut actions) = (Vec::new(), Vec::new());
    common::agenda(0, [0]).send_inventory(&mut reports);
    let joined = Event::Joined { link, hello: common::hello("worker", "host") };
    for event in [joined].into_iter().chain(reports.into_iter().map(|report| common::report(link, report))) {
        scheduler.handle(now, event, &mut actions);
        let refused = scheduler.admission(common::QUEUE, common::set()).unwrap_err();
        assert!(matches!(refused.why, Shortage::Connecting { .. }), "{refused}");
    }
    let probe = actions.iter().find_map(|action| match action {
        Action::Send(_, Order::Probe(number)) => Some(*number),
        _ => None,
    });
    let answer = Report::Echo { number: probe.unwrap(), is_computing: false };
    scheduler.handle(now, common::report(link, answer), &mut actions);
    assert_eq!(scheduler.admission(common::QUEUE, common::set()), Ok(()));
}
