//! Recoveries in which the archive has lost a change of a queue, or which meet a backup that it does not match.

use std::time::Duration;

use tempfile::NamedTempFile;
use tokio::time::sleep;
use tutti_ledger::*;

use crate::common::*;
use crate::restores::{back_up, damage, proofs, prune, restore};
use crate::rig::*;

async fn change_keys(term: &Term, change: KeyChange) -> QueueRecord {
    term.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap()
}

/// Leaves only the set of this name in service.
async fn switch_to(term: &Term, name: &str) -> QueueRecord {
    change_keys(term, KeyChange::Add(keys(name))).await;
    let sets = change_keys(term, KeyChange::Switch(name.into())).await.sets;
    change_keys(term, KeyChange::Remove(sets[sets.alternate.unwrap().id()].name.clone())).await
}

/// The archive has the changes to the sets in `kept`. Only the backup has those to the sets in `lost`, and batch 1.
/// The ledger has been restored without it.
async fn lose_changes_of_keys(kept: &[&str], lost: &[&str]) -> (Site, NamedTempFile) {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    for name in kept {
        switch_to(&term, name).await;
    }
    let old = site.archived();
    for name in lost {
        switch_to(&term, name).await;
    }
    let key_set = ledger.queue(QUEUE).await.unwrap().sets.current;
    term.accept(NewBatch { key_set, ..numbered(1) }).await.unwrap();
    prove(&term, 1, proof(1)).await.unwrap();
    drop(term);
    let backup = back_up(&site).await;
    site.put_disks_back(Vec::new());
    *site.objects.all() = old;
    restore(&site, None, last_id(1)).await.unwrap();
    (site, backup)
}

/// Unlike [`Site::start`], it leaves the queue as it is.
async fn take_over(site: &Site) -> (Ledger, Term) {
    let (ledger, _) = site.process();
    ledger.bind(KEY).await.unwrap();
    let term = ledger.campaign("a", "").await;
    (ledger, term)
}

#[tokio::test(start_paused = true)]
async fn a_late_backup_with_a_change_of_keys_undoes_no_later_setting_or_removal() {
    let settings = QueueSettings { backlog_max: Some(5), ..QueueSettings::default() };
    for change in [QueueChange::Set(settings), QueueChange::Remove] {
        for restores_between in 0..2 {
            let (site, backup) = lose_changes_of_keys(&[], &["v2"]).await;
            let changed = take_over(&site).await.1.change_queue(QUEUE, change.clone()).await.unwrap();
            for _ in 0..restores_between {
                restore(&site, None, last_id(2)).await.unwrap();
                drop(take_over(&site).await);
            }
            for _ in 0..2 {
                restore(&site, Some(backup.path()), last_id(1)).await.unwrap();
                let told = view(&take_over(&site).await.0).await;
                let sets = told.queues[0].sets.clone();
                assert_eq!((&*sets[sets.current].name, &told.outcomes[..1]), ("v2", &proofs([1])[..]));
                assert_eq!(told.queues, [QueueRecord { sets, ..changed.clone() }]);
                assert_eq!(site.restored().await, told);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_backup_with_more_changes_of_keys_drops_no_set_that_was_added_since() {
    let (site, backup) = lose_changes_of_keys(&[], &["v2", "v3"]).await;
    let changed = switch_to(&take_over(&site).await.1, "own").await;
    let refusal = restore(&site, Some(backup.path()), last_id(1)).await.unwrap_err();
    assert!(refusal.to_string().contains("on the keys of `default`"), "{refusal}");
    assert_eq!(take_over(&site).await.0.queue(QUEUE).await, Ok(changed));
}

#[tokio::test(start_paused = true)]
async fn a_late_backup_that_unused_keys_keep_out_says_how_to_go_on() {
    let (site, backup) = lose_changes_of_keys(&[], &["v3"]).await;
    let change = async |change| take_over(&site).await.1.change_queue(QUEUE, QueueChange::Keys(change)).await.unwrap();
    change(KeyChange::Add(keys("v2"))).await;
    let refusal = restore(&site, Some(backup.path()), last_id(1)).await.unwrap_err();
    assert!(refusal.to_string().contains("`tutti keys remove v2`"), "{refusal}");
    change(KeyChange::Remove("v2".into())).await;
    restore(&site, Some(backup.path()), last_id(1)).await.unwrap();
    assert_eq!(view(&take_over(&site).await.0).await.outcomes[..1], proofs([1]));
}

#[tokio::test(start_paused = true)]
async fn the_keys_of_a_late_backups_proofs_come_back_with_them_and_stay() {
    for next in [None, Some("v2"), Some("v4")] {
        let (site, backup) = lose_changes_of_keys(&[], &["v2"]).await;
        let (_, term) = take_over(&site).await;
        let mut served = switch_to(&term, "v3").await.sets;
        if let Some(name) = next {
            served = change_keys(&term, KeyChange::Add(keys(name))).await.sets;
        }
        drop(term);
        for _ in 0..2 {
            restore(&site, Some(backup.path()), last_id(1)).await.unwrap();
        }
        let (ledger, term) = take_over(&site).await;
        let in_service = |sets: &KeySets| Vec::from_iter(sets.in_service().map(|set| (set, sets[set].manifest)));
        assert_eq!(in_service(&ledger.queue(QUEUE).await.unwrap().sets), in_service(&served));
        let sets = change_keys(&term, KeyChange::Remove(next.unwrap_or("v4").into())).await.sets;
        assert_eq!(Vec::from_iter(sets.all.iter().map(|set| &*set.name)), ["first", "v3", "v2"]);
        assert_eq!(view(&ledger).await.outcomes, proofs([1]));
        ledger.backup(backup.path()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the backup is refused")]
async fn a_late_backup_is_joined_though_only_its_last_change_of_keys_was_repeated() {
    let (site, backup) = lose_changes_of_keys(&[], &["v2", "v3"]).await;
    let (_, term) = take_over(&site).await;
    let key_set = switch_to(&term, "v3").await.sets.current;
    term.accept(NewBatch { key_set, ..numbered(2) }).await.unwrap();
    prove(&term, 2, proof(2)).await.unwrap();
    drop(term);
    restore(&site, Some(backup.path()), last_id(2)).await.expect("known issue: the backup is refused");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the switch is undone")]
async fn a_late_backup_with_a_change_of_keys_undoes_no_later_switch_to_earlier_keys() {
    let (site, backup) = lose_changes_of_keys(&["v2"], &["v3"]).await;
    switch_to(&take_over(&site).await.1, "first").await;
    restore(&site, Some(backup.path()), last_id(1)).await.unwrap();
    let sets = take_over(&site).await.0.queue(QUEUE).await.unwrap().sets;
    assert_eq!(sets[sets.current].name, "first", "known issue: the switch is undone");
}

/// Batch 2 waits in the archive, which is an old copy. The backup has pruned the ids up to 64. Returns the ids that are lost.
async fn restore_from_an_old_archive(site: &Site, is_chained: bool, is_cancelled: bool) -> Vec<BatchId> {
    let (ledger, term) = site.start().await;
    let link = |id: BatchId| StateTransition { start: [id as u8 - 1; 32], end: [id as u8; 32], rewinds: false };
    let mut old = site.archived();
    for id in 1..=70 {
        term.accept(NewBatch { link: is_chained.then(|| link(id)), ..numbered(id) }).await.unwrap();
        if id == 2 {
            old = site.archived();
        }
        if id == 2 && is_cancelled {
            term.cancel(QUEUE, id).await.unwrap();
            term.publish(QUEUE, id, "cancelled".into(), false, false).await.unwrap();
            continue;
        }
        prove(&term, id, proof(id)).await.unwrap();
    }
    prune(&ledger, &term).await;
    drop(term);
    let backup = back_up(site).await;
    site.put_disks_back(Vec::new());
    *site.objects.all() = old;
    restore(site, Some(backup.path()), last_id(70)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_in_an_old_archive_is_proven_though_the_backup_has_pruned_its_id() {
    let site = Site::new(Kind::Lone);
    assert_eq!(restore_from_an_old_archive(&site, false, false).await, Vec::from_iter(3..=64));
    let (ledger, term) = site.start().await;
    assert_eq!(ledger.batch(QUEUE, 2).await.unwrap().unwrap().seed, Some(numbered(2).seed));
    assert_eq!(ledger.body(QUEUE, 2).await, Ok(Some(numbered(2).body)));
    prove(&term, 2, proof(2)).await.unwrap();
    let (told, placeholders) = (view(&ledger).await, Vec::from_iter((3..=64).map(|id| (id, lost(id)))));
    assert_eq!(told.outcomes, [proofs(1..=2), placeholders, proofs(65..=70)].concat());
    assert_eq!(site.restored().await, told);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the batch shows as lost")]
async fn a_chained_batch_that_waits_in_an_old_archive_is_proven_though_the_backup_has_pruned_its_id() {
    let lost_ids = restore_from_an_old_archive(&Site::new(Kind::Lone), true, false).await;
    assert!(!lost_ids.contains(&2), "known issue: the batch shows as lost");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the cancelled batch gets a proof")]
async fn a_cancelled_batch_that_waits_in_an_old_archive_gets_no_proof_if_the_backup_has_pruned_its_id() {
    let site = Site::new(Kind::Lone);
    restore_from_an_old_archive(&site, false, true).await;
    let (ledger, term) = site.start().await;
    _ = prove(&term, 2, proof(2)).await;
    assert_ne!(ledger.outcome(QUEUE, 2).await, Ok(Some(proof(2))), "known issue: the cancelled batch gets a proof");
}

/// Each of a backup's reads in turn meets old disks, which are replayed before the next. Returns what the first backup
/// holds that succeeds, and lacks something.
async fn flawed_backup_beside_a_replay(was_replayed: bool) -> Option<View> {
    const READ_TIME: Duration = Duration::from_millis(100);
    for reads_before in 0..200 {
        let site = Site::new(Kind::Replicated);
        let (_, term) = site.start().await;
        let old = site.disks();
        save_and_prove(&term, [1]).await;
        term.revoke("thief").await.unwrap();
        drop(term);
        if was_replayed {
            site.put_disks_back(old.clone());
            site.process().0.bind(KEY).await.unwrap();
        }
        let ((_, process), folder) = (site.process(), tempfile::tempdir().unwrap());
        *process.read_time.lock().unwrap() = Some(READ_TIME);
        let (slow, path) = (site.without_archive_in(process), folder.path().join("backup"));
        let go_back_for_one_read = async {
            sleep(READ_TIME * reads_before + READ_TIME / 2).await;
            let has_ended = path.exists();
            site.put_disks_back(old);
            sleep(READ_TIME).await;
            site.process().0.bind(KEY).await.unwrap();
            has_ended
        };
        let (taken, has_ended_first) = tokio::join!(slow.backup(&path), go_back_for_one_read);
        if taken.is_ok() {
            let restored = Site::new(Kind::Lone).without_archive();
            restored.restore(Some(&path), &last_id(1), lost).await.unwrap();
            let told = view(&restored).await;
            if told.keys[0].is_none() || told.revoked != ["thief"] {
                return Some(told);
            }
        }
        if has_ended_first {
            return None;
        }
    }
    panic!("some of the backup's reads were not tried");
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_overlaps_old_disks_and_a_replay_is_whole_or_fails() {
    assert_eq!(flawed_backup_beside_a_replay(false).await, None);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the backup is not whole")]
async fn a_backup_that_overlaps_a_second_replay_to_one_revision_is_whole_or_fails() {
    assert_eq!(flawed_backup_beside_a_replay(true).await, None, "known issue: the backup is not whole");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the batch has other keys")]
async fn a_restore_gives_no_waiting_batch_the_unused_keys_of_a_queue_that_was_added_again() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    change_keys(&term, KeyChange::Add(keys("unused"))).await;
    term.change_queue(QUEUE, QueueChange::Remove).await.unwrap();
    let key_set = term.change_queue(QUEUE, add(keys("own"))).await.unwrap().sets.current;
    let entry = site.paths_in("log/").pop().unwrap();
    term.accept(NewBatch { key_set, ..numbered(1) }).await.unwrap();
    drop(term);
    site.put_disks_back(Vec::new());
    damage(&site, &entry);
    restore(&site, None, last_id(1)).await.unwrap();
    let told = view(&take_over(&site).await.0).await;
    let has_own_keys = |(batch, _): &(Batch, _)| told.queues[0].sets[batch.key_set].name == "own";
    assert!(told.waiting.iter().all(has_own_keys), "known issue: the batch has other keys");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the batch shows as lost")]
async fn a_damaged_entry_that_added_a_queue_loses_none_of_its_waiting_batches() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    term.change_queue("ink", add(keys("ink"))).await.unwrap();
    let entry = site.paths_in("log/").pop().unwrap();
    term.accept(batch_for("ink", 1, 100, None)).await.unwrap();
    drop(term);
    site.put_disks_back(Vec::new());
    damage(&site, &entry);
    let last_ids = [(QUEUE.into(), 0), ("ink".into(), 1)].into();
    let lost_ids = site.process().0.restore_with_archive(None, &last_ids).await.unwrap();
    assert!(lost_ids.is_empty(), "known issue: the batch shows as lost");
}
