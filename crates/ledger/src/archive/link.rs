//! How long a call may take that shares the link to the archive with others, as the parts of bodies do.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Fault, Shelf};

/// The narrowest link that works, for all calls together.
const BYTES_PER_S_MIN: f64 = 1e6;
/// The most time that other calls add to one.
const SHARING_TIME_MAX: Duration = Duration::from_secs(120);
const POLL_PERIOD: Duration = Duration::from_millis(250);

/// The bytes of the calls that are under way.
#[derive(Default)]
pub struct Link(AtomicUsize);

struct Share<'a>(&'a Link, usize);

impl Shelf {
    /// The time for a call that carries this many bytes, and has the link to itself.
    pub(super) fn time_for(&self, bytes: usize) -> Duration {
        self.patience() + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S_MIN)
    }

    /// Makes a call that carries this many bytes. It gets time for the other calls' bytes too, unless the probes fail.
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
        let on_link = || self.watch.link.0.load(Relaxed);
        let (began, mut bytes) = (Instant::now(), on_link());
        sleep(self.time_for(own_bytes)).await;
        loop {
            bytes = bytes.max(on_link());
            let left = self.time_for(bytes).saturating_sub(began.elapsed());
            if left.is_zero() || self.check_not_down().is_err() {
                return began.elapsed();
            }
            sleep(left.min(POLL_PERIOD)).await;
        }
    }
}

impl<'a> Share<'a> {
    fn new(link: &'a Link, bytes: usize) -> Self {
        link.0.fetch_add(bytes, Relaxed);
        Self(link, bytes)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}
