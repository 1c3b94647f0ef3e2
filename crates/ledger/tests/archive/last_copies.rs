//! A backup or a second copy has the last copy of something.

use std::sync::Arc;

use tutti_ledger::objects::MemoryObjects;
use tutti_ledger::*;

use crate::common::*;
use crate::each_call::Tap;
use crate::restores::{back_up, damage, disk_from_before_a_pruning, proofs, prune, restore};
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_backup_never_replaces_the_file_that_has_outcomes_which_the_archive_has_lost() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=20).await;
    let nightly = back_up(&site).await;
    save_and_prove(&term, 21..=70).await;
    prune(&ledger, &term).await;
    damage(&site, &site.paths_in("outcomes/")[0]);
    assert!(ledger.outcome(QUEUE, 1).await.is_err());
    assert!(matches!(ledger.backup(nightly.path()).await, Err(BackupError::FileHoldsMore(_))));
}

#[tokio::test(start_paused = true)]
async fn the_first_leader_after_a_restore_adds_the_outcomes_of_its_second_copies() {
    let (site, second) = (Site::new(Kind::Replicated), Arc::<MemoryObjects>::default());
    let open = || {
        let archive = Archive::new(site.objects.clone(), "ARCHIVE", lost, is_proof);
        site.without_archive().with_archive(archive.with_second_copies(second.clone(), "OWN"))
    };
    let term = begin(&open()).await;
    save(&term, 1).await;
    let backup = back_up(&site).await;
    prove(&term, 1, proof(1)).await.unwrap();
    save_and_prove(&term, 2..=64).await;
    term.prune(QUEUE, 64).await.unwrap();
    until("outcomes are copied", async || !second.all().is_empty()).await;
    drop(term);
    site.put_disks_back(Vec::new());
    site.objects.all().clear();
    site.without_archive().restore(Some(backup.path()), &last_id(64), lost).await.unwrap();
    site.without_archive().forget_archive().await.unwrap();
    save(&begin(&open()).await, 65).await;
    assert_eq!(site.restored().await.outcomes, proofs(1..=64));
}

/// A ledger that has lost the outcome of batch 1, after a restore with a backup in which that batch waits.
async fn lose_the_first_outcome() -> (Ledger, Term) {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save(&term, 1).await;
    let backup = back_up(&site).await;
    prove(&term, 1, proof(1)).await.unwrap();
    let first_outcome = site.paths_in("log/").pop().unwrap();
    save_and_prove(&term, [2]).await;
    drop(term);
    site.put_disks_back(Vec::new());
    damage(&site, &first_outcome);
    restore(&site, Some(backup.path()), last_id(2)).await.unwrap();
    site.start().await
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_shows_as_lost_is_saved_when_it_is_sent_again() {
    let (_, term) = lose_the_first_outcome().await;
    assert_eq!(term.accept(numbered(1)).await, Ok(Accepted::New(3)));
    assert_eq!(term.accept(numbered(2)).await, Ok(Accepted::Repeat(2)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: it is not proven again")]
async fn a_lost_outcome_before_later_ones_is_made_again_from_a_backup() {
    let (ledger, _term) = lose_the_first_outcome().await;
    assert_ne!(ledger.outcome(QUEUE, 1).await.unwrap(), Some(lost(1)), "known issue: it is not proven again");
}

#[tokio::test(start_paused = true)]
async fn a_trial_restore_succeeds_beside_a_busy_ledger() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save(&term, 1).await;
    let busy = async {
        for id in 1.. {
            save(&term, id + 1).await;
            prove(&term, id, proof(id)).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(30)).await;
        }
    };
    let scratch = || Tap::slow(&Site { store: Default::default(), ..site.clone() });
    let trials = async {
        scratch().replay_archive().await.unwrap();
        scratch().restore_with_archive(None, &last_id(1)).await.unwrap();
    };
    tokio::select! { () = busy => unreachable!(), () = trials => {} }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_is_replayed_beside_an_unreadable_file_of_outcomes_and_its_leader_mends_that() {
    let site = disk_from_before_a_pruning().await;
    let ((ledger, tap), file) = (Tap::sound(&site), site.paths_in("outcomes/").remove(0));
    damage(&site, &file);
    tap.unreadable.set(file.clone()).unwrap();
    let _term = begin(&ledger).await;
    until("the file is mended", async || site.archived()[&file] != "damaged").await;
    assert_eq!(site.restored().await.outcomes, proofs(1..=70));
}
