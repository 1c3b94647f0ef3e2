//! A waiting batch of whose body no copy is left. Its client can send the bytes again. If none does, the batch fails.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::Term;
use super::writer::Writer;
use crate::archive::{BodyName, Parts};
use crate::schema::{self, encode};
use crate::store::Transaction;
use crate::{BatchId, Error, QueueName};

const POLL_PERIOD: Duration = Duration::from_secs(1);
/// Ten minutes, for a client to repeat its upload or a disk to be put back. Counting polls leaves a pause out.
const ABSENT_POLLS_MAX: u32 = 600;

impl Term {
    /// Saves a waiting batch's body again. It does nothing with any other bytes, or once the batch has its outcome.
    pub async fn save_body_again(&self, queue: &str, id: BatchId, body: Bytes) -> Result<(), Error> {
        let queue = QueueName::from(queue);
        self.run(|writer| async move { writer.save_body_again(&queue, id, body).await }).await
    }

    /// Call it after [`Error::BodyLost`]. It returns as soon as the body may exist again. If every holder and the archive
    /// keep saying that they have no copy, it cancels the batch, which would otherwise hold its queue for good.
    pub async fn wait_for_lost_body(&self, queue: &str, id: BatchId) -> Result<(), Error> {
        let ledger = &self.writer.ledger;
        for _ in 0..ABSENT_POLLS_MAX {
            sleep(POLL_PERIOD).await;
            // An archive that is not mounted has no copy to show either.
            if !matches!(ledger.body(queue, id).await, Err(Error::BodyLost(..))) || ledger.archive_outage().is_some() {
                return Ok(());
            }
        }
        tracing::error!(queue, batch = id, "no copy of the body has turned up, so the batch fails");
        self.cancel(queue, id).await.map(drop)
    }
}

impl Writer {
    async fn save_body_again(&self, name: &str, id: BatchId, body: Bytes) -> Result<(), Error> {
        let waiting = self.queue(&*self.head.lock().await, name)?.backlog.remove(&id);
        let Some(record) = waiting.filter(|record| record.batch.digest == crate::digest(&body)) else { return Ok(()) };
        if let Some(archive) = self.shelf.as_ref().filter(|_| record.batch.seed.is_some()) {
            let parts = Parts::new(archive.clone(), BodyName::of(name, &record.batch));
            parts.write_whole(&record.batch, body.clone()).await.map_err(|fault| archive.error(fault))?;
        }
        let chunks = self.ledger.put_body(&self.fenced(), name, record.upload, body).await?;

        // A replay that found no body has left the record with no chunks, and with no seed.
        let mut head = self.head.lock().await;
        let mut queue = self.queue(&head, name)?;
        let Some(record) = queue.backlog.get_mut(&id) else { return Ok(()) };
        if std::mem::replace(&mut record.chunks, chunks) != chunks {
            let writes = Transaction::default().put(schema::batch(name, id), encode(record));
            self.advance_queue(&mut head, &queue, writes).await?;
        }
        drop(head);
        self.restore_seed(name, id).await.map(drop) // That archives the body, together with any new seed.
    }
}
