//! What a new leader says to a batch while its workers are on their way, and what counts towards a full backlog.

mod common;

use std::time::Duration;

use bytes::Bytes;
use common::fleet::{Fleet, right};
use tutti_ledger::{Change, Tips};
use tutti_protocol::{Done, JobId, Order, Report, RunId, Tag, TaskId};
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

#[test]
fn the_workers_that_a_queue_needs_follow_the_sizes_of_its_batches() {
    const FULL: u32 = 96;
    const SMALL: u32 = 8;
    let mut config = Config::new(8);
    config.defaults.cadence = Duration::from_secs(1);
    config.tuning.remeasure_after_cadences = 1000.0;
    let mut fleet = Fleet::with_config(FULL, config, JobId(1));
    let prove = |fleet: &mut Fleet, slices: u32| {
        assert_eq!(fleet.admission_at(slices), Ok(()));
        let id = fleet.outcomes.len() as u64 + 1;
        common::upload(JobId(id), vec![Bytes::new(); slices as usize])
            .into_iter()
            .for_each(|event| fleet.handle(event));
        fleet.handle(common::saved(id, common::record(JobId(id))));
        fleet.run(Duration::from_secs(20), |_, work| right(work));
        assert_eq!(fleet.outcomes.len() as u64, id);
    };
    fleet.run(Duration::from_secs(20), |_, work| right(work));
    let for_full_batches = fleet.summary().for_cadence.unwrap();

    (2..8).for_each(|worker| fleet.handle(Event::Left(LinkId(worker))));
    fleet.run(Duration::from_secs(2), |_, work| right(work));
    assert!(matches!(fleet.admission_at(FULL).unwrap_err().why, Shortage::Workers { alive: 2, .. }));
    (0..7).for_each(|_| prove(&mut fleet, SMALL));
    assert!(fleet.summary().for_cadence.unwrap() > 2, "one of the last eight batches was full");
    prove(&mut fleet, SMALL);
    assert!(fleet.summary().for_cadence.unwrap() <= 2, "{:?}", fleet.summary());

    // One full batch among small ones is only late, and calls the workers back.
    prove(&mut fleet, FULL);
    assert!(fleet.summary().for_cadence.unwrap() > for_full_batches / 2, "{:?}", fleet.summary());
    prove(&mut fleet, SMALL);
}

#[test]
fn runs_that_a_worker_claims_beyond_a_batchs_size_are_passed_over() {
    let job = JobId(1);
    for is_sealed_first in [true, false] {
        let (mut scheduler, link) = (common::scheduler(4, 1), LinkId(0));
        let mut reports = Vec::new();
        common::agenda(0, 0..4).send_inventory(&mut reports);
        let Some(Report::Inventory(mut inventory)) = reports.into_iter().next() else { panic!("it comes first") };
        let mut events = vec![
            Event::Joined { link, hello: common::hello("worker", "host") },
            common::report(link, Report::Inventory(inventory.clone())),
            Event::Tick,
        ];
        events.extend(common::upload(job, vec![Bytes::new(); 2]));
        let run = RunId { job, slice: 3 };
        inventory.runs.push((run, TaskId::WITNESS.into()));
        events.insert(events.len() - usize::from(!is_sealed_first), common::report(link, Report::Inventory(inventory)));
        let done = Done { tag: Tag::first(run), task: TaskId::WITNESS, busy_us: 1, reply: Bytes::new(), usage: None };
        events.extend([Report::Done(done), Report::Crashed(run)].map(|report| common::report(link, report)));
        let mut actions = Vec::new();
        events.into_iter().chain([Event::Tick]).for_each(|event| scheduler.handle(Duration::ZERO, event, &mut actions));
        let slice = |action: &Action| match action {
            Action::Send(_, Order::Assign(assignment)) => Some(assignment.run.slice),
            _ => None,
        };
        assert_eq!(actions.iter().filter_map(slice).max(), Some(1));
    }
}
