//! Keeping the database small, and saying how full it is.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tutti_ledger::etcd::messages::{Compact, Operation, Put, Range, Status, Txn};
use tutti_ledger::etcd::{barrier, with_checksum};
use tutti_ledger::store::{Store, StoreError, Transaction, only};

use crate::bits::{commit, database, store};
use crate::rig::{Rig, send_signal, signal, until};

const CALL_TIME_MAX: Duration = Duration::from_secs(10);

/// Writes these keys, and returns etcd's revision.
async fn write(rig: &Rig, keys: impl Iterator<Item = String>) -> i64 {
    let put =
        |key: String| Operation { put: Some(Put { value: with_checksum(&key, b""), key }), ..Operation::default() };
    let (etcd, txn) = (rig.etcd(0), Txn { success: keys.map(put).collect(), ..Txn::default() });
    let mut revision = None;
    until("the keys are written", async || {
        revision = etcd.call(txn.clone(), CALL_TIME_MAX).await.ok().map(|answer| answer.header.revision);
        revision.is_some()
    })
    .await;
    revision.unwrap()
}

/// Whether etcd has been asked to compact beyond `revision`. It says so at once, long before the work is done.
async fn is_compacted(rig: &Rig, revision: i64) -> bool {
    let answer = rig.etcd(0).call(Range::count_all(revision), CALL_TIME_MAX).await;
    answer.is_err_and(|error| error.message().contains("has been compacted"))
}

/// A ledger in which each compaction takes 3 s or more.
async fn slow_to_compact() -> Rig {
    let mut rig = Rig::on_loopback();
    // etcd rests 10 ms after each batch of a compaction. Here a batch is one key of 300.
    rig.intercept("etcd", r#"case $* in *--pre-vote*) set -- "$@" --experimental-compaction-batch-limit=1;; esac"#);
    rig.start_all();
    tutti_guard::init(&rig.cluster).await.unwrap();
    for page in 0..3 {
        write(&rig, (0..100).map(|key| format!("TEST/{page}/{key}"))).await;
    }
    rig
}

async fn write_and_wait_for_a_compaction(rig: &Rig) {
    let revision = write(rig, ["TEST/new".into()].into_iter()).await;
    until("the write before is compacted", async || is_compacted(rig, revision - 1).await).await;
}

#[tokio::test]
async fn a_compaction_is_asked_for_only_when_the_last_is_done() {
    let rig = slow_to_compact().await;
    // A compaction that passes a write was asked for after that write began.
    let began = Instant::now();
    for _ in 0..3 {
        write_and_wait_for_a_compaction(&rig).await;
    }
    assert!(began.elapsed() >= Duration::from_secs(6), "three were asked for before two could be done");
}

#[tokio::test]
async fn compactions_go_on_without_a_member_that_is_paused_or_down() {
    let mut rig = slow_to_compact().await;
    write_and_wait_for_a_compaction(&rig).await;
    rig.healed().await;
    signal("STOP", rig.guard_pid(2));
    signal("STOP", rig.etcd_pid(2));
    write_and_wait_for_a_compaction(&rig).await;
    rig.kill(2);
    write_and_wait_for_a_compaction(&rig).await;
}

#[tokio::test]
async fn each_member_says_how_near_it_is_to_the_first_of_its_limits() {
    let mut rig = Rig::on_loopback();
    (rig.memory_mib, rig.quota_mib) = (257, 16); // 1,024 entries, and 12 MiB.
    rig.start_all();
    tutti_guard::init(&rig.cluster).await.unwrap();
    let fills_to = async |ratios: RangeInclusive<f64>| {
        until(&format!("each member's ratio is in {ratios:?}"), async || {
            let members = tutti_guard::status(&rig.cluster).await.unwrap();
            members.iter().all(|member| member.fill_ratio.is_some_and(|ratio| ratios.contains(&ratio)))
        })
        .await;
    };
    let add_entries = async |pages: std::ops::Range<u32>| {
        for page in pages {
            write(&rig, (0..128).map(|key| format!("TEST/{page}/{key}"))).await;
        }
    };
    fills_to(0.0..=0.1).await;
    add_entries(0..2).await;
    fills_to(0.25..=0.25).await;
    for index in 0..6 {
        commit(&store(&rig), Transaction::default().put(format!("TEST/large/{index}"), vec![0; 1 << 20].into())).await;
    }
    fills_to(0.5..=0.6).await;
    let are_crowded = async || tutti_guard::status(&rig.cluster).await.unwrap().iter().any(|member| member.is_crowded);
    assert!(!are_crowded().await);
    add_entries(2..9).await;
    fills_to(1.0..=1.0).await;
    until("a member is crowded", are_crowded).await;
}

/// The guard is starved while it scrubs, so it then rests for up to a minute.
#[tokio::test]
async fn a_crowded_member_notices_a_pruning_before_its_rest_is_over() {
    let mut rig = Rig::on_loopback();
    rig.memory_mib = 264; // 8,192 entries.
    rig.start_all();
    tutti_guard::init(&rig.cluster).await.unwrap();
    for page in 0..64 {
        write(&rig, (usize::from(page == 0)..128).map(|key| format!("TEST/{page}/{key}"))).await;
    }
    let says = async |is_crowded| {
        let member = &tutti_guard::status(&rig.cluster).await.unwrap()[0];
        member.release.is_some() && member.is_crowded == is_crowded
    };
    let starve = async {
        for _ in 0..100 {
            send_signal("STOP", rig.guard_pid(0));
            sleep(Duration::from_millis(150)).await;
            signal("CONT", rig.guard_pid(0));
            sleep(Duration::from_millis(5)).await;
        }
    };
    write(&rig, ["TEST/last".into()].into_iter()).await;
    tokio::select! {
        () = starve => {}
        () = until("it is crowded", async || says(true).await) => {}
    }
    signal("CONT", rig.guard_pid(0));
    commit(&store(&rig), Transaction::default().delete("TEST/1".into().."TEST/2".into())).await;
    let room = until("it has room", async || says(false).await);
    timeout(Duration::from_secs(45), room).await.expect("the guard rests");
}

#[tokio::test]
async fn a_member_that_may_be_behind_is_not_defragmented() {
    let mut rig = Rig::on_loopback();
    // Member 0 goes on believing in a leader that has gone, as one does that lags.
    rig.set_hard_quota(16, r#"case $* in */data-0/*) set -- "$@" --election-timeout=50000;; esac"#);
    let rig = rig.found().await;
    (0..3).for_each(|member| signal("STOP", rig.guard_pid(member)));
    let (store, etcd) = (store(&rig), rig.etcd(0));
    let ballast = Transaction::default().put("TEST/ballast", vec![0; 1 << 20].into());
    until("the store is full", async || store.commit(ballast.clone()).await == Err(StoreError::Full)).await;
    commit(&store, Transaction::default().delete(only("TEST/ballast"))).await;
    until("its file is nearly empty", async || {
        let Ok(status) = etcd.call(Status {}, CALL_TIME_MAX).await else { return false };
        // etcd counts a page as free only at a later commit.
        etcd.call(Compact { revision: status.header.revision, physical: true }, CALL_TIME_MAX).await.ok();
        etcd.call(barrier(), CALL_TIME_MAX).await.ok();
        status.db_size_in_use < 8 << 20
    })
    .await;
    let is_large = || database(&rig, 0).metadata().unwrap().len() > 12 << 20;
    assert!(is_large());

    (1..3).for_each(|member| signal("STOP", rig.etcd_pid(member)));
    signal("CONT", rig.guard_pid(0));
    rig.stays_shut().await;
    assert!(is_large(), "it was defragmented");
    for member in 1..3 {
        signal("CONT", rig.etcd_pid(member));
        signal("CONT", rig.guard_pid(member));
    }
    until("it is defragmented", async || !is_large()).await;
}
