//! What clients are told while the archive cannot be used, who leads meanwhile, and what the status says.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::{Instant, advance, sleep, timeout};
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

const OUTAGES: [Health; 3] = [Health::Down, Health::Hung, Health::Full];
const RECOVERY_MAX: Duration = Duration::from_secs(10);
const FREEZE: Duration = Duration::from_secs(5);

/// The same disks and archive, for a coordinator whose way to the archive can fail by itself.
fn apart(site: &Site) -> Site {
    Site { health: Default::default(), ..site.clone() }
}

async fn assert_silent(ledger: &Ledger) {
    assert!(matches!(ledger.progress(QUEUE).await, Err(Error::Archive(_))));
    assert!(matches!(ledger.find(QUEUE, "key 1").await, Err(Error::Archive(_))));
    assert!(ledger.is_held_up_by_archive() && ledger.archive_problem().is_some());
}

async fn assert_never_leads(ledger: &Ledger) {
    assert!(timeout(LONG / 10, ledger.campaign("a", "")).await.is_err());
}

/// Holds up a save between its commit and its entry, by killing its process there.
async fn site_with_an_unarchived_batch(kind: Kind) -> (Site, Ledger) {
    for writes in 1..20 {
        let site = Site::new(kind);
        let (ledger, process) = site.process();
        let term = begin(&ledger).await;
        let (standby, _) = site.process();
        standby.bind(KEY).await.unwrap();
        let log = site.paths_in("log/");
        process.writes_left.store(writes, SeqCst);
        let _ = term.accept(numbered(1)).await;
        if site.without_archive().progress(QUEUE).await.unwrap().last_accepted == 1 && site.paths_in("log/") == log {
            return (site, standby);
        }
    }
    panic!("no save stops between its commit and its entry");
}

#[tokio::test(start_paused = true)]
async fn by_default_nothing_is_acknowledged_during_an_outage_and_work_goes_on_soon_after_it() {
    for (health, length_ms) in OUTAGES.into_iter().flat_map(|health| (0..12).map(move |k| (health, 30_000 + 700 * k))) {
        let site = Site::new(Kind::Replicated);
        let (ledger, term) = site.start().await;
        save(&term, 1).await;
        let old = site.disks();
        site.set(health);
        let (saved, proven) = tokio::join!(term.accept(numbered(2)), prove(&term, 1, proof(1)));
        assert!(matches!(saved, Err(Error::Archive(_) | Error::Deposed)) && proven == Err(Error::Deposed));
        assert!(matches!(site.process().0.outcome(QUEUE, 1).await, Err(Error::Archive(_))));
        assert!(ledger.archive_problem().unwrap().contains("the archive ARCHIVE fails"));

        let mend = async {
            sleep(Duration::from_millis(length_ms)).await;
            site.set(Health::Sound);
            Instant::now()
        };
        let (mended_at, term) = tokio::join!(mend, ledger.campaign("a", ""));
        save(&term, 2).await;
        assert!(mended_at.elapsed() < RECOVERY_MAX, "{health:?}: {:?}", mended_at.elapsed());
        assert_eq!(ledger.archive_problem(), None);
        let told = view(&ledger).await;
        drop(term);
        site.put_disks_back(old);
        assert_eq!(view(&site.start().await.0).await, told);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_alone_cannot_use_the_archive_gives_way_and_its_fault_ends_with_the_outage() {
    for health in OUTAGES {
        let site = Site::new(Kind::Replicated);
        let cut_off = apart(&site);
        let (first, term) = cut_off.start().await;
        let (second, _) = site.process();
        second.bind(KEY).await.unwrap();
        cut_off.set(health);
        let began = Instant::now();
        let stand_again = async {
            assert!(term.accept(numbered(1)).await.is_err());
            term.lost().await;
            first.campaign("a", "").await
        };
        let term = tokio::select! {
            _ = stand_again => panic!("{health:?}: it has taken the seat again"),
            term = timeout(LONG, second.campaign("b", "")) => term.expect("it keeps the seat"),
        };
        save(&term, 1).await;
        assert!(began.elapsed() < RECOVERY_MAX && first.archive_problem().is_some());
        cut_off.set(Health::Sound);
        until("the fault is no longer named", async || {
            let _ = (first.all_progress().await, first.recheck_archive().await);
            first.archive_problem().is_none()
        })
        .await;
    }
}

/// Offers `term` a batch each second, which it must refuse. Gives the standby's term, if that takes over.
async fn take_over_from(term: &Term, standby: &Ledger, name: &str) -> Option<Term> {
    let offer = async {
        for _ in 0..RECOVERY_MAX.as_secs() {
            assert!(term.accept(numbered(2)).await.is_err());
            standby.all_progress().await.unwrap();
            let _ = standby.recheck_archive().await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = offer => None,
        term = standby.campaign(name, "") => Some(term),
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_alone_cannot_archive_bodies_is_replaced_while_a_batch_waits() {
    let site = Site::new(Kind::Replicated);
    let cut_off = apart(&site);
    let (_, term) = cut_off.start().await;
    save(&term, 1).await;
    let (second, _) = site.process();
    second.bind(KEY).await.unwrap();
    cut_off.set(Health::RefusesBodies);
    save(&take_over_from(&term, &second, "b").await.expect("it keeps the seat"), 2).await;
}

#[tokio::test(start_paused = true)]
async fn the_seat_does_not_go_round_while_the_archive_takes_nobodys_bodies() {
    let site = Site::new(Kind::Replicated);
    let (first, term) = site.start().await;
    save(&term, 1).await;
    let (second, _) = site.process();
    second.bind(KEY).await.unwrap();
    site.set(Health::RefusesBodies);
    let term = take_over_from(&term, &second, "b").await.expect("it keeps the seat");
    assert!(take_over_from(&term, &first, "a").await.is_none(), "the seat goes round");
    prove(&term, 1, proof(1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_full_archive_is_an_obstacle_while_it_lasts_unless_the_coordinator_serves_on() {
    for kind in [Kind::Lone, Kind::ServingOn] {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        site.set(Health::Full);
        assert_eq!(term.accept(numbered(1)).await.is_err(), kind == Kind::Lone);
        sleep(RECOVERY_MAX).await;
        assert_eq!(ledger.obstacle().is_some(), kind == Kind::Lone);
        site.set(Health::Sound);
        until("the obstacle has gone", async || ledger.obstacle().is_none()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_coordinator_stops_naming_a_full_archive_without_waiting_for_a_batch() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    site.set(Health::Full);
    assert!(term.accept(numbered(1)).await.is_err());
    sleep(RECOVERY_MAX).await;
    assert!(ledger.archive_problem().is_some());
    site.set(Health::Sound);
    until("the fault is no longer named", async || ledger.archive_problem().is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_coordinator_that_was_told_to_trusts_the_record_that_the_archive_is_behind() {
    let site = Site::new(Kind::ServingOn);
    let (ledger, term) = site.start().await;
    site.set(Health::Down);
    save(&term, 1).await;
    assert!(ledger.archive_problem().unwrap().contains("--serve-without-archive"));
    assert_eq!(site.process().0.progress(QUEUE).await.unwrap().last_accepted, 1);
    let (strict, _) = Site { kind: Kind::Replicated, ..site.clone() }.process();
    assert_silent(&strict).await;
    drop(term);
    assert_never_leads(&strict).await;
}

#[tokio::test(start_paused = true)]
async fn disks_from_a_past_outage_give_no_answer_without_the_archive() {
    let site = Site::new(Kind::ServingOn);
    let (ledger, term) = site.start().await;
    site.set(Health::Down);
    save(&term, 1).await;
    let old = site.disks();
    site.set(Health::Sound);
    until("the archive has caught up", async || ledger.archive_problem().is_none()).await;
    save(&term, 2).await;
    drop(term);
    site.put_disks_back(old);
    site.set(Health::Down);
    let (ledger, _) = site.process();
    assert_silent(&ledger).await;
    assert_never_leads(&ledger).await;
    site.set(Health::Sound);
    save(&begin(&ledger).await, 3).await;
}

#[tokio::test(start_paused = true)]
async fn resumed_machines_give_no_answer_without_the_archive() {
    for (kind, was_behind) in [(Kind::Replicated, false), (Kind::ServingOn, false), (Kind::ServingOn, true)] {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        let later = apart(&site.twin());
        site.set(Health::Down);
        if was_behind {
            until("it goes without the archive", async || !term.is_archiving() && ledger.confirm().await.is_ok()).await;
        }
        save(&later.start().await.1, 1).await;
        advance(FREEZE).await;
        assert!(term.accept(batch(77, 9, None)).await.is_err());
        assert_silent(&ledger).await;
        assert_never_leads(&ledger).await;
        site.set(Health::Sound);
        save(&begin(&ledger).await, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_cannot_reach_the_archive_shows_no_change_that_the_archive_may_lack() {
    for kind in [Kind::Replicated, Kind::ServingOn] {
        let (site, standby) = site_with_an_unarchived_batch(kind).await;
        site.set(Health::Down);
        assert_silent(&standby).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_with_no_archive_serves_an_archived_ledger_only_by_choice_and_is_named() {
    let site = Site::new(Kind::Replicated);
    let [strict, lax] = [WithoutArchive::Refuse, WithoutArchive::Serve]
        .map(|choice| site.without_archive().when_without_archive(choice));
    let term = begin(&strict).await;
    save(&term, 1).await;
    // A standby that is the first to be given the archive serves, though no leader has begun that archive.
    assert_eq!(site.process().0.progress(QUEUE).await.unwrap().last_accepted, 1);
    assert_eq!(strict.archive_problem(), None);
    drop(term);
    drop(site.start().await);

    assert_silent(&strict).await;
    assert_never_leads(&strict).await;
    assert_silent(&lax).await;
    let term = lax.campaign("b", "").await;
    term.leave_archive_behind().await.unwrap();
    save(&term, 2).await;
    assert_eq!(lax.progress(QUEUE).await.unwrap().last_accepted, 2);
    assert!(lax.archive_problem().unwrap().contains("--serve-without-archive"));
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_with_the_copy_that_a_move_left_behind_is_named_and_never_leads() {
    for kind in KINDS {
        let old = Site::new(kind);
        save(&old.start().await.1, 1).await;
        let moved = Site { objects: Default::default(), location: "MOVED", ..old.clone() };
        let left = old.archived();
        *moved.objects.all() = left.clone();
        drop(moved.start().await);

        let (stale, _) = old.process();
        stale.bind(KEY).await.unwrap();
        assert_silent(&stale).await;
        assert_never_leads(&stale).await;
        assert!(stale.archive_problem().unwrap().contains("has moved to MOVED"));
        assert_eq!(old.archived(), left);

        *old.objects.all() = moved.archived();
        save(&begin(&stale).await, 2).await;
        assert_eq!(stale.archive_problem(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_with_a_stale_mount_leaves_the_seat_to_one_with_the_whole_archive() {
    let site = Site::new(Kind::Replicated);
    let (_, term) = site.start().await;
    let stale = Site { objects: Default::default(), ..site.clone() };
    *stale.objects.all() = site.archived();
    save_and_prove(&term, [1]).await;
    term.resign().await;
    let [stale, sound] = [&stale, &site].map(|site| site.process().0);
    let stand_later = async {
        sleep(Duration::from_secs(1)).await;
        sound.campaign("b", "").await
    };
    tokio::select! {
        _ = stale.campaign("c", "") => panic!("it leads"),
        term = stand_later => save(&term, 2).await,
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_leader_neither_confirms_nor_refuses_a_change_of_a_queue_from_its_memory() {
    let as_it_was = QueueChange::Set(QueueSettings::default());
    for (kind, change) in KINDS.into_iter().flat_map(|kind| [(kind, as_it_was.clone()), (kind, QueueChange::Remove)]) {
        let site = Site::new(kind);
        let (_, resumed) = site.start().await;
        save(&resumed, 1).await;
        let (_, later) = site.twin().start().await;
        let settings = QueueSettings { backlog_max: Some(3), ..QueueSettings::default() };
        later.change_queue(QUEUE, QueueChange::Set(settings)).await.unwrap();
        prove(&later, 1, proof(1)).await.unwrap();
        assert_eq!(resumed.change_queue(QUEUE, change).await, Err(Error::Deposed));
    }
}

#[tokio::test(start_paused = true)]
async fn no_entry_goes_to_a_store_that_has_not_passed_the_test_of_its_conditional_writes() {
    for kind in KINDS {
        let site = Site::new(kind);
        site.set(Health::Lax);
        let (ledger, _) = site.process();
        ledger.bind(KEY).await.unwrap();
        if kind == Kind::ServingOn {
            let term = begin(&ledger).await;
            save(&term, 1).await;
            assert!(!term.is_archiving());
        } else {
            assert_never_leads(&ledger).await;
        }
        assert!(ledger.archive_problem().unwrap().contains("two conditional writes"));
        assert!(site.paths_in("log/").is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn two_ledgers_on_one_archive_name_each_other_and_neither_serves_without_it() {
    let site = Site::new(Kind::ServingOn);
    let (first, term) = site.start().await;
    save(&term, 1).await;
    let (second, term) = Site { store: Default::default(), ..site.clone() }.start().await;
    save(&term, 2).await;
    assert_eq!(second.archive_rival(), None, "a first replay shows no rival");
    save(&begin(&first).await, 3).await;
    let term = begin(&second).await;
    assert!(first.archive_rival().is_some() && second.archive_rival().is_some());
    site.set(Health::Down);
    assert_eq!(term.accept(numbered(4)).await, Err(Error::Deposed));
    assert_silent(&first).await;
    assert_never_leads(&first).await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_runs_through_the_restore_of_a_backup_waits_for_the_archive() {
    let (site, backup) = (Site::new(Kind::ServingOn), tempfile::NamedTempFile::new().unwrap());
    let (ledger, term) = site.start().await;
    ledger.backup(backup.path()).await.unwrap();
    save_and_prove(&term, [1]).await;
    drop(term);
    site.set(Health::Down);
    site.put_disks_back(Vec::new());
    site.without_archive().restore(Some(backup.path()), &last_id(1), lost).await.unwrap();
    assert_silent(&ledger).await;
    assert_never_leads(&ledger).await;
    site.set(Health::Sound);
    let _term = begin(&ledger).await;
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some(proof(1))));
}

#[tokio::test(start_paused = true)]
async fn a_leader_can_wait_until_it_has_reported_what_a_standby_has_shown() {
    let site = Site::new(Kind::Replicated);
    let (ledger, process) = site.process();
    let term = begin(&ledger).await;
    save(&term, 1).await;
    let mut changes = term.take_changes();
    let read = async {
        while site.without_archive().progress(QUEUE).await.unwrap().last_published == 0 {
            tokio::task::yield_now().await;
        }
        process.loses_a_call.store(true, SeqCst); // The listing that follows the entry.
        assert_eq!(site.process().0.outcome(QUEUE, 1).await, Ok(Some(proof(1))));
        let mut is_reported =
            || std::iter::from_fn(|| changes.try_recv().ok()).any(|it| matches!(it, Change::Published { .. }));
        assert!(!is_reported(), "the leader is not held up");
        term.wait_for_reports().await;
        assert!(is_reported());
    };
    assert_eq!(tokio::join!(prove(&term, 1, proof(1)), read).0, Ok(()));
}

/// Such a disk and an empty folder are just what a ledger has when it is first given an archive.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an id is given out again")]
async fn a_disk_from_before_the_first_archive_waits_for_that_archive_to_be_mounted() {
    let site = Site::new(Kind::Lone);
    drop(begin(&site.without_archive()).await);
    let old = site.disks();
    save(&site.start().await.1, 1).await;
    site.put_disks_back(old);
    let (ledger, _) = Site { objects: Default::default(), ..site }.process();
    if let Ok(term) = timeout(LONG, ledger.campaign("a", "")).await {
        assert!(term.accept(numbered(2)).await != Ok(Accepted::New(1)), "known issue: an id is given out again");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_coordinator_that_was_told_to_go_without_its_archive_is_not_held_up() {
    let site = Site::new(Kind::Lone);
    drop(site.start().await);
    let ledger = site.without_archive();
    save(&begin(&ledger).await, 1).await;
    assert!(!ledger.is_held_up_by_archive());
}
