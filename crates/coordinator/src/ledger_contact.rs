//! Whether this coordinator is in contact with the ledger: with its archive, and with a leader that can write to it.
//!
//! Without both, outcomes could come unnoticed. So waiting clients are sent away, and `/readyz` says 503.

use std::time::Duration;

use tokio::sync::watch;
use tutti_ledger::Health;

/// After this long without the archive or an able leader, contact is broken. A change of leader takes under a second.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Whether contact held at the last look.
#[derive(Default)]
pub(crate) struct LedgerContact(watch::Sender<bool>);

impl LedgerContact {
    pub fn note(&self, health: &Health) {
        let is_working = health.halt.is_none() && health.archive_silence.max(health.leader_silence) < SILENCE_MAX;
        self.0.send_if_modified(|known| std::mem::replace(known, is_working) != is_working);
    }

    pub fn is_working(&self) -> bool {
        *self.0.borrow()
    }

    /// Returns once contact is broken, but not at once, so that a client which comes straight back does not spin.
    pub async fn broken(&self) {
        tokio::time::sleep(SILENCE_MAX).await;
        let _ = self.0.subscribe().wait_for(|is_working| !is_working).await;
    }
}
