//! A recovery goes on from all that its sources hold together, and destroys none of it.

use std::path::Path;

use tempfile::NamedTempFile;
use tutti_ledger::store::{Transaction, only};
use tutti_ledger::*;

use crate::common::*;
use crate::rig::*;

/// As `tutti ledger restore --archive` does. Returns the ids that are said to be lost.
pub async fn restore(site: &Site, backup: Option<&Path>, last_ids: LastIds) -> Result<Vec<BatchId>, BackupError> {
    Ok(site.process().0.restore_with_archive(backup, &last_ids).await?.remove(QUEUE).unwrap_or_default())
}

pub async fn back_up(site: &Site) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    site.without_archive().backup(file.path()).await.unwrap();
    file
}

pub fn damage(site: &Site, path: &str) {
    site.objects.all().insert(path.into(), "damaged".into());
}

pub fn proofs(ids: impl IntoIterator<Item = BatchId>) -> Vec<(BatchId, bytes::Bytes)> {
    ids.into_iter().map(|id| (id, proof(id))).collect()
}

/// Disks that have proofs 1 and 2, beside an archive that has only the first.
async fn ahead_of_its_archive(kind: Kind) -> Site {
    let site = Site::new(kind);
    let (_, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    let behind = site.archived();
    term.accept(batch(2, 100, None)).await.unwrap();
    prove(&term, 2, proof(2)).await.unwrap();
    drop(term);
    *site.objects.all() = behind;
    site
}

#[tokio::test(start_paused = true)]
async fn a_trial_restore_writes_nothing_to_the_archive() {
    for (has_backup, is_damaged) in [(true, false), (false, false), (true, true), (false, true)] {
        let site = Site::new(Kind::Replicated);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let backup = back_up(&site).await;
        save_and_prove(&term, 2..=4).await;
        drop(term);
        if is_damaged {
            damage(&site, &site.paths_in("log/")[4]);
        }
        let (before, scratch) = (site.archived(), Site { kind: Kind::Lone, store: Default::default(), ..site.clone() });
        restore(&scratch, has_backup.then(|| backup.path()), last_id(100)).await.unwrap();
        assert!(site.archived() == before, "the archive has changed");
        assert_eq!(scratch.without_archive().progress(QUEUE).await.unwrap().last_accepted, 100);
        save(&begin(&ledger).await, 5).await;
        assert_eq!(view(&ledger).await.outcomes, proofs(1..=4));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_ledger_with_other_keys_changes_neither_an_archive_nor_itself() {
    let site = Site::new(Kind::Lone);
    save_and_prove(&site.start().await.1, [1]).await;
    let stranger = Site { store: Default::default(), ..site.clone() };
    stranger.without_archive().restore(None, &last_id(500), lost).await.unwrap();
    let before = (site.archived(), stranger.disks());
    assert!(matches!(stranger.process().0.bind([9; 32]).await, Err(Error::OtherKey(_))));
    assert!((site.archived(), stranger.disks()) == before, "one has changed");
}

#[tokio::test(start_paused = true)]
async fn a_restore_past_any_damaged_entry_loses_only_what_that_entry_alone_had() {
    let whole = Site::new(Kind::Lone);
    let (_, term) = whole.start().await;
    save_and_prove(&term, 1..=66).await;
    term.prune(QUEUE, 66).await.unwrap();
    until("outcomes are filed", async || !whole.paths_in("outcomes/").is_empty()).await;
    drop(term);
    let has = |object: &[u8], id| object.windows(proof(id).len()).any(|bytes| bytes == proof(id));
    for path in whole.paths_in("log/") {
        let site = Site::new(Kind::Lone);
        *site.objects.all() = whole.archived();
        damage(&site, &path);
        restore(&site, None, last_id(66)).await.unwrap();
        save(&site.start().await.1, 67).await;
        site.put_disks_back(Vec::new());
        let (ledger, _term) = site.start().await;
        for id in (1..=66).filter(|&id| id <= 64 || !has(&whole.archived()[&path], id)) {
            assert_eq!(ledger.outcome(QUEUE, id).await, Ok(Some(proof(id))), "{path}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_restored_ledger_takes_nothing_from_the_archive() {
    for (kind, looks_newest) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let mut backup = back_up(&site).await;
        save_and_prove(&term, [2]).await;
        term.revoke("thief").await.unwrap();
        save(&term, 3).await;
        let before = view(&ledger).await;
        drop(term);
        for _ in 0..2 {
            site.put_disks_back(Vec::new());
            site.without_archive().restore(Some(backup.path()), &last_id(3), lost).await.unwrap();
            if looks_newest {
                // Earlier builds gave such a backup the time of the restore as its age.
                let age = postcard::to_stdvec(&(1_u64 << 40, 0_u64)).unwrap();
                let age = [&age, &digest(&age)[..8]].concat();
                site.store.apply(Transaction::default().put("progress/restored-from", age.into()));
            }
            backup = back_up(&site).await;
        }
        assert_eq!(view(&site.start().await.0).await, before);
        assert_eq!(site.restored().await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_backup_waits_for_the_archive_that_its_ledger_had() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save_and_prove(&term, [1]).await;
    let backup = back_up(&site).await;
    save_and_prove(&term, [2]).await;
    drop(term);
    site.put_disks_back(Vec::new());
    let unmounted = std::mem::take(&mut *site.objects.all());
    site.without_archive().restore(Some(backup.path()), &last_id(2), lost).await.unwrap();
    let answer = site.process().0.bind(KEY).await;
    assert!(matches!(&answer, Err(Error::Archive(why)) if why.contains("is empty or missing")), "{answer:?}");
    *site.objects.all() = unmounted;
    assert_eq!(view(&site.start().await.0).await.outcomes, proofs(1..=2));
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_that_has_a_damaged_entrys_change_needs_no_operator() {
    for (kind, damaged) in KINDS.into_iter().flat_map(|kind| (0..7).map(move |entry| (kind, entry))) {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, 1..=2).await;
        save(&term, 3).await;
        let old = site.disks();
        prove(&term, 3, proof(3)).await.unwrap();
        save(&term, 4).await;
        let before = (view(&ledger).await, ledger.identity().await);
        drop(term);
        site.put_disks_back(old);
        damage(&site, &site.paths_in("log/")[damaged]);
        let (ledger, _term) = site.start().await;
        assert_eq!((view(&ledger).await, ledger.identity().await), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_makes_up_for_any_damaged_entry_that_it_covers() {
    for (names_archive, damaged) in [true, false].into_iter().flat_map(|it| (0..8).map(move |entry| (it, entry))) {
        let site = Site::new(Kind::Lone);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, 1..=3).await;
        let (before, backup) = (view(&ledger).await, back_up(&site).await);
        drop(term);
        site.put_disks_back(Vec::new());
        damage(&site, &site.paths_in("log/")[damaged]);
        if names_archive {
            assert!(restore(&site, Some(backup.path()), last_id(3)).await.unwrap().is_empty());
        } else {
            site.without_archive().restore(Some(backup.path()), &last_id(3), lost).await.unwrap();
        }
        assert_eq!(view(&site.start().await.0).await, before);
        assert_eq!(site.restored().await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_catch_up_keeps_each_record_that_only_the_archive_has() {
    for (folder, is_deleted) in
        ["outcome/", "request/", "revoked/"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let site = Site::new(Kind::Lone);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        term.revoke("thief").await.unwrap();
        let (behind, mut early) = (site.archived(), site.disks().into_iter());
        save_and_prove(&term, [2]).await;
        let before = view(&ledger).await;
        drop(term);
        *site.objects.all() = behind;
        let (key, _) = early.find(|(key, _)| key.starts_with(folder)).unwrap();
        let harm = Transaction::default();
        site.store.apply(if is_deleted { harm.delete(only(&key)) } else { harm.put(key, "damaged".into()) });
        drop(site.start().await);
        assert_eq!(site.restored().await, before, "{folder}");
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_turn_up_after_a_restore_are_halted_and_then_give_their_proofs_back() {
    for kind in KINDS {
        let site = ahead_of_its_archive(kind).await;
        let elsewhere = Site { store: Default::default(), ..site.clone() };
        assert_eq!(restore(&elsewhere, None, last_id(2)).await.unwrap(), [2]);
        save_and_prove(&elsewhere.start().await.1, [3]).await;

        let answer = site.process().0.bind(KEY).await;
        let Err(Error::WentBack(halt)) = answer else { panic!("it is not halted: {answer:?}") };
        assert!(restore(&site, None, halt.last_ids).await.unwrap().is_empty());
        assert_eq!(view(&site.start().await.0).await.outcomes, proofs(1..=3));
        assert_eq!(site.restored().await.outcomes, proofs(1..=3));
    }
}

#[tokio::test(start_paused = true)]
async fn sources_that_have_two_batches_under_one_id_both_stay_as_they_are() {
    let site = ahead_of_its_archive(Kind::Lone).await;
    let elsewhere = Site { store: Default::default(), ..site.clone() };
    assert_eq!(elsewhere.start().await.1.accept(batch(77, 9, None)).await, Ok(Accepted::New(2)));
    let before = (site.archived(), site.disks());
    let refusal = restore(&site, None, last_id(2)).await.unwrap_err().to_string();
    assert!(refusal.contains("batch 2 of `default`"), "{refusal}");
    assert!((site.archived(), site.disks()) == before, "one has changed");
}

#[tokio::test(start_paused = true)]
async fn a_backup_never_replaces_the_file_that_has_a_lost_proof() {
    let site = ahead_of_its_archive(Kind::Lone).await;
    let nightly = back_up(&site).await;
    site.put_disks_back(Vec::new());
    restore(&site, None, last_id(2)).await.unwrap();
    let (ledger, term) = site.start().await;
    save_and_prove(&term, [3]).await;
    let since = back_up(&site).await;
    save_and_prove(&term, 4..=70).await;
    prune(&ledger, &term).await;
    assert!(matches!(ledger.backup(nightly.path()).await, Err(BackupError::FileHoldsMore(_))));
    ledger.backup(since.path()).await.unwrap();

    drop(term);
    restore(&site, Some(nightly.path()), last_id(70)).await.unwrap();
    assert_eq!(view(&site.start().await.0).await.outcomes, proofs(1..=70));
}

/// A disk that has 70 proofs, beside an archive into which 64 of them have been pruned since.
pub async fn disk_from_before_a_pruning() -> Site {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=70).await;
    let old = site.disks();
    prune(&ledger, &term).await;
    drop(term);
    site.put_disks_back(old);
    site
}

/// Prunes the first 64 outcomes.
pub async fn prune(ledger: &Ledger, term: &Term) {
    let is_pruned = async || term.prune(QUEUE, 64).await.is_ok() && ledger.last_pruned(QUEUE).await == Ok(64);
    until("it is pruned", is_pruned).await;
}

#[tokio::test(start_paused = true)]
async fn a_replay_keeps_the_outcomes_of_an_old_disk_whose_file_the_archive_has_lost() {
    let site = disk_from_before_a_pruning().await;
    damage(&site, &site.paths_in("outcomes/")[0]);
    assert_eq!(view(&site.start().await.0).await.outcomes, proofs(1..=70));
}

#[tokio::test(start_paused = true)]
async fn coordinators_leave_empty_members_to_the_command_that_has_started_them() {
    let site = ahead_of_its_archive(Kind::Replicated).await;
    let backup = back_up(&site).await;
    site.put_disks_back(Vec::new());
    let coordinator = site.process().0.awaiting_restore();
    assert_eq!(coordinator.bind(KEY).await, Err(Error::Restoring));
    restore(&site, Some(backup.path()), last_id(2)).await.unwrap();
    save(&begin(&coordinator).await, 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_the_archive_needs_the_last_id_of_every_queue() {
    let site = Site::new(Kind::Lone);
    site.start().await.1.change_queue("inkwell", add(keys("second"))).await.unwrap();
    site.put_disks_back(Vec::new());
    let mistyped = [(QUEUE.into(), 2), ("inkwel".into(), 2)].into();
    assert!(restore(&site, None, mistyped).await.unwrap_err().to_string().contains("--last-id inkwell=0"));
    assert_eq!(site.disks(), []);
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_the_exact_last_id_counts_as_one_and_its_repeat_does_not() {
    let site = Site::new(Kind::Replicated);
    save(&site.start().await.1, 1).await;
    site.put_disks_back(Vec::new());
    restore(&site, None, last_id(1)).await.unwrap();
    let (_, term) = site.start().await;
    restore(&site, None, last_id(1)).await.unwrap();
    assert_eq!(term.cancel(QUEUE, 1).await, Ok(Cancellation::InDoubt));
}

#[tokio::test(start_paused = true)]
async fn no_filed_outcome_counts_as_gone_after_a_restore_beside_a_damaged_log() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=70).await;
    prune(&ledger, &term).await;
    drop(term);
    let backup = back_up(&site).await;
    site.put_disks_back(Vec::new());
    site.paths_in("states/").iter().for_each(|path| damage(&site, path));
    site.without_archive().restore(Some(backup.path()), &last_id(70), lost).await.unwrap();
    assert_eq!(site.start().await.0.last_gone(QUEUE).await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_grows_into_a_checkpoint_from_before_it_went_back_loses_nothing() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=125).await;
    let mut cut_short = site.archived();
    save_and_prove(&term, 126..=130).await;
    until("there is a checkpoint", async || !site.paths_in("checkpoints/").is_empty()).await;
    drop(term);
    cut_short.extend(site.archived().into_iter().filter(|(path, _)| path.contains("/checkpoints/")));
    *site.objects.all() = cut_short;
    save_and_prove(&begin(&ledger).await, 131..=140).await;
    assert_eq!(site.restored().await.outcomes, proofs(1..=140));
}

#[tokio::test(start_paused = true)]
async fn pruning_without_the_archive_counts_none_of_its_outcomes_as_gone() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 1..=70).await;
    prune(&ledger, &term).await;
    drop(term);
    begin(&site.without_archive()).await.prune(QUEUE, 69).await.unwrap();
    let (ledger, _term) = site.start().await;
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some(proof(1))));
    assert_eq!(ledger.last_gone(QUEUE).await, Ok(0), "`last_pruned` counts outcomes that are served");
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_on_a_trial_restore_takes_no_archive_that_an_idle_ledger_uses() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let scratch = Site { kind: Kind::Lone, store: Default::default(), ..site.clone() };
        restore(&scratch, None, last_id(100)).await.unwrap();
        let (log, (trial, _)) = (site.paths_in("log/"), scratch.process());
        trial.bind(KEY).await.unwrap();
        let leads = async || tokio::time::timeout(LONG / 10, trial.campaign("trial", "")).await.is_ok();
        assert!(!leads().await && trial.archive_problem().unwrap().contains("is in use"));
        drop(term);
        assert!(!leads().await && site.paths_in("log/") == log);
        save(&begin(&ledger).await, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_goes_on_from_a_last_outcome_that_only_a_file_of_outcomes_has() {
    for (is_proof, last_proof) in [(true, 64), (false, 63)] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        for id in 1..=64 {
            let link = Some(StateTransition { start: [id as u8 - 1; 32], end: [id as u8; 32], rewinds: false });
            term.accept(NewBatch { link, ..numbered(id) }).await.unwrap();
            let is_proof = is_proof || id < 64;
            term.publish(QUEUE, id, if is_proof { proof(id) } else { "invalid".into() }, is_proof, false)
                .await
                .unwrap();
        }
        let last_outcome = site.paths_in("log/").pop().unwrap();
        term.prune(QUEUE, 64).await.unwrap();
        until("outcomes are filed", async || !site.paths_in("outcomes/").is_empty()).await;
        drop(term);
        site.put_disks_back(Vec::new());
        damage(&site, &last_outcome);
        restore(&site, None, last_id(64)).await.unwrap();
        let tip = Tip::Proof { id: last_proof, end: [last_proof as u8; 32] };
        assert_eq!(site.start().await.0.tips(QUEUE).await, Ok([(keys("").chain, tip)].into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_an_outcome_that_only_a_second_copy_has() {
    let (site, second) = (Site::new(Kind::Lone), std::sync::Arc::<objects::MemoryObjects>::default());
    let open = || {
        let archive = Archive::new(site.objects.clone(), "ARCHIVE", lost, is_proof);
        site.without_archive().with_archive(archive.with_second_copies(second.clone(), "OWN"))
    };
    let (ledger, term) = (open(), begin(&open()).await);
    save_and_prove(&term, 1..=64).await;
    let last_outcome = site.paths_in("log/").pop().unwrap();
    term.prune(QUEUE, 64).await.unwrap();
    until("outcomes are copied", async || !second.all().is_empty()).await;
    drop(term);
    site.put_disks_back(Vec::new());
    damage(&site, &last_outcome);
    site.objects.all().retain(|path, _| !path.contains("/outcomes/"));
    ledger.restore_with_archive(None, &last_id(64)).await.unwrap();
    assert_eq!(site.start().await.0.outcomes_after(QUEUE, 0, 99).await, Ok(proofs(1..=64)));
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_restored_from_a_log_with_both_ends_damaged_gets_a_leader() {
    for (kind, (entries, first)) in
        KINDS.into_iter().flat_map(|kind| [(kind, (1, proof(1))), (kind, (usize::MAX, lost(1)))])
    {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        term.revoke("worker").await.unwrap();
        drop(term);
        site.put_disks_back(Vec::new());
        for path in site.paths_in("log/").iter().rev().take(entries).chain(&site.paths_in("states/")) {
            damage(&site, path);
        }
        restore(&site, None, last_id(1)).await.unwrap();
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [2]).await;
        assert_eq!(view(&ledger).await.outcomes, [(1, first), (2, proof(2))]);
    }
}
