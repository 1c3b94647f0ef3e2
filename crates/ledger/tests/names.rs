//! A bad bit in a record's name takes the record from its place, and may put it in another's. Neither may pass unnoticed.

use crate::both_ways;
use crate::common;

use std::fmt::Debug;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::*;
use tutti_ledger::store::{MemoryStore, Transaction, only};
use tutti_ledger::*;

const PUBLISHED: u64 = 4;
const ACCEPTED: u64 = 7;

/// Long, so that the records fill several of redb's pages.
fn proof(id: BatchId) -> Bytes {
    format!("proof {id} ").repeat(100).into()
}

async fn fill(ledger: &Ledger) -> Term {
    ledger.bind([1; 32]).await.unwrap();
    let term = lead(ledger, "a", "").await;
    for id in 1..=ACCEPTED {
        term.accept(batch(id, 150, Some(&id.to_string()))).await.unwrap();
    }
    for id in 1..=PUBLISHED {
        prove(&term, id, proof(id)).await.unwrap();
    }
    term.revoke("w2").await.unwrap();
    term.revoke("w3").await.unwrap();
    term
}

async fn in_memory() -> (Arc<MemoryStore>, Ledger) {
    let store = Arc::new(MemoryStore::default());
    let ledger = both_ways::open(store.clone(), Options { takeover_after: None, ..Options::default() });
    fill(&ledger).await;
    (store, ledger)
}

/// Flips a bit at `at`, or flips it back.
fn flip(file: &File, at: usize, bit: u8) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, at as u64).unwrap();
    file.write_all_at(&[byte[0] ^ bit], at as u64).unwrap();
}

/// Where the last byte of each copy of `name` is.
fn ends_of(content: &[u8], name: &str) -> Vec<usize> {
    let starts = (0..content.len()).filter(|&at| content[at..].starts_with(name.as_bytes()));
    starts.map(|at| at + name.len() - 1).collect()
}

/// Says whether the answer was an error.
#[track_caller]
fn is_right_or_damaged<T: PartialEq + Debug>(answer: Result<T, Error>, right: T, flipped: &str) -> bool {
    let is_damaged = matches!(answer, Err(Error::Damaged(_)));
    assert!(is_damaged || answer.as_ref() == Ok(&right), "with {flipped}: {answer:?}");
    is_damaged
}

#[tokio::test]
async fn a_bad_bit_in_a_name_of_an_open_embedded_ledger_gives_no_wrong_answer() {
    let dir = tempfile::tempdir().unwrap();
    let ledger = both_ways::open_embedded(dir.path()).unwrap();
    let _term = fill(&ledger).await;
    let (path, backup) = (dir.path().join("ledger.redb"), dir.path().join("backup"));
    let (content, file) = (fs::read(&path).unwrap(), File::options().read(true).write(true).open(&path).unwrap());
    ledger.backup(&backup).await.unwrap();
    let whole_backup = fs::read(&backup).unwrap();
    let progress = Progress { last_accepted: ACCEPTED, last_published: PUBLISHED };

    let names = in_memory().await.0.scan("a".into().."s".into(), usize::MAX).into_iter().map(|(name, _)| name);
    for name in names.filter(|name| !name.starts_with("body/") && !name.starts_with("revision/")) {
        let mut is_noticed = false;
        // The last byte makes it a neighbour's name, and the first takes it out of its folder.
        for at in ends_of(&content, &name).into_iter().flat_map(|end| [end, end + 1 - name.len()]) {
            let flipped = &format!("a flip in {name}, at {at}");
            flip(&file, at, 1);
            is_noticed |= is_right_or_damaged(ledger.progress(QUEUE).await, progress, flipped);
            is_noticed |= is_right_or_damaged(ledger.revoked().await, ["w2".into(), "w3".into()].into(), flipped);
            is_noticed |= is_right_or_damaged(ledger.queues().await.map(|queues| queues.len()), 1, flipped);
            for id in 1..=ACCEPTED {
                let outcome = (id <= PUBLISHED).then(|| proof(id));
                is_noticed |= is_right_or_damaged(ledger.outcome(QUEUE, id).await, outcome, flipped);
                let job = ledger.batch(QUEUE, id).await.map(|batch| batch.map(|batch| batch.job));
                is_noticed |= is_right_or_damaged(job, Some(id), flipped);
                let found = ledger.find(QUEUE, &id.to_string()).await.map(|found| found.map(|(id, _)| id));
                is_noticed |= is_right_or_damaged(found, Some(id), flipped);
            }
            is_noticed |= ledger.backup(&backup).await.is_err();
            assert!(fs::read(&backup).unwrap() == whole_backup, "{flipped} has spoilt the backup");
            flip(&file, at, 1);
        }
        assert!(is_noticed, "no flip in {name} was noticed");
    }
}

#[tokio::test]
async fn pruning_deletes_no_later_outcome_whose_name_has_a_bad_bit() {
    both_ways::no_archive_since("with one, so few outcomes are not pruned");
    let dir = tempfile::tempdir().unwrap();
    let ledger = both_ways::open_embedded(dir.path()).unwrap();
    let term = fill(&ledger).await;
    let path = dir.path().join("ledger.redb");
    let file = File::options().read(true).write(true).open(&path).unwrap();
    let ends = ends_of(&fs::read(&path).unwrap(), "outcome/default/0000000000000003");
    ends.iter().for_each(|&at| flip(&file, at, 1));
    assert!(matches!(term.prune(QUEUE, 2).await, Err(Error::Damaged(_))));
    ends.iter().for_each(|&at| flip(&file, at, 1));
    assert_eq!(ledger.outcome(QUEUE, 3).await, Ok(Some(proof(3))));
}

#[tokio::test(start_paused = true)]
async fn no_body_is_swept_while_a_record_is_missing() {
    let waiting = (PUBLISHED + 1..=ACCEPTED).map(|id| format!("batch/default/{id:016x}"));
    for name in waiting.chain(["queue/default".into(), "progress/queue/default".into()]) {
        let (store, ledger) = in_memory().await;
        let missing = store.scan(only(&name), 1);
        store.apply(Transaction::default().delete(only(&name)));

        let term = ledger.campaign("b", "").await;
        let added = term.change_queue(QUEUE, add(keys("first"))).await;
        tokio::time::sleep(Duration::from_secs(60)).await; // Sweeps run meanwhile.
        store.apply(Transaction { puts: missing, ..Transaction::default() });
        for id in PUBLISHED + 1..=ACCEPTED {
            assert_eq!(ledger.body(QUEUE, id).await, Ok(Some(batch(id, 150, None).body)), "without {name}");
        }
        assert!(matches!(added, Err(Error::Damaged(_))), "without {name}: {added:?}");
    }
}

#[tokio::test]
async fn a_missing_record_is_named_by_a_scrub_and_no_backup_is_confirmed_without_it() {
    let outcomes = (1..=PUBLISHED).map(|id| format!("outcome/default/{id:016x}"));
    let waiting = (PUBLISHED + 1..=ACCEPTED).map(|id| format!("batch/default/{id:016x}"));
    for name in outcomes.chain(waiting).chain(["queue/default".into(), "progress/queue/default".into()]) {
        let dir = tempfile::tempdir().unwrap();
        let ((store, ledger), backup) = (in_memory().await, dir.path().join("backup"));
        ledger.backup(&backup).await.unwrap();
        let whole = fs::read(&backup).unwrap();
        store.apply(Transaction::default().delete(only(&name)));

        let answer = ledger.backup(&backup).await;
        assert!(matches!(answer, Err(BackupError::Ledger(Error::Damaged(_)))), "without {name}: {answer:?}");
        assert!(fs::read(&backup).unwrap() == whole);
        assert_eq!(ledger.scrub().await, Ok(vec![Damage { replica: 0, item: Item::Value(name) }]));
    }
}

#[tokio::test]
async fn ids_that_were_pruned_or_lost_in_a_restore_are_not_missing() {
    let dir = tempfile::tempdir().unwrap();
    let ((_, original), backup) = (in_memory().await, dir.path().join("backup"));
    original.campaign("a", "").await.prune(QUEUE, 2).await.unwrap();
    original.backup(&backup).await.unwrap();
    let ledger = both_ways::open(Arc::new(MemoryStore::default()), Options::default());
    let last_ids = LastIds::from([(QUEUE.into(), 600), ("not-added".into(), 3)]);
    both_ways::restore(&ledger, Some(&backup), &last_ids).await.unwrap();
    ledger.campaign("a", "").await.accept(batch(1, 10, None)).await.unwrap();

    assert_eq!(ledger.campaign("a", "").await.damaged_queues().len(), 0);
    assert_eq!(ledger.scrub().await, Ok(Vec::new()));
    assert_eq!(ledger.backup(&dir.path().join("second")).await.unwrap().of(QUEUE), 601);
}
