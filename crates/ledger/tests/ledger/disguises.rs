//! No backup passes for an archive, and no archive for a backup.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::time::sleep;

use crate::rig::*;

const END: &str = "chain/backup-end";

/// A ledger that was restored from the returned backup, and has gone on.
async fn restored() -> (Rig, Term, Snapshot) {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    let backup = rig.back_up().await.snapshot();
    rig.put_back(&[backup.clone(), Snapshot::new()]);
    let term = rig.restore(&[], wishes(1, None)).await.unwrap();
    prove(&term, 2..=2).await;
    rig.whole().await;
    (rig, term, backup)
}

/// An earlier release's restore did not delete the end of a backup in the archive's place.
fn leave_over(rig: &Rig, backup: &Snapshot) {
    rig.archive.edit(|objects| drop(objects.insert(END.into(), backup[END].clone())));
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_cut_short_at_any_write_is_not_served() {
    let (rig, _term, before_restore) = restored().await;
    for before in [Snapshot::new(), before_restore] {
        for nth in 0.. {
            let (out, writes) = (Disk::holding(before.clone()), AtomicU64::new(0));
            out.spoil(move |kind, _| (kind == Kind::Write && writes.fetch_add(1, SeqCst) >= nth).then(down));
            if admin::backup(&rig.copies(), out.clone()).await.is_ok() {
                break;
            }
            let other = Rig::stopped(1, 4);
            other.archive.objects.replace(out.snapshot());
            other.start_all();
            sleep(Duration::from_secs(30)).await;
            assert!(other.ledger(0).bid().await.is_err(), "cut at write {nth}");
            other.stop_all();
            out.heal();
            admin::backup(&rig.copies(), out.clone()).await.unwrap();
            assert_eq!(admin::check(out).await.unwrap().state().progress(QUEUE).last_published, 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_goes_on_after_a_restore_while_the_archive_is_down() {
    let (rig, _term, backup) = restored().await;
    rig.archive.fail();
    let view = admin::backup(&rig.copies(), Disk::holding(backup)).await.unwrap();
    assert_eq!(view.state().progress(QUEUE).last_published, 2);
}

#[tokio::test(start_paused = true)]
async fn an_archive_with_a_left_over_end_takes_no_backup_and_loses_that_end_at_the_next_term() {
    let (rig, _term, backup) = restored().await;
    leave_over(&rig, &backup);
    let other_mount = rig.hosts[1].archive.clone();
    assert!(refusal(admin::backup(&rig.copies(), other_mount).await).contains("own copies"));
    rig.start_all();
    prove(&rig.lead(0).await, 3..=3).await;
    assert_eq!(rig.archive.names("backup"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_archive_with_a_left_over_end_keeps_its_last_batch_when_it_is_given_as_a_backup() {
    let (rig, term, backup) = restored().await;
    save(&term, "last").await.unwrap();
    rig.ledger(0).until_vouched().await;
    rig.stop_all();
    leave_over(&rig, &backup);
    let from = Disk::holding(rig.archive.snapshot());
    rig.put_back(&[Snapshot::new(), Snapshot::new()]);
    let term = rig.restore(&[&from], wishes(3, Some(Waiting::Prove))).await.unwrap();
    assert_eq!(term.view().body(QUEUE, 3).await, Ok(("last".into(), SEED)));
}
