//! A coordinator that is paused in the middle of a call, while the ledger is restored or pruned.

use crate::both_ways;
use crate::common;

use std::ops::Range;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use tokio::sync::oneshot;
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::*;

const KEY: Digest = [1; 32];

/// One coordinator's way to the store. It can hold up one call, as a pause of that coordinator does.
#[derive(Default)]
struct Path {
    store: Arc<MemoryStore>,
    pause: Mutex<Option<Pause>>,
}

struct Pause {
    at: Moment,
    has_begun: oneshot::Sender<()>,
    ends: oneshot::Receiver<()>,
}

#[derive(PartialEq)]
enum Moment {
    /// A read from this key is about to be sent.
    BeforeRead(Key),
    /// It has been carried out.
    AfterRead(Key),
    /// This key has been written.
    AfterPut(Key),
}

impl Path {
    fn to(store: &Arc<MemoryStore>) -> Arc<Path> {
        Arc::new(Path { store: store.clone(), ..Path::default() })
    }

    /// Runs `call` up to that moment, then `meanwhile`, and then the rest of `call`.
    async fn pausing<T>(&self, at: Moment, call: impl Future<Output = T>, meanwhile: impl Future) -> T {
        let ((has_begun, began), (end, ends)) = (oneshot::channel(), oneshot::channel());
        *self.pause.lock().unwrap() = Some(Pause { at, has_begun, ends });
        let meanwhile = async {
            began.await.unwrap();
            meanwhile.await;
            end.send(()).unwrap();
        };
        tokio::join!(call, meanwhile).0
    }

    async fn reach(&self, moment: Moment) {
        let Some(pause) = self.pause.lock().unwrap().take_if(|pause| pause.at == moment) else { return };
        pause.has_begun.send(()).unwrap();
        pause.ends.await.unwrap();
    }
}

#[async_trait]
impl Store for Path {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.reach(Moment::BeforeRead(keys.start.clone())).await;
        let entries = self.store.scan(keys.clone(), limit);
        self.reach(Moment::AfterRead(keys.start)).await;
        Ok(entries)
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        let is_applied = self.store.apply(transaction.clone());
        for (key, _) in transaction.puts {
            self.reach(Moment::AfterPut(key)).await;
        }
        Ok(is_applied)
    }
}

/// A ledger with batch 1, a backup of it, and a coordinator that has seen it.
struct Rig {
    store: Arc<MemoryStore>,
    path: Arc<Path>,
    sleeper: Ledger,
    dir: tempfile::TempDir,
}

fn open(path: Arc<Path>) -> Ledger {
    both_ways::open_beside(path.store.clone(), path, Options { takeover_after: None, ..Options::default() })
}

impl Rig {
    async fn new() -> Self {
        let store = Arc::default();
        let path = Path::to(&store);
        let rig = Rig { sleeper: open(path.clone()), store, path, dir: tempfile::tempdir().unwrap() };
        rig.sleeper.bind(KEY).await.unwrap();
        lead(&rig.sleeper, "a", "").await.accept(batch(1, 10, Some("first"))).await.unwrap();
        rig.sleeper.backup(&rig.backup()).await.unwrap();
        rig
    }

    fn backup(&self) -> std::path::PathBuf {
        self.dir.path().join("backup")
    }

    fn other(&self) -> Ledger {
        open(Path::to(&self.store))
    }

    fn lose_the_disks(&self) {
        both_ways::put_back(self.store.clone(), &self.store, Vec::new());
    }

    async fn restore_with(&self, ledger: Ledger, id: BatchId) {
        both_ways::restore(&ledger, Some(&self.backup()), &last_id(id)).await.unwrap();
    }

    async fn lose_and_restore(&self, id: BatchId) {
        self.lose_the_disks();
        self.restore_with(self.other(), id).await;
    }

    async fn accept_elsewhere(&self, job: u64) -> Accepted {
        self.other().campaign("b", "").await.accept(batch(job, 10, None)).await.unwrap()
    }
}

#[track_caller]
fn assert_halted<T: std::fmt::Debug>(answer: Result<T, Error>, id: BatchId) {
    assert!(matches!(&answer, Err(Error::WentBack(halt)) if halt.last_ids == last_id(id)), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_wakes_after_a_restore_acknowledges_no_batch_that_was_lost() {
    for last_skipped in [1, 2] {
        let rig = Rig::new().await;
        let term = rig.sleeper.campaign("a", "").await;
        let meanwhile = async {
            rig.lose_and_restore(last_skipped).await;
            assert_eq!(rig.accept_elsewhere(3).await, Accepted::New(last_skipped + 1));
            rig.sleeper.all_progress().await.unwrap();
        };
        let saved = Moment::AfterPut("progress/queue/default".into());
        assert_eq!(rig.path.pausing(saved, term.accept(batch(2, 10, None)), meanwhile).await, Err(Error::Deposed));
        // With an archive, no coordinator can have shown an id that the archive never had.
        assert_eq!(rig.sleeper.all_progress().await.is_ok(), last_skipped == 2 || both_ways::has_archive());
    }
}

#[tokio::test(start_paused = true)]
async fn an_id_that_is_heard_of_only_after_a_restore_must_have_been_skipped_too() {
    for last_skipped in [1, 2] {
        let rig = Rig::new().await;
        rig.accept_elsewhere(2).await;
        let meanwhile = async {
            rig.lose_and_restore(last_skipped).await;
            rig.sleeper.all_progress().await.unwrap();
        };
        // The last read of a check compares the revision in the mark.
        let has_read = Moment::AfterRead("revision/0000000000000002".into());
        let late = rig.path.pausing(has_read, rig.sleeper.progress(QUEUE), meanwhile).await;
        assert_eq!(late.unwrap().last_accepted, 2);
        match last_skipped {
            1 => assert_halted(rig.sleeper.all_progress().await, 2),
            _ => assert_eq!(rig.sleeper.progress(QUEUE).await.unwrap().last_accepted, 2),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_began_with_an_earlier_mark_does_not_pass_a_restore_for_a_later_one() {
    let rig = Rig::new().await;
    let meanwhile = async {
        assert_eq!(rig.sleeper.campaign("a", "").await.accept(batch(2, 10, None)).await, Ok(Accepted::New(2)));
        rig.lose_and_restore(1).await;
    };
    let _ = rig.path.pausing(Moment::BeforeRead("progress".into()), rig.sleeper.all_progress(), meanwhile).await;
    assert_halted(rig.sleeper.all_progress().await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_finding_from_before_a_restore_does_not_halt_the_restored_ledger() {
    both_ways::no_archive_since("with one, a reader that finds the store changed looks again, and has no finding");
    for key in ["progress", "seat", "binding"] {
        let rig = Rig::new().await;
        rig.lose_the_disks();
        let has_read = Moment::AfterRead(key.into());
        assert_halted(rig.path.pausing(has_read, rig.sleeper.all_progress(), rig.lose_and_restore(1)).await, 1);
        assert_eq!(rig.accept_elsewhere(2).await, Accepted::New(2));
        rig.sleeper.all_progress().await.unwrap();
    }
}

/// Workers would serve only the coordinator that named such a ledger.
#[tokio::test(start_paused = true)]
async fn no_identity_has_the_id_from_before_a_restore_and_the_epoch_from_after_it() {
    for key in ["binding", "progress/restore"] {
        let rig = Rig::new().await;
        let before = rig.sleeper.identity().await.unwrap();
        let meanwhile = async {
            rig.lose_the_disks();
            both_ways::restore(&rig.other(), None, &last_id(1)).await.unwrap();
            rig.other().bind(KEY).await.unwrap();
        };
        let found = rig.path.pausing(Moment::AfterRead(key.into()), rig.sleeper.identity(), meanwhile).await;
        let after = rig.sleeper.identity().await.unwrap();
        assert!(found.iter().all(|found| [before, after].contains(found)), "{found:?}");
    }
}

/// A client takes that for final, and gives its batch up.
#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_lost_or_being_restored_does_not_say_that_there_is_no_such_queue() {
    let rig = Rig::new().await;
    let assert_refused = async || {
        for answer in [rig.sleeper.queue(QUEUE).await.map(drop), rig.sleeper.find(QUEUE, "first").await.map(drop)] {
            if !matches!(answer, Err(Error::Archive(_))) {
                assert_halted(answer, 1);
            }
        }
    };
    rig.lose_the_disks();
    assert_refused().await;
    let operator = Path::to(&rig.store);
    let restore = rig.restore_with(open(operator.clone()), 1);
    operator.pausing(Moment::AfterPut("binding".into()), restore, assert_refused()).await;

    rig.lose_the_disks();
    let has_read = Moment::AfterRead("queue/default".into());
    rig.path.pausing(has_read, rig.sleeper.queue(QUEUE), rig.lose_and_restore(1)).await.unwrap();
    assert_eq!(rig.sleeper.queue("other").await, Err(Error::NoSuchQueue("other".into())));
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_packed_while_it_is_being_read_is_not_missed() {
    let loose = format!("request/default/{}", blake3::hash(b"first"));
    for key in [&loose, "request/default/", "request-pack/default/"] {
        for moment in [Moment::BeforeRead(key.into()), Moment::AfterRead(key.into())] {
            let rig = Rig::new().await;
            let term = rig.other().campaign("b", "").await;
            term.accept(batch(2, 10, None)).await.unwrap();
            for id in 1..=2 {
                prove(&term, id, "proof".into()).await.unwrap();
            }
            // A backup replaces the first one only if it has that key too.
            let read = async {
                assert!(rig.sleeper.find(QUEUE, "first").await.unwrap().is_some());
                rig.sleeper.backup(&rig.backup()).await.unwrap();
            };
            rig.path.pausing(moment, read, async { term.prune(QUEUE, 1).await.unwrap() }).await;
        }
    }
}
