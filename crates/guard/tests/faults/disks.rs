//! Old, empty and damaged disks.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tutti_guard::Error;
use tutti_ledger::credentials::Identity;
use tutti_ledger::etcd::messages::{Operation, Put, Status, Txn};
use tutti_ledger::etcd::{Client, barrier, with_checksum};
use tutti_ledger::store::{Store, StoreError, Transaction};
use tutti_ledger::{Accepted, Address, BackupError};

use crate::bits::store;
use crate::load::{Load, batch};
use crate::rig::{PATIENCE, QUEUE, Rig, answer, signal, until};

/// Leaves all three down, with batch 1 on the disks of 0 and 1 only, and with a copy of 1's disk from before it.
/// Returns the command lines of the three etcd processes.
pub async fn write_to_two(rig: &mut Rig) -> [Vec<u8>; 3] {
    let commands =
        [0, 1, 2].map(|member| fs::read(format!("/proc/{}/cmdline", rig.etcd_pid(member).unwrap())).unwrap());
    rig.kill(2);
    rig.while_paused(1, || rig.keep_copy(1));
    save(rig, 1).await;
    rig.kill_all();
    commands
}

pub async fn save(rig: &Rig, job: u64) {
    let ledger = rig.ledger();
    until("a batch is saved", async || {
        matches!(ledger.campaign("a", "").await.accept(batch(job)).await, Ok(Accepted::New(_) | Accepted::Repeat(_)))
    })
    .await;
}

/// Also waits until the members that the save did not wait for have the batch.
pub async fn save_everywhere(rig: &Rig, job: u64) {
    save(rig, job).await;
    until("every member has the batch", async || rig.ledger().scrub().await == Ok(Vec::new())).await;
}

pub async fn assert_saved(rig: &Rig, job: u64) {
    rig.healed().await;
    let ledger = rig.ledger();
    assert_eq!(answer(async || ledger.body(QUEUE, job).await).await, Ok(Some(batch(job).body)));
}

#[tokio::test]
async fn without_guards_an_old_disk_loses_an_acknowledged_write() {
    let mut rig = Rig::running().await;
    let commands = write_to_two(&mut rig).await;
    rig.put_back_copy(1);
    let _bare = [1, 2].map(|member| {
        let mut words =
            commands[member].split(|&byte| byte == 0).filter(|word| !word.is_empty()).map(OsStr::from_bytes);
        let mut command = tokio::process::Command::new(words.next().unwrap());
        // With no guard there is no lobby, so etcd takes the ports itself.
        let address = &rig.cluster.members[member];
        command.args(words).args([
            "--listen-client-urls",
            &address.client_url(),
            "--listen-peer-urls",
            &address.peer_url(),
        ]);
        command.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap()
    });
    until("the two make a quorum", async || rig.committing().await == [false, true, true]).await;
    let ledger = rig.ledger();
    assert_eq!(answer(async || ledger.batch(QUEUE, 1).await).await, Ok(None));
}

async fn a_bad_disk_waits_for_the_write(spoil: fn(&Rig, usize)) {
    let mut rig = Rig::running().await;
    write_to_two(&mut rig).await;
    spoil(&rig, 1);
    rig.start(1);
    rig.start(2);
    rig.stays_shut().await;
    rig.start(0);
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn an_old_disk_and_a_lagging_one_wait_for_the_write() {
    a_bad_disk_waits_for_the_write(Rig::put_back_copy).await;
}

#[tokio::test]
async fn an_empty_disk_and_a_lagging_one_wait_for_the_write() {
    a_bad_disk_waits_for_the_write(Rig::wipe).await;
}

/// Member 1 alone has the write, and reading its log fails as its guard starts.
#[tokio::test]
async fn a_disk_that_could_not_be_read_is_read_again() {
    let mut rig = Rig::running().await;
    write_to_two(&mut rig).await;
    rig.wipe(0);
    let (log, aside) = (rig.data_dir(1).join("etcd/member/wal"), rig.dir.path().join("wal"));
    fs::rename(&log, &aside).unwrap();
    fs::write(&log, "not a folder").unwrap();
    rig.start_all();
    rig.says(1, "has a damaged disk").await;
    fs::remove_file(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    assert_saved(&rig, 1).await;
}

/// Member 1 alone has the write, and its guard starts before its disk is there.
#[tokio::test]
async fn a_disk_that_is_mounted_late_is_read_again() {
    let mut rig = Rig::running().await;
    write_to_two(&mut rig).await;
    rig.wipe(0);
    let unmounted = rig.dir.path().join("unmounted");
    fs::rename(rig.data_dir(1), &unmounted).unwrap();
    rig.start_all();
    rig.says(1, "has an empty disk").await;
    fs::rename(&unmounted, rig.data_dir(1)).unwrap();
    assert_saved(&rig, 1).await;
}

/// Member 1 alone has the write. An operator's copy of its files stalls before the end of its log, where the write is.
#[tokio::test]
async fn a_disk_that_is_being_copied_back_is_not_read_again() {
    let mut rig = Rig::running().await;
    write_to_two(&mut rig).await;
    rig.wipe(0);
    let whole = rig.dir.path().join("whole");
    fs::rename(rig.data_dir(1), &whole).unwrap();
    rig.start_all();
    rig.says(1, "has an empty disk").await;
    rig.put_back_copy(1); // It keeps the files' old times.
    until("the guard has seen the files", async || {
        fs::read_to_string(rig.log(1)).unwrap().contains("files have changed")
    })
    .await;
    rig.stays_shut().await;

    rig.kill(1);
    rig.wipe(1);
    fs::rename(&whole, rig.data_dir(1)).unwrap();
    rig.start(1);
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn a_member_with_a_ruined_database_is_not_tried_for_ever() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    for member in 0..3 {
        rig.kill_all();
        fs::write(rig.data_dir(member).join("etcd/member/snap/db"), vec![0x5a; 1 << 16]).unwrap();
        rig.start_all();
        assert_saved(&rig, 1).await;
    }
}

#[tokio::test]
async fn a_ruined_database_beside_the_longest_log_is_not_tried_for_ever() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    // With a write at its end, that log could not be passed over just for failing to start.
    let put = Put { key: "TEST/last".into(), value: with_checksum("TEST/last", b"") };
    let write = Txn { success: vec![Operation { put: Some(put), ..Operation::default() }], ..Txn::default() };
    let leader = stop_the_leader_last(&mut rig, write).await;
    fs::write(rig.data_dir(leader).join("etcd/member/snap/db"), vec![0x5a; 1 << 16]).unwrap();
    rig.start_all();
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn a_member_that_cannot_start_is_passed_over_though_its_log_is_the_longest() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    let leader = stop_the_leader_last(&mut rig, barrier()).await;
    // As on a full disk, that member's etcd ends at once, and no reading of its files shows why.
    rig.intercept("etcd", &format!("case $* in *{}/*) exit 1;; esac", rig.data_dir(leader).display()));
    rig.start_all();
    rig.says(leader, "its last start failed").await;
    until("the other two serve the batch", async || rig.ledger().body(QUEUE, 1).await == Ok(Some(batch(1).body))).await;
    fs::remove_file(rig.dir.path().join("etcd")).unwrap();
    assert_saved(&rig, 1).await;
}

/// Leaves all three down, and returns the place of the one with the longest log, which alone has `last`.
async fn stop_the_leader_last(rig: &mut Rig, last: Txn) -> usize {
    let identity = Identity::load(rig.dir.path()).unwrap();
    let etcd = [0, 1, 2].map(|member| Client::new(&rig.cluster.members[member], &identity).unwrap());
    let mut leader = 0;
    until("a member leads, and the others have its log", async || {
        leader = (leader + 1) % 3;
        let leads =
            async || etcd[leader].call(Status {}, Duration::from_secs(3)).await.is_ok_and(|status| status.is_leader());
        leads().await && !rig.working().await.contains(&false) && leads().await
    })
    .await;
    // Left alone, the leader adds an entry to its log that no other member has.
    (1..3).for_each(|step| rig.kill((leader + step) % 3));
    assert!(etcd[leader].call(last, Duration::from_secs(1)).await.is_err());
    rig.kill_all();
    leader
}

#[tokio::test]
async fn one_member_at_a_time_comes_back_with_any_disk_under_load() {
    let mut rig = Rig::running().await;
    let mut load = Load::start(&rig);
    let spoilers: [fn(&Rig, usize); 3] = [Rig::keep_copy, Rig::wipe, Rig::put_back_copy];
    for (spoil, member) in spoilers.into_iter().flat_map(|spoil| [(spoil, 0), (spoil, 1), (spoil, 2)]) {
        rig.kill(member);
        load.advances().await;
        spoil(&rig, member);
        rig.start(member);
        rig.healed().await;
    }
    load.check(&rig).await;
}

#[tokio::test]
async fn a_voter_destroyed_while_another_rejoins_needs_no_command_and_loses_nothing() {
    let mut rig = Rig::running().await;
    assert!(matches!(tutti_guard::recover(&rig.cluster).await, Err(Error::Works)));
    let mut load = Load::start(&rig);
    rig.kill(2);
    rig.wipe(2);
    rig.hold_empty_members();
    rig.start(2);
    until("it has enrolled", async || rig.held_members() > 0).await;
    load.advances().await;
    rig.kill(1);
    rig.kill(2);
    rig.wipe(1);
    rig.release_empty_members();
    rig.start_all();
    load.check(&rig).await;
}

#[tokio::test]
async fn a_recovery_works_when_both_replacements_have_new_addresses() {
    recover_at_new_addresses(&mut Rig::running().await, at_other_ports).await;
}

#[tokio::test]
async fn a_recovery_of_five_works_when_three_replacements_have_new_addresses() {
    recover_at_new_addresses(&mut Rig::five_running().await, at_other_ports).await;
}

fn at_other_ports(old: &Address) -> Address {
    Address { client_port: old.client_port + 5, peer_port: old.peer_port + 5, ..old.clone() }
}

/// Loses a quorum of the members, from the first, and replaces each at the address that `replace` gives for its old one.
pub async fn recover_at_new_addresses(rig: &mut Rig, replace: impl Fn(&Address) -> Address) {
    let lost = rig.cluster.members.len() / 2 + 1;
    save_everywhere(rig, 1).await;
    // Once the survivor has a snapshot, it must reach an empty member to send it that. A log can be fetched.
    let (etcd, snapshots) = (rig.etcd(lost), rig.data_dir(lost).join("etcd/member/snap"));
    until("the survivor has a snapshot", async || {
        join_all((0..50).map(|_| etcd.call(barrier(), Duration::from_secs(3)))).await;
        fs::read_dir(&snapshots).unwrap().any(|file| file.unwrap().path().extension() == Some("snap".as_ref()))
    })
    .await;
    rig.healed().await;
    rig.kill_all();
    for member in 0..lost {
        rig.wipe(member);
        rig.cluster.members[member] = replace(&rig.cluster.members[member]);
    }
    rig.start_all();
    rig.says(0, "tutti ledger recover").await;
    tutti_guard::recover(&rig.cluster).await.unwrap();
    assert_saved(rig, 1).await;
    rig.kill_all();
    rig.start_all();
    assert_saved(rig, 1).await;
}

#[tokio::test]
async fn a_recovery_outlasts_guards_that_forget_its_order() {
    let mut rig = Rig::running().await;
    save_everywhere(&rig, 1).await;
    rig.healed().await;
    rig.kill_all();
    (0..2).for_each(|member| rig.wipe(member));
    rig.hold_empty_members();
    rig.start_all();
    rig.says(0, "tutti ledger recover").await;
    rig.stays_shut().await;
    assert_eq!(rig.held_members(), 0);
    let cluster = rig.cluster.clone();
    let interrupt = async {
        until("an empty member is about to start", async || rig.held_members() > 0).await;
        rig.kill_all();
        rig.release_empty_members();
        rig.start_all();
        Ok(())
    };
    tokio::try_join!(tutti_guard::recover(&cluster), interrupt).unwrap();
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn a_recovery_waits_for_a_slow_guard_and_names_one_that_is_down() {
    let mut rig = Rig::running().await;
    save_everywhere(&rig, 1).await;
    rig.healed().await;
    rig.kill_all();
    (0..2).for_each(|member| rig.wipe(member));
    let refusal = tutti_guard::recover(&rig.cluster).await.unwrap_err();
    assert!(refusal.to_string().contains("no guard that answers"), "{refusal}");

    rig.start_all();
    rig.says(0, "tutti ledger recover").await;
    signal("STOP", rig.guard_pid(2));
    let wake = async {
        // Each of these lasts until a call to that guard has timed out.
        for _ in 0..3 {
            rig.says(2, "no guard that answers").await;
        }
        signal("CONT", rig.guard_pid(2));
        Ok(())
    };
    tokio::try_join!(tutti_guard::recover(&rig.cluster), wake).unwrap();
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn empty_disks_make_no_ledger_until_one_is_ordered_and_restored() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    tutti_guard::init(&rig.cluster).await.unwrap();
    let (survivor, backup) = (rig.ledger(), rig.dir.path().join("backup"));
    answer(async || survivor.bind([7; 32]).await).await.unwrap();
    answer(async || survivor.backup(&backup).await.map_err(ledger_error)).await.unwrap();

    rig.kill_all();
    (0..3).for_each(|member| rig.wipe(member));
    rig.start_all();
    rig.says(0, "tutti ledger init").await;
    rig.stays_shut().await;
    tutti_guard::init(&rig.cluster).await.unwrap();
    assert!(matches!(answer(async || survivor.progress(QUEUE).await).await, Err(tutti_ledger::Error::WentBack(_))));
    rig.ledger().restore(Some(&backup), &[(QUEUE.into(), 3)].into(), |_| "lost".into()).await.unwrap();
    assert_saved(&rig, 1).await;
    let mut tries = 0;
    until("the next batch is saved", async || {
        tries += 1;
        match survivor.campaign("a", "").await.accept(batch(4)).await {
            Err(tutti_ledger::Error::Unavailable(_) | tutti_ledger::Error::Deposed) => return false,
            Ok(Accepted::Repeat(4)) if tries > 1 => {}
            accepted => assert_eq!(accepted, Ok(Accepted::New(4))),
        }
        true
    })
    .await;
}

fn ledger_error(error: BackupError) -> tutti_ledger::Error {
    let BackupError::Ledger(error) = error else { panic!("{error}") };
    error
}

#[tokio::test]
async fn an_init_that_was_cut_short_can_be_run_again() {
    let mut rig = Rig::on_loopback();
    rig.intercept("etcd", "case $* in */data-[12]/*) exec sleep 1000;; esac");
    rig.start_all();
    let log = rig.data_dir(0).join("etcd/member/wal");
    tokio::select! {
        ended = tutti_guard::init(&rig.cluster) => panic!("{ended:?}"),
        () = until("one member has made its log", async || log.exists()) => {}
    }
    rig.kill_all();
    fs::remove_file(rig.dir.path().join("etcd")).unwrap();
    rig.start_all();
    tutti_guard::init(&rig.cluster).await.unwrap();
}

#[tokio::test]
async fn a_leader_knows_that_etcd_is_full() {
    let mut rig = Rig::on_loopback();
    rig.set_hard_quota(16, "");
    let rig = rig.found().await;
    let ledger = rig.ledger();
    let (store, mut job) = (store(&rig), 0);
    until("a leader has no room", async || {
        // If a write is left in doubt the term ends, and the next cannot begin in a full store.
        let Ok(term) = tokio::time::timeout(Duration::from_secs(5), ledger.campaign("a", "")).await else {
            return ledger.is_full();
        };
        loop {
            job += 1;
            store.commit(Transaction::default().put(format!("TEST/{job}"), vec![0; 1 << 20].into())).await.ok();
            match term.accept(batch(job)).await {
                Ok(_) => {}
                Err(error) => return error == tutti_ledger::Error::Full && !term.has_room(QUEUE),
            }
        }
    })
    .await;
}

#[tokio::test]
async fn the_no_space_alarm_lifts_itself() {
    let mut rig = Rig::on_loopback();
    rig.set_hard_quota(16, "");
    let rig = rig.found().await;
    let was_lifted = |member| fs::read_to_string(rig.log(member)).unwrap().contains("the ledger has space again");
    let (ledger, store, mut index) = (rig.ledger(), store(&rig), 0);
    let mut term = ledger.campaign("a", "").await;
    // They belong to no batch, so the term sweeps them.
    until("chunks fill the store", async || {
        if term.lost().now_or_never().is_some() {
            term = tokio::time::timeout(PATIENCE, ledger.campaign("a", "")).await.expect("the store stays full");
        }
        index += 1;
        let key = format!("body/{QUEUE}/{0:016x}/{0:016x}/{index:08x}", 0);
        store.commit(Transaction::default().put(key, vec![0; 1 << 20].into())).await == Err(StoreError::Full)
            || (0..3).any(was_lifted)
    })
    .await;
    until("an alarm is raised and lifted", async || (0..3).any(was_lifted)).await;
    save(&rig, 1).await;
    assert_saved(&rig, 1).await;
}
