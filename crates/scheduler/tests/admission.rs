//! What a new leader says to a batch while its workers are on their way, and what counts towards a full backlog.

mod common;

use std::time::Duration;

use bytes::Bytes;
use tutti_ledger::{Change, Tips};
use tutti_protocol::{JobId, Order, Report};
use tutti_scheduler::{Action, Config, Event, LinkId, Scheduler, Shortage};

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

#[test]
fn a_batch_that_is_being_saved_keeps_its_place_while_its_queue_is_removed_and_added_again() {
    let job = JobId(1);
    let shortage = |scheduler: &Scheduler| scheduler.admission(common::QUEUE, common::set()).err().map(|it| it.why);
    for is_saved in [false, true] {
        // With no floor, only the backlog refuses.
        let mut config = Config { workers_min: 0, ..Config::new(1) };
        config.defaults.backlog_max = 1;
        let mut scheduler = common::scheduler_with(1, config);
        let added = || common::queue(1, 0, Tips::new());
        let mut removed = added();
        if let Event::Ledger(Change::Queue { record, .. }) = &mut removed {
            record.is_removed = true;
        }
        for event in common::upload(job, vec![Bytes::new()]).into_iter().chain([removed, added()]) {
            scheduler.handle(Duration::ZERO, event, &mut Vec::new());
        }
        assert_eq!(shortage(&scheduler), Some(Shortage::Backlog { batches: 1 }));
        let end = if is_saved { common::saved(1, common::record(job)) } else { Event::Withdrawn { job } };
        scheduler.handle(Duration::ZERO, end, &mut Vec::new());
        assert_eq!(shortage(&scheduler), is_saved.then_some(Shortage::Backlog { batches: 1 }));
    }
}
