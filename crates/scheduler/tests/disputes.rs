//! Every holder of a slice is wrong, so no proof comes to show who was.

use std::time::Duration;

use tutti_protocol::{JobId, Order};
use tutti_scheduler::{Action, Event, LinkId, Note, Work};

use crate::common::fleet::{Fleet, MISFIT, reply_of, right};

const JOB: JobId = JobId(1);
const SECOND: Duration = Duration::from_secs(1);
const BATCH_IS_VALID: Event = Event::Checked { job: JOB, slice: None, result: Ok(()) };

fn failed_tries(fleet: &Fleet) -> usize {
    fleet.actions.iter().filter(|action| matches!(action, Action::Note(Note::Disputed { slice: 0, .. }))).count()
}

fn restarts(fleet: &Fleet) -> usize {
    fleet.actions.iter().filter(|action| matches!(action, Action::Send(_, Order::Restart))).count()
}

#[test]
fn until_the_batch_is_checked_no_worker_tries_a_slice_more_than_twice_and_none_is_restarted() {
    let mut fleet = Fleet::new(1, 2, JOB);
    fleet.run(60 * SECOND, |_, work| reply_of(work, 0));
    assert_eq!(restarts(&fleet), 0);
    assert!((2..=4).contains(&failed_tries(&fleet)), "{}", failed_tries(&fleet));
    assert!(fleet.summary().problems.iter().any(|problem| problem.contains("slice 0 of batch 1")));
}

#[test]
fn a_lone_worker_that_a_restart_mends_proves_the_batch_and_is_not_quarantined() {
    let mut fleet = Fleet::new(2, 1, JOB);
    fleet.run(SECOND, |_, work| reply_of(work, 0));
    fleet.handle(BATCH_IS_VALID);
    assert_eq!(restarts(&fleet), 1);
    fleet.run(5 * SECOND, |_, work| right(work));
    assert!(fleet.is_proven());
    assert_eq!((fleet.summary().alive, fleet.summary().problems), (1, vec![]));
}

/// The leader itself may be the one that is wrong here, so nobody is blamed.
#[test]
fn workers_that_are_all_wrong_alike_are_named_and_tried_ever_more_seldom() {
    let mut fleet = Fleet::new(1, 2, JOB);
    fleet.run(SECOND, |_, work| reply_of(work, 0));
    fleet.handle(BATCH_IS_VALID);
    fleet.run(100 * SECOND, |_, work| reply_of(work, 0));
    assert!(failed_tries(&fleet) <= 4 + 2 * 5, "{}", failed_tries(&fleet));
    let summary = fleet.summary();
    assert_eq!((summary.alive, summary.quarantined), (0, 0));
    for words in ["0, 1: suspended", "batches are refused"] {
        assert!(summary.problems.iter().any(|problem| problem.starts_with(words)), "{:?}", summary.problems);
    }
    fleet.run(60 * SECOND, |_, work| right(work));
    assert!(fleet.is_proven());
}

#[test]
fn workers_that_are_all_wrong_in_their_own_ways_are_quarantined() {
    let lie = |worker: usize, work: &Work<()>| reply_of(work, worker as u8);
    let mut fleet = Fleet::new(2, 2, JOB);
    fleet.run(SECOND, lie);
    fleet.handle(BATCH_IS_VALID);
    fleet.run(SECOND, lie);
    assert_eq!((fleet.summary().quarantined, restarts(&fleet)), (2, 2));
}

#[test]
fn with_most_workers_in_doubt_the_slices_are_still_spread_over_all() {
    const SLICES: u32 = 16;
    let mut fleet = Fleet::new(SLICES, 8, JOB);
    while !fleet.actions.iter().any(|action| matches!(action, Action::Note(Note::Disputed { .. }))) {
        fleet.run(SECOND / 100, |worker, work| if worker == 0 { right(work) } else { reply_of(work, 0) });
    }
    let dispute = fleet.actions.iter().position(|action| matches!(action, Action::Note(Note::Disputed { .. })));
    let is_for_first = |action: &&Action| matches!(action, Action::Send(LinkId(0), Order::Assign(_)));
    let given = fleet.actions[dispute.unwrap()..].iter().filter(is_for_first).count();
    assert!(given <= SLICES as usize / 4, "the one worker that is not in doubt is given {given} slices");
}

#[test]
fn a_worker_whose_slices_never_fit_the_others_is_quarantined_and_no_other_is_restarted() {
    let lie = |worker: usize, work: &Work<()>| if worker == 0 { reply_of(work, MISFIT) } else { right(work) };
    for slices in [8, 16] {
        let mut fleet = Fleet::new(slices, 8, JOB);
        fleet.run(SECOND, lie);
        fleet.handle(BATCH_IS_VALID);
        fleet.run(10 * SECOND, lie);
        assert_eq!((fleet.is_proven(), fleet.summary().quarantined, restarts(&fleet)), (true, 1, 1));
    }
}

#[test]
fn if_no_workers_slices_ever_fit_all_are_tried_ever_more_seldom() {
    let lie = |worker: usize, work: &Work<()>| reply_of(work, if work.task.0 == 1 { worker as u8 } else { MISFIT });
    let mut fleet = Fleet::new(2, 2, JOB);
    fleet.run(SECOND, lie);
    fleet.handle(BATCH_IS_VALID);
    fleet.run(100 * SECOND, lie);
    assert!(failed_tries(&fleet) <= 4 + 2 * 5, "{}", failed_tries(&fleet));
    fleet.run(100 * SECOND, |_, work| right(work));
    assert!(fleet.is_proven());
}
