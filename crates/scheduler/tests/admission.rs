//! What a leader says to a sealed batch, what counts towards a full backlog, and what may happen before a batch is saved.

use crate::common;
#[path = "admission/scaling.rs"]
mod scaling;

use std::time::Duration;

use bytes::Bytes;
use common::fleet::{Fleet, right};
use tutti_protocol::{Done, JobId, Order, Report, RunId, Tag, TaskId};
use tutti_records::{Change, Tips};
use tutti_scheduler::{Action, Config, EARLIER_IDS_WAIT_MAX, Event, LinkId, Refusal, Refused, Scheduler, Shortage};

#[test]
fn a_late_worker_is_still_connecting_until_it_has_answered_its_first_probe() {
    let (mut scheduler, link, now) = (common::scheduler(1, 1), LinkId(0), Duration::from_secs(5));
    let (mut reports, mut actions) = (Vec::new(), Vec::new());
    common::agenda(0, [0]).send_inventory(&mut reports);
    let joined = Event::Joined { link, hello: common::hello("worker", "host") };
    for event in [joined].into_iter().chain(reports.into_iter().map(|report| common::report(link, report))) {
        scheduler.handle(now, event, &mut actions);
        let refused = scheduler.survey().admission(common::QUEUE, common::set()).unwrap_err();
        assert!(matches!(refused.why, Shortage::Connecting { .. }), "{refused}");
    }
    let probe = actions.iter().find_map(|action| match action {
        Action::Send(_, Order::Probe(number)) => Some(*number),
        _ => None,
    });
    let answer = Report::Echo { number: probe.unwrap(), is_computing: false };
    scheduler.handle(now, common::report(link, answer), &mut actions);
    assert_eq!(scheduler.survey().admission(common::QUEUE, common::set()), Ok(()));
}

#[test]
fn a_batch_that_is_being_saved_keeps_its_place_while_its_queue_is_removed_and_added_again() {
    let job = JobId(1);
    let shortage =
        |scheduler: &Scheduler| scheduler.survey().admission(common::QUEUE, common::set()).err().map(|it| it.why);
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

const SECOND: Duration = Duration::from_secs(1);

/// A fleet that has published batch 1, and has been seen to do nothing else.
fn idle_fleet() -> Fleet {
    let mut fleet = Fleet::with_config(2, Config { workers_min: 2, ..Config::new(2) }, JobId(1));
    fleet.run(SECOND, |_, work| right(work));
    assert!(fleet.is_proven());
    fleet.actions.clear();
    fleet.outcomes.clear();
    fleet
}

fn put(fleet: &mut Fleet, job: u64, id: u64) {
    let (job, inputs) = (JobId(job), vec![Bytes::new(); 2]);
    let [opened, ..] = common::upload(job, inputs.clone());
    fleet.handle(opened);
    fleet.handle(Event::Sealed { job, named_id: Some(id), inputs });
}

fn answers(actions: &[Action]) -> Vec<(u64, Result<(), Refusal>)> {
    let answer = |action: &Action| match action {
        Action::Save { job } => Some((job.0, Ok(()))),
        Action::Refuse { job, why } => Some((job.0, Err(why.clone()))),
        _ => None,
    };
    actions.iter().filter_map(answer).collect()
}

/// The job and the id of each round that was combined.
fn rounds(fleet: &Fleet) -> Vec<(u64, u64)> {
    let round = |action: &Action| if let Action::Combine { job, id, .. } = action { Some((job.0, *id)) } else { None };
    fleet.actions.iter().filter_map(round).collect()
}

#[test]
fn a_named_id_is_saved_in_its_turn_or_refused() {
    let mut fleet = idle_fleet();
    for (job, id) in [(30, 3), (50, 5), (10, 1), (20, 2)] {
        put(&mut fleet, job, id);
    }
    assert_eq!(answers(&fleet.actions), [(10, Err(Refusal::OutOfTurn)), (20, Ok(()))]);
    fleet.handle(common::saved(2, common::record(JobId(20))));
    assert_eq!(answers(&fleet.actions)[2..], [(30, Ok(()))]);
    fleet.run(EARLIER_IDS_WAIT_MAX - SECOND, |_, work| right(work));
    assert_eq!(answers(&fleet.actions).len(), 3);
    fleet.run(SECOND, |_, work| right(work));
    assert_eq!(answers(&fleet.actions)[3..], [(50, Err(Refusal::OutOfTurn))]);
}

#[test]
fn a_later_copy_does_not_restart_the_wait_of_a_held_seal() {
    let mut fleet = idle_fleet();
    put(&mut fleet, 50, 5);
    let (queue, idempotency_key) = (common::QUEUE.into(), "50".into());
    fleet.handle(Event::Opened { job: JobId(51), queue, set: common::set(), idempotency_key, began_at: SECOND });
    fleet.run(EARLIER_IDS_WAIT_MAX, |_, work| right(work));
    assert_eq!(answers(&fleet.actions), [(50, Err(Refusal::OutOfTurn))]);
}

#[test]
fn a_flood_of_seals_does_not_put_the_next_tick_off_for_ever() {
    for refused_or_held in [1, 9] {
        let (mut scheduler, mut actions) = (common::scheduler(1, 1), Vec::new());
        scheduler.handle(Duration::ZERO, common::saved(1, common::record(JobId(1))), &mut actions);
        for ms in 2..1000 {
            let (job, inputs) = (JobId(ms), vec![Bytes::new()]);
            let [opened, ..] = common::upload(job, inputs.clone());
            for event in [opened, Event::Sealed { job, named_id: Some(refused_or_held), inputs }] {
                scheduler.handle(Duration::from_millis(ms), event, &mut actions);
            }
        }
        assert!(scheduler.next_tick() < SECOND);
    }
}

#[test]
fn the_next_id_comes_after_those_that_a_restore_has_skipped() {
    let (mut fleet, mut restored) = (idle_fleet(), common::queue(2, 1, Tips::new()));
    if let Event::Ledger(Change::Queue { last_accepted, .. }) = &mut restored {
        *last_accepted = 9;
    }
    fleet.handle(restored);
    put(&mut fleet, 20, 2);
    put(&mut fleet, 100, 10);
    assert_eq!(answers(&fleet.actions), [(20, Err(Refusal::OutOfTurn)), (100, Ok(()))]);
}

#[test]
fn a_seal_waits_three_seconds_for_a_new_leaders_workers() {
    let (mut scheduler, mut actions) = (common::scheduler(1, 1), Vec::new());
    for event in common::upload(JobId(1), vec![Bytes::new()]) {
        scheduler.handle(Duration::ZERO, event, &mut actions);
    }
    scheduler.handle(2 * SECOND, Event::Tick, &mut actions);
    assert_eq!(answers(&actions), []);
    scheduler.handle(3 * SECOND, Event::Tick, &mut actions);
    let why = Shortage::Connecting { alive: 0, needed: 1 };
    assert_eq!(answers(&actions), [(1, Err(Refusal::Shortage(Refused { why, retry_after: SECOND })))]);
    assert!(actions.iter().any(|action| matches!(action, Action::Forget { job: JobId(1) })));
}

#[test]
fn a_batch_with_a_named_id_is_proven_during_its_save_and_published_only_after_it() {
    let mut fleet = idle_fleet();
    put(&mut fleet, 20, 2);
    fleet.run(SECOND, |_, work| right(work));
    assert_eq!(rounds(&fleet), [(20, 2); common::ROUNDS]);
    assert_eq!(fleet.outcomes, []);
    fleet.handle(common::saved(2, common::record(JobId(20))));
    assert!(fleet.is_proven());
    assert_eq!(rounds(&fleet).len(), common::ROUNDS);
}

#[test]
fn a_proof_whose_save_failed_is_not_published_for_the_batch_that_gets_its_id() {
    let mut fleet = idle_fleet();
    put(&mut fleet, 20, 2);
    fleet.run(SECOND, |_, work| right(work));
    fleet.handle(Event::Withdrawn { job: JobId(20) });
    put(&mut fleet, 21, 2);
    fleet.handle(common::saved(2, common::record(JobId(21))));
    fleet.run(SECOND, |_, work| right(work));
    assert_eq!(rounds(&fleet), [[(20, 2); common::ROUNDS], [(21, 2); common::ROUNDS]].concat());
    let published =
        fleet.actions.iter().filter_map(|it| if let Action::Publish(it) = it { Some(it.job) } else { None });
    assert_eq!(Vec::from_iter(published), [JobId(21)]);
}

#[test]
#[should_panic(expected = "only under its named id")]
fn a_leader_stops_if_a_batch_is_saved_under_another_id_than_its_proofs() {
    let mut fleet = idle_fleet();
    put(&mut fleet, 20, 2);
    fleet.handle(common::saved(3, common::record(JobId(20))));
}

#[test]
fn keys_that_no_worker_can_open_are_refused_with_the_workers_reason() {
    let mut fleet = Fleet::new(2, 2, JobId(1));
    fleet.run(11 * SECOND, |_, work| right(work));
    for link in [0, 1].map(LinkId) {
        assert_eq!(fleet.admission(), Ok(()));
        let unable = tutti_protocol::Ability::Unable("it lacks the memory".into());
        fleet.handle(common::report(link, Report::Ability(common::set(), unable)));
    }
    let refused = fleet.admission().unwrap_err();
    assert_eq!(refused.why.to_string(), "none of the 2 live workers can open the queue's keys: it lacks the memory");
}
