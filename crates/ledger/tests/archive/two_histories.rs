//! Two ledgers have one archive, or one ledger has two.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tutti_ledger::*;
use tutti_protocol::LedgerId;

use crate::common::*;
use crate::restores::{back_up, damage, proofs, restore};
use crate::rig::*;

/// The term of a new coordinator, if that comes to lead.
async fn try_to_lead(ledger: &Ledger) -> Option<Term> {
    ledger.bind(KEY).await.ok()?;
    timeout(LONG / 10, ledger.campaign("a", "")).await.ok()
}

fn scratch(site: &Site) -> Site {
    Site { kind: Kind::Lone, store: Default::default(), ..site.clone() }
}

fn with_copied_archive(site: &Site) -> Site {
    let copy = Site { objects: Default::default(), ..site.clone() };
    *copy.objects.all() = site.archived();
    copy
}

#[tokio::test(start_paused = true)]
async fn a_trial_takes_no_archive_that_has_changed_since_its_restore_even_with_no_leader_there() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (trial, (_, term)) = (scratch(&site), site.start().await);
        restore(&trial, None, last_id(100)).await.unwrap();
        save_and_prove(&term, [1]).await;
        drop(term);
        let (log, (ledger, _)) = (site.paths_in("log/"), trial.process());
        assert!(try_to_lead(&ledger).await.is_none() && site.paths_in("log/") == log);
        assert!(ledger.archive_problem().unwrap().contains("restore again"));

        restore(&trial, None, last_id(100)).await.unwrap();
        save(&trial.start().await.1, 101).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_trial_that_was_refused_or_has_run_on_a_copy_takes_no_archive_after_a_restart() {
    for has_copy in [false, true] {
        let site = Site::new(Kind::Lone);
        let (trial, (_, term)) = (scratch(&site), site.start().await);
        restore(&trial, None, last_id(100)).await.unwrap();
        if has_copy {
            save(&Site { location: "COPY", ..with_copied_archive(&trial) }.start().await.1, 101).await;
        } else {
            assert!(try_to_lead(&trial.process().0).await.is_none());
        }
        drop(term);
        let log = site.paths_in("log/");
        assert!(try_to_lead(&trial.process().0).await.is_none() && site.paths_in("log/") == log, "{has_copy}");

        restore(&trial, None, last_id(100)).await.unwrap();
        save(&trial.start().await.1, 101 + u64::from(has_copy)).await;
    }
}

/// The trial is then just what a restore after the loss of the live disks would be. Its last id is that of an old backup.
#[tokio::test(start_paused = true)]
async fn a_ledger_that_was_stopped_for_a_whole_trial_shares_no_id_and_keeps_its_proofs_whichever_entry_is_damaged() {
    for (kind, damaged) in KINDS.into_iter().flat_map(|kind| (0..9).map(move |entry| (kind, entry))) {
        let site = Site::new(kind);
        let (trial, (_, term)) = (scratch(&site), site.start().await);
        save_and_prove(&term, [1]).await;
        let backup = back_up(&site).await;
        term.revoke("thief").await.unwrap();
        save_and_prove(&term, [2]).await;
        save(&term, 3).await;
        drop(term);
        let is_last = damaged + 1 == site.paths_in("log/").len();
        site.paths_in("log/").get(damaged).inspect(|path| damage(&site, path));
        restore(&trial, Some(backup.path()), last_id(1)).await.unwrap();
        save(&trial.start().await.1, 4).await;

        if let Err(Error::WentBack(halt)) = site.process().0.bind(KEY).await {
            restore(&site, None, halt.last_ids).await.unwrap();
        }
        let (ledger, _term) = site.start().await;
        let told = view(&ledger).await;
        assert_eq!((&told.outcomes[..2], &told.revoked[..]), (&proofs(1..=2)[..], &["thief".into()][..]), "{damaged}");
        // The trial has shown a batch whose only entry is damaged as lost, and that stands.
        assert_eq!(ledger.body(QUEUE, 3).await, Ok((!is_last).then(|| numbered(3).body)), "{damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_has_seen_the_log_grow_elsewhere_does_not_lead_with_its_old_copy() {
    for kind in [Kind::Replicated, Kind::ServingOn] {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        let copy = with_copied_archive(&site);
        let (stale, _) = copy.process();
        save_and_prove(&term, [1]).await;
        for _ in 0..5 {
            let _ = (stale.all_progress().await, stale.recheck_archive().await);
            sleep(Duration::from_secs(1)).await;
        }
        term.resign().await;
        assert!(try_to_lead(&stale).await.is_none(), "it leads");
        assert!(stale.archive_problem().unwrap().contains("old copy"));

        *copy.objects.all() = site.archived();
        save(&begin(&stale).await, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_began_a_second_archive_is_halted_beside_its_first_and_keeps_both() {
    for (kind, restarts) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let site = Site::new(kind);
        drop(begin(&site.without_archive()).await);
        let old = site.disks();
        save(&site.start().await.1, 1).await;
        site.put_disks_back(old);
        let real = std::mem::take(&mut *site.objects.all());
        let (running, term) = site.start().await;
        term.accept(numbered(77)).await.unwrap();
        drop(term);
        *site.objects.all() = real.clone();

        let ledger = if restarts { site.process().0 } else { running };
        assert!(matches!(ledger.progress(QUEUE).await, Err(Error::WentBack(_))), "it is not halted");
        assert!(restore(&site, None, last_id(1)).await.unwrap_err().to_string().contains("batch 1 of `default`"));
        assert_eq!(site.without_archive().batch(QUEUE, 1).await.unwrap().unwrap().job, 77);
        assert_eq!(site.archived(), real);
    }
}

#[tokio::test(start_paused = true)]
async fn a_mark_keeps_a_disk_from_before_the_first_archive_from_beginning_a_second() {
    for kind in KINDS {
        let site = Site::new(kind);
        drop(begin(&site.without_archive()).await);
        let old = site.disks();
        let (witness, _) = site.start().await;
        site.put_disks_back(old);
        let real = std::mem::take(&mut *site.objects.all());
        assert!(try_to_lead(&witness).await.is_none() && try_to_lead(&site.process().0).await.is_none());
        *site.objects.all() = real;
        save(&begin(&witness).await, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_change_that_a_mark_shows_to_be_acknowledged_is_not_taken_back() {
    let site = Site::new(Kind::Lone);
    drop(site.start().await);
    let (real, twin) = (site.archived(), site.twin());
    let (ledger, term) = site.start().await;
    term.accept(numbered(77)).await.unwrap();
    drop(term);
    *site.objects.all() = real;
    save(&twin.start().await.1, 1).await;
    assert!(matches!(ledger.progress(QUEUE).await, Err(Error::WentBack(_))));
    assert!(matches!(site.process().0.bind(KEY).await, Err(Error::WentBack(_))));
    assert_eq!(site.without_archive().batch(QUEUE, 1).await.unwrap().unwrap().job, 77);
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_idle_ledgers_from_one_archive_serves_in_its_outage() {
    let old = Site::new(Kind::ServingOn);
    save(&old.start().await.1, 1).await;
    let new = Site { store: Default::default(), ..old.clone() };
    let serves = async |site: &Site| {
        let (ledger, _) = site.process();
        while let Some(term) = try_to_lead(&ledger).await {
            while timeout(Duration::from_secs(1), term.lost()).await.is_err() {
                if *site.health.lock().unwrap() == Health::Down && term.accept(numbered(2)).await.is_ok() {
                    return true;
                }
            }
        }
        false
    };
    let fail = async {
        sleep(LONG).await;
        old.set(Health::Down);
    };
    let (first, second, ()) = tokio::join!(serves(&old), serves(&new), fail);
    assert_ne!(first, second);
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_a_wrong_clock_erases_no_cancel_and_no_revocation() {
    let site = Site::new(Kind::Lone);
    save(&site.start().await.1, 1).await;
    let first = back_up(&site).await;
    let ahead = Options { new_id: || LedgerId { made_ms: 1 << 50, random: 0 }, ..Options::default() };
    let restore_ahead = async |site: &Site| {
        let archive = Archive::new(site.objects.clone(), site.location, lost, is_proof);
        let ledger = Ledger::new(site.store.clone(), ahead).alone().with_archive(archive);
        ledger.restore_with_archive(None, &last_id(1)).await.unwrap();
    };
    let trial = scratch(&site);
    restore_ahead(&trial).await;
    let from_the_future = back_up(&trial).await;
    let (_, term) = site.start().await;
    term.cancel(QUEUE, 1).await.unwrap();
    term.revoke("thief").await.unwrap();
    drop(term);
    // The first restore's epoch is far above the archive's, and so the second's is far below.
    for backup in [from_the_future, first] {
        site.put_disks_back(Vec::new());
        site.without_archive().restore(Some(backup.path()), &last_id(1), lost).await.unwrap();
        let told = view(&site.start().await.0).await;
        assert!(told.waiting[0].0.is_cancelled() && told.revoked == ["thief"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_does_not_refuse_its_own_claim() {
    let site = Site::new(Kind::Lone);
    drop(site.start().await);
    let old = site.archived();
    restore(&site, None, last_id(1)).await.unwrap();
    let (_, term) = site.start().await;
    *site.objects.all() = old;
    save(&term, 2).await;
}

/// Its disks and its mount are those of a cluster whose archive was put back from that copy.
#[tokio::test(start_paused = true)]
async fn a_coordinator_that_starts_alone_with_an_old_copy_fills_it_and_the_real_archive_catches_up() {
    let site = Site::new(Kind::Replicated);
    let (_, term) = site.start().await;
    let copy = with_copied_archive(&site);
    save_and_prove(&term, [1]).await;
    drop(term);
    save_and_prove(&copy.start().await.1, [2]).await;
    assert_eq!(copy.restored().await.outcomes, proofs(1..=2));
    save_and_prove(&site.start().await.1, [3]).await;
    assert_eq!(site.restored().await.outcomes, proofs(1..=3));
}

/// Their memory, their disks and their clocks are those of machines that never stopped.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an id is given out again")]
async fn machines_that_are_resumed_with_no_jump_of_a_clock_do_not_serve_without_the_archive() {
    let site = Site::new(Kind::ServingOn);
    let (_, resumed) = site.start().await;
    let later = Site { health: Default::default(), ..site.twin() };
    site.set(Health::Down);
    save(&later.start().await.1, 1).await;
    assert!(resumed.accept(numbered(77)).await.is_err(), "known issue: an id is given out again");
}

#[tokio::test(start_paused = true)]
async fn the_copy_that_a_move_left_behind_serves_again_once_the_new_place_is_given_up() {
    let site = Site::new(Kind::Lone);
    drop(site.start().await);
    save(&Site { location: "MOVED", ..with_copied_archive(&site) }.start().await.1, 1).await;
    assert!(try_to_lead(&site.process().0).await.is_none());
    site.process().0.return_to_former_archive().await.unwrap();
    save(&site.start().await.1, 2).await;
}

#[tokio::test(start_paused = true)]
async fn the_copy_that_a_move_left_behind_is_refused_after_a_needless_init_at_the_new_place() {
    let site = Site::new(Kind::Lone);
    drop(site.start().await);
    let moved = Site { location: "MOVED", ..with_copied_archive(&site) };
    moved.process().0.return_to_former_archive().await.unwrap();
    save(&moved.start().await.1, 1).await;
    moved.process().0.return_to_former_archive().await.unwrap();
    assert!(try_to_lead(&site.process().0).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_start_beside_an_old_copy_with_no_client_needs_no_operator() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let copy = with_copied_archive(&site);
    save(&term, 1).await;
    drop(term);
    site.put_disks_back(Vec::new());
    let mark = tempfile::tempdir().unwrap();
    let open = |site: &Site| site.process().0.with_mark_file(&mark.path().join("mark"), KEY);
    drop(begin(&open(&copy)).await);
    save(&begin(&open(&site)).await, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_refused_trial_files_no_outcome_in_the_live_archive() {
    let (site, second) = (Site::new(Kind::Lone), std::sync::Arc::<objects::MemoryObjects>::default());
    drop(site.start().await);
    let trial = Site { location: "COPY", ..with_copied_archive(&scratch(&site)) };
    let open = |at: &Site| {
        let archive = Archive::new(at.objects.clone(), at.location, lost, is_proof);
        trial.without_archive().with_archive(archive.with_second_copies(second.clone(), "OWN"))
    };
    restore(&trial, None, last_id(0)).await.unwrap();
    let term = begin(&open(&trial)).await;
    save_and_prove(&term, 1..=70).await;
    crate::restores::prune(&open(&trial), &term).await;
    drop(term);
    tokio::spawn(open(&site).keep_pruned_outcomes());
    assert!(try_to_lead(&open(&site)).await.is_none() && site.paths_in("outcomes/").is_empty());
}

#[tokio::test(start_paused = true)]
async fn no_restore_takes_a_batch_for_one_of_other_keys_that_have_the_same_index() {
    let site = Site::new(Kind::Lone);
    let prove_under = async |set: KeySetRecord, id| {
        let (_, term) = site.start().await;
        for change in [KeyChange::Add(set.clone()), KeyChange::Switch(set.name), KeyChange::Remove("first".into())] {
            term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
        }
        let link = StateTransition { start: [0; 32], end: [id as u8; 32], rewinds: false };
        term.accept(NewBatch { key_set: 1, link: Some(link), ..numbered(id) }).await.unwrap();
        prove(&term, id, proof(id)).await.unwrap();
        term
    };
    drop(site.start().await);
    let old = site.archived();
    let term = prove_under(keys("lost"), 1).await;
    for change in [KeyChange::Add(keys("v3")), KeyChange::Switch("v3".into())] {
        term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
    }
    drop(term);
    let backup = back_up(&site).await;
    site.put_disks_back(Vec::new());
    *site.objects.all() = old;
    restore(&site, None, last_id(1)).await.unwrap();
    drop(prove_under(KeySetRecord { chain: [9; 32], ..keys("other") }, 2).await);
    let refusal = restore(&site, Some(backup.path()), last_id(2)).await.unwrap_err();
    assert!(refusal.to_string().contains("on batch 2 of `default`"), "{refusal}");
}
