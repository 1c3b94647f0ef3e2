//! The store under the ledger, as one coordinator sees it: slow, failing, and at times out of reach.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};
use tutti_ledger::store::{Key, Store, StoreError, Transaction};

use crate::history::History;

/// The key that names the leader.
const SEAT: &str = "seat";
/// The key that every durable change moves.
const PROGRESS: &str = "progress/revision";

/// What all coordinators share.
pub struct Disk {
    pub memory: History,
    pub rng: ChaCha8Rng,
    pub error_chance: f64,
    pub is_fenced: bool,
    pub full_until: Instant,
    /// How often the members have elected a leader, as they do when they start from other disks.
    pub elections: u64,
    /// By coordinator.
    pub unreachable_until: Vec<Instant>,
    /// Whether a leader has moved the progress after another took its seat.
    pub was_written_by_deposed: bool,
}

impl Disk {
    /// An empty one that never fails.
    pub fn new(seed: u64, coordinators: usize) -> Disk {
        Disk {
            memory: History::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            error_chance: 0.0,
            is_fenced: true,
            elections: 0,
            full_until: Instant::now(),
            unreachable_until: vec![Instant::now(); coordinators],
            was_written_by_deposed: false,
        }
    }

    fn apply(&mut self, mut transaction: Transaction) -> bool {
        let seat = self.memory.get(SEAT);
        let moves_progress = transaction.puts.iter().any(|(key, _)| key == PROGRESS);
        let is_seated = transaction.checks.iter().any(|(key, value)| key == SEAT && *value == seat);
        if !self.is_fenced && transaction.puts.iter().all(|(key, _)| key != SEAT) {
            transaction.checks.retain(|(key, _)| key != SEAT);
        }
        let is_applied = self.memory.apply(transaction);
        self.was_written_by_deposed |= is_applied && moves_progress && !is_seated;
        is_applied
    }
}

#[derive(Clone)]
pub struct SharedDisk(Arc<Mutex<Disk>>);

impl SharedDisk {
    pub fn of(disk: Disk) -> SharedDisk {
        SharedDisk(Arc::new(Mutex::new(disk)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().expect("the simulator has one thread")
    }
}

/// One run of a coordinator's process. The ledger's own tasks outlive a simulated crash, and this stops them.
#[derive(Clone, Default)]
pub struct Life(Arc<AtomicBool>);

impl Life {
    pub fn end(&self) {
        self.0.store(true, Relaxed);
    }

    pub async fn stop_if_over(&self) {
        if self.0.load(Relaxed) {
            std::future::pending().await
        }
    }
}

pub struct FaultyStore {
    pub disk: SharedDisk,
    pub coordinator: usize,
    pub life: Life,
}

impl FaultyStore {
    /// One way across the network.
    async fn travel(&self) {
        let delay = Duration::from_millis(self.disk.lock().rng.random_range(1..4));
        sleep(delay).await;
        loop {
            let until = self.disk.lock().unreachable_until[self.coordinator];
            if until <= Instant::now() {
                return self.life.stop_if_over().await;
            }
            sleep_until(until).await;
        }
    }

    fn fails(&self) -> bool {
        let disk = &mut *self.disk.lock();
        disk.rng.random_bool(disk.error_chance)
    }

    /// Lets a copy of the transaction arrive long after its sender has stopped waiting.
    fn apply_late(&self, transaction: Transaction) {
        let (disk, delay) = (self.disk.clone(), self.disk.lock().rng.random_range(0..3000));
        tokio::spawn(async move {
            sleep(Duration::from_millis(delay)).await;
            disk.lock().apply(transaction);
        });
    }
}

fn lost() -> StoreError {
    StoreError::Unavailable("the answer was lost".into())
}

#[async_trait]
impl Store for FaultyStore {
    async fn election(&self) -> Result<u64, StoreError> {
        Ok(self.disk.lock().elections)
    }

    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        self.travel().await;
        let entries = self.disk.lock().memory.present.scan(keys, limit);
        self.travel().await;
        if self.fails() { Err(lost()) } else { Ok(entries) }
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        self.travel().await;
        let grows = transaction.puts.iter().any(|(_, value)| value.len() > 64);
        if grows && Instant::now() < self.disk.lock().full_until {
            return Err(StoreError::Full);
        }
        let fate = if self.fails() { self.disk.lock().rng.random_range(0..4) } else { 4 };
        let answer = match fate {
            0 => Err(lost()),
            1 => {
                self.apply_late(transaction);
                Err(lost())
            }
            2 => {
                self.disk.lock().apply(transaction);
                Err(lost())
            }
            // Sent along two paths, and the answer is the second copy's.
            3 => {
                self.disk.lock().apply(transaction.clone());
                Ok(self.disk.lock().apply(transaction))
            }
            _ => Ok(self.disk.lock().apply(transaction)),
        };
        self.travel().await;
        answer
    }
}
