//! A store that fills up keeps room for the outcomes of the batches that it has taken.

use crate::both_ways::{self, lead};
use crate::common;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use futures::future::join_all;
use tokio::time::timeout;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::*;

const CAPACITY: u64 = 4 << 20;

/// Like both engines, it needs room for what a transaction puts before it frees what that deletes.
#[derive(Default)]
struct Small {
    store: MemoryStore,
    /// As etcd, which does not tell its quota.
    hides_free_bytes: bool,
    /// As etcd's alarm, which refuses every put.
    is_alarmed: AtomicBool,
    /// Whether the next commit gets no answer.
    is_late: AtomicBool,
}

fn bytes_of(entries: &[(Key, Bytes)]) -> u64 {
    entries.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
}

impl Small {
    fn room(&self) -> u64 {
        CAPACITY - bytes_of(&self.store.scan("a".into().."z".into(), usize::MAX))
    }
}

#[async_trait]
impl Store for Small {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        Ok(self.store.scan(keys, limit))
    }

    fn free_bytes(&self) -> u64 {
        if self.hides_free_bytes { u64::MAX } else { self.room() }
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        tokio::task::yield_now().await;
        let room = if self.is_alarmed.load(Relaxed) { 0 } else { self.room() };
        if self.is_late.swap(false, Relaxed) {
            Err(StoreError::Unavailable("late".into()))
        } else if bytes_of(&transaction.puts) > room {
            Err(StoreError::Full)
        } else {
            Ok(self.store.apply(transaction))
        }
    }
}

#[tokio::test]
async fn a_restore_that_has_filled_its_store_can_be_run_again_with_fewer_ids() {
    let store = Arc::new(Small { hides_free_bytes: true, ..Small::default() });
    let ledger = both_ways::open(store.clone(), Options::default());
    let restore = async |id| ledger.restore(None, &last_id(id), |_| vec![0; 100_000].into()).await;
    assert!(matches!(restore(100).await, Err(BackupError::Ledger(Error::Full))));
    // etcd finds that it is full only once it has no room at all.
    let key = "outcome/rest";
    store.store.apply(Transaction::default().put(key, vec![0; store.room() as usize - key.len()].into()));
    restore(1).await.unwrap();
}

/// It would open a ledger that lacks all that it had written before.
#[tokio::test(start_paused = true)]
async fn a_restore_cannot_go_on_once_another_has_erased_its_entries_to_make_room() {
    let store = Arc::<Small>::default();
    let ledger = both_ways::open(store.clone(), Options::default());
    let restore = async |id| ledger.restore(None, &last_id(id), |_| "lost".into()).await;
    let has_outcomes = || !store.store.scan("outcome/".into().."outcome0".into(), 1).is_empty();
    let mut first = Box::pin(restore(1000));
    while !has_outcomes() {
        assert!(futures::poll!(&mut first).is_pending());
        tokio::task::yield_now().await;
    }

    store.is_alarmed.store(true, Relaxed);
    assert!(matches!(restore(1).await, Err(BackupError::Ledger(Error::Full))));
    assert!(!has_outcomes());
    store.is_alarmed.store(false, Relaxed);
    assert!(matches!(first.await, Err(BackupError::InUse)));
    restore(1).await.unwrap();
}

#[tokio::test]
async fn a_restore_erases_no_halted_ledger_to_make_room() {
    let store = Arc::<Small>::default();
    let ledger = both_ways::open(store.clone(), Options::default());
    ledger.restore(None, &last_id(1), |_| "lost".into()).await.unwrap();
    ledger.bind([1; 32]).await.unwrap();
    let entries = || both_ways::snapshot(store.clone(), &store.store);
    let old = entries();
    lead(&ledger, "a", "").await.revoke("worker").await.unwrap();
    both_ways::put_back(store.clone(), &store.store, old);
    assert!(matches!(ledger.all_progress().await, Err(Error::WentBack(_))));
    let backup = tempfile::NamedTempFile::new().unwrap();
    both_ways::open(store.clone(), Options::default()).backup(backup.path()).await.unwrap();

    let halted = entries();
    store.is_alarmed.store(true, Relaxed);
    let answer = ledger.restore(Some(backup.path()), &last_id(1), |_| "lost".into()).await;
    assert!(matches!(answer, Err(BackupError::Ledger(Error::Full))), "{answer:?}");
    assert_eq!(entries(), halted);
}

#[tokio::test(start_paused = true)]
async fn every_batch_that_got_an_id_has_room_for_its_outcome() {
    for (hides_free_bytes, body_bytes) in [(false, 10_000), (false, 700_000), (true, 10_000), (true, 700_000)] {
        let store = Arc::new(Small { hides_free_bytes, ..Small::default() });
        let ledger = both_ways::open(store.clone(), Options { takeover_after: None, ..Options::default() });
        let term = lead(&ledger, "a", "").await;
        if hides_free_bytes {
            ledger.note_free_bytes(store.room());
        }
        join_all((0..8).map(|job| term.accept(batch(job, body_bytes, None)))).await;
        for bytes in [body_bytes, 1000, 0] {
            while term.accept(batch(9, bytes, None)).await != Err(Error::Full) {}
        }
        assert!(!term.has_room(QUEUE));

        let term = ledger.campaign("a successor", "").await;
        let waiting = saved(&term);
        assert!(!waiting.is_empty());
        for (_, id, _) in waiting {
            assert_eq!(prove(&term, id, vec![0; 256 << 10].into()).await, Ok(()), "batch {id}");
        }
    }
}

/// A store that does not tell its room, and is said to have three quarters of what it has.
async fn store_with_a_margin() -> (Arc<Small>, Ledger, Term) {
    let store = Arc::new(Small { hides_free_bytes: true, ..Small::default() });
    let options = Options { takeover_after: None, chunks_in_flight: 1, ..Options::default() };
    let ledger = both_ways::open(store.clone(), options);
    let term = lead(&ledger, "a", "").await;
    ledger.note_free_bytes(CAPACITY / 4 * 3);
    (store, ledger, term)
}

#[tokio::test(start_paused = true)]
async fn uploads_that_come_at_once_do_not_overfill_the_store() {
    let (store, _, term) = store_with_a_margin().await;
    let uploads = join_all((0..2).map(|job| term.accept(batch(job, 2_000_000, None))));
    let keep_checking = async {
        loop {
            assert!(store.room() >= CAPACITY / 4, "the margin is used up");
            tokio::task::yield_now().await;
        }
    };
    let answers = tokio::select! {
        answers = uploads => answers,
        never = keep_checking => never,
    };
    assert!(answers.contains(&Ok(Accepted::New(1))), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_late_report_of_free_space_does_not_overfill_the_store() {
    let (_, ledger, term) = store_with_a_margin().await;
    term.accept(batch(1, 2_000_000, None)).await.unwrap();
    ledger.note_free_bytes(CAPACITY / 4 * 3); // It was measured before that upload.
    assert_eq!(term.accept(batch(2, 2_000_000, None)).await, Err(Error::Full));
    prove(&term, 1, "proof".into()).await.unwrap();
    ledger.note_free_bytes(CAPACITY / 4 * 3);
    assert_eq!(term.accept(batch(2, 2_000_000, None)).await, Ok(Accepted::New(2)));
}

/// No successor could take the seat, and only a leader deletes the bodies that have filled the store.
#[tokio::test(start_paused = true)]
async fn a_late_heartbeat_does_not_end_a_term_in_a_full_store() {
    let store = Arc::new(Small::default());
    let term = lead(&both_ways::open(store.clone(), Options::default()), "a", "").await;
    tokio::time::sleep(Duration::from_secs(1)).await; // The first sweep is over.
    store.is_alarmed.store(true, Relaxed);
    store.is_late.store(true, Relaxed);
    assert!(timeout(Duration::from_secs(60), term.lost()).await.is_err(), "the term has ended");
}
