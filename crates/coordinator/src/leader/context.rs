//! What a leader uses that outlives its term.

use std::sync::Arc;

use tokio::sync::watch;
use tutti_ledger::{BatchId, Ledger};

use crate::keyring::Keyring;
use crate::metrics::Metrics;

/// The parts of a coordinator that it shares with each of its terms.
pub(crate) struct TermContext {
    /// The coordinator's name.
    pub name: String,
    /// How many of the latest outcomes the ledger keeps; `None` for all.
    pub keep_outcomes: Option<u64>,
    pub keyring: Arc<Keyring>,
    pub ledger: Ledger,
    pub metrics: Arc<Metrics>,
    /// An id that is known to have its outcome.
    pub published: watch::Sender<BatchId>,
}

impl TermContext {
    /// Wakes the clients that wait for an outcome up to this id.
    pub fn note_published(&self, id: BatchId) {
        self.published.send_if_modified(|known| id > std::mem::replace(known, id.max(*known)));
    }
}
