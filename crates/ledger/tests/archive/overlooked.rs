//! Restores after faults of both the disks and the archive, as the simulator has found them.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::sleep;
use tutti_ledger::*;

use crate::common::*;
use crate::restores::{back_up, damage, proofs, restore};
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_dies_while_it_binds_a_restored_ledger_stops_no_successor() {
    for (kind, writes) in KINDS.into_iter().flat_map(|kind| (1..6).map(move |writes| (kind, writes))) {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        term.revoke("worker").await.unwrap();
        drop(term);
        site.put_disks_back(Vec::new());
        for folder in ["states/", "log/"] {
            damage(&site, &site.paths_in(folder).pop().unwrap());
        }
        restore(&site, None, last_id(1)).await.unwrap();
        let (dying, process) = site.process();
        process.writes_left.store(writes, SeqCst);
        _ = dying.bind(KEY).await;
        assert_eq!(view(&site.start().await.0).await.outcomes, proofs([1]));
    }
}

/// Makes `changes` that the archive gets only as a new leader's state. Returns that leader, and the state's entry.
async fn with_state_of(site: &Site, changes: impl AsyncFnOnce(&Term)) -> (Term, String) {
    let (_, term) = site.start().await;
    let behind = site.archived();
    changes(&term).await;
    drop(term);
    let logs = Vec::from_iter(site.paths_in("log/").into_iter().filter(|path| !behind.contains_key(path)));
    site.objects.all().retain(|path, _| !logs.contains(path));
    (site.start().await.1, site.paths_in("log/").pop().unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_restore_reads_a_sound_state_whose_entry_is_damaged() {
    for is_missing in [false, true] {
        let site = Site::new(Kind::Lone);
        let changes = async |term: &Term| {
            save_and_prove(term, [1]).await;
            save(term, 2).await;
            save(term, 3).await;
        };
        let (_, entry) = with_state_of(&site, changes).await;
        damage(&site, &entry);
        site.objects.all().retain(|path, _| !is_missing || *path != entry);
        site.put_disks_back(Vec::new());
        // Nothing shows that a client was told of the last batch.
        assert_eq!(restore(&site, None, last_id(3)).await.unwrap(), [3]);
        let restored = view(&site.start().await.0).await;
        assert_eq!(restored.outcomes, proofs([1]));
        assert!(matches!(&restored.waiting[..], [(batch, Some(_))] if batch.job == 2 && batch.seed.is_some()));
        assert_eq!(Vec::from_iter(restored.keys.iter().map(Option::is_some)), [true, true, false]);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the batch shows as lost")]
async fn a_restore_takes_the_last_batch_of_a_state_whose_entry_is_damaged() {
    let site = Site::new(Kind::Lone);
    let (_, entry) = with_state_of(&site, async |term| save(term, 1).await).await;
    damage(&site, &entry);
    site.put_disks_back(Vec::new());
    assert!(restore(&site, None, last_id(1)).await.unwrap().is_empty(), "known issue: the batch shows as lost");
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_the_cancels_of_a_state_whose_entry_is_damaged() {
    let site = Site::new(Kind::Lone);
    save(&site.start().await.1, 1).await;
    let (_, entry) = with_state_of(&site, async |term| _ = term.cancel(QUEUE, 1).await.unwrap()).await;
    damage(&site, &entry);
    site.put_disks_back(Vec::new());
    restore(&site, None, last_id(1)).await.unwrap();
    assert_eq!(prove(&site.start().await.1, 1, proof(1)).await, Err(Error::Cancelled));
}

#[tokio::test(start_paused = true)]
async fn a_state_that_the_next_entry_follows_on_from_needs_no_entry_of_its_own() {
    let site = Site::new(Kind::Lone);
    let (term, entry) = with_state_of(&site, async |term| save(term, 1).await).await;
    save(&term, 2).await;
    let before = site.restored().await;
    damage(&site, &entry);
    assert_eq!(site.restored().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_state_that_lost_its_slot_gives_no_id_its_batch() {
    for later in [1, 2] {
        let site = Site::new(Kind::Lone);
        let (_, entry) = with_state_of(&site, async |term| _ = term.accept(numbered(7)).await.unwrap()).await;
        site.objects.all().remove(&entry);
        site.put_disks_back(Vec::new());
        let (_, term) = site.start().await;
        for id in 1..=later {
            save(&term, id).await;
        }
        drop(term);
        damage(&site, &entry);
        site.put_disks_back(Vec::new());
        assert_eq!(restore(&site, None, last_id(later)).await.unwrap(), [1]);
        assert_eq!(site.start().await.0.find(QUEUE, "key 7").await, Ok(None));
    }
}

/// Has the store hold batch 1, of which nobody was told, as if its leader had died between its two writes.
async fn with_unconfirmed_batch(kind: Kind) -> Site {
    let site = Site::new(kind);
    let (_, term) = site.start().await;
    let behind = site.archived();
    term.accept(numbered(7)).await.unwrap();
    drop(term);
    *site.objects.all() = behind;
    site
}

/// As `tutti ledger backup` does.
async fn back_up_beside(site: &Site, path: &Path) -> Result<LastIds, BackupError> {
    site.without_archive().backup_beside(path, Some(Archive::new(site.process().1, "ARCHIVE", lost, is_proof))).await
}

/// Whether id 1 is the unconfirmed batch's, once it has gone to another, that one is lost, and any backup is restored.
async fn backup_gives_a_wrong_batch(is_archive_up: bool) -> bool {
    let (site, folder) = (with_unconfirmed_batch(Kind::Lone).await, tempfile::tempdir().unwrap());
    let (behind, path) = (site.archived(), folder.path().join("backup"));
    site.set(if is_archive_up { Health::Sound } else { Health::Down });
    _ = back_up_beside(&site, &path).await;
    site.set(Health::Sound);
    let lose_all_since = || {
        *site.objects.all() = behind.clone();
        site.put_disks_back(Vec::new());
    };
    lose_all_since();
    save(&site.start().await.1, 1).await;
    lose_all_since();
    restore(&site, path.exists().then_some(&path), last_id(1)).await.unwrap();
    site.start().await.0.batch(QUEUE, 1).await.unwrap().is_some_and(|batch| batch.job != 1)
}

#[tokio::test(start_paused = true)]
async fn a_backup_brings_back_no_batch_that_was_taken_back() {
    assert!(!backup_gives_a_wrong_batch(true).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the id is another batch's")]
async fn a_backup_that_cannot_read_the_archive_brings_back_no_batch_that_was_taken_back() {
    assert!(!backup_gives_a_wrong_batch(false).await, "known issue: the id is another batch's");
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_an_unconfirmed_batch_aside_and_waits_for_a_leader_that_archives_it() {
    for kind in KINDS {
        let (site, folder) = (with_unconfirmed_batch(kind).await, tempfile::tempdir().unwrap());
        let path = folder.path().join("backup");
        let Err(BackupError::Unconfirmed { id: 1, aside, .. }) = back_up_beside(&site, &path).await else { panic!() };
        let scratch = Site::new(kind).without_archive();
        assert_eq!(scratch.restore(Some(&aside), &last_id(1), lost).await.unwrap()[QUEUE].waiting, [1]);
        let lead_soon = async {
            sleep(Duration::from_secs(1)).await;
            site.start().await
        };
        assert_eq!(tokio::join!(back_up_beside(&site, &path), lead_soon).0.unwrap(), last_id(1));
    }
}

async fn prune(ledger: &Ledger, term: &Term, last: BatchId) {
    let is_pruned = async || term.prune(QUEUE, last).await.is_ok() && ledger.last_pruned(QUEUE).await == Ok(last);
    until("it is pruned", is_pruned).await;
}

#[tokio::test(start_paused = true)]
async fn outcomes_that_a_backup_has_pruned_and_the_archive_has_lost_show_as_lost_until_they_turn_up() {
    for is_joined_by_a_coordinator in [false, true] {
        let site = Site::new(Kind::Replicated);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, 1..=80).await;
        prune(&ledger, &term, 64).await;
        let behind = site.archived();
        save_and_prove(&term, 81..=100).await;
        let older = back_up(&site).await;
        save_and_prove(&term, 101..=210).await;
        prune(&ledger, &term, 192).await;
        drop(term);
        let backup = back_up(&site).await;
        site.put_disks_back(Vec::new());
        *site.objects.all() = behind;
        if is_joined_by_a_coordinator {
            site.without_archive().restore(Some(backup.path()), &last_id(210), lost).await.unwrap();
        } else {
            assert_eq!(restore(&site, Some(backup.path()), last_id(210)).await.unwrap(), Vec::from_iter(81..=192));
        }
        let lost_from =
            |first| [proofs(1..first), Vec::from_iter((first..=192).map(|id| (id, lost(id)))), proofs(193..=210)];
        let (ledger, term) = site.start().await;
        assert_eq!((view(&ledger).await.outcomes, ledger.last_gone(QUEUE).await), (lost_from(81).concat(), Ok(0)));
        drop(term);
        restore(&site, None, last_id(211)).await.unwrap();
        let (ledger, term) = site.start().await;
        assert_eq!(term.accept(numbered(150)).await, Ok(Accepted::Repeat(150)));
        prune(&ledger, &term, 192).await;
        drop(term);
        restore(&site, Some(older.path()), last_id(210)).await.unwrap();
        assert_eq!(view(&site.start().await.0).await.outcomes[..210], lost_from(101).concat());
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: they show as lost")]
async fn outcomes_that_were_deleted_on_purpose_do_not_show_as_lost_after_a_restore() {
    for source in ["the disks", "a backup", "a restored backup", "a backup of that"] {
        let site = Site::new(Kind::Lone);
        drop(site.start().await);
        let ledger = site.without_archive();
        let term = begin(&ledger).await;
        save_and_prove(&term, 1..=70).await;
        prune(&ledger, &term, 64).await;
        drop(term);
        let mut backup = None;
        if source != "the disks" {
            backup = Some(back_up(&site).await);
            site.put_disks_back(Vec::new());
        }
        if let Some(first) = backup.take_if(|_| source != "a backup") {
            site.without_archive().restore(Some(first.path()), &last_id(70), lost).await.unwrap();
        }
        if source == "a backup of that" {
            backup = Some(back_up(&site).await);
            site.put_disks_back(Vec::new());
        }
        let backup = backup.as_ref().map(|file| file.path());
        assert_eq!(
            restore(&site, backup, last_id(70)).await.unwrap(),
            [0; 0],
            "known issue: they show as lost, from {source}"
        );
        let (ledger, _term) = site.start().await;
        assert_eq!(ledger.outcome(QUEUE, 30).await, Err(Error::Pruned(64)));
        assert_eq!(ledger.outcomes_after(QUEUE, 64, 9).await, Ok(proofs(65..=70)));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: it counts as pruned")]
async fn a_proof_in_a_gap_of_over_200_000_pruned_ids_shows_as_lost() {
    let site = Site::new(Kind::Lone);
    drop(site.start().await);
    let behind = site.archived();
    restore(&site, None, last_id(200_000)).await.unwrap();
    let (ledger, term) = site.start().await;
    save_and_prove(&term, 200_001..=200_070).await;
    prune(&ledger, &term, 200_064).await;
    drop(term);
    let backup = back_up(&site).await;
    site.put_disks_back(Vec::new());
    *site.objects.all() = behind;
    let lost = restore(&site, Some(backup.path()), last_id(200_070)).await.unwrap();
    assert!(lost.contains(&200_001), "known issue: it counts as pruned");
}
