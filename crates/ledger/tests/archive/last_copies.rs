//! A backup or a second copy has the last copy of something.

use std::sync::Arc;

use tutti_ledger::objects::MemoryObjects;
use tutti_ledger::*;

use crate::common::*;
use crate::each_call::Tap;
use crate::restores::{back_up, damage, disk_from_before_a_pruning, proofs, prune, restore};
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_backup_never_replaces_the_file_that_has_outcomes_which_the_archive_has_lost() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=20).await;
    let nightly = back_up(&site).await;
    save_and_prove(&term, 21..=70).await;
    prune(&ledger, &term).await;
    damage(&site, &site.paths_in("outcomes/")[0]);
    assert!(matches!(ledger.backup(nightly.path()).await, Err(BackupError::FileHoldsMore(_))));
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_the_earlier_file_beside_it_unless_it_sees_the_pruned_outcomes() {
    for case in ["seen", "not given", "down", "unmounted", "given up", "given up, and the new one is behind"] {
        let (site, folder) = (
            Site::new(if case.ends_with("behind") { Kind::ServingOn } else { Kind::Lone }),
            tempfile::tempdir().unwrap(),
        );
        let (nightly, (ledger, term)) = (folder.path().join("nightly"), site.start().await);
        save_and_prove(&term, 1..=20).await;
        ledger.backup(&nightly).await.unwrap();
        let earlier = std::fs::read(&nightly).unwrap();
        save_and_prove(&term, 21..=70).await;
        prune(&ledger, &term).await;
        drop(term);
        match case {
            "down" => site.set(Health::Down),
            "seen" | "not given" => {}
            _ => site.objects.all().clear(),
        }
        if case.starts_with("given up") {
            ledger.forget_archive().await.unwrap();
            let (_, term) = site.start().await;
            if case.ends_with("behind") {
                site.set(Health::Down);
                term.revoke("thief").await.unwrap();
            }
        }
        let command =
            if case == "not given" || case.ends_with("behind") { site.without_archive() } else { site.process().0 };
        assert_eq!(command.backup(&nightly).await.unwrap(), last_id(70));
        let mut files = folder.path().read_dir().unwrap().map(|file| std::fs::read(file.unwrap().path()).unwrap());
        assert_eq!(files.any(|file| file == earlier), case != "seen", "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_a_file_that_knows_of_no_archive_if_its_outcomes_were_lost_with_one() {
    let (site, folder) = (Site::new(Kind::Lone), tempfile::tempdir().unwrap());
    let (nightly, command) = (folder.path().join("nightly"), site.without_archive());
    save_and_prove(&begin(&command).await, 1..=20).await;
    command.backup(&nightly).await.unwrap();
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 21..=70).await;
    prune(&ledger, &term).await;
    drop(term);
    command.forget_archive().await.unwrap();
    command.backup(&nightly).await.unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 2);

    let term = begin(&command).await;
    save_and_prove(&term, [71]).await;
    term.prune(QUEUE, 70).await.unwrap();
    command.backup(&nightly).await.unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 2, "these outcomes were deleted on purpose");
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_a_file_whose_outcomes_were_pruned_into_an_archive_before_a_restore_with_none() {
    let (site, folder) = (Site::new(Kind::Lone), tempfile::tempdir().unwrap());
    let (monday, (ledger, term)) = (folder.path().join("monday"), site.start().await);
    save_and_prove(&term, 1..=20).await;
    ledger.backup(&monday).await.unwrap();
    let earlier = std::fs::read(&monday).unwrap();
    save_and_prove(&term, 21..=70).await;
    prune(&ledger, &term).await;
    drop(term);
    let tuesday = back_up(&site).await;
    site.put_disks_back(Vec::new());
    site.objects.all().clear();

    let command = site.without_archive();
    command.restore(Some(tuesday.path()), &last_id(70), lost).await.unwrap();
    let term = begin(&command).await;
    term.leave_archive_behind().await.unwrap();
    save_and_prove(&term, [71]).await;
    command.backup(&monday).await.unwrap();
    let mut files = folder.path().read_dir().unwrap().map(|file| std::fs::read(file.unwrap().path()).unwrap());
    assert!(files.any(|file| file == earlier), "the only proofs of 1 to 20 are gone");

    term.prune(QUEUE, 70).await.unwrap();
    command.backup(&monday).await.unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 2, "these outcomes were deleted on purpose");
}

#[tokio::test(start_paused = true)]
async fn the_first_leader_after_a_restore_adds_the_outcomes_of_its_second_copies() {
    let (site, second) = (Site::new(Kind::Replicated), Arc::<MemoryObjects>::default());
    let open = || {
        let archive = Archive::new(site.objects.clone(), "ARCHIVE", lost, is_proof);
        site.without_archive().with_archive(archive.with_second_copies(second.clone(), "OWN"))
    };
    let term = begin(&open()).await;
    save(&term, 1).await;
    let backup = back_up(&site).await;
    prove(&term, 1, proof(1)).await.unwrap();
    save_and_prove(&term, 2..=64).await;
    term.prune(QUEUE, 64).await.unwrap();
    until("outcomes are copied", async || !second.all().is_empty()).await;
    drop(term);
    site.put_disks_back(Vec::new());
    site.objects.all().clear();
    site.without_archive().restore(Some(backup.path()), &last_id(64), lost).await.unwrap();
    site.without_archive().forget_archive().await.unwrap();
    save(&begin(&open()).await, 65).await;
    assert_eq!(site.restored().await.outcomes, proofs(1..=64));
}

/// A ledger that has lost the outcome of batch 1, after a restore. That batch waits in the backup, if there is one.
async fn lose_the_first_outcome(has_backup: bool) -> (Ledger, Term) {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save(&term, 1).await;
    let backup = back_up(&site).await;
    prove(&term, 1, proof(1)).await.unwrap();
    let first_outcome = site.paths_in("log/").pop().unwrap();
    save_and_prove(&term, [2]).await;
    until("the bodies have left", async || site.paths_in("bodies/").is_empty()).await;
    drop(term);
    site.put_disks_back(Vec::new());
    damage(&site, &first_outcome);
    restore(&site, has_backup.then(|| backup.path()), last_id(2)).await.unwrap();
    site.start().await
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_shows_as_lost_is_saved_when_it_is_sent_again() {
    let (_, term) = lose_the_first_outcome(false).await;
    assert_eq!(term.accept(numbered(1)).await, Ok(Accepted::New(3)));
    assert_eq!(term.accept(numbered(2)).await, Ok(Accepted::Repeat(2)));
}

#[tokio::test(start_paused = true)]
async fn a_lost_outcome_before_later_ones_is_made_again_from_a_backup() {
    let (ledger, _term) = lose_the_first_outcome(true).await;
    assert_ne!(ledger.outcome(QUEUE, 1).await.unwrap(), Some(lost(1)), "it is not proven again");
}

#[tokio::test(start_paused = true)]
async fn a_trial_restore_succeeds_beside_a_busy_ledger() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save(&term, 1).await;
    let busy = async {
        for id in 1.. {
            save(&term, id + 1).await;
            prove(&term, id, proof(id)).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(30)).await;
        }
    };
    let scratch = || Tap::slow(&Site { store: Default::default(), ..site.clone() });
    let trials = async {
        scratch().replay_archive().await.unwrap();
        scratch().restore_with_archive(None, &last_id(1)).await.unwrap();
    };
    tokio::select! { () = busy => unreachable!(), () = trials => {} }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_is_replayed_beside_an_unreadable_file_of_outcomes_and_its_leader_mends_that() {
    let site = disk_from_before_a_pruning().await;
    let ((ledger, tap), file) = (Tap::sound(&site), site.paths_in("outcomes/").remove(0));
    damage(&site, &file);
    tap.unreadable.lock().unwrap().replace(file.clone());
    let _term = begin(&ledger).await;
    until("the file is mended", async || site.archived()[&file] != "damaged").await;
    assert_eq!(site.restored().await.outcomes, proofs(1..=70));
}

#[tokio::test(start_paused = true)]
async fn a_change_of_a_queue_whose_entry_is_damaged_is_taken_from_any_source_that_has_it() {
    for source in ["a backup", "a late backup", "the disks", "late disks"] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        let settings = QueueSettings { backlog_max: Some(3), ..QueueSettings::default() };
        let changed = term.change_queue(QUEUE, QueueChange::Set(settings)).await.unwrap();
        let entry = site.paths_in("log/").pop().unwrap();
        save_and_prove(&term, [1]).await;
        drop(term);
        let (backup, disks) = (back_up(&site).await, site.disks());
        damage(&site, &entry);
        if source != "the disks" {
            site.put_disks_back(Vec::new());
        }
        if source.contains("late") {
            restore(&site, None, last_id(1)).await.unwrap();
        }
        if source == "late disks" {
            drop(site.start().await);
            site.put_disks_back(disks);
            assert!(matches!(site.process().0.bind(KEY).await, Err(Error::WentBack(_))));
        }
        restore(&site, source.contains("backup").then(|| backup.path()), last_id(1)).await.unwrap();
        assert_eq!(site.without_archive().queue(QUEUE).await, Ok(changed), "{source}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_batch_shows_a_restore_that_its_queue_was_added_again() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    term.change_queue(QUEUE, QueueChange::Remove).await.unwrap();
    term.change_queue(QUEUE, add(keys("first"))).await.unwrap();
    let entry = site.paths_in("log/").pop().unwrap();
    save(&term, 1).await;
    drop(term);
    site.put_disks_back(Vec::new());
    damage(&site, &entry);
    restore(&site, None, last_id(1)).await.unwrap();
    assert!(!site.without_archive().queue(QUEUE).await.unwrap().is_removed);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_has_gone_back_gets_its_pruned_outcomes_again_at_once() {
    for is_leaders in [true, false] {
        let (site, second) = (Site::new(Kind::Replicated), Arc::<MemoryObjects>::default());
        let archive = Archive::new(site.objects.clone(), "ARCHIVE", lost, is_proof);
        let keeper = site.without_archive().with_archive(archive.with_second_copies(second, "OWN"));
        let term = begin(&if is_leaders { keeper.clone() } else { site.process().0 }).await;
        tokio::spawn(keeper.clone().keep_pruned_outcomes());
        let old = site.archived();
        save_and_prove(&term, 1..=70).await;
        prune(&keeper, &term).await;
        tokio::time::sleep(LONG / 10).await;
        keeper.confirm().await.unwrap();
        *site.objects.all() = old;
        let began = tokio::time::Instant::now();
        keeper.confirm().await.unwrap();
        until("the outcomes are back", async || !site.paths_in("outcomes/").is_empty()).await;
        assert!(began.elapsed().as_secs() < 2, "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_turns_up_replaces_a_pruned_outcome_that_was_in_doubt() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    drop(term);
    let missing = site.disks();
    site.put_disks_back(Vec::new());
    damage(&site, &site.paths_in("log/").pop().unwrap());
    restore(&site, None, last_id(1)).await.unwrap();
    let (ledger, term) = site.start().await;
    term.cancel(QUEUE, 1).await.unwrap();
    term.publish(QUEUE, 1, "in doubt".into(), false, false).await.unwrap();
    save_and_prove(&term, 2..=70).await;
    prune(&ledger, &term).await;
    drop(term);
    site.put_disks_back(missing);
    restore(&site, None, last_id(70)).await.unwrap();
    assert_eq!(view(&site.start().await.0).await.outcomes, proofs(1..=70));
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_the_one_change_that_only_the_disks_have() {
    for is_cancel in [false, true] {
        let site = Site::new(Kind::Lone);
        let (ledger, term) = site.start().await;
        save(&term, 1).await;
        let old = site.archived();
        if is_cancel {
            drop(term.cancel(QUEUE, 1).await)
        } else {
            save(&term, 2).await
        }
        let told = view(&ledger).await;
        drop(term);
        *site.objects.all() = old;
        restore(&site, None, last_id(told.progress.last_accepted)).await.unwrap();
        assert_eq!(view(&site.start().await.0).await, told);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_restore_takes_a_missing_body_from_the_backup() {
    let site = Site::new(Kind::Lone);
    save(&site.start().await.1, 1).await;
    let backup = back_up(&site).await;
    site.put_disks_back(Vec::new());
    site.paths_in("bodies/").iter().for_each(|path| damage(&site, path));
    for from in [None, Some(backup.path())] {
        restore(&site, from, last_id(1)).await.unwrap();
    }
    let (batch, body) = view(&site.start().await.0).await.waiting.remove(0);
    assert_eq!((batch.seed, body), (Some(numbered(1).seed), Some(numbered(1).body)));
}

#[tokio::test(start_paused = true)]
async fn no_restore_takes_the_keys_of_a_waiting_batch_out_of_service() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let old = site.archived();
    for change in [KeyChange::Add(keys("v2")), KeyChange::Switch("v2".into()), KeyChange::Remove("first".into())] {
        term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
    }
    drop(term);
    let backup = back_up(&site).await;
    site.put_disks_back(Vec::new());
    *site.objects.all() = old;
    restore(&site, None, last_id(0)).await.unwrap();
    save(&site.start().await.1, 1).await;
    let refusal = restore(&site, Some(backup.path()), last_id(1)).await.unwrap_err();
    assert!(refusal.to_string().contains("batch 1 of `default` waits"), "{refusal}");
    prove(&site.start().await.1, 1, proof(1)).await.unwrap();
    restore(&site, Some(backup.path()), last_id(1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_was_lost_with_an_archive_comes_back_from_an_old_disk_or_backup() {
    for is_disk in [true, false] {
        let site = Site::new(Kind::Lone);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let (disks, backup) = (site.disks(), back_up(&site).await);
        save_and_prove(&term, 2..=70).await;
        prune(&ledger, &term).await;
        drop(term);
        site.objects.all().clear();
        ledger.forget_archive().await.unwrap();
        drop(site.start().await);
        if is_disk {
            site.put_disks_back(disks);
        } else {
            restore(&site, Some(backup.path()), last_id(70)).await.unwrap();
        }
        assert_eq!(site.start().await.0.outcome(QUEUE, 1).await, Ok(Some(proof(1))));
    }
}

#[tokio::test(start_paused = true)]
async fn routine_backups_go_on_after_restores_that_lost_nothing() {
    let site = Site::new(Kind::Lone);
    save_and_prove(&site.start().await.1, [1]).await;
    let nightly = back_up(&site).await;
    for id in [1, 2] {
        restore(&site, None, last_id(id)).await.unwrap();
        save_and_prove(&site.start().await.1, [id + 1]).await;
    }
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 4..=70).await;
    prune(&ledger, &term).await;
    let folder = tempfile::tempdir().unwrap();
    let copy = folder.path().join("nightly");
    std::fs::copy(nightly.path(), &copy).unwrap();
    ledger.backup(nightly.path()).await.unwrap();
    site.without_archive().backup(&copy).await.unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 2, "a backup that sees no archive keeps the earlier file");
}

#[tokio::test(start_paused = true)]
async fn a_catch_up_keeps_the_archives_record_of_a_pruning() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=70).await;
    prune(&ledger, &term).await;
    let behind = site.archived();
    save(&term, 71).await;
    drop(term);
    *site.objects.all() = behind;
    site.put_disks_back(site.disks().into_iter().filter(|(key, _)| !key.starts_with("pruned/")).collect());
    drop(site.start().await);
    assert_eq!(site.restored().await.outcomes, proofs(1..=70));
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_or_backup_undoes_no_change_of_a_queue_after_two_restores_in_a_row() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let (backup, disks) = (back_up(&site).await, site.disks());
    let changed = term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("v2")))).await;
    drop(term);
    for id in [1, 2] {
        restore(&site, None, last_id(id)).await.unwrap();
        drop(site.start().await);
    }
    site.put_disks_back(disks);
    site.process().0.bind(KEY).await.unwrap();
    restore(&site, Some(backup.path()), last_id(3)).await.unwrap();
    assert_eq!(site.without_archive().queue(QUEUE).await, changed);
}

#[tokio::test(start_paused = true)]
async fn a_restore_applies_no_change_of_a_queue_that_the_archive_went_on_without() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let (before, next) = (site.archived(), site.twin());
    term.change_queue(QUEUE, QueueChange::Remove).await.unwrap();
    drop(term);
    *site.objects.all() = before;
    save_and_prove(&next.start().await.1, [1]).await;
    restore(&site, None, last_id(1)).await.unwrap();
    assert!(!site.without_archive().queue(QUEUE).await.unwrap().is_removed);
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_a_confirmed_change_of_a_queue_that_the_archive_went_on_without() {
    for is_in_an_outage in [true, false] {
        let site = Site::new(Kind::ServingOn);
        let (_, term) = site.start().await;
        let (before, next) = (site.archived(), site.twin());
        site.set(if is_in_an_outage { Health::Down } else { Health::Sound });
        let changed = term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("v2")))).await.unwrap();
        if !is_in_an_outage {
            term.revoke("thief").await.unwrap();
        }
        drop(term);
        site.set(Health::Sound);
        *site.objects.all() = before;
        save_and_prove(&next.start().await.1, [1]).await;
        restore(&site, None, last_id(1)).await.unwrap();
        assert_eq!(site.without_archive().queue(QUEUE).await, Ok(changed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_disk_or_backup_adds_its_change_of_a_queue_after_two_restores_in_a_row() {
    for is_disk in [false, true] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        let behind = site.archived();
        let changed = term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("v2")))).await;
        let (backup, disks) = (back_up(&site).await, site.disks());
        drop(term);
        site.put_disks_back(Vec::new());
        *site.objects.all() = behind;
        for id in [1, 2] {
            restore(&site, None, last_id(id)).await.unwrap();
            drop(site.start().await);
        }
        if is_disk {
            site.put_disks_back(disks);
            _ = site.process().0.bind(KEY).await; // A replay here would erase the change.
        }
        restore(&site, (!is_disk).then(|| backup.path()), last_id(2)).await.unwrap();
        assert_eq!(site.start().await.0.queue(QUEUE).await, changed, "{is_disk}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_erases_no_outcome_of_a_halted_ledger_that_its_backup_has_pruned_into_an_archive() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=3).await;
    let old = site.disks();
    save_and_prove(&term, 4..=70).await;
    prune(&ledger, &term).await;
    drop(term);
    let (backup, store) = (back_up(&site).await, site.without_archive());
    store.progress(QUEUE).await.unwrap();
    site.put_disks_back(old);
    assert!(matches!(store.progress(QUEUE).await, Err(Error::WentBack(_))));
    let halted = site.disks();
    let answer = site.without_archive().restore(Some(backup.path()), &last_id(70), lost).await;
    assert!(matches!(answer, Err(BackupError::LedgerHoldsMore(_))) && site.disks() == halted, "{answer:?}");
    restore(&site, Some(backup.path()), last_id(70)).await.unwrap();
    assert_eq!(view(&site.start().await.0).await.outcomes, proofs(1..=70));
}
