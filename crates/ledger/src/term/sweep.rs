//! Deleting the chunks that belong to no batch.

use std::ops::Range;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::writer::Writer;
use crate::Error;
use crate::store::{Key, Transaction};

/// The most ranges deleted in one transaction. etcd allows 128 operations.
const DELETES_MAX: usize = 64;
/// How often every queue is swept, and a failed pruning is tried again. A failed upload's chunks are deleted at once, but
/// some of its writes may reach the store after that.
const SWEEP_PERIOD: Duration = Duration::from_secs(30);
/// An upload that breaks off brings the next sweep forward, but only to this long after the last.
const SWEEP_REST_MIN: Duration = Duration::from_secs(1);

impl Writer {
    pub(super) async fn keep_sweeping(&self) -> Result<(), Error> {
        loop {
            let queues = self.uploads().queues();
            for queue in queues {
                self.sweep(&queue).await;
                if let Err(error) = self.prune_surplus(&queue).await {
                    tracing::warn!(%queue, %error, "cannot prune old outcomes yet");
                }
                if let Err(error) = self.ledger.file_recovered_outcomes(&queue).await {
                    tracing::warn!(%queue, %error, "cannot give the archive the outcomes that it has lost yet");
                }
                if let Err(error) = self.take_back_what_is_not_gone(&queue).await {
                    tracing::warn!(%queue, %error, "cannot record which old outcomes the archive has yet");
                }
            }
            self.retry_failed_prunings().await;
            sleep(SWEEP_REST_MIN).await;
            timeout(SWEEP_PERIOD - SWEEP_REST_MIN, self.sweep_wanted.notified()).await.ok();
        }
    }

    /// Deletes one queue's chunks that belong to no batch. If that fails, a later sweep does it.
    pub(super) async fn sweep(&self, queue: &str) {
        let Ok(garbage) = self.garbage(queue).await else { return };
        let step = |deletes: &[_]| Transaction { deletes: deletes.to_vec(), ..self.fenced() }.checksummed();
        for step in Vec::from_iter(garbage.chunks(DELETES_MAX).map(step)) {
            if self.ledger.commit(&step).await != Ok(true) {
                return;
            }
        }
        self.ledger.release_chunks(&garbage);
    }

    /// A deletion is for good, so the list of live uploads must agree with the backlog, as well as with its checksum.
    async fn garbage(&self, queue: &str) -> Result<Vec<Range<Key>>, Error> {
        let head = self.head.lock().await;
        let backlog = self.queue(&head, queue)?.backlog;
        let uploads = self.intact_uploads()?;
        if !backlog.values().all(|record| uploads.is_live(queue, record.upload)) {
            return Err(self.distrust_memory("its list of saved bodies lacks one"));
        }
        Ok(uploads.garbage(queue))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;

    use crate::schema::Upload;
    use crate::store::MemoryStore;
    use crate::{KeySetRecord, Ledger, NewBatch, Options, QueueChange, QueueSettings};

    #[tokio::test]
    async fn a_bad_bit_in_the_list_of_live_uploads_costs_no_saved_body() {
        let options = Options { takeover_after: None, ..Options::default() };
        let ledger = Ledger::new(Arc::new(MemoryStore::default()), options);
        let term = ledger.campaign("leader", "").await;
        let add = QueueChange::Add { settings: QueueSettings::default(), keys: KeySetRecord::default() };
        term.change_queue("queue", add).await.unwrap();
        let body = Bytes::from_static(b"the only copy");
        term.accept(NewBatch::of_body("queue", body.clone())).await.unwrap();
        assert_eq!(ledger.body("queue", 1).await, Ok(Some(body.clone())));

        let saved = Upload { epoch: term.epoch(), sequence: 0 };
        term.writer.uploads().release("queue", saved);
        term.writer.uploads().inherit("queue", Upload { sequence: saved.sequence ^ 2, ..saved }, body.len() as u64);
        term.writer.sweep("queue").await;
        assert!(ledger.body("queue", 1).await == Ok(Some(body)), "a saved body is swept");
    }
}
