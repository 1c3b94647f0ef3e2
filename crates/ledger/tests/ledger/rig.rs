//! A cluster in memory, whose disks and links can be broken.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
pub use tutti_ledger::admin::{self, Copies, Waiting, Wishes};
pub use tutti_ledger::{Error, Ledger, Options, Term, View};
pub use tutti_records::*;
pub use tutti_store::{Endpoint, Fault, Memory, Page, Store};

use crate::link::Link;

pub const QUEUE: &str = DEFAULT_QUEUE;
pub const LEDGER: LedgerId = LedgerId { made_ms: 1, random: 1 };
pub const SEED: Seed = Seed::insecure([7; 32]);
pub type Snapshot = BTreeMap<String, Bytes>;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Read,
    Write,
}

#[derive(Clone)]
pub enum Spoil {
    Fail(Fault),
    /// The call waits until the rule is lifted, and is then carried out.
    Hold,
    Slow(Duration),
    /// The write is carried out with other bytes.
    Garble,
    /// A create replaces whatever is there.
    Overwrite,
    /// A write shows and fails, as when the sync of its name does.
    Unsynced,
}

type Rule = Arc<dyn Fn(Kind, &str) -> Option<Spoil> + Send + Sync>;

/// One caller's way to a store.
#[derive(Default)]
pub struct Disk {
    pub objects: Arc<Memory>,
    rule: Mutex<Option<Rule>>,
    pub calls: AtomicU64,
    /// Of the objects and the names that have been read.
    pub bytes_read: AtomicU64,
}

impl Disk {
    pub fn holding(snapshot: Snapshot) -> Arc<Disk> {
        let disk = Arc::<Disk>::default();
        disk.objects.replace(snapshot);
        disk
    }

    pub fn spoil(&self, rule: impl Fn(Kind, &str) -> Option<Spoil> + Send + Sync + 'static) {
        *self.rule.lock() = Some(Arc::new(rule));
    }

    pub fn fail(&self) {
        self.spoil(|_, _| Some(down()));
    }

    pub fn heal(&self) {
        *self.rule.lock() = None;
    }

    pub fn snapshot(&self) -> Snapshot {
        self.objects.snapshot()
    }

    pub fn names(&self, prefix: &str) -> Vec<String> {
        self.snapshot().into_keys().filter(|name| name.starts_with(&format!("chain/{prefix}"))).collect()
    }

    pub fn edit(&self, change: impl FnOnce(&mut Snapshot)) {
        let mut objects = self.snapshot();
        change(&mut objects);
        self.objects.replace(objects);
    }

    pub fn flip(&self, name: &str, bit: usize) {
        self.edit(|objects| {
            let mut bytes = objects[name].to_vec();
            let bit = bit % (8 * bytes.len());
            bytes[bit / 8] ^= 1 << (bit % 8);
            objects.insert(name.into(), bytes.into());
        });
    }

    /// Damages the object beyond what its CRCs mend.
    pub fn ruin(&self, name: &str) {
        self.edit(|objects| drop(objects.insert(name.into(), "ruined".into())));
    }

    fn count(&self, names: Vec<String>) -> Vec<String> {
        self.bytes_read.fetch_add(names.iter().map(|name| name.len() as u64).sum(), SeqCst);
        names
    }

    async fn pass(&self, kind: Kind, name: &str) -> Result<Option<Spoil>, Fault> {
        self.calls.fetch_add(1, SeqCst);
        loop {
            let spoil = self.rule.lock().clone().and_then(|rule| rule(kind, name));
            sleep(if let Some(Spoil::Slow(time)) = spoil { time } else { Duration::from_millis(1) }).await;
            match spoil {
                Some(Spoil::Hold) => sleep(Duration::from_millis(50)).await,
                Some(Spoil::Fail(fault)) => return Err(fault),
                spoil => return Ok(spoil),
            }
        }
    }
}

pub fn down() -> Spoil {
    Spoil::Fail(Fault::Down("broken".into()))
}

#[async_trait]
impl Store for Disk {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        match self.pass(Kind::Write, name).await? {
            Some(Spoil::Garble) => self.objects.create(name, "garbled".into()).await,
            Some(Spoil::Overwrite) => self.objects.put(name, bytes).await.map(|()| true),
            Some(Spoil::Unsynced) => self.objects.create(name, bytes).await.and(Err(Fault::Down("no sync".into()))),
            _ => self.objects.create(name, bytes).await,
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        let is_garbled = matches!(self.pass(Kind::Write, name).await?, Some(Spoil::Garble));
        self.objects.put(name, if is_garbled { "garbled".into() } else { bytes }).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.pass(Kind::Read, name).await?;
        let object = self.objects.get(name).await?;
        self.bytes_read.fetch_add(object.as_ref().map_or(0, Bytes::len) as u64, SeqCst);
        Ok(object)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.pass(Kind::Read, prefix).await?;
        Ok(self.count(self.objects.list(prefix).await?))
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        let passed = timeout(silence_max, self.pass(Kind::Read, "chain/packs/")).await;
        passed.map_err(|_| Fault::silent_for(silence_max))??;
        Ok(self.count(self.objects.list_page(page, silence_max).await?))
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.pass(Kind::Write, name).await?;
        self.objects.delete(name).await
    }
}

#[derive(Default)]
pub struct Host {
    pub disk: Arc<Disk>,
    /// This coordinator's own way to the archive.
    pub archive: Arc<Disk>,
    pub is_cut_off: AtomicBool,
    /// Its process neither calls nor answers, but what it has sent still arrives.
    pub is_paused: AtomicBool,
    /// What its network adds to each way.
    pub delay_ms: AtomicU64,
    pub way_out: Link,
    /// Its mirror knows only the calls from before staging.
    pub is_earlier: AtomicBool,
    ledger: Mutex<Option<Ledger>>,
}

impl Host {
    async fn until_running(&self) {
        while self.is_paused.load(SeqCst) {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

struct Wire {
    from: Option<Arc<Host>>,
    to: Arc<Host>,
}

#[async_trait]
impl Endpoint for Wire {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        if let Some(from) = &self.from {
            from.until_running().await;
            from.way_out.send(request.len()).await;
        }
        let delay_ms: u64 = self.from.iter().chain([&self.to]).map(|host| host.delay_ms.load(SeqCst)).sum();
        sleep(Duration::from_millis(1 + delay_ms)).await;
        if self.from.iter().chain([&self.to]).any(|host| host.is_cut_off.load(SeqCst)) {
            std::future::pending::<()>().await;
        }
        self.to.until_running().await;
        let mirror = self.to.ledger.lock().as_ref().map(Ledger::mirror);
        let ((.., call), _) = postcard::take_from_bytes::<(u8, Option<LedgerId>, usize)>(&request).unwrap();
        let request = if call > 10 && self.to.is_earlier.load(SeqCst) { Bytes::new() } else { request };
        let answer = mirror.ok_or(Fault::Down("it is stopped".into()))?.call(request).await;
        self.to.way_out.send(answer.as_ref().map_or(0, Bytes::len)).await;
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        answer
    }
}

pub struct Rig {
    /// The commands' way to the archive.
    pub archive: Arc<Disk>,
    pub hosts: Vec<Arc<Host>>,
    /// How many coordinators each one's list names.
    pub listed: usize,
    pub options: Options,
    starts: AtomicU64,
}

impl Rig {
    /// A new ledger, with packs of four entries, whose coordinators run.
    pub async fn new(mirrors: u8) -> Rig {
        let rig = Rig::stopped(mirrors, 4);
        assert!(admin::init(&rig.copies(), LEDGER, mirrors, None).await.unwrap());
        rig.start_all();
        rig
    }

    /// The same, with a leader that has added the queue.
    pub async fn led(mirrors: u8) -> (Rig, Term) {
        let rig = Rig::new(mirrors).await;
        let term = rig.lead(0).await;
        add_queue(&term, QUEUE).await;
        (rig, term)
    }

    pub fn stopped(mirrors: u8, pack_entries: u64) -> Rig {
        let archive = Arc::<Disk>::default();
        let host = |_| {
            let archive = Arc::new(Disk { objects: archive.objects.clone(), ..Disk::default() });
            Arc::new(Host { archive, ..Host::default() })
        };
        let is_receipt_sound = Arc::new(|_: &State, _: &str, id, outcome: &Bytes| *outcome == proof(id));
        let options = Options { pack_entries, is_receipt_sound, ..Options::default() };
        Rig { hosts: (0..5).map(host).collect(), archive, listed: mirrors.into(), options, starts: 0.into() }
    }

    pub fn start(&self, number: usize) -> Ledger {
        self.stop(number);
        let host = &self.hosts[number];
        let wire = |other: usize| Arc::new(Wire { from: Some(host.clone()), to: self.hosts[other].clone() });
        let others = (0..self.listed).filter(|&other| other != number);
        let others = others.map(|other| (other as u8, wire(other) as Arc<dyn Endpoint>)).collect();
        let (name, nonce) = (format!("c{number}"), self.starts.fetch_add(1, SeqCst));
        let options = Options { number: number as u8, name, nonce, ..self.options.clone() };
        let ledger = Ledger::open(host.archive.clone(), host.disk.clone(), others, options);
        *host.ledger.lock() = Some(ledger.clone());
        ledger
    }

    pub fn start_all(&self) {
        (0..self.listed).for_each(|number| drop(self.start(number)));
    }

    pub fn stop(&self, number: usize) {
        self.hosts[number].ledger.lock().take().inspect(Ledger::close);
    }

    pub fn stop_all(&self) {
        (0..self.hosts.len()).for_each(|number| self.stop(number));
    }

    pub fn cut_off(&self, number: usize, is_cut_off: bool) {
        self.hosts[number].is_cut_off.store(is_cut_off, SeqCst);
    }

    pub fn ledger(&self, number: usize) -> Ledger {
        self.hosts[number].ledger.lock().clone().unwrap()
    }

    pub fn mirrors(&self) -> impl Iterator<Item = &Arc<Disk>> {
        self.hosts[..self.listed].iter().map(|host| &host.disk)
    }

    /// The archive, and then the mirrors.
    pub fn disks(&self) -> impl Iterator<Item = &Arc<Disk>> {
        [&self.archive].into_iter().chain(self.mirrors())
    }

    pub fn snapshots(&self) -> Vec<Snapshot> {
        self.disks().map(|disk| disk.snapshot()).collect()
    }

    /// Stops everything, and puts every copy back.
    pub fn put_back(&self, snapshots: &[Snapshot]) {
        self.stop_all();
        self.disks().zip(snapshots).for_each(|(disk, snapshot)| disk.objects.replace(snapshot.clone()));
    }

    /// The archive, and the mirrors of the coordinators that run.
    pub fn copies(&self) -> Copies {
        let copies = Copies::new(self.archive.clone()).with_pack_entries(self.options.pack_entries);
        let wire = |number: usize| Arc::new(Wire { from: None, to: self.hosts[number].clone() });
        (0..self.listed).fold(copies, |copies, number| copies.with_mirror(number as u8, wire(number)))
    }

    pub async fn stopped_copies(&self) -> Copies {
        let mut copies = Copies::new(self.archive.clone()).with_pack_entries(self.options.pack_entries);
        for disk in self.mirrors() {
            copies = copies.with_stopped(disk.clone()).await.unwrap();
        }
        copies
    }

    /// Has this coordinator bid at each vacancy, until it leads.
    pub async fn lead(&self, number: usize) -> Term {
        let ledger = self.ledger(number);
        let mut last = None;
        let campaign = async {
            loop {
                ledger.vacancy().await;
                match ledger.bid().await {
                    Ok(term) => return term,
                    Err(error) => last = Some(error),
                }
            }
        };
        let term = timeout(Duration::from_secs(120), campaign).await;
        term.unwrap_or_else(|_| panic!("c{number} does not lead: {last:?}, {:?}", ledger.health()))
    }

    pub async fn fresh(&self, number: usize) -> View {
        eventually("a fresh view", async || self.ledger(number).fresh().await.ok()).await
    }

    pub async fn halt(&self, number: usize) -> String {
        eventually("a halt", async || self.ledger(number).health().halt).await
    }

    /// Waits until every copy has the same entries, packs and bodies, and the last entry is a `Note`.
    pub async fn whole(&self) {
        let is_shared = |name: &String| {
            ["log/", "packs/", "bodies/", "label"].iter().any(|it| name.starts_with(&format!("chain/{it}")))
        };
        let shared =
            |disk: &Arc<Disk>| Snapshot::from_iter(disk.snapshot().into_iter().filter(|(name, _)| is_shared(name)));
        until("whole copies", async || {
            let before = shared(&self.archive);
            sleep(Duration::from_secs(1)).await;
            self.disks().all(|disk| shared(disk) == before)
        })
        .await;
    }

    pub async fn back_up(&self) -> Arc<Disk> {
        let out = Arc::<Disk>::default();
        admin::backup(&self.copies(), out.clone()).await.unwrap();
        out
    }

    /// Restores the stopped ledger, and starts it.
    pub async fn restore(&self, from: &[&Arc<Disk>], wishes: Wishes) -> Result<Term, Error> {
        let from = from.iter().map(|&disk| disk.clone() as Arc<dyn Store>).collect();
        admin::plan_restore(&self.stopped_copies().await, from, wishes).await?.carry_out().await?;
        self.start_all();
        Ok(self.lead(0).await)
    }
}

pub fn wishes(last_id: BatchId, waiting: Option<Waiting>) -> Wishes {
    Wishes { last_ids: [(QUEUE.into(), last_id)].into(), waiting, now_ms: 1_000_000, ..Wishes::default() }
}

/// Waits, on the virtual clock, for up to an hour.
pub async fn eventually<T>(what: &str, mut find: impl AsyncFnMut() -> Option<T>) -> T {
    let search = async {
        loop {
            if let Some(found) = find().await {
                return found;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(3600), search).await.unwrap_or_else(|_| panic!("waited in vain for {what}"))
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    eventually(what, async || holds().await.then_some(())).await;
}

pub async fn add_queue(term: &Term, queue: &str) {
    let change = QueueChange::Add { settings: QueueSettings::default(), keys: KeySetRecord::default() };
    term.submit(Request::Queue { queue: queue.into(), change }).await.unwrap().queue().unwrap();
}

pub async fn save_body(term: &Term, queue: &str, key: &str, body: Bytes) -> Result<Accepted, Error> {
    let mut upload = term.upload();
    upload.push(body.clone());
    let sealed = upload.seal(digest(&body), SEED).await?;
    let batch = NewBatch {
        queue: queue.into(),
        idempotency_key: Some(key.into()),
        digest: digest(&body),
        bytes: body.len() as u64,
        body: sealed.body(),
        ..NewBatch::default()
    };
    Ok(term.submit(Request::Accept(batch)).await?.accepted().unwrap())
}

/// Saves a batch whose body and idempotency key are this text.
pub async fn save(term: &Term, text: &str) -> Result<Accepted, Error> {
    save_body(term, QUEUE, text, Bytes::copy_from_slice(text.as_bytes())).await
}

pub fn proof(id: BatchId) -> Bytes {
    format!("the proof of {id}").into()
}

pub async fn publish(term: &Term, id: BatchId) {
    let request = Request::Publish { queue: QUEUE.into(), id, outcome: Outcome::Proof(proof(id)), is_late: false };
    assert!(term.submit(request).await.unwrap().changed().unwrap());
}

pub async fn cancel(term: &Term, id: BatchId) {
    let reply = term.submit(Request::Cancel { queue: QUEUE.into(), id, reason: Cancel::Asked }).await.unwrap();
    assert_eq!(reply.cancellation().unwrap(), Cancellation::Recorded);
}

/// Saves and publishes these batches, each under the key "batch ID".
pub async fn prove(term: &Term, ids: std::ops::RangeInclusive<BatchId>) {
    for id in ids {
        assert_eq!(save(term, &format!("batch {id}")).await, Ok(Accepted::New(id)));
        publish(term, id).await;
    }
}

/// Checks that the batches up to `last` have their proofs and their keys, and that the next id is the next.
pub async fn assert_proven(term: &Term, last: BatchId) {
    let proofs = Vec::from_iter((1..=last).map(|id| Outcome::Proof(proof(id))));
    assert_eq!(term.view().outcomes(QUEUE, 1..last + 2).await.unwrap(), proofs);
    for id in 1..=last {
        assert_eq!(save(term, &format!("batch {id}")).await, Ok(Accepted::Repeat(id)));
    }
    assert_eq!(term.view().state().progress(QUEUE).last_accepted, last);
}

pub async fn outcome(view: &View, id: BatchId) -> Option<Outcome> {
    view.outcomes(QUEUE, id..id + 1).await.unwrap().pop()
}

pub fn refusal<T>(result: Result<T, Error>) -> String {
    match result.map(drop) {
        Err(Error::Refused(why)) => why,
        other => panic!("not refused: {other:?}"),
    }
}
