//! No wait for the archive outlasts its fault, and none holds up a ledger that may serve without it.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tutti_ledger::store::Transaction;
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);
const RECOVERY_MAX: Duration = Duration::from_secs(10);

#[tokio::test(start_paused = true)]
async fn an_archive_that_takes_no_bodies_is_an_obstacle_for_as_long_as_that_lasts() {
    for kind in [Kind::Lone, Kind::Replicated] {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save(&term, 1).await;
        site.set(Health::RefusesBodies);
        assert!(term.accept(numbered(2)).await.is_err());
        for _ in 0..30 {
            sleep(SECOND).await;
            let _ = ledger.recheck_archive().await;
            assert!(ledger.obstacle().is_some() && ledger.archive_problem().is_some(), "{kind:?}");
        }
        // Only a leader's outcomes make room in a full archive.
        prove(&begin(&ledger).await, 1, proof(1)).await.unwrap();
        site.set(Health::Sound);
        sleep(RECOVERY_MAX / 2).await;
        ledger.recheck_archive().await.unwrap();
        assert_eq!((ledger.obstacle(), ledger.archive_problem()), (None, None));
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_hang_in_a_catch_up_hold_up_no_save_for_long() {
    for (folder, has_gone_back) in ["/bodies/", "/states/"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let site = Site::new(Kind::ServingOn);
        let (ledger, term) = site.start().await;
        save(&term, 1).await;
        let earlier = site.archived();
        site.set(if has_gone_back { Health::Sound } else { Health::Down });
        save(&term, 2).await;
        *site.objects.all() = earlier;
        site.set(Health::LosesReadsIn(folder));
        for id in 3..90 {
            timeout(RECOVERY_MAX, save(&term, id)).await.unwrap_or_else(|_| panic!("{folder}: a save waits"));
            sleep(SECOND).await;
        }
        site.set(Health::Sound);
        let mended_at = Instant::now();
        until("the archive has caught up", async || term.is_archiving()).await;
        assert!(mended_at.elapsed() < 60 * SECOND);
        assert_eq!(site.restored().await, view(&ledger).await);
    }
}

/// The term's next change must read a state, and that read hangs.
async fn leader_of_an_archive_that_hangs_in_a_catch_up(kind: Kind) -> (Site, Ledger, Term) {
    let site = Site::new(kind);
    let (ledger, term) = site.start().await;
    let earlier = site.archived();
    save(&term, 1).await;
    *site.objects.all() = earlier;
    site.set(Health::LosesReadsIn("/states/"));
    (site, ledger, term)
}

#[tokio::test(start_paused = true)]
async fn a_read_that_was_lost_in_an_outage_is_not_waited_for_after_it() {
    for kind in [Kind::Lone, Kind::Replicated] {
        let (site, _, term) = leader_of_an_archive_that_hangs_in_a_catch_up(kind).await;
        sleep(30 * SECOND).await;
        site.set(Health::Sound);
        timeout(RECOVERY_MAX, save(&term, 2)).await.expect("the save still waits");
    }
}

#[tokio::test(start_paused = true)]
async fn a_term_that_can_make_no_change_ends_though_it_has_no_standby() {
    let (site, ledger, term) = leader_of_an_archive_that_hangs_in_a_catch_up(Kind::Lone).await;
    assert_eq!(timeout(90 * SECOND, term.accept(numbered(2))).await, Ok(Err(Error::Deposed)));
    site.set(Health::Sound);
    assert_eq!(begin(&ledger).await.accept(numbered(2)).await, Ok(Accepted::Repeat(2)));
}

#[tokio::test(start_paused = true)]
async fn a_pruning_that_an_outage_has_put_off_follows_the_catch_up() {
    let site = Site::new(Kind::ServingOn);
    let (ledger, term) = site.start().await;
    site.set(Health::Down);
    save_and_prove(&term, 1..=65).await;
    term.prune(QUEUE, 64).await.unwrap();
    sleep(61 * SECOND).await;
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(0));
    site.set(Health::Sound);
    until("the archive has caught up", async || term.is_archiving()).await;
    sleep(2 * SECOND).await;
    assert_eq!(ledger.last_pruned(QUEUE).await, Ok(64));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_queue_stops_no_other_in_a_ledger_that_may_serve_without_its_archive() {
    for (key, has_changed) in
        ["queue/other", "progress/queue/other"].into_iter().flat_map(|key| [(key, true), (key, false)])
    {
        let site = Site::new(Kind::ServingOn);
        let (ledger, term) = site.start().await;
        term.change_queue("other", add(keys("other"))).await.unwrap();
        site.set(Health::Down);
        save(&term, 1).await;
        if has_changed {
            term.change_queue("other", QueueChange::Remove).await.unwrap();
        }
        site.store.apply(Transaction::default().put(key, "damaged".into()));
        site.set(Health::Sound);
        assert!(timeout(LONG / 10, term.lost()).await.is_err(), "{key} ends the term");
        let term = begin(&ledger).await;
        sleep(LONG / 10).await;
        // A term that mends a queue ends, so that the next serves it.
        let term = if has_changed { term } else { begin(&ledger).await };
        save(&term, 2).await;
        if !has_changed {
            assert!(
                term.is_archiving() && ledger.queue("other").await.is_ok() && ledger.progress("other").await.is_ok()
            );
        } else {
            assert!(!term.is_archiving() && ledger.archive_problem().unwrap().contains(key));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_archive_can_be_started_and_restored_from() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let before = view(&ledger).await;
        drop(term);
        site.set(Health::Slow(Duration::from_millis(400)));
        let (ledger, term) = site.start().await;
        until("it uses the archive", async || term.is_archiving()).await;
        assert_eq!(view(&ledger).await, before);
        drop(term);
        site.put_disks_back(Vec::new());
        site.process().0.replay_archive().await.unwrap();
        assert_eq!(view(&site.without_archive()).await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_batch_whose_change_has_begun_is_in_doubt_when_a_term_ends() {
    let (site, ledger, term) = leader_of_an_archive_that_hangs_in_a_catch_up(Kind::Replicated).await;
    let later = async {
        sleep(SECOND).await;
        term.accept(numbered(3)).await
    };
    assert_eq!(tokio::join!(term.accept(numbered(2)), later), (Err(Error::Deposed), Err(Error::Deposed)));
    assert_eq!([2, 3].map(|job| term.may_have_saved(job)), [true, false]);
    site.set(Health::Sound);
    let _term = begin(&ledger).await;
    assert_eq!(ledger.progress(QUEUE).await.unwrap().last_accepted, 2);
}

#[tokio::test(start_paused = true)]
async fn large_bodies_share_a_narrow_link_and_still_fail_soon_on_a_dead_one() {
    let kinds = [Kind::Replicated, Kind::ServingOn];
    for (kind, dead) in kinds.into_iter().flat_map(|kind| [(kind, Health::Hung), (kind, Health::Frozen)]) {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        let large = |job| term.accept(batch(job, 17 << 20, None));
        site.set(Health::Narrow);
        assert!(matches!(tokio::join!(large(1), large(2)), (Ok(_), Ok(_))) && term.is_archiving());
        site.set(dead);
        let saved = timeout(12 * SECOND, large(3)).await.expect("it waits for a dead link");
        assert_eq!(saved.is_ok(), kind == Kind::ServingOn);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_key_for_an_old_id_is_found_only_once_the_archive_has_it() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    site.set(Health::Slow(SECOND / 10));
    let repeat_twice = async |number: u32| {
        let key = format!("new {number}");
        let second_copy = async {
            sleep(SECOND / 20 * number).await;
            until("the key is found", async || ledger.find(QUEUE, &key).await.unwrap().is_some()).await;
            let hash = hex::encode(digest(key.as_bytes()));
            let has_key = |entry: &bytes::Bytes| entry.windows(hash.len()).any(|part| part == hash.as_bytes());
            assert!(site.archived().values().any(has_key), "the archive lacks `{key}`");
        };
        tokio::join!(term.save_key(QUEUE, &key, (1, [0; 32])), second_copy).0.unwrap();
    };
    futures::future::join_all((0..12).map(repeat_twice)).await;
}

/// A ledger with so many changes, whose leader has died between its last commit and that change's entry.
async fn site_after_a_death(changes: u32) -> Site {
    let site = Site::new(Kind::Replicated);
    let term = begin(&site.without_archive()).await;
    for _ in 0..changes {
        term.revoke("thief").await.unwrap();
    }
    drop(term);
    let (_, term) = site.start().await;
    save(&term, 1).await;
    term.resign().await;
    let last_entry = site.paths_in("log/").pop().unwrap();
    site.objects.all().remove(&last_entry);
    site
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the stall grows with the ledger")]
async fn a_leaders_death_during_a_change_costs_an_aged_ledger_no_more_than_a_new_one() {
    let mut stalls = Vec::new();
    for changes in [1, 30_000] {
        let (ledger, process) = site_after_a_death(changes).await.process();
        *process.read_time.lock().unwrap() = Some(SECOND / 4);
        let began = tokio::time::Instant::now();
        assert!(ledger.campaign("b", "").await.is_archiving());
        stalls.push(began.elapsed());
    }
    assert!(stalls[1] < stalls[0] + SECOND, "known issue: the stall grows with the ledger: {stalls:?}");
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_soon_catches_up_the_archive_of_an_aged_ledger_and_is_not_called_stuck() {
    let site = site_after_a_death(30_000).await;
    let (ledger, process) = site.process();
    *process.read_time.lock().unwrap() = Some(SECOND / 4);
    let stuck = until("it is called stuck", async || ledger.obstacle().is_some());
    tokio::select! {
        term = timeout(30 * SECOND, ledger.campaign("b", "")) => assert!(term.expect("it takes too long").is_archiving()),
        () = stuck => panic!("it is called stuck"),
    }
    let replayed = Site { store: Default::default(), ..site.clone() };
    replayed.process().0.replay_archive().await.unwrap();
    let revisions = |site: &Site| site.store.scan("revision/".into().."revision0".into(), usize::MAX);
    assert!(revisions(&replayed) == revisions(&site));
}

#[tokio::test(start_paused = true)]
async fn a_body_that_the_archive_loses_while_its_batch_waits_for_an_id_is_written_again() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        let earlier = site.archived();
        term.revoke("thief").await.unwrap();
        site.set(Health::Slow(SECOND / 4));
        let go_back = async {
            until("both bodies are written", async || site.paths_in("bodies/").len() == 4).await;
            *site.objects.all() = earlier;
        };
        assert!(matches!(
            tokio::join!(term.accept(numbered(1)), term.accept(numbered(2)), go_back),
            (Ok(_), Ok(_), ())
        ));
        assert_eq!(site.restored().await, view(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_is_shown_only_once_the_archive_has_it() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let log = site.paths_in("log/");
    site.set(Health::Slow(SECOND));
    let watch = async {
        until("it is shown", async || !ledger.confirmed_revocations(&[].into()).await.unwrap().is_empty()).await;
        assert_ne!(site.paths_in("log/"), log);
    };
    tokio::join!(term.revoke("thief"), watch).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_too_large_for_the_archive_stops_only_its_queue() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    term.change_queue("large", add(keys("large"))).await.unwrap();
    site.set(Health::NearlyFull);
    assert!(term.accept(batch_for("large", 9, 200_000, None)).await.is_err());
    sleep(RECOVERY_MAX).await;
    let _ = ledger.recheck_archive().await;
    assert_eq!((ledger.obstacle(), ledger.does_archive_refuse(QUEUE)), (None, false));
    save(&term, 1).await;
    assert!(ledger.does_archive_refuse("large") && ledger.archive_problem().is_some());
    site.set(Health::Sound);
    ledger.recheck_archive().await.unwrap();
    assert_eq!((ledger.does_archive_refuse("large"), ledger.archive_problem()), (false, None));
}
