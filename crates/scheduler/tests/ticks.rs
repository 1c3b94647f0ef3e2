//! Slow ticks leave the leader time to read reports, and are held against no worker.

use crate::common;

use std::time::Duration;

use tutti_protocol::JobId;
use tutti_scheduler::{Action, Config, Event, Note, Outcome, Tuning};

use crate::common::churn::Churn;
use crate::common::fleet::{Fleet, right};

const MILLISECOND: Duration = Duration::from_millis(1);

#[test]
fn no_event_brings_a_tick_into_the_rest_that_follows_a_slow_one() {
    for (length, rest) in [(100, 400), (60_000, 1000)] {
        let mut scheduler = common::scheduler(1, 1);
        scheduler.handle(Duration::ZERO, Event::Tick, &mut Vec::new());
        let ended_at = length * MILLISECOND;
        scheduler.on_tick_ended(ended_at);
        scheduler.handle(ended_at, common::queue(1, 0, Default::default()), &mut Vec::new());
        assert_eq!(scheduler.next_tick(), ended_at + rest * MILLISECOND);
    }
}

/// A probe leaves only when its tick has ended.
#[test]
fn a_slow_tick_does_not_count_towards_the_wait_for_its_probe() {
    let mut churn = Churn::new(1, 1);
    churn.start("w");
    churn.run(1000 * MILLISECOND);
    let mut scheduler = churn.scheduler;
    let mut actions = Vec::new();
    let mut now = churn.now;
    while actions.is_empty() {
        now = scheduler.next_tick();
        scheduler.handle(now, Event::Tick, &mut actions);
    }
    assert!(matches!(actions[..], [Action::Send(_, tutti_protocol::Order::Probe(_))]));
    let sent_at = now + 5000 * MILLISECOND;
    scheduler.on_tick_ended(sent_at);
    while !actions.iter().any(|action| matches!(action, Action::Note(Note::Silent { .. }))) {
        now = scheduler.next_tick();
        scheduler.handle(now, Event::Tick, &mut actions);
    }
    assert!((1500..=1700).contains(&(now - sent_at).as_millis()), "silent after {:?}", now - sent_at);
}

/// Both delays are shorter than the gap between ticks, and so are not discounted as a pause would be.
#[test]
fn a_probe_is_timed_only_from_when_it_left_until_the_links_were_last_read() {
    const DELAY: Duration = Duration::from_millis(150);
    for (sending, reading) in [(DELAY, Duration::ZERO), (Duration::ZERO, DELAY)] {
        let mut churn = Churn::new(1, 1);
        churn.start("w");
        churn.run(1000 * MILLISECOND);
        let (mut scheduler, mut ordered_at, mut actions) = (churn.scheduler, churn.now, Vec::new());
        while actions.is_empty() {
            ordered_at = scheduler.next_tick();
            scheduler.handle(ordered_at, Event::Tick, &mut actions);
        }
        scheduler.on_probes_sent(ordered_at, ordered_at + sending);
        let limit = ordered_at + sending + 1500 * MILLISECOND;
        let mut is_silent = false;
        while !is_silent {
            let due = scheduler.next_tick();
            let lateness = if due + reading > limit { reading } else { Duration::ZERO };
            scheduler.handle(due + lateness, Event::Tick, &mut actions);
            is_silent = actions.iter().any(|action| matches!(action, Action::Note(Note::Silent { .. })));
            assert_eq!(is_silent, due > limit);
        }
    }
}

/// One worker has just reported its last task. The other's report may be in the inbox, behind which the tick waits.
#[test]
fn a_plan_that_overtakes_unread_reports_takes_no_task_from_a_worker() {
    let has_stand_in = |fleet: &Fleet| fleet.actions.iter().any(|it| matches!(it, Action::Note(Note::StandIn { .. })));
    let mut fleet = Fleet::new(2, 2, JobId(1));
    let mut tasks_done = 0;
    while tasks_done < 4 {
        fleet.run(10 * MILLISECOND, |_, work| {
            tasks_done += 1;
            right(work)
        });
    }
    fleet.stalled = vec![1];
    fleet.run(10 * MILLISECOND, |_, work| right(work));
    assert!(!has_stand_in(&fleet));

    fleet.now += 500 * MILLISECOND;
    fleet.finish_task(0);
    common::upload(JobId(2), vec![Default::default(); 2]).into_iter().for_each(|event| fleet.handle(event));
    assert!(!has_stand_in(&fleet), "a task has moved, though reports may lie unread");
    fleet.run(200 * MILLISECOND, |_, work| right(work));
    assert!(has_stand_in(&fleet), "the leader has caught up, and the worker is really late");
}

/// With no queue to spare, even one upload is such a crowd.
#[test]
fn a_crowd_of_seals_is_saved_at_once_and_planned_by_one_tick() {
    for (eager_queues_max, waits_for_tick) in [(1, false), (0, true)] {
        let config = Config { tuning: Tuning { eager_queues_max, ..Tuning::default() }, ..Config::new(2) };
        let mut fleet = Fleet::with_config(2, config, JobId(1));
        // A saved batch is loaded only once the scheduler has asked for that.
        fleet.handle(Event::Tick);
        if waits_for_tick {
            fleet.handle(common::all_inputs(JobId(1), vec![Default::default(); 2]));
        }
        fleet.run(1000 * MILLISECOND, |_, work| right(work));
        assert!(fleet.is_proven());

        let forecasts = fleet.scheduler.forecasts_made();
        common::upload(JobId(2), vec![Default::default(); 2]).into_iter().for_each(|event| fleet.handle(event));
        assert!(fleet.actions.iter().any(|action| matches!(action, Action::Save { job: JobId(2) })));
        assert_eq!(fleet.scheduler.forecasts_made() == forecasts, waits_for_tick);
        assert!(fleet.scheduler.next_tick() < fleet.now + 10 * MILLISECOND);
        fleet.handle(common::saved(2, common::record(JobId(2))));
        fleet.run(1000 * MILLISECOND, |_, work| right(work));
        assert!(matches!(fleet.outcomes[..], [Outcome::Proof(_), Outcome::Proof(_)]));
    }
}
