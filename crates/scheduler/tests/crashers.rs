//! Workers on which valid slices crash, as for want of memory.

use std::time::Duration;

use tutti_protocol::JobId;
use tutti_scheduler::{Action, Config, Event, Outcome, TaskResult, Work};

use crate::common;
use crate::common::fleet::{Fleet, right};

const SECOND: Duration = Duration::from_secs(1);
const SLICES: u32 = 6;

fn dying_on_first(worker: usize, work: &Work<()>) -> TaskResult {
    if worker == 0 { TaskResult::Interrupted } else { right(work) }
}

/// Lets a second pass, and then passes every check that was asked for.
fn step(fleet: &mut Fleet, compute: impl FnMut(usize, &Work<()>) -> TaskResult) {
    fleet.run(SECOND, compute);
    for action in std::mem::take(&mut fleet.actions) {
        if let Action::Check { job, slice } = action {
            fleet.handle(Event::Checked { job, slice, result: Ok(()) });
        }
    }
}

fn save(fleet: &mut Fleet, id: u64) {
    let inputs = vec![Default::default(); SLICES as usize];
    common::upload(JobId(id), inputs).into_iter().for_each(|event| fleet.handle(event));
    fleet.handle(common::saved(id, common::record(JobId(id))));
}

/// Has one more batch proven. Returns whether the first worker was given any of it.
fn prove(fleet: &mut Fleet, compute: impl Fn(usize, &Work<()>) -> TaskResult) -> bool {
    let (id, began_at, mut had_part) = (fleet.outcomes.len() as u64 + 1, fleet.now, false);
    if id > 1 {
        save(fleet, id);
    }
    while fleet.outcomes.len() < id as usize {
        assert!(fleet.now < began_at + 100 * SECOND, "batch {id} has no outcome");
        step(fleet, |worker, work| {
            had_part |= worker == 0;
            compute(worker, work)
        });
    }
    assert!(matches!(fleet.outcomes.last(), Some(Outcome::Proof(_))));
    had_part
}

fn is_first_named(fleet: &Fleet) -> bool {
    fleet.summary().problems.iter().any(|problem| problem.starts_with("0: its executors"))
}

#[test]
fn a_valid_batch_is_proven_soon_after_the_executors_have_stopped_dying() {
    for seconds in [40, 160, 600] {
        let mut fleet = Fleet::new(SLICES, 3, JobId(1));
        (0..seconds).for_each(|_| step(&mut fleet, |_, _| TaskResult::Interrupted));
        assert!(fleet.summary().problems.concat().contains("cannot build"), "{:?}", fleet.summary().problems);
        fleet.run(35 * SECOND, |_, work| right(work));
        assert!(fleet.is_proven(), "after {seconds} s");
    }
}

#[test]
fn a_worker_whose_executors_keep_dying_is_named_and_passed_over_until_they_work_again() {
    let mut fleet = Fleet::new(SLICES, 3, JobId(1));
    prove(&mut fleet, dying_on_first);
    assert!(!is_first_named(&fleet));
    let tries = (0..40).filter(|_| prove(&mut fleet, dying_on_first)).count();
    assert!(is_first_named(&fleet) && tries < 10, "{tries} tries: {:?}", fleet.summary().problems);

    fleet.run(fleet.now, |_, work| right(work));
    assert!(prove(&mut fleet, |_, work| right(work)) && !is_first_named(&fleet));
}

#[test]
fn the_keys_that_only_such_a_worker_holds_are_all_copied_at_once() {
    let mut config = Config::new(1);
    config.tuning.key_copies = Some(1);
    let mut fleet = Fleet::with_config(SLICES, config, JobId(1));
    fleet.start_transient(1, "sound", 1, 0..1);
    while !fleet.is_proven() {
        assert!(fleet.now < 45 * SECOND, "the workers hold {:?} keys", fleet.keys_held());
        step(&mut fleet, dying_on_first);
        fleet.fetch_keys();
    }
}

fn with_a_named_crasher() -> Fleet {
    let mut fleet = Fleet::new(SLICES, 2, JobId(1));
    while !is_first_named(&fleet) {
        prove(&mut fleet, |worker, work| if worker == 0 { TaskResult::Crashed } else { right(work) });
    }
    fleet
}

/// Saves a batch on which every worker and every check crashes for this long, and returns its id.
/// The workers crash on other batches too, unless they `are_sound`.
fn crash_everywhere(fleet: &mut Fleet, seconds: u32, are_sound: bool) -> u64 {
    let id = fleet.outcomes.len() as u64 + 1;
    save(fleet, id);
    for _ in 0..seconds {
        fleet.run(
            SECOND,
            |_, work| if are_sound && work.run.job != JobId(id) { right(work) } else { TaskResult::Crashed },
        );
        for action in std::mem::take(&mut fleet.actions) {
            if let Action::Check { job, slice: Some(slice) } = action {
                fleet.handle(Event::CheckCrashed {
                    job,
                    slice,
                    failure: tutti_scheduler::Failure::Crashed("it crashed".into()),
                });
            }
        }
    }
    id
}

/// The first worker crashes on every input. Then the leader's checks crash too, and so does the second worker, for a while.
#[test]
fn a_worker_that_crashes_on_every_batch_confirms_no_crash() {
    let mut fleet = with_a_named_crasher();
    let id = crash_everywhere(&mut fleet, 200, false);
    fleet.run(300 * SECOND, |_, work| right(work));
    assert!(matches!(fleet.outcomes[id as usize - 1..], [Outcome::Proof(_)]), "{:?}", fleet.outcomes);
}

#[test]
fn interruptions_confirm_a_crash_only_if_the_check_has_eaten_memory() {
    for has_eaten in [false, true] {
        let (mut fleet, job, slice) = (Fleet::new(1, 2, JobId(1)), JobId(1), 0);
        fleet.run(SECOND, |_, _| TaskResult::Interrupted);
        if has_eaten {
            fleet.handle(Event::CheckAteMemory { job, slice });
        }
        fleet.handle(Event::CheckCrashed {
            job,
            slice,
            failure: tutti_scheduler::Failure::Crashed("it crashed".into()),
        });
        fleet.run(100 * SECOND, |_, _| TaskResult::Interrupted);
        assert_eq!(matches!(fleet.outcomes[..], [Outcome::Failure(_)]), has_eaten);
    }
}

/// The first worker is sound again, but has built no witness since.
#[test]
fn a_crashing_batch_fails_beside_a_worker_that_was_mended() {
    let mut fleet = with_a_named_crasher();
    crash_everywhere(&mut fleet, 100, true);
    assert!(matches!(fleet.outcomes.last(), Some(Outcome::Failure(_))) && !is_first_named(&fleet));
}
