//! An election ends, however long its winner takes to read what it inherits, and even if the seat is damaged.

use crate::both_ways;
use crate::common;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use futures::FutureExt;
use futures::future::select_all;
use tokio::time::{sleep, timeout};
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction, only};
use tutti_ledger::{Options, Term, digest};

const QUEUES: u64 = 10;
/// On the simulated clock.
const PATIENCE: Duration = Duration::from_secs(120);

/// A coordinator's way to the store, on which a read of batches' records takes this long.
struct SlowBatches(Arc<MemoryStore>, Duration);

#[async_trait]
impl Store for SlowBatches {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        if keys.start.starts_with("batch/") {
            sleep(self.1).await;
        }
        self.0.read(keys, limit).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        self.0.commit(transaction).await
    }
}

/// Each queue has a waiting batch, and the leader has resigned. Coordinators whose reads take these times then stand for
/// election, in this order. Returns the first term that begins, and whose it is.
async fn elect(read_times: &[Duration]) -> (Term, usize) {
    let store = Arc::new(MemoryStore::default());
    let old = both_ways::bound(both_ways::open(store.clone(), Options::default())).await.campaign("old", "").await;
    for job in 0..QUEUES {
        let queue = format!("q{job}");
        old.change_queue(&queue, add(keys("first"))).await.unwrap();
        old.accept(batch_for(&queue, job, 10, None)).await.unwrap();
    }
    old.resign().await;

    let campaign = |(index, &read_time): (usize, &Duration)| {
        let ledger =
            both_ways::open_beside(store.clone(), Arc::new(SlowBatches(store.clone(), read_time)), Options::default());
        async move { ledger.campaign(&index.to_string(), "").await }.boxed()
    };
    let election = select_all(read_times.iter().enumerate().map(campaign));
    let (term, winner, _) = timeout(PATIENCE, election).await.expect("the election ends");
    assert_eq!(saved(&term).len() as u64, QUEUES);
    (term, winner)
}

#[tokio::test(start_paused = true)]
async fn a_winner_keeps_its_seat_while_it_reads_a_long_backlog() {
    let (term, winner) = elect(&[Duration::from_secs(1); 3]).await;
    assert_eq!((winner, term.epoch()), (0, 2));
}

#[tokio::test(start_paused = true)]
async fn a_winner_that_cannot_read_the_backlog_gives_way() {
    assert_eq!(elect(&[PATIENCE, Duration::ZERO]).await.1, 1);
}

/// Makes this change after two terms, and returns the next term's epoch, if there is one.
async fn epoch_after(change: Transaction) -> Option<u64> {
    let store = Arc::new(MemoryStore::default());
    let ledger = both_ways::open(store.clone(), Options::default());
    ledger.bind([1; 32]).await.unwrap();
    ledger.campaign("a", "").await.resign().await;
    drop(ledger.campaign("a", "").await);
    store.apply(change);
    let next = timeout(PATIENCE, both_ways::open(store, Options::default()).campaign("b", "")).await.ok()?;
    Some(next.epoch())
}

#[tokio::test(start_paused = true)]
async fn no_epoch_is_used_twice_whichever_of_its_two_copies_is_lost() {
    for key in ["seat", "seat/epoch"] {
        for value in ["", "not as it was written"] {
            assert_eq!(epoch_after(Transaction::default().put(key, value.into())).await, Some(3), "{key}");
        }
    }
    assert_eq!(epoch_after(Transaction::default().delete(only("seat"))).await, Some(3));
    let both = Transaction::default().put("seat", Bytes::new()).put("seat/epoch", Bytes::new());
    assert_eq!(epoch_after(both).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_seat_that_was_written_with_no_bid_keeps_its_epoch() {
    // As an earlier release leaves the ledger.
    let resigned = Transaction::default().put("seat", checksummed(&[0, 7]));
    assert_eq!(epoch_after(resigned.clone()).await, Some(8));
    assert_eq!(epoch_after(resigned.delete(only("seat/epoch"))).await, Some(8));
    // A restore at epoch 9 has skipped no ids, and its seat is damaged.
    let restored = Transaction::default().put("progress/restore", checksummed(&[9, 0])).put("seat", Bytes::new());
    // Joining a restored store with its archive takes an epoch from the clock.
    let epoch = epoch_after(restored).await.unwrap();
    assert!(epoch == 10 || (both_ways::has_archive() && epoch > 10), "{epoch}");
}

fn checksummed(record: &[u8]) -> Bytes {
    [record, &digest(record)[..8]].concat().into()
}

/// A read of batches' records keeps its task from running until a heartbeat is written, as planning a large state does.
struct BusyReader(Arc<MemoryStore>, tokio::sync::Notify);

#[async_trait]
impl Store for BusyReader {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        if keys.start.starts_with("batch/") {
            let beat = || tokio::runtime::Handle::current().block_on(timeout(PATIENCE, self.1.notified()));
            tokio::task::block_in_place(beat).expect("a heartbeat is written meanwhile");
        }
        self.0.read(keys, limit).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        if transaction.puts.iter().any(|(key, _)| key == "seat/beat") {
            self.1.notify_waiters();
        }
        self.0.commit(transaction).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_winner_beats_while_it_computes() {
    let store = Arc::new(MemoryStore::default());
    let old = both_ways::lead(&both_ways::open(store.clone(), Options::default()), "old", "").await;
    old.accept(batch(1, 10, None)).await.unwrap();
    old.resign().await;
    let busy =
        both_ways::open_beside(store.clone(), Arc::new(BusyReader(store, Default::default())), Options::default());
    assert_eq!(saved(&busy.campaign("new", "").await).len(), 1);
}
