//! Writes in which a bit has flipped inside etcd, between its check of their bounds and its log.

use bytes::Bytes;
use tutti_ledger::etcd::requests::to_commit;
use tutti_ledger::store::{Store, Transaction};

use crate::bits::{commit, store};
use crate::rig::{Rig, until};
use crate::segments::{Entry, append, entries};

fn key(id: u32) -> String {
    format!("TEST/{id:03}")
}

#[tokio::test]
async fn entries_that_a_write_has_wrongly_deleted_or_overwritten_on_every_member_come_back() {
    let mut rig = Rig::running().await;
    for hundred in 0..3 {
        let ids = 100 * hundred..100 * (hundred + 1);
        commit(&store(&rig), ids.fold(Transaction::default(), |fill, id| fill.put(key(id), key(id).into()))).await;
    }
    rig.kill_all();

    let mut prune = to_commit(&Transaction::default().delete(key(0)..key(10)));
    prune.success.last_mut().unwrap().delete_range.as_mut().unwrap().range_end = key(210);
    let moved_puts = [250, 750].map(|id| {
        let mut write = to_commit(&Transaction::default().put(key(650), "new".into()));
        write.success.last_mut().unwrap().put.as_mut().unwrap().key = key(id);
        write
    });
    let end = |member| entries(&rig, member).pop().map(|last| (last.term, last.index, member));
    let (term, index, best) = (0..3).filter_map(end).max().unwrap();
    let as_entry = |(txn, index)| {
        let mut data = Vec::new();
        // An `InternalRaftRequest`, with an empty header.
        prost::encoding::message::encode(6, &txn, &mut data);
        prost::encoding::message::encode(100, &(), &mut data);
        Entry { kind: 0, term, index, data }
    };
    append(&rig, best, [prune].into_iter().chain(moved_puts).zip(index + 1..).map(as_entry));

    rig.start_all();
    let (store, meant) = (store(&rig), Vec::from_iter((10..300).map(|id| (key(id), Bytes::from(key(id))))));
    until("just the first ten are gone", async || store.read(key(0)..key(999), 999).await.as_ref() == Ok(&meant)).await;
    rig.healed().await;
}
