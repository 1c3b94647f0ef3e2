//! Workers that are taken out, and workers that go for good.

use crate::common;

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{JobId, Order, Report};
use tutti_scheduler::{Action, Config, Event, LinkId, Note, TaskResult, Work};

use crate::common::fleet::{Fleet, reply_of, right};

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

const SECOND: Duration = Duration::from_secs(1);

fn pass(fleet: &mut Fleet, time: Duration) {
    fleet.run(time, |_, work| right(work));
}

/// Two named workers, which have proven a batch.
fn idle() -> Fleet {
    let mut fleet = Fleet::new(4, 2, JOB);
    pass(&mut fleet, SECOND);
    assert!(fleet.is_proven());
    fleet
}

fn names(fleet: &Fleet) -> Vec<String> {
    fleet.scheduler.survey().snapshot(fleet.now, None).workers.iter().map(|worker| worker.name.to_string()).collect()
}

#[test]
fn an_open_upload_keeps_no_draining_worker() {
    let mut fleet = idle();
    let [opened, inputs, _sealed] = common::upload(JobId(2), vec![Bytes::new(); 4]);
    fleet.handle(opened);
    fleet.handle(inputs);
    pass(&mut fleet, SECOND);
    fleet.handle(Event::Drain("0".into()));
    pass(&mut fleet, SECOND / 10);
    assert!(fleet.is_dismissed(0));
}

#[test]
fn a_transient_worker_that_has_gone_is_no_problem_and_a_named_one_is() {
    let mut fleet = Fleet::new(4, 2, JOB);
    fleet.handle(Event::Left(LinkId(1)));
    pass(&mut fleet, SECOND);
    assert!(fleet.summary().problems.concat().contains("1: not connected"));
    assert_eq!(names(&fleet), ["0", "1"]);

    fleet.connect_transient(1, "1");
    fleet.frozen = Some(LinkId(1));
    for _ in 0..15 {
        pass(&mut fleet, SECOND);
        assert_eq!(fleet.summary().problems, [""; 0]);
    }
    assert_eq!(names(&fleet), ["0"]);
    assert_eq!(fleet.scheduler.survey().snapshot(fleet.now, None).workers_unseen, 0);
}

#[test]
fn slices_name_their_workers_by_their_places_among_those_that_are_shown() {
    let mut fleet = idle();
    fleet.start_transient(2, "gone", 0, 0..4);
    fleet.start_transient(3, "here", 0, 0..4);
    (0..3).for_each(|link| fleet.handle(Event::Left(LinkId(link))));
    common::inherited(2, JobId(2), vec![Bytes::new(); 4]).into_iter().for_each(|event| fleet.handle(event));
    fleet.handle(Event::Tick);
    let snapshot = fleet.scheduler.survey().snapshot(fleet.now, None);
    assert_eq!(&*snapshot.workers[snapshot.batches[0].slices[0].workers[0] as usize].name, "here");
}

/// Each key has its three copies, one of them on the transient worker 2. Worker 3 lacks the last key.
fn with_a_spare() -> Fleet {
    let mut config = Config::new(2);
    config.tuning.key_copies = Some(3);
    let mut fleet = Fleet::with_config(4, config, JOB);
    fleet.start_transient(2, "spot", 0, 0..4);
    fleet.start_transient(3, "spare", 0, 0..3);
    pass(&mut fleet, SECOND);
    assert!(!has_copied_keys(&fleet));
    fleet
}

fn has_copied_keys(fleet: &Fleet) -> bool {
    fleet.actions.iter().any(|action| matches!(action, Action::Send(_, Order::Keys { fetch, .. }) if !fetch.is_empty()))
}

#[test]
fn a_transient_workers_keys_are_copied_from_its_notice_on() {
    let mut fleet = with_a_spare();
    fleet.handle(Event::Drain("spot".into()));
    pass(&mut fleet, SECOND / 2);
    assert!(has_copied_keys(&fleet));
}

#[test]
fn the_keys_of_a_transient_worker_that_vanishes_are_copied_within_seconds() {
    for is_silent in [false, true] {
        let mut fleet = with_a_spare();
        fleet.frozen = Some(LinkId(2));
        if !is_silent {
            fleet.handle(Event::Left(LinkId(2)));
        }
        pass(&mut fleet, 4 * SECOND);
        assert!(has_copied_keys(&fleet), "silent: {is_silent}");
    }
}

#[test]
fn a_link_that_comes_straight_back_moves_no_key() {
    let mut fleet = with_a_spare();
    fleet.handle(Event::Left(LinkId(2)));
    pass(&mut fleet, SECOND);
    fleet.connect_transient(2, "spot");
    pass(&mut fleet, 30 * SECOND);
    assert!(!has_copied_keys(&fleet));
    assert_eq!(fleet.summary().alive, 4);
}

#[test]
fn a_liar_that_comes_back_after_its_place_was_reused_is_still_in_quarantine() {
    let mut fleet = idle();
    fleet.start_transient(2, "liar", 7, 0..4);
    fleet.handle(common::report(LinkId(2), Report::Failed));
    fleet.handle(Event::Left(LinkId(2)));
    pass(&mut fleet, 4 * SECOND);
    fleet.start_transient(2, "sound", 7, 0..4);
    assert_eq!((fleet.summary().alive, fleet.summary().quarantined), (3, 0));
    fleet.start_transient(3, "liar", 7, 0..4);
    assert!(fleet.summary().problems.concat().contains("liar: in quarantine"));
}

#[test]
fn a_joined_liar_that_restarts_under_a_new_name_is_still_in_quarantine() {
    for is_place_reused in [false, true] {
        let mut fleet = idle();
        fleet.start_transient(2, "liar~1", 7, 0..4);
        fleet.handle(common::report(LinkId(2), Report::Failed));
        fleet.handle(Event::Left(LinkId(2)));
        if is_place_reused {
            pass(&mut fleet, 4 * SECOND);
            fleet.start_transient(2, "sound~2", 7, 0..4);
        }
        fleet.start_transient(3, "liar~3", 7, 0..4);
        assert!(fleet.summary().problems.concat().contains("liar~3: in quarantine"));
    }
}

#[test]
fn a_label_names_a_joined_worker_only_while_no_other_has_it() {
    let mut fleet = idle();
    fleet.start_transient(2, "spot~1", 7, 0..4);
    assert_eq!(fleet.scheduler.link_of("spot"), Some(LinkId(2)));
    fleet.start_transient(3, "spot~2", 8, 0..4);
    assert_eq!(fleet.summary().alive, 4);
    assert_eq!(
        ["spot", "spot~1", "spot~2"].map(|name| fleet.scheduler.link_of(name)),
        [None, Some(LinkId(2)), Some(LinkId(3))]
    );
}

#[test]
fn a_successor_is_not_held_to_what_a_departed_worker_did_in_a_batch() {
    for refuses in [false, true] {
        let mut fleet = Fleet::new(1, 1, JOB);
        fleet.handle(Event::Left(LinkId(0)));
        fleet.start_transient(1, "liar", 0, 0..1);
        let mut tasks = 0;
        for _ in 0..3 {
            fleet.run(SECOND / 100, |worker, work| {
                tasks += worker;
                if refuses { TaskResult::Refused } else { reply_of(work, 1) }
            });
        }
        assert!(tasks > 0, "the liar has had no task");
        fleet.handle(Event::Left(LinkId(1)));
        pass(&mut fleet, 4 * SECOND);
        fleet.start_transient(1, "sound", 0, 0..1);
        pass(&mut fleet, 4 * SECOND);
        let blamed = fleet.actions.iter().filter_map(|action| match action {
            Action::Note(Note::Quarantined { worker, .. }) => Some(&**worker),
            _ => None,
        });
        assert!(fleet.is_proven());
        assert_eq!(Vec::from_iter(blamed), ["liar"]);
    }
}

/// The scheduler's debug text has every table that it keeps. Only the digits of its clock and counters may grow.
#[test]
fn ten_thousand_names_leave_the_leader_no_larger() {
    let mut fleet = idle();
    let mut sizes = Vec::new();
    for number in 1..=10_000_u32 {
        let name = format!("spot-{number:05}");
        fleet.start_transient(2, &name, number, 0..4);
        let has_batch = number % 50 == 0;
        if has_batch {
            let id = fleet.outcomes.len() as u64 + 1;
            common::inherited(id, JobId(id), vec![Bytes::new(); 4]).into_iter().for_each(|event| fleet.handle(event));
        }
        pass(&mut fleet, SECOND / 50);
        match number % 7 {
            0 => fleet.handle(common::report(LinkId(2), Report::Failed)),
            1 => fleet.start_transient(3, &name, 0, 0..4),
            2 => {}
            _ => fleet.handle(Event::Drain(name)),
        }
        (2..4).for_each(|link| fleet.handle(Event::Left(LinkId(link))));
        fleet.now += SECOND;
        pass(&mut fleet, if has_batch { 4 * SECOND } else { SECOND / 100 });
        fleet.actions.clear();
        if number % 1000 == 0 {
            sizes.push(format!("{:?}", fleet.scheduler).len());
            assert_eq!((names(&fleet), fleet.summary().problems), (vec!["0".into(), "1".into()], Vec::new()));
        }
    }
    assert_eq!(fleet.outcomes.len(), 201);
    assert!(sizes[9] < sizes[2] + 2000, "{sizes:?}");
}

/// Two tries fail, so the batch is cross-checked. The two workers that are left then disagree, and only a third could settle that.
#[test]
fn a_batch_that_is_cross_checked_waits_for_a_worker_that_broke_off_but_not_for_one_that_drained() {
    for is_drained in [false, true] {
        let mut fleet = Fleet::new(1, 3, JOB);
        if is_drained {
            fleet.handle(Event::Drain("2".into()));
        }
        fleet.handle(Event::Left(LinkId(2)));
        let is_dispute = |action: &&Action| matches!(action, Action::Note(Note::Disputed { .. }));
        while fleet.actions.iter().filter(is_dispute).count() < 2 {
            assert!(fleet.now < 60 * SECOND, "the batch is not set back twice");
            fleet.run(SECOND / 100, |_, work| reply_of(work, 0));
        }
        let mut compute = |worker, work: &Work<()>| if worker == 0 { right(work) } else { reply_of(work, 0) };
        fleet.run(5 * SECOND, &mut compute);
        assert_eq!(fleet.is_proven(), is_drained);
        fleet.run(30 * SECOND, &mut compute);
        assert!(fleet.is_proven());
    }
}
