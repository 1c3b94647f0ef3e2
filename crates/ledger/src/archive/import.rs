//! Bringing a store that has gone back, or is empty, forward to the archive's last entry.
//!
//! An import erases the store and writes the archive's state, as a restore does a backup's. But it changes no revision and
//! skips no id, so to everyone else the ledger is the one that they knew. Coordinators that find an import under way all
//! join it, and make the same writes under the same fence. So they do not depose each other, and a crash stops nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::state::{SINGLE_KEYS, State};
use super::{Archive, BodyName, Entry, Fault, Parts, Shelf};
use crate::backup::{BulkWrites, restore_fence};
use crate::high_water::Mark;
use crate::revision::Revision;
use crate::rollback::ProgressKeys;
use crate::schema::{
    self, ARCHIVE_BEHIND, ARCHIVE_SLOT, BINDING, Binding, EPOCH, HALT, IMPORTING, LastRestore, RESTORE, RESTORING,
    REVISION, Record, SEAT, Seat, decode, encode,
};
use crate::store::{Transaction, only};
use crate::{Error, Halt, Ledger};

impl Ledger {
    /// Takes one step towards the state at `slot`, from the store that has `keys`. The caller compares again.
    pub(super) fn import(
        &self,
        archive: &Arc<Archive>,
        keys: &ProgressKeys,
        slot: u64,
        entry: &Entry,
    ) -> BoxFuture<'static, Result<(), Error>> {
        // A reader that gives up must not leave the work half done, or a crowd of readers would each begin it.
        let (ledger, archive, keys, entry) = (self.clone(), archive.shelf(entry.ledger), keys.clone(), entry.clone());
        let import = async move {
            let _importing = archive.watch.importing.lock().await;
            // Another import may have ended meanwhile, and have left the store with the very same keys.
            let is_still_last =
                archive.archive.probe().await.is_ok_and(|tail| tail.is_some_and(|tail| tail.slot == slot));
            if !is_still_last || ledger.progress_keys().await? != keys {
                return Ok(());
            }
            ledger.import_alone(&archive, &keys, slot, &entry).await
        };
        tokio::spawn(import).map(|ended| ended.unwrap_or_else(|stop| Err(Error::Unavailable(stop.to_string())))).boxed()
    }

    async fn import_alone(&self, archive: &Shelf, keys: &ProgressKeys, slot: u64, entry: &Entry) -> Result<(), Error> {
        let store = keys.mark()?;
        let state = archive.state_at(slot).await.map_err(|fault| {
            archive.watch.known().compare_fault = Some(fault.clone());
            archive.error(fault)
        })?;
        // A restore's epoch is its clock, so one that has changed nothing since may be the later, whatever its epoch.
        let is_only_restored = store.restore != entry.mark.restore && store.revision.number == 0;
        if store.restore.epoch > entry.mark.restore.epoch || is_only_restored {
            // Whoever restored an older backup has said that these ids may have been given out.
            if store.restore.last_ids.first_beyond(&entry.mark.last_ids).is_some() {
                let restore =
                    LastRestore { epoch: store.restore.epoch.max(entry.mark.restore.epoch) + 1, ..store.restore };
                return self.skip_in_archive(archive, (slot, entry), state, restore).await;
            }
        } else if self.has_acknowledged_other_changes(keys, &store, &state, &entry.mark).await? {
            let last_ids = store.last_ids.raised_to(&entry.mark.last_ids);
            return Err(match keys.record::<Halt>(HALT)? {
                Some(halt) if last_ids.first_beyond(&halt.last_ids).is_none() => Error::WentBack(halt),
                _ => self.halt(keys, &entry.mark, "it has other changes than its archive".into(), last_ids).await,
            });
        }
        if self.is_of_a_rival(&entry.mark) {
            archive.watch.known().rival_seen_at = Some(Instant::now());
        }
        self.rescue_bodies(archive, &state).await?;
        let Some(fenced) = self.claim_for_import(keys, slot, entry).await? else { return Ok(()) };
        let (held, archived) = (store.revision.number, entry.mark.revision.number);
        tracing::warn!(held, archived, "the ledger lacks changes that its archive has; replaying the archive");
        match self.write_state(archive, &fenced, (slot, entry), state).await {
            Err(Error::Deposed) => Ok(()), // Another coordinator has ended the import, or has begun a later one.
            written => written,
        }
    }

    /// Once a lone coordinator has led, it makes every change itself. So its high-water mark has them all, even if its disk has gone back.
    fn is_of_a_rival(&self, archived: &Mark) -> bool {
        let own = self.high_water.mark();
        let has_led_alone = self.is_embedded && self.last_bid.load(Relaxed) > 0;
        has_led_alone && archived.restore == own.restore && archived.revision.number > own.revision.number
    }

    /// Whether erasing the store would take back something that a client may have been told.
    async fn has_acknowledged_other_changes(
        &self,
        keys: &ProgressKeys,
        store: &Mark,
        state: &State,
        archived: &Mark,
    ) -> Result<bool, Error> {
        if store.restore != archived.restore {
            // The restore that the archive has had since took changes back on purpose, but it had to skip their ids.
            return Ok(store.last_ids.first_beyond(&archived.restore.last_ids).is_some());
        }
        let archive = state.as_ledger();
        let is_archived = async |revision: Revision| {
            let is_reached = revision.number <= archived.revision.number;
            Ok::<_, Error>(is_reached && !archive.has_forked_from(revision, archived.revision).await?)
        };
        if is_archived(store.revision).await? {
            return Ok(false);
        }
        // Only the last change can have been kept from clients, and only if the store was waiting for the archive.
        let before_last = self.record(&schema::revision(store.revision.number.saturating_sub(1))).await?;
        Ok(keys.has(ARCHIVE_BEHIND) || !is_archived(before_last.unwrap_or_default()).await?)
    }

    /// Gives the archive each waiting body of which only the store has a sound copy, before the store is erased.
    async fn rescue_bodies(&self, archive: &Shelf, state: &State) -> Result<(), Error> {
        for (queue, id, Record { batch, .. }) in state.waiting().await? {
            let Ok(Some(own)) = self.record::<Record>(&schema::batch(&queue, id)).await else { continue };
            if (own.batch.job, own.batch.digest) == (batch.job, batch.digest)
                && matches!(archive.body(&queue, &batch).await, Err(Fault::Damaged(_)))
                && let Some(chunks) = match self.chunks_in_store(&queue, own).await? {
                    None => self.held_chunks(&queue, own).await?,
                    found => found,
                }
            {
                let parts = Parts::new(archive.clone(), BodyName::of(&queue, &batch));
                parts.write_whole(&own.batch, chunks.concat().into()).await.map_err(|fault| archive.error(fault))?;
            }
        }
        Ok(())
    }

    /// Erases the store and takes its seat, or joins an import of the same entry. `None` if the store has changed.
    async fn claim_for_import(
        &self,
        keys: &ProgressKeys,
        slot: u64,
        entry: &Entry,
    ) -> Result<Option<Transaction>, Error> {
        let importing = encode(&(slot, entry.mark.revision));
        let fence = |seat| restore_fence(seat).check(IMPORTING, Some(importing.clone()));
        // A late bid can take the seat of a store that has gone back to the middle of an import, which then begins again.
        if keys.get(IMPORTING) == Some(&importing)
            && let Some(seat) = self.get(RESTORING).await?
            && self.get(SEAT).await?.as_ref() == Some(&seat)
        {
            return Ok(Some(fence(seat)));
        }
        let epoch = self.epoch_above(entry.epoch).await?;
        let mine = encode(&Seat::Vacant { epoch });
        let mut claim = Transaction::default();
        for key in [REVISION, RESTORE, IMPORTING, ARCHIVE_BEHIND] {
            claim = claim.check(key, keys.get(key).cloned());
        }
        let binding = self.get(BINDING).await?;
        if (binding == Some(encode(&Binding::Restoring))) != keys.has(IMPORTING) {
            return Ok(None);
        }
        claim = claim.check(BINDING, binding);
        claim.deletes.extend(schema::contents().into_iter().chain([schema::restore_steps()]));
        claim.deletes.extend(SINGLE_KEYS.into_iter().filter(|&key| key != BINDING).map(only));
        claim.deletes.extend([ARCHIVE_SLOT, ARCHIVE_BEHIND].map(only));
        let claim = claim.put(BINDING, encode(&Binding::Restoring)).put(IMPORTING, importing.clone());
        let claim = claim.put(EPOCH, encode(&epoch));
        let is_claimed = self.commit(&claim.put(SEAT, mine.clone()).put(RESTORING, mine.clone())).await?;
        Ok(is_claimed.then(|| fence(mine)))
    }

    /// An epoch above `known`, the seat's, and any that workers may have seen. No ledger goes through a term a
    /// millisecond, so the clock is above them all.
    pub(super) async fn epoch_above(&self, known: u64) -> Result<u64, Error> {
        let seat = self.get(SEAT).await?.and_then(|seat| decode::<Seat>(SEAT, &seat).ok());
        Ok((self.options.new_id)().made_ms.max(known).max(seat.map_or(0, |seat| seat.epoch())).saturating_add(1))
    }

    async fn write_state(
        &self,
        archive: &Shelf,
        fenced: &Transaction,
        (slot, entry): (u64, &Entry),
        state: State,
    ) -> Result<(), Error> {
        for (queue, id, record) in state.waiting().await? {
            let record = self.write_body(archive, fenced, slot, &queue, record).await?;
            state.apply(Transaction::default().put(schema::batch(&queue, id), encode(&record)));
        }
        let (singles, rest): (Vec<_>, Vec<_>) =
            state.entries().into_iter().partition(|(key, _)| SINGLE_KEYS.contains(&key.as_str()));
        let mut writes = BulkWrites::new(self, fenced.clone());
        for (key, value) in rest {
            writes.put(key, value).await?;
        }
        let open = Transaction { puts: singles, ..writes.finish().await? };
        let mut open = open.put(ARCHIVE_SLOT, encode(&slot)).delete(only(IMPORTING));
        // A coordinator whose mark is beyond the archive too halts the ledger again.
        let halt = self.record::<Halt>(HALT).await?;
        if halt.is_none_or(|halt| halt.last_ids.first_beyond(&entry.mark.last_ids).is_none()) {
            open = open.delete(only(HALT));
        }
        Ok(self.commit(&open).await.map(drop)?)
    }

    /// Copies a waiting batch's body to the store, and returns the batch's record as the store is to have it.
    async fn write_body(
        &self,
        archive: &Shelf,
        fenced: &Transaction,
        slot: u64,
        queue: &str,
        mut record: Record,
    ) -> Result<Record, Error> {
        let is_still_last =
            async || archive.archive.probe().await.is_ok_and(|tail| tail.is_some_and(|tail| tail.slot == slot));
        match archive.body(queue, &record.batch).await {
            Ok((seed, body)) => {
                record.chunks = self.put_body(fenced, queue, record.upload, body).await?;
                record.batch.seed = seed;
            }
            // The batch keeps its id, and has no body: it can get no proof, and waits for a cancel.
            Err(fault @ Fault::Damaged(_)) if is_still_last().await => {
                tracing::error!("{}", archive.describe(&fault));
                record.chunks = 0;
            }
            Err(fault) => return Err(archive.error(fault)),
        }
        Ok(record)
    }
}
