//! A change is lost in every copy. The loss must not be silent.

use tutti_ledger::store::Transaction;
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

/// Saves batches 1 and 2, and then puts both the disks and the archive back to before batch 2.
async fn lose_the_second_batch(kind: Kind) -> (Site, Ledger) {
    let site = Site::new(kind);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    let (disks, archived) = (site.disks(), site.archived());
    save(&term, 2).await;
    drop(term);
    site.put_disks_back(disks);
    *site.objects.all() = archived;
    (site, ledger)
}

#[tokio::test(start_paused = true)]
async fn disks_and_an_archive_that_go_back_together_are_halted_and_the_lost_ids_show() {
    for kind in KINDS {
        let (site, ledger) = lose_the_second_batch(kind).await;
        assert!(matches!(ledger.progress(QUEUE).await, Err(Error::WentBack(halt)) if halt.last_ids == last_id(2)));
        site.process().0.restore_with_archive(None, &last_id(2)).await.unwrap();
        save(&begin(&ledger).await, 3).await;
        assert_eq!(view(&ledger).await.outcomes, [(1, proof(1)), (2, lost(2))]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_named_id_shows_a_loss_that_no_coordinator_remembers() {
    let (site, _) = lose_the_second_batch(Kind::Lone).await;
    let answer = site.start().await.1.accept(named(3)).await;
    assert_eq!(answer, Ok(Accepted::Unmet(Unmet::IdIsAhead { last_accepted: 1 })));
}

#[tokio::test(start_paused = true)]
async fn a_lost_batch_that_is_sent_again_gets_a_second_id_only_if_it_names_none() {
    let (site, _) = lose_the_second_batch(Kind::Lone).await;
    site.put_disks_back(Vec::new());
    site.process().0.restore_with_archive(None, &last_id(2)).await.unwrap();
    let (ledger, term) = site.start().await;
    assert_eq!(term.accept(named(2)).await, Ok(Accepted::Unmet(Unmet::IdIsForgotten { last_accepted: 2 })));
    assert_eq!(term.accept(numbered(2)).await, Ok(Accepted::New(3)));
    assert_eq!(ledger.outcome(QUEUE, 2).await, Ok(Some(lost(2))));
}

/// A bit that flips in a range, after etcd has checked it, has every member delete the same wrong entries.
#[tokio::test(start_paused = true)]
async fn an_outcome_that_every_member_has_wrongly_deleted_needs_no_operator() {
    let site = Site::new(Kind::Replicated);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    site.store.apply(Transaction::default().delete("outcome/".into().."outcome0".into()));
    tokio::time::sleep(LONG).await;
    let found = ledger.outcome(QUEUE, 1).await;
    assert!(matches!(found, Ok(Some(_)) | Err(Error::Damaged(_))), "the loss is silent");
    assert_eq!(site.restored().await.outcomes, [(1, proof(1))]);
    assert_eq!(found, Ok(Some(proof(1))), "the archive's copy is not used");
}

#[tokio::test(start_paused = true)]
async fn a_queues_only_pack_that_every_member_has_lost_is_not_begun_again() {
    let site = Site::new(Kind::Replicated);
    let (_ledger, term) = site.start().await;
    save_and_prove(&term, 1..=70).await;
    term.prune(QUEUE, 69).await.unwrap();
    save_and_prove(&term, [71]).await;
    site.store.apply(Transaction::default().delete("request-pack/".into().."request-pack0".into()));
    assert!(matches!(term.accept(numbered(1)).await, Err(Error::Damaged(_))));
    term.prune(QUEUE, 70).await.unwrap();
    tokio::time::sleep(LONG).await;
    assert_eq!(term.accept(numbered(1)).await, Ok(Accepted::Repeat(1)));
}

fn named(id: BatchId) -> NewBatch {
    NewBatch { conditions: Conditions { id: Some(id), chain_end: None }, ..numbered(id) }
}
