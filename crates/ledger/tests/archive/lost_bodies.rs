//! No copy of a waiting batch's body is left, in the store or in the archive.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tutti_ledger::store::Transaction;
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

fn erase_bodies(site: &Site) {
    site.objects.all().retain(|path, _| !path.contains("/bodies/"));
    site.store.apply(Transaction::default().delete("body/".into().."body0".into()));
}

/// Batch 1 has lost its body. If the ledger `is_replayed` after that, it has lost its seed too.
async fn lose_a_body(kind: Kind, is_replayed: bool) -> (Site, Ledger, Term) {
    let site = Site::new(kind);
    let (_, term) = site.start().await;
    let old = site.disks();
    save(&term, 1).await;
    drop(term);
    erase_bodies(&site);
    if is_replayed {
        site.put_disks_back(old);
    }
    let (ledger, term) = site.start().await;
    assert_eq!(ledger.body(QUEUE, 1).await, Err(Error::BodyLost(QUEUE.into(), 1)));
    (site, ledger, term)
}

async fn is_cancelled(ledger: &Ledger) -> bool {
    ledger.batch(QUEUE, 1).await.unwrap().unwrap().is_cancelled()
}

#[tokio::test(start_paused = true)]
async fn the_same_bytes_bring_a_lost_body_back_and_no_others_do() {
    for (kind, is_replayed) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let (site, ledger, term) = lose_a_body(kind, is_replayed).await;
        term.save_body_again(QUEUE, 1, numbered(2).body).await.unwrap();
        assert!(ledger.body(QUEUE, 1).await.is_err());
        term.save_body_again(QUEUE, 1, numbered(1).body).await.unwrap();
        assert_eq!(site.without_archive().body(QUEUE, 1).await, Ok(Some(numbered(1).body)));
        assert_eq!(site.restored().await, view(&ledger).await);
        term.wait_for_lost_body(QUEUE, 1).await.unwrap();
        assert!(!is_cancelled(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_fails_once_its_body_has_been_absent_for_ten_minutes() {
    let (_, ledger, term) = lose_a_body(Kind::Replicated, false).await;
    let began = Instant::now();
    term.wait_for_lost_body(QUEUE, 1).await.unwrap();
    assert!(is_cancelled(&ledger).await);
    assert_eq!(began.elapsed().as_secs() / 60, 10);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_is_down_or_not_mounted_has_not_said_that_it_lacks_a_body() {
    for is_mounted in [true, false] {
        let (site, ledger, term) = lose_a_body(Kind::ServingOn, false).await;
        let fail = async {
            sleep(Duration::from_secs(300)).await;
            if is_mounted { site.set(Health::Down) } else { site.objects.all().clear() }
        };
        assert_eq!(tokio::join!(term.wait_for_lost_body(QUEUE, 1), fail).0, Ok(()));
        assert!(!is_cancelled(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn neither_slow_reads_nor_new_leaders_stretch_the_ten_minutes() {
    let (site, ledger, mut term) = lose_a_body(Kind::Replicated, false).await;
    site.set(Health::Slow(Duration::from_millis(300)));
    for _ in 0..4 {
        assert!(!is_cancelled(&ledger).await, "it fails early");
        let _ = tokio::time::timeout(Duration::from_secs(155), term.wait_for_lost_body(QUEUE, 1)).await;
        term = site.start().await.1;
    }
    assert!(is_cancelled(&ledger).await);
    assert_eq!(site.process().0.fails_for_its_body(QUEUE, 1).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_lone_coordinators_file_of_a_body_outlasts_its_records_and_a_recovery_that_is_cut_short() {
    for (is_restore, is_renamed) in [(false, false), (false, true), (true, false), (true, true)] {
        let whole = Site::new(Kind::Lone);
        let (_, term) = whole.start().await;
        for id in 1..=3 {
            save(&term, id).await;
        }
        drop(term);
        let mut files = whole.disks();
        files.retain(|(key, _)| key.starts_with("body/"));
        if is_renamed {
            // An earlier replay may have given the bodies other names than the archive knows.
            files.iter_mut().for_each(|(key, _)| *key = key.replacen("/0", "/1", 1));
        }
        for writes in 0.. {
            let site = Site::new(Kind::Lone);
            site.put_disks_back(files.clone());
            *site.objects.all() = whole.archived();
            let is_part_of_second = |path: &str| path.contains(&format!(".{:016x}.", 2)) && !path.ends_with(".list");
            site.objects.all().retain(|path, _| !is_part_of_second(path));
            let recover = async |ledger: Ledger| match is_restore {
                true => ledger.restore_with_archive(None, &last_id(3)).await.is_ok(),
                false => ledger.replay_archive().await.is_ok(),
            };
            let (ledger, process) = site.process();
            process.writes_left.store(writes, SeqCst);
            let has_ended = recover(ledger).await;
            assert!(has_ended || (process.is_dead() && recover(site.process().0).await));
            let (ledger, term) = site.start().await;
            assert_eq!(ledger.body(QUEUE, 2).await, Ok(Some(numbered(2).body)), "cut short after {writes} writes");
            for (id, (batch, body)) in (1..).zip(view(&ledger).await.waiting) {
                assert_eq!(
                    (term.seed_of(QUEUE, id, &batch).await, body),
                    (Ok(numbered(id).seed), Some(numbered(id).body))
                );
            }
            if has_ended {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_came_back_under_another_leader_gets_ten_minutes_at_its_next_loss() {
    let (site, ledger, term) = lose_a_body(Kind::Replicated, false).await;
    tokio::time::timeout(Duration::from_secs(570), term.wait_for_lost_body(QUEUE, 1)).await.unwrap_err();
    let (_, term) = site.start().await;
    term.save_body_again(QUEUE, 1, numbered(1).body).await.unwrap();
    term.forget_absence(QUEUE, 1).await.unwrap();

    erase_bodies(&site);
    let began = Instant::now();
    term.wait_for_lost_body(QUEUE, 1).await.unwrap();
    assert!(is_cancelled(&ledger).await);
    assert_eq!(began.elapsed().as_secs() / 60, 10);
    term.forget_absence(QUEUE, 1).await.unwrap();
    assert_eq!(site.process().0.fails_for_its_body(QUEUE, 1).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_restored_batch_with_a_file_of_its_body_but_no_seed_waits_for_a_backup() {
    let site = Site::new(Kind::Lone);
    save(&site.start().await.1, 1).await;
    let mut files = site.disks();
    files.retain(|(key, _)| key.starts_with("body/"));
    site.put_disks_back(files);
    site.objects.all().retain(|path, _| !path.contains("/bodies/"));
    site.process().0.restore_with_archive(None, &last_id(1)).await.unwrap();
    assert_eq!(site.start().await.0.body(QUEUE, 1).await, Err(Error::BodyLost(QUEUE.into(), 1)));
}
