//! The threads that make a folder's calls.
//!
//! A mount that hangs keeps every thread that touches it, so it must not get all of the process's. But its calls may never
//! return, not even once the folder is mounted afresh. So while such calls crowd the places, one now and then is
//! *written off*, and its place goes to a new call. Once very many are, that is done only after the mounts have changed.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

const PLACES: usize = 64;
/// A call of this age counts as hung.
const HUNG_AGE: Duration = Duration::from_secs(20);
/// The least time between two write-offs, while fewer than so many threads are written off and still hang.
const WRITE_OFF_GAPS: [(usize, Duration); 2] = [(128, Duration::from_secs(3)), (2048, Duration::from_secs(60))];
/// Beyond those, how often the mounts are read, and the least time between two write-offs.
const MOUNTS_PERIOD: Duration = Duration::from_secs(3);
/// Other mounts may come and go all the time.
const WRITTEN_OFF_MAX: usize = 4096;

pub struct Threads {
    places: Arc<Semaphore>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    begun: u64,
    /// Those that have a place, from the oldest.
    placed: BTreeMap<u64, (Instant, OwnedSemaphorePermit)>,
    written_off: usize,
    written_off_at: Option<Instant>,
    mounts: Mounts,
}

/// The table of mounts. Reading it touches none of them.
struct Mounts {
    read: fn() -> Vec<u8>,
    last: Option<(Instant, Vec<u8>)>,
    /// How many calls had begun when it was last seen to change.
    begun_before_change: u64,
}

impl Default for Mounts {
    fn default() -> Self {
        Self { read: || std::fs::read("/proc/self/mountinfo").unwrap_or_default(), last: None, begun_before_change: 0 }
    }
}

/// Counts a call until it is dropped.
struct Call(Arc<Threads>, u64);

impl Threads {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { places: Arc::new(Semaphore::new(PLACES)), calls: Mutex::default() })
    }

    /// Runs `job` off the async threads.
    pub async fn run<T: Send + 'static>(self: &Arc<Self>, job: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        self.calls().write_off_if_due();
        let place = self.places.clone().acquire_owned().await.expect("the semaphore is never closed");
        let call = Call(self.clone(), self.calls().begin(place));
        let job = move || {
            let _call = call;
            job()
        };
        if self.calls().written_off == 0 {
            return Ok(tokio::task::spawn_blocking(job).await?);
        }
        // The runtime's pool must not run out.
        let (sender, answer) = oneshot::channel();
        std::thread::Builder::new().spawn(move || drop(sender.send(job())))?;
        answer.await.map_err(io::Error::other)
    }

    fn calls(&self) -> MutexGuard<'_, Calls> {
        self.calls.lock().expect("no holder of the lock panics")
    }
}

impl Calls {
    fn begin(&mut self, place: OwnedSemaphorePermit) -> u64 {
        self.begun += 1;
        self.placed.insert(self.begun, (Instant::now(), place));
        self.begun
    }

    /// It goes on until half of the places are free of hung calls, so that a folder which works again is not left with one.
    fn write_off_if_due(&mut self) {
        let gap = match WRITE_OFF_GAPS.into_iter().find(|&(count, _)| self.written_off < count) {
            Some((_, gap)) => gap,
            None if self.written_off < WRITTEN_OFF_MAX && self.may_oldest_be_on_an_old_mount() => MOUNTS_PERIOD,
            None => return,
        };
        let hung = self.placed.values().take_while(|(began, _)| began.elapsed() >= HUNG_AGE).count();
        let is_wanted = hung > PLACES / 2 || (hung > 0 && self.placed.len() == PLACES);
        if is_wanted && self.written_off_at.is_none_or(|at| at.elapsed() >= gap) {
            self.placed.pop_first();
            self.written_off += 1;
            self.written_off_at = Some(Instant::now());
        }
    }

    fn may_oldest_be_on_an_old_mount(&mut self) -> bool {
        let Mounts { read, last, begun_before_change } = &mut self.mounts;
        if last.as_ref().is_none_or(|(at, _)| at.elapsed() >= MOUNTS_PERIOD) {
            let table = read();
            if last.as_ref().is_none_or(|(_, before)| *before != table) {
                *begun_before_change = self.begun;
            }
            *last = Some((Instant::now(), table));
        }
        self.placed.keys().next().is_some_and(|oldest| oldest <= begun_before_change)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut calls = self.0.calls();
        if calls.placed.remove(&self.1).is_none() {
            calls.written_off -= 1;
        }
    }
}

#[cfg(test)]
#[path = "../../tests/unit/threads.rs"]
mod tests;
