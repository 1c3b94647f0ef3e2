//! One suite for every engine.

mod common;

use std::any::Any;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::*;
use futures::future::join_all;
use tokio::time::timeout;
use tutti_ledger::store::{EmbeddedStore, EtcdStore, MemoryStore, Store, Transaction, only};
use tutti_ledger::*;

/// An empty store, and whatever must outlive it.
type Engine = (Arc<dyn Store>, Box<dyn Any>);

async fn memory() -> Engine {
    (Arc::new(MemoryStore::default()), Box::new(()))
}

async fn embedded() -> Engine {
    let dir = tempfile::tempdir().unwrap();
    (Arc::new(EmbeddedStore::open(dir.path()).unwrap()), Box::new(dir))
}

async fn etcd() -> Engine {
    let dir = tempfile::tempdir().unwrap();
    credentials::create(dir.path()).unwrap();
    // A random loopback address keeps the ports apart from those of other tests.
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
    let members = [2400, 2410, 2420].map(|port| format!("{host}:{port}").parse().unwrap()).to_vec();
    let cluster = tutti_guard::Cluster { members, credentials: dir.path().into() };
    for member in 0..3 {
        let (name, data_dir) = (format!("ledger-{member}"), dir.path().join(member.to_string()));
        let (cluster, etcd) = (cluster.clone(), "etcd".into());
        let options =
            tutti_guard::Options { name, member, cluster, data_dir, etcd, bind: None, quota_mib: 64, memory_mib: 1024 };
        tokio::spawn(async { tutti_guard::run_until(options, std::future::pending()).await.unwrap() });
    }
    tutti_guard::find_etcd("etcd".as_ref()).unwrap_or_else(|error| panic!("{error}"));
    tutti_guard::init(&cluster).await.unwrap();
    let store = EtcdStore::new(&cluster.members, &credentials::Identity::load(dir.path()).unwrap()).unwrap();
    (Arc::new(store), Box::new(dir))
}

/// Not a test: a guard runs this program again, with this name, as its lobby.
#[test]
fn ledger_lobby() {
    tutti_guard::serve_if_lobby();
}

macro_rules! suite {
    ($($engine:ident),*; $cases:tt) => { $(suite!(@engine $engine $cases);)* };
    (@engine $engine:ident [$($case:ident),* $(,)?]) => {
        mod $engine {
            $(#[tokio::test]
            async fn $case() {
                let (store, _keep) = super::$engine().await;
                super::$case(store).await;
            })*
        }
    };
}

suite!(memory, embedded, etcd; [
    a_transaction_is_all_or_nothing,
    a_transaction_whose_keys_have_changed_is_refused,
    batches_get_ids_and_outcomes_in_order,
    a_repeated_request_gets_its_first_id,
    the_idempotency_keys_of_an_old_ledger_are_packed_when_it_is_first_pruned,
    a_deposed_leader_writes_nothing,
    a_cancelled_batch_can_only_fail_in_any_term,
    a_standby_waits_for_the_living_only,
    the_backlog_is_bounded_in_bytes,
    a_ledger_serves_one_key,
    a_change_of_keys_keeps_its_term_and_survives_a_restore,
    as_many_queues_as_a_ledger_holds_survive_a_restore,
    a_restore_reuses_no_id_and_leaves_no_gap,
    a_revocation_outlives_a_restore,
]);

fn options() -> Options {
    Options { chunk_bytes: 1000, backlog_bytes_max: 50_000, deadline: Duration::from_secs(30), ..Options::default() }
}

async fn chunks(store: &Arc<dyn Store>) -> usize {
    store.read("body/".into().."body0".into(), 1000).await.unwrap().len()
}

async fn a_transaction_is_all_or_nothing(store: Arc<dyn Store>) {
    let [empty, x] = [Bytes::new(), Bytes::from("x")];
    let first =
        Transaction::default().check("a", None).put("a", empty.clone()).put("ab", x.clone()).put("b", x.clone());
    store.commit(first).await.unwrap();
    for (key, wrong) in [("a", None), ("a", Some(x.clone())), ("c", Some(empty.clone()))] {
        let refused = Transaction::default().check("b", Some(x.clone())).check(key, wrong).delete(only("b"));
        assert_eq!(store.commit(refused).await, Ok(false));
    }
    assert_eq!(store.read("a".into().."z".into(), 2).await.unwrap(), [("a".into(), empty), ("ab".into(), x.clone())]);
    assert_eq!(store.commit(Transaction::default().delete("a".into().."b".into())).await, Ok(true));
    assert_eq!(store.read("a".into().."z".into(), 9).await.unwrap(), [("b".into(), x)]);
}

async fn a_transaction_whose_keys_have_changed_is_refused(store: Arc<dyn Store>) {
    let checksummed = Transaction::default().delete(only("b")).put("c", "x".into()).checksummed();
    let [mut moved, mut grown] = [checksummed.clone(), checksummed];
    (moved.puts[0].0, grown.deletes[0].end) = ("a".into(), "c\0".into());
    for damaged in [moved, grown] {
        assert!(store.commit(damaged).await.is_err_and(|error| error.to_string().contains("was damaged")));
    }
    assert_eq!(store.read("a".into().."z".into(), 9).await.unwrap(), []);
}

async fn batches_get_ids_and_outcomes_in_order(store: Arc<dyn Store>) {
    let ledger = Ledger::new(store.clone(), options());
    let term = lead(&ledger, "a", "here").await;
    let sizes = [0, 1, 999, 1000, 1001, 20_000];
    let answers = join_all((0..).zip(sizes).map(|(job, size)| term.accept(batch(job, size, None)))).await;
    for ((job, size), answer) in (0..).zip(sizes).zip(answers) {
        let Ok(Accepted::New(id)) = answer else { panic!("{answer:?}") };
        assert_eq!(ledger.batch(QUEUE, id).await.unwrap().unwrap().job, job);
        assert_eq!(ledger.body(QUEUE, id).await, Ok(Some(batch(job, size, None).body)));
    }
    assert!(matches!(prove(&term, 2, "early".into()).await, Err(Error::Refused(_))));
    let outcomes: Vec<(u64, Bytes)> = (1..=6).map(|id| (id, format!("outcome {id}").into())).collect();
    for (id, outcome) in &outcomes {
        assert_eq!(ledger.outcome(QUEUE, *id).await, Ok(None));
        assert_eq!(prove(&term, *id, outcome.clone()).await, Ok(()));
        assert_eq!(prove(&term, *id, outcome.clone()).await, Ok(()));
        assert!(matches!(prove(&term, *id, "another".into()).await, Err(Error::Refused(_))));
        assert_eq!(ledger.body(QUEUE, *id).await, Ok(None));
    }
    assert_eq!(ledger.progress(QUEUE).await, Ok(Progress { last_accepted: 6, last_published: 6 }));
    assert_eq!(ledger.outcomes_after(QUEUE, 0, usize::MAX).await.unwrap(), outcomes);
    assert_eq!(ledger.outcomes_after(QUEUE, 2, 3).await.unwrap(), outcomes[2..5]);
    assert_eq!(ledger.outcomes_after(QUEUE, u64::MAX, 3).await.unwrap(), []);
    assert_eq!((ledger.outcome(QUEUE, 0).await, ledger.batch(QUEUE, 7).await), (Ok(None), Ok(None)));
    assert_eq!(chunks(&store).await, 0);
}

async fn a_repeated_request_gets_its_first_id(store: Arc<dyn Store>) {
    let ledger = Ledger::new(store, options());
    let term = lead(&ledger, "a", "here").await;
    let answers = join_all((0..4).map(|_| term.accept(batch(1, 3000, Some("k"))))).await;
    assert_eq!(answers.iter().filter(|answer| **answer == Ok(Accepted::New(1))).count(), 1);
    assert_eq!(answers.iter().filter(|answer| **answer == Ok(Accepted::Repeat(1))).count(), 3);
    prove(&term, 1, "done".into()).await.unwrap();

    let next = lead(&ledger, "a", "here").await;
    assert_eq!(next.accept(batch(1, 3000, Some("k"))).await, Ok(Accepted::Repeat(1)));
    assert_eq!(next.accept(batch(2, 3000, Some("k"))).await, Ok(Accepted::Conflict));
    assert_eq!(ledger.find(QUEUE, "k").await, Ok(Some((1, batch(1, 3000, None).digest))));
    assert_eq!(ledger.find(QUEUE, "other").await, Ok(None));
}

async fn a_deposed_leader_writes_nothing(store: Arc<dyn Store>) {
    // With no beat, a leader learns that it is deposed only by writing.
    let ledger = Ledger::new(store, Options { takeover_after: None, ..options() });
    let first = lead(&ledger, "a", "here").await;
    first.accept(batch(1, 3000, None)).await.unwrap();
    let second = lead(&ledger, "b", "there").await;
    let third = lead(&ledger, "c", "elsewhere").await;
    let fourth = ledger.campaign("d", "beyond").await;
    let last = lead(&ledger, "a", "here").await;
    // The new leader has read the revocations already, and would go on giving this worker orders.
    assert_eq!(first.revoke("worker").await, Err(Error::Deposed));
    assert_eq!(ledger.revoked().await, Ok([].into()));
    assert_eq!(prove(&first, 1, "stale".into()).await, Err(Error::Deposed));
    assert_eq!(second.accept(batch(2, 3000, None)).await, Err(Error::Deposed));
    assert_eq!(third.accept(batch(2, 0, None)).await, Err(Error::Deposed));
    first.lost().await;
    first.resign().await;
    assert_eq!(fourth.change_queue("other", add(keys("k"))).await, Err(Error::Deposed));
    assert_eq!(ledger.leader().await.unwrap().unwrap().epoch, last.epoch());
    assert_eq!(ledger.progress(QUEUE).await, Ok(Progress { last_accepted: 1, last_published: 0 }));
    assert_eq!(saved(&last), [(QUEUE.into(), 1, ledger.batch(QUEUE, 1).await.unwrap().unwrap())]);
    assert_eq!(prove(&last, 1, "fresh".into()).await, Ok(()));
}

async fn a_standby_waits_for_the_living_only(store: Arc<dyn Store>) {
    let patient =
        || Ledger::new(store.clone(), Options { takeover_after: Some(Duration::from_secs(3600)), ..options() });
    let before_restart = patient().campaign("a", "here").await;
    assert!(timeout(Duration::from_secs(1), patient().campaign("b", "there")).await.is_err());
    let restarted = patient().campaign("a", "here").await;
    before_restart.lost().await;
    restarted.resign().await;
    assert_eq!(patient().leader().await, Ok(None));
    let crashed = patient().campaign("b", "there").await.epoch();
    assert!(Ledger::new(store.clone(), options()).campaign("c", "elsewhere").await.epoch() > crashed);
}

async fn the_backlog_is_bounded_in_bytes(store: Arc<dyn Store>) {
    let ledger = Ledger::new(store, options());
    let term = lead(&ledger, "a", "here").await;
    assert_eq!(term.accept(batch(1, 30_000, None)).await, Ok(Accepted::New(1)));
    let term = lead(&ledger, "a", "here").await;
    assert_eq!(term.accept(batch(2, 30_000, None)).await, Err(Error::Full));
    assert!(!term.has_room(QUEUE));
    prove(&term, 1, "done".into()).await.unwrap();
    assert!(term.has_room(QUEUE));
    assert_eq!(term.accept(batch(2, 30_000, None)).await, Ok(Accepted::New(2)));
}

async fn a_ledger_serves_one_key(store: Arc<dyn Store>) {
    let ledger = Ledger::new(store, options());
    assert_eq!((ledger.bind([1; 32]).await, ledger.bind([1; 32]).await), (Ok(()), Ok(())));
    assert!(matches!(ledger.bind([2; 32]).await, Err(Error::OtherKey(_))));
}

async fn a_change_of_keys_keeps_its_term_and_survives_a_restore(store: Arc<dyn Store>) {
    let ledger = Ledger::new(store, options());
    ledger.bind([1; 32]).await.unwrap();
    let term = lead(&ledger, "a", "here").await;
    let change = async |change| term.change_queue(QUEUE, QueueChange::Keys(change)).await;
    let accept = async |job, key_set| term.accept(NewBatch { key_set, ..batch(job, 10, None) }).await;
    accept(1, 0).await.unwrap();
    change(KeyChange::Add(KeySetRecord { verifying_key: vec![7; 1120], ..keys("new") })).await.unwrap();
    assert_eq!(accept(9, 1).await, Err(Error::KeysChanged), "the next set takes no batches");
    accept(2, 0).await.unwrap();
    let record = change(KeyChange::Switch("new".into())).await.unwrap();
    assert_eq!((record.sets.current, record.sets[1].first_id), (1, Some(3)));
    assert_eq!(accept(3, 1).await, Ok(Accepted::New(3)));
    let too_soon = change(KeyChange::Remove("first".into())).await;
    assert!(matches!(too_soon, Err(Error::Unchanged(why)) if why.contains("batch 2")));

    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    ledger.backup(&backup).await.unwrap();
    let restored = Ledger::embedded(dir.path()).unwrap();
    restored.restore(Some(&backup), &last_id(3), |_| "lost".into()).await.unwrap();
    assert_eq!(restored.queues().await, Ok(vec![record]));
    assert_eq!(restored.batch(QUEUE, 3).await.unwrap().unwrap().key_set, 1);

    for id in 1..=2 {
        prove(&term, id, "proof".into()).await.unwrap();
    }
    change(KeyChange::Remove("first".into())).await.unwrap();
    assert_eq!(accept(9, 0).await, Err(Error::KeysChanged));
}

/// etcd limits the operations in a transaction, and the ledger the entries in one read.
async fn as_many_queues_as_a_ledger_holds_survive_a_restore(store: Arc<dyn Store>) {
    let original = Ledger::new(Arc::new(MemoryStore::default()), options());
    original.bind([1; 32]).await.unwrap();
    let term = original.campaign("a", "here").await;
    let names = Vec::from_iter((0..200).map(|number| format!("{number:063}")));
    for name in &names {
        term.change_queue(name, add(keys("k"))).await.unwrap();
    }
    assert!(matches!(term.change_queue("more", add(keys("k"))).await, Err(Error::Unchanged(_))));
    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    let last_ids = original.backup(&backup).await.unwrap();

    let ledger = Ledger::new(store, options());
    ledger.restore(Some(&backup), &last_ids, |_| "lost".into()).await.unwrap();
    assert_eq!(ledger.queues().await, original.queues().await);
    assert_eq!(ledger.all_progress().await.unwrap().len(), names.len());
    let term = ledger.campaign("a", "here").await;
    assert_eq!(term.accept(batch_for(&names[199], 1, 10, None)).await, Ok(Accepted::New(1)));
}

async fn a_restore_reuses_no_id_and_leaves_no_gap(store: Arc<dyn Store>) {
    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    let original = Ledger::embedded(dir.path()).unwrap();
    original.bind([1; 32]).await.unwrap();
    let old_term = lead(&original, "a", "here").await;
    for job in 1..=3 {
        old_term.accept(batch(job, 2500, Some(&job.to_string()))).await.unwrap();
    }
    prove(&old_term, 1, "one".into()).await.unwrap();
    assert_eq!(original.backup(&backup).await.unwrap(), last_id(3));

    let ledger = Ledger::new(store, options());
    let restore = async |id| ledger.restore(Some(&backup), &last_id(id), |id| format!("lost {id}").into()).await;
    assert!(matches!(restore(2).await, Err(BackupError::LastId { given: 2, saved: 3, .. })));
    assert_eq!(restore(300).await.unwrap()[QUEUE], Restored { waiting: vec![2, 3], lost: 4..=300 });
    assert!(matches!(restore(300).await, Err(BackupError::InUse)));
    assert!(matches!(ledger.bind([2; 32]).await, Err(Error::OtherKey(_))));

    let term = lead(&ledger, "a", "here").await;
    assert!(term.epoch() > old_term.epoch() + 1000);
    assert_eq!(term.accept(batch(2, 2500, Some("2"))).await, Ok(Accepted::Repeat(2)));
    assert_eq!(term.accept(batch(9, 2500, None)).await, Ok(Accepted::New(301)));
    assert_eq!(ledger.body(QUEUE, 3).await, Ok(Some(batch(3, 2500, None).body)));
    assert_eq!(ledger.outcomes_after(QUEUE, 0, usize::MAX).await.unwrap(), [(1, "one".into())]);
    for id in [2, 3, 301] {
        assert_eq!(ledger.outcome(QUEUE, id + 1).await, Ok(None));
        prove(&term, id, "proven".into()).await.unwrap();
    }
    let outcomes = ledger.outcomes_after(QUEUE, 0, usize::MAX).await.unwrap();
    assert_eq!((outcomes.len(), &outcomes[299]), (301, &(300, "lost 300".into())));
}

async fn a_cancelled_batch_can_only_fail_in_any_term(store: Arc<dyn Store>) {
    let options = Options { takeover_after: None, ..Options::default() };
    let first = lead(&Ledger::new(store.clone(), options), "a", "a").await;
    for job in 1..=3 {
        first.accept(batch(job, 10, None)).await.unwrap();
    }
    assert_eq!(first.cancel(QUEUE, 2).await, Ok(Cancellation::Recorded));
    assert_eq!(first.cancel(QUEUE, 2).await, Ok(Cancellation::Recorded));
    assert_eq!(first.cancel(QUEUE, 4).await, Ok(Cancellation::NoSuchBatch));
    prove(&first, 1, "proof".into()).await.unwrap();
    assert_eq!(first.cancel(QUEUE, 1).await, Ok(Cancellation::HasOutcome));
    assert_eq!(prove(&first, 2, "proof".into()).await, Err(Error::Cancelled));

    let second = Ledger::new(store, options).campaign("b", "b").await;
    assert_eq!(first.cancel(QUEUE, 3).await, Err(Error::Deposed));
    assert_eq!(prove(&second, 2, "proof".into()).await, Err(Error::Cancelled));
    second.publish(QUEUE, 2, "failure".into(), false, false).await.unwrap();
    prove(&second, 3, "proof".into()).await.unwrap();
}

async fn a_revocation_outlives_a_restore(store: Arc<dyn Store>) {
    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    let old_store = Arc::new(MemoryStore::default());
    let old = Ledger::new(old_store.clone(), options());
    old.bind([1; 32]).await.unwrap();
    let term = lead(&old, "a", "here").await;
    term.revoke("rack1/host2").await.unwrap();
    term.revoke("rack1/host2").await.unwrap();
    old.backup(&backup).await.unwrap();

    // A halted ledger may hold revocations that are newer than its backup.
    term.revoke("later").await.unwrap();
    let (key, value) = old_store.read(only("revoked/later"), 1).await.unwrap().remove(0);
    store.commit(Transaction::default().put(key, value)).await.unwrap();
    let ledger = Ledger::new(store, options());
    ledger.restore(Some(&backup), &last_id(0), |_| Bytes::new()).await.unwrap();
    assert_eq!(Vec::from_iter(ledger.revoked().await.unwrap()), ["later", "rack1/host2"]);
}

async fn the_idempotency_keys_of_an_old_ledger_are_packed_when_it_is_first_pruned(store: Arc<dyn Store>) {
    let ledger = Ledger::new(store.clone(), options());
    let term = lead(&ledger, "a", "").await;
    for id in 1..=2 {
        term.accept(batch(id, 10, Some(&id.to_string()))).await.unwrap();
        prove(&term, id, "proof".into()).await.unwrap();
    }
    // The quick way to many keys is to copy one.
    let entry = |key: u32| format!("request/{QUEUE}/{}", hex::encode(digest(key.to_string().as_bytes())));
    let (_, first) = store.read(only(&entry(1)), 1).await.unwrap().remove(0);
    for keys in [3..100, 100..200, 200..300] {
        let puts = keys.map(|key| (entry(key), first.clone())).collect();
        store.commit(Transaction { puts, ..Transaction::default() }).await.unwrap();
    }
    term.prune(QUEUE, 1).await.unwrap();
    assert_eq!(store.read("request".into().."request0".into(), 9).await.unwrap().len(), 2);
    assert_eq!(term.accept(batch(2, 10, Some("2"))).await, Ok(Accepted::Repeat(2)));
    assert_eq!(term.accept(batch(1, 10, Some("299"))).await, Ok(Accepted::Repeat(1)));
    assert_eq!(term.accept(batch(3, 10, Some("300"))).await, Ok(Accepted::New(3)));
}
