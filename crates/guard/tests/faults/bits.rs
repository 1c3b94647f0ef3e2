//! Flipped bits in one member's database. `harness/bits.py` tries a thousand more.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use prost::Message;
use tokio::time::{sleep, timeout};
use tutti_ledger::credentials::Identity;
use tutti_ledger::etcd::messages::{Compare, KeyValue, MemberList, MoveLeader, Operation, Put, Status, Txn};
use tutti_ledger::etcd::{Client, barrier, with_checksum};
use tutti_ledger::store::{EtcdStore, Store, Transaction, only};

use crate::disks::{assert_saved, save};
use crate::load::Load;
use crate::rig::{PATIENCE, Rig, answer, signal, until};

/// An entry of the tests' own, beside the ledger's.
const KEY: &str = "TEST/entry";
pub const VALUE: &[u8] = b"a value that stays the same";
pub const FLIPPED: &[u8] = b"a value that stays the samd";

pub fn store(rig: &Rig) -> EtcdStore {
    EtcdStore::new(&rig.cluster.members, &Identity::load(rig.dir.path()).unwrap()).unwrap()
}

pub async fn commit(store: &EtcdStore, write: Transaction) {
    until("a write is applied", async || store.commit(write.clone()).await == Ok(true)).await;
}

/// A running ledger that holds the entry on all its disks.
pub async fn with_entry() -> Rig {
    add_entry(Rig::running().await).await
}

async fn add_entry(rig: Rig) -> Rig {
    // etcd keeps a copy of a database as small as one entry in its memory, and would write that over a flipped bit.
    let write = Transaction::default().put(KEY, VALUE.into()).put("TEST/ballast", vec![0; 8192].into());
    commit(&store(&rig), write).await;
    until("the entry is on every disk", async || (0..3).all(|member| holds(&database(&rig, member), VALUE))).await;
    rig
}

/// Writes `key` on condition that the entry has its value, as the ledger's fenced writes do.
async fn write_fenced(store: &EtcdStore, key: &str) {
    commit(store, Transaction::default().check(KEY, Some(VALUE.into())).put(key, "fenced".into())).await;
}

pub fn database(rig: &Rig, member: usize) -> PathBuf {
    rig.data_dir(member).join("etcd/member/snap/db")
}

pub fn offsets(file: &Path, bytes: &[u8]) -> Vec<usize> {
    let all = fs::read(file).unwrap_or_default();
    (0..all.len()).filter(|&at| all[at..].starts_with(bytes)).collect()
}

pub fn holds(file: &Path, bytes: &[u8]) -> bool {
    !offsets(file, bytes).is_empty()
}

/// Overwrites `old` wherever a member's database holds it. etcd maps the file, so it sees that at once.
pub async fn overwrite(rig: &Rig, member: usize, old: &[u8], new: &[u8]) {
    let path = database(rig, member);
    // etcd moves pages as it writes, so a whole copy may appear just after the search.
    until("the member holds only the new bytes", async || {
        sleep(Duration::from_millis(200)).await;
        let found = offsets(&path, old);
        tutti_testing::overwrite_beside(rig.etcd_pid(member).as_slice(), &path, &found, old, new);
        found.is_empty() && holds(&path, new)
    })
    .await;
}

/// Returns etcd's term in which the member leads.
pub async fn make_leader(rig: &Rig, member: usize) -> u64 {
    let (identity, deadline) = (Identity::load(rig.dir.path()).unwrap(), Duration::from_secs(3));
    let etcd: Vec<_> = rig.cluster.members.iter().map(|member| Client::new(member, &identity).unwrap()).collect();
    let mut term = 0;
    until("the member leads", async || {
        let Ok(status) = etcd[member].call(Status {}, deadline).await else { return false };
        for other in etcd.iter().filter(|_| !status.is_leader()) {
            other.call(MoveLeader { target_id: status.header.member_id }, deadline).await.ok();
        }
        term = status.raft_term;
        status.is_leader()
    })
    .await;
    term
}

/// So many writes make etcd send its database to a new member, and not its log.
pub async fn outgrow_the_log(store: &EtcdStore) {
    let write = async |_| commit(store, Transaction::default().put("TEST/filler", "".into())).await;
    for _ in 0..60 {
        futures::future::join_all((0..100).map(write)).await;
    }
}

/// Checks that each member's own copy has the entry, and each of `fenced`.
pub async fn assert_whole(rig: &Rig, fenced: &[&str]) {
    rig.healed().await;
    let store = store(rig);
    for member in 0..3 {
        let expected = fenced.iter().map(|&key| (key, &b"fenced"[..])).chain([(KEY, VALUE)]);
        for (key, value) in expected {
            let mut copy = None;
            until("the member answers", async || {
                copy = store.read_replica(member, only(key), 1).await.ok();
                copy.is_some()
            })
            .await;
            assert_eq!(copy.unwrap(), [(key.to_owned(), value.into())], "member {member}");
        }
    }
}

#[tokio::test]
async fn a_member_that_skips_writes_is_named_and_mended_and_restarts_lose_nothing() {
    let mut rig = with_entry().await;
    let mut load = Load::start(&rig);
    // While its guard sleeps, clients go round the member, though it is the one that they ask first.
    make_leader(&rig, 0).await;
    signal("STOP", rig.guard_pid(0));
    overwrite(&rig, 0, VALUE, FLIPPED).await;
    let store = store(&rig);
    write_fenced(&store, "TEST/1").await;
    assert_eq!(answer(async || Ok(store.read(only("TEST/1"), 1).await?)).await.unwrap().len(), 1);
    load.advances().await;
    // Others' writes have now carried the member's count of writes past any that this client has seen.
    assert_eq!(answer(async || Ok(store.read(only("TEST/1"), 1).await?)).await.unwrap().len(), 1);
    signal("CONT", rig.guard_pid(0));

    rig.says(0, "TEST/entry fails its checksum").await;
    for member in [2, 1, 0] {
        rig.healed().await;
        rig.terminate(member);
        rig.start(member);
    }
    assert_whole(&rig, &["TEST/1"]).await;
    load.check(&rig).await;
}

/// Another client's writes take the member past the last revision that the reader has seen.
#[tokio::test]
async fn later_writes_do_not_hide_that_a_member_has_skipped_one() {
    let rig = with_entry().await;
    let [reader, other] = [store(&rig), store(&rig)];
    commit(&reader, Transaction::default().put("TEST/1", "old".into())).await;
    signal("STOP", rig.guard_pid(0));
    overwrite(&rig, 0, VALUE, FLIPPED).await;
    write_fenced(&other, "TEST/1").await; // A client that sees the member skip the write distrusts the member.
    // A sound member may answer first in any one round.
    for _ in 0..50 {
        make_leader(&rig, 0).await;
        for _ in 0..20 {
            commit(&other, Transaction::default().put("TEST/2", "other".into())).await;
        }
        let found = answer(async || Ok(reader.read(only("TEST/1"), 1).await?)).await.unwrap();
        assert_eq!(found[0].1, "fenced", "a member that has skipped a write is believed");
    }
}

/// A write between a sound member's listing and the other's answer makes that answer the later one.
#[tokio::test(flavor = "multi_thread")]
async fn writes_during_a_read_do_not_hide_that_a_member_lacks_an_entry() {
    let rig = with_entry().await;
    let [reader, other] = [store(&rig), store(&rig)];
    let read = async || answer(async || Ok(reader.read(only("TEST/1"), 1).await?)).await.unwrap();
    make_leader(&rig, 0).await;
    for _ in 0..10 {
        read().await; // The reader comes to trust the member.
    }
    signal("STOP", rig.guard_pid(0));
    overwrite(&rig, 0, VALUE, FLIPPED).await;
    write_fenced(&other, "TEST/1").await;
    let keep_writing = async |_| loop {
        commit(&other, Transaction::default().put("TEST/2", "other".into())).await;
    };
    let keep_reading = async {
        for _ in 0..100 {
            assert_eq!(read().await.len(), 1, "a member that has skipped a write is believed");
        }
    };
    tokio::select! {
        _ = futures::future::join_all((0..8).map(keep_writing)) => {}
        () = keep_reading => {}
    }
}

#[tokio::test]
async fn a_change_is_seen_in_one_call_only_if_all_of_it_is_as_meant() {
    let rig = with_entry().await;
    let store = store(&rig);
    let is_seen = async |key: &str, value: &'static [u8]| {
        let entries = [("TEST/ballast".into(), vec![0; 8192].into()), (key.into(), value.into())];
        answer(async || Ok(store.is_seen_to_hold(&entries).await?)).await.unwrap()
    };
    assert!(is_seen(KEY, VALUE).await);
    assert!(!is_seen(KEY, FLIPPED).await && !is_seen("TEST/absent", b"").await);
}

#[tokio::test]
async fn a_member_whose_writes_differ_is_mended_though_its_checksums_hold() {
    let rig = with_entry().await;
    signal("STOP", rig.guard_pid(1));
    let store = store(&rig);
    // A commit that was under way may write the old value back, however late.
    let serves_it = async || {
        overwrite(&rig, 1, &with_checksum(KEY, VALUE), &with_checksum(KEY, FLIPPED)).await;
        store.read_replica(1, only(KEY), 1).await.is_ok_and(|copy| copy[0].1 == FLIPPED)
    };
    until("the member answers with the new value", serves_it).await;
    // To a client the member's refusal looks sound, so the write goes through another.
    make_leader(&rig, 0).await;
    write_fenced(&self::store(&rig), "TEST/1").await;

    // A new client, which asks that member first, does not take its word that the entry is missing.
    let mut members = rig.cluster.members.clone();
    members.swap(0, 1);
    let newcomer = EtcdStore::new(&members, &Identity::load(rig.dir.path()).unwrap()).unwrap();
    until("it gets an answer", async || {
        newcomer.read(only("TEST/1"), 1).await.inspect(|found| assert_eq!(found.len(), 1)).is_ok()
    })
    .await;
    signal("CONT", rig.guard_pid(1));
    rig.says(1, "replaced a damaged copy (its writes differ").await;
    assert_whole(&rig, &["TEST/1"]).await;
}

/// The member's entry stands for a seat that the member has kept, since a bad bit in a condition made it skip a bid.
#[tokio::test]
async fn a_write_that_only_one_member_has_applied_does_not_read_back() {
    let rig = with_entry().await;
    signal("STOP", rig.guard_pid(0));
    let deposed = store(&rig);
    until("the member answers with the other value", async || {
        overwrite(&rig, 0, &with_checksum(KEY, VALUE), &with_checksum(KEY, FLIPPED)).await;
        deposed.read_replica(0, only(KEY), 1).await.is_ok_and(|copy| copy[0].1 == FLIPPED)
    })
    .await;
    until("the member has taken a write", async || {
        make_leader(&rig, 0).await;
        let write = Transaction::default().check(KEY, Some(FLIPPED.into())).put("TEST/ballast", "deposed".into());
        deposed.commit(write).await == Ok(true)
    })
    .await;
    let written = vec![("TEST/ballast".to_owned(), "deposed".into())];
    let (is_seen, read) = tokio::join!(deposed.is_seen_to_hold(&written), deposed.read(only("TEST/ballast"), 1));
    assert!(is_seen != Ok(true) && read != Ok(written), "one member's word is taken against two");
}

#[tokio::test]
async fn a_bad_bit_in_an_entrys_revision_stops_no_read_and_is_found() {
    let mut rig = with_entry().await;
    let range = tutti_ledger::etcd::requests::range(&only(KEY), 1, true);
    let sound = rig.etcd(0).call(range, PATIENCE).await.unwrap().kvs.remove(0);
    let damaged = KeyValue { mod_revision: sound.mod_revision ^ 1, ..sound.clone() };
    rig.kill(2);
    overwrite(&rig, 0, &sound.encode_to_vec(), &damaged.encode_to_vec()).await;
    let store = store(&rig);
    assert_eq!(answer(async || Ok(store.read(only(KEY), 1).await?)).await.unwrap()[0].1, VALUE);
    rig.start(2);
    rig.says(0, "replaced a damaged copy (in etcd's database, an entry is under the wrong revision").await;
    assert_whole(&rig, &[]).await;
}

/// etcd itself copies its leader's database, damage and all, to a member that lags far behind.
#[tokio::test]
async fn two_members_with_the_same_damage_do_not_outvote_the_sound_one() {
    let rig = with_entry().await;
    make_leader(&rig, 2).await;
    for member in [0, 1] {
        signal("STOP", rig.guard_pid(member));
        overwrite(&rig, member, VALUE, FLIPPED).await;
    }
    write_fenced(&store(&rig), "TEST/1").await;
    [0, 1].into_iter().for_each(|member| signal("CONT", rig.guard_pid(member)));
    rig.says(0, "replaced a damaged copy").await;
    rig.says(1, "replaced a damaged copy").await;
    assert_whole(&rig, &["TEST/1"]).await;
}

#[tokio::test]
async fn a_restarted_member_does_not_copy_from_a_damaged_leader() {
    let rig = Rig::on_loopback();
    // It would be right to copy from the sound member, so that one stands for no election on a busy machine.
    rig.intercept("etcd", r#"case $* in */data-1/*) set -- "$@" --election-timeout=20000;; esac"#);
    let mut rig = add_entry(rig.found().await).await;
    make_leader(&rig, 0).await;
    outgrow_the_log(&store(&rig)).await;
    rig.kill(2);
    signal("STOP", rig.guard_pid(0));
    overwrite(&rig, 0, VALUE, FLIPPED).await;
    make_leader(&rig, 0).await;
    let log = rig.log(2);
    let earlier = fs::read_to_string(&log).unwrap().len();
    let has_logged = |words| fs::read_to_string(&log).unwrap()[earlier..].contains(words);
    rig.start(2);
    until("it waits, or joins", async || has_logged("cannot be copied from") || has_logged("joining them")).await;
    assert!(!has_logged("joining them"), "it did not wait, though the damaged member led");
    signal("CONT", rig.guard_pid(0));
    rig.says(0, "replaced a damaged copy").await;
    assert_whole(&rig, &[]).await;
    assert!(!fs::read_to_string(rig.log(2)).unwrap().contains("copy is damaged"), "it copied the damage");
}

#[tokio::test]
async fn a_restarted_member_does_not_copy_an_old_value_that_is_filed_in_the_future() {
    restart_beside_a_misfiled_record(false).await;
}

#[tokio::test]
async fn a_restarted_member_does_not_copy_a_deletion_that_is_filed_in_the_future() {
    restart_beside_a_misfiled_record(true).await;
}

/// The leader's etcd never reads the record again, and never compacts it. One that starts from its file does read it.
async fn restart_beside_a_misfiled_record(is_deletion: bool) {
    const MISFILED: &str = "TEST/misfiled";
    let mut rig = with_entry().await;
    let (store, put) = (store(&rig), |value: &'static str| Transaction::default().put(MISFILED, value.into()));
    outgrow_the_log(&store).await;
    commit(&store, put("first")).await;
    make_leader(&rig, 0).await;
    rig.kill(2);
    // Sleeping guards neither scrub nor compact.
    [0, 1].into_iter().for_each(|member| signal("STOP", rig.guard_pid(member)));
    commit(&store, if is_deletion { Transaction::default().delete(only(MISFILED)) } else { put("second") }).await;
    let mut revision = None;
    until("the member has applied it", async || {
        revision = rig.etcd(0).call(barrier(), Duration::from_secs(3)).await.ok().map(|answer| answer.header.revision);
        revision.is_some()
    })
    .await;
    let record = |revision: i64| {
        let mark: &[u8] = if is_deletion { b"t" } else { b"" };
        [&revision.to_be_bytes(), &b"_"[..], &[0; 8], mark, &[0x0a, MISFILED.len() as u8], MISFILED.as_bytes()].concat()
    };
    let [sound, misfiled] = [0, 1 << 47].map(|bit| record(revision.unwrap() ^ bit));
    overwrite(&rig, 0, &sound, &misfiled).await;
    commit(&store, put("fenced")).await;
    [0, 1].into_iter().for_each(|member| signal("CONT", rig.guard_pid(member)));

    rig.start(2);
    until("the damaged copy is replaced", async || {
        assert!(!holds(&database(&rig, 2), &misfiled), "the restarted member has copied the damage");
        let detail = tutti_guard::status(&rig.cluster).await.unwrap().remove(0).detail;
        detail.contains("replaced a damaged copy (in etcd's database")
    })
    .await;
    assert_whole(&rig, &[MISFILED]).await;
}

/// The script stands for damage in the leader's database that no check knows, and that ends whoever copies it.
#[tokio::test]
async fn a_member_whose_joins_fail_tries_another_source() {
    let mut rig = Rig::running().await;
    make_leader(&rig, 0).await;
    rig.kill(2);
    rig.intercept("etcd", "case $* in *data-2/*) exit 2;; esac");
    rig.start(2);
    let leads = async || rig.etcd(1).call(Status {}, Duration::from_secs(3)).await.is_ok_and(|it| it.is_leader());
    until("another member leads", leads).await;
    rig.intercept("etcd", "");
    rig.healed().await;
}

#[tokio::test]
async fn after_a_stop_of_all_a_damaged_disk_is_not_started() {
    let mut rig = with_entry().await;
    for member in 0..3 {
        until("the entry is on the disk", async || holds(&database(&rig, member), VALUE)).await;
        rig.kill_all();
        overwrite(&rig, member, KEY.as_bytes(), b"TEST/entrx").await;
        rig.start(member);
        rig.says(member, "has a damaged copy (the entry TEST/entrx fails").await;
        rig.start_all();
        assert_whole(&rig, &[]).await;
    }
}

#[tokio::test]
async fn a_bad_bit_in_etcds_own_records_is_found_before_it_starts() {
    let mut rig = with_entry().await;
    let path = database(&rig, 0);
    until("the member has compacted", async || holds(&path, b"finishedCompactRev")).await;
    rig.takes_a_snapshot(0).await;
    rig.kill_all();
    let sound = fs::read(&path).unwrap();
    // Each is a name, and how far from it the bit is. The bucket "key" comes just before "lease". A bit at the end of
    // a name leaves the names in order, so only the check of the index can find it.
    for (name, distance, flaw) in [
        ("lease", -17, "a bucket is missing"),
        ("finishedCompactRev", 22, "a compaction has finished that never began"),
        ("scheduledCompactRev", 24, "a compaction has begun past the last revision"),
        ("consistent_index", 19, "the index of the last applied entry does not fit"),
        ("consistent_index", 0, "its keys are out of order"),
        ("consistent_index", 15, "the index of the last applied entry does not fit"),
    ] {
        fs::write(&path, &sound).unwrap();
        let mut damaged = sound.clone();
        offsets(&path, name.as_bytes()).into_iter().for_each(|at| damaged[at.strict_add_signed(distance)] ^= 1);
        fs::write(&path, damaged).unwrap();
        let detail = verdict(&mut rig, 0).await;
        assert!(detail.contains(flaw), "{name}, {distance}: {detail}");
    }
    rig.start_all();
    assert_whole(&rig, &[]).await;
}

/// Starts one guard alone, and returns what it says of its disk.
pub async fn verdict(rig: &mut Rig, member: usize) -> String {
    rig.start(member);
    let mut detail = String::new();
    until("its guard has read the disk", async || {
        detail = tutti_guard::status(&rig.cluster).await.unwrap().remove(member).detail;
        detail.contains("waits for the other members")
    })
    .await;
    rig.kill(member);
    detail
}

/// etcd would skip the batch, and might send its database to the other member that starts.
#[tokio::test]
async fn an_applied_index_that_skips_a_write_in_the_log_is_found_before_etcd_starts() {
    let mut rig = add_entry(Rig::running_with_no_snapshots().await).await;
    let path = database(&rig, 0);
    let earlier = rig.dir.path().join("earlier");
    let applied = |path: &Path| {
        let (bytes, name) = (fs::read(path).unwrap(), b"consistent_index");
        let index = |at: usize| (u64::from_be_bytes(*bytes[at..].first_chunk().unwrap()), at);
        offsets(path, name).into_iter().map(|at| index(at + name.len())).collect::<Vec<_>>()
    };
    rig.while_paused(0, || fs::copy(&path, &earlier).unwrap());
    save(&rig, 1).await;
    // etcd writes its header after the entries, so the first mark is whole once the second is there.
    for mark in ["the first mark", "the second mark"] {
        commit(&store(&rig), Transaction::default().put("TEST/mark", mark.into())).await;
        until("the mark is on the disk", async || holds(&path, mark.as_bytes())).await;
    }
    rig.kill_all();
    let latest = applied(&path).into_iter().max().unwrap().0;
    let mut bytes = fs::read(&earlier).unwrap();
    fs::write(&path, &bytes).unwrap();
    let detail = verdict(&mut rig, 0).await;
    assert!(!detail.contains("damaged"), "{detail}");

    for (index, flaw) in [(latest, "not what the log leads to"), (latest + 900, "does not fit the log")] {
        applied(&earlier).into_iter().for_each(|(_, at)| bytes[at..at + 8].copy_from_slice(&index.to_be_bytes()));
        fs::write(&path, &bytes).unwrap();
        let detail = verdict(&mut rig, 0).await;
        assert!(detail.contains(flaw), "{detail}");
    }
    rig.start_all();
    assert_whole(&rig, &[]).await;
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn a_copy_is_kept_until_a_checked_one_has_replaced_it() {
    let mut rig = with_entry().await;
    let previous = rig.data_dir(1).join("previous");
    rig.hold_empty_members();
    for attempts in 1..=2 {
        rig.kill(1);
        rig.start(1);
        until("its new etcd is about to start", async || rig.held_members() >= attempts).await;
        assert!(holds(&previous.join("1/member/snap/db"), VALUE));
    }
    rig.release_empty_members();
    until("the previous copy is deleted", async || !previous.exists()).await;
    assert!(!rig.data_dir(1).join("set-aside").exists(), "it is kept, though it holds nothing more");
    assert_whole(&rig, &[]).await;
}

#[tokio::test]
async fn a_fourth_guard_leaves_the_member_in_its_place_alone() {
    let rig = Rig::running().await;
    let etcd = Client::new(&rig.cluster.members[1], &Identity::load(rig.dir.path()).unwrap()).unwrap();
    let ids = async || loop {
        if let Ok(list) = etcd.call(MemberList {}, Duration::from_secs(3)).await {
            break list.members.iter().map(|member| member.id).collect::<Vec<_>>();
        }
    };
    let before = ids().await;
    // One has the same list as member 0, on another machine. The other has its own address in the list.
    let mut own_list = rig.cluster.members.clone();
    own_list[0] = format!("{}:2430", own_list[0].host).parse().unwrap();
    let elsewhere = format!("{}.255", own_list[0].host.rsplit_once('.').unwrap().0);
    for (members, bind, complaint) in [
        (rig.cluster.members.clone(), elsewhere, "this guard is not what answers there"),
        (own_list.clone(), own_list[0].host.clone(), "in this one's place"),
    ] {
        let mut fourth = Rig::on_loopback();
        fourth.cluster = tutti_guard::Cluster { members, ..rig.cluster.clone() };
        fourth.bind = Some(bind);
        fourth.start(0);
        until("it gives way, or acts", async || {
            assert_eq!(ids().await, before, "it has removed the member");
            fs::read_to_string(fourth.log(0)).unwrap().contains(complaint)
        })
        .await;
    }
}

#[tokio::test]
async fn a_ledger_from_before_queues_is_refused_and_not_taken_for_a_damaged_one() {
    let mut rig = Rig::on_loopback();
    rig.start_all();
    tutti_guard::init(&rig.cluster).await.unwrap();
    // The progress of a new ledger, as those releases wrote it.
    let progress = [&[0, 0], &tutti_ledger::digest(&[0, 0])[..8]].concat();
    let put = Put { key: "progress".into(), value: progress.clone().into() };
    let write = Txn { success: vec![Operation { put: Some(put), ..Operation::default() }], ..Txn::default() };
    let etcd = Client::new(&rig.cluster.members[0], &Identity::load(rig.dir.path()).unwrap()).unwrap();
    until("it is written", async || etcd.call(write.clone(), Duration::from_secs(3)).await.is_ok()).await;
    until("it is on the disk", async || holds(&database(&rig, 0), &progress)).await;
    // etcd writes its header after the entries, and a full commit has passed once a later write is there too.
    commit(&store(&rig), Transaction::default().put(KEY, VALUE.into())).await;
    until("a later write is on the disk", async || holds(&database(&rig, 0), VALUE)).await;
    rig.kill_all();

    let before = fs::read(database(&rig, 0)).unwrap();
    rig.start(0);
    until("the guard refuses it", async || fs::read_to_string(rig.log(0)).unwrap().contains("OlderFormat")).await;
    assert!(fs::read(database(&rig, 0)).unwrap() == before);
}

/// The bad bit is sent to etcd, as it would be in a bid or a resignation.
#[tokio::test(flavor = "multi_thread")]
async fn a_seat_that_is_damaged_on_its_way_does_not_stop_elections() {
    elects_after(Rig::running().await, |seat| seat[1] ^= 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seat_that_is_damaged_on_its_way_does_not_stop_elections_while_a_member_is_down() {
    let mut rig = Rig::running().await;
    rig.kill(2);
    elects_after(rig, |seat| seat[1] ^= 1).await;
}

/// A bad bit in the value's tag or length leaves none of it, or only its start.
#[tokio::test(flavor = "multi_thread")]
async fn a_seat_that_is_cut_short_on_its_way_does_not_stop_elections() {
    elects_after(Rig::running().await, Vec::clear).await;
    elects_after(Rig::running().await, |seat| seat.truncate(2)).await;
}

async fn elects_after(rig: Rig, damage: fn(&mut Vec<u8>)) {
    let (ledger, store, etcd) = (rig.ledger(), store(&rig), rig.etcd(0));
    let epoch = ledger.campaign("a", "").await.epoch();
    until("the seat is damaged", async || {
        let Ok(found) = store.read(only("seat"), 2).await else { return false };
        if !found[0].1.is_empty() {
            let mut seat = with_checksum("seat", &found[0].1).to_vec();
            let compare = vec![Compare::equal("seat".into(), Some(seat.clone().into()))];
            damage(&mut seat);
            let success = vec![Operation::put("seat".into(), seat.into())];
            etcd.call(Txn { compare, success, ..Txn::default() }, PATIENCE).await.ok();
        }
        found[0].1.is_empty()
    })
    .await;
    let successor = timeout(PATIENCE, ledger.campaign("b", "")).await.expect("nobody is elected");
    assert!(successor.epoch() > epoch);
}
