//! A batch whose outcome is lost before later ones is proven again, if that gives the proof that it had.

use tempfile::NamedTempFile;
use tutti_ledger::*;

use crate::common::*;
use crate::restores::{back_up, damage, proofs, restore};
use crate::rig::*;

/// A batch's states, and what became of it.
#[derive(Clone, Copy)]
enum Step {
    Proven(u8, u8),
    Rewound(u8, u8),
    Failed(u8, u8),
}

use Step::*;

/// Every batch waits in the backup. The disks are lost afterwards, and so are the outcomes of `lost_ids`.
async fn lose(steps: &[Step], lost_ids: &[BatchId]) -> (Site, NamedTempFile) {
    let site = Site::new(Kind::Replicated);
    let (_, term) = site.start().await;
    for (id, step @ &(Proven(start, end) | Rewound(start, end) | Failed(start, end))) in (1..).zip(steps) {
        let link = StateTransition { start: [start; 32], end: [end; 32], rewinds: matches!(step, Rewound(..)) };
        term.accept(NewBatch { link: Some(link), ..numbered(id) }).await.unwrap();
    }
    let (backup, mut entries) = (back_up(&site).await, Vec::new());
    for (id, step) in (1..).zip(steps) {
        let is_proof = !matches!(step, Failed(..));
        term.publish(QUEUE, id, if is_proof { proof(id) } else { "failure".into() }, is_proof, false).await.unwrap();
        entries.extend(site.paths_in("log/").pop().filter(|_| lost_ids.contains(&id)));
    }
    until("the bodies have left", async || site.paths_in("bodies/").is_empty()).await;
    drop(term);
    site.put_disks_back(Vec::new());
    entries.iter().for_each(|entry| damage(&site, entry));
    (site, backup)
}

#[tokio::test(start_paused = true)]
async fn only_the_lost_batches_wait_again_and_the_chain_keeps_its_end_through_further_recoveries() {
    let steps = [Proven(0, 1), Proven(1, 2), Proven(2, 3), Proven(3, 4), Proven(4, 5)];
    for further in ["none", "a repeat", "a replay", "a restore", "a backup"] {
        let (site, backup) = lose(&steps, &[2, 4]).await;
        assert_eq!(restore(&site, Some(backup.path()), last_id(5)).await.unwrap(), [0; 0]);
        drop(site.start().await);
        let second = back_up(&site).await;
        if !["none", "a repeat"].contains(&further) {
            site.put_disks_back(Vec::new());
        }
        match further {
            "a repeat" | "a restore" => assert_eq!(restore(&site, None, last_id(5)).await.unwrap(), [0; 0]),
            "a backup" => drop(site.without_archive().restore(Some(second.path()), &last_id(5), lost).await.unwrap()),
            _ => {}
        }
        let (ledger, term) = site.start().await;
        assert_eq!(Vec::from_iter(saved(&term).into_iter().map(|(_, id, _)| id)), [2, 4], "{further}");
        for id in [2, 4] {
            assert_eq!(view(&ledger).await.outcomes, proofs(1..id), "a list has no gaps");
            assert_eq!(ledger.batch(QUEUE, id).await.unwrap().unwrap().seed, Some(numbered(id).seed));
            assert_eq!(ledger.body(QUEUE, id).await, Ok(Some(numbered(id).body)));
            assert_eq!(term.cancel(QUEUE, id + 1).await, Ok(Cancellation::HasOutcome));
            let cancel = async || ledger.batch(QUEUE, id).await.unwrap().unwrap().cancel;
            assert_eq!(cancel().await, Cancel::Reopened, "an earlier release would serve this queue");
            prove(&term, id, proof(id)).await.unwrap();
            assert_eq!(cancel().await, Cancel::None);
        }
        let told = view(&ledger).await;
        assert!(told.outcomes == proofs(1..=5) && told.keys.iter().all(Option::is_some));
        assert_eq!(ledger.tips(QUEUE).await, Ok([(keys("").chain, Tip::Proof { id: 5, end: [5; 32] })].into()));
        assert_eq!(site.restored().await, told);
    }
}

#[tokio::test(start_paused = true)]
async fn no_batch_waits_again_that_the_chain_shows_to_have_failed() {
    let cases: [(&[Step], &[BatchId], &[BatchId]); 5] = [
        // A rival came after it, or before it.
        (&[Proven(0, 1), Failed(1, 7), Proven(1, 2)], &[2], &[2]),
        (&[Proven(0, 1), Failed(0, 1), Proven(1, 2)], &[1, 2], &[2]),
        (&[Proven(0, 1), Failed(1, 2), Failed(2, 3)], &[2], &[2]),
        // A rewind confirms nothing, so the second batch's verdict rests on the first one's.
        (&[Proven(0, 1), Proven(1, 2), Rewound(0, 5)], &[1, 2], &[2]),
        (&[Proven(0, 1), Proven(1, 2), Failed(9, 9)], &[1, 2], &[]),
    ];
    for (steps, damaged, lost_ids) in cases {
        let (site, backup) = lose(steps, damaged).await;
        assert_eq!(restore(&site, Some(backup.path()), last_id(3)).await.unwrap(), lost_ids);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_has_shown_as_lost_gets_no_new_proof() {
    let (site, backup) = lose(&[Proven(0, 1), Proven(1, 2)], &[1]).await;
    assert_eq!(restore(&site, None, last_id(2)).await.unwrap(), [1]);
    drop(site.start().await);
    restore(&site, Some(backup.path()), last_id(2)).await.unwrap();
    assert_eq!(view(&site.start().await.0).await.outcomes, [(1, lost(1)), (2, proof(2))]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_id_behind_a_waiting_batch_waits_again_only_if_it_was_not_cancelled() {
    for is_cancelled in [true, false] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        save(&term, 1).await;
        let behind = site.archived();
        save(&term, 2).await;
        let backup = back_up(&site).await;
        drop(term);
        site.put_disks_back(Vec::new());
        *site.objects.all() = behind;
        assert_eq!(restore(&site, None, last_id(2)).await.unwrap(), [2]);
        let (_, term) = site.start().await;
        if is_cancelled {
            term.cancel(QUEUE, 2).await.unwrap();
        }
        drop(term);
        // The cancel must outlast the disks, and a restore that does not find its batch.
        site.put_disks_back(Vec::new());
        restore(&site, None, last_id(3)).await.unwrap();
        drop(site.start().await);
        restore(&site, Some(backup.path()), last_id(3)).await.unwrap();
        let (_, term) = site.start().await;
        prove(&term, 1, proof(1)).await.unwrap();
        assert_eq!(prove(&term, 2, proof(2)).await, if is_cancelled { Err(Error::Cancelled) } else { Ok(()) });
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_batch_that_waits_again_keeps_an_earlier_release_off_the_later_proofs() {
    for is_cancelled_late in [false, true] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        save(&term, 1).await;
        if !is_cancelled_late {
            term.cancel(QUEUE, 1).await.unwrap();
        }
        let backup = back_up(&site).await;
        term.publish(QUEUE, 1, "failure".into(), false, false).await.unwrap();
        let entry = site.paths_in("log/").pop().unwrap();
        save_and_prove(&term, [2]).await;
        drop(term);
        damage(&site, &entry);
        site.put_disks_back(Vec::new());
        restore(&site, Some(backup.path()), last_id(2)).await.unwrap();
        let (ledger, term) = site.start().await;
        let (answer, settled) = match is_cancelled_late {
            true => (Cancellation::InDoubt, Cancel::InDoubt),
            false => (Cancellation::Recorded, Cancel::Confirmed),
        };
        assert_eq!(term.cancel(QUEUE, 1).await, Ok(answer));
        let cancel = async || ledger.batch(QUEUE, 1).await.unwrap().unwrap().cancel;
        assert_eq!(cancel().await, Cancel::ReopenedCancelled { is_in_doubt: is_cancelled_late });
        assert_eq!(prove(&term, 1, proof(1)).await, Err(Error::Cancelled));
        term.publish(QUEUE, 1, "failure".into(), false, false).await.unwrap();
        assert_eq!((cancel().await, ledger.outcome(QUEUE, 2).await), (settled, Ok(Some(proof(2)))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_the_cancel_of_a_lost_id_and_gives_way_to_none_that_lacks_it() {
    for has_archive in [true, false] {
        let site = Site::new(Kind::Lone);
        let (_, term) = site.start().await;
        save(&term, 1).await;
        let behind = site.archived();
        for id in 2..=3 {
            save(&term, id).await;
        }
        let with_batches = back_up(&site).await;
        drop(term);
        let lose_disks_and_archives_end = || {
            site.put_disks_back(Vec::new());
            *site.objects.all() = behind.clone();
        };
        lose_disks_and_archives_end();
        assert_eq!(restore(&site, None, last_id(3)).await.unwrap(), [2, 3]);
        let (_, term) = site.start().await;
        let uncancelled = site.twin();
        term.cancel(QUEUE, 2).await.unwrap();
        drop(term);
        let with_cancel = back_up(&site).await;
        let refusal = uncancelled.without_archive().backup(with_cancel.path()).await;
        assert!(matches!(refusal, Err(BackupError::FileHoldsMore(what)) if what.contains("the cancel of batch 2")));
        site.without_archive().backup(with_cancel.path()).await.unwrap();

        lose_disks_and_archives_end();
        match has_archive {
            true => drop(restore(&site, Some(with_cancel.path()), last_id(3)).await.unwrap()),
            false => drop(site.without_archive().restore(Some(with_cancel.path()), &last_id(3), lost).await.unwrap()),
        }
        restore(&site, Some(with_batches.path()), last_id(3)).await.unwrap();
        let (ledger, term) = site.start().await;
        prove(&term, 1, proof(1)).await.unwrap();
        assert_eq!(prove(&term, 2, proof(2)).await, Err(Error::Cancelled));
        assert!(!ledger.batch(QUEUE, 3).await.unwrap().unwrap().is_cancelled());
        site.without_archive().backup(with_cancel.path()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_count_of_waiting_batches_goes_by_the_progress_that_it_is_given() {
    // Batch 2 waits again, 3 has its outcome, and 4 and 5 are skipped.
    let (site, backup) = lose(&[Proven(0, 1), Proven(1, 2), Proven(2, 3)], &[2]).await;
    restore(&site, Some(backup.path()), last_id(5)).await.unwrap();
    let (ledger, term) = site.start().await;
    let mut seen = vec![(ledger.progress(QUEUE).await.unwrap(), 1)];
    save(&term, 6).await;
    seen.push((ledger.progress(QUEUE).await.unwrap(), 2));
    for (id, left) in [(2, 1), (6, 0)] {
        prove(&term, id, proof(id)).await.unwrap();
        seen.push((ledger.progress(QUEUE).await.unwrap(), left));
    }
    for (progress, waiting) in seen {
        assert_eq!(ledger.count_waiting(QUEUE, progress).await, Ok(waiting), "at {progress:?}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: its proof is denied")]
async fn a_cancel_that_only_a_backup_has_denies_no_proof_of_a_ledger_that_was_lost() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save(&term, 1).await;
    let behind = site.archived();
    term.cancel(QUEUE, 1).await.unwrap();
    drop(term);
    let backup = back_up(&site).await;
    let lose_all_and_restore = async |backup| {
        site.put_disks_back(Vec::new());
        *site.objects.all() = behind.clone();
        restore(&site, backup, last_id(1)).await.unwrap();
        site.start().await
    };
    prove(&lose_all_and_restore(None).await.1, 1, proof(1)).await.unwrap();
    let (ledger, _term) = lose_all_and_restore(Some(backup.path())).await;
    let batch = ledger.batch(QUEUE, 1).await.unwrap().unwrap();
    assert!(!batch.is_cancelled() || batch.is_in_doubt(), "known issue: its proof is denied");
}
