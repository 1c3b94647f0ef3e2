//! What goes on at the same time in one slow store, on a simulated clock: a flood in another queue, or a backup.

use crate::both_ways::{self, lead};
use crate::common;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use futures::future::join_all;
use tokio::time::sleep;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::*;

const CALL_TIME: Duration = Duration::from_millis(1);

/// Commits one transaction at a time, in the order of their calls, as both engines do.
#[derive(Default)]
struct Slow {
    store: MemoryStore,
    disk: tokio::sync::Mutex<()>,
    commits: AtomicUsize,
}

#[async_trait]
impl Store for Slow {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        sleep(CALL_TIME).await;
        Ok(self.store.scan(keys, limit))
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        let _disk = self.disk.lock().await;
        sleep(CALL_TIME).await;
        self.commits.fetch_add(1, Relaxed);
        Ok(self.store.apply(transaction))
    }
}

fn open(store: Arc<Slow>) -> Ledger {
    let (chunk_bytes, chunks_in_flight, backlog_bytes_max) = (100, 2, 1_000_000);
    both_ways::open(
        store,
        Options { chunk_bytes, chunks_in_flight, backlog_bytes_max, takeover_after: None, ..Options::default() },
    )
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_chunks_or_of_batches_gets_only_its_turn() {
    for body_bytes in [0, 2000] {
        let store = Arc::<Slow>::default();
        let term = lead(&open(store.clone()), "a", "").await;
        term.change_queue("flood", add(keys("k"))).await.unwrap();
        for job in 0..200 {
            let term = term.clone();
            tokio::spawn(async move { term.accept(batch_for("flood", job, body_bytes, None)).await });
        }
        sleep(CALL_TIME * 5).await;
        let before = store.commits.load(Relaxed);
        term.accept(batch(1, 100, None)).await.unwrap();
        prove(&term, 1, "proof".into()).await.unwrap();
        // Each of its three writes may wait for the flood's two chunks, and for one id.
        let commits = store.commits.load(Relaxed) - before;
        assert!(commits <= 3 * 4, "{commits} commits");
    }
}

#[tokio::test(start_paused = true)]
async fn each_queue_in_service_has_its_share_of_the_backlog() {
    let term = lead(&open(Arc::default()), "a", "").await;
    term.change_queue("other", add(keys("k"))).await.unwrap();
    assert_eq!(term.accept(batch(1, 300_000, None)).await, Ok(Accepted::New(1)));
    assert_eq!(term.accept(batch(2, 300_000, None)).await, Err(Error::Full));
    assert!(!term.has_room(QUEUE) && term.has_room("other"));
    assert_eq!(term.accept(batch_for("other", 1, 600_000, None)).await, Ok(Accepted::New(1)), "one always fits");
    term.publish("other", 1, "proof".into(), true, false).await.unwrap();
    term.change_queue("other", QueueChange::Remove).await.unwrap();
    assert_eq!(term.accept(batch(2, 300_000, None)).await, Ok(Accepted::New(2)));
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_is_removed_during_an_upload_gets_no_batch() {
    let store = Arc::<Slow>::default();
    let term = lead(&open(store.clone()), "a", "").await;
    let (accepted, removed) =
        tokio::join!(term.accept(batch(1, 2000, None)), term.change_queue(QUEUE, QueueChange::Remove));
    assert_eq!((accepted, removed.unwrap().is_removed), (Err(Error::NoSuchQueue(QUEUE.into())), true));
    assert_eq!(store.store.scan("batch".into().."binding".into(), 1), []);
    assert_eq!(store.store.scan("body/".into().."body0".into(), 1), []);
}

/// Each batch ends in the state that has its id's number, and two always wait.
async fn keep_proving(term: Term) {
    for id in 1..=u8::MAX {
        let link = Some(StateTransition { start: [id - 1; 32], end: [id; 32], rewinds: false });
        term.accept(NewBatch { link, ..batch(id.into(), 100, Some(&id.to_string())) }).await.unwrap();
        if id > 2 {
            prove(&term, (id - 2).into(), "proof".into()).await.unwrap();
        }
        if id % 3 == 0 {
            term.prune(QUEUE, u64::MAX).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_busy_queue_has_the_tip_of_its_last_outcome() {
    let dir = tempfile::tempdir().unwrap();
    for delay in 20..60 {
        let backup = dir.path().join(delay.to_string());
        let ledger = open(Arc::default());
        ledger.bind([1; 32]).await.unwrap();
        tokio::spawn(keep_proving(lead(&ledger, "a", "").await));
        sleep(CALL_TIME * delay).await;
        let last_ids = ledger.backup(&backup).await.unwrap();

        let restored = open(Arc::default());
        both_ways::restore(&restored, Some(&backup), &last_ids).await.unwrap();
        let Progress { last_accepted, last_published } = restored.progress(QUEUE).await.unwrap();
        let tip = Tip::Proof { id: last_published, end: [last_published as u8; 32] };
        assert_eq!(restored.tips(QUEUE).await, Ok([(keys("").chain, tip)].into()));
        assert_eq!(restored.outcome(QUEUE, last_published).await, Ok(Some("proof".into())));
        for id in last_published + 1..=last_accepted {
            assert_eq!(restored.body(QUEUE, id).await, Ok(Some(batch(id, 100, None).body)));
        }
        assert!(restored.find(QUEUE, &last_accepted.to_string()).await.unwrap().is_some());
        assert_eq!(restored.find(QUEUE, &(last_accepted + 1).to_string()).await, Ok(None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_request_waits_for_the_first_and_writes_nothing() {
    let store = Arc::<Slow>::default();
    let term = lead(&open(store.clone()), "a", "").await;
    sleep(CALL_TIME * 10).await; // The term's first sweep.
    let before = store.commits.load(Relaxed);
    let answers = join_all((0..5).map(|_| term.accept(batch(1, 2000, Some("k"))))).await;
    assert!(answers.iter().all(|answer| matches!(answer, Ok(Accepted::New(1) | Accepted::Repeat(1)))));
    assert_eq!(store.commits.load(Relaxed) - before, 20 + 1, "the chunks of one body, and its id");
}

#[tokio::test(start_paused = true)]
async fn all_the_queues_together_have_one_window_of_chunks() {
    let store = Arc::<Slow>::default();
    let term = lead(&open(store.clone()), "a", "").await;
    let queues = Vec::from_iter((0..20).map(|number| number.to_string()));
    for queue in &queues {
        term.change_queue(queue, add(keys("k"))).await.unwrap();
    }
    let uploads = join_all(queues.iter().map(|queue| term.accept(batch_for(queue, 1, 2000, None))));
    let small_write = async {
        sleep(CALL_TIME * 10).await;
        let before = store.commits.load(Relaxed);
        term.revoke("w").await.unwrap();
        store.commits.load(Relaxed) - before
    };
    let (answers, commits) = tokio::join!(uploads, small_write);
    assert!(answers.iter().all(Result::is_ok));
    assert!(commits <= 6, "a small write, such as a heartbeat, waited for {commits} others");
}

#[tokio::test(start_paused = true)]
async fn repeated_requests_do_not_pile_up_behind_a_store_that_is_silent() {
    let store = Arc::<Slow>::default();
    let term = lead(&open(store.clone()), "a", "").await;
    let stall = store.disk.lock().await;
    let began = tokio::time::Instant::now();
    let answers = join_all((0..10).map(|_| term.accept(batch(1, 100, Some("k"))))).await;
    assert!(answers.iter().all(|answer| matches!(answer, Err(Error::Unavailable(_)))));
    assert!(began.elapsed() < Options::default().deadline * 3, "one write, and one sweep");
    drop(stall);
    assert_eq!(term.accept(batch(1, 100, Some("k"))).await, Ok(Accepted::New(1)));
}
