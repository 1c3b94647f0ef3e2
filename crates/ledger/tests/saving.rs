//! One bit flips in a write on its way to the store, and so in every copy.

use crate::both_ways;
use crate::common;

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use tokio::time::timeout;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::{Accepted, Error, Ledger, Options, Term};

type Flip = fn(&mut (Key, Bytes));

#[derive(Default)]
struct Flipping {
    store: MemoryStore,
    /// Applies to the next entry whose key begins so.
    due: Mutex<Option<(&'static str, Flip)>>,
    /// Takes the place of `due`, once that has been applied.
    due_next: Mutex<Option<(&'static str, Flip)>>,
    /// The last write of a chunk.
    chunk: Mutex<Transaction>,
}

#[async_trait]
impl Store for Flipping {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        Ok(self.store.scan(keys, limit))
    }

    async fn commit(&self, mut transaction: Transaction) -> Result<bool, StoreError> {
        if transaction.puts.iter().any(|(key, _)| key.starts_with("body/")) {
            *self.chunk.lock().unwrap() = transaction.clone();
        }
        for entry in &mut transaction.puts {
            let mut due = self.due.lock().unwrap();
            if let Some((_, flip)) = due.take_if(|(start, _)| entry.0.starts_with(*start)) {
                flip(entry);
                *due = self.due_next.lock().unwrap().take();
            }
        }
        self.store.commit(transaction).await
    }
}

fn flip_in_value((_, value): &mut (Key, Bytes)) {
    *value = [&[value[0] ^ 1], &value[1..]].concat().into();
}

async fn with_flip_due(start: &'static str, flip: Flip) -> (Ledger, Term, Arc<Flipping>) {
    let store = Arc::new(Flipping::default());
    let ledger = both_ways::open(store.clone(), Options { takeover_after: None, ..Options::default() });
    ledger.bind([1; 32]).await.unwrap();
    let term = lead(&ledger, "a", "").await;
    for id in 1..=2 {
        term.accept(batch(id, 10, None)).await.unwrap();
        prove(&term, id, "earlier".into()).await.unwrap();
    }
    *store.due.lock().unwrap() = Some((start, flip));
    (ledger, term, store)
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_damaged_on_its_way_gets_no_id() {
    let (ledger, term, _) = with_flip_due("body/", flip_in_value).await;
    let new = batch(3, 10, Some("key"));
    assert!(matches!(term.accept(new.clone()).await, Err(Error::Unavailable(_))));
    assert_eq!(term.accept(new.clone()).await, Ok(Accepted::New(3)));
    assert_eq!(ledger.body(QUEUE, 3).await, Ok(Some(new.body)));
}

#[tokio::test(start_paused = true)]
async fn a_record_that_is_damaged_on_its_way_is_saved_again() {
    for start in ["batch/", "request/", "outcome/", "progress/queue/", "progress/revision", "revision/", "term/"] {
        let (ledger, term, store) = with_flip_due(start, flip_in_value).await;
        assert_eq!(term.accept(batch(3, 10, Some("key"))).await, Ok(Accepted::New(3)), "{start}");
        assert_eq!(ledger.scrub().await, Ok(Vec::new()), "{start}");
        prove(&term, 3, "proof".into()).await.unwrap();
        assert!(store.due.lock().unwrap().is_none(), "no bit has flipped in {start}");
        assert_eq!(ledger.outcome(QUEUE, 3).await, Ok(Some("proof".into())), "{start}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_bit_in_a_key_on_its_way_spoils_no_other_entry() {
    let (ledger, term, _) = with_flip_due("outcome/", |(key, _)| *key = key.replace("03", "02")).await;
    term.accept(batch(3, 10, None)).await.unwrap();
    prove(&term, 3, "proof".into()).await.unwrap();
    assert_eq!(ledger.outcome(QUEUE, 3).await, Ok(Some("proof".into())));
    let earlier = ledger.outcome(QUEUE, 2).await;
    assert_eq!(earlier, Ok(Some("earlier".into())));
}

#[tokio::test(start_paused = true)]
async fn a_record_that_is_damaged_again_as_it_is_saved_again_is_saved_once_more() {
    let (ledger, term, store) = with_flip_due("outcome/", flip_in_value).await;
    *store.due_next.lock().unwrap() = Some(("outcome/", flip_in_value));
    term.accept(batch(3, 10, None)).await.unwrap();
    prove(&term, 3, "proof".into()).await.unwrap();
    assert_eq!(ledger.outcome(QUEUE, 3).await, Ok(Some("proof".into())));
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_chunk_that_is_damaged_spoils_no_saved_body() {
    let (ledger, term, store) = with_flip_due("nothing", flip_in_value).await;
    let new = batch(3, 10, None);
    term.accept(new.clone()).await.unwrap();
    let mut late = store.chunk.lock().unwrap().clone();
    flip_in_value(&mut late.puts[0]);
    store.store.commit(late).await.unwrap();
    assert_eq!(ledger.body(QUEUE, 3).await, Ok(Some(new.body)));
}

async fn elects_a_successor(ledger: &Ledger) -> bool {
    timeout(Duration::from_secs(600), ledger.campaign("b", "")).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_bid_that_is_damaged_as_it_waits_is_not_saved() {
    let (ledger, _term, _) = with_flip_due("seat", flip_in_value).await;
    assert!(elects_a_successor(&ledger).await);
}

#[tokio::test(start_paused = true)]
async fn a_seat_that_has_lost_its_value_on_its_way_does_not_stop_elections() {
    let (ledger, _term, store) = with_flip_due("nothing", flip_in_value).await;
    store.store.apply(Transaction::default().put("seat", Bytes::new()));
    assert!(elects_a_successor(&ledger).await);
}
