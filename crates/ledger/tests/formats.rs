//! What each format of the ledger holds after one small history is pinned in `formats/N.txt`: a key and its value in hex
//! on each line. The high-water mark's file and a backup are there too, under the keys `MARK` and `BACKUP`.
//!
//! Once a release has written a format, its file never changes. See "Changing a format" in CONTRIBUTING.md.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use common::batch;
use tutti_ledger::store::{MemoryStore, Transaction};
use tutti_ledger::*;

const KEY: Digest = [1; 32];
const LINK: StateTransition = StateTransition { start: [2; 32], end: [3; 32], rewinds: true };

type Entries = BTreeMap<String, Bytes>;

fn open(store: &Arc<MemoryStore>) -> Ledger {
    Ledger::new(store.clone(), Options { chunk_bytes: 100, takeover_after: None, ..Options::default() })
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

fn key_set(number: u8) -> KeySetRecord {
    KeySetRecord {
        name: number.to_string(),
        manifest: [number; 32],
        verifying_key: vec![number],
        is_insecure: true,
        batch_bytes_max: 150,
        chain: [4; 32],
        first_id: None,
    }
}

/// Writes a value of every kind, and returns all that is stored then.
async fn write_history() -> Entries {
    let dir = tempfile::tempdir().unwrap();
    let store = Arc::default();
    let ledger = open(&store).with_mark_file(&dir.path().join("MARK"), KEY);
    ledger.bind(KEY).await.unwrap();
    let term = ledger.campaign("a", "here").await;
    term.accept(batch(1, 150, None)).await.unwrap();
    term.accept(batch(2, 150, Some("k"))).await.unwrap();
    term.publish(1, "one".into()).await.unwrap();
    // The history of format 1 ends here.
    term.accept(NewBatch { link: Some(LINK), ..batch(3, 150, None) }).await.unwrap();
    term.cancel(3).await.unwrap();
    term.publish(2, "two".into()).await.unwrap();
    term.prune(1).await.unwrap();
    term.revoke("w").await.unwrap();
    term.change_keys(KeySets::only(key_set(1)), KeyChange::Add(key_set(2))).await.unwrap();
    let _term = ledger.campaign("a", "here").await; // A change of keys ends the term.

    ledger.backup(&dir.path().join("BACKUP")).await.unwrap();
    let mut entries = Entries::from_iter(store.scan("a".into().."z".into(), usize::MAX));
    for name in ["MARK", "BACKUP"] {
        entries.insert(name.into(), fs::read(dir.path().join(name)).unwrap().into());
    }
    entries
}

async fn check_history(ledger: &Ledger, format: u32) {
    ledger.bind(KEY).await.unwrap();
    assert_eq!(ledger.find("k").await, Ok(Some((2, batch(2, 150, None).digest))));
    let term = ledger.campaign("b", "there").await;
    let [(id, waiting)] = *term.backlog() else { panic!("one batch waits") };
    assert_eq!(ledger.body(id).await, Ok(Some(batch(id, 150, None).body)));
    if format == 1 {
        assert_eq!((id, waiting.link, waiting.is_cancelled), (2, None, false));
        assert_eq!(ledger.outcome(1).await, Ok(Some("one".into())));
    } else {
        assert_eq!((id, waiting.link, waiting.is_cancelled), (3, Some(LINK), true));
        assert_eq!(ledger.outcome(1).await, Err(Error::Pruned(1)));
        assert_eq!(ledger.outcome(2).await, Ok(Some("two".into())));
        assert_eq!(ledger.revoked().await, Ok(["w".into()].into()));
        assert_eq!(ledger.key_sets().await.unwrap().unwrap()[1], key_set(2));
    }
    assert_eq!(term.accept(batch(9, 10, None)).await, Ok(Accepted::New(id + 1)));
}

// With the clock paused, each write waits for the mark's file, however slow the disk is.
#[tokio::test(start_paused = true)]
async fn what_is_written_is_pinned() {
    let written = write_history().await;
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
    for format in 1..=FORMAT_READ_MAX {
        let entries = pinned(format);
        check_history(&open(&store_with(&entries)), format).await;
        if format == 1 {
            continue; // It has no marks, and its backups are not pinned.
        }
        let dir = tempfile::tempdir().unwrap();
        for name in ["MARK", "BACKUP"] {
            fs::write(dir.path().join(name), &entries[name]).unwrap();
        }
        let restored = open(&Arc::default());
        restored.restore(Some(&dir.path().join("BACKUP")), 3, |_| "lost".into()).await.unwrap();
        check_history(&restored, format).await;
        let emptied = open(&Arc::default()).with_mark_file(&dir.path().join("MARK"), KEY);
        assert!(matches!(emptied.bind(KEY).await, Err(Error::WentBack(Halt { last_id: 3, .. }))));
    }
}

#[tokio::test]
async fn an_older_ledger_is_marked_with_the_format_that_is_written_now() {
    let store = store_with(&pinned(1));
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
    assert_eq!(ledger.progress().await, Err(refusal.clone()));
    assert_eq!(open(&store).bind(KEY).await, Err(refusal.clone()));
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(ledger.backup(&dir.path().join("backup")).await.unwrap_err().to_string(), refusal.to_string());
}
