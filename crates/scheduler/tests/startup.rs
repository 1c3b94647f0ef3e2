//! How long a new leader waits for workers that do not come.

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{JobId, Order};
use tutti_scheduler::{Action, Event, LinkId};

use crate::common;

/// When a leader that expects six workers gives its first task, if workers come at these times. All are in milliseconds.
fn first_task_ms(arrivals: &[u64]) -> u128 {
    let (mut scheduler, mut actions) = (common::scheduler(1, 6), Vec::new());
    for event in common::inherited(1, JobId(1), vec![Bytes::new()]) {
        scheduler.handle(Duration::ZERO, event, &mut actions);
    }
    let mut arrivals = (0..).zip(arrivals.iter().map(|&ms| Duration::from_millis(ms))).peekable();
    loop {
        let mut now = scheduler.next_tick();
        let mut events = vec![Event::Tick];
        if let Some((number, at)) = arrivals.next_if(|&(_, at)| at <= now) {
            let (link, mut reports) = (LinkId(number.into()), Vec::new());
            common::agenda(number, [0]).send_inventory(&mut reports);
            (now, events) = (at, vec![Event::Joined { link, hello: common::hello(number, number) }]);
            events.extend(reports.into_iter().map(|report| common::report(link, report)));
        }
        events.into_iter().for_each(|event| scheduler.handle(now, event, &mut actions));
        if actions.iter().any(|action| matches!(action, Action::Send(_, Order::Assign(_)))) {
            return now.as_millis();
        }
    }
}

#[test]
fn once_most_workers_have_come_the_rest_get_only_as_long_again() {
    let is_about = |arrivals, ms| (ms..ms + 5).contains(&first_task_ms(arrivals));
    assert!(is_about(&[5; 6], 5));
    assert!(is_about(&[5; 4], 55), "a zone is lost");
    assert!(is_about(&[5, 5, 5, 5, 200, 200], 55), "a zone is slow");
    assert!(is_about(&[20, 50, 80, 100], 200), "they have had to dial");
    assert!(is_about(&[5; 3], 305), "most may yet come");
}
