//! The embedded ledger's files.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use common::*;
use tutti_ledger::*;

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// The files as a crash would leave them.
fn copy_of(dir: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    assert!(Command::new("cp").arg("-a").arg(dir.join(".")).arg(copy.path()).status().unwrap().success());
    copy
}

#[tokio::test]
async fn a_bad_bit_in_a_body_costs_only_its_batch() {
    let dir = tempfile::tempdir().unwrap();
    let original = Ledger::embedded(dir.path()).unwrap();
    original.bind([1; 32]).await.unwrap();
    let term = lead(&original, "a", "").await;
    for job in 1..=3 {
        term.accept(batch(job, 500, None)).await.unwrap();
    }
    prove(&term, 1, "one".into()).await.unwrap();
    let (dir, body) = (copy_of(dir.path()), batch(2, 500, None).body);
    for path in files_under(dir.path()) {
        let mut bytes = fs::read(&path).unwrap();
        while let Some(at) = bytes.windows(body.len()).position(|window| window == body) {
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }

    let ledger = Ledger::embedded(dir.path()).unwrap();
    assert_eq!(ledger.outcome(QUEUE, 1).await, Ok(Some("one".into())));
    assert_eq!(ledger.body(QUEUE, 2).await, Err(Error::BodyLost(QUEUE.into(), 2)));
    assert_eq!(ledger.body(QUEUE, 3).await, Ok(Some(batch(3, 500, None).body)));
    let term = ledger.campaign("a", "").await;
    term.cancel(QUEUE, 2).await.unwrap();
    term.publish(QUEUE, 2, "cancelled".into(), false, false).await.unwrap();
    assert_eq!(ledger.backup(&dir.path().join("backup")).await.unwrap(), last_id(3));
}

/// redb gives a new file its length first, and its header last.
#[tokio::test]
async fn the_file_has_its_name_only_once_it_is_whole() {
    let dir = tempfile::tempdir().unwrap();
    let (path, partial) = (dir.path().join("ledger.redb"), dir.path().join("ledger.redb.partial"));
    fs::create_dir(&partial).unwrap();
    assert!(Ledger::embedded(dir.path()).is_err(), "the file was made in place");
    assert!(!path.exists());

    fs::remove_dir(&partial).unwrap();
    fs::write(&partial, vec![0; 1 << 20]).unwrap(); // As a crash would leave it.
    Ledger::embedded(dir.path()).unwrap().bind([1; 32]).await.unwrap();
    assert!(path.exists() && !partial.exists());
}

/// The bodies are not in the file, so they do not go back with it.
#[tokio::test]
async fn a_file_that_has_gone_back_past_a_deleted_body_can_be_backed_up_and_restored() {
    let (dir, backups) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [earlier, later] = ["earlier", "later"].map(|name| backups.path().join(name));
    let original = Ledger::embedded(dir.path()).unwrap();
    original.bind([1; 32]).await.unwrap();
    let term = lead(&original, "a", "").await;
    for job in 1..=3 {
        term.accept(batch(job, 500, None)).await.unwrap();
    }
    prove(&term, 1, "one".into()).await.unwrap();
    original.backup(&earlier).await.unwrap();
    let old_file = fs::read(dir.path().join("ledger.redb")).unwrap();
    prove(&term, 2, "two".into()).await.unwrap();
    let mark = backups.path().join("mark");
    original.clone().with_mark_file(&mark, [1; 32]).all_progress().await.unwrap();
    while !mark.exists() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await; // A slow disk's write goes on behind the answer.
    }
    let dir = copy_of(dir.path());
    fs::write(dir.path().join("ledger.redb"), old_file).unwrap();

    let ledger = Ledger::embedded(dir.path()).unwrap();
    assert!(ledger.backup(&later).await.is_err(), "a ledger that is not halted can still cancel that batch");
    assert!(matches!(ledger.clone().with_mark_file(&mark, [1; 32]).all_progress().await, Err(Error::WentBack(_))));
    assert_eq!(ledger.backup(&later).await.unwrap(), last_id(3));
    assert!(matches!(ledger.backup(&earlier).await, Err(BackupError::FileHoldsMore(_))), "that file has the body");

    let restored = ledger.restore(Some(&later), &last_id(3), |_| "lost".into()).await.unwrap();
    assert_eq!(restored[QUEUE].waiting, [3]);
    prove(&ledger.campaign("a", "").await, 3, "three".into()).await.unwrap();
    let outcomes = [(1, "one".into()), (2, "lost".into()), (3, "three".into())];
    assert_eq!(ledger.outcomes_after(QUEUE, 0, 9).await.unwrap(), outcomes);
    assert_eq!(ledger.scrub().await, Ok(Vec::new()));
}

#[tokio::test]
async fn pruning_gives_the_disk_its_room_back() {
    let dir = tempfile::tempdir().unwrap();
    let term = lead(&Ledger::embedded(dir.path()).unwrap(), "a", "").await;
    for id in 1..=100 {
        term.accept(batch(id, 10, None)).await.unwrap();
        prove(&term, id, vec![0; 30_000].into()).await.unwrap();
    }
    let bytes = || fs::metadata(dir.path().join("ledger.redb")).unwrap().len();
    let before = bytes();
    term.prune(QUEUE, 99).await.unwrap();
    assert!(bytes() < before / 2, "the file keeps its size");
}
