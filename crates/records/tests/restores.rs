//! What a restore gives up, and what returns from the entries that it has abandoned.

use tutti_records::*;

use crate::common::*;

const LOST: Option<Outcome> = Some(Outcome::Lost(None));

#[test]
fn no_id_up_to_the_last_is_given_out_again() {
    let mut log = Log::new();
    log.change("busy", add(keys("k"))).unwrap();
    log.change("gone", add(keys("k"))).unwrap();
    log.save(to("busy", batch(1)));
    log.save(to("gone", batch(1)));
    log.publish("gone", 1, proof(1)).unwrap();
    log.change("gone", QueueChange::Remove).unwrap();
    log.restore(100, &[(QUEUE, 0), ("busy", 3), ("later", 7), ("never", 0)], &[]);
    assert_eq!((log.state.epoch(), log.state.restore_epoch()), (101, 100));
    assert_eq!(
        log.state.last_ids().to_string(),
        "--last-id busy=3 --last-id default=0 --last-id gone=1 --last-id later=7"
    );
    assert_eq!(log.cancel("later", 7), Ok(Cancellation::HasOutcome));
    assert_eq!(log.accept(to("later", batch(2))), Err(Refusal::NoSuchQueue("later".into())));
    for (name, next_id) in [(QUEUE, 1), ("busy", 4), ("gone", 2), ("later", 8)] {
        log.change(name, add(keys("k"))).ok();
        assert_eq!(log.accept(to(name, batch(2))), Ok(Accepted::New(next_id)));
    }
}

#[test]
fn a_restore_that_skips_every_id_leaves_none_to_give() {
    let mut log = Log::new();
    log.restore(100, &[(QUEUE, u64::MAX)], &[]);
    assert!(matches!(log.accept(batch(1)), Err(Refusal::Unchanged(_))));
    assert_eq!(log.outcome(u64::MAX), LOST);
}

#[test]
fn lost_ids_have_their_turn_after_the_batches_that_wait_before_them() {
    let mut log = Log::new();
    (1..=3).for_each(|job| _ = log.save(batch(job)));
    let given_up = log.state.body(QUEUE, 2).unwrap().upload;
    log.restore(100, &[(QUEUE, 5)], &[2]);
    assert!(log.state.condemns(given_up));
    assert_eq!(log.save(batch(6)), 6);
    assert_eq!([1, 2, 3, 4, 5, 6].map(|id| log.outcome(id)), [None, LOST, None, LOST, LOST, None]);
    assert_eq!(log.progress(), [0, 6]);
    for (id, last) in [(1, 2), (3, 5), (6, 6)] {
        log.prove(id).unwrap();
        assert!(
            matches!(log.changes.last(), Some(&Change::Published { last_published, .. }) if last_published == last)
        );
    }
}

#[test]
fn an_id_whose_record_is_gone_is_neither_confirmed_nor_denied() {
    let mut log = Log::new();
    log.save(batch(1));
    log.restore(100, &[(QUEUE, 2)], &[1]);
    assert_eq!(log.accept(named(1, batch(1))), unmet(Unmet::IdIsForgotten { last_accepted: 2 }));
    assert_eq!(log.accept(named(2, batch(2))), unmet(Unmet::IdIsForgotten { last_accepted: 2 }));
}

#[test]
fn a_batch_from_before_a_restore_shows_as_lost_if_it_fails_unless_it_was_cancelled_then() {
    let mut log = Log::new();
    (1..=3).for_each(|job| _ = log.save(batch(job)));
    log.cancel(QUEUE, 2).unwrap();
    log.restore(100, &[], &[]);
    log.save(batch(4));
    let answers = [Cancellation::InDoubt, Cancellation::Recorded, Cancellation::Recorded];
    assert_eq!([1, 2, 4].map(|id| log.cancel(QUEUE, id).unwrap()), answers);
    assert_eq!([log.prove(1), log.fail(1), log.fail(1)], [Err(Refusal::Cancelled), Ok(true), Ok(false)]);
    let with_reason = Outcome::Lost(Some("why".into()));
    for (id, outcome) in [(2, failure()), (3, with_reason.clone()), (4, failure())] {
        log.publish(QUEUE, id, outcome).unwrap();
    }
    assert_eq!([1, 2, 3, 4].map(|id| log.outcome(id)), [LOST, Some(failure()), Some(with_reason), Some(failure())]);
}

#[test]
fn a_batch_from_before_a_restore_gets_no_new_seed() {
    let mut log = Log::new();
    log.save(batch(1));
    log.restore(100, &[(QUEUE, 1)], &[]);
    let (digest, body) = (batch(1).digest, log.upload());
    let again = |is_seed_new| Request::Body { queue: QUEUE.into(), id: 1, digest, body, is_seed_new };
    assert_eq!([true, false].map(|is_new| log.submit(again(is_new)).changed()), [Err(Refusal::SeedIsLost), Ok(true)]);
}

#[test]
fn after_skipped_ids_the_next_new_batch_must_ask_to_rewind() {
    let mut log = Log::new();
    log.save_and_prove(step(0, 1));
    log.save(step(1, 2));
    log.restore(100, &[(QUEUE, 4)], &[]);
    log.save(step(2, 3));
    log.cancel(QUEUE, 5).unwrap();
    log.save(step(2, 4));
    log.save(rewind(None, step(2, 5)));
    assert!(log.state.may_rewind(QUEUE, 7));
    assert_eq!(log.prove(2), Ok(true), "it waited before the lost ids");
    assert_eq!(log.tips(), [(CHAIN, Tip::Unknown { last_lost: 4 })].into());
    log.fail(5).unwrap();
    assert_eq!([log.prove(6), log.fail(6), log.prove(7)], [Err(Refusal::BreaksChain), Ok(true), Ok(true)]);
    log.save_and_prove(step(5, 6));
}

#[test]
fn a_restore_that_loses_no_id_of_a_queue_leaves_its_chain_alone() {
    let mut log = Log::new();
    log.save_and_prove(step(0, 1));
    log.save(step(1, 2));
    log.restore(100, &[(QUEUE, 2), ("other", 9)], &[]);
    log.prove(2).unwrap();
    log.save_and_prove(step(2, 3));
}

#[test]
fn a_batch_that_fails_in_doubt_leaves_no_known_end_of_its_chain() {
    let mut log = Log::new();
    log.save_and_prove(step(0, 1));
    log.save(step(1, 2));
    log.restore(100, &[(QUEUE, 2)], &[]);
    log.cancel(QUEUE, 2).unwrap();
    assert_eq!(log.accept(rewind(Some(1), step(0, 3))), unmet(Unmet::ChainEndIsUnknown { lost: 2 }));
    log.fail(2).unwrap();
    log.save(step(1, 3));
    assert_eq!(log.prove(3), Err(Refusal::BreaksChain));
}

#[test]
fn a_rewind_with_a_condition_is_not_saved_while_the_chains_end_is_unknown() {
    let mut log = Log::new();
    log.save_and_prove(step(0, 1));
    log.save(step(1, 2));
    log.cancel(QUEUE, 2).unwrap();
    log.restore(100, &[(QUEUE, 3)], &[]);
    let unknown = unmet(Unmet::ChainEndIsUnknown { lost: 3 });
    assert_eq!(log.accept(rewind(Some(1), step(0, 3))), unknown, "before the lost id has had its turn");
    log.fail(2).unwrap();
    assert_eq!(log.accept(rewind(Some(1), step(0, 3))), unknown);
    assert_eq!(log.accept(rewind(Some(1), batch(4))), Ok(Accepted::New(4)), "its circuit carries no state");
}

#[test]
fn the_chain_of_keys_that_a_restore_lost_does_not_fork_unasked() {
    let mut log = Log::new();
    log.restore(100, &[(QUEUE, 2), ("later", 2)], &[]);
    log.switch_to(KeySetRecord { chain: [5; 32], ..keys("new") });
    log.change("later", add(keys("k"))).unwrap();
    for (queue, key_set) in [(QUEUE, 1), ("later", 0)] {
        log.save(NewBatch { key_set, ..to(queue, step(0, 1)) });
        assert_eq!(log.publish(queue, 3, proof(3)), Err(Refusal::BreaksChain));
    }

    log.fail(3).unwrap();
    log.save_and_prove(NewBatch { key_set: 1, ..rewind(None, step(0, 1)) });
    log.change(QUEUE, QueueChange::Keys(KeyChange::Remove("first".into()))).unwrap();
    log.switch_to(KeySetRecord { chain: [6; 32], ..keys("newer") });
    log.save_and_prove(NewBatch { key_set: 2, ..step(7, 8) });
}

#[test]
fn proofs_revocations_and_keys_return_and_nothing_else_does() {
    let mut log = Log::new();
    log.save_and_prove(step(0, 1));
    let mut lost = log.clone();
    lost.accept(keyed("again", named(1, step(0, 1)))).unwrap();
    lost.change(QUEUE, QueueChange::Set(QueueSettings { cadence_s: Some(1), ..QueueSettings::default() })).unwrap();
    lost.switch_to(keys("new"));
    lost.submit(Request::VerifyingKey { queue: QUEUE.into(), key: "small".into() });
    lost.save_and_prove(NewBatch { key_set: 1, ..keyed("proven", step(1, 2)) });
    lost.save(keyed("used", step(2, 3)));
    lost.fail(3).unwrap();
    lost.submit(Request::Revoke("w".into()));
    lost.change("idle", add(keys("k"))).unwrap();

    log.restore(100, &[(QUEUE, 3)], &[]);
    log.save(keyed("used", batch(4)));
    let (record, standing) = (log.state.queue(QUEUE).cloned(), log.state.standing(QUEUE).cloned());
    let changes = log.changes.len();
    log.salvage(&lost);
    assert_eq!([2, 3].map(|id| log.outcome(id)), [Some(proof(2)), LOST]);
    assert_eq!(["again", "proven", "used"].map(|key| log.id_of_key(key)), [Some(1), Some(2), Some(4)]);
    assert_eq!(log.accept(named(2, step(1, 2))), Ok(Accepted::Repeat(2)));
    assert!(log.state.revoked().contains("w") && log.state.standing("idle").is_none());
    assert!(log.state.verifying_keys(QUEUE).eq([&b"first"[..], b"new", b"small"]));
    assert_eq!((log.state.queue(QUEUE).cloned(), log.state.standing(QUEUE).cloned()), (record, standing));
    assert_eq!((log.changes.len(), log.salvage(&lost)), (changes, vec![]));
}

#[test]
fn the_key_of_a_proof_that_was_found_outlasts_the_removal_of_its_set() {
    let mut log = Log::new();
    let change = |log: &mut Log, change| log.change(QUEUE, QueueChange::Keys(change)).unwrap();
    change(&mut log, KeyChange::Add(keys("new")));
    let mut lost = log.clone();
    change(&mut lost, KeyChange::Switch("new".into()));
    lost.save_and_prove(NewBatch { key_set: 1, ..batch(1) });
    log.restore(100, &[(QUEUE, 1)], &[]);
    log.salvage(&lost);
    change(&mut log, KeyChange::Remove("new".into()));
    assert!(log.state.verifying_keys(QUEUE).any(|key| key == b"new"));
}

#[test]
fn a_proof_is_found_only_for_an_id_that_shows_as_lost() {
    let mut log = Log::new();
    (1..=3).for_each(|job| _ = log.save(batch(job)));
    let mut lost = log.clone();
    (1..=3).for_each(|id| _ = lost.prove(id).unwrap());
    log.restore(100, &[(QUEUE, 3)], &[3]);
    log.salvage(&lost);
    assert_eq!([1, 2, 3].map(|id| log.outcome(id)), [None, None, Some(proof(3))]);
    assert_eq!(log.progress(), [0, 3]);

    let again = Outcome::Proof("with other figures".into());
    log.publish(QUEUE, 1, again.clone()).unwrap();
    log.fail(2).unwrap();
    log.salvage(&lost);
    assert_eq!([1, 2].map(|id| log.outcome(id)), [Some(again), Some(proof(2))]);
}

/// The operator gave too low a last id, so id 2 has had two batches.
fn two_histories() -> (Log, Log) {
    let mut log = Log::new();
    let mut lost = log.clone();
    (1..=2).for_each(|job| lost.save_and_prove(keyed(&job.to_string(), batch(job))));
    log.restore(100, &[(QUEUE, 1)], &[]);
    (log, lost)
}

#[test]
fn nothing_is_found_for_an_id_that_the_restore_did_not_skip() {
    let (mut log, lost) = two_histories();
    log.salvage(&lost);
    assert_eq!([1, 2].map(|id| log.outcome(id)), [Some(proof(1)), None]);
    log.save(batch(9));
    log.fail(2).unwrap();
    assert_eq!(log.salvage(&lost), []);
    assert_eq!((log.outcome(2), log.id_of_key("2")), (Some(failure()), None));
}

#[test]
fn a_later_restore_that_skips_an_id_finds_only_the_batch_that_had_it_last() {
    let (mut log, first) = two_histories();
    let mut second = log.clone();
    second.save(batch(9));
    let other_proof = Outcome::Proof("of another batch".into());
    second.publish(QUEUE, 2, other_proof.clone()).unwrap();
    log.restore(200, &[(QUEUE, 2)], &[]);
    log.salvage(&first);
    assert_eq!((log.outcome(2), log.id_of_key("2")), (LOST, None));
    log.salvage(&second);
    assert_eq!(log.outcome(2), Some(other_proof));
}

#[test]
fn a_proof_that_was_found_is_found_again_after_another_restore() {
    let (mut log, first) = two_histories();
    let mut second = log.clone();
    second.salvage(&first);
    log.restore(200, &[], &[]);
    log.salvage(&second);
    assert_eq!((log.outcome(1), log.id_of_key("1")), (Some(proof(1)), Some(1)));
}

#[test]
fn an_edit_that_no_restore_abandoned_is_not_found() {
    let (mut log, lost) = two_histories();
    for (_, edit) in lost.edits.into_iter().filter(|(_, edit)| edit.proof().is_some()) {
        assert_eq!(log.submit(Request::Salvage { era: 100, edit }).changed(), Ok(false));
    }
}

/// Two attested chains conflict, and the operator has chosen one.
#[test]
fn nothing_of_a_rival_batch_is_found_for_an_id_whose_batch_is_known() {
    let (mut log, mut rival) = (Log::new(), Log::new());
    rival.save_and_prove(keyed("k", batch(2)));
    log.save(batch(1));
    log.restore(100, &[(QUEUE, 1)], &[1]);
    assert_eq!(log.salvage(&rival), []);
}

#[test]
fn a_fork_has_its_own_id_and_mirrors_and_no_leader() {
    let mut log = Log::new();
    log.state = State::default();
    log.push(Edit::Start { ledger: LedgerId { made_ms: 1, random: 2 }, mirrors: 3, old_slot: Some("log/9".into()) });
    log.elect(&[]);
    let id = LedgerId { made_ms: 5, random: 6 };
    log.push(Edit::Gap(Some(Restore { era: 9, fork: Some((id, 1)), ..Restore::default() })));
    let state = &log.state;
    assert_eq!(
        (state.ledger(), state.mirrors(), state.old_slot(), state.leader(), state.epoch()),
        (id, 1, None, None, 1)
    );
}
