//! Times what the archive costs a lone coordinator: the wait from a seal to its id, and starting and restoring with a long history.
//!
//! `cargo run --release --example archive_times -- FOLDER [OUTCOMES…]` makes its ledgers under FOLDER, whose disk is the one that is timed.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tutti_ledger::objects::{Folder, MemoryObjects};
use tutti_ledger::store::MemoryStore;
use tutti_ledger::*;

const SEALS: u64 = 21;
const OUTCOME_BYTES: usize = 3400;

#[tokio::main]
async fn main() {
    let root = tempfile::tempdir_in(std::env::args().nth(1).expect("give a folder")).unwrap();
    for bytes in [22_000, 3_000_000, 30_000_000] {
        let [without, with] = seal_to_id(&root.path().join(bytes.to_string()), bytes).await;
        println!("{bytes} bytes, seal to id (median, worst): no archive {without:.1?}, with one {with:.1?}");
    }
    let histories = Vec::from_iter(std::env::args().skip(2).map(|count| count.parse().expect("a number of outcomes")));
    let dir = |outcomes: u64| root.path().join(format!("history-{outcomes}"));
    for &outcomes in &histories {
        write_history(&dir(outcomes), outcomes).await;
    }
    for copy in 0..3 {
        for &outcomes in &histories {
            let (restore, start) = (time_to_lead(&dir(outcomes), copy).await, time_to_lead(&dir(outcomes), copy).await);
            println!("{outcomes} outcomes: restore {restore:.1?}, start {start:.1?}");
        }
    }
}

/// With no archive and with one, in turns. Each body arrives over a third of a second.
async fn seal_to_id(dir: &Path, bytes: usize) -> [(Duration, Duration); 2] {
    let plain = lead(&Ledger::embedded(&dir.join("plain")).unwrap()).await;
    let archived = lead(&archived(Ledger::embedded(&dir.join("archived")).unwrap(), dir)).await;
    let mut times = [Vec::new(), Vec::new()];
    for id in 1..=SEALS {
        for (term, times) in [&plain, &archived].into_iter().zip(&mut times) {
            let mut body = vec![0; bytes];
            rand::fill(&mut body[..]);
            let batch = batch(id, body.into());
            let mut arriving = term.arriving_body(DEFAULT_QUEUE, id);
            for piece in batch.body.chunks(bytes.div_ceil(32)) {
                tokio::time::sleep(Duration::from_millis(10)).await;
                arriving.push(piece);
            }
            let sealed = Instant::now();
            term.accept(batch).await.unwrap();
            times.push(sealed.elapsed());
            term.publish(DEFAULT_QUEUE, id, vec![0; OUTCOME_BYTES].into(), true, false).await.unwrap();
        }
    }
    times.map(|mut times| {
        times.sort();
        (times[times.len() / 2], times[times.len() - 1])
    })
}

/// The history is made in memory, which is quicker, and its archive is then written to a folder.
async fn write_history(dir: &Path, outcomes: u64) {
    let objects = Arc::<MemoryObjects>::default();
    let ledger = Ledger::new(Arc::<MemoryStore>::default(), Options::default()).alone();
    let term = lead(&ledger.with_archive(Archive::new(objects.clone(), "memory", |_| Bytes::new(), |_| true))).await;
    for id in 1..=outcomes {
        term.accept(batch(id, "a body".into())).await.unwrap();
        term.publish(DEFAULT_QUEUE, id, vec![0; OUTCOME_BYTES].into(), true, false).await.unwrap();
        term.prune(DEFAULT_QUEUE, id.saturating_sub(256)).await.unwrap();
        // The end comes slowly enough for checkpoints to keep up, as they do in a real cluster.
        if outcomes - id < 600 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    term.resign().await;
    for (path, object) in objects.all().iter() {
        let path = dir.join("archive").join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, object).unwrap();
    }
    rustix::fs::sync();
}

/// From opening a ledger until it leads and has served its oldest outcome. For a new `copy`, that is a restore.
async fn time_to_lead(dir: &Path, copy: u32) -> Duration {
    tokio::time::sleep(Duration::from_millis(200)).await; // The last term lets go of its file.
    let began = Instant::now();
    let ledger = archived(Ledger::embedded(&dir.join(format!("copy-{copy}"))).unwrap(), dir);
    let term = lead(&ledger).await;
    assert!(ledger.outcome(DEFAULT_QUEUE, 1).await.unwrap().is_some());
    let time = began.elapsed();
    term.resign().await;
    time
}

fn archived(ledger: Ledger, dir: &Path) -> Ledger {
    ledger.with_archive(Archive::new(Arc::new(Folder::new(dir.join("archive"))), "archive", |_| Bytes::new(), |_| true))
}

async fn lead(ledger: &Ledger) -> Term {
    ledger.bind([1; 32]).await.unwrap();
    let term = ledger.campaign("alone", "").await;
    let add = QueueChange::Add { settings: QueueSettings::default(), keys: KeySetRecord::default() };
    term.change_queue(DEFAULT_QUEUE, add).await.unwrap();
    term
}

fn batch(job: u64, body: Bytes) -> NewBatch {
    NewBatch {
        queue: DEFAULT_QUEUE.into(),
        job,
        idempotency_key: None,
        conditions: Conditions::default(),
        digest: digest(&body),
        rewinds: false,
        body,
        accepted_at_ms: 0,
        sealed_at_ms: 0,
        link: None,
        key_set: 0,
        seed: Seed::random(),
    }
}
