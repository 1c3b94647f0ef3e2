//! What a restore's plan must provide for the batches that wait in it, besides their records: keys and bodies.

use super::plan::Sources;
use super::records::Records;
use crate::{Error, QueueRecord, schema};

impl Sources {
    /// Fails if a batch would wait under keys that one source has in service, and that another has taken out or replaced.
    pub(super) fn check_keys_in_service(&self, archived: &Records, planned: &Records) -> Result<(), Error> {
        for (queue, id, record) in planned.waiting()? {
            let keys_in = |records: &Records| {
                let sets = records.get::<QueueRecord>(&schema::queue(&queue))?.map(|queue| queue.sets);
                let sets = sets.filter(|sets| sets.in_service().any(|set| set == record.batch.key_set));
                Ok::<_, Error>(sets.map(|sets| sets[record.batch.key_set].manifest))
            };
            for source in [archived, &self.store.records].into_iter().chain(self.backup()).chain(&self.unnamed) {
                let own = keys_in(source)?;
                if source.record_of(&queue, id, &record)?.is_some() && own.is_some() && own != keys_in(planned)? {
                    return Err(Error::Unchanged(format!(
                        "batch {id} of `{queue}` waits under keys that another copy of the ledger has changed, so nothing was \
                         restored. Go on from the copy in which it waits, let it finish or cancel it, and then restore again"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Whether the backup has the body of a batch that waits in the store without one.
    pub(super) fn backup_adds_a_body(&self) -> Result<bool, Error> {
        for (queue, id, record) in self.backup().map(Records::waiting).transpose()?.unwrap_or_default() {
            let lacks_body = self.store.records.record_of(&queue, id, &record)?.is_some_and(|own| own.chunks == 0);
            if lacks_body && record.batch.bytes > 0 && !self.store.records.has(&schema::outcome(&queue, id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
