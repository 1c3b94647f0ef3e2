//! Working out a queue's damaged record or standing, from an archive that is behind and the store's later batches.

use super::plan::Sources;
use super::records::{Kind, Records};
use crate::schema::{self, Record, Standing};
use crate::{Error, QueueRecord, census};

impl Sources {
    /// Gives `state` those of the store's damaged records and standings that can be known for certain.
    pub(super) fn rebuild_damaged_queues(&self, state: &mut Records) -> Result<(), Error> {
        if self.store.damaged.is_empty() || !self.archive_lacks_only_batches()? {
            return Ok(());
        }
        let (archived, _) = Records::of_history(&self.history)?;
        for (key, value) in self.store.damaged.iter().filter_map(|key| archived.0.get_key_value(key)) {
            match Kind::of(key)? {
                Kind::Queue(_) => _ = state.0.insert(key.clone(), value.clone()),
                Kind::Standing(queue) => state.put(key.clone(), &self.standing_since(&archived, queue)?),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether each change that the archive lacks is seen to have saved a batch or published an outcome, and so changed no queue.
    fn archive_lacks_only_batches(&self) -> Result<bool, Error> {
        let ((archived, is_whole), own, last) =
            (Records::of_history(&self.history)?, self.keys.mark()?, self.archived());
        let mut changes = 0;
        for key in self.store.records.0.keys().filter(|key| !archived.has(key)) {
            changes += u64::from(match Kind::of(key)? {
                Kind::Batch(queue, id) => id > archived.progress(queue)?.last_accepted,
                Kind::Outcome(queue, id) => id > archived.progress(queue)?.last_published,
                _ => false,
            });
        }
        Ok(is_whole && own.restore == last.restore && own.revision.number == last.revision.number + changes)
    }

    /// The archive's standing, moved past the store's later batches and outcomes. None of those counts as late.
    fn standing_since(&self, archived: &Records, queue: &str) -> Result<Standing, Error> {
        let store = &self.store.records;
        let Standing { mut progress, mut tips, deadlines_missed } = archived.or_default(&schema::standing(queue))?;
        let sets = archived.get::<QueueRecord>(&schema::queue(queue))?.map(|record| record.sets);
        while store.has(&schema::batch(queue, progress.last_accepted + 1)) {
            progress.last_accepted += 1;
        }
        for id in progress.last_published + 1..=progress.last_accepted {
            let key = schema::outcome(queue, id);
            // A restore has written this one before its turn, and has moved the tips past it.
            if !archived.has(&key) {
                let Some(outcome) = store.0.get(&key) else { break };
                let missing = || census::missing(&schema::batch(queue, id));
                let Record { batch, .. } = store.get(&schema::batch(queue, id))?.ok_or_else(missing)?;
                let set = sets.as_ref().and_then(|sets| sets.of_batch(id, batch.key_set)).ok_or_else(missing)?;
                let tip = tips.entry(set.chain).or_default();
                *tip = tip.after(id, batch.link, (self.is_proof)(&schema::verify_checksum(&key, outcome)?));
            }
            progress.last_published = id;
        }
        Ok(Standing { progress, tips, deadlines_missed })
    }
}
