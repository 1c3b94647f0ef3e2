//! Rival leaders over a store that does all that the `Store` trait allows, on a simulated clock.

use crate::both_ways;
use crate::common;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::*;
use futures::future::{join, join_all, join3};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::*;

const BODY_BYTES: usize = 250;

type Name = &'static str;

struct Unruly {
    store: Arc<MemoryStore>,
    rng: Mutex<ChaCha8Rng>,
}

impl Unruly {
    fn draw(&self, below: u64) -> u64 {
        self.rng.lock().unwrap().random_range(0..below)
    }

    /// Mostly short, and now and then longer than a takeover or a deadline.
    async fn delay(&self) {
        sleep(Duration::from_millis(self.draw(if self.draw(40) == 0 { 7000 } else { 10 }))).await;
    }
}

#[async_trait]
impl Store for Unruly {
    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.delay().await;
        let entries = self.store.scan(keys, limit);
        self.delay().await;
        Ok(entries)
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        let fate = self.draw(30);
        if fate <= 1 {
            let (store, copy, wait) = (self.store.clone(), transaction.clone(), self.draw(9000));
            tokio::spawn(async move {
                sleep(Duration::from_millis(wait)).await;
                store.apply(copy)
            });
        }
        self.delay().await;
        if (2..=4).contains(&fate) {
            self.store.apply(transaction.clone());
        }
        let answer = match fate {
            1 | 2 => Err(StoreError::Unavailable("lost".into())),
            4 | 5 => Err(StoreError::Full),
            _ => Ok(self.store.apply(transaction)),
        };
        self.delay().await;
        answer
    }
}

#[derive(Debug, Default, PartialEq)]
struct History {
    jobs: u64,
    accepted: BTreeMap<(Name, BatchId), u64>,
    /// Jobs of which the ledger said that nothing was written.
    refused: Vec<(Name, u64)>,
    published: BTreeMap<(Name, BatchId), Bytes>,
}

fn ledger(store: Arc<MemoryStore>) -> Ledger {
    ledger_through(store.clone(), store)
}

fn ledger_through(path: Arc<dyn Store>, store: Arc<MemoryStore>) -> Ledger {
    both_ways::open_beside(store, path, Options { chunk_bytes: 100, backlog_bytes_max: 2000, ..Options::default() })
}

async fn coordinate(name: &str, ledger: Ledger, queues: &[Name], history: Arc<Mutex<History>>) {
    loop {
        let term = ledger.campaign(name, "").await;
        let serve = |queue| {
            let submit = || submit(&term, queue, &history);
            join3(submit(), submit(), publish(&ledger, &term, queue, &history))
        };
        join(join_all(queues.iter().copied().map(serve)), operate(&term, &queues[1..])).await;
        check_order(changes(&term));
    }
}

async fn submit(term: &Term, queue: Name, history: &Mutex<History>) {
    loop {
        let job = {
            let mut history = history.lock().unwrap();
            history.jobs += 1;
            history.jobs
        };
        match term.accept(batch_for(queue, job, BODY_BYTES, Some(&job.to_string()))).await {
            Ok(Accepted::New(id)) => assert_eq!(history.lock().unwrap().accepted.insert((queue, id), job), None),
            Err(Error::Full | Error::Unavailable(_)) => history.lock().unwrap().refused.push((queue, job)),
            Err(Error::NoSuchQueue(_)) if queue != QUEUE => history.lock().unwrap().refused.push((queue, job)),
            Err(Error::Deposed) => return,
            other => panic!("{other:?}"),
        }
        sleep(Duration::from_millis(200)).await;
    }
}

async fn publish(ledger: &Ledger, term: &Term, queue: Name, history: &Mutex<History>) {
    while timeout(Duration::from_millis(50), term.lost()).await.is_err() {
        let Ok(progress) = ledger.progress(queue).await else { continue };
        let (id, outcome) = (progress.last_published + 1, Bytes::from(term.epoch().to_string()));
        let body = ledger.body(queue, id).await;
        assert!(
            !matches!(body, Err(Error::Damaged(_) | Error::BodyLost(..))),
            "chunks were collected from under batch {id}"
        );
        if matches!(body, Ok(Some(_))) && term.publish(queue, id, outcome.clone(), true, true).await.is_ok() {
            assert_eq!(history.lock().unwrap().published.insert((queue, id), outcome), None);
        }
    }
}

/// Keeps trying to remove these queues, and to add them again.
async fn operate(term: &Term, queues: &[Name]) {
    for (queue, change) in
        queues.iter().flat_map(|queue| [(queue, QueueChange::Remove), (queue, add(keys("k")))]).cycle()
    {
        match term.change_queue(queue, change).await {
            Ok(_) | Err(Error::Unchanged(_) | Error::Full) => sleep(Duration::from_millis(300)).await,
            Err(Error::Deposed) => return,
            Err(error) => panic!("{error}"),
        }
    }
}

/// A term's changes must tell a story with no gaps, whatever the store has answered.
fn check_order(changes: Vec<Change>) {
    let mut in_service = BTreeMap::<QueueName, Progress>::new();
    for change in changes {
        match change {
            Change::Queue { record, last_published, .. } => {
                let drained = Progress { last_accepted: last_published, last_published };
                let before = in_service.insert(record.name.clone(), drained);
                assert_eq!(before, record.is_removed.then_some(drained));
                in_service.retain(|name, _| *name != record.name || !record.is_removed);
            }
            Change::Saved { queue, id, .. } => {
                let progress = in_service.get_mut(&queue).unwrap();
                progress.last_accepted += 1;
                assert_eq!(id, progress.last_accepted);
            }
            Change::Published { queue, last_published, deadlines_missed, .. } => {
                let progress = in_service.get_mut(&queue).unwrap();
                progress.last_published += 1;
                assert!(last_published <= progress.last_accepted);
                assert_eq!([last_published, deadlines_missed], [progress.last_published; 2]);
            }
            Change::Cancelled { .. } => panic!("nothing is cancelled"),
        }
    }
}

async fn simulate(seed: u64, queues: &'static [Name]) -> History {
    let (store, history) = (Arc::new(MemoryStore::default()), Arc::<Mutex<History>>::default());
    let first = both_ways::bound(ledger(store.clone())).await.campaign("c", "").await;
    for queue in queues {
        first.change_queue(queue, add(keys("k"))).await.unwrap();
    }
    first.resign().await;
    let unruly = Arc::new(Unruly { store: store.clone(), rng: ChaCha8Rng::seed_from_u64(seed).into() });
    // Two of them share a name by mistake.
    let rival = |name| coordinate(name, ledger_through(unruly.clone(), store.clone()), queues, history.clone());
    let mut rivals = JoinSet::from_iter(["a", "b", "b"].map(rival));
    assert!(timeout(Duration::from_secs(120), rivals.join_next()).await.is_err(), "seed {seed}");
    rivals.shutdown().await;

    let ledger = ledger(store.clone());
    let term = ledger.campaign("c", "").await;
    sleep(Duration::from_secs(10)).await;
    let chunks = store.scan("body/".into().."body0".into(), usize::MAX).len();
    let backlog = saved(&term);
    assert_eq!(chunks, backlog.len() * BODY_BYTES.div_ceil(100), "seed {seed}: orphans remain");
    for (queue, id, saved) in backlog {
        assert_eq!(ledger.body(&queue, id).await, Ok(Some(batch(saved.job, BODY_BYTES, None).body)), "seed {seed}");
    }
    let history = std::mem::take(&mut *history.lock().unwrap());
    for (&(queue, id), &job) in &history.accepted {
        assert_eq!(ledger.batch(queue, id).await.unwrap().map(|saved| saved.job), Some(job), "seed {seed}");
    }
    for (queue, job) in &history.refused {
        assert_eq!(ledger.find(queue, &job.to_string()).await, Ok(None), "seed {seed}");
    }
    for (&(queue, id), outcome) in &history.published {
        assert_eq!(ledger.outcome(queue, id).await.unwrap().as_ref(), Some(outcome), "seed {seed}");
    }
    history
}

fn replay(seed: u64, queues: &'static [Name]) -> History {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(simulate(seed, queues))
}

#[test]
fn every_answer_stays_true() {
    let published: usize = (0..500).map(|seed| replay(seed, &[QUEUE]).published.len()).sum();
    assert!(published > 5000, "only {published} outcomes: the faults leave too little to check");
}

#[test]
fn every_answer_stays_true_while_queues_come_and_go() {
    let published: usize = (0..500).map(|seed| replay(seed, &[QUEUE, "q", "q-2"]).published.len()).sum();
    assert!(published > 5000, "only {published} outcomes: the faults leave too little to check");
}

#[test]
fn a_seed_replays() {
    assert_eq!(replay(7, &[QUEUE, "q"]), replay(7, &[QUEUE, "q"]));
}

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_from_a_silent_leader_and_from_no_other() {
    let store = Arc::new(MemoryStore::default());
    let (term, standby) = (both_ways::bound(ledger(store.clone())).await.campaign("a", "").await, ledger(store));
    let mut campaign = std::pin::pin!(standby.campaign("b", ""));
    assert!(timeout(Duration::from_secs(600), &mut campaign).await.is_err());
    drop(term);
    let crashed = Instant::now();
    campaign.await;
    assert!((1000..=1400).contains(&crashed.elapsed().as_millis()));
}
