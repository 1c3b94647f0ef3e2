//! An old ledger's contents come as many small edits, and then count as the log's own.

use tutti_records::*;

use crate::common::*;

/// Ids 1 and 2 are deleted, but the second's outcome has survived. 3 is proven, 4 waits, and 5 and 6 are lost.
fn edits() -> Vec<Edit> {
    let (mut old, queue) = (Log::new(), || QueueName::from(QUEUE));
    old.save(step(1, 2));
    let (waiting, body) = (*old.state.batch(QUEUE, 1).unwrap(), old.state.body(QUEUE, 1).unwrap());
    let tips = Tips::from([(CHAIN, Tip::Proof { id: 3, end: [1; 32] })]);
    let standing = Standing { progress: Progress { last_accepted: 6, last_published: 3 }, tips, deadlines_missed: 2 };
    let known = Fingerprint { digest: step(0, 1).digest, rewinds: Some(false) };
    let imported = [
        Imported::Epoch(40),
        Imported::Restore { epoch: 30, last_ids: [(queue(), 6)].into() },
        Imported::Outcome { queue: queue(), id: 2, batch: None, outcome: failure() },
        Imported::Outcome { queue: queue(), id: 3, batch: Some(known), outcome: proof(3) },
        Imported::Queue { queue: queue(), record: old.state.queue(QUEUE).cloned(), standing, last_deleted: 2 },
        Imported::Waiting { queue: queue(), id: 4, batch: waiting, body },
        Imported::Lost { queue: queue(), ids: 5..=6 },
    ];
    let key = Edit::Key { queue: queue(), hash: digest(b"k"), id: 1, request: batch(1).digest };
    imported.into_iter().map(Edit::Imported).chain([key]).collect()
}

#[test]
fn an_imported_ledger_answers_as_the_old_one_did_and_carries_on() {
    let [mut log, mut backwards] = [Log::default(), Log::default()];
    edits().into_iter().for_each(|edit| log.push(edit));
    edits().into_iter().rev().for_each(|edit| backwards.push(edit));
    assert_eq!(log.state, backwards.state);
    assert_eq!(LastIds::from_iter(edits().iter().flat_map(Edit::last_ids)), log.state.last_ids());
    assert_eq!((log.state.epoch(), log.state.restore_epoch()), (40, 30));

    log.elect(&[]);
    let outcomes =
        [Some(Outcome::Deleted { last: 2 }), Some(failure()), Some(proof(3)), None, Some(Outcome::Lost(None))];
    assert_eq!([1, 2, 3, 4, 5].map(|id| log.outcome(id)), outcomes);
    assert_eq!(log.accept(keyed("k", batch(1))), Ok(Accepted::Repeat(1)));
    assert_eq!(log.accept(named(1, batch(1))), unmet(Unmet::IdIsForgotten { last_accepted: 6 }));
    assert_eq!(log.accept(named(3, step(0, 1))), Ok(Accepted::Repeat(3)));
    assert_eq!(log.accept(named(4, step(1, 2))), Ok(Accepted::Repeat(4)));
    assert!(!log.state.condemns(log.state.body(QUEUE, 4).unwrap().upload));
    log.prove(4).unwrap();
    assert_eq!((log.progress(), log.save(batch(7))), ([6, 6], 7));
}

#[test]
fn a_chain_with_no_name_becomes_that_of_the_queues_first_keys() {
    let (mut log, tip) = (Log::default(), Tip::Proof { id: 1, end: [1; 32] });
    let progress = Progress { last_accepted: 1, last_published: 1 };
    let standing = Standing { progress, tips: [(FIRST_KEYS_CHAIN, tip)].into(), deadlines_missed: 0 };
    log.push(Edit::Imported(Imported::Queue { queue: QUEUE.into(), record: None, standing, last_deleted: 0 }));
    log.change(QUEUE, add(keys("first"))).unwrap();
    assert_eq!((log.tips(), log.save(batch(2))), ([(CHAIN, tip)].into(), 2));
}
