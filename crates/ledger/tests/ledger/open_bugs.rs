//! Expected failures of the commands. docs/known-issues.md describes each.

use std::time::Duration;

use tokio::time::timeout;

use crate::recoveries::late_disk_gives_back_its_last_proof;
use crate::rig::*;

/// The leader and then two repairs die between the archive and the mirrors, and the archive loses the first two entries.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the archive's faults alone halt the ledger")]
async fn two_repairs_that_are_cut_short_leave_no_hole_that_halts_the_ledger() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let confirmed = rig.archive.names("log/");
    rig.mirrors().for_each(|disk| disk.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then(down)));
    assert!(timeout(Duration::from_millis(50), term.submit(Request::Revoke("w".into()))).await.is_err());
    rig.stop_all();
    drop(term);
    for _ in 0..2 {
        admin::repair(&rig.stopped_copies().await).await.unwrap_err();
    }
    let unconfirmed = Vec::from_iter(rig.archive.names("log/").into_iter().filter(|name| !confirmed.contains(name)));
    rig.archive.edit(|objects| unconfirmed[..2].iter().for_each(|name| drop(objects.remove(name))));
    rig.mirrors().for_each(|disk| disk.heal());
    let repaired = admin::repair(&rig.stopped_copies().await).await;
    assert!(!matches!(repaired, Err(Error::Halted(_))), "known issue: the archive's faults alone halt the ledger");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: sound changes beyond a hole are given up")]
async fn a_restore_keeps_a_waiting_batch_and_a_queue_from_beyond_a_hole() {
    let rig = Rig::stopped(1, 256);
    admin::init(&rig.copies(), LEDGER, 1, None).await.unwrap();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    rig.whole().await;
    let hole = rig.archive.names("log/").len();
    for worker in ["a", "b", "c"] {
        term.submit(Request::Revoke(worker.into())).await.unwrap();
    }
    add_queue(&term, "other").await;
    save(&term, "waits").await.unwrap();
    rig.whole().await;
    rig.stop_all();
    rig.disks().for_each(|disk| disk.names("log/")[hole..hole + 2].iter().for_each(|name| disk.ruin(name)));
    let last_ids = [(QUEUE.into(), 1), ("other".into(), 0)].into();
    let view = rig.restore(&[], Wishes { last_ids, ..wishes(1, Some(Waiting::Prove)) }).await.unwrap().view();
    let kept = [view.state().batch(QUEUE, 1).is_some(), view.state().queue("other").is_some()];
    assert_eq!(kept, [true; 2], "known issue: sound changes beyond a hole are given up");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a last proof stays lost")]
async fn one_late_disk_of_three_gives_back_its_last_proof() {
    assert!(late_disk_gives_back_its_last_proof(3, false).await, "known issue: a last proof stays lost");
}
