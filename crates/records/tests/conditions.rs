//! A batch that names its id, its idempotency key, or the end of its chain.

use tutti_records::*;

use crate::common::*;

#[test]
fn a_batch_gets_the_id_that_it_names_or_none_in_this_term_and_the_next() {
    let mut log = Log::new();
    assert_eq!(log.accept(named(2, batch(2))), unmet(Unmet::IdIsAhead { last_accepted: 0 }));
    assert_eq!(log.accept(named(0, batch(2))), unmet(Unmet::IdIsTaken { last_accepted: 0 }));
    assert_eq!(log.accept(named(1, batch(1))), Ok(Accepted::New(1)));
    assert_eq!(log.accept(named(1, batch(1))), Ok(Accepted::Repeat(1)));
    log.prove(1).unwrap();

    log.elect(&[]);
    assert_eq!(log.accept(named(1, batch(1))), Ok(Accepted::Repeat(1)));
    assert_eq!(log.accept(named(1, batch(2))), unmet(Unmet::IdIsTaken { last_accepted: 1 }));
    assert_eq!(log.accept(named(u64::MAX, batch(2))), unmet(Unmet::IdIsAhead { last_accepted: 1 }));
    assert_eq!(log.accept(batch(2)), Ok(Accepted::New(2)));
}

#[test]
fn one_of_the_rivals_for_an_id_gets_it_and_the_others_keys_stay_unused() {
    let mut log = Log::new();
    assert_eq!(log.accept(keyed("1", named(1, batch(1)))), Ok(Accepted::New(1)));
    assert_eq!(log.accept(keyed("2", named(1, batch(2)))), unmet(Unmet::IdIsTaken { last_accepted: 1 }));
    assert_eq!(log.accept(keyed("2", batch(2))), Ok(Accepted::New(2)));
}

#[test]
fn a_key_stands_for_one_body_and_one_id_for_good() {
    let mut log = Log::new();
    log.save_and_prove(keyed("k", batch(1)));
    log.elect(&[]);
    let edits = log.edits.len();
    assert_eq!(log.accept(keyed("k", batch(1))), Ok(Accepted::Repeat(1)));
    assert_eq!(log.accept(keyed("k", named(1, batch(1)))), Ok(Accepted::Repeat(1)));
    assert_eq!(log.accept(keyed("k", batch(2))), Ok(Accepted::Conflict));
    assert_eq!(log.accept(keyed("k", named(2, batch(1)))), Ok(Accepted::Conflict));
    assert_eq!(log.edits.len(), edits);
    assert_eq!(log.accept(batch(1)), Ok(Accepted::New(2)), "only a key or an id makes a repeat");
}

#[test]
fn a_repeat_must_ask_to_rewind_if_the_first_request_did() {
    let mut log = Log::new();
    assert_eq!(log.accept(keyed("k", rewind(None, batch(1)))), Ok(Accepted::New(1)));
    assert_eq!(log.accept(keyed("k", batch(1))), Ok(Accepted::Conflict));
    assert_eq!(log.accept(keyed("k", rewind(None, batch(1)))), Ok(Accepted::Repeat(1)));
    assert_eq!(log.accept(named(1, batch(1))), Ok(Accepted::Repeat(1)), "its circuit carries no state");

    log.save(rewind(None, step(0, 1)));
    assert_eq!(log.accept(named(2, step(0, 1))), unmet(Unmet::IdIsTaken { last_accepted: 2 }));
    assert_eq!(log.accept(named(2, rewind(None, step(0, 1)))), Ok(Accepted::Repeat(2)));
}

#[test]
fn a_repeat_saves_its_new_key_in_a_removed_queue_too() {
    let mut log = Log::new();
    log.save_and_prove(batch(1));
    log.change(QUEUE, QueueChange::Remove).unwrap();
    assert_eq!(log.accept(keyed("new", named(1, batch(1)))), Ok(Accepted::Repeat(1)));
    assert_eq!(log.id_of_key("new"), Some(1));

    let saved = (1, batch(1).digest);
    let mut save_key =
        |key: &str, saved| log.submit(Request::Key { queue: QUEUE.into(), key: key.into(), saved }).key();
    assert_eq!(save_key("newer", saved), Ok(saved));
    assert_eq!(save_key("newer", (1, [0; 32])), Ok(saved), "the first stands");
    assert!(matches!(save_key("newest", (2, [0; 32])), Err(Refusal::Refused(_))));
    assert_eq!(log.accept(keyed("newer", batch(1))), Ok(Accepted::Repeat(1)));
}

#[test]
fn a_rewind_is_saved_only_where_its_client_believes_that_the_chain_ends() {
    let mut log = Log::new();
    assert_eq!(log.accept(rewind(Some(9), step(0, 1))), Ok(Accepted::New(1)), "there is no proof to undo");
    assert_eq!(log.accept(rewind(Some(1), step(0, 2))), unmet(Unmet::ChainMayMove { waiting: 1 }));
    log.prove(1).unwrap();
    assert_eq!(log.accept(rewind(Some(0), step(0, 2))), unmet(Unmet::ChainEndsElsewhere { last_proof: 1 }));

    log.save(step(1, 3));
    log.cancel(QUEUE, 2).unwrap();
    log.switch_to(KeySetRecord { chain: [5; 32], ..keys("new") });
    log.save(NewBatch { key_set: 1, ..step(7, 8) });
    let answer = log.accept(rewind(Some(1), step(0, 2)));
    assert_eq!(answer, Ok(Accepted::New(4)), "neither a cancelled batch nor another chain's moves it");
}

#[test]
fn a_waiting_batch_may_rewind_only_if_it_asked_to_and_leaves_the_chains_end() {
    let mut log = Log::new();
    log.save_and_prove(step(0, 1));
    for new in [rewind(None, step(1, 2)), rewind(None, step(2, 3)), step(9, 9), rewind(None, step(1, 1))] {
        log.save(new);
    }
    let may_rewind = |log: &Log| [2, 3, 4, 5].map(|id| log.state.may_rewind(QUEUE, id));
    assert_eq!(may_rewind(&log), [false, false, false, true]);
    log.cancel(QUEUE, 2).unwrap();
    assert_eq!(may_rewind(&log), [false, true, false, true], "5 abandons the proof of 3");
}
