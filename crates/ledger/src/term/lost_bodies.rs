//! A waiting batch of whose body no copy is left. Its client can send the bytes again. If none does, the batch fails.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::Term;
use super::writer::Writer;
use crate::archive::{BodyName, Parts};
use crate::schema::{self, Record, encode};
use crate::store::{Transaction, only};
use crate::{BatchId, Error, Ledger, QueueName};

const POLL_PERIOD: Duration = Duration::from_secs(1);
/// The most that one poll counts for, so that a pause of this process is left out.
const POLL_TIME_MAX: Duration = Duration::from_secs(10);
/// Time for a client to repeat its upload, or a disk to be put back.
const ABSENCE_MAX: Duration = Duration::from_secs(600);

impl Ledger {
    /// Whether a batch that is cancelled had lost its body. An earlier leader may have given it up.
    pub async fn fails_for_its_body(&self, queue: &str, id: BatchId) -> Result<bool, Error> {
        Ok(self.is_body_lost(queue, id) || self.absence(queue, id).await?.1 >= ABSENCE_MAX)
    }

    /// The batch's job, and for how long leaders have found no copy of its body. A damaged note counts as none.
    async fn absence(&self, queue: &str, id: BatchId) -> Result<(u64, Duration), Error> {
        let job = self.record::<Record>(&schema::batch(queue, id)).await?.map_or(0, |record| record.batch.job);
        match self.record::<(u64, Duration)>(&schema::absence(queue, id)).await {
            Ok(Some(noted)) if noted.0 == job => Ok(noted),
            Ok(_) | Err(Error::Damaged(_)) => Ok((job, Duration::ZERO)),
            Err(error) => Err(error),
        }
    }
}

impl Term {
    /// Saves a waiting batch's body again. It does nothing with any other bytes, or once the batch has its outcome.
    pub async fn save_body_again(&self, queue: &str, id: BatchId, body: Bytes) -> Result<(), Error> {
        let queue = QueueName::from(queue);
        self.run(|writer| async move { writer.save_body_again(&queue, id, body).await }).await
    }

    /// Call it after [`Error::BodyLost`]. It returns as soon as the body may exist again. If every holder and the archive
    /// keep saying that they have no copy, it cancels the batch, which would otherwise hold its queue for good.
    /// The time that they have said so adds up over all calls, and all terms, until [`Term::forget_absence`].
    pub async fn wait_for_lost_body(&self, queue: &str, id: BatchId) -> Result<(), Error> {
        let ledger = &self.writer.ledger;
        let (key, (job, mut absent_for)) = (schema::absence(queue, id), ledger.absence(queue, id).await?);
        let first_waiting = ledger.standing(queue).await?.progress.last_published + 1;
        let outdated = schema::absence(queue, 0)..schema::absence(queue, first_waiting.min(id));
        let mut looked_at = Instant::now();
        while absent_for < ABSENCE_MAX {
            sleep(POLL_PERIOD).await;
            match ledger.body(queue, id).await {
                // An archive that is not mounted has no copy to show either.
                Err(Error::BodyLost(..)) if ledger.archive_outage().is_none() => {}
                Err(_) => return Ok(()),
                Ok(_) => return self.forget_absence(queue, id).await,
            }
            absent_for += std::mem::replace(&mut looked_at, Instant::now()).elapsed().min(POLL_TIME_MAX);
            let note = self.writer.fenced().delete(outdated.clone()).put(&key, encode(&(job, absent_for)));
            if let Err(error) = ledger.commit(&note).await {
                tracing::debug!(queue, batch = id, %error, "cannot note for how long the body has been absent");
            }
        }
        tracing::error!(queue, batch = id, "no copy of the body has turned up, so the batch fails");
        self.cancel(queue, id).await.map(drop)
    }

    /// Call it once a batch's body has been read, so that a later loss gets the whole time. The note of a cancelled batch
    /// stays, since it may say why that batch fails.
    pub async fn forget_absence(&self, queue: &str, id: BatchId) -> Result<(), Error> {
        let (ledger, key) = (&self.writer.ledger, schema::absence(queue, id));
        if ledger.get(&key).await?.is_some() && ledger.batch(queue, id).await?.is_some_and(|it| !it.is_cancelled()) {
            ledger.commit(&self.writer.fenced().delete(only(&key))).await?;
        }
        Ok(())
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
