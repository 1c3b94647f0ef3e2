//! A saved batch may be cancelled or corrected, and gets one outcome, in its turn.

use tutti_records::*;

use crate::common::*;

#[test]
fn only_the_oldest_batch_gets_an_outcome_and_it_never_gets_another() {
    let mut log = Log::new();
    (1..=2).for_each(|job| _ = log.save(batch(job)));
    for id in [0, 2, 3] {
        assert!(matches!(log.prove(id), Err(Refusal::Refused(_))), "{id}");
    }
    for outcome in
        [Outcome::Lost(None), Outcome::Deleted { last: 1 }, Outcome::Proof(vec![0; OUTCOME_BYTES_MAX + 1].into())]
    {
        assert!(matches!(log.publish(QUEUE, 1, outcome), Err(Refusal::Refused(_))));
    }
    assert_eq!([log.prove(1), log.prove(1)], [Ok(true), Ok(false)]);
    assert!(matches!(log.fail(1), Err(Refusal::Refused(_))));
    assert_eq!([0, 1, 2, 3].map(|id| log.outcome(id)), [None, Some(proof(1)), None, None]);
    assert_eq!(log.publish(QUEUE, 2, Outcome::Failure(vec![0; OUTCOME_BYTES_MAX].into())), Ok(true));
    assert_eq!((log.progress(), log.state.waiting().count()), ([2, 2], 0));
}

#[test]
fn a_cancelled_batch_keeps_its_body_and_its_first_reason_and_fails_in_its_turn() {
    let mut log = Log::new();
    (1..=2).for_each(|job| _ = log.save(batch(job)));
    let body = log.state.body(QUEUE, 2);
    let give_up = Request::Cancel { queue: QUEUE.into(), id: 2, reason: Cancel::BodyLost };
    assert_eq!(log.submit(give_up).cancellation(), Ok(Cancellation::Recorded));
    assert_eq!(log.cancel(QUEUE, 2), Ok(Cancellation::Recorded));
    assert_eq!(log.state.batch(QUEUE, 2).unwrap().cancel, Some(Cancel::BodyLost));
    assert_eq!((log.state.body(QUEUE, 2), log.outcome(2)), (body, None));
    log.prove(1).unwrap();
    assert_eq!([log.prove(2), log.fail(2)], [Err(Refusal::Cancelled), Ok(true)]);
    let answers =
        [Cancellation::NoSuchBatch, Cancellation::HasOutcome, Cancellation::HasOutcome, Cancellation::NoSuchBatch];
    assert_eq!([0, 1, 2, 3].map(|id| log.cancel(QUEUE, id).unwrap()), answers);

    let cancels = Vec::from_iter(log.edits.iter().filter_map(|(_, edit)| edit.cancels()));
    assert_eq!(cancels, [(QUEUE.into(), 2), (QUEUE.into(), 2)], "the cancel, and the failure");
}

/// The leader judges the chain from its own memory, where a bit may have flipped.
#[test]
fn a_replay_is_not_published_on_the_leaders_word() {
    let mut log = Log::new();
    log.save_and_prove(step(0, 1));
    log.save(step(0, 1));
    assert_eq!((log.prove(2), log.outcome(2)), (Err(Refusal::BreaksChain), None));
    log.fail(2).unwrap();
    log.save_and_prove(rewind(None, step(0, 1)));
}

#[test]
fn each_chain_has_its_own_tip() {
    let mut log = Log::new();
    log.switch_to(KeySetRecord { chain: [5; 32], ..keys("new") });
    for (id, key_set, outcome) in [(1, 0, proof(1)), (2, 0, failure()), (3, 1, failure())] {
        log.save(NewBatch { key_set, ..step(9, id as u8) });
        log.publish(QUEUE, id, outcome).unwrap();
    }
    log.change(QUEUE, QueueChange::Keys(KeyChange::Remove("first".into()))).unwrap();
    let tips = [(CHAIN, Tip::Proof { id: 1, end: [1; 32] }), ([5; 32], Tip::Failure { id: 3, end: [3; 32] })];
    assert_eq!(log.tips(), tips.into());
}

#[test]
fn a_corrected_link_becomes_the_tip_and_undoes_no_cancellation() {
    let mut log = Log::new();
    log.save(rewind(None, step(0, 7)));
    log.cancel(QUEUE, 1).unwrap();
    let correct = Request::Link { queue: QUEUE.into(), id: 1, link: link(0, 1) };
    assert_eq!([(); 2].map(|()| log.submit(correct.clone()).changed()), [Ok(true), Ok(false)]);
    log.elect(&[]);
    assert_eq!(log.state.batch(QUEUE, 1).unwrap().link, rewind(None, step(0, 1)).link);
    assert_eq!(log.prove(1), Err(Refusal::Cancelled));
    log.fail(1).unwrap();
    assert_eq!(log.tips(), [(CHAIN, Tip::Failure { id: 1, end: [1; 32] })].into());
}

#[test]
fn each_edit_is_reported_once_and_the_next_term_inherits_the_result() {
    let mut log = Log::new();
    let (added, queue) = (log.state.queue(QUEUE).unwrap().clone(), || QueueName::from(QUEUE));
    let settings = QueueSettings { deadline_s: Some(5), ..QueueSettings::default() };
    let news = [keyed("1", step(0, 1)), keyed("2", batch(2))];
    let [first, second] = news.clone().map(|new| {
        let id = log.save(new);
        *log.state.batch(QUEUE, id).unwrap()
    });
    for _ in 0..2 {
        news.iter().for_each(|new| _ = log.accept(new.clone()).unwrap());
        log.cancel(QUEUE, 2).unwrap();
        log.submit(Request::Publish { queue: queue(), id: 1, outcome: proof(1), is_late: true }).changed().unwrap();
        log.change(QUEUE, QueueChange::Set(settings)).unwrap();
    }
    let tips = Tips::from([(CHAIN, Tip::Proof { id: 1, end: [1; 32] })]);
    let record = QueueRecord { settings, ..added.clone() };
    let changed =
        Change::Queue { record, last_accepted: 2, last_published: 1, tips: tips.clone(), deadlines_missed: 1 };
    let expected = [
        Change::Queue { record: added, last_accepted: 0, last_published: 0, tips: Tips::new(), deadlines_missed: 0 },
        Change::Saved { queue: queue(), id: 1, batch: first },
        Change::Saved { queue: queue(), id: 2, batch: second },
        Change::Cancelled { queue: queue(), id: 2 },
        Change::Published { queue: queue(), last_published: 1, tips, deadlines_missed: 1 },
        changed.clone(),
    ];
    assert_eq!(log.changes, expected);
    let batch = Batch { cancel: Some(Cancel::Asked), ..second };
    assert_eq!(log.state.backlog(), [changed, Change::Saved { queue: queue(), id: 2, batch }]);
}

#[test]
fn the_state_does_not_grow_with_outcomes_or_keys() {
    let mut log = Log::new();
    let mut bytes_after = |jobs: std::ops::Range<u64>| {
        jobs.for_each(|job| log.save_and_prove(keyed(&job.to_string(), batch(job))));
        postcard::to_stdvec(&log.state).unwrap().len()
    };
    assert_eq!(bytes_after(0..200), bytes_after(200..2000));
}
