//! Keeps the scheduler's record of the load, and the term's clock, in the ledger, for the next leader.

use std::convert::Infallible;
use std::time::Duration;

use super::Leader;

const POLL_PERIOD: Duration = Duration::from_secs(1);
const CLOCK_PERIOD: Duration = Duration::from_secs(5);

impl Leader {
    /// One reading serves this machine. A standby must see a reading come, so for standbys it is written again and again.
    pub(super) async fn keep_recording_clock(&self) -> Infallible {
        let mut is_recorded = false;
        loop {
            if !is_recorded || self.context.ledger.has_seen_others() {
                is_recorded = self.term.record_clock(self.now()).await.is_ok();
            }
            tokio::time::sleep(CLOCK_PERIOD).await;
        }
    }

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
