//! Rival leaders over a store that does all that the `Store` trait allows, on a simulated clock.

mod common;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::batch;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::{Accepted, BatchId, Error, Ledger, Options, Term};

const BODY_BYTES: usize = 250;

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
    accepted: BTreeMap<BatchId, u64>,
    /// Jobs of which the ledger said that nothing was written.
    refused: Vec<u64>,
    published: BTreeMap<BatchId, Bytes>,
}

fn ledger(store: Arc<dyn Store>) -> Ledger {
    Ledger::new(store, Options { chunk_bytes: 100, backlog_bytes_max: 2000, ..Options::default() })
}

async fn coordinate(name: &str, ledger: Ledger, history: Arc<Mutex<History>>) {
    loop {
        let term = ledger.campaign(name, "").await;
        let submit = || submit(&term, &history);
        futures::future::join3(submit(), submit(), publish(&ledger, &term, &history)).await;
    }
}

async fn submit(term: &Term, history: &Mutex<History>) {
    loop {
        let job = {
            let mut history = history.lock().unwrap();
            history.jobs += 1;
            history.jobs
        };
        match term.accept(batch(job, BODY_BYTES, Some(&job.to_string()))).await {
            Ok(Accepted::New(id)) => assert_eq!(history.lock().unwrap().accepted.insert(id, job), None),
            Err(Error::Full | Error::Unavailable(_)) => history.lock().unwrap().refused.push(job),
            Err(Error::Deposed) => return,
            other => panic!("{other:?}"),
        }
        sleep(Duration::from_millis(200)).await;
    }
}

async fn publish(ledger: &Ledger, term: &Term, history: &Mutex<History>) {
    while timeout(Duration::from_millis(50), term.lost()).await.is_err() {
        let Ok(progress) = ledger.progress().await else { continue };
        let (id, outcome) = (progress.last_published + 1, Bytes::from(term.epoch().to_string()));
        let body = ledger.body(id).await;
        assert!(
            !matches!(body, Err(Error::Damaged(_) | Error::BodyLost(_))),
            "chunks were collected from under batch {id}"
        );
        if matches!(body, Ok(Some(_))) && term.publish(id, outcome.clone()).await.is_ok() {
            assert_eq!(history.lock().unwrap().published.insert(id, outcome), None);
        }
    }
}

async fn simulate(seed: u64) -> History {
    let (store, history) = (Arc::new(MemoryStore::default()), Arc::<Mutex<History>>::default());
    let unruly = Arc::new(Unruly { store: store.clone(), rng: ChaCha8Rng::seed_from_u64(seed).into() });
    // Two of them share a name by mistake.
    let mut rivals =
        JoinSet::from_iter(["a", "b", "b"].map(|name| coordinate(name, ledger(unruly.clone()), history.clone())));
    assert!(timeout(Duration::from_secs(120), rivals.join_next()).await.is_err(), "seed {seed}");
    rivals.shutdown().await;

    let ledger = ledger(store.clone());
    let term = ledger.campaign("c", "").await;
    sleep(Duration::from_secs(10)).await;
    let chunks = store.scan("body/".into().."body0".into(), usize::MAX).len();
    assert_eq!(chunks, term.backlog().len() * BODY_BYTES.div_ceil(100), "seed {seed}: orphans remain");
    for &(id, saved) in term.backlog() {
        assert_eq!(ledger.body(id).await, Ok(Some(batch(saved.job, BODY_BYTES, None).body)), "seed {seed}");
    }
    let history = std::mem::take(&mut *history.lock().unwrap());
    for (&id, &job) in &history.accepted {
        assert_eq!(ledger.batch(id).await.unwrap().map(|saved| saved.job), Some(job), "seed {seed}");
    }
    for job in &history.refused {
        assert_eq!(ledger.find(&job.to_string()).await, Ok(None), "seed {seed}");
    }
    for (&id, outcome) in &history.published {
        assert_eq!(ledger.outcome(id).await.unwrap().as_ref(), Some(outcome), "seed {seed}");
    }
    history
}

fn replay(seed: u64) -> History {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(simulate(seed))
}

#[test]
fn every_answer_stays_true() {
    let published: usize = (0..500).map(|seed| replay(seed).published.len()).sum();
    assert!(published > 5000, "only {published} outcomes: the faults leave too little to check");
}

#[test]
fn a_seed_replays() {
    assert_eq!(replay(7), replay(7));
}

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_from_a_silent_leader_and_from_no_other() {
    let store = Arc::new(MemoryStore::default());
    let (term, standby) = (ledger(store.clone()).campaign("a", "").await, ledger(store));
    let mut campaign = std::pin::pin!(standby.campaign("b", ""));
    assert!(timeout(Duration::from_secs(600), &mut campaign).await.is_err());
    drop(term);
    let crashed = Instant::now();
    campaign.await;
    assert!((1000..=1400).contains(&crashed.elapsed().as_millis()));
}
