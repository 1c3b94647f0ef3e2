//! The members' disks and the archive are lost, and only coordinators' second copies have the outcomes.

use std::sync::Arc;

use tutti_ledger::objects::MemoryObjects;
use tutti_ledger::*;

use crate::common::*;
use crate::restores::{back_up, proofs};
use crate::rig::*;

fn link(id: BatchId) -> Option<StateTransition> {
    Some(StateTransition { start: [id as u8 - 1; 32], end: [id as u8; 32], rewinds: false })
}

/// The restored site, and a new process of the coordinator that has the copies of 64 proofs. The first `waiting` batches
/// wait in the backup, if there is one.
async fn restored(waiting: Option<BatchId>) -> (Site, Ledger) {
    let (site, second) = (Site::new(Kind::Replicated), Arc::<MemoryObjects>::default());
    let open = || {
        let archive = Archive::new(site.objects.clone(), "ARCHIVE", lost, is_proof);
        site.without_archive().with_archive(archive.with_second_copies(second.clone(), "OWN"))
    };
    let (term, mut backup) = (begin(&open()).await, None);
    for id in 1..=64 {
        if waiting == Some(id - 1) {
            backup = Some(back_up(&site).await);
        }
        term.accept(NewBatch { link: link(id), ..numbered(id) }).await.unwrap();
    }
    for id in 1..=64 {
        prove(&term, id, proof(id)).await.unwrap();
    }
    term.prune(QUEUE, 64).await.unwrap();
    drop(term);
    site.put_disks_back(Vec::new());
    site.objects.all().clear();
    site.without_archive().restore(backup.as_ref().map(|file| file.path()), &last_id(70), lost).await.unwrap();
    site.without_archive().forget_archive().await.unwrap();
    let keeper = open();
    (site, keeper)
}

async fn has_last_tip(ledger: &Ledger) -> bool {
    ledger.tips(QUEUE).await == Ok([(keys("").chain, Tip::Proof { id: 64, end: [64; 32] })].into())
}

#[tokio::test(start_paused = true)]
async fn a_leader_publishes_the_outcomes_of_its_copies_and_goes_on_from_their_last_proof() {
    let (site, keeper) = restored(Some(2)).await;
    let identity = site.without_archive().identity().await;
    let term = begin(&keeper).await;
    assert!(saved(&term).is_empty() && has_last_tip(&keeper).await);
    assert_eq!(site.restored().await.outcomes[..64], proofs(1..=64));
    assert_eq!(keeper.batch(QUEUE, 10).await.unwrap().map(|batch| batch.job), Some(10));
    assert_eq!(keeper.identity().await, identity, "a leader restores nothing");
}

#[tokio::test(start_paused = true)]
async fn a_standby_calls_no_outcome_lost_that_it_has_a_copy_of_and_gives_its_copies_to_the_others() {
    let (site, standby) = restored(Some(0)).await;
    let (leader, term) = site.start().await;
    save(&term, 71).await;
    term.prune(QUEUE, 1).await.unwrap(); // This files the placeholders.
    standby.bind(KEY).await.unwrap();
    let without_copies = site.archived();
    assert_eq!(standby.outcomes_after(QUEUE, 63, 2).await, Ok(vec![(64, proof(64)), (65, lost(65))]));

    *site.objects.all() = without_copies;
    tokio::spawn(standby.keep_pruned_outcomes());
    until("the chain goes on from the last proof", async || has_last_tip(&leader).await).await;
    assert_eq!(leader.outcomes_after(QUEUE, 0, 64).await, Ok(proofs(1..=64)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the copies are under the lost ledger's id")]
async fn a_restore_with_neither_archive_nor_backup_finds_the_second_copies() {
    let (_, keeper) = restored(None).await;
    let _term = begin(&keeper).await;
    assert_eq!(
        keeper.outcome(QUEUE, 1).await,
        Ok(Some(proof(1))),
        "known issue: the copies are under the lost ledger's id"
    );
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_serves_without_its_archive_calls_no_id_lost_whose_proof_may_be_there() {
    let site = Site::new(Kind::ServingOn);
    drop(site.start().await);
    crate::restores::restore(&site, None, last_id(1)).await.unwrap();
    let (ledger, term) = site.start().await;
    site.set(Health::Down);
    save_and_prove(&term, [2]).await;
    assert!(matches!(ledger.outcome(QUEUE, 1).await, Err(Error::Archive(_))));
    assert_eq!(ledger.outcomes_after(QUEUE, 1, 9).await, Ok(vec![(2, proof(2))]));
}
