//! A member's disk, and how long it takes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tutti_store::{Fault, Store};

/// A disk that has taken this long over one call is hung. Its member takes no part until that call ends.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// A member's own files, all in one folder.
#[async_trait]
pub trait Disk: Send + Sync {
    /// The files, each of which is written whole.
    fn files(&self) -> &dyn Store;
    /// Makes the folder if it is absent, deletes the files that an earlier process left unfinished, and syncs the rest.
    async fn prepare(&self) -> Result<(), Fault>;
    /// Adds to a file that exists, and syncs it. A failure or a power cut may leave a part of the bytes.
    async fn append(&self, name: &str, bytes: Bytes) -> Result<(), Fault>;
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
    fault: Option<Fault>,
    free_bytes: Option<u64>,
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
            this.watch.lock().unfinished.remove(&number);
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
