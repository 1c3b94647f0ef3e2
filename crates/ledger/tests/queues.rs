//! Queues are added, changed and removed, and each has its own ids, idempotency keys and chains.

use crate::both_ways::{self, lead};
use crate::common;

use std::sync::Arc;

use common::*;
use tutti_ledger::store::MemoryStore;
use tutti_ledger::*;

const CHAIN: Digest = [4; 32];

fn new_ledger() -> Ledger {
    both_ways::open(Arc::new(MemoryStore::default()), Options { takeover_after: None, ..Options::default() })
}

fn link(start: u8, end: u8) -> StateTransition {
    StateTransition { start: [start; 32], end: [end; 32], rewinds: false }
}

#[track_caller]
fn assert_unchanged(answer: Result<QueueRecord, Error>, words: &str) {
    assert!(matches!(&answer, Err(Error::Unchanged(why)) if why.contains(words)), "{answer:?}");
}

#[tokio::test]
async fn queues_whose_names_begin_alike_share_nothing() {
    let ledger = new_ledger();
    let term = both_ways::bound(ledger.clone()).await.campaign("a", "").await;
    let names = ["a", "a-b", "a0", "ab"];
    for (job, name) in (1..).zip(names) {
        term.change_queue(name, add(keys("shared"))).await.unwrap();
        assert_eq!(term.accept(batch_for(name, job, 10, Some("k"))).await, Ok(Accepted::New(1)));
    }
    term.accept(batch_for("a", 9, 10, None)).await.unwrap();
    term.cancel("a", 1).await.unwrap();
    for id in 1..=2 {
        term.publish("a", id, "failure".into(), false, false).await.unwrap();
    }
    term.prune("a", 1).await.unwrap();
    for (job, name) in (1..).zip(names).skip(1) {
        assert_eq!(ledger.body(name, 1).await, Ok(Some(batch(job, 10, None).body)));
        assert_eq!(ledger.progress(name).await, Ok(Progress { last_accepted: 1, last_published: 0 }));
        assert_eq!(ledger.last_pruned(name).await, Ok(0));
        assert_eq!(term.publish(name, 1, "proof".into(), true, false).await, Ok(()));
    }
}

#[tokio::test]
async fn every_call_refuses_a_queue_that_was_never_added() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    for name in ["other", "", "default/0"] {
        let errors = [
            ledger.progress(name).await.err(),
            ledger.tips(name).await.err(),
            ledger.batch(name, 1).await.err(),
            ledger.body(name, 1).await.err(),
            ledger.outcome(name, 0).await.err(),
            ledger.outcomes_after(name, 0, 1).await.err(),
            ledger.find(name, "k").await.err(),
            ledger.last_pruned(name).await.err(),
            term.accept(batch_for(name, 1, 10, None)).await.err(),
            term.publish(name, 1, "proof".into(), true, false).await.err(),
            term.cancel(name, 1).await.err(),
            term.prune(name, 1).await.err(),
            term.change_queue(name, QueueChange::Remove).await.err(),
        ];
        assert!(errors.iter().all(|error| *error == Some(Error::NoSuchQueue(name.into()))), "{errors:?}");
        assert!(!term.has_room(name));
    }
    for name in ["", "A", "a/b", "-a", &"a".repeat(64)] {
        assert_unchanged(term.change_queue(name, add(keys("k"))).await, "lower-case");
    }
}

#[tokio::test]
async fn a_name_that_is_added_again_carries_on() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    let change = async |change| term.change_queue(QUEUE, change).await;
    term.change_queue("other", add(keys("first"))).await.unwrap();
    term.accept(NewBatch { link: Some(link(0, 1)), ..batch(1, 10, Some("k")) }).await.unwrap();
    change(QueueChange::Keys(KeyChange::Add(keys("unused")))).await.unwrap();
    assert_unchanged(change(add(keys("second"))).await, "already");
    assert_unchanged(change(QueueChange::Remove).await, "saved batches");
    prove(&term, 1, "proof".into()).await.unwrap();
    assert_eq!(change(QueueChange::Remove).await, change(QueueChange::Remove).await);

    let term = ledger.campaign("b", "").await;
    let change = async |change| term.change_queue(QUEUE, change).await;
    assert_eq!(term.accept(batch(2, 10, None)).await, Err(Error::NoSuchQueue(QUEUE.into())));
    assert_eq!(change(QueueChange::Set(QueueSettings::default())).await, Err(Error::NoSuchQueue(QUEUE.into())));
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some("proof".into())));

    // Its folder in the key store holds other keys now.
    let record = change(add(KeySetRecord { name: "first".into(), ..keys("second") })).await.unwrap();
    let sets = Vec::from_iter(record.sets.all.iter().map(|set| (&set.verifying_key[..], set.first_id)));
    assert_eq!(sets, [(&b"first"[..], Some(1)), (b"second", Some(2))]);
    assert_eq!((record.rank, record.sets.current, record.sets.alternate), (2, 1, None));
    assert_unchanged(change(QueueChange::Keys(KeyChange::Add(keys("first")))).await, "another folder");
    let tips = Tips::from([(CHAIN, Tip::Proof { id: 1, end: [1; 32] })]);
    let [Change::Queue { record: other, .. }, added] = &*changes(&term) else { panic!("two queues are reported") };
    assert_eq!(
        (&*other.name, added),
        ("other", &Change::Queue { record, last_accepted: 1, last_published: 1, tips, deadlines_missed: 0 })
    );
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some("proof".into())));
    assert_eq!(term.accept(NewBatch { key_set: 1, ..batch(1, 10, Some("k")) }).await, Ok(Accepted::Repeat(1)));
    assert_eq!(term.accept(NewBatch { key_set: 1, ..batch(2, 10, None) }).await, Ok(Accepted::New(2)));

    prove(&term, 2, "proof".into()).await.unwrap();
    change(QueueChange::Remove).await.unwrap();
    let sets = change(add(KeySetRecord { name: "moved".into(), ..keys("first") })).await.unwrap().sets;
    assert_eq!((sets.current, &*sets[0].name, sets.all.len()), (0, "moved", 2));
}

#[tokio::test]
async fn each_write_is_reported_once_and_the_next_term_inherits_the_result() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    let added = ledger.queues().await.unwrap().remove(0);
    let set = QueueChange::Set(QueueSettings { deadline_s: Some(5), ..QueueSettings::default() });
    for _ in 0..2 {
        term.accept(NewBatch { link: Some(link(0, 1)), ..batch(1, 10, Some("1")) }).await.unwrap();
        term.accept(batch(2, 10, Some("2"))).await.unwrap();
        term.cancel(QUEUE, 2).await.unwrap();
        term.publish(QUEUE, 1, "proof".into(), true, true).await.unwrap();
        term.change_queue(QUEUE, set.clone()).await.unwrap();
    }
    let queue = || QueueName::from(QUEUE);
    let stored = async |id| ledger.batch(QUEUE, id).await.unwrap().unwrap();
    let tips = Tips::from([(CHAIN, Tip::Proof { id: 1, end: [1; 32] })]);
    let record = ledger.queues().await.unwrap().remove(0);
    let changed =
        Change::Queue { record, last_accepted: 2, last_published: 1, tips: tips.clone(), deadlines_missed: 1 };
    let expected = [
        Change::Queue { record: added, last_accepted: 0, last_published: 0, tips: Tips::new(), deadlines_missed: 0 },
        Change::Saved { queue: queue(), id: 1, batch: stored(1).await },
        Change::Saved { queue: queue(), id: 2, batch: Batch { cancel: tutti_ledger::Cancel::None, ..stored(2).await } },
        Change::Cancelled { queue: queue(), id: 2 },
        Change::Published { queue: queue(), last_published: 1, tips, deadlines_missed: 1 },
        changed.clone(),
    ];
    assert_eq!(changes(&term), expected);
    let inherited = [changed, Change::Saved { queue: queue(), id: 2, batch: stored(2).await }];
    assert_eq!(changes(&ledger.campaign("b", "").await), inherited);
}

/// Proves batches of no chain, so that pruning can end just `later` ids after them. Returns how many there are.
async fn pad(term: &Term, later: u64) -> u64 {
    let count = both_ways::pruning_unit().saturating_sub(later);
    for id in 1..=count {
        term.accept(batch(100 + id, 10, None)).await.unwrap();
        prove(term, id, "proof".into()).await.unwrap();
    }
    count
}

#[tokio::test]
async fn each_chain_keeps_its_tip_when_its_last_proof_is_pruned() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    let before = pad(&term, 2).await;
    for change in [KeyChange::Add(KeySetRecord { chain: [5; 32], ..keys("new") }), KeyChange::Switch("new".into())] {
        term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
    }
    for (id, key_set, is_proof) in [(1, 0, true), (2, 0, false), (3, 1, false)] {
        term.accept(NewBatch { key_set, link: Some(link(9, id as u8)), ..batch(id, 10, None) }).await.unwrap();
        term.publish(QUEUE, before + id, "outcome".into(), is_proof, false).await.unwrap();
    }
    term.prune(QUEUE, before + 3).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(0), "the first keys' chain may go on");
    term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Remove("first".into()))).await.unwrap();
    term.prune(QUEUE, before + 3).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(before + 2));
    let tips = [
        (CHAIN, Tip::Proof { id: before + 1, end: [1; 32] }),
        ([5; 32], Tip::Failure { id: before + 3, end: [3; 32] }),
    ];
    assert_eq!(ledger.tips(QUEUE).await, Ok(tips.into()));
}

#[tokio::test]
async fn a_name_that_is_added_again_keeps_the_last_proof_of_its_previous_keys() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    let before = pad(&term, 1).await;
    let new = KeySetRecord { chain: [5; 32], ..keys("new") };
    for change in [KeyChange::Add(new.clone()), KeyChange::Switch("new".into())] {
        term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
    }
    for (id, key_set) in [(1, 0), (2, 1), (3, 1)] {
        term.accept(NewBatch { key_set, link: Some(link(id as u8 - 1, id as u8)), ..batch(id, 10, None) })
            .await
            .unwrap();
        term.publish(QUEUE, before + id, "proof".into(), true, false).await.unwrap();
    }
    for change in [QueueChange::Remove, add(new)] {
        term.change_queue(QUEUE, change).await.unwrap();
    }
    term.prune(QUEUE, before + 3).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(0));
}

#[tokio::test]
async fn keys_that_are_added_again_keep_their_last_proof_before_the_switch() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    let before = pad(&term, 1).await;
    term.accept(NewBatch { link: Some(link(0, 1)), ..batch(1, 10, None) }).await.unwrap();
    prove(&term, before + 1, "proof".into()).await.unwrap();
    for change in [
        KeyChange::Add(KeySetRecord { chain: [5; 32], ..keys("new") }),
        KeyChange::Switch("new".into()),
        KeyChange::Remove("first".into()),
        KeyChange::Add(keys("first")),
    ] {
        term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
    }
    term.accept(NewBatch { key_set: 1, ..batch(2, 10, None) }).await.unwrap();
    prove(&term, before + 2, "proof".into()).await.unwrap();
    term.prune(QUEUE, u64::MAX).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(0));
    assert_eq!(ledger.outcome(QUEUE, before + 1).await, Ok(Some("proof".into())));

    term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Remove("first".into()))).await.unwrap();
    term.prune(QUEUE, u64::MAX).await.unwrap();
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(before + 1));
}

#[tokio::test]
async fn a_corrected_link_becomes_the_tip_and_undoes_no_cancellation() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    term.accept(NewBatch { link: Some(link(0, 7)), ..batch(1, 10, None) }).await.unwrap();
    term.cancel(QUEUE, 1).await.unwrap();
    assert_eq!(term.correct_link(QUEUE, 1, link(0, 1)).await, Ok(true));
    assert_eq!(term.correct_link(QUEUE, 1, link(0, 1)).await, Ok(false));
    let term = ledger.campaign("b", "").await;
    assert_eq!(prove(&term, 1, "proof".into()).await, Err(Error::Cancelled));
    term.publish(QUEUE, 1, "failure".into(), false, false).await.unwrap();
    assert_eq!(ledger.tips(QUEUE).await, Ok([(CHAIN, Tip::Failure { id: 1, end: [1; 32] })].into()));
}

#[tokio::test]
async fn a_repeat_must_ask_to_rewind_if_the_first_request_did() {
    let term = lead(&new_ledger(), "a", "").await;
    let request = |rewinds| term.accept(NewBatch { rewinds, ..batch(1, 10, Some("k")) });
    assert_eq!(request(true).await, Ok(Accepted::New(1)));
    assert_eq!(request(false).await, Ok(Accepted::Conflict));
    assert_eq!(request(true).await, Ok(Accepted::Repeat(1)));
}

#[tokio::test]
async fn a_restore_needs_the_last_id_of_each_queue_in_service() {
    let ledger = new_ledger();
    ledger.bind([1; 32]).await.unwrap();
    let term = lead(&ledger, "a", "").await;
    for name in ["busy", "gone"] {
        term.change_queue(name, add(keys("k"))).await.unwrap();
        term.accept(batch_for(name, 1, 10, None)).await.unwrap();
    }
    term.publish("gone", 1, "proof".into(), true, false).await.unwrap();
    term.change_queue("gone", QueueChange::Remove).await.unwrap();
    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    ledger.backup(&backup).await.unwrap();

    let ledger = new_ledger();
    let restore = async |last_ids| both_ways::restore(&ledger, Some(&backup), &last_ids).await;
    assert!(matches!(restore(last_id(0)).await, Err(BackupError::NoLastId { saved: 1, .. })));
    restore([(QUEUE.into(), 0), ("busy".into(), 3), ("later".into(), 7)].into()).await.unwrap();
    let term = ledger.campaign("a", "").await;
    for (name, next_id) in [("busy", 4), ("gone", 2), ("later", 8)] {
        term.change_queue(name, add(keys("k"))).await.unwrap();
        assert_eq!(term.accept(batch_for(name, 2, 10, None)).await, Ok(Accepted::New(next_id)));
    }
    term.publish("busy", 1, "proof".into(), true, false).await.unwrap();
    assert!(matches!(changes(&term).last(), Some(Change::Published { last_published: 3, .. })));
}

/// The leader judges the chain from its own memory, where a bit may have flipped.
#[tokio::test]
async fn a_replay_is_not_published_on_the_leaders_word() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    for job in 1..=2 {
        term.accept(NewBatch { link: Some(link(0, 1)), ..batch(job, 10, None) }).await.unwrap();
    }
    prove(&term, 1, "proof".into()).await.unwrap();
    let replayed = prove(&term, 2, "proof of a replay".into()).await;
    assert_eq!(replayed, Err(Error::Deposed));
    assert!(term.bad_memory().is_some());
    assert_eq!(ledger.outcome(QUEUE, 2).await, Ok(None));
    ledger.campaign("b", "").await.publish(QUEUE, 2, "failure".into(), false, false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_repeat_saves_its_new_key_in_a_removed_queue_too() {
    let ledger = both_ways::open(std::sync::Arc::<store::MemoryStore>::default(), Options::default());
    let (term, saved) = (lead(&ledger, "a", "").await, batch(1, 10, None));
    let request = (1, request_digest(saved.digest, false));
    term.accept(saved).await.unwrap();
    prove(&term, 1, "proof".into()).await.unwrap();
    term.change_queue(QUEUE, QueueChange::Remove).await.unwrap();
    assert_eq!(term.save_key(QUEUE, "new", request).await, Ok(()));
    assert_eq!(ledger.find(QUEUE, "new").await, Ok(Some(request)));
}
