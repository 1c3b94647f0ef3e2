//! Which checks the leader asks for, and what it takes for one to fail a batch.

use crate::common;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_protocol::{Done, JobId, Order, Report, RunId, SliceId, Tag, TaskId};
use tutti_scheduler::{Action, Config, Event, Failure, LinkId, Outcome, Summary, TaskResult, Work};

use crate::common::fleet::{Fleet, reply_of, right};

const JOB: JobId = JobId(1);
const SECOND: Duration = Duration::from_secs(1);

fn check_crashed() -> Event {
    Event::CheckCrashed { job: JOB, slice: 1, failure: Failure::Crashed("it crashed".into()) }
}

/// A worker for which the witness of slice 1 takes this long.
fn needing(time: Duration) -> impl Fn(usize, &Work<()>) -> TaskResult {
    move |_, work| if work.run.slice == 1 && work.witness_time_max < time { TaskResult::Crashed } else { right(work) }
}

#[test]
fn a_crash_in_the_check_of_a_slice_that_workers_only_refuse_fails_nothing() {
    let refuse = |_, work: &Work<()>| if work.run.slice == 1 { TaskResult::Refused } else { right(work) };
    let mut fleet = Fleet::new(2, 2, JOB);
    fleet.run(SECOND, refuse);
    fleet.handle(check_crashed());
    fleet.run(100 * SECOND, refuse);
    assert_eq!(fleet.outcomes, []);
}

#[test]
fn a_slice_that_is_too_slow_for_the_check_is_proven_if_a_worker_builds_it_with_more_time() {
    let mut fleet = Fleet::new(2, 2, JOB);
    fleet.run(SECOND, needing(10 * SECOND));
    fleet.handle(check_crashed());
    assert_eq!(fleet.outcomes, []);
    fleet.run(SECOND, needing(10 * SECOND));
    assert!(fleet.is_proven());
}

#[test]
fn a_crash_in_the_check_fails_the_batch_once_a_worker_with_more_time_confirms_it() {
    for workers in [1, 3] {
        let mut fleet = Fleet::new(2, workers, JOB);
        fleet.run(SECOND, needing(Duration::MAX));
        fleet.handle(check_crashed());
        fleet.run(SECOND, needing(Duration::MAX));
        assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
    }
}

/// Slice 1 crashes on every worker but the first, which answers with this.
fn built_only_by_first(result: impl Fn(&Work<()>) -> TaskResult) -> impl Fn(usize, &Work<()>) -> TaskResult {
    move |worker, work| match (work.run.slice, worker) {
        (1, 0) => result(work),
        (1, _) => TaskResult::Crashed,
        _ => right(work),
    }
}

#[test]
fn a_worker_whose_replies_are_wrong_cannot_keep_a_batch_that_crashes_from_failing() {
    let lie = built_only_by_first(|work| reply_of(work, 0));
    let mut fleet = Fleet::new(2, 3, JOB);
    fleet.run(100 * SECOND, &lie);
    fleet.handle(check_crashed());
    fleet.run(1000 * SECOND, &lie);
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
}

#[test]
fn a_slice_that_a_wrong_worker_has_built_fails_on_no_one_workers_word_and_never_in_a_valid_batch() {
    let lie = built_only_by_first(|work| reply_of(work, 0));
    for (workers, is_valid) in [(2, false), (3, true)] {
        let mut fleet = Fleet::new(2, workers, JOB);
        fleet.run(100 * SECOND, &lie);
        if is_valid {
            fleet.handle(Event::Checked { job: JOB, slice: None, result: Ok(()) });
        }
        fleet.handle(check_crashed());
        fleet.run(1000 * SECOND, &lie);
        assert_eq!(fleet.outcomes, []);
    }
}

#[test]
fn a_worker_that_claims_a_witness_and_leaves_cannot_keep_a_batch_that_crashes_from_failing() {
    let (mut fleet, has_claimed) = (Fleet::new(2, 3, JOB), Cell::new(false));
    let claim = built_only_by_first(|work| {
        has_claimed.set(true);
        right(work)
    });
    while !has_claimed.get() {
        fleet.run(SECOND / 100, &claim);
    }
    fleet.handle(Event::Left(LinkId(0)));
    fleet.run(SECOND, &claim);
    assert!(checks(&fleet).contains(&Some(1)));
    fleet.handle(check_crashed());
    fleet.run(1000 * SECOND, &claim);
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
}

/// The second worker is away while the first, and the leader's check, crash on slice 1.
fn crashing_on_the_only_worker_that_is_there() -> Fleet {
    let mut fleet = Fleet::new(2, 2, JOB);
    fleet.handle(Event::Left(LinkId(1)));
    fleet.run(SECOND, needing(Duration::MAX));
    fleet.handle(check_crashed());
    fleet.run(1000 * SECOND, needing(Duration::MAX));
    fleet
}

#[test]
fn one_workers_crash_does_not_confirm_a_check_in_a_cluster_of_more() {
    let mut fleet = crashing_on_the_only_worker_that_is_there();
    assert_eq!(fleet.outcomes, []);
    fleet.connect(1);
    fleet.run(5 * SECOND, |worker, work| if worker == 0 { needing(Duration::MAX)(0, work) } else { right(work) });
    assert!(fleet.is_proven());
}

#[test]
fn a_worker_that_comes_back_soon_confirms_a_crash() {
    let mut fleet = crashing_on_the_only_worker_that_is_there();
    fleet.connect(1);
    fleet.run(5 * SECOND, needing(Duration::MAX));
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
}

/// A cluster's only worker has crashed on slice 1 with ample time, and is replaced. Then the check crashes too.
fn after_the_lone_worker_is_replaced(has_overlap: bool) -> Fleet {
    let mut fleet = Fleet::new(2, 1, JOB);
    fleet.run(40 * SECOND, needing(Duration::MAX));
    if !has_overlap {
        fleet.handle(Event::Left(LinkId(0)));
    }
    fleet.add_worker();
    fleet.run(SECOND, needing(Duration::MAX));
    fleet.handle(check_crashed());
    fleet.handle(Event::Left(LinkId(0)));
    fleet
}

#[test]
fn the_word_of_a_lone_worker_that_has_been_replaced_confirms_no_crash() {
    for has_overlap in [false, true] {
        let mut fleet = after_the_lone_worker_is_replaced(has_overlap);
        fleet.run(5 * SECOND, |_, work| right(work));
        assert!(fleet.is_proven(), "{:?}", fleet.outcomes);

        let mut fleet = after_the_lone_worker_is_replaced(has_overlap);
        fleet.run(5 * SECOND, needing(Duration::MAX));
        assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
    }
}

#[test]
fn a_lone_worker_that_was_away_when_the_check_crashed_confirms_that_on_its_return() {
    let mut fleet = Fleet::new(2, 1, JOB);
    fleet.run(40 * SECOND, needing(Duration::MAX));
    fleet.handle(Event::Left(LinkId(0)));
    fleet.run(SECOND, needing(Duration::MAX));
    fleet.handle(check_crashed());
    fleet.run(100 * SECOND, needing(Duration::MAX));
    fleet.connect(0);
    fleet.run(5 * SECOND, needing(Duration::MAX));
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
}

/// A worker that has refused a slice is not given it again.
#[test]
fn a_worker_that_refuses_a_slice_cannot_keep_a_batch_that_crashes_from_failing() {
    let refuse = built_only_by_first(|_| TaskResult::Refused);
    let mut fleet = Fleet::new(2, 2, JOB);
    fleet.run(SECOND, &refuse);
    fleet.handle(check_crashed());
    fleet.run(SECOND, &refuse);
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
}

/// For five minutes workers come and go, and each check crashes after a while. Then all the workers stay.
fn outcomes_amid_churn(seed: u64, crashes: impl Fn(usize, SliceId) -> bool) -> Vec<Outcome> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let workers = rng.random_range(2..=4);
    let (mut fleet, mut away) = (Fleet::new(4, workers as u32, JOB), BTreeSet::new());
    while fleet.outcomes.is_empty() && fleet.now < 900 * SECOND {
        let worker = rng.random_range(0..workers);
        if away.remove(&worker) {
            fleet.connect(worker);
        } else if fleet.now < 300 * SECOND {
            away.insert(worker);
            fleet.handle(Event::Left(LinkId(worker as u64)));
        }
        let time = Duration::from_millis(10 << rng.random_range(0..12));
        fleet.run(time, |worker, work| if crashes(worker, work.run.slice) { TaskResult::Crashed } else { right(work) });
        for slice in checks(&fleet).into_iter().flatten().filter(|_| rng.random_bool(0.3)) {
            fleet.handle(Event::CheckCrashed { job: JOB, slice, failure: Failure::Crashed("it crashed".into()) });
        }
    }
    fleet.outcomes
}

#[test]
fn whoever_comes_and_goes_a_batch_fails_for_its_own_crashes_and_never_for_one_workers() {
    for seed in 0..200 {
        let is_failed = |outcomes: Vec<_>| matches!(outcomes[..], [Outcome::Failure(_)]);
        assert!(is_failed(outcomes_amid_churn(seed, |_, slice| slice == 1)), "seed {seed}");
        assert!(is_failed(outcomes_amid_churn(seed, |_, _| true)), "seed {seed}");
        assert!(matches!(outcomes_amid_churn(seed, |worker, _| worker == 0)[..], [Outcome::Proof(_)]), "seed {seed}");
    }
}

/// The limit on a try grows to an hour, and these end at once.
#[test]
fn a_valid_batch_that_has_crashed_on_every_worker_is_held_back_for_no_longer_than_that_lasted() {
    for trouble in [60, 100, 400, 1000].map(|seconds| seconds * SECOND) {
        let mut fleet = Fleet::new(2, 2, JOB);
        fleet.run(SECOND, needing(Duration::MAX));
        fleet.handle(Event::Checked { job: JOB, slice: Some(1), result: Ok(()) });
        fleet.run(trouble, needing(Duration::MAX));
        fleet.run(trouble + 30 * SECOND, |_, work| right(work));
        assert!(fleet.is_proven(), "after {trouble:?}");
    }
}

/// Those tries outlast the hard limit. Every queue is admitted by the same count of workers.
#[test]
fn long_tries_of_a_witness_that_never_ends_get_no_batch_refused() {
    let mut fleet = Fleet::with_config(4, Config { workers_min: 3, ..Config::new(4) }, JOB);
    fleet.endless = Some(1);
    fleet.run(5 * SECOND, |_, work| right(work));
    fleet.handle(check_crashed());
    let mut most_past_limit = 0;
    while fleet.now < 100 * SECOND {
        fleet.run(SECOND / 100, |_, work| right(work));
        assert_eq!(fleet.admission(), Ok(()), "at {:?}", fleet.now);
        let Summary { alive, needed, problems, .. } = fleet.summary();
        assert_eq!((alive, needed), (4, 3), "at {:?}", fleet.now);
        assert!(!problems.iter().any(|problem| problem.contains("restart")), "{problems:?}");
        if let Some((names, _)) = problems.iter().find_map(|problem| problem.split_once(": in a long try")) {
            most_past_limit = most_past_limit.max(names.split(", ").count());
        }
    }
    assert!(most_past_limit >= 2, "too few tries passed the hard limit together");
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("it crashed".into()))]);
}

#[test]
fn workers_that_outlast_a_long_try_stop_counting_towards_admission() {
    let mut fleet = Fleet::with_config(4, Config { workers_min: 3, ..Config::new(4) }, JOB);
    fleet.endless = Some(1);
    fleet.run(5 * SECOND, |_, work| right(work));
    fleet.ignores_limit = true;
    fleet.handle(check_crashed());
    fleet.run(60 * SECOND, |_, work| right(work));
    assert!(fleet.admission().is_err());
}

/// The first batch is proven with a limit of minutes. Then the workers hang in a batch that has the usual one.
#[test]
fn a_long_try_that_is_over_does_not_excuse_a_later_hang() {
    const NEXT: JobId = JobId(2);
    let mut fleet = Fleet::with_config(2, Config { workers_min: 2, ..Config::new(2) }, JOB);
    fleet.run(SECOND, needing(60 * SECOND));
    fleet.handle(Event::Checked { job: JOB, slice: Some(1), result: Ok(()) });
    while !fleet.is_proven() {
        assert!(fleet.now < 300 * SECOND);
        fleet.run(SECOND, needing(60 * SECOND));
    }
    (fleet.endless, fleet.ignores_limit) = (Some(1), true);
    common::upload(NEXT, vec![Default::default(); 2]).into_iter().for_each(|event| fleet.handle(event));
    fleet.handle(common::saved(2, common::record(NEXT)));
    fleet.run(20 * SECOND, |_, work| right(work));
    assert!(fleet.admission().is_err());
    assert!(fleet.summary().problems.iter().any(|problem| problem.contains("hung")));
}

/// The slices whose checks have been asked for, and not stopped.
fn checks(fleet: &Fleet) -> Vec<Option<SliceId>> {
    let mut checks = Vec::new();
    for action in &fleet.actions {
        match action {
            Action::Check { slice, .. } => checks.push(*slice),
            Action::StopCheck { slice, .. } => checks.retain(|other| other != slice),
            _ => {}
        }
    }
    checks
}

#[test]
fn of_many_refused_slices_only_the_lowest_is_checked() {
    let mut fleet = Fleet::new(64, 8, JOB);
    fleet.run(10 * SECOND, |_, work| if work.run.slice >= 13 { TaskResult::Refused } else { right(work) });
    assert_eq!(checks(&fleet), [Some(13)]);
    fleet.handle(Event::Checked { job: JOB, slice: Some(13), result: Err("it is invalid".into()) });
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Invalid("it is invalid".into()))]);
}

/// The slices from 2 on are invalid. Slice 5 crashes, as when its executor is killed, and its check is the first to end.
#[test]
fn a_crash_does_not_make_the_reason_name_a_later_slice() {
    let compute = |_, work: &Work<()>| match work.run.slice {
        0 | 1 => right(work),
        5 => TaskResult::Crashed,
        _ => TaskResult::Refused,
    };
    let failed = |slice| Event::Checked { job: JOB, slice: Some(slice), result: Err(format!("slice {slice}")) };
    let mut fleet = Fleet::new(6, 6, JOB);
    fleet.run(SECOND, compute);
    assert!(checks(&fleet).contains(&Some(5)));
    fleet.handle(failed(5));
    assert_eq!(fleet.outcomes, []);
    fleet.run(SECOND, compute);
    assert!(checks(&fleet).contains(&Some(2)));
    fleet.handle(failed(2));
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Invalid("slice 2".into()))]);
}

/// Slice 3 has crashed in its check, and on two workers with ample time. No earlier slice has a reply, since the workers
/// that were given those are paused.
fn with_a_fatal_crash_after_unanswered_slices() -> Fleet {
    let mut fleet = Fleet::new(4, 8, JOB);
    fleet.stalled = vec![0, 1, 2];
    fleet.run(SECOND, |_, _| TaskResult::Crashed);
    fleet.handle(Event::CheckCrashed { job: JOB, slice: 3, failure: Failure::Crashed("slice 3 crashed".into()) });
    fleet.run(5 * SECOND, |_, _| TaskResult::Crashed);
    fleet
}

#[test]
fn a_confirmed_crash_does_not_hide_an_earlier_invalid_slice() {
    let passed = |slice| Event::Checked { job: JOB, slice: Some(slice), result: Ok(()) };
    let failed = Event::Checked { job: JOB, slice: Some(1), result: Err("slice 1 is invalid".into()) };
    for (answers, failure) in [
        (vec![passed(0), failed], Failure::Invalid("slice 1 is invalid".into())),
        (vec![passed(0), passed(1), passed(2)], Failure::Crashed("slice 3 crashed".into())),
    ] {
        let mut fleet = with_a_fatal_crash_after_unanswered_slices();
        for (slice, answer) in (0..).zip(answers) {
            assert_eq!(fleet.outcomes, []);
            assert_eq!(checks(&fleet).last(), Some(&Some(slice)));
            fleet.handle(answer);
        }
        assert_eq!(fleet.outcomes, [Outcome::Failure(failure)]);
    }
}

#[test]
fn of_two_slices_that_crash_the_reason_names_the_first() {
    let mut fleet = with_a_fatal_crash_after_unanswered_slices();
    fleet.stalled.clear();
    fleet.handle(Event::CheckCrashed { job: JOB, slice: 0, failure: Failure::Crashed("slice 0 crashed".into()) });
    fleet.run(100 * SECOND, |_, work| if work.run.slice % 3 == 0 { TaskResult::Crashed } else { right(work) });
    let first = Outcome::Failure(Failure::Crashed("slice 0 crashed".into()));
    assert_eq!(fleet.outcomes, [first]);
}

#[test]
fn an_earlier_slice_that_crashes_only_in_its_check_hides_no_invalid_slice() {
    let mut fleet = with_a_fatal_crash_after_unanswered_slices();
    fleet.stalled.clear();
    fleet.handle(Event::CheckCrashed { job: JOB, slice: 0, failure: Failure::Crashed("slice 0 crashed".into()) });
    fleet.run(100 * SECOND, |_, work| if work.run.slice == 0 { right(work) } else { TaskResult::Crashed });
    assert_eq!((&fleet.outcomes[..], checks(&fleet).last()), (&[][..], Some(&Some(1))));
    fleet.handle(Event::Checked { job: JOB, slice: Some(1), result: Err("slice 1 is invalid".into()) });
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Invalid("slice 1 is invalid".into()))]);
}

#[test]
fn an_earlier_slice_that_crashes_in_its_check_and_that_workers_refuse_gives_the_reason() {
    let mut fleet = with_a_fatal_crash_after_unanswered_slices();
    fleet.stalled.clear();
    fleet.handle(Event::CheckCrashed { job: JOB, slice: 0, failure: Failure::Crashed("slice 0 crashed".into()) });
    fleet.run(100 * SECOND, |_, work| if work.run.slice == 0 { TaskResult::Refused } else { TaskResult::Crashed });
    assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Crashed("slice 0 crashed".into()))]);
}

#[test]
fn no_worker_is_given_a_slice_while_those_before_a_confirmed_crash_are_checked() {
    let mut fleet = with_a_fatal_crash_after_unanswered_slices();
    fleet.actions.clear();
    fleet.run(300 * SECOND, |_, _| TaskResult::Crashed);
    assert_eq!(fleet.outcomes, []);
    assert!(!fleet.actions.iter().any(|action| matches!(action, Action::Send(_, Order::Assign(_)))));
}

/// The invalid slices crash on the workers, and are refused by their checks. No hold may outlast the check of its suspect.
#[test]
fn a_batch_that_crashes_on_every_worker_soon_fails_for_its_first_invalid_slice() {
    for (workers, first_invalid) in [1, 2, 3, 8].into_iter().flat_map(|n| (0..8).map(move |slice| (n, slice))) {
        let compute =
            |_, work: &Work<()>| if work.run.slice < first_invalid { right(work) } else { TaskResult::Crashed };
        let (mut fleet, mut answered) = (Fleet::new(8, workers, JOB), BTreeSet::new());
        while fleet.outcomes.is_empty() {
            assert!(fleet.now < 10 * SECOND, "{workers} workers, slice {first_invalid}");
            fleet.run(SECOND, compute);
            for slice in checks(&fleet).into_iter().flatten().filter(|&slice| answered.insert(slice)) {
                let result = if slice < first_invalid { Ok(()) } else { Err(format!("slice {slice}")) };
                fleet.handle(Event::Checked { job: JOB, slice: Some(slice), result });
            }
        }
        assert_eq!(fleet.outcomes, [Outcome::Failure(Failure::Invalid(format!("slice {first_invalid}")))]);
    }
}

#[test]
fn the_next_refused_slice_is_checked_once_a_lower_one_has_passed() {
    let mut fleet = Fleet::new(4, 2, JOB);
    fleet.run(SECOND, |_, work| if work.run.slice >= 2 { TaskResult::Refused } else { right(work) });
    fleet.handle(Event::Checked { job: JOB, slice: Some(2), result: Ok(()) });
    assert_eq!(checks(&fleet), [Some(2), Some(3)]);
}

#[test]
fn workers_that_cannot_build_a_slice_which_has_passed_its_check_are_named() {
    let mut fleet = Fleet::new(2, 2, JOB);
    fleet.run(SECOND, needing(Duration::MAX));
    fleet.handle(Event::Checked { job: JOB, slice: Some(1), result: Ok(()) });
    fleet.run(SECOND, needing(Duration::MAX));
    let problems = fleet.summary().problems;
    assert!(problems.iter().any(|problem| problem.starts_with("0, 1: cannot build")), "{problems:?}");
    assert_eq!(fleet.outcomes, []);
}

#[test]
fn a_late_report_of_a_witness_does_not_hide_a_run_that_a_crash_dropped() {
    let mut fleet = Fleet::new(2, 1, JOB);
    while !fleet.actions.iter().any(|action| matches!(action, Action::Send(_, Order::Assign(_)))) {
        fleet.run(SECOND / 100, |_, work| right(work));
    }
    let tag = Tag::first(RunId { job: JOB, slice: 1 });
    let late = Done { tag, task: TaskId::WITNESS, busy_us: 1, reply: Default::default(), usage: None };
    fleet.handle(common::report(LinkId(0), Report::Done(late)));
    fleet.run(SECOND / 100, |_, work| {
        assert_eq!(work.run.slice, 0);
        TaskResult::Crashed
    });
    fleet.run(SECOND, |_, work| right(work));
    assert!(fleet.is_proven());
}

/// Every worker has refused a slice of the first batch, and its check never ends.
#[test]
fn a_batch_that_waits_for_its_check_keeps_no_worker_from_the_next() {
    const SLICES: u32 = 6;
    const REFUSED: SliceId = 1;
    let (mut fleet, next, mut tasks_of_next) = (Fleet::new(SLICES, 2, JobId(1)), JobId(2), 0);
    let mut compute = |_, work: &Work<()>| {
        tasks_of_next += usize::from(work.run.job == next);
        if work.run.job != next && work.run.slice == REFUSED { TaskResult::Refused } else { right(work) }
    };
    fleet.run(5 * SECOND, &mut compute);
    common::upload(next, vec![Default::default(); SLICES as usize]).into_iter().for_each(|event| fleet.handle(event));
    fleet.handle(common::saved(2, common::record(next)));
    fleet.run(10 * SECOND, &mut compute);
    assert!(tasks_of_next >= SLICES as usize * common::table().tasks().len(), "{tasks_of_next} tasks");
}
