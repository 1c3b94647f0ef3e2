//! What the archive keeps, and for how long.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::sleep;
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

/// Saves, proves and prunes batches that have no idempotency key.
async fn run(term: &Term, ids: impl Iterator<Item = BatchId>) {
    for id in ids {
        assert_eq!(term.accept(batch(id, 10, None)).await, Ok(Accepted::New(id)));
        prove(term, id, proof(id)).await.unwrap();
        term.prune(QUEUE, id).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pruned_outcomes_are_served_from_the_archive_even_after_the_disks_are_lost() {
    let site = Site::new(Kind::ServingOn);
    let (ledger, term) = site.start().await;
    run(&term, 1..=200).await;
    assert_eq!((ledger.last_pruned(QUEUE).await, ledger.last_gone(QUEUE).await), (Ok(192), Ok(0)));
    assert_eq!(site.restored().await.outcomes, Vec::from_iter((1..=200).map(|id| (id, proof(id)))));
    let named = |job| NewBatch { conditions: Conditions { id: Some(5), chain_end: None }, ..batch(job, 10, None) };
    assert_eq!(term.accept(named(5)).await, Ok(Accepted::Repeat(5)));
    assert_eq!(term.accept(named(6)).await, Ok(Accepted::Unmet(Unmet::IdIsTaken { last_accepted: 200 })));

    assert!(matches!(site.without_archive().outcome(QUEUE, 5).await, Err(Error::Archive(_))));

    // Outcomes stay in the store while the archive is down, and the old ones are not called gone.
    site.set(Health::Down);
    run(&term, 201..=300).await;
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(192));
    assert!(matches!(ledger.outcome(QUEUE, 5).await, Err(Error::Archive(_))));
}

#[tokio::test(start_paused = true)]
async fn outcomes_that_were_pruned_before_there_was_an_archive_stay_gone() {
    let site = Site::new(Kind::Lone);
    run(&begin(&site.without_archive()).await, 1..=11).await;
    let (ledger, term) = site.start().await;
    run(&term, 12..=70).await;
    assert_eq!((ledger.last_pruned(QUEUE).await, ledger.last_gone(QUEUE).await), (Ok(64), Ok(10)));
    assert_eq!(ledger.outcome(QUEUE, 10).await, Err(Error::Pruned(10)));
    assert_eq!(ledger.outcomes_after(QUEUE, 10, 99).await, Ok(Vec::from_iter((11..=70).map(|id| (id, proof(id))))));
}

#[tokio::test(start_paused = true)]
async fn the_log_is_trimmed_and_a_restore_reads_no_old_outcome() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    run(&term, 1..=1500).await;
    assert!(site.paths_in("log/").len() < 600 && site.paths_in("checkpoints/").len() == 2);
    let progress = ledger.progress(QUEUE).await;
    drop(term);
    // One damaged checkpoint loses nothing.
    let last_checkpoint = site.paths_in("checkpoints/").pop().unwrap();
    site.objects.all().insert(last_checkpoint, "damaged".into());
    site.objects.all().retain(|path, _| !path.contains("/outcomes/"));
    site.put_disks_back(Vec::new());
    let (ledger, _term) = site.start().await;
    assert_eq!(ledger.progress(QUEUE).await, progress);
    assert!(matches!(ledger.outcome(QUEUE, 1).await, Err(Error::Archive(why)) if why.contains("is missing")));
    assert!(ledger.archive_problem().unwrap().contains("outcomes/"));
}

#[tokio::test(start_paused = true)]
async fn outcomes_that_are_put_back_are_no_longer_called_missing() {
    let site = Site::new(Kind::Replicated);
    let (ledger, term) = site.start().await;
    run(&term, 1..=200).await;
    tokio::spawn(ledger.clone().keep_pruned_outcomes());
    let path = site.paths_in("outcomes/").remove(0);
    let segment = site.objects.all().remove(&path).unwrap();
    assert!(ledger.outcome(QUEUE, 1).await.is_err() && ledger.archive_problem().is_some());
    site.objects.all().insert(path, segment);
    sleep(LONG).await;
    assert!(ledger.archive_problem().is_none(), "a mended fault is still named");
}

#[tokio::test(start_paused = true)]
async fn a_body_and_its_seed_leave_the_archive_with_the_outcome() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let secret = NewBatch { seed: Seed::random(), ..numbered(1) };
    let holds = |bytes: &[u8]| site.archived().values().any(|object| object.windows(bytes.len()).any(|it| it == bytes));
    term.accept(secret.clone()).await.unwrap();
    assert!(holds(secret.seed.expose()) && holds(&secret.body));
    prove(&term, 1, proof(1)).await.unwrap();
    run(&term, 2..=200).await;
    assert!(!holds(secret.seed.expose()) && !holds(&secret.body));
}

#[tokio::test(start_paused = true)]
async fn a_body_is_archived_while_it_arrives_and_deleted_if_it_is_never_saved() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let large = batch(1, (5 << 20) + 1000, Some("key 1"));
    let [mut saved, mut dropped] = [1, 2].map(|job| term.arriving_body(QUEUE, job));
    for piece in large.body.chunks(300_000) {
        saved.push(piece);
        dropped.push(piece);
        sleep(Duration::from_secs(1)).await;
    }
    let written = site.written_bytes.load(SeqCst);
    term.accept(large).await.unwrap();
    assert!(site.written_bytes.load(SeqCst) - written < 4000);
    let both = site.paths_in("bodies/").len();
    drop((saved, dropped));
    until("the body that was dropped has left", async || site.paths_in("bodies/").len() < both).await;
    assert!(site.paths_in("bodies/").iter().all(|path| path.contains(".0000000000000001.")));
    assert_eq!(site.restored().await, view(&ledger).await);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_goes_back_past_a_pruning_loses_no_outcome() {
    let site = Site::new(Kind::Lone);
    let ledger = site.process().0.keeping_outcomes(Some(30));
    let term = begin(&ledger).await;
    run(&term, 1..=80).await;
    let old = site.archived();
    run(&term, 81..=100).await;
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(64));
    *site.objects.all() = old;
    run(&term, 101..=101).await;
    assert_eq!(site.restored().await.outcomes, Vec::from_iter((1..=101).map(|id| (id, proof(id)))));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_the_latest_pruned_outcomes_is_noticed_with_no_reader() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    tokio::spawn(ledger.clone().keep_pruned_outcomes());
    run(&term, 1..=70).await;
    site.objects.all().retain(|path, _| !path.contains("/outcomes/"));
    until("it is noticed", async || ledger.archive_problem().is_some_and(|it| it.contains("outcomes/"))).await;
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_from_a_backup_only_the_outcomes_that_the_archive_lacks_are_gone() {
    // Each case prunes some ids with no archive: none, the first ones, or the last ones.
    for (before, after, gone) in [(0, 0, 0), (11, 0, 10), (0, 5, 74)] {
        let (site, backup) = (Site::new(Kind::Lone), tempfile::NamedTempFile::new().unwrap());
        run(&begin(&site.without_archive()).await, 1..=before).await;
        run(&site.start().await.1, before + 1..=70).await;
        if after > 0 {
            site.without_archive().forget_archive().await.unwrap();
        }
        run(&begin(&site.without_archive()).await, 71..=70 + after).await;
        let last_ids = site.without_archive().backup(backup.path()).await.unwrap();
        site.put_disks_back(Vec::new());
        site.without_archive().restore(Some(backup.path()), &last_ids, lost).await.unwrap();
        assert_eq!(site.start().await.0.last_gone(QUEUE).await, Ok(gone));
        site.put_disks_back(Vec::new());
        assert_eq!(site.start().await.0.last_gone(QUEUE).await, Ok(gone));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_run_of_failures_leaves_for_the_archive_with_the_proof_before_it() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let link = Some(StateTransition { start: [0; 32], end: [1; 32], rewinds: false });
    for id in 1..=4200 {
        term.accept(NewBatch { link, ..batch(id, 0, None) }).await.unwrap();
        term.publish(QUEUE, id, proof(id), id == 1, false).await.unwrap();
    }
    until("it is pruned", async || ledger.last_pruned(QUEUE).await == Ok(64)).await;
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some(proof(1))));
    assert_eq!(ledger.tips(QUEUE).await, Ok([(keys("").chain, Tip::Proof { id: 1, end: [1; 32] })].into()));
}

#[tokio::test(start_paused = true)]
async fn the_ids_that_a_restore_skipped_in_an_idle_queue_leave_for_the_archive_unless_all_are_kept() {
    for (keep, last_pruned) in [(Some(10), 1856), (None, 0)] {
        let site = Site::new(Kind::Lone);
        save_and_prove(&site.start().await.1, [1]).await;
        site.put_disks_back(Vec::new());
        let ledger = site.process().0.keeping_outcomes(keep);
        ledger.restore_with_archive(None, &last_id(6000)).await.unwrap();
        let _term = begin(&ledger).await;
        sleep(LONG).await;
        assert_eq!((ledger.last_pruned(QUEUE).await, ledger.last_gone(QUEUE).await), (Ok(last_pruned), Ok(0)));
        assert_eq!(ledger.outcomes_after(QUEUE, 0, 2).await, Ok(vec![(1, proof(1)), (2, lost(2))]));
    }
}
