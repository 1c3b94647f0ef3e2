//! A guard deletes no copy that holds more than the ledger.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use tutti_ledger::etcd::barrier;
use tutti_ledger::etcd::messages::{Operation, Put, Txn};
use tutti_ledger::store::{Store, Transaction, only};

use crate::bits::{commit, database, offsets, store};
use crate::disks::{assert_saved, save};
use crate::load::batch;
use crate::rig::{PATIENCE, QUEUE, Rig, answer, until};

const HALT: &str = "progress/halt";

/// Whether any file in a folder holds the body of this job.
fn holds_body(folder: &Path, job: u64) -> bool {
    let pattern = String::from_iter(batch(job).body[..64].iter().map(|byte| format!("\\x{byte:02x}")));
    let mut grep = std::process::Command::new("grep");
    grep.env("LC_ALL", "C").args(["-rqaP", &pattern]).arg(folder).status().unwrap().success()
}

/// Restarts a member, and waits until its guard has dealt with its previous copy.
async fn restart(rig: &mut Rig, member: usize) {
    rig.kill(member);
    rig.start(member);
    rig.healed().await;
    until("its previous copy is settled", async || !rig.data_dir(member).join("previous").exists()).await;
}

/// Saves a batch, and leaves the ledger halted.
async fn save_and_halt(rig: &Rig, job: u64) {
    let store = store(rig);
    commit(&store, Transaction::default().delete(only(HALT))).await;
    save(rig, job).await;
    commit(&store, Transaction::default().put(HALT, "".into())).await;
    rig.healed().await;
}

/// A halted ledger with one batch, which member 1 also has in the database of `set-aside/1`.
async fn with_a_copy_set_aside() -> Rig {
    let mut rig = Rig::running().await;
    save_and_halt(&rig, 1).await;
    rig.takes_a_snapshot(1).await;
    restart(&mut rig, 1).await;
    rig
}

/// Each copy may take all the disk that a member is promised. The halt keeps the old one in sight: otherwise it goes once
/// the new one has been scrubbed.
#[tokio::test]
#[should_panic(expected = "known issue: a restarted member holds two copies")]
async fn a_restarted_member_needs_disk_for_only_one_copy() {
    let rig = with_a_copy_set_aside().await;
    assert!(database(&rig, 1).exists());
    let old = rig.data_dir(1).join("set-aside/1/member/snap/db");
    assert!(!old.exists(), "known issue: a restarted member holds two copies");
}

/// The ledger goes back and then grows again, with no coordinator that remembers enough to halt it.
#[tokio::test]
async fn a_disk_that_holds_more_than_the_running_members_is_kept_and_can_be_gone_on_from() {
    const LOST: u64 = 0x0123_4567_89ab_cdef;
    let mut rig = Rig::running().await;
    rig.kill_all();
    (0..2).for_each(|member| rig.keep_copy(member));
    rig.start_all();
    rig.healed().await;
    save(&rig, LOST).await;
    let has_it = async || rig.etcd(2).call(barrier(), PATIENCE).await.is_ok();
    until("the third member has applied it", has_it).await;
    rig.kill_all();
    let (third, good) = (rig.data_dir(2), rig.dir.path().join("good"));
    fs::rename(&third, &good).unwrap();
    (0..2).for_each(|member| rig.put_back_copy(member));
    rig.start_all();
    rig.healed().await;
    for job in 1..=3 {
        save(&rig, job).await;
    }

    rig.kill(2);
    rig.wipe(2);
    fs::rename(&good, &third).unwrap();
    for _ in 0..2 {
        restart(&mut rig, 2).await;
        assert!(holds_body(&third, LOST), "the only copy of a saved batch is gone");
    }
    rig.says(2, "set-aside/").await;

    // What docs/ledger.md says to do with it.
    rig.kill_all();
    (0..2).for_each(|member| rig.wipe(member));
    fs::remove_dir_all(third.join("etcd")).unwrap();
    let mut kept = fs::read_dir(third.join("set-aside")).unwrap().map(|entry| entry.unwrap().path());
    fs::rename(kept.find(|copy| holds_body(copy, LOST)).unwrap(), third.join("etcd")).unwrap();
    rig.start_all();
    rig.says(0, "tutti ledger recover").await;
    tutti_guard::recover(&rig.cluster).await.unwrap();
    let ledger = rig.ledger();
    assert_eq!(answer(async || ledger.body(QUEUE, 1).await).await, Ok(Some(batch(LOST).body)));
}

#[tokio::test]
async fn a_copy_whose_changes_the_ledger_has_is_deleted() {
    let mut rig = Rig::running().await;
    let set_aside = rig.data_dir(1).join("set-aside");
    let mut job = 0;
    // If a save is tried twice, the log may end in the try that failed. The guard then cannot tell, and keeps the copy.
    until("a restart leaves no copy behind", async || {
        job += 1;
        fs::remove_dir_all(&set_aside).ok();
        save(&rig, job).await;
        restart(&mut rig, 1).await;
        !set_aside.exists()
    })
    .await;
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn restarts_under_a_halted_ledger_do_not_fill_the_disk() {
    const JOBS: [u64; 2] = [0x0123_4567_89ab_cdef, 0x1123_4567_89ab_cdef];
    const RESTARTS: usize = 5;
    // The first may have been killed before its database had the batch, and the second may lack a write that failed.
    const COPIES_MAX: usize = 3;
    let mut rig = Rig::running().await;
    let [previous, set_aside] = ["previous", "set-aside"].map(|folder| rig.data_dir(1).join(folder));
    let count = || [&previous, &set_aside].into_iter().flat_map(fs::read_dir).flatten().count();
    save_and_halt(&rig, JOBS[0]).await;
    for _ in 0..RESTARTS {
        restart(&mut rig, 1).await;
    }
    assert!(count() <= COPIES_MAX, "restarts have left {} copies", count());

    // A copy with one more batch is kept all the same, also through restarts that are cut short.
    let before = count();
    save_and_halt(&rig, JOBS[1]).await;
    let log = rig.data_dir(1).join("etcd/member/wal");
    for _ in 0..RESTARTS {
        rig.kill(1);
        fs::create_dir_all(rig.data_dir(1).join("etcd/seen")).unwrap();
        rig.start(1);
        until("a new copy has a log", async || !rig.data_dir(1).join("etcd/seen").exists() && log.exists()).await;
    }
    assert!(count() <= before + COPIES_MAX, "restarts that were cut short have left {} copies", count() - before);
    restart(&mut rig, 1).await;
    assert!(JOBS.iter().all(|&job| holds_body(&set_aside, job)), "a copy that held more is gone");
}

#[tokio::test]
async fn a_kept_copy_that_etcd_could_not_go_on_from_stands_for_no_other() {
    let mut rig = with_a_copy_set_aside().await;
    let set_aside = rig.data_dir(1).join("set-aside");
    let kept = Vec::from_iter(fs::read_dir(&set_aside).unwrap().map(|copy| copy.unwrap().path()));
    for path in kept.iter().map(|copy| copy.join("member/snap/db")) {
        let mut database = fs::read(&path).unwrap();
        // The index of the last applied entry is now far past the log's end, so etcd would skip every write.
        offsets(&path, b"consistent_index").into_iter().for_each(|at| database[at + 19] ^= 1);
        fs::write(path, database).unwrap();
    }
    restart(&mut rig, 1).await;
    assert!(fs::read_dir(set_aside).unwrap().count() > kept.len(), "a sound copy is gone, and a damaged one is kept");
}

/// etcd saves the leader's database beside its own, notes that in its log, and only then renames it.
#[tokio::test]
async fn a_database_that_has_just_come_from_the_leader_counts() {
    const JOB: u64 = 0x0123_4567_89ab_cdef;
    let mut rig = with_a_copy_set_aside().await;
    save_and_halt(&rig, JOB).await;
    rig.takes_a_snapshot(1).await;
    rig.kill(1);
    let (folder, set_aside) = (rig.data_dir(1).join("etcd/member/snap"), rig.data_dir(1).join("set-aside"));
    for index in rig.snapshots(1) {
        fs::copy(folder.join("db"), folder.join(format!("{index}.snap.db"))).unwrap();
    }
    fs::copy(set_aside.join("1/member/snap/db"), folder.join("db")).unwrap();
    restart(&mut rig, 1).await;
    assert!(holds_body(&set_aside, JOB), "a copy that held more is gone");
}

/// The ledger here goes back to before the second restore, as it does on old disks, and is halted again.
#[tokio::test]
async fn a_copy_that_a_restore_has_erased_stands_only_for_another_such() {
    const JOB: u64 = 0x0123_4567_89ab_cdef;
    const RESTARTS: usize = 3;
    let mut rig = Rig::running().await;
    let (store, set_aside) = (store(&rig), rig.data_dir(1).join("set-aside"));
    let count = || fs::read_dir(&set_aside).into_iter().flatten().count();
    // A late copy of one step must not undo the next.
    let write_once = async |step: &str, write: Transaction| {
        let write = write.check(step, None).put(step, "done".into());
        until("a write is applied", async || store.commit(write.clone()).await.is_ok()).await;
    };
    let restart_after = async |rig: &mut Rig, step: &str, write: Transaction| {
        write_once(step, write).await;
        rig.takes_a_snapshot(1).await;
        restart(rig, 1).await;
    };
    // What a restore writes first, and what it writes last. The first is `Binding::Restoring`.
    let restoring = [&[0], &tutti_ledger::digest(&[0])[..8]].concat();
    let erase = Transaction::default().put("binding", restoring.into()).delete("body/".into().."body0".into());
    let open = Transaction::default().put("progress/restore", "the first".into()).delete(only("binding"));
    write_once("TEST/1", open.put(HALT, "".into())).await;
    restart_after(&mut rig, "TEST/2", erase).await;
    for _ in 0..RESTARTS {
        restart(&mut rig, 1).await;
    }
    assert!(count() < RESTARTS, "restarts have left {} copies", count());

    let restored = Transaction::default().put("body/1", batch(JOB).body).put("progress/restore", "the first".into());
    restart_after(&mut rig, "TEST/3", restored.delete(only("binding"))).await;
    assert!(holds_body(&set_aside, JOB), "a whole copy is gone, and an erased one is kept");
}

#[tokio::test]
async fn a_damaged_copy_is_not_set_aside_if_the_damage_can_hide_no_change() {
    const VALUE: &[u8] = b"written before the last change";
    let mut rig = Rig::running().await;
    commit(&store(&rig), Transaction::default().put("TEST/entry", VALUE.into())).await;
    save(&rig, 1).await;
    rig.takes_a_snapshot(1).await;
    rig.kill(1);
    let (path, mut bytes) = (database(&rig, 1), fs::read(database(&rig, 1)).unwrap());
    offsets(&path, VALUE).into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(path, bytes).unwrap();
    restart(&mut rig, 1).await;
    rig.says(1, "TEST/entry fails its checksum").await;
    assert!(!rig.data_dir(1).join("set-aside").exists(), "a failing disk would fill with such copies");
}

#[tokio::test]
async fn restarts_under_damage_that_every_member_has_do_not_fill_the_disk() {
    const RESTARTS: usize = 5;
    const COPIES_MAX: usize = 3;
    let mut rig = Rig::running().await;
    let folders = ["previous", "set-aside"].map(|folder| rig.data_dir(1).join(folder));
    // A bit has flipped on the way to etcd, so the value has no checksum that fits.
    let put = Put { key: "TEST/entry".into(), value: "damaged".into() };
    let write = Txn { success: vec![Operation { put: Some(put), ..Operation::default() }], ..Txn::default() };
    until("it is written", async || rig.etcd(0).call(write.clone(), PATIENCE).await.is_ok()).await;
    for _ in 0..RESTARTS {
        rig.takes_a_snapshot(1).await;
        rig.kill(1);
        rig.start(1);
        until("it votes again", async || rig.etcd(1).call(barrier(), Duration::from_secs(3)).await.is_ok()).await;
    }
    let count = folders.iter().flat_map(fs::read_dir).flatten().count();
    assert!(count <= COPIES_MAX, "restarts have left {count} copies");
}

/// A tool such as `cp -r` makes two files of the database's two names, and the second then becomes a previous copy too.
#[tokio::test]
async fn a_database_with_no_log_is_not_kept_in_the_place_of_the_whole_old_copy() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    let copy = rig.data_dir(1).join("etcd");
    let pin = copy.join("pinned/member/snap/db");
    until("the database has a second name", async || pin.exists()).await;
    rig.kill(1);
    fs::remove_file(&pin).unwrap();
    fs::copy(database(&rig, 1), pin).unwrap();
    let mark = fs::File::create(copy.join("mark")).unwrap();
    rig.start(1);
    let watch = async {
        loop {
            let is_kept = mark.metadata().unwrap().nlink() > 0;
            if !copy.join("mark").exists() && copy.join("member/wal").exists() {
                break;
            }
            assert!(is_kept, "the old copy is gone before the new one has a log");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(PATIENCE, watch).await.expect("a new copy gets a log");
    assert_saved(&rig, 1).await;
}
