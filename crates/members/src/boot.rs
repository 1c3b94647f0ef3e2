//! One life of a member: from its start check until its clocks jump, its disk fails, or its process ends.
//!
//! All that a member sends, hears and writes passes through its boot, and nothing passes once the boot has ended.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tutti_store::{Endpoint, Fault};

use crate::catalogue::Entry;
use crate::disk::{Disk, WatchedDisk};
use crate::pages::LINES_PER_PAGE;

const FILES_AT_ONCE_MAX: usize = 8;
pub const CLOCKS_READ_EVERY: Duration = Duration::from_millis(100);
/// A longer step of a clock may be a machine that was resumed from a snapshot, with an older disk and memory.
const CLOCK_STEP_MAX: Duration = Duration::from_secs(2);

/// All that a member knows of the world.
pub trait Machine: Send + Sync {
    /// The member of that number.
    fn peer(&self, number: u8) -> &dyn Endpoint;
    /// The member's own disk.
    fn disk(&self) -> Arc<dyn Disk>;
    /// The wall clock, the time since the machine started, and the monotonic clock.
    fn clocks(&self) -> [Duration; 3];
    /// A random number.
    fn random(&self) -> u64;
    /// Tells an observer of an entry that the member takes to be committed.
    fn applied(&self, _entry: &Entry) {}
    /// How many lines fill a page of the shelf.
    fn lines_per_page(&self) -> usize {
        LINES_PER_PAGE
    }
}

pub struct Boot {
    pub id: u64,
    pub number: u8,
    pub members: u8,
    pub machine: Arc<dyn Machine>,
    pub disk: Arc<WatchedDisk>,
    /// Set while the member leads, and wants another to be elected.
    pub withholds_appends: AtomicBool,
    /// Why the start check waits for an operator, if it does.
    pub waits_because: Mutex<Option<&'static str>>,
    clocks: Mutex<[Duration; 3]>,
    end: CancellationToken,
}

impl Boot {
    pub fn new(number: u8, members: u8, machine: Arc<dyn Machine>, disk: Arc<WatchedDisk>) -> Arc<Self> {
        let (id, clocks) = (machine.random(), Mutex::new(machine.clocks()));
        Arc::new(Self {
            id,
            number,
            members,
            machine,
            disk,
            withholds_appends: false.into(),
            waits_because: Mutex::default(),
            clocks,
            end: CancellationToken::new(),
        })
    }

    /// Reads the clocks, and ends the boot if one has jumped.
    pub fn is_live(&self) -> bool {
        let mut last = self.clocks.lock();
        let now = self.machine.clocks();
        let has_jumped = last.iter().zip(now).any(|(&last, now)| now < last || now > last + CLOCK_STEP_MAX);
        *last = now;
        if has_jumped && !self.end.is_cancelled() {
            tracing::warn!("the clocks jumped, or the process was paused; running the start check again");
            self.end();
        }
        !self.end.is_cancelled()
    }

    pub fn end(&self) {
        self.end.cancel();
    }

    /// Keeps the clocks' readings fresh, until the boot ends.
    pub async fn watch_clocks(&self) {
        while self.is_live() {
            self.end.run_until_cancelled(sleep(CLOCKS_READ_EVERY)).await;
        }
    }

    /// The work's result, if it both began and ended in this boot.
    pub async fn fenced<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.is_live().then_some(())?;
        self.end.run_until_cancelled(work).await.filter(|_| self.is_live())
    }

    pub fn others(&self) -> impl Iterator<Item = u8> + use<> {
        let (number, members) = (self.number, self.members);
        (1..members).map(move |step| (number + step) % members)
    }

    /// `None` if the file cannot be asked for now.
    pub async fn read(&self, name: String) -> Option<Result<Bytes, Unreadable>> {
        self.found(self.fenced(self.disk.call(|disk| async move { disk.files().get(&name).await })).await?)
    }

    pub async fn read_part(&self, name: String, offset: u64, length: u64) -> Option<Result<Bytes, Unreadable>> {
        self.found(self.fenced(self.disk.call(|disk| async move { disk.read(&name, offset, length).await })).await?)
    }

    fn found(&self, read: Result<Option<Bytes>, Fault>) -> Option<Result<Bytes, Unreadable>> {
        match read {
            Ok(Some(bytes)) => Some(Ok(bytes)),
            Ok(None) | Err(Fault::Damaged) => Some(Err(Unreadable)),
            Err(fault) => self.fail(fault),
        }
    }

    pub async fn write(&self, name: String, bytes: Bytes) -> Option<()> {
        self.on_disk(|disk| async move { disk.files().put(&name, bytes).await }).await
    }

    pub async fn delete(&self, names: Vec<String>) -> Option<()> {
        if names.is_empty() { Some(()) } else { self.on_disk(|disk| async move { disk.delete(names).await }).await }
    }

    pub async fn link(&self, names: Vec<(String, String)>) -> Option<Vec<bool>> {
        self.on_disk(|disk| async move { disk.link(names).await }).await
    }

    /// A failure ends the boot, since nobody knows what the disk holds after it.
    pub async fn on_disk<T, F>(&self, call: impl FnOnce(Arc<dyn Disk>) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        self.fenced(self.disk.call(call)).await?.map_or_else(|fault| self.fail(fault), Some)
    }

    fn fail<T>(&self, fault: Fault) -> Option<T> {
        if self.disk.trouble().is_none() {
            tracing::error!(%fault, "the disk failed; this member is out until it can write again");
        }
        self.disk.set_fault(Some(fault));
        self.end();
        None
    }
}

/// A file is absent, or the disk cannot read it.
pub struct Unreadable;

/// Works on a few files at a time, until all are done or one fails.
pub async fn for_each<T, F: Future<Output = Option<()>>>(items: Vec<T>, work: impl Fn(T) -> F) -> Option<()> {
    let done = stream::iter(items).map(work).buffer_unordered(FILES_AT_ONCE_MAX);
    done.map(|done| done.ok_or(())).try_collect::<()>().await.ok()
}

/// The first of the attempts that succeeds. Each begins once the one before has failed, or has taken `stagger`.
pub async fn hedge<T>(attempts: Vec<impl Future<Output = Option<T>>>, stagger: Duration) -> Option<T> {
    let mut running = FuturesUnordered::new();
    for attempt in attempts {
        running.push(attempt);
        if let Ok(Some(Some(found))) = timeout(stagger, running.next()).await {
            return Some(found);
        }
    }
    loop {
        if let Some(found) = running.next().await? {
            return Some(found);
        }
    }
}
