//! A waiting batch's seed, when a replay cannot read its body, and the seed of an upload that has failed.

use std::time::Duration;

use tokio::time::sleep;
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_body_that_turns_up_after_a_replay_is_proven_with_its_drawn_seed() {
    for (kind, is_backed_up) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let site = Site::new(kind);
        save(&site.start().await.1, 1).await;
        site.put_disks_back(Vec::new());
        let body = Vec::from_iter(site.objects.all().extract_if(.., |path, _| path.contains("/bodies/")));
        let (mut ledger, mut term) = site.start().await;
        let record = ledger.batch(QUEUE, 1).await.unwrap().unwrap();
        assert_eq!(record.seed, None);
        assert_eq!(term.seed_of(QUEUE, 1, &record).await, Err(Error::BodyLost(QUEUE.into(), 1)));

        site.objects.all().extend(body);
        if is_backed_up {
            drop(term);
            let backup = tempfile::NamedTempFile::new().unwrap();
            let last_ids = ledger.backup(backup.path()).await.unwrap();
            site.put_disks_back(Vec::new());
            site.without_archive().restore(Some(backup.path()), &last_ids, lost).await.unwrap();
            (ledger, term) = site.start().await;
        }
        assert_eq!(term.seed_of(QUEUE, 1, &record).await, Ok(numbered(1).seed));
        assert_eq!(ledger.batch(QUEUE, 1).await.unwrap().unwrap().seed, Some(numbered(1).seed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_has_zeros_for_its_seed_in_every_copy_gets_a_new_seed_for_good() {
    let (site, zeros) = (Site::new(Kind::Lone), Seed::insecure([0; 32]));
    site.start().await.1.accept(NewBatch { seed: zeros, ..numbered(1) }).await.unwrap();
    let (ledger, term) = site.start().await;
    let record = ledger.batch(QUEUE, 1).await.unwrap().unwrap();
    let seed = term.seed_of(QUEUE, 1, &record).await.unwrap();
    assert_ne!(seed, zeros);
    drop(term);
    assert_eq!(site.start().await.1.seed_of(QUEUE, 1, &record).await, Ok(seed));
    assert_eq!(site.restored().await.waiting[0].0.seed, Some(seed));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_lost_ledger_may_have_proven_gets_no_second_seed() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        until("the seed has left with the body", async || site.paths_in("bodies/").is_empty()).await;
        drop(term);
        let outcome = site.paths_in("log/").pop().unwrap();
        site.objects.all().insert(outcome, "damaged".into());
        site.put_disks_back(Vec::new());
        site.process().0.restore_with_archive(None, &last_id(1)).await.unwrap();

        let (ledger, term) = site.start().await;
        term.save_body_again(QUEUE, 1, numbered(1).body).await.unwrap();
        let record = ledger.batch(QUEUE, 1).await.unwrap().unwrap();
        assert!(term.seed_of(QUEUE, 1, &record).await.is_err(), "it can be proven a second time");
        assert!(record.is_cancelled() && record.is_in_doubt());
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the body stays")]
async fn what_a_deposed_leader_writes_of_an_upload_leaves_the_archive_within_a_minute() {
    let site = Site::new(Kind::Lone);
    let (ledger, process) = site.process();
    let deposed = begin(&ledger).await;
    *process.read_time.lock().unwrap() = Some(LONG); // So it does not see its successor.
    let _next = site.start().await;
    sleep(Duration::from_secs(2)).await;
    deposed.accept(batch(1, 100, None)).await.unwrap_err();
    assert!(!site.paths_in("bodies/").is_empty(), "it has written nothing");
    sleep(Duration::from_secs(60)).await;
    let left = site.paths_in("bodies/");
    until("the next audit has deleted it", async || site.paths_in("bodies/").is_empty()).await;
    assert!(left.is_empty(), "known issue: the body stays");
}
