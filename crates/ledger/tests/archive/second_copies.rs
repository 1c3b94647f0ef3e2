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

/// A new process of the coordinator whose second copies these are.
fn keeper(site: &Site, second: &Arc<MemoryObjects>) -> Ledger {
    let archive = Archive::new(site.objects.clone(), "ARCHIVE", lost, is_proof);
    site.without_archive().with_archive(archive.with_second_copies(second.clone(), "OWN"))
}

fn lose_all(site: &Site) {
    site.put_disks_back(Vec::new());
    site.objects.all().clear();
}

async fn restored(waiting: Option<BatchId>) -> (Site, Ledger) {
    restored_up_to(70, waiting).await
}

/// The restored site, and a new process of the coordinator that has the copies of 64 proofs. The first `waiting` batches
/// wait in the backup, if there is one.
async fn restored_up_to(last: BatchId, waiting: Option<BatchId>) -> (Site, Ledger) {
    let (site, second) = (Site::new(Kind::Replicated), Arc::default());
    let (term, mut backup) = (begin(&keeper(&site, &second)).await, None);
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
    lose_all(&site);
    site.without_archive().restore(backup.as_ref().map(|file| file.path()), &last_id(last), lost).await.unwrap();
    site.without_archive().forget_archive().await.unwrap();
    let keeper = keeper(&site, &second);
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
async fn no_batch_is_judged_by_an_earlier_proof_than_a_late_standby_has_shown() {
    for (is_fork, last) in [(true, 70), (false, 70), (true, 4300)] {
        let (site, standby) = restored_up_to(last, Some(0)).await;
        let (leader, term) = site.start().await;
        until("the surplus is pruned", async || last == 70 || leader.last_pruned(QUEUE).await.unwrap() > 64).await;
        standby.bind(KEY).await.unwrap();
        assert_eq!(standby.outcome(QUEUE, 64).await, Ok(Some(proof(64))));
        let id = last + 1;
        term.accept(NewBatch { link: link(if is_fork { 1 } else { 65 }), ..numbered(id) }).await.unwrap();
        let wrong = if is_fork { proof(id) } else { "it breaks the chain".into() };
        assert_eq!(term.publish(QUEUE, id, wrong, is_fork, false).await, Err(Error::Deposed));
        assert!(has_last_tip(&leader).await);
        let right = if is_fork { "it breaks the chain".into() } else { proof(id) };
        begin(&leader).await.publish(QUEUE, id, right, !is_fork, false).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn copies_that_come_after_a_new_proof_show_again_and_leave_the_chains_end_alone() {
    let (site, standby) = restored(Some(0)).await;
    let (leader, term) = site.start().await;
    assert_eq!(leader.outcome(QUEUE, 64).await, Ok(Some(lost(64))));
    term.accept(NewBatch { link: link(1), ..numbered(71) }).await.unwrap();
    prove(&term, 71, proof(71)).await.unwrap();
    standby.bind(KEY).await.unwrap();
    tokio::spawn(standby.keep_pruned_outcomes());
    until("they show", async || leader.outcomes_after(QUEUE, 0, 64).await == Ok(proofs(1..=64))).await;
    term.accept(NewBatch { link: link(2), ..numbered(72) }).await.unwrap();
    prove(&term, 72, proof(72)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_rewind_is_not_saved_on_an_earlier_end_than_a_late_standby_has_shown() {
    let (site, standby) = restored(Some(0)).await;
    let (leader, term) = site.start().await;
    standby.bind(KEY).await.unwrap();
    standby.outcome(QUEUE, 64).await.unwrap();
    let rewind = NewBatch { conditions: Conditions { id: None, chain_end: Some([3; 32]) }, ..numbered(71) };
    assert_eq!(term.accept(rewind.clone()).await, Err(Error::Deposed));
    let answer = begin(&leader).await.accept(rewind).await;
    assert_eq!(answer, Ok(Accepted::Unmet(Unmet::ChainEndsElsewhere { last_proof: 64 })));
}

#[tokio::test(start_paused = true)]
async fn a_waiting_batch_keeps_the_outcome_that_a_late_standby_has_brought() {
    let (site, standby) = restored(Some(2)).await;
    let (leader, term) = site.start().await;
    standby.bind(KEY).await.unwrap();
    standby.batch(QUEUE, 3).await.unwrap();
    assert_eq!(term.publish(QUEUE, 1, "another".into(), false, false).await, Err(Error::Deposed));
    let _term = begin(&leader).await;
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
async fn a_restore_takes_no_copies_of_a_ledger_that_was_given_up_or_had_other_keys() {
    for (is_given_up, key) in [(true, KEY), (false, [8; 32])] {
        let (site, second) = (Site::new(Kind::Replicated), Arc::default());
        let term = begin(&keeper(&site, &second)).await;
        save_and_prove(&term, 1..=64).await;
        term.prune(QUEUE, 64).await.unwrap();
        drop(term);
        lose_all(&site);
        if is_given_up {
            save(&begin(&keeper(&site, &second)).await, 1).await;
            lose_all(&site);
        }
        site.without_archive().restore(None, &last_id(70), lost).await.unwrap();
        let ledger = keeper(&site, &second);
        ledger.bind(key).await.unwrap();
        let _term = lead(&ledger, "a", "").await;
        assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some(lost(1))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_under_keys_that_a_restore_has_lost_moves_only_the_chain_that_it_follows() {
    let (site, second) = (Site::new(Kind::Replicated), Arc::default());
    let switch = async |term: &Term, set: KeySetRecord| {
        for change in [KeyChange::Add(set.clone()), KeyChange::Switch(set.name)] {
            term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
        }
    };
    let term = begin(&keeper(&site, &second)).await;
    let backup = back_up(&site).await;
    for id in 1..=64 {
        if id == 30 {
            switch(&term, keys("lost")).await;
        }
        term.accept(NewBatch { link: link(id), key_set: (id >= 30).into(), ..numbered(id) }).await.unwrap();
        prove(&term, id, proof(id)).await.unwrap();
    }
    term.prune(QUEUE, 64).await.unwrap();
    drop(term);
    lose_all(&site);
    site.without_archive().restore(Some(backup.path()), &last_id(70), lost).await.unwrap();
    site.without_archive().forget_archive().await.unwrap();
    switch(&site.start().await.1, KeySetRecord { chain: [9; 32], ..keys("other") }).await;
    let ledger = keeper(&site, &second);
    ledger.bind(KEY).await.unwrap();
    let _term = ledger.campaign("a", "").await;
    assert!(has_last_tip(&ledger).await, "{:?}", ledger.tips(QUEUE).await);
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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn an_id_whose_proof_nobody_has_shown_reads_as_lost_while_the_archive_is_down() {
    let site = Site::new(Kind::ServingOn);
    drop(site.start().await);
    crate::restores::restore(&site, None, last_id(1)).await.unwrap();
    let (ledger, term) = site.start().await;
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some(lost(1))));
    site.set(Health::Down);
    save_and_prove(&term, [2]).await;
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some(lost(1))), "known issue: the lost id gets no answer");
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_missed_a_whole_ledger_gives_its_successor_no_copies() {
    let (site, keeper) = restored(None).await;
    lose_all(&site);
    save(&site.start().await.1, 1).await;
    lose_all(&site);
    site.without_archive().restore(None, &last_id(70), lost).await.unwrap();
    let _term = begin(&keeper).await;
    assert_eq!(keeper.outcome(QUEUE, 1).await.unwrap(), Some(lost(1)));
}

/// The archive goes back to before the switch to the keys of the proofs from 3 on, and perhaps to before they were added.
/// Returns whether the chain ends at the last proof, after a restore that `sees_copies` or leaves those to the leader.
async fn follows_proofs_under_lost_keys(knows_set: bool, sees_copies: bool, rewinding: BatchId) -> bool {
    let (site, second) = (Site::new(Kind::Lone), Arc::default());
    let (term, mut old) = (begin(&keeper(&site, &second)).await, site.archived());
    for id in 1..=64 {
        if id == 3 {
            let before = site.archived();
            term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("v2")))).await.unwrap();
            old = if knows_set { site.archived() } else { before };
            term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Switch("v2".into()))).await.unwrap();
        }
        let link = link(id)
            .map(|it| if id == rewinding { StateTransition { start: [1; 32], rewinds: true, ..it } } else { it });
        term.accept(NewBatch { link, key_set: (id >= 3).into(), ..numbered(id) }).await.unwrap();
        prove(&term, id, proof(id)).await.unwrap();
    }
    term.prune(QUEUE, 64).await.unwrap();
    drop(term);
    site.put_disks_back(Vec::new());
    *site.objects.all() = old;
    let restorer = if sees_copies { keeper(&site, &second) } else { site.process().0 };
    restorer.restore_with_archive(None, &last_id(70)).await.unwrap();
    let ledger = keeper(&site, &second);
    let _term = begin(&ledger).await;
    assert_eq!(ledger.outcome(QUEUE, 64).await, Ok(Some(proof(64))));
    has_last_tip(&ledger).await
}

#[tokio::test(start_paused = true)]
async fn the_chain_goes_on_from_the_last_proof_under_keys_whose_switch_is_lost_even_past_a_rewind() {
    let mut wrong = Vec::new();
    for (knows_set, sees_copies) in [(true, true), (true, false), (false, true), (false, false)] {
        for rewinding in [0, 11] {
            if !follows_proofs_under_lost_keys(knows_set, sees_copies, rewinding).await {
                wrong.push((knows_set, sees_copies, rewinding));
            }
        }
    }
    assert_eq!(wrong, []);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the chain stays on its old branch")]
async fn the_chain_follows_lost_keys_whose_first_proof_rewinds() {
    assert!(follows_proofs_under_lost_keys(false, false, 3).await, "known issue: the chain stays on its old branch");
}
