//! Sharing one reading among callers of `/metrics`. That route needs no token and takes the scheduler's lock,
//! so a stranger must not set how often it runs.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const READING_GAP_MIN: Duration = Duration::from_millis(100);

/// The last reading, and when it began.
#[derive(Default)]
pub(crate) struct Scrapes(Mutex<Option<(Instant, Bytes)>>);

impl Scrapes {
    /// A reading that began after this call did. All who wait for the next one get the same.
    pub async fn share(&self, read: impl FnOnce() -> Bytes) -> Bytes {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began, text)) if *began > asked => return text.clone(),
            Some((began, _)) => sleep_until(*began + READING_GAP_MIN).await,
            None => {}
        }
        last.insert((Instant::now(), read())).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_crowd_shares_a_reading_and_none_is_stale() {
        let (scrapes, readings) = (Scrapes::default(), Cell::new(0));
        let read = || Bytes::from(readings.replace(readings.get() + 1).to_string());
        assert_eq!(scrapes.share(read).await, "0");
        let crowd = futures::future::join_all((0..30).map(|_| scrapes.share(read))).await;
        assert!(crowd.iter().all(|text| text != "0") && readings.get() < 10);
    }
}
