//! What each format of the ledger holds after one small history is pinned in `formats/N.txt`: a key and its value in hex
//! on each line. The high-water mark's file and a backup are there too, under the keys `MARK` and `BACKUP`.
//!
//! Once a release has written a format, its file never changes. Those below `FORMAT_READ_MIN` are there to be refused.
//! See "Changing a format" in CONTRIBUTING.md.

use crate::both_ways;
use crate::common;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::*;
use tokio::time::timeout;
use tutti_ledger::store::{EmbeddedStore, MemoryStore, Store, Transaction, only};
use tutti_ledger::*;
use tutti_protocol::LedgerId;

const KEY: Digest = [1; 32];
const ID: LedgerId = LedgerId { made_ms: 5, random: 6 };
const SETTINGS: QueueSettings = QueueSettings {
    cadence_s: Some(90),
    deadline_s: Some(60),
    is_background: true,
    backlog_max: Some(7),
    keep_outcomes: Some(8),
};
const LINK: StateTransition = StateTransition { start: [2; 32], end: [3; 32], rewinds: true };

type Entries = BTreeMap<String, Bytes>;

fn open(store: &Arc<MemoryStore>) -> Ledger {
    both_ways::open(
        store.clone(),
        Options { chunk_bytes: 100, takeover_after: None, new_id: || ID, ..Options::default() },
    )
}

fn store_with(entries: &Entries) -> Arc<MemoryStore> {
    let store = Arc::<MemoryStore>::default();
    store.apply(Transaction { puts: entries.clone().into_iter().collect(), ..Transaction::default() });
    store
}

fn file_of(format: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/{format}.txt"))
}

fn pinned(format: u32) -> Entries {
    let text = fs::read_to_string(file_of(format)).unwrap();
    let lines = text.lines().map(|line| line.split_once(' ').unwrap());
    lines.map(|(key, value)| (key.to_owned(), hex::decode(value).unwrap().into())).collect()
}

/// Writes a value of every kind, and returns all that is stored then.
async fn write_history() -> Entries {
    let dir = tempfile::tempdir().unwrap();
    let store = Arc::default();
    let ledger = open(&store).with_mark_file(&dir.path().join("MARK"), KEY);
    ledger.bind(KEY).await.unwrap();
    let term = lead(&ledger, "a", "here").await;
    term.accept(batch(1, 150, None)).await.unwrap();
    term.accept(batch(2, 150, Some("k"))).await.unwrap();
    prove(&term, 1, "one".into()).await.unwrap();
    term.accept(NewBatch { link: Some(LINK), ..batch(3, 150, None) }).await.unwrap();
    term.cancel(QUEUE, 3).await.unwrap();
    prove(&term, 2, "two".into()).await.unwrap();
    term.prune(QUEUE, 1).await.unwrap();
    term.revoke("w").await.unwrap();
    term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("next")))).await.unwrap();
    term.change_queue("gone", QueueChange::Add { settings: SETTINGS, keys: keys("first") }).await.unwrap();
    term.accept(NewBatch { link: Some(LINK), ..batch_for("gone", 4, 10, Some("loose")) }).await.unwrap();
    term.publish("gone", 1, "late".into(), true, true).await.unwrap();
    term.change_queue("gone", QueueChange::Remove).await.unwrap();

    ledger.backup(&dir.path().join("BACKUP")).await.unwrap();
    let mut entries = Entries::from_iter(store.scan("a".into().."z".into(), usize::MAX));
    for name in ["MARK", "BACKUP"] {
        entries.insert(name.into(), fs::read(dir.path().join(name)).unwrap().into());
    }
    entries
}

async fn check_history(ledger: &Ledger) {
    ledger.bind(KEY).await.unwrap();
    assert_eq!(ledger.identity().await.unwrap().id, ID);
    assert_eq!(ledger.find(QUEUE, "k").await, Ok(Some((2, batch(2, 150, None).digest))));
    assert_eq!(ledger.find("gone", "loose").await, Ok(Some((1, batch(4, 10, None).digest))));
    let term = ledger.campaign("b", "there").await;
    let [(_, id, waiting)] = *saved(&term) else { panic!("one batch waits") };
    assert_eq!(ledger.body(QUEUE, id).await, Ok(Some(batch(id, 150, None).body)));
    assert_eq!((id, waiting.link, waiting.cancel), (3, Some(LINK), Cancel::Confirmed));
    assert_eq!(waiting.seed, Some(batch(3, 150, None).seed));
    assert_eq!(ledger.outcome(QUEUE, 1).await, Err(Error::Pruned(1)));
    assert_eq!(ledger.outcome(QUEUE, 2).await, Ok(Some("two".into())));
    assert_eq!(ledger.revoked().await, Ok(["w".into()].into()));
    let [queue, gone] = &*ledger.queues().await.unwrap() else { panic!("there are two queues") };
    assert_eq!((&queue.sets[1], gone.settings, gone.is_removed), (&keys("next"), SETTINGS, true));
    assert_eq!(ledger.tips("gone").await, Ok([(keys("first").chain, Tip::Proof { id: 1, end: LINK.end })].into()));
    assert_eq!(term.accept(batch(9, 10, None)).await, Ok(Accepted::New(id + 1)));
}

// With the clock paused, each write waits for the mark's file, however slow the disk is.
#[tokio::test(start_paused = true)]
async fn what_is_written_is_pinned() {
    both_ways::no_archive_since("an archive adds keys of its own, and raises the format to 4");
    let mut written = write_history().await;
    // No format needs this key: a ledger that lacks it is read, and a release that does not know it leaves it alone.
    assert_eq!(written.remove("seat/epoch").map(hex::encode), Some(format!("01{}", hex::encode(&digest(&[1])[..8]))));
    let file = file_of(FORMAT_WRITTEN);
    if !file.exists() {
        let lines = written.iter().map(|(key, value)| format!("{key} {}\n", hex::encode(value)));
        fs::write(&file, String::from_iter(lines)).unwrap();
        panic!("{} is new; read it, and commit it", file.display());
    }
    let advice = "what the ledger writes has changed; see \"Changing a format\" in CONTRIBUTING.md";
    assert_eq!(written, pinned(FORMAT_WRITTEN), "{advice}");
}

#[tokio::test]
async fn every_format_is_read_and_restored() {
    // Format 4 has the records of format 3. `holders.rs` pins its files.
    for format in (FORMAT_READ_MIN..=FORMAT_READ_MAX).filter(|&format| format != 4) {
        let entries = pinned(format);
        check_history(&open(&store_with(&entries))).await;
        let dir = tempfile::tempdir().unwrap();
        for name in ["MARK", "BACKUP"] {
            fs::write(dir.path().join(name), &entries[name]).unwrap();
        }
        let restored = open(&Arc::default());
        restored.restore(Some(&dir.path().join("BACKUP")), &last_id(3), |_| "lost".into()).await.unwrap();
        check_history(&restored).await;
        let emptied = open(&Arc::default()).with_mark_file(&dir.path().join("MARK"), KEY);
        assert!(matches!(emptied.bind(KEY).await, Err(Error::WentBack(halt)) if halt.last_ids.of(QUEUE) == 3));
    }
}

#[tokio::test]
async fn an_older_ledger_is_marked_with_the_format_that_is_written_now() {
    both_ways::no_archive_since("an archive raises the format to 4");
    let store = store_with(&pinned(FORMAT_READ_MIN));
    if FORMAT_READ_MIN == FORMAT_WRITTEN {
        // No older format is read yet. A ledger that names no format is raised in the same way.
        store.apply(Transaction::default().delete(only("progress/format")));
    }
    open(&store).bind(KEY).await.unwrap();
    let entries = Entries::from_iter(store.scan("a".into().."z".into(), usize::MAX));
    for key in ["binding", "progress/format"] {
        assert_eq!(entries[key], pinned(FORMAT_WRITTEN)[key], "{key}");
    }
}

#[tokio::test]
async fn a_later_format_is_refused_even_by_a_coordinator_that_runs() {
    let store = store_with(&pinned(FORMAT_WRITTEN));
    let ledger = open(&store);
    ledger.bind(KEY).await.unwrap();
    let later = [FORMAT_READ_MAX as u8 + 1];
    store.apply(Transaction::default().put("progress/format", [&later, &digest(&later)[..8]].concat().into()));

    let refusal = Error::NewerFormat { found: FORMAT_READ_MAX + 1 };
    assert_eq!(ledger.progress(QUEUE).await, Err(refusal.clone()));
    assert_eq!(open(&store).bind(KEY).await, Err(refusal.clone()));
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(ledger.backup(&dir.path().join("backup")).await.unwrap_err().to_string(), refusal.to_string());
}

#[tokio::test(start_paused = true)]
async fn a_ledger_from_before_queues_is_refused_and_left_as_it_was() {
    let dir = tempfile::tempdir().unwrap();
    let [mark, old_backup, backup] = ["MARK", "BACKUP", "new"].map(|name| dir.path().join(name));
    let old = pinned(2);
    fs::write(&mark, &old["MARK"]).unwrap();
    fs::write(&old_backup, &old["BACKUP"]).unwrap();
    let is_refusal = |error| matches!(error, BackupError::Ledger(Error::OlderFormat));
    for format in 1..FORMAT_READ_MIN {
        let store = store_with(&pinned(format));
        let ledger = open(&store).with_mark_file(&mark, KEY);
        assert_eq!(ledger.bind(KEY).await, Err(Error::OlderFormat));
        assert_eq!(ledger.all_progress().await, Err(Error::OlderFormat));
        assert_eq!(ledger.scrub().await, Err(Error::OlderFormat));
        assert!(is_refusal(ledger.backup(&backup).await.unwrap_err()));
        assert!(is_refusal(ledger.restore(None, &last_id(9), |_| "lost".into()).await.unwrap_err()));
        assert!(timeout(Duration::from_secs(60), ledger.campaign("a", "")).await.is_err());
        assert_eq!(Entries::from_iter(store.scan("A".into().."z".into(), usize::MAX)), pinned(format));
        assert_eq!(fs::read(&mark).unwrap(), old["MARK"]);
    }

    // The ids alone can be carried on, even if the old mark is left where it was. The backup has a batch that waits.
    let store = Arc::default();
    let ledger = open(&store).with_mark_file(&mark, KEY);
    let refusal = ledger.restore(Some(&old_backup), &last_id(3), |_| "lost".into()).await.unwrap_err();
    assert!(refusal.to_string().contains("batch 3 has no outcome"), "{refusal}");
    assert_eq!(store.scan("a".into().."z".into(), 1), []);
    ledger.restore(None, &last_id(3), |_| "lost".into()).await.unwrap();
    ledger.bind(KEY).await.unwrap();
    assert_eq!(ledger.queues().await, Ok(Vec::new()));
    assert_eq!(lead(&ledger, "a", "").await.accept(batch(1, 10, None)).await, Ok(Accepted::New(4)));
}

#[tokio::test]
async fn a_backup_from_before_queues_carries_its_outcomes_revocations_and_chain_over() {
    // The pinned backup gets one more entry: a proof for its batch 3.
    let proof = Bytes::from(r#"{"batch_id":3,"state":"published"}"#);
    let entry = (2u8, "outcome/0000000000000003", [&proof, &digest(&proof)[..8]].concat());
    let (old, entry) = (&pinned(2)["BACKUP"], postcard::to_stdvec(&entry).unwrap());
    let items = [&old[..old.len() - 32], &(entry.len() as u32).to_le_bytes(), &entry].concat();
    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    fs::write(&backup, [&items[..], &digest(&items)].concat()).unwrap();

    let ledger = open(&Arc::default());
    let restore = async |id| ledger.restore(Some(&backup), &last_id(id), |_| "lost".into()).await;
    assert!(matches!(restore(2).await, Err(BackupError::LastId { saved: 3, .. })));
    restore(3).await.unwrap();
    ledger.bind([9; 32]).await.unwrap();
    let term = ledger.campaign("a", "").await;
    term.change_queue(QUEUE, add(KeySetRecord { chain: [8; 32], ..keys("new") })).await.unwrap();
    assert_eq!(ledger.revoked().await, Ok(["w".into()].into()));
    assert_eq!(ledger.tips(QUEUE).await.unwrap()[&[8; 32]], Tip::Proof { id: 3, end: LINK.end });
    assert_eq!(ledger.outcome(QUEUE, 1).await, Err(Error::Pruned(1)));
    assert_eq!(ledger.outcomes_after(QUEUE, 1, 9).await, Ok(vec![(2, "two".into()), (3, proof)]));
    assert_eq!(term.accept(batch(2, 150, Some("k"))).await, Ok(Accepted::Repeat(2)));
    assert_eq!(term.accept(batch(4, 10, None)).await, Ok(Accepted::New(4)));

    assert!(ledger.backup(&backup).await.is_err(), "that file is the way back");
    assert_eq!(ledger.backup(&dir.path().join("new")).await.unwrap(), last_id(4));
}

#[tokio::test]
async fn the_file_of_a_refused_embedded_ledger_is_not_written() {
    let dir = tempfile::tempdir().unwrap();
    let old = Transaction { puts: pinned(2).into_iter().collect(), ..Transaction::default() };
    let store = EmbeddedStore::open(&dir.path().join("running")).unwrap();
    store.commit(old).await.unwrap();
    let before = fs::read(dir.path().join("running/ledger.redb")).unwrap(); // As a crash would leave it.
    let file = dir.path().join("ledger.redb");
    fs::write(&file, &before).unwrap();
    assert_eq!(both_ways::open_embedded(dir.path()).err(), Some(Error::OlderFormat));
    assert!(fs::read(&file).unwrap() == before);
}
