//! The store is lost, or goes back, and the archive is sound.

use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

/// One change of each kind.
async fn use_fully(term: &Term) {
    save_and_prove(term, 2..=3).await;
    assert_eq!(term.accept(batch(4, (2 << 20) + 5, Some("key 4"))).await, Ok(Accepted::New(4)));
    save(term, 5).await;
    term.cancel(QUEUE, 5).await.unwrap();
    term.revoke("thief").await.unwrap();
    term.change_queue("other", add(keys("second"))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn every_change_comes_back_to_disks_that_are_empty_or_old() {
    for (kind, is_empty) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let old = if is_empty { Vec::new() } else { site.disks() };
        use_fully(&term).await;
        let (before, identity, epoch) = (view(&ledger).await, ledger.identity().await, term.epoch());
        drop(term);
        site.put_disks_back(old);

        let (ledger, term) = site.start().await;
        assert_eq!((view(&ledger).await, ledger.identity().await), (before, identity));
        assert!(term.epoch() > epoch);
        assert_eq!(term.accept(numbered(3)).await, Ok(Accepted::Repeat(3)));
        save(&term, 6).await;
    }
}

#[tokio::test(start_paused = true)]
async fn coordinators_that_run_through_a_loss_of_the_disks_all_replay_the_archive_together() {
    let site = Site::new(Kind::Replicated);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    let old = site.disks();
    use_fully(&term).await;
    let ledgers = [ledger, site.process().0, site.process().0];
    let before = join_all(ledgers.iter().map(view)).await;
    site.put_disks_back(old);
    assert_eq!(join_all(ledgers.iter().map(view)).await, before);
    term.lost().await;
    save(&begin(&ledgers[1]).await, 6).await;
}

/// The twin's term is as good as a snapshot of the first one's memory: it began before the first one's later changes.
#[tokio::test(start_paused = true)]
async fn a_cluster_that_is_resumed_from_a_snapshot_acknowledges_nothing_in_a_used_place() {
    for (kind, later_ids) in KINDS.into_iter().flat_map(|kind| [(kind, 1), (kind, 700)]) {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let snapshot = site.twin();
        let (resumed, resumed_term) = snapshot.start().await;
        save_and_prove(&term, 2..=1 + later_ids).await;
        let before = view(&ledger).await;
        drop(term);

        let rival = batch(9000, 50, None);
        assert_eq!(resumed_term.accept(rival.clone()).await, Err(Error::Deposed));
        assert_eq!(view(&resumed).await, before);
        assert_eq!(begin(&resumed).await.accept(rival).await, Ok(Accepted::New(2 + later_ids)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_leader_denies_no_id_that_was_given_out() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        let twins = [site.twin(), site.twin(), site.twin()];
        let [(reader, _term), (_, canceller), (_, saver)] =
            [twins[0].start().await, twins[1].start().await, twins[2].start().await];
        save(&term, 1).await;
        assert_eq!(reader.progress(QUEUE).await.unwrap().last_accepted, 1);
        assert_eq!(canceller.cancel(QUEUE, 1).await, Err(Error::Deposed));
        let second = NewBatch { conditions: Conditions { id: Some(2), chain_end: None }, ..numbered(2) };
        assert_eq!(saver.accept(second).await, Err(Error::Deposed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_crash_between_any_two_writes_loses_nothing_that_anyone_was_told() {
    for (kind, loses_disks) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        for writes in 0.. {
            let site = Site::new(kind);
            let (ledger, process) = site.process();
            let term = begin(&ledger).await;
            process.writes_left.store(writes, SeqCst);
            let is_saved = term.accept(numbered(1)).await.is_ok();
            let is_published = is_saved && prove(&term, 1, proof(1)).await.is_ok();
            let (has_died, told) = (process.is_dead(), site.process().0.progress(QUEUE).await.unwrap_or_default());
            drop(term);
            if loses_disks {
                site.put_disks_back(Vec::new());
            }

            let (ledger, term) = site.start().await;
            let now = view(&ledger).await;
            assert!(now.progress.last_accepted >= told.last_accepted.max(is_saved.into()), "after {writes} writes");
            assert!(
                now.progress.last_published >= told.last_published.max(is_published.into()),
                "after {writes} writes"
            );
            let sent = numbered(1);
            assert!(
                now.waiting.iter().all(|(it, body)| it.seed == Some(sent.seed) && *body == Some(sent.body.clone()))
            );
            assert!(matches!(term.accept(sent).await, Ok(Accepted::New(1) | Accepted::Repeat(1))));
            prove(&term, 1, proof(1)).await.unwrap();
            assert_eq!(site.restored().await, view(&ledger).await);
            until("no body is left in the archive", async || site.paths_in("bodies/").is_empty()).await;
            if !has_died {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_is_cut_short_at_any_write_is_finished_by_the_next() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    let old = site.disks();
    use_fully(&term).await;
    let before = view(&ledger).await;
    drop(term);
    for writes in 0.. {
        site.put_disks_back(old.clone());
        let (ledger, process) = site.process();
        process.writes_left.store(writes, SeqCst);
        let is_done = ledger.bind(KEY).await.is_ok();
        if let Ok(progress) = site.without_archive().progress(QUEUE).await {
            assert!(progress == before.progress || site.disks() == old, "a half replayed ledger answers");
        }
        assert_eq!(view(&site.process().0).await, before);
        if is_done {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_backup_gets_back_what_came_after_it() {
    for (kind, last) in KINDS.into_iter().flat_map(|kind| [(kind, 1), (kind, 5), (kind, 8)]) {
        let (site, folder) = (Site::new(kind), tempfile::tempdir().unwrap());
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        ledger.backup(&folder.path().join("backup")).await.unwrap();
        use_fully(&term).await;
        let before = view(&ledger).await;
        drop(term);
        site.put_disks_back(Vec::new());
        site.without_archive().restore(Some(&folder.path().join("backup")), &last_id(last), lost).await.unwrap();

        let (ledger, term) = site.start().await;
        let now = view(&ledger).await;
        assert_eq!((&now.outcomes, &now.waiting, &now.revoked), (&before.outcomes, &before.waiting, &before.revoked));
        assert_eq!(term.accept(numbered(2)).await, Ok(Accepted::Repeat(2)));
        save(&term, last.max(5) + 1).await;
        assert_eq!(site.restored().await, view(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_from_before_the_archive_fills_an_empty_one() {
    for kind in KINDS {
        let site = Site::new(kind);
        let term = begin(&site.without_archive()).await;
        save_and_prove(&term, [1]).await;
        use_fully(&term).await;
        drop(term);
        let (ledger, _term) = site.start().await;
        assert_eq!(site.restored().await, view(&ledger).await);
        assert_eq!(ledger.has_had_archive().await, Ok(true));
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_store_with_an_empty_archive_is_no_new_ledger_unasked() {
    let ledger = Site::new(Kind::Lone).process().0.awaiting_declaration();
    assert_eq!(ledger.bind(KEY).await, Err(Error::Undeclared));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_goes_back_between_any_two_calls_of_a_leader_loses_nothing() {
    for back in [3, 12, 1000] {
        for after in 0.. {
            let site = Site::new(Kind::Lone);
            let (ledger, process) = site.process();
            let mut term = begin(&ledger).await;
            *process.rollback.lock().unwrap() = Some((after, back));
            for id in 1..=3 {
                while term.accept(numbered(id)).await.is_err() || (id < 3 && prove(&term, id, proof(id)).await.is_err())
                {
                    term = begin(&ledger).await;
                }
            }
            let is_past_the_end = process.rollback.lock().unwrap().take().is_some();
            let now = view(&ledger).await;
            assert_eq!(now.outcomes, [(1, proof(1)), (2, proof(2))], "{back} back, after {after} calls");
            assert_eq!(now.waiting[0].1, Some(numbered(3).body), "{back} back, after {after} calls");
            assert_eq!(site.restored().await, now);
            if is_past_the_end {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_goes_back_in_the_middle_of_a_replay_is_not_opened_with_a_gap() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=40).await;
    let before = view(&ledger).await;
    drop(term);
    for after in 0.. {
        site.put_disks_back(Vec::new());
        let (ledger, process) = site.process();
        *process.rollback.lock().unwrap() = Some((after, 1));
        let _ = ledger.bind(KEY).await;
        assert_eq!(view(&site.process().0).await, before, "after {after} calls");
        if process.rollback.lock().unwrap().is_some() {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_lost_call_does_not_let_a_resumed_leader_go_on_without_the_archive() {
    let site = Site::new(Kind::Replicated);
    let (_, term) = site.start().await;
    let (resumed, process) = site.twin().process();
    let resumed_term = begin(&resumed).await;
    save(&term, 1).await;
    process.loses_a_call.store(true, SeqCst);
    assert_eq!(resumed_term.accept(batch(9, 50, None)).await, Err(Error::Deposed));
}

#[tokio::test(start_paused = true)]
async fn a_replay_keeps_a_body_of_which_only_the_old_disks_have_a_sound_copy() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save(&term, 1).await;
    let old = site.disks();
    term.revoke("thief").await.unwrap();
    let before = view(&ledger).await;
    drop(term);
    site.put_disks_back(old);
    site.objects.all().retain(|path, _| !path.contains("/bodies/"));
    assert_eq!(view(&site.process().0).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_has_gone_back_while_its_archive_is_down_waits_for_the_archive() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        let old = site.disks();
        save(&term, 1).await;
        drop(term);
        site.set(Health::Down);
        site.put_disks_back(old);
        assert!(matches!(ledger.progress(QUEUE).await, Err(Error::Archive(why)) if why.contains("ARCHIVE")));
        site.set(Health::Sound);
        save(&begin(&ledger).await, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idempotency_key_that_the_archive_never_had_names_no_id() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let twin = site.twin();
    let unarchived = Site { objects: Default::default(), ..twin.clone() };
    *unarchived.objects.all() = site.archived();
    unarchived.start().await.1.accept(batch(9, 50, Some("rival"))).await.unwrap();
    save(&term, 1).await;
    assert_eq!(twin.process().0.find(QUEUE, "rival").await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn an_idle_lone_term_ends_once_its_store_has_been_replayed() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save(&site.twin().start().await.1, 1).await;
    assert_eq!(ledger.progress(QUEUE).await.unwrap().last_accepted, 1);
    tokio::time::timeout(LONG, term.lost()).await.expect("the term goes on");
}
