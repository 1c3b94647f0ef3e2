//! A store that fills up keeps room for the outcomes of the batches that it has taken.

mod common;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use futures::future::join_all;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::*;

const CAPACITY: u64 = 4 << 20;

/// Like both engines, it needs room for what a transaction puts before it frees what that deletes.
#[derive(Default)]
struct Small {
    store: MemoryStore,
    /// As etcd, which does not tell its quota.
    hides_free_bytes: bool,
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
        if bytes_of(&transaction.puts) > self.room() {
            Err(StoreError::Full)
        } else {
            Ok(self.store.apply(transaction))
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_batch_that_got_an_id_has_room_for_its_outcome() {
    for (hides_free_bytes, body_bytes) in [(false, 10_000), (false, 700_000), (true, 10_000), (true, 700_000)] {
        let store = Arc::new(Small { hides_free_bytes, ..Small::default() });
        let ledger = Ledger::new(store.clone(), Options { takeover_after: None, ..Options::default() });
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
