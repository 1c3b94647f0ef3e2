//! Damage that has reached every running member is mended from an earlier copy.

use crate::bits::{FLIPPED, VALUE, assert_whole, make_leader, outgrow_the_log, overwrite, store, with_entry};
use crate::rig::{Rig, signal, until};
use crate::snapshots::pause_with_descendants;

fn has_logged(rig: &Rig, member: usize, words: &str) -> bool {
    std::fs::read_to_string(rig.log(member)).unwrap().contains(words)
}

#[tokio::test]
async fn a_member_with_a_sound_disk_mends_the_others_before_it_joins_them() {
    let mut rig = with_entry().await;
    rig.takes_a_snapshot(2).await;
    rig.kill(2);
    for member in [0, 1] {
        overwrite(&rig, member, VALUE, FLIPPED).await;
        rig.says(member, "fails its checksum").await;
    }
    rig.start(2);
    until("it joins", async || has_logged(&rig, 2, "joining them")).await;
    assert!(has_logged(&rig, 2, "mended an entry"), "it has given a sound copy up for a damaged one");
    assert_whole(&rig, &[]).await;
}

/// etcd sends its leader's database to a member that lags far, and asks no guard.
#[tokio::test]
async fn a_sound_database_that_etcd_replaces_with_a_damaged_one_mends_both() {
    let mut rig = with_entry().await;
    rig.takes_a_snapshot(1).await;
    make_leader(&rig, 2).await;
    let paused = pause_with_descendants(rig.guard_pid(1).unwrap()).await;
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
