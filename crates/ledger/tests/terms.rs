//! What a term does for a leader that finds fault with itself.

use crate::both_ways::{self, lead};
use crate::common;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use futures::FutureExt;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::{Ledger, NewBatch, Options, StateTransition};

fn new_ledger() -> Ledger {
    both_ways::open(Arc::new(Distant::default()), Options::default())
}

#[tokio::test]
async fn a_link_is_corrected_once_and_the_rest_of_the_record_stays() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    let damaged = StateTransition { start: [1; 32], end: [3; 32], rewinds: true };
    term.accept(NewBatch { link: Some(damaged), ..batch(1, 10, None) }).await.unwrap();
    term.cancel(QUEUE, 1).await.unwrap();
    let true_link = StateTransition { end: [2; 32], rewinds: false, ..damaged };
    assert_eq!(term.correct_link(QUEUE, 1, true_link).await, Ok(true));
    assert_eq!(term.correct_link(QUEUE, 1, true_link).await, Ok(false));
    let saved = ledger.batch(QUEUE, 1).await.unwrap().unwrap();
    assert_eq!((saved.link, saved.is_cancelled()), (Some(StateTransition { rewinds: true, ..true_link }), true));
}

/// A store whose writes do nothing at their first poll, like one across a network.
#[derive(Default)]
struct Distant(MemoryStore);

#[async_trait]
impl Store for Distant {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.0.read(keys, limit).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        tokio::task::yield_now().await;
        self.0.commit(transaction).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_resignation_vacates_the_seat_though_its_caller_is_dropped() {
    let ledger = both_ways::bound(new_ledger()).await;
    let term = ledger.campaign("a", "").await;
    let _ = term.resign().now_or_never();
    // The clock is paused, so this ends when every other task is done.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(ledger.leader().await, Ok(None));
}

#[tokio::test]
async fn revocations_that_were_given_up_do_not_pile_up_ahead_of_a_batch() {
    let ledger = new_ledger();
    let term = lead(&ledger, "a", "").await;
    for number in 0..20 {
        assert_eq!(term.revoke(&format!("worker-{number}")).now_or_never(), None);
    }
    term.accept(batch(1, 10, None)).await.unwrap();
    term.revoke("last").await.unwrap();
    assert_eq!(Vec::from_iter(ledger.revoked().await.unwrap()), ["last", "worker-0"]);
}
