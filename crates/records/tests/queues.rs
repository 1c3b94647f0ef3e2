//! Queues are added, changed and removed, and each has its own ids, idempotency keys, verifying keys and room.

use tutti_records::*;

use crate::common::*;

#[track_caller]
fn assert_unchanged(answer: Result<QueueRecord, Refusal>, words: &str) {
    assert!(matches!(&answer, Err(Refusal::Unchanged(why)) if why.contains(words)), "{answer:?}");
}

#[test]
fn queues_whose_names_begin_alike_share_nothing() {
    let mut log = Log::new();
    let names = ["a", "a-b", "a0", "ab"];
    for (job, name) in (1..).zip(names) {
        log.change(name, add(keys("shared"))).unwrap();
        assert_eq!(log.accept(to(name, keyed("k", batch(job)))), Ok(Accepted::New(1)));
    }
    log.cancel("a", 1).unwrap();
    log.publish("a", 1, failure()).unwrap();
    let keep = Request::VerifyingKey { queue: "a".into(), key: "small".into() };
    assert_eq!([(); 2].map(|()| log.submit(keep.clone()).changed()), [Ok(true), Ok(false)]);
    assert!(log.state.verifying_keys("a").eq([&b"shared"[..], b"small"]));
    for (job, name) in (1..).zip(names).skip(1) {
        assert_eq!(log.state.batch(name, 1).unwrap().job, job);
        assert_eq!(log.state.progress(name), Progress { last_accepted: 1, last_published: 0 });
        assert!(log.state.verifying_keys(name).eq([b"shared"]));
        assert_eq!(log.publish(name, 1, proof(1)), Ok(true));
    }
}

#[test]
fn every_request_refuses_a_queue_that_was_never_added() {
    let mut log = Log::new();
    let before = log.state.clone();
    for name in ["other", "", "default/0"] {
        let refusals = [
            log.accept(to(name, batch(1))).err(),
            log.accept(to(name, named(1, batch(1)))).err(),
            log.publish(name, 1, proof(1)).err(),
            log.cancel(name, 1).err(),
            log.change(name, QueueChange::Remove).err(),
            log.change(name, QueueChange::Set(QueueSettings::default())).err(),
            log.submit(Request::VerifyingKey { queue: name.into(), key: "k".into() }).changed().err(),
        ];
        assert!(refusals.iter().all(|it| *it == Some(Refusal::NoSuchQueue(name.into()))), "{refusals:?}");
        assert!(!log.state.has_room(name, 0) && log.state.standing(name).is_none());
    }
    for name in ["", "A", "a/b", "-a", &"a".repeat(64)] {
        assert_unchanged(log.change(name, add(keys("k"))), "lower-case");
    }
    assert_eq!(log.state, before);
}

#[test]
fn a_name_that_is_added_again_carries_on() {
    let mut log = Log::new();
    log.change("other", add(keys("first"))).unwrap();
    log.save(keyed("k", step(0, 1)));
    log.change(QUEUE, QueueChange::Keys(KeyChange::Add(keys("unused")))).unwrap();
    assert_unchanged(log.change(QUEUE, add(keys("second"))), "already");
    assert_unchanged(log.change(QUEUE, QueueChange::Remove), "saved batches");
    log.prove(1).unwrap();
    assert_eq!(log.change(QUEUE, QueueChange::Remove), log.change(QUEUE, QueueChange::Remove));

    log.elect(&[]);
    assert_eq!(log.accept(batch(2)), Err(Refusal::NoSuchQueue(QUEUE.into())));
    assert_eq!(log.change(QUEUE, QueueChange::Set(QueueSettings::default())), Err(Refusal::NoSuchQueue(QUEUE.into())));
    assert_eq!((log.outcome(1), log.state.last_ids().get(QUEUE)), (Some(proof(1)), 1));

    // Its folder in the key store holds other keys now.
    let record = log.change(QUEUE, add(KeySetRecord { name: "first".into(), ..keys("second") })).unwrap();
    let sets = Vec::from_iter(record.sets.all.iter().map(|set| (&set.verifying_key[..], set.first_id)));
    assert_eq!(sets, [(&b"first"[..], Some(1)), (b"second", Some(2))]);
    assert_eq!((record.rank, record.sets.current, record.sets.alternate), (2, 1, None));
    assert_unchanged(log.change(QUEUE, QueueChange::Keys(KeyChange::Add(keys("first")))), "another folder");
    let tips = Tips::from([(CHAIN, Tip::Proof { id: 1, end: [1; 32] })]);
    let [Change::Queue { record: other, .. }, added] = &log.changes[..] else { panic!("two queues are reported") };
    assert_eq!(
        (&*other.name, added),
        ("other", &Change::Queue { record, last_accepted: 1, last_published: 1, tips, deadlines_missed: 0 })
    );
    assert_eq!(log.accept(NewBatch { key_set: 1, ..keyed("k", step(0, 1)) }), Ok(Accepted::Repeat(1)));
    log.save_and_prove(NewBatch { key_set: 1, ..batch(2) });

    log.change(QUEUE, QueueChange::Remove).unwrap();
    let sets = log.change(QUEUE, add(KeySetRecord { name: "moved".into(), ..keys("first") })).unwrap().sets;
    assert_eq!((sets.current, &*sets[0].name, sets.all.len()), (0, "moved", 2));
}

#[test]
fn removed_queues_count_towards_the_limit_and_their_names_can_be_used_again() {
    let mut log = Log::new();
    for name in (1..QUEUES_MAX).map(|number| number.to_string()) {
        log.change(&name, add(keys("k"))).unwrap();
        log.change(&name, QueueChange::Remove).unwrap();
    }
    assert_unchanged(log.change("one-more", add(keys("k"))), "at most 1000");
    assert!(!log.change("1", add(keys("k"))).unwrap().is_removed);
}

#[test]
fn each_queue_in_service_has_its_share_of_the_backlog() {
    let mut log = Log::new();
    let tenths = |tenths: u64| NewBatch { bytes: BACKLOG_BYTES_MAX / 10 * tenths, ..batch(tenths) };
    log.change("other", add(keys("k"))).unwrap();
    assert_eq!(log.accept(keyed("k", tenths(3))), Ok(Accepted::New(1)));
    assert_eq!(log.accept(tenths(3)), Err(Refusal::Full));
    assert_eq!(log.accept(keyed("k", tenths(3))), Ok(Accepted::Repeat(1)), "a repeat needs no room");
    assert!(!log.state.has_room(QUEUE, tenths(3).bytes) && log.state.has_room(QUEUE, tenths(2).bytes));
    assert_eq!(log.accept(to("other", tenths(6))), Ok(Accepted::New(1)), "one always fits");
    log.publish("other", 1, proof(1)).unwrap();
    log.change("other", QueueChange::Remove).unwrap();
    assert_eq!(log.accept(tenths(3)), Ok(Accepted::New(2)));
}

#[test]
fn idle_queues_hold_no_room_and_each_flood_leaves_room_for_the_next() {
    let mut log = Log::new();
    for name in (1..QUEUES_MAX).map(|number| number.to_string()) {
        log.change(&name, add(keys("k"))).unwrap();
    }
    let mut flood = |queue: &str| {
        let body = |number| to(queue, NewBatch { bytes: BACKLOG_BYTES_MAX / 64, ..batch(number) });
        (1..).take_while(|&number| log.accept(body(number)).is_ok()).count()
    };
    assert_eq!(["1", "2", "3", "4", "5", "6", "7"].map(&mut flood), [32, 16, 8, 4, 2, 1, 1]);
    assert_eq!(log.state.busy_queues().count(), 7);
}

#[test]
fn a_ledger_is_bound_to_its_first_key() {
    let mut log = Log::new();
    let answers = [1, 1, 2].map(|key| log.submit(Request::Bind([key; 32])).changed());
    assert_eq!(answers, [Ok(true), Ok(false), Err(Refusal::OtherKey("01".repeat(32)))]);
}

#[test]
fn revocations_have_a_limit_and_can_be_repeated_at_it() {
    let mut log = Log::new();
    let mut revoke = |worker: usize| log.submit(Request::Revoke(worker.to_string())).changed();
    assert!((0..REVOKED_MAX).all(|worker| revoke(worker) == Ok(true)));
    assert!(matches!(revoke(REVOKED_MAX), Err(Refusal::Refused(why)) if why.contains("rotate")));
    assert_eq!((revoke(0), log.state.revoked().len()), (Ok(false), REVOKED_MAX));
}
