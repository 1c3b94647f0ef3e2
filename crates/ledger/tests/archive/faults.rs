//! The archive fails, and the store is sound.

use std::sync::atomic::Ordering::SeqCst;

use tokio::time::timeout;
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

async fn caught_up(site: &Site, ledger: &Ledger) {
    until("the archive has caught up", async || ledger.archive_problem().is_none()).await;
    assert_eq!(site.restored().await, view(ledger).await);
}

#[tokio::test(start_paused = true)]
async fn a_replicated_ledger_serves_on_without_its_archive_says_so_and_catches_it_up() {
    for health in [Health::Down, Health::Hung, Health::Full] {
        let site = Site::new(Kind::ServingOn);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        site.set(health);
        save_and_prove(&term, [2]).await;
        assert!(ledger.archive_problem().unwrap().contains("the archive ARCHIVE fails"));
        drop(term);

        let (ledger, term) = site.start().await;
        save(&term, 3).await;
        assert_eq!(view(&site.process().0).await.outcomes, [(1, proof(1)), (2, proof(2))]);
        site.set(Health::Sound);
        caught_up(&site, &ledger).await;
        save(&term, 4).await;
        assert_eq!(site.restored().await, view(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_coordinator_acknowledges_nothing_without_its_archive() {
    for health in [Health::Down, Health::Hung, Health::Full] {
        let site = Site::new(Kind::Lone);
        let (ledger, term) = site.start().await;
        save(&term, 1).await;
        site.set(health);
        assert!(matches!(term.accept(numbered(2)).await, Err(Error::Archive(_) | Error::Deposed)));
        assert_eq!(prove(&term, 1, proof(1)).await, Err(Error::Deposed));
        assert!(matches!(ledger.outcome(QUEUE, 1).await, Err(Error::Archive(why)) if why.contains("ARCHIVE")));
        site.set(Health::Sound);
        let term = begin(&ledger).await;
        prove(&term, 1, proof(1)).await.unwrap();
        save(&term, 2).await;
        caught_up(&site, &ledger).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_has_not_been_compared_with_its_archive_gives_no_answer() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        let old = site.disks();
        save(&term, 1).await;
        drop(term);
        site.put_disks_back(old);
        site.set(Health::Down);
        let (ledger, _) = site.process();
        assert!(matches!(ledger.progress(QUEUE).await, Err(Error::Archive(_))));
        assert!(timeout(LONG, ledger.campaign("a", "")).await.is_err());
        site.set(Health::Sound);
        save(&begin(&ledger).await, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_has_gone_back_is_caught_up() {
    for (kind, restarts) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let site = Site::new(kind);
        let (mut ledger, mut term) = site.start().await;
        let old = site.archived();
        save_and_prove(&term, [1]).await;
        save(&term, 2).await;
        *site.objects.all() = old;
        if restarts {
            drop(term);
            (ledger, term) = site.start().await;
        }
        save(&term, 3).await;
        assert_eq!(site.restored().await, view(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn any_damaged_or_missing_object_is_mended_and_never_gives_a_wrong_answer() {
    for (kind, is_deleted) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let whole = Site::new(kind);
        let (ledger, term) = whole.start().await;
        save_and_prove(&term, [1]).await;
        save(&term, 2).await;
        until("the first body has left", async || whole.paths_in("bodies/").len() == 2).await;
        let (before, last_entry) = (view(&ledger).await, whole.paths_in("log/").pop().unwrap());
        drop(term);
        for (path, object) in whole.archived() {
            let damaged = || {
                let site = Site::new(kind);
                *site.objects.all() = whole.archived();
                let mut flipped = object.to_vec();
                flipped[object.len() / 2] ^= 4;
                site.objects.all().insert(path.clone(), flipped.into());
                site.objects.all().retain(|other, _| !is_deleted || *other != path);
                site
            };
            // Nothing shows that the last entry ever was, once both it and the disks are gone.
            if !(is_deleted && path == last_entry) {
                let (ledger, _) = damaged().process();
                let is_bound = ledger.bind(KEY).await.is_ok();
                if path == whole.paths_in("log/")[0] {
                    assert_eq!(view(&ledger).await, before, "the next entry vouches for the state");
                } else if is_bound {
                    assert_eq!(ledger.progress(QUEUE).await, Ok(before.progress));
                    assert_eq!(ledger.body(QUEUE, 2).await, Err(Error::BodyLost(QUEUE.into(), 2)), "{path}");
                }
            }
            let site = damaged();
            site.put_disks_back(whole.disks());
            let (ledger, _term) = site.start().await;
            assert_eq!(view(&ledger).await, before);
            let is_mended = async || {
                let copy = Site::new(kind);
                *copy.objects.all() = site.archived();
                let (copy, _) = copy.process();
                copy.bind(KEY).await.is_ok() && copy.body(QUEUE, 2).await.is_ok_and(|body| body.is_some())
            };
            until(&format!("{path} is mended"), is_mended).await;
            assert_eq!(site.restored().await, before);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_archive_or_another_ledgers_is_left_as_it_is() {
    for (kind, is_empty) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let (site, stranger) = (Site::new(kind), Site::new(kind));
        let (ledger, term) = site.start().await;
        if !is_empty {
            drop(stranger.start().await); // Its log is as long.
        }
        let own = std::mem::replace(&mut *site.objects.all(), stranger.archived());
        let revoked = term.revoke("thief").await;
        assert_eq!(revoked, if kind == Kind::ServingOn { Ok(()) } else { Err(Error::Deposed) });
        let expected = if is_empty { "is empty or missing" } else { "holds another ledger" };
        assert!(ledger.archive_problem().unwrap().contains(expected));
        assert_eq!(site.archived(), stranger.archived());
        drop(term);
        *site.objects.all() = own;
        let _term = begin(&ledger).await;
        caught_up(&site, &ledger).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_archive_is_begun_again_when_the_operator_asks() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save(&term, 1).await;
        drop(term);
        site.objects.all().clear();
        site.process().0.forget_archive().await.unwrap();
        let _term = begin(&ledger).await;
        caught_up(&site, &ledger).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_lets_two_conditional_writes_win_is_refused() {
    let site = Site::new(Kind::Lone);
    site.set(Health::Lax);
    let (ledger, _) = site.process();
    ledger.bind(KEY).await.unwrap();
    assert!(timeout(LONG, ledger.campaign("a", "")).await.is_err());
    assert!(ledger.archive_problem().unwrap().contains("two conditional writes"));
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_went_back_and_then_served_without_its_archive_is_halted_and_not_erased() {
    let site = Site::new(Kind::ServingOn);
    let (_, term) = site.start().await;
    let twin = Site { health: Default::default(), ..site.twin() };
    let (ledger, rival) = twin.start().await;
    twin.set(Health::Down);
    save(&term, 1).await;
    drop(term);
    assert_eq!(rival.accept(batch(77, 9, None)).await, Ok(Accepted::New(1)));
    twin.set(Health::Sound);
    rival.lost().await;
    assert!(matches!(ledger.progress(QUEUE).await, Err(Error::WentBack(halt)) if halt.last_ids == last_id(1)));
    assert_eq!(ledger.batch(QUEUE, 1).await.unwrap().unwrap().job, 77);
}

#[tokio::test(start_paused = true)]
async fn ids_that_were_lost_with_the_disks_while_the_archive_was_behind_are_skipped() {
    let site = Site::new(Kind::ServingOn);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    site.set(Health::Down);
    save_and_prove(&term, [2]).await;
    drop(term);
    site.put_disks_back(Vec::new());
    site.set(Health::Sound);
    until("it is halted", async || matches!(ledger.progress(QUEUE).await, Err(Error::WentBack(_)))).await;
    site.process().0.restore_with_archive(None, &last_id(2)).await.unwrap();
    save(&begin(&ledger).await, 3).await;
    assert_eq!(view(&ledger).await.outcomes, [(1, proof(1)), (2, lost(2))]);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_is_swapped_in_the_middle_of_a_write_stays_its_own_ledgers() {
    for kind in KINDS {
        let (site, stranger) = (Site::new(kind), Site::new(kind));
        drop(stranger.start().await);
        let (ledger, process) = site.process();
        let term = begin(&ledger).await;
        *process.swap_at_create.lock().unwrap() = Some(stranger.archived());
        let revoked = term.revoke("thief").await;
        assert_eq!(revoked, if kind == Kind::ServingOn { Ok(()) } else { Err(Error::Deposed) });
        assert!(ledger.archive_problem().is_some());
        assert_eq!(site.archived(), stranger.archived());
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_with_a_damaged_entry_gives_back_all_that_the_others_hold() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save_and_prove(&term, 1..=2).await;
    let damaged = site.paths_in("log/").len() + 1; // The third outcome.
    save_and_prove(&term, 3..=4).await;
    drop(term);
    let damaged = site.paths_in("log/").remove(damaged);
    site.objects.all().insert(damaged, "damaged".into());
    site.put_disks_back(Vec::new());
    let (ledger, _) = site.process();
    assert!(matches!(ledger.bind(KEY).await, Err(Error::Archive(why)) if why.contains("is damaged")));
    assert!(ledger.archive_problem().is_some());
    // The later entries still show that id 4 was given out.
    assert_eq!(ledger.restore_with_archive(None, &last_id(1)).await.unwrap(), [(QUEUE.into(), vec![3])].into());
    save(&begin(&ledger).await, 5).await;
    assert_eq!(view(&ledger).await.outcomes, [(1, proof(1)), (2, proof(2)), (3, lost(3)), (4, proof(4))]);
}

fn flip_a_bit(site: &Site, path: &str, bit: usize) {
    let mut object = site.objects.all()[path].to_vec();
    let at = bit / 8 % object.len();
    object[at] ^= 1 << (bit % 8);
    site.objects.all().insert(path.into(), object.into());
}

#[tokio::test(start_paused = true)]
async fn one_bad_bit_in_a_changes_only_copy_does_not_lose_that_change() {
    let whole = Site::new(Kind::Lone);
    let (ledger, term) = whole.start().await;
    let early = crate::restores::back_up(&whole).await;
    save_and_prove(&term, [1]).await;
    term.revoke("thief").await.unwrap();
    save(&term, 2).await;
    let before = view(&ledger).await;
    drop(term);
    for (path, kind) in whole.paths_in("log/").into_iter().flat_map(|path| KINDS.map(|kind| (path.clone(), kind))) {
        let bits = whole.archived()[&path].len() * 8;
        for (bit, is_joined_by_a_coordinator) in
            [(0, false), (bits / 2 + 3, false), (bits / 3, true), (bits - 1, false)]
        {
            let site = Site::new(kind);
            *site.objects.all() = whole.archived();
            flip_a_bit(&site, &path, bit);
            if is_joined_by_a_coordinator {
                site.without_archive().restore(Some(early.path()), &last_id(2), lost).await.unwrap();
            } else {
                assert_eq!(site.process().0.restore_with_archive(None, &last_id(2)).await.unwrap(), [].into());
            }
            let (ledger, term) = site.start().await;
            assert_eq!(view(&ledger).await, before, "with bit {bit} of {path}");
            save(&term, 3).await;
            assert_eq!(site.restored().await, view(&ledger).await);
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the revocation is lost")]
async fn one_bad_bit_in_the_only_state_does_not_lose_what_that_holds() {
    let site = Site::new(Kind::Lone);
    let term = begin(&site.without_archive()).await;
    term.revoke("thief").await.unwrap();
    drop(term);
    save(&site.start().await.1, 1).await;
    flip_a_bit(&site, &site.paths_in("states/").pop().unwrap(), 999);
    site.put_disks_back(Vec::new());
    let (ledger, _) = site.process();
    ledger.restore_with_archive(None, &last_id(1)).await.unwrap();
    assert!(ledger.revoked().await.unwrap().contains("thief"), "known issue: the revocation is lost");
}

#[tokio::test(start_paused = true)]
async fn no_id_is_skipped_in_a_ledger_that_is_in_use_and_not_too_many_in_any() {
    let site = Site::new(Kind::Replicated);
    let (ledger, term) = site.start().await;
    save(&term, 1).await;
    assert!(
        matches!(ledger.restore_with_archive(None, &last_id(9)).await, Err(BackupError::Ledger(Error::Unchanged(why))) if why.contains("in use"))
    );
    term.resign().await;
    assert!(matches!(
        ledger.restore_with_archive(None, &last_id(u64::MAX)).await,
        Err(BackupError::Ledger(Error::Unchanged(_)))
    ));
    save(&begin(&ledger).await, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_whose_folder_is_not_the_leaders_says_so_and_gives_no_answer() {
    let site = Site::new(Kind::Replicated);
    let (standby, _) = Site { objects: Default::default(), ..site.clone() }.process();
    standby.bind(KEY).await.unwrap();
    let _leader = site.start().await;
    assert!(matches!(standby.progress(QUEUE).await, Err(Error::Archive(_))));
    assert!(standby.archive_problem().unwrap().contains("is empty or missing"));
}

#[tokio::test(start_paused = true)]
async fn a_replicated_ledger_names_a_lax_store_and_uses_one_that_is_slow_to_settle_a_race() {
    let site = Site::new(Kind::Replicated);
    site.set(Health::SlowRaces);
    let (ledger, term) = site.start().await;
    save(&term, 1).await;
    assert_eq!((ledger.archive_problem(), site.restored().await), (None, view(&ledger).await));
    drop(term);

    site.set(Health::Lax);
    let (ledger, term) = Site { kind: Kind::ServingOn, ..site }.start().await;
    until("it says so", async || ledger.archive_problem().is_some_and(|it| it.contains("two conditional writes")))
        .await;
    save(&term, 2).await;
}

#[tokio::test(start_paused = true)]
async fn parts_that_the_archive_loses_during_an_upload_are_written_again() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let (large, mut arriving) = (batch(1, (2 << 20) + 9, Some("key 1")), term.arriving_body(QUEUE, 1));
    arriving.push(&large.body);
    until("parts are written", async || !site.paths_in("bodies/").is_empty()).await;
    site.objects.all().retain(|path, _| !path.contains("/bodies/"));
    term.accept(large).await.unwrap();
    assert_eq!(site.restored().await, view(&ledger).await);
}

#[tokio::test(start_paused = true)]
async fn a_body_that_both_the_store_and_the_archive_have_lost_stops_only_its_own_batch() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let old = site.archived();
    save(&term, 1).await;
    drop(term);
    *site.objects.all() = old;
    site.put_disks_back(site.disks().into_iter().filter(|(key, _)| !key.starts_with("body/")).collect());
    let (ledger, term) = site.start().await;
    assert_eq!(ledger.body(QUEUE, 1).await, Err(Error::BodyLost(QUEUE.into(), 1)));
    assert_eq!((ledger.lost_bodies(QUEUE, 0), ledger.lost_bodies("other", 0)), (vec![1], vec![]));
    assert_eq!(term.cancel(QUEUE, 1).await, Ok(Cancellation::Recorded));
    assert!(ledger.lost_bodies(QUEUE, 1).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_sound_store_goes_on_past_a_last_entry_that_it_cannot_vouch_for() {
    let site = Site::new(Kind::Lone);
    save(&site.start().await.1, 1).await;
    let last = site.paths_in("log/").pop().unwrap();
    site.objects.all().insert(format!("{}ff", &last[..last.len() - 2]), Default::default());
    let (ledger, _) = site.process();
    assert!(matches!(ledger.bind(KEY).await, Err(Error::Archive(_))));
    assert_eq!(ledger.restore_with_archive(None, &last_id(1)).await.unwrap(), [].into());
    save(&begin(&ledger).await, 2).await;
    assert_eq!(site.restored().await, view(&ledger).await);
}

#[tokio::test(start_paused = true)]
async fn a_state_that_is_damaged_just_after_it_is_written_needs_no_operator() {
    for (kind, is_first) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        for writes in 0.. {
            assert!(writes < 100, "no state is written");
            let site = Site::new(kind);
            if !is_first {
                drop(site.start().await);
            }
            save(&begin(&site.without_archive()).await, 1).await;
            let (log, (ledger, process)) = (site.paths_in("log/"), site.process());
            ledger.bind(KEY).await.unwrap();
            process.writes_left.store(writes, SeqCst);
            drop(timeout(LONG / 30, ledger.campaign("a", "")).await);
            let Some(entry) = site.paths_in("log/").into_iter().nth(log.len()) else { continue };
            site.objects.all().insert(entry, "damaged".into());
            let (ledger, term) = site.start().await;
            save(&term, 2).await;
            assert_eq!(site.restored().await, view(&ledger).await);
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_goes_back_while_a_write_is_on_its_way_needs_no_operator() {
    for (kind, writes) in KINDS.into_iter().flat_map(|kind| (2..10).map(move |writes| (kind, writes))) {
        let site = Site::new(kind);
        let (ledger, process) = site.process();
        let term = begin(&ledger).await;
        let old = site.archived();
        save_and_prove(&term, [1]).await;
        *process.swap_at_create.lock().unwrap() = Some(old);
        process.writes_left.store(writes, SeqCst);
        let _ = term.revoke("thief").await;
        drop(term);
        let (ledger, term) = site.start().await;
        save(&term, 2).await;
        until("the archive can be replayed", async || ledger.check_archive().await == Ok(true)).await;
        assert_eq!(site.restored().await, view(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_with_an_archive_shuts_out_builds_that_know_none_and_its_backup_does_not() {
    let format = |site: &Site| site.store.scan(store::only("progress/format"), 1)[0].1[0];
    let (site, backup) = (Site::new(Kind::Lone), tempfile::NamedTempFile::new().unwrap());
    drop(begin(&site.without_archive()).await);
    assert_eq!(format(&site), 3);
    let last_ids = site.start().await.0.backup(backup.path()).await.unwrap();
    assert_eq!(format(&site), 4);
    site.put_disks_back(Vec::new());
    site.without_archive().restore(Some(backup.path()), &last_ids, lost).await.unwrap();
    assert_eq!(format(&site), 3);
}

#[tokio::test(start_paused = true)]
async fn a_lone_coordinator_names_a_rival_in_its_archive_and_takes_no_old_disk_for_one() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let old = site.disks();
    save(&term, 1).await;
    site.put_disks_back(old);
    save(&begin(&ledger).await, 2).await;
    assert_eq!(ledger.archive_rival(), None);

    let (rival, rivals_term) = Site { store: Default::default(), ..site.clone() }.start().await;
    save(&rivals_term, 3).await;
    assert_eq!(rival.archive_rival(), None, "a first replay shows no rival");
    drop(rivals_term);
    save(&begin(&ledger).await, 4).await;
    assert!(ledger.archive_rival().unwrap().contains("two lone coordinators"));
    until("the warning has lapsed", async || ledger.archive_rival().is_none()).await;
}
