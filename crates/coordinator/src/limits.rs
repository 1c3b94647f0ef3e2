//! Bounds on what a crowd of clients can make a coordinator do. Those on uploads are in `upload::room`, and
//! those on one token in `api::shares`.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

use crate::problem::Problem;

const TURNS_AT_ONCE_MAX: usize = 16;
const WAIT_FOR_TURN_MAX: Duration = Duration::from_secs(3);
const READING_GAP_MIN: Duration = Duration::from_millis(100);
/// The gap after the start of a slow reading is this many times its length, up to the maximum.
const READING_GAP_FACTOR: u32 = 10;
const READING_GAP_MAX: Duration = Duration::from_secs(1);

/// Lets a few requests at a time do something costly, in the order that they came.
#[derive(Debug)]
pub(crate) struct Turns(Semaphore);

impl Turns {
    pub fn new() -> Self {
        Turns(Semaphore::new(TURNS_AT_ONCE_MAX))
    }

    /// Runs `work` when its turn comes, if that is soon.
    pub async fn in_turn<T, E: Into<Problem>>(&self, work: impl Future<Output = Result<T, E>>) -> Result<T, Problem> {
        let Ok(_turn) = timeout(WAIT_FOR_TURN_MAX, self.wait()).await else {
            let detail =
                "too many requests wait for the ledger or the leader; poll less often, or use ?wait= or the stream";
            return Err(Problem::no_answer(detail).public());
        };
        work.await.map_err(Into::into)
    }

    /// Waits for a turn, however long that takes.
    pub async fn wait(&self) -> SemaphorePermit<'_> {
        self.0.acquire().await.expect("it is never closed")
    }
}

/// The last reading of `/metrics`, when it began, and the gap that must follow. That route needs no token and costs the leader time, so a
/// stranger must not set how often it runs.
#[derive(Default)]
pub(crate) struct Scrapes(Mutex<Option<(Instant, Duration, Bytes)>>);

impl Scrapes {
    /// A reading that began after this call did. All who wait for the next one get the same.
    pub async fn share(&self, read: impl Future<Output = Bytes>) -> Bytes {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began, _, text)) if *began > asked => return text.clone(),
            Some((began, gap, _)) => sleep_until(*began + *gap).await,
            None => {}
        }
        let (began, text) = (Instant::now(), read.await);
        let gap = (READING_GAP_FACTOR * began.elapsed()).clamp(READING_GAP_MIN, READING_GAP_MAX);
        last.insert((began, gap, text)).2.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn only_a_few_reach_a_silent_ledger_and_the_rest_are_refused() {
        let (reads, begun) = (Turns::new(), Cell::new(0));
        let silent = async || {
            begun.set(begun.get() + 1);
            std::future::pending::<Result<(), Problem>>().await
        };
        let (first, ..) = futures::future::select_all((0..100).map(|_| Box::pin(reads.in_turn(silent())))).await;
        assert!(first.is_err());
        assert_eq!(begun.get(), TURNS_AT_ONCE_MAX);
    }

    #[tokio::test]
    async fn a_crowd_shares_a_reading_and_none_is_stale() {
        let (scrapes, readings) = (Scrapes::default(), Cell::new(0));
        let read = async || Bytes::from(readings.replace(readings.get() + 1).to_string());
        assert_eq!(scrapes.share(read()).await, "0");
        let crowd = futures::future::join_all((0..30).map(|_| scrapes.share(read()))).await;
        assert!(crowd.iter().all(|text| text != "0") && readings.get() < 10);
    }
}
