//! Restores after faults of both the disks and the archive, as the simulator has found them.

use std::sync::atomic::Ordering::SeqCst;

use crate::common::*;
use crate::restores::{back_up, damage, proofs, restore};
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_dies_while_it_binds_a_restored_ledger_stops_no_successor() {
    for (kind, writes) in KINDS.into_iter().flat_map(|kind| (1..6).map(move |writes| (kind, writes))) {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        term.revoke("worker").await.unwrap();
        drop(term);
        site.put_disks_back(Vec::new());
        for folder in ["states/", "log/"] {
            damage(&site, &site.paths_in(folder).pop().unwrap());
        }
        restore(&site, None, last_id(1)).await.unwrap();
        let (dying, process) = site.process();
        process.writes_left.store(writes, SeqCst);
        _ = dying.bind(KEY).await;
        assert_eq!(view(&site.start().await.0).await.outcomes, proofs([1]));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the state is not read")]
async fn a_restore_reads_a_sound_state_whose_entry_is_damaged() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let behind = site.archived();
    save_and_prove(&term, [1]).await;
    drop(term);
    *site.objects.all() = behind;
    drop(site.start().await);
    assert_eq!(site.restored().await.outcomes, proofs([1]));
    damage(&site, &site.paths_in("log/").pop().unwrap());
    site.put_disks_back(Vec::new());
    assert!(restore(&site, None, last_id(1)).await.unwrap().is_empty(), "known issue: the state is not read");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the id is another batch's")]
async fn a_backup_brings_back_no_batch_that_was_taken_back() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let behind = site.archived();
    // As if the leader had died between its two writes, so that nobody was told of this batch.
    term.accept(numbered(7)).await.unwrap();
    drop(term);
    let backup = back_up(&site).await;
    let lose_all_since = || {
        *site.objects.all() = behind.clone();
        site.put_disks_back(Vec::new());
    };
    lose_all_since();
    save(&site.start().await.1, 1).await;
    lose_all_since();
    restore(&site, Some(backup.path()), last_id(1)).await.unwrap();
    let batch = site.start().await.0.batch(QUEUE, 1).await.unwrap();
    assert!(batch.is_none_or(|batch| batch.job == 1), "known issue: the id is another batch's");
}
