//! Keeps the scheduler's record of the load in the ledger, for the next leader.

use std::convert::Infallible;
use std::time::Duration;

use super::Leader;

const POLL_PERIOD: Duration = Duration::from_secs(1);

impl Leader {
    /// Writes the record whenever it has changed. A write that fails is tried again.
    pub(super) async fn keep_recording_load(&self) -> Infallible {
        let mut recorded = None;
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            let changed =
                self.view(|scheduler, _| scheduler.load().filter(|&it| Some(it) != recorded.as_ref()).cloned());
            if let Some(load) = changed
                && self.term.record_load(&load).await.is_ok()
            {
                tracing::info!(workers_wanted = load.workers_wanted, "recorded the load");
                recorded = Some(load);
            }
        }
    }
}
