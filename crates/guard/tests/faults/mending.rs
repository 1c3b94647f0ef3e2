//! Damage that has reached every running member is mended from an earlier copy.

use tutti_ledger::etcd::messages::{Operation, Txn};
use tutti_ledger::store::{Store, Transaction};

use crate::bits::{FLIPPED, VALUE, assert_whole, commit, make_leader, outgrow_the_log, overwrite, store, with_entry};
use crate::rig::{PATIENCE, Rig, pause_with_descendants, signal, until};

fn has_logged(rig: &Rig, member: usize, words: &str) -> bool {
    std::fs::read_to_string(rig.log(member)).unwrap().contains(words)
}

/// Member 2 joins the others, which both have `damaged` in the place of `sound`.
async fn join_with_a_sound_disk(sound: &[u8], damaged: &[u8]) -> Rig {
    let mut rig = with_entry().await;
    rig.takes_a_snapshot(2).await;
    rig.kill(2);
    for member in [0, 1] {
        overwrite(&rig, member, sound, damaged).await;
        rig.says(member, "fails its checksum").await;
    }
    rig.start(2);
    until("it joins", async || has_logged(&rig, 2, "joining them")).await;
    rig
}

#[tokio::test]
async fn a_member_with_a_sound_disk_mends_the_others_before_it_joins_them() {
    let rig = join_with_a_sound_disk(VALUE, FLIPPED).await;
    assert!(has_logged(&rig, 2, "mended an entry"), "it has given a sound copy up for a damaged one");
    assert_whole(&rig, &[]).await;
}

/// etcd sends its leader's database to a member that lags far, and asks no guard.
#[tokio::test]
async fn a_sound_database_that_etcd_replaces_with_a_damaged_one_mends_both() {
    let mut rig = with_entry().await;
    rig.takes_a_snapshot(1).await;
    make_leader(&rig, 2).await;
    let paused = pause_with_descendants(rig.guard_pid(1).unwrap());
    outgrow_the_log(&store(&rig)).await;
    outgrow_the_log(&store(&rig)).await; // The first entries wait in its sockets.
    overwrite(&rig, 0, VALUE, FLIPPED).await;
    rig.kill(2);
    paused.into_iter().rev().for_each(|pid| signal("CONT", Some(pid)));
    until("it has mended the entry", async || has_logged(&rig, 1, "mended an entry")).await;
    rig.wipe(2);
    rig.start(2);
    assert_whole(&rig, &[]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a damaged key is not mended")]
async fn a_key_that_every_running_member_has_damaged_is_mended() {
    let rig = join_with_a_sound_disk(b"\x0aTEST/entry", b"\x0aTEST/entrx").await;
    assert!(has_logged(&rig, 2, "mended an entry"), "known issue: a damaged key is not mended");
}

/// The two writes leave what damage to both disks would: a bad seat, and a later heartbeat.
#[tokio::test]
#[should_panic(expected = "known issue: a damaged seat waits for the third member")]
async fn a_seat_that_both_running_members_have_damaged_is_vacated() {
    let mut rig = Rig::running().await;
    rig.kill(2);
    let damage = Txn { success: vec![Operation::put("seat".into(), "damaged".into())], ..Txn::default() };
    until("the seat is damaged", async || rig.etcd(0).call(damage.clone(), PATIENCE).await.is_ok()).await;
    let store = store(&rig);
    commit(&store, Transaction::default().put("seat/beat", "later".into())).await;
    assert!(store.correct("seat").await.is_ok(), "known issue: a damaged seat waits for the third member");
}
