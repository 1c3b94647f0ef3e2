//! How long a call may take that shares the link to the archive with others, as the parts of bodies do.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::{Fault, Shelf, within};

/// The narrowest link that works, for all calls together.
const BYTES_PER_S_MIN: f64 = 1e6;
/// The most time that other calls add to one.
const SHARING_TIME_MAX: Duration = Duration::from_secs(120);
const TEST_PERIOD: Duration = Duration::from_secs(1);
const TEST_PATH: &str = "tests/link";

#[derive(Default)]
pub struct Link {
    /// Those of the calls that are under way.
    bytes: AtomicUsize,
    /// When a small write last got through. It is locked while one is tried.
    passed_at: tokio::sync::Mutex<Option<Instant>>,
}

struct Share<'a>(&'a Link, usize);

impl Shelf {
    /// The time for a call that carries this many bytes, and has the link to itself.
    pub(super) fn time_for(&self, bytes: usize) -> Duration {
        self.patience() + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S_MIN)
    }

    /// Makes a call that carries this many bytes. It gets time for the other calls' bytes too, while small writes succeed.
    pub(super) async fn sharing_the_link<T, F: Future<Output = io::Result<T>>>(
        &self,
        bytes: usize,
        call: impl Fn() -> F,
    ) -> Result<T, Fault> {
        let _share = Share::new(&self.watch.link, bytes);
        let one_try = || async {
            tokio::select! {
                biased;
                answer = call() => Ok(answer?),
                waited = self.until_overdue(bytes) => Err(Fault::Failing(format!("no answer in {waited:.0?}"))),
            }
        };
        self.call(self.time_for(bytes) + SHARING_TIME_MAX, one_try).await
    }

    async fn until_overdue(&self, own_bytes: usize) -> Duration {
        let on_link = || self.watch.link.bytes.load(Relaxed);
        let (began, mut bytes) = (Instant::now(), on_link());
        sleep(TEST_PERIOD).await;
        loop {
            bytes = bytes.max(on_link());
            if self.time_for(bytes) <= self.time_for(own_bytes).max(began.elapsed() + self.patience()) {
                break;
            }
            if !self.do_writes_get_through().await {
                bytes = own_bytes;
                break;
            }
            sleep(TEST_PERIOD).await;
        }
        sleep_until(began + self.time_for(bytes)).await;
        began.elapsed()
    }

    /// A small write gets through a link that is only full. All who ask share one.
    async fn do_writes_get_through(&self) -> bool {
        let test = async {
            let mut passed_at = self.watch.link.passed_at.lock().await;
            if passed_at.is_none_or(|at| at.elapsed() >= TEST_PERIOD) {
                self.objects.put(&self.path(TEST_PATH), "test".into()).await?;
                *passed_at = Some(Instant::now());
            }
            Ok(())
        };
        within(self.patience(), test).await.is_ok()
    }
}

impl<'a> Share<'a> {
    fn new(link: &'a Link, bytes: usize) -> Self {
        link.bytes.fetch_add(bytes, Relaxed);
        Self(link, bytes)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.0.bytes.fetch_sub(self.1, Relaxed);
    }
}
