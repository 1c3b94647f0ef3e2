//! A bad bit in etcd's record of a deletion, which has no checksum. One entry comes back, and another goes.

use tutti_ledger::store::{Store, Transaction, only};

use crate::bits::{commit, database, holds, make_leader, overwrite, store, verdict, with_entry};
use crate::disks::{assert_saved, save_everywhere};
use crate::rig::{Rig, answer, signal, until};

const RECORD: &str = "batch/default/0000000000000001";
const DELETED: &str = "TEST/as-long-as-a-record/00001";
const KEPT: &str = "TEST/as-long-as-a-record/00003";

/// The end of a deletion's revision, and the record.
fn tombstone(key: &str) -> Vec<u8> {
    [b"t\x0a", &[key.len() as u8][..], key.as_bytes()].concat()
}

/// Stops all the members just after a transaction has deleted one entry, and done `more`. On member 0 it then names `victim`.
async fn stop_after_deletion(more: Transaction, victim: &str) -> Rig {
    let mut rig = with_entry().await;
    let store = store(&rig);
    save_everywhere(&rig, 1).await;
    commit(&store, Transaction::default().put(DELETED, "deleted".into()).put(KEPT, "kept".into())).await;
    (0..3).for_each(|member| signal("STOP", rig.guard_pid(member))); // Sleeping guards do not compact.
    commit(&store, more.delete(only(DELETED))).await;
    rig.takes_a_snapshot(0).await;
    rig.kill_all();
    overwrite(&rig, 0, &tombstone(DELETED), &tombstone(victim)).await;
    rig
}

async fn assert_mended(rig: &Rig) {
    rig.says(0, "replaced a damaged copy").await;
    rig.healed().await;
    let store = store(rig);
    for member in 0..3 {
        let copy = answer(async || Ok(store.read_replica(member, DELETED.into()..only(KEPT).end, 9).await?)).await;
        assert_eq!(copy.unwrap(), [(KEPT.into(), "kept".into())], "member {member}");
    }
}

#[tokio::test]
async fn a_deletion_that_the_log_contradicts_is_found_before_etcd_starts() {
    let mut rig = stop_after_deletion(Transaction::default().put("TEST/pruned", "1".into()), KEPT).await;
    let detail = verdict(&mut rig, 0).await;
    assert!(detail.contains("a deletion names the wrong entry"), "{detail}");
    rig.start_all();
    assert_mended(&rig).await;
}

/// A transaction that puts nothing cannot be told in the log. Member 2 cannot start, so the others must.
async fn two_that_differ() -> Rig {
    let mut rig = stop_after_deletion(Transaction::default(), KEPT).await;
    rig.intercept("etcd", "case $* in *data-2/*) exit 2;; esac");
    rig.start_all();
    make_leader(&rig, 0).await;
    rig
}

#[tokio::test]
#[should_panic(expected = "known issue: the third member's disk does not settle which is right")]
async fn the_third_disk_settles_which_of_two_members_is_right() {
    let rig = two_that_differ().await;
    let has_logged = |member, words| std::fs::read_to_string(rig.log(member)).unwrap().contains(words);
    until("the third has compared them", async || has_logged(2, "its writes differ from member")).await;
    until("it has waited long", async || has_logged(2, "waits to join the others") || has_logged(2, "joining them"))
        .await;
    assert!(has_logged(0, "its writes differ"), "known issue: the third member's disk does not settle which is right");
}

#[tokio::test]
async fn no_member_joins_two_that_have_as_many_entries_but_not_the_same() {
    let rig = two_that_differ().await;
    until("the third member refuses them", async || {
        assert!(!rig.data_dir(2).join("previous").exists(), "it has given its sound copy up");
        std::fs::read_to_string(rig.log(2)).unwrap().contains("its writes differ from member")
    })
    .await;
}

#[tokio::test]
async fn of_two_members_with_other_keys_the_one_that_lacks_a_batch_is_replaced() {
    let mut rig = stop_after_deletion(Transaction::default(), RECORD).await;
    rig.intercept("etcd", "case $* in *data-2/*) exit 2;; esac");
    rig.start_all();
    rig.says(0, "its writes differ").await;
    rig.intercept("etcd", "");
    assert_mended(&rig).await;
    assert_saved(&rig, 1).await;
}

/// The deletion stands for any damage that no check knows, and that has reached both the running members.
#[tokio::test]
async fn a_previous_copy_is_kept_while_it_has_a_record_that_the_ledger_lacks() {
    let mut rig = Rig::running().await;
    save_everywhere(&rig, 1).await;
    rig.takes_a_snapshot(2).await;
    rig.kill(2);
    assert!(holds(&database(&rig, 2), RECORD.as_bytes()));
    commit(&store(&rig), Transaction::default().delete(only(RECORD))).await;
    rig.start(2);
    rig.healed().await;
    until("the guard has judged its previous copy", async || !rig.data_dir(2).join("previous").exists()).await;
    let kept = rig.data_dir(2).join("set-aside/1/member/snap/db");
    assert!(holds(&kept, RECORD.as_bytes()), "the last copy of a record is deleted");
}
