//! Giving a seed back to a waiting batch whose record came from the archive while its body could not be read.

use super::writer::Writer;
use crate::archive::{BodyName, Found, Parts};
use crate::schema::{self, Record, encode};
use crate::store::Transaction;
use crate::{Batch, BatchId, Error, Seed};

impl Writer {
    /// See [`crate::Term::seed_of`]. `None` if the batch may get no new seed, and so is cancelled.
    pub(super) async fn restore_seed(&self, name: &str, id: BatchId) -> Result<Option<Seed>, Error> {
        let has_outcome = || Error::Refused(format!("batch {id} does not wait for an outcome"));
        let record = *self.queue(&*self.head.lock().await, name)?.backlog.get(&id).ok_or_else(has_outcome)?;
        if record.batch.seed.is_some() {
            return Ok(record.batch.seed);
        }
        let Some(seed) = self.archived_or_new_seed(name, id, record).await? else {
            return self.cancel(name.into(), id).await.map(|_| None);
        };

        let mut head = self.head.lock().await;
        let mut queue = self.queue(&head, name)?;
        let record = queue.backlog.get_mut(&id).ok_or_else(has_outcome)?;
        if let Some(saved) = record.batch.seed.replace(seed) {
            return Ok(Some(saved));
        }
        let writes = Transaction::default().put(schema::batch(name, id), encode(record));
        self.advance_queue(&mut head, &queue, writes).await?;
        Ok(Some(seed))
    }

    /// A new seed is drawn only for a body that can be read. Any other body may yet turn up, and its seed with it.
    /// A batch from before a restore gets none: it may have been proven with its first, and an id has only one proof.
    async fn archived_or_new_seed(&self, queue: &str, id: BatchId, record: Record) -> Result<Option<Seed>, Error> {
        if let Some(seed) = self.archived_seed(queue, &record.batch).await? {
            return Ok(Some(seed));
        }
        let body = self.ledger.body(queue, id).await?.ok_or(Error::Deposed)?;
        // An archive that is not mounted shows no seed either.
        self.confirm_with_archive().await?;
        if let Some(outage) = self.ledger.archive_outage() {
            return Err(Error::Archive(outage));
        }
        // The body may have come from the archive just now.
        let archived = self.archived_seed(queue, &record.batch).await?;
        if archived.is_some() || self.predates_restore(queue, id) {
            return Ok(archived);
        }
        let batch = Batch { seed: Some(Seed::random()), ..record.batch };
        if let Some(archive) = &self.shelf {
            let parts = Parts::new(archive.clone(), BodyName::of(queue, &batch));
            parts.write_whole(&batch, body).await.map_err(|fault| archive.error(fault))?;
        }
        Ok(batch.seed)
    }

    async fn archived_seed(&self, queue: &str, batch: &Batch) -> Result<Option<Seed>, Error> {
        let Some(archive) = &self.shelf else { return Ok(None) };
        Ok(match archive.seed(queue, batch).await.map_err(|fault| archive.error(fault))? {
            Found::Sound(seed) => Some(seed),
            Found::Absent | Found::Damaged(_) => None,
        })
    }
}
