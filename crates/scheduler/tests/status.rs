//! A leader that lacks some of its workers says so, even if it never knew them.

use crate::common;

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{JobId, Order};
use tutti_records::{Change, Tips};
use tutti_scheduler::{Action, Event, LinkId, Note};

use crate::common::fleet::{Fleet, right};

const EXPECTED: u32 = 4;

/// The problems of a new leader that `joined` workers have connected to, of which `reported` have sent an inventory.
fn problems(joined: u32, reported: u32) -> Vec<String> {
    let now = Duration::ZERO;
    let mut scheduler = common::scheduler(1, EXPECTED);
    for worker in 0..joined {
        let link = LinkId(worker.into());
        let hello = common::hello(format!("worker-{worker}"), worker);
        scheduler.handle(now, Event::Joined { link, hello }, &mut Vec::new());
        let mut reports = Vec::new();
        if worker < reported {
            common::agenda(worker, [0]).send_inventory(&mut reports);
        }
        for report in reports {
            scheduler.handle(now, common::report(link, report), &mut Vec::new());
        }
    }
    scheduler.survey().summary(common::QUEUE).unwrap().problems
}

#[test]
fn workers_that_died_before_the_term_are_counted() {
    assert_eq!(problems(4, 4), [""; 0]);
    let problems = problems(2, 2).concat();
    assert!(problems.contains("2 of the 4 expected workers have not connected"), "{problems}");
}

#[test]
fn a_worker_that_never_sends_its_inventory_is_named() {
    let problems = problems(4, 3).concat();
    assert!(problems.contains("worker-3: not connected"), "{problems}");
}

#[test]
fn the_death_of_a_worker_that_was_already_silent_is_noted() {
    let (mut scheduler, link) = (common::scheduler(1, 1), LinkId(0));
    let mut reports = Vec::new();
    common::agenda(0, [0]).send_inventory(&mut reports);
    let joined = Event::Joined { link, hello: common::hello("worker", "host") };
    for event in [joined].into_iter().chain(reports.into_iter().map(|report| common::report(link, report))) {
        scheduler.handle(Duration::ZERO, event, &mut Vec::new());
    }
    let mut now = Duration::ZERO;
    while scheduler.survey().summary(common::QUEUE).unwrap().alive > 0 {
        now += Duration::from_millis(10);
        scheduler.handle(now, Event::Tick, &mut Vec::new());
    }
    let mut actions = Vec::new();
    scheduler.handle(now, Event::Left(link), &mut actions);
    assert!(actions.iter().any(|action| matches!(action, Action::Note(Note::Gone { .. }))), "{actions:?}");
}

/// Two workers, with an upload that has been open for this long.
fn filling_for(time: Duration) -> Fleet {
    let (mut fleet, job) = (Fleet::new(2, 2, JobId(1)), JobId(2));
    fleet.run(Duration::from_secs(1), |_, work| right(work));
    let [opened, inputs, _sealed] = common::upload(job, vec![Bytes::new(); 2]);
    fleet.handle(opened);
    fleet.handle(inputs);
    fleet.run(time, |_, work| right(work));
    assert!(fleet.is_proven() && fleet.summary().alive == 2);
    fleet
}

#[test]
fn a_worker_that_freezes_late_in_a_long_upload_is_soon_not_counted() {
    // An upload may stay open for 600 s.
    for seconds in [100].into_iter().chain((5..=575).step_by(19)) {
        let mut fleet = filling_for(Duration::from_secs(seconds));
        fleet.frozen = Some(LinkId(0));
        fleet.run(Duration::from_secs(25), |_, work| right(work));
        assert_eq!(fleet.summary().alive, 1, "it froze after {seconds} s");
    }
}

#[test]
fn a_worker_gets_a_bounded_number_of_probes_however_long_an_upload_is_open() {
    let fleet = filling_for(Duration::from_secs(7200));
    let is_probe = |action: &&Action| matches!(action, Action::Send(LinkId(0), Order::Probe(_)));
    assert!(fleet.actions.iter().filter(is_probe).count() <= 44);
}

#[test]
fn describing_every_queue_estimates_each_demand_only_a_few_times() {
    const QUEUES: u64 = 200;
    const ESTIMATES_PER_QUEUE_MAX: u64 = 16;
    let mut fleet = Fleet::new(2, 4, JobId(1));
    fleet.run(Duration::from_secs(1), |_, work| right(work));
    assert!(fleet.is_proven(), "only a proof measures the workers");
    for rank in 1..QUEUES {
        let mut added = common::queue(2, 0, Tips::new());
        if let Event::Ledger(Change::Queue { record, .. }) = &mut added {
            (record.name, record.rank) = (format!("queue-{rank}").into(), rank as _);
            record.settings.cadence_s = Some(1);
        }
        fleet.handle(added);
    }

    let before = fleet.scheduler.demands_estimated();
    let survey = fleet.scheduler.survey();
    let summaries = Vec::from_iter(survey.queues().iter().map(|queue| survey.summary(&queue.name).unwrap()));
    let estimated = fleet.scheduler.demands_estimated() - before;
    assert!((QUEUES..=QUEUES * ESTIMATES_PER_QUEUE_MAX).contains(&estimated), "{estimated}");

    let for_cadence = Vec::from_iter(summaries.iter().map(|summary| summary.for_cadence.unwrap()));
    assert!(for_cadence.is_sorted() && for_cadence.first() < for_cadence.last(), "{for_cadence:?}");
}
