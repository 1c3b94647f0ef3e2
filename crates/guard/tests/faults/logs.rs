//! Logs that are damaged or cut short, and databases that cannot be checked.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::bits::{database, verdict};
use crate::disks::{assert_saved, save, write_to_two};
use crate::rig::{Rig, run, until};
use crate::segments::segment;

/// Member 2 lags, and member 0's disk is lost. So member 1 alone has the batch, after the place where its log is spoilt.
async fn assert_guards_wait(spoil: fn(&mut Vec<u8>, usize)) {
    let mut rig = Rig::running().await;
    let before_the_batch = *segment(&rig, 1).2.last().unwrap();
    rig.healed().await;
    rig.kill(2);
    save(&rig, 1).await;
    rig.takes_a_snapshot(1).await;
    rig.kill_all();
    rig.wipe(0);
    let (path, whole, _) = segment(&rig, 1);
    let mut spoilt = whole.clone();
    spoil(&mut spoilt, before_the_batch);
    fs::write(&path, spoilt).unwrap();
    assert_wait_for_whole_log(&mut rig, "has a damaged disk", &path, &whole).await;
}

async fn assert_wait_for_whole_log(rig: &mut Rig, words: &str, path: &Path, whole: &[u8]) {
    let detail = verdict(rig, 1).await;
    assert!(detail.contains(words), "{detail}");
    rig.start_all();
    rig.says(2, "no disk that can lead is sure to hold the last writes").await;

    rig.kill(1);
    fs::write(path, whole).unwrap();
    rig.start(1);
    assert_saved(rig, 1).await;
}

#[tokio::test]
async fn half_a_log_does_not_vouch_for_a_member_that_lags() {
    assert_guards_wait(Vec::truncate).await;
}

#[tokio::test]
async fn a_log_with_a_bad_bit_does_not_vouch_for_a_member_that_lags() {
    assert_guards_wait(|log, frame| log[frame + 12] ^= 1).await;
}

#[tokio::test]
async fn a_database_that_cannot_be_read_does_not_pass_for_a_sound_one() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    rig.takes_a_snapshot(0).await;
    // The running etcd has the file open, and notices nothing.
    fs::remove_file(database(&rig, 0)).unwrap();
    rig.says(0, "replaced a damaged copy (etcd's database cannot be checked").await;

    rig.healed().await;
    rig.takes_a_snapshot(1).await;
    rig.kill_all();
    fs::remove_file(database(&rig, 1)).unwrap();
    let detail = verdict(&mut rig, 1).await;
    assert!(detail.contains("has a damaged disk (etcd's database cannot be checked"), "{detail}");
    rig.start_all();
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn a_note_of_a_flaw_counts_though_it_cannot_be_read() {
    let mut rig = Rig::running().await;
    rig.kill_all();
    fs::create_dir(rig.data_dir(0).join("etcd/flaw")).unwrap();
    let detail = verdict(&mut rig, 0).await;
    assert!(detail.contains("has a damaged copy (its writes differ"), "{detail}");
}

#[tokio::test]
async fn a_bad_bit_in_a_running_members_log_is_found_and_the_copy_replaced() {
    let rig = Rig::running().await;
    save(&rig, 1).await;
    let (path, bytes, frames) = segment(&rig, 0);
    let at = frames[5] + 12;
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
    rig.says(0, "replaced a damaged copy (the log is damaged").await;
    assert_saved(&rig, 1).await;
}

/// The database is up to 100 ms behind the log, so it does not show that the log's last writes are gone.
#[tokio::test]
async fn a_log_that_has_lost_only_its_last_writes_does_not_vouch_for_a_member_that_lags() {
    let mut rig = Rig::running_with_no_snapshots().await;
    until("its guard has seen the log", async || rig.data_dir(1).join("etcd/full-length").exists()).await;
    rig.kill(2);
    let ((path, _, frames), old_database) =
        rig.while_paused(1, || (segment(&rig, 1), fs::read(database(&rig, 1)).unwrap()));
    until("the log is past that database", async || segment(&rig, 1).2.len() > frames.len() + 20).await;
    let before_the_batch = *segment(&rig, 1).2.last().unwrap();
    save(&rig, 1).await;
    rig.kill_all();
    rig.wipe(0);
    fs::write(database(&rig, 1), old_database).unwrap();
    let whole = fs::read(&path).unwrap();
    fs::write(&path, &whole[..before_the_batch]).unwrap();
    assert_wait_for_whole_log(&mut rig, "has a damaged disk (the log's last file is cut short", &path, &whole).await;
}

/// Member 2 lags, and member 1's disk is old. So the disk that hangs is the only one with the batch.
#[tokio::test]
async fn a_disk_that_hangs_is_named_and_waited_for() {
    let mut rig = Rig::running().await;
    write_to_two(&mut rig).await;
    rig.put_back_copy(1);
    // Opening a pipe waits for its other end.
    let pipe = rig.data_dir(0).join("etcd/recovery");
    run(&format!("mkfifo {}", pipe.display()));
    rig.start_all();
    let has_noticed = async || fs::read_to_string(rig.log(0)).unwrap().contains("disk does not answer");
    until("its guard has noticed", has_noticed).await;
    rig.stays_shut().await;
    rig.says(0, "has a disk that hangs").await;
    rig.says(1, "waits for the disk that hangs").await;

    let mut other_end = fs::File::options().write(true).open(&pipe).unwrap();
    fs::remove_file(pipe).unwrap();
    writeln!(other_end, "0 0 {:08x}", crc32c::crc32c(b"0 0")).unwrap(); // The sound line for no recovery.
    drop(other_end);
    rig.healed().await;
    assert_saved(&rig, 1).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: two sound disks wait for the one that hangs")]
async fn two_members_start_after_a_stop_of_all_though_the_third_disk_hangs() {
    let mut rig = Rig::running().await;
    rig.kill_all();
    run(&format!("mkfifo {}", rig.data_dir(0).join("etcd/recovery").display()));
    rig.start_all();
    let mut members = Vec::new();
    until("the others start, or say why not", async || {
        members = tutti_guard::status(&rig.cluster).await.unwrap();
        members[1].commits || members[1].detail.contains("waits for the disk that hangs")
    })
    .await;
    assert!(members[1].commits, "known issue: two sound disks wait for the one that hangs");
}
