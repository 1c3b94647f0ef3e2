//! The object store under the archive, as one coordinator sees it: slow, failing, and with writes that land late.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};
use tutti_ledger::objects::Objects;
use tutti_ledger::store::{Transaction, only};

use crate::history::History;
use crate::store::Life;
use crate::{Defect, Outage};

/// How long after its sender has had an error a write may land.
pub const LATENESS_MAX: Duration = Duration::from_secs(3);
/// The share of calls that go wrong during [`Outage::Flaky`].
const FLAKY_SHARE: f64 = 0.15;

/// What all coordinators share.
pub struct Bucket {
    pub objects: History,
    pub rng: ChaCha8Rng,
    pub delay_max: Duration,
    /// What is wrong with it, and until when.
    pub outage: (Outage, Instant),
    /// By coordinator.
    pub frozen_until: Vec<Instant>,
    defect: Option<Defect>,
}

/// What becomes of one call.
struct Fate {
    /// When each copy of the call takes effect, from now. The answer is the last copy's.
    copies: Vec<Duration>,
    answer_after: Duration,
    is_answered: bool,
}

impl Bucket {
    /// The names in `folder` that sort after `after`.
    fn list(&self, folder: &str, after: &str) -> Vec<String> {
        let paths = self.objects.present.scan(format!("{folder}/{after}\0")..format!("{folder}0"), usize::MAX);
        paths.into_iter().map(|(path, _)| path[folder.len() + 1..].into()).collect()
    }

    fn tops(&self) -> Vec<String> {
        let mut tops = Vec::new();
        loop {
            let after = tops.last().map_or(String::new(), |top| format!("{top}0"));
            let next = self.objects.present.scan(after..char::MAX.into(), 1).pop();
            let Some((top, _)) = next.as_ref().and_then(|(path, _)| path.split_once('/')) else { return tops };
            tops.push(top.to_owned());
        }
    }

    pub fn has_bodies(&self) -> bool {
        self.tops().iter().any(|top| !self.list(&format!("{top}/bodies"), "").is_empty())
    }

    fn create(&mut self, path: &str, object: Bytes) -> bool {
        // The ledger would refuse a store that failed its own test.
        let is_lax = self.defect == Some(Defect::NoConditionalWrites) && path.contains("/log/");
        let write = Transaction::default().put(path, object);
        self.objects.apply(if is_lax { write } else { write.check(path, None) })
    }

    fn draw_fate(&mut self, adds_bytes: bool) -> Fate {
        let [there, back] = [(); 2].map(|()| self.delay_max.mul_f64(self.rng.random::<f64>().powi(2)));
        let answered = |copies: &[_]| Fate { copies: copies.into(), answer_after: copies[0] + back, is_answered: true };
        let failed = |copies: &[_]| Fate { copies: copies.into(), answer_after: there + back, is_answered: false };
        let (outage, until) = self.outage;
        let left = until.saturating_duration_since(Instant::now());
        match outage {
            _ if left.is_zero() => answered(&[there]),
            Outage::Down => failed(&[]),
            Outage::Full if adds_bytes => failed(&[]),
            Outage::Slow => {
                let delay = there + left.mul_f64(self.rng.random::<f64>().powi(3));
                Fate { answer_after: delay + back, ..answered(&[delay.mul_f64(self.rng.random())]) }
            }
            Outage::Flaky if self.rng.random_bool(FLAKY_SHARE) => match self.rng.random_range(0..4) {
                0 => failed(&[]),
                1 => failed(&[LATENESS_MAX.mul_f64(self.rng.random::<f64>().powi(2))]),
                2 => failed(&[there]),
                _ => answered(&[there, there]),
            },
            Outage::Full | Outage::Flaky => answered(&[there]),
        }
    }
}

#[derive(Clone)]
pub struct SharedBucket(Arc<Mutex<Bucket>>);

impl SharedBucket {
    pub fn new(seed: u64, delay_max: Duration, coordinators: usize, defect: Option<Defect>) -> SharedBucket {
        SharedBucket(Arc::new(Mutex::new(Bucket {
            objects: History::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            delay_max,
            outage: (Outage::Down, Instant::now()),
            frozen_until: vec![Instant::now(); coordinators],
            defect,
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Bucket> {
        self.0.lock().expect("the simulator has one thread")
    }
}

pub struct FaultyObjects {
    pub bucket: SharedBucket,
    pub coordinator: usize,
    pub life: Life,
}

impl FaultyObjects {
    /// A call that has been sent takes effect even if its sender gives up or dies.
    async fn call<T: Send + 'static>(
        &self,
        adds_bytes: bool,
        act: impl Fn(&mut Bucket) -> T + Send + 'static,
    ) -> io::Result<T> {
        self.wait_until_awake().await;
        let Fate { copies, answer_after, is_answered } = self.bucket.lock().draw_fate(adds_bytes);
        let (bucket, sent_at) = (self.bucket.clone(), Instant::now());
        let landing = tokio::spawn(async move {
            let mut answer = None;
            for delay in copies {
                sleep_until(sent_at + delay).await;
                answer = Some(act(&mut bucket.lock()));
            }
            answer
        });
        sleep(answer_after).await;
        let answer = if is_answered { landing.await? } else { None };
        self.wait_until_awake().await;
        answer.ok_or_else(|| io::Error::other("the call failed, or its answer was lost"))
    }

    async fn wait_until_awake(&self) {
        loop {
            let until = self.bucket.lock().frozen_until[self.coordinator];
            if until <= Instant::now() {
                return self.life.stop_if_over().await;
            }
            sleep_until(until).await;
        }
    }
}

#[async_trait]
impl Objects for FaultyObjects {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        let path = path.to_owned();
        self.call(false, move |bucket| bucket.objects.get(&path)).await
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        let path = path.to_owned();
        self.call(true, move |bucket| bucket.create(&path, object.clone())).await
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        let write = Transaction::default().put(path, object);
        self.call(true, move |bucket| _ = bucket.objects.apply(write.clone())).await
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        let write = Transaction::default().delete(only(path));
        self.call(false, move |bucket| _ = bucket.objects.apply(write.clone())).await
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (folder, after) = (folder.to_owned(), after.to_owned());
        self.call(false, move |bucket| bucket.list(&folder, &after)).await
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        self.call(false, |bucket| bucket.tops()).await
    }
}
