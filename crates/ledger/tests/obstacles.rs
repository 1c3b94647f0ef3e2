//! A leader whose heartbeat is written, but which cannot save, loses its seat to a standby that can.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{sleep, timeout};
use tutti_ledger::bodies::{Chunk, Holder};
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::{Accepted, Ledger, Options};

use crate::both_ways::{self, lead};
use crate::common::*;

/// On the simulated clock.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
enum Fault {
    #[default]
    None,
    Refuses,
    Drops,
    Panics,
}

/// One kind of call from one coordinator.
#[derive(Default)]
struct Path(Mutex<Fault>);

impl Path {
    fn has(&self, fault: Fault) {
        *self.0.lock().unwrap() = fault;
    }

    async fn pass(&self) -> Result<(), StoreError> {
        let fault = *self.0.lock().unwrap();
        match fault {
            Fault::None => Ok(()),
            Fault::Refuses => Err(StoreError::Unavailable("refused".into())),
            Fault::Drops => std::future::pending().await,
            Fault::Panics => panic!("a planted bug"),
        }
    }
}

#[async_trait]
impl Holder for Path {
    async fn put(&self, _: Chunk) -> Result<(), StoreError> {
        self.pass().await
    }

    async fn holds(&self, chunks: Vec<(Key, Option<u32>)>) -> Result<Vec<bool>, StoreError> {
        self.pass().await.map(|()| vec![true; chunks.len()])
    }

    async fn get(&self, _: Key) -> Result<Option<Chunk>, StoreError> {
        self.pass().await.map(|()| None)
    }

    async fn release(&self, _: Vec<Range<Key>>) -> Result<(), StoreError> {
        self.pass().await
    }
}

/// One coordinator's ways to the members.
#[derive(Default)]
struct Paths {
    records: Arc<MemoryStore>,
    reads: Path,
    changes: Path,
    sweeps: Path,
    beats: Path,
    guards: [Arc<Path>; 3],
}

#[async_trait]
impl Store for Paths {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.reads.pass().await?;
        self.records.read(keys, limit).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        if transaction.puts.iter().any(|(key, _)| key == "progress/revision") {
            self.changes.pass().await?;
        } else if !transaction.deletes.is_empty() {
            self.sweeps.pass().await?;
        } else {
            self.beats.pass().await?;
        }
        self.records.commit(transaction).await
    }

    fn holders(&self) -> Vec<Arc<dyn Holder>> {
        self.guards.iter().map(|guard| guard.clone() as _).collect()
    }
}

fn two_coordinators(options: Options) -> [(Ledger, Arc<Paths>); 2] {
    let records = Arc::new(MemoryStore::default());
    [(); 2].map(|()| {
        let paths = Arc::new(Paths { records: records.clone(), ..Paths::default() });
        let ledger = both_ways::open_beside(records.clone(), paths.clone(), options);
        let probing = ledger.clone();
        tokio::spawn(async move { probing.keep_probing().await });
        (ledger, paths)
    })
}

async fn assert_replaced(cut: impl Fn(&Paths, Fault), words: &str) {
    for fault in [Fault::Refuses, Fault::Drops] {
        let [(first, paths), (second, _)] = two_coordinators(Options::default());
        let old = lead(&first, "a", "").await;
        cut(&paths, fault);
        let new = timeout(PATIENCE, second.campaign("b", "")).await.expect("the leader keeps its seat");
        timeout(PATIENCE, old.lost()).await.unwrap();
        assert!(first.obstacle().unwrap().contains(words));

        let take_back = first.campaign_against("a", "", Arc::default(), |_, _| true);
        assert!(timeout(PATIENCE, take_back).await.is_err(), "it has deposed a leader that can save");
        assert_eq!(new.accept(batch(1, 10, None)).await, Ok(Accepted::New(1)));
        cut(&paths, Fault::None);
        sleep(PATIENCE).await;
        assert_eq!(first.obstacle(), None);
    }
}

fn cut_two_guards(paths: &Paths, fault: Fault) {
    paths.guards[1..].iter().for_each(|guard| guard.has(fault));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_read_is_replaced() {
    assert_replaced(|paths, fault| paths.reads.has(fault), "cannot read").await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_reaches_too_few_guards_is_replaced() {
    assert_replaced(cut_two_guards, "cannot send bodies").await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_stays_if_it_reaches_most_guards_or_no_standby_does() {
    for fault in [Fault::Refuses, Fault::Drops] {
        let [(first, paths), (second, standbys_paths)] = two_coordinators(Options::default());
        let term = lead(&first, "a", "").await;
        tokio::spawn(async move { second.campaign("b", "").await });
        paths.guards[0].has(fault);
        for fault in [Fault::None, fault, Fault::None] {
            cut_two_guards(&paths, fault);
            cut_two_guards(&standbys_paths, fault);
            sleep(PATIENCE).await;
        }
        assert_eq!(term.accept(batch(1, 10, None)).await, Ok(Accepted::New(1)));
    }
}

/// The store's deadline is so long here that it stands for any call with no limit.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_change_hangs_is_replaced() {
    let [(first, paths), (second, _)] = two_coordinators(Options { deadline: 100 * PATIENCE, ..Options::default() });
    let old = lead(&first, "a", "").await;
    paths.changes.has(Fault::Drops);
    let hung = tokio::spawn(async move { old.accept(batch(1, 10, None)).await });
    let new = timeout(PATIENCE, second.campaign("b", "")).await.expect("the leader keeps its seat");
    assert!(hung.await.unwrap().is_err());
    assert_eq!(new.accept(batch(2, 10, None)).await, Ok(Accepted::New(1)));
    sleep(PATIENCE).await;
    assert_eq!(first.obstacle(), None, "the stall has outlasted its term");
}

#[tokio::test(start_paused = true)]
async fn a_background_task_that_dies_ends_the_term() {
    let [(ledger, paths), _] = two_coordinators(Options::default());
    let term = lead(&ledger, "a", "").await;
    paths.sweeps.has(Fault::Panics);
    timeout(PATIENCE, term.lost()).await.expect("the term goes on with no sweeps");
}

/// Whether a batch is saved, and whether its term lasts, if the store gives no answer for so long.
async fn through_a_stall(guards: Fault, seconds: u64) -> (bool, bool) {
    let [(ledger, paths), _] = two_coordinators(Options::default());
    let term = lead(&ledger, "a", "").await;
    let store_has = |fault| [&paths.reads, &paths.changes, &paths.beats].map(|path| path.has(fault));
    store_has(Fault::Refuses);
    let stall = async {
        sleep(Duration::from_millis(1)).await; // The body has been sent.
        cut_two_guards(&paths, guards);
        sleep(Duration::from_secs(seconds)).await;
        store_has(Fault::None);
    };
    let (saved, ()) = tokio::join!(term.accept(batch(1, 10, None)), stall);
    (saved.is_ok(), timeout(PATIENCE, term.lost()).await.is_err())
}

#[tokio::test(start_paused = true)]
async fn a_term_outlasts_busy_disks_but_not_a_cut() {
    assert_eq!(through_a_stall(Fault::None, 25).await, (true, true));
    assert_eq!(through_a_stall(Fault::Drops, 7).await, (false, false));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a long stall of the disks ends the term")]
async fn a_term_outlasts_disks_that_stall_for_over_30_s() {
    let (is_saved, lasts) = through_a_stall(Fault::None, 35).await;
    assert_eq!(is_saved, lasts);
    assert!(lasts, "known issue: a long stall of the disks ends the term");
}
