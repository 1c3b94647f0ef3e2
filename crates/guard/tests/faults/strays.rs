//! Writes in which a bit has flipped inside etcd, between its check of their bounds and its log.

use std::ops::Range;

use bytes::Bytes;
use tutti_ledger::etcd::messages::Txn;
use tutti_ledger::etcd::requests::to_commit;
use tutti_ledger::store::{Store, Transaction};

use crate::bits::{commit, store};
use crate::rig::{Rig, until};
use crate::segments::{Entry, append, entries};

fn key(id: u32) -> String {
    format!("TEST/{id:03}")
}

fn pruning(ids: Range<u32>) -> Transaction {
    Transaction::default().delete(key(ids.start)..key(ids.end))
}

/// Adds a put to `write`, and moves that put onto the entry `id`.
fn with_put_on(id: u32, write: Transaction) -> Txn {
    let mut write = to_commit(&write.put(key(650), "new".into()));
    write.success.last_mut().unwrap().put.as_mut().unwrap().key = key(id);
    write
}

/// A pruning that ends at the entry 30, with bounds that end at 10.
fn pruning_beyond_its_bounds() -> Txn {
    let mut prune = to_commit(&pruning(0..10));
    prune.success.last_mut().unwrap().delete_range.as_mut().unwrap().range_end = key(30);
    prune
}

fn sound(ids: Range<u32>) -> Vec<(String, Bytes)> {
    ids.map(|id| (key(id), key(id).into())).collect()
}

/// What is left of a hundred entries, once every member has applied `writes`, and a guard has dealt with them.
async fn left_after(writes: impl IntoIterator<Item = Txn>) -> Vec<(String, Bytes)> {
    let mut rig = Rig::running().await;
    commit(&store(&rig), Transaction { puts: sound(0..100), ..Transaction::default() }).await;
    rig.kill_all();

    let end = |member| entries(&rig, member).pop().map(|last| (last.term, last.index, member));
    let (term, index, best) = (0..3).filter_map(end).max().unwrap();
    let as_entry = |(txn, index)| {
        let mut data = Vec::new();
        // An `InternalRaftRequest`, with an empty header.
        prost::encoding::message::encode(6, &txn, &mut data);
        prost::encoding::message::encode(100, &(), &mut data);
        Entry { kind: 0, term, index, data }
    };
    // The guard undoes this one last, so the wait below covers the others.
    let writes = [with_put_on(750, Transaction::default())].into_iter().chain(writes);
    append(&rig, best, writes.zip(index + 1..).map(as_entry));

    rig.start_all();
    let (store, mut left) = (store(&rig), None);
    until("no entry is damaged", async || {
        left = store.read(key(0)..key(999), 999).await.ok();
        left.as_ref().is_some_and(|left| left.iter().all(|(key, value)| key == value))
    })
    .await;
    rig.healed().await;
    left.unwrap()
}

#[tokio::test]
async fn an_entry_that_a_write_has_wrongly_overwritten_on_every_member_comes_back() {
    assert_eq!(left_after([with_put_on(50, Transaction::default())]).await, sound(0..100));
}

#[tokio::test]
async fn a_put_that_lands_on_what_its_own_transaction_deletes_brings_nothing_back() {
    assert_eq!(left_after([with_put_on(5, pruning(0..10))]).await, sound(10..100));
}

#[tokio::test]
async fn what_is_pruned_after_a_damaged_deletion_stays_deleted() {
    assert_eq!(left_after([pruning_beyond_its_bounds(), to_commit(&pruning(10..30))]).await, sound(30..100));
}

#[tokio::test]
#[should_panic(expected = "known issue: a damaged deletion is not undone")]
async fn entries_that_a_write_has_wrongly_deleted_on_every_member_come_back() {
    let left = left_after([pruning_beyond_its_bounds()]).await;
    assert!(left == sound(10..100), "known issue: a damaged deletion is not undone");
}
