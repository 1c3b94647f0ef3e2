use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{sleep, timeout};
use tutti_ledger::objects::{MemoryObjects, Objects};
use tutti_ledger::store::{Key, MemoryStore, Store, StoreError, Transaction};
use tutti_ledger::*;

use crate::common::*;

pub const KEY: Digest = [7; 32];
/// On the tests' paused clock, whatever is going to happen has happened by then.
pub const LONG: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Lone,
    Replicated,
    /// Replicated, with `--serve-without-archive`.
    ServingOn,
}

pub const KINDS: [Kind; 3] = [Kind::Lone, Kind::Replicated, Kind::ServingOn];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Health {
    #[default]
    Sound,
    Down,
    Hung,
    /// Only writes hang.
    Frozen,
    Full,
    /// Only the writes of bodies fail.
    RefusesBodies,
    /// Only the writes of over 100 KB fail.
    NearlyFull,
    /// Every conditional write wins.
    Lax,
    /// The conditional writes of a test each take five seconds, and all else is quick.
    SlowRaces,
    /// Each call takes this long.
    Slow(Duration),
    /// The parts of bodies that are on their way share 2 MiB a second.
    Narrow,
    /// A read in this folder is never answered.
    LosesReadsIn(&'static str),
}

/// The disks and the archive of one cluster.
#[derive(Clone)]
pub struct Site {
    pub kind: Kind,
    pub store: Arc<MemoryStore>,
    pub objects: Arc<MemoryObjects>,
    pub health: Arc<Mutex<Health>>,
    /// The bytes that have been written to the archive.
    pub written_bytes: Arc<AtomicU64>,
    pub location: &'static str,
    /// How often the members have started from other disks.
    pub elections: Arc<AtomicU64>,
}

/// One process's way to the store and the archive.
pub struct Process {
    site: Site,
    /// How many more writes it makes before it dies.
    pub writes_left: AtomicU64,
    /// After this many more calls to the store, it goes back to how it was that many calls before.
    pub rollback: Mutex<Option<(usize, usize)>>,
    /// How long each read of the store takes.
    pub read_time: Mutex<Option<Duration>>,
    /// Each write on a narrow link holds a clone.
    puts: Arc<()>,
    /// The store before each call, while a rollback is due.
    past: Mutex<Vec<Vec<(Key, Bytes)>>>,
    /// Whether its next listing of the archive is never answered.
    pub loses_a_call: AtomicBool,
    /// What the archive is swapped for, just before this process's next conditional write.
    pub swap_at_create: Mutex<Option<BTreeMap<String, Bytes>>>,
}

impl Site {
    pub fn new(kind: Kind) -> Self {
        let (store, objects, health, written_bytes, elections) = Default::default();
        Site { kind, store, objects, health, written_bytes, location: "ARCHIVE", elections }
    }

    /// Another cluster's disks, which are a copy of these, with the same archive.
    pub fn twin(&self) -> Self {
        let twin = Site { store: Arc::default(), ..self.clone() };
        twin.put_disks_back(self.disks());
        twin
    }

    pub fn process(&self) -> (Ledger, Arc<Process>) {
        let process = Arc::new(Process {
            site: self.clone(),
            writes_left: u64::MAX.into(),
            rollback: Mutex::default(),
            read_time: Mutex::default(),
            puts: Arc::default(),
            past: Mutex::default(),
            loses_a_call: false.into(),
            swap_at_create: Mutex::default(),
        });
        let archive = Archive::new(process.clone(), self.location, lost, is_proof);
        let choice = if self.kind == Kind::ServingOn { WithoutArchive::Serve } else { WithoutArchive::Refuse };
        (self.without_archive_in(process.clone()).when_without_archive(choice).with_archive(archive), process)
    }

    pub fn without_archive(&self) -> Ledger {
        self.without_archive_in(self.store.clone())
    }

    pub fn without_archive_in(&self, store: Arc<dyn Store>) -> Ledger {
        let options = Options::default();
        match self.kind {
            Kind::Lone => Ledger::new(store, Options { takeover_after: None, ..options }).alone(),
            Kind::Replicated | Kind::ServingOn => Ledger::new(store, options),
        }
    }

    /// A new process that remembers nothing.
    pub async fn start(&self) -> (Ledger, Term) {
        let (ledger, _) = self.process();
        let term = begin(&ledger).await;
        (ledger, term)
    }

    pub fn disks(&self) -> Vec<(Key, Bytes)> {
        self.store.scan("a".into().."z".into(), usize::MAX)
    }

    pub fn put_disks_back(&self, puts: Vec<(Key, Bytes)>) {
        self.elections.fetch_add(1, SeqCst);
        self.store.apply(Transaction { puts, ..Transaction::default().delete("a".into().."z".into()) });
    }

    pub fn set(&self, health: Health) {
        *self.health.lock().unwrap() = health;
    }

    pub fn archived(&self) -> BTreeMap<String, Bytes> {
        self.objects.all().clone()
    }

    pub fn paths_in(&self, folder: &str) -> Vec<String> {
        self.archived().into_keys().filter(|path| path.contains(&format!("/{folder}"))).collect()
    }

    /// What a cluster that has lost every disk gets back from a copy of the archive as it is now.
    pub async fn restored(&self) -> View {
        let site = Site::new(self.kind);
        *site.objects.all() = self.archived();
        let (ledger, _) = site.process();
        ledger.bind(KEY).await.unwrap();
        view(&ledger).await
    }
}

pub async fn begin(ledger: &Ledger) -> Term {
    ledger.bind(KEY).await.unwrap();
    timeout(LONG, lead(ledger, "a", "")).await.expect("no term begins")
}

pub fn lost(id: BatchId) -> Bytes {
    format!("lost {id}").into()
}

pub fn proof(id: BatchId) -> Bytes {
    format!("proof {id}").into()
}

pub fn numbered(id: BatchId) -> NewBatch {
    batch(id, 100, Some(&format!("key {id}")))
}

pub async fn save(term: &Term, id: BatchId) {
    assert_eq!(term.accept(numbered(id)).await, Ok(Accepted::New(id)));
}

pub async fn save_and_prove(term: &Term, ids: impl IntoIterator<Item = BatchId>) {
    for id in ids {
        save(term, id).await;
        prove(term, id, proof(id)).await.unwrap();
    }
}

/// All that clients can learn of a ledger, and all that a proof is made from.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    pub queues: Vec<QueueRecord>,
    pub progress: Progress,
    pub outcomes: Vec<(BatchId, Bytes)>,
    pub waiting: Vec<(Batch, Option<Bytes>)>,
    pub keys: Vec<Option<(BatchId, Digest)>>,
    pub revoked: Vec<String>,
}

pub async fn view(ledger: &Ledger) -> View {
    let progress = ledger.progress(QUEUE).await.unwrap();
    let (mut waiting, mut keys) = (Vec::new(), Vec::new());
    for id in progress.last_published + 1..=progress.last_accepted {
        if let Some(batch) = ledger.batch(QUEUE, id).await.unwrap() {
            waiting.push((batch, ledger.body(QUEUE, id).await.unwrap()));
        }
    }
    for id in 1..=progress.last_accepted {
        keys.push(ledger.find(QUEUE, &format!("key {id}")).await.unwrap());
    }
    View {
        queues: ledger.queues().await.unwrap(),
        progress,
        outcomes: ledger.outcomes_after(QUEUE, 0, usize::MAX).await.unwrap(),
        waiting,
        keys,
        revoked: ledger.revoked().await.unwrap().into_iter().collect(),
    }
}

/// Waits until `holds`.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(LONG, poll).await.unwrap_or_else(|_| panic!("it never came true that {what}"));
}

impl Process {
    pub fn is_dead(&self) -> bool {
        self.writes_left.load(SeqCst) == 0
    }

    fn go_back_if_due(&self) {
        let (mut rollback, mut past) = (self.rollback.lock().unwrap(), self.past.lock().unwrap());
        let Some((after, back)) = *rollback else { return };
        past.push(self.site.disks());
        if past.len() > after {
            self.site.put_disks_back(past.swap_remove(after.saturating_sub(back)));
            *rollback = None;
        }
    }

    fn spend_a_write(&self) -> bool {
        self.writes_left.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok()
    }

    async fn reach(&self, written: Option<&Bytes>) -> io::Result<&MemoryObjects> {
        tokio::task::yield_now().await;
        let health = *self.site.health.lock().unwrap();
        match health {
            Health::Down => return Err(io::ErrorKind::ConnectionRefused.into()),
            Health::Hung => std::future::pending().await,
            Health::NearlyFull if written.is_some_and(|object| object.len() > 100_000) => {
                return Err(io::ErrorKind::StorageFull.into());
            }
            Health::Frozen if written.is_some() => std::future::pending().await,
            Health::Slow(delay) => sleep(delay).await,
            Health::Full if written.is_some() => return Err(io::ErrorKind::StorageFull.into()),
            _ if self.is_dead() || (written.is_some() && !self.spend_a_write()) => {
                return Err(io::Error::other("dead"));
            }
            _ => {}
        }
        self.site.written_bytes.fetch_add(written.map_or(0, |object| object.len() as u64), SeqCst);
        Ok(&self.site.objects)
    }
}

#[async_trait]
impl Store for Process {
    async fn election(&self) -> Result<u64, StoreError> {
        Ok(self.site.elections.load(SeqCst))
    }

    async fn read(&self, keys: Range<Key>, limit: usize) -> Result<Vec<(Key, Bytes)>, StoreError> {
        tokio::task::yield_now().await;
        let read_time = *self.read_time.lock().unwrap();
        futures::future::OptionFuture::from(read_time.map(sleep)).await;
        self.go_back_if_due();
        if self.is_dead() {
            Err(StoreError::Unavailable("dead".into()))
        } else {
            self.site.store.read(keys, limit).await
        }
    }

    async fn commit(&self, transaction: Transaction) -> Result<bool, StoreError> {
        tokio::task::yield_now().await;
        self.go_back_if_due();
        if self.spend_a_write() {
            self.site.store.commit(transaction).await
        } else {
            Err(StoreError::Unavailable("dead".into()))
        }
    }
}

#[async_trait]
impl Objects for Process {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        if matches!(*self.site.health.lock().unwrap(), Health::LosesReadsIn(folder) if path.contains(folder)) {
            std::future::pending::<()>().await;
        }
        self.reach(None).await?.get(path).await
    }

    async fn create(&self, path: &str, object: Bytes) -> io::Result<bool> {
        if let Some(other) = self.swap_at_create.lock().unwrap().take() {
            *self.site.objects.all() = other;
        }
        if *self.site.health.lock().unwrap() == Health::SlowRaces && path.contains("/tests/") {
            sleep(Duration::from_secs(5)).await;
        }
        let objects = self.reach(Some(&object)).await?;
        let is_lax = *self.site.health.lock().unwrap() == Health::Lax;
        Ok(objects.create(path, object).await? || is_lax)
    }

    async fn put(&self, path: &str, object: Bytes) -> io::Result<()> {
        if *self.site.health.lock().unwrap() == Health::RefusesBodies && path.contains("/bodies/") {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if *self.site.health.lock().unwrap() == Health::Narrow {
            let on_its_way = self.puts.clone();
            for _ in 0..object.len() >> 18 {
                sleep(Duration::from_millis(125) * (Arc::strong_count(&on_its_way) as u32 - 1)).await;
            }
        }
        self.reach(Some(&object)).await?.put(path, object).await
    }

    async fn delete(&self, path: &str) -> io::Result<()> {
        self.reach(None).await?.delete(path).await
    }

    async fn tops(&self) -> io::Result<Vec<String>> {
        self.reach(None).await?.tops().await
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        if self.loses_a_call.swap(false, SeqCst) {
            std::future::pending::<()>().await;
        }
        self.reach(None).await?.list(folder, after).await
    }
}
