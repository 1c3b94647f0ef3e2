//! A member's disk, and how long it takes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tutti_store::{Fault, Store};

/// A disk that has taken this long over one call is hung. Its member takes no part until that call ends.
const HUNG_AFTER: Duration = Duration::from_secs(5);
/// A call's time is remembered for between one and two of these.
const SPELL: Duration = Duration::from_secs(5);

/// A member's own files, all under one folder.
#[async_trait]
pub trait Disk: Send + Sync {
    /// The files, each of which is written whole.
    fn files(&self) -> &dyn Store;
    /// Makes the folder if it is absent, deletes the files that an earlier process left unfinished, and syncs the other names.
    /// Returns the names at the top of the folder.
    async fn prepare(&self) -> Result<Vec<String>, Fault>;
    /// These bytes of a file, or as many as it has.
    async fn read(&self, name: &str, offset: u64, length: u64) -> Result<Option<Bytes>, Fault>;
    /// Adds to a file, which must have the length `at`. A failure may leave a part of the bytes, and a power cut any that are not synced.
    async fn append(&self, name: &str, at: u64, pieces: Vec<Bytes>, syncs: bool) -> Result<(), Fault>;
    /// Syncs a file's bytes, if it exists.
    async fn sync(&self, name: &str) -> Result<(), Fault>;
    /// Turns these parts of a file into zeros, if it exists, and frees their room. A power cut may bring them back.
    async fn erase(&self, name: &str, ranges: Vec<Range<u64>>) -> Result<(), Fault>;
    /// Gives each file a second name, durably, unless that is taken. Returns whether each second name is taken now.
    async fn link(&self, names: Vec<(String, String)>) -> Result<Vec<bool>, Fault>;
    /// Deletes those of these files that exist. A power cut may bring them back.
    async fn delete(&self, names: Vec<String>) -> Result<(), Fault>;
    /// The room that is left.
    async fn free_bytes(&self) -> Result<u64, Fault>;
}

/// The disk of all the boots of one process.
pub struct WatchedDisk {
    disk: Arc<dyn Disk>,
    watch: Mutex<Watch>,
}

#[derive(Default)]
struct Watch {
    calls: u64,
    unfinished: BTreeMap<u64, Instant>,
    /// When each of the last two spells began, and the longest call that ended in it.
    longest: [Option<(Instant, Duration)>; 2],
    fault: Option<Fault>,
    free_bytes: Option<u64>,
}

impl Watch {
    fn finish(&mut self, call: u64) {
        let time = self.unfinished.remove(&call).map_or(Duration::ZERO, |began| began.elapsed());
        match &mut self.longest {
            [_, Some((began, longest))] if began.elapsed() < SPELL => *longest = time.max(*longest),
            [_, last] => self.longest = [*last, Some((Instant::now(), time))],
        }
    }
}

impl WatchedDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self { disk, watch: Mutex::default() })
    }

    /// Makes a call, which counts as unfinished until the disk answers, even if its caller has gone.
    pub async fn call<T, F>(self: &Arc<Self>, call: impl FnOnce(Arc<dyn Disk>) -> F) -> Result<T, Fault>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        let number = {
            let mut watch = self.watch.lock();
            watch.calls += 1;
            let number = watch.calls;
            watch.unfinished.insert(number, Instant::now());
            number
        };
        let (this, call) = (self.clone(), call(self.disk.clone()));
        let task = tokio::spawn(async move {
            let result = call.await;
            this.watch.lock().finish(number);
            result
        });
        task.await.map_err(|error| Fault::Down(error.to_string()))?
    }

    /// Waits until no call of an earlier boot can land any more.
    pub async fn settle(&self) {
        while self.unfinished() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn measure_room(self: &Arc<Self>) -> Option<u64> {
        let free_bytes = self.call(|disk| async move { disk.free_bytes().await }).await.ok();
        self.watch.lock().free_bytes = free_bytes;
        free_bytes
    }

    /// The room when it was last measured.
    pub fn free_bytes(&self) -> Option<u64> {
        self.watch.lock().free_bytes
    }

    pub fn unfinished(&self) -> usize {
        self.watch.lock().unfinished.len()
    }

    /// How long the oldest unfinished call has taken.
    pub fn delay(&self) -> Duration {
        self.watch.lock().unfinished.values().next().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// The same, or the time of the slowest call of the last few seconds if that is longer.
    pub fn longest_delay(&self) -> Duration {
        let recent = self.watch.lock().longest.into_iter().flatten().filter(|(began, _)| began.elapsed() < SPELL * 2);
        recent.map(|(_, longest)| longest).fold(self.delay(), Duration::max)
    }

    pub fn is_hung(&self) -> bool {
        self.delay() > HUNG_AFTER
    }

    /// Records why the disk cannot be used, or that it can again.
    pub fn set_fault(&self, fault: Option<Fault>) {
        self.watch.lock().fault = fault;
    }

    pub fn trouble(&self) -> Option<String> {
        if self.is_hung() {
            return Some(format!("its disk has not answered for {} s", self.delay().as_secs()));
        }
        self.watch.lock().fault.as_ref().map(|fault| match fault {
            Fault::Full => "its disk is full; make room, and it will return".into(),
            fault => format!("its disk fails: {fault}"),
        })
    }
}
