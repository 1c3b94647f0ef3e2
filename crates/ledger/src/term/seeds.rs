//! Giving a seed back to a waiting batch whose record came from the archive while its body could not be read.

use super::writer::Writer;
use crate::archive::{BodyName, Found, Parts};
use crate::schema::{self, Record, encode};
use crate::store::Transaction;
use crate::{Batch, BatchId, Error, Seed};

impl Writer {
    /// See [`crate::Term::seed_of`].
    pub(super) async fn restore_seed(&self, name: &str, id: BatchId) -> Result<Seed, Error> {
        let has_outcome = || Error::Refused(format!("batch {id} does not wait for an outcome"));
        let record = *self.queue(&*self.head.lock().await, name)?.backlog.get(&id).ok_or_else(has_outcome)?;
        if let Some(saved) = record.batch.seed {
            return Ok(saved);
        }
        let seed = self.archived_or_new_seed(name, id, record).await?;

        let mut head = self.head.lock().await;
        let mut queue = self.queue(&head, name)?;
        let record = queue.backlog.get_mut(&id).ok_or_else(has_outcome)?;
        if let Some(saved) = record.batch.seed.replace(seed) {
            return Ok(saved);
        }
        let writes = Transaction::default().put(schema::batch(name, id), encode(record));
        self.advance_queue(&mut head, &queue, writes).await?;
        Ok(seed)
    }

    /// A new seed is drawn only for a body that can be read. Any other body may yet turn up, and its seed with it.
    async fn archived_or_new_seed(&self, queue: &str, id: BatchId, record: Record) -> Result<Seed, Error> {
        if let Some(archive) = &self.shelf
            && let Found::Sound(seed) =
                archive.seed(queue, &record.batch).await.map_err(|fault| archive.error(fault))?
        {
            return Ok(seed);
        }
        let body = self.ledger.body(queue, id).await?.ok_or(Error::Deposed)?;
        let seed = Seed::random();
        if let Some(archive) = &self.shelf {
            let keep = async {
                // The body may have come from the archive just now.
                if let Found::Sound(drawn) = archive.seed(queue, &record.batch).await? {
                    return Ok(drawn);
                }
                let batch = Batch { seed: Some(seed), ..record.batch };
                Parts::new(archive.clone(), BodyName::of(queue, &batch)).write_whole(&batch, body).await.map(|()| seed)
            };
            return keep.await.map_err(|fault| archive.error(fault));
        }
        Ok(seed)
    }
}
