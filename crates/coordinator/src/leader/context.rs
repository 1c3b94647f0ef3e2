//! What a leader uses that outlives its term.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;
use tutti_ledger::{BatchId, Digest, Ledger, QueueName};
use tutti_scheduler::Config;

use super::ReadAhead;
use crate::keyring::Keyring;
use crate::metrics::Metrics;
use crate::restart::Restarts;
use crate::watchdog::Watchdog;

/// The parts of a coordinator that it shares with each of its terms.
pub(crate) struct TermContext {
    /// The coordinator's name.
    pub name: String,
    pub config: Config,
    /// The checksum that `config` had at the start.
    pub config_checksum: Digest,
    pub restarts: Restarts,
    pub watchdog: Watchdog,
    pub keyring: Arc<Keyring>,
    pub ledger: Ledger,
    pub metrics: Metrics,
    pub read_ahead: ReadAhead,
    /// For each queue, an id that is known to have its outcome. It wakes clients that wait, and may lag behind the
    /// ledger.
    pub published: watch::Sender<BTreeMap<QueueName, BatchId>>,
}

impl TermContext {
    /// Wakes the clients that wait for an outcome up to this id.
    pub fn note_published(&self, queue: &QueueName, id: BatchId) {
        self.published.send_if_modified(|published| {
            let known = published.entry(queue.clone()).or_default();
            let is_news = id > *known;
            *known = id.max(*known);
            is_news
        });
    }
}
