//! Replicas that each test a transaction's checks against their own copy, as etcd's members do.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::{Error, Options};

use crate::both_ways;

/// Every replica gets every transaction, and one of them answers.
struct Replicas {
    copies: [Arc<MemoryStore>; 2],
    asked: usize,
}

#[async_trait]
impl Store for Replicas {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        Ok(self.copies[self.asked].scan(keys, limit))
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        Ok(self.copies.each_ref().map(|copy| copy.apply(transaction.clone()))[self.asked])
    }
}

#[tokio::test(start_paused = true)]
async fn no_damaged_value_lets_a_deposed_leader_write_on_the_replica_that_has_it() {
    for damaged in 0.. {
        let copies = <[Arc<MemoryStore>; 2]>::default();
        let ledger = |asked| {
            both_ways::open_beside(
                copies[0].clone(),
                Arc::new(Replicas { copies: copies.clone(), asked }),
                Options::default(),
            )
        };
        let old = both_ways::bound(ledger(1)).await.campaign("old", "").await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await; // It has written a heartbeat by then.
        let Some((key, _)) = copies[1].scan(String::new().."~".into(), usize::MAX).into_iter().nth(damaged) else {
            break;
        };

        let damage = || copies[1].apply(Transaction::default().put(&key, "damaged".into()));
        let _new = ledger(0).campaign_against("new", "", Arc::default(), |_, _| damage()).await;
        let write = old.revoke("a-worker").await;
        assert!(matches!(write, Err(Error::Deposed | Error::Damaged(_))), "{key}: {write:?}");
    }
}
