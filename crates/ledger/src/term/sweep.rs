//! Deleting the chunks that belong to no batch.

use std::time::Duration;

use tokio::time::sleep;

use super::writer::Writer;
use crate::Error;
use crate::store::Transaction;

/// The most ranges deleted in one transaction. etcd allows 128 operations.
const DELETES_MAX: usize = 64;
/// How often every queue is swept. A failed upload's chunks are deleted at once, but some of its writes may reach the
/// store after that.
const SWEEP_PERIOD: Duration = Duration::from_secs(30);

impl Writer {
    pub(super) async fn keep_sweeping(&self) -> Result<(), Error> {
        loop {
            let queues = self.uploads().queues();
            for queue in queues {
                self.sweep(&queue).await;
            }
            sleep(SWEEP_PERIOD).await;
        }
    }

    /// Deletes one queue's chunks that belong to no batch. If that fails, a later sweep does it.
    pub(super) async fn sweep(&self, queue: &str) {
        let Ok(garbage) = self.intact_uploads().map(|uploads| uploads.garbage(queue)) else { return };
        for deletes in garbage.chunks(DELETES_MAX) {
            if self.ledger.commit(&Transaction { deletes: deletes.to_vec(), ..self.fenced() }).await != Ok(true) {
                break;
            }
        }
    }
}
