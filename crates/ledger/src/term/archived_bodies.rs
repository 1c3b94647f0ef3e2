//! Which bodies a term puts in the archive, and when they leave it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard, Weak};

use bytes::Bytes;

use super::head::Head;
use super::writer::Writer;
use crate::archive::{BodyName, Fault, Offered, Parts, Shelf};
use crate::store::Transaction;
use crate::{Batch, BatchId, Error, LastIds, QueueName};

/// The names that this term has written under or inherited.
pub type OwnBodies = BTreeMap<BodyName, OwnBody>;

/// Waiting batches whose bodies the archive has whole.
pub type Exported = BTreeSet<(QueueName, BatchId)>;

#[derive(Default)]
pub struct OwnBody {
    /// Its parts, while an upload holds those.
    parts: Weak<Parts>,
    /// Whether it has been seen to wait under an id. If it waits no more, it then has its outcome.
    has_waited: bool,
}

/// What became of the archive's copy of a body that is about to get its id.
pub struct BodyCopy {
    /// Keeps the copy from being deleted.
    _parts: Option<Arc<Parts>>,
    /// `None` if it was not tried.
    written: Option<Result<(), Fault>>,
    /// [`Writer::catch_ups`] before it was written.
    catch_ups: u64,
}

impl Writer {
    /// `None` if there is no archive, or it is behind.
    pub(super) fn archived_parts(&self, name: BodyName) -> Option<Arc<Parts>> {
        let archive = self.shelf.as_ref().filter(|_| self.is_archiving.load(Relaxed));
        archive.map(|archive| self.parts(archive, name))
    }

    /// Writes what the archive lacks of a new batch's body. By default the batch is not saved without that.
    pub(super) async fn archive_body(
        &self,
        queue: &str,
        batch: &Batch,
        body: &Bytes,
        offered: &Offered,
    ) -> Result<BodyCopy, Error> {
        let catch_ups = self.catch_ups.load(Relaxed);
        let (Some(archive), Some(parts)) = (&self.shelf, self.archived_parts(BodyName::of(queue, batch))) else {
            return Ok(BodyCopy { _parts: None, written: None, catch_ups });
        };
        match parts.finish(batch, body.clone(), offered).await {
            Err(fault) if !archive.is_dispensable => {
                archive.note_write_fault(&fault);
                archive.watch.known().body_fault = Some(fault.clone());
                let refusal = (fault.clone(), batch.bytes, self.ledger.high_water.mark().last_ids.of(queue));
                archive.watch.known().refused_bodies.insert(queue.into(), refusal);
                self.ledger.note_refused_body();
                Err(archive.error(fault))
            }
            written => {
                archive.watch.known().body_fault = None;
                archive.watch.known().refused_bodies.remove(queue);
                Ok(BodyCopy { _parts: Some(parts), written: Some(written), catch_ups })
            }
        }
    }

    /// Call it with the head locked, just before the change that saves the batch. No entry may name a body that the
    /// archive lacks.
    pub(super) async fn require_body(
        &self,
        head: &mut Head,
        copy: &BodyCopy,
        (queue, batch, body): (&str, &Batch, &Bytes),
    ) -> Result<(), Error> {
        let Some(archive) = self.shelf.as_ref().filter(|_| head.archived.is_some()) else { return Ok(()) };
        let written = match copy.written.clone() {
            Some(written) if written.is_err() || copy.catch_ups == self.catch_ups.load(Relaxed) => written,
            // The archive has caught up since, and that gave it only the bodies that had ids.
            _ => self.write_afresh(archive, queue, batch, body.clone()).await,
        };
        match written {
            Ok(()) => Ok(()),
            Err(fault) => self.go_on_without_archive(head, archive, fault).await,
        }
    }

    /// Copies the waiting bodies that the archive lacks, or has damaged, from the store. The outer error is the store's.
    pub(super) async fn export_bodies(&self, archive: &Shelf) -> Result<Result<Exported, Fault>, Error> {
        self.export_bodies_since(archive, None).await
    }

    /// Given what an `earlier` export returned, this reads nothing from the archive, and copies every other body.
    pub(super) async fn export_bodies_since(
        &self,
        archive: &Shelf,
        earlier: Option<Exported>,
    ) -> Result<Result<Exported, Fault>, Error> {
        let mut exported = Exported::new();
        let mut waiting = self.ledger.waiting(|queue| !self.damaged.contains_key(queue)).await?;
        for damaged in self.damaged.keys() {
            match self.ledger.waiting(|queue| *queue == **damaged).await {
                Err(Error::Damaged(_)) => {}
                readable => waiting.extend(readable?),
            }
        }
        for (queue, id, record) in waiting {
            let is_there = match &earlier {
                Some(earlier) => earlier.contains(&(queue.clone(), id)),
                None => match archive.check_body(&queue, &record.batch).await {
                    Ok(()) => true,
                    Err(Fault::Damaged(_)) => false,
                    Err(fault) => return Ok(Err(fault)),
                },
            };
            if !is_there {
                let body = match self.ledger.stored_body(&queue, id, record).await {
                    Ok(Some(body)) => body,
                    Ok(None) | Err(Error::BodyLost(..)) => continue,
                    Err(error) => return Err(error),
                };
                if let Err(fault) = self.write_afresh(archive, &queue, &record.batch, body).await {
                    return Ok(Err(fault));
                }
            }
            exported.insert((queue, id));
        }
        Ok(Ok(exported))
    }

    /// Writes a body in new parts, since those of its upload may count a lost one as written.
    async fn write_afresh(&self, archive: &Shelf, queue: &str, batch: &Batch, body: Bytes) -> Result<(), Fault> {
        let name = BodyName::of(queue, batch);
        let own = self.parts(archive, name.clone());
        let _writing = own.deleting.read().await;
        Parts::new(archive.clone(), name).write_whole(batch, body).await
    }

    /// Deletes the bodies that this term has published, or has not saved.
    pub(super) async fn delete_own_bodies(&self, archive: &Shelf) -> Result<Result<(), Fault>, Error> {
        let head = self.head.lock().await;
        // The archive's own state still needs a body until it has the outcome.
        if head.archived.is_none() {
            return Ok(Ok(()));
        }
        let (queues, mut needed) = (self.uploads().queues(), BTreeSet::new());
        for queue in queues {
            needed
                .extend(self.queue(&head, &queue)?.backlog.values().map(|record| BodyName::of(&queue, &record.batch)));
        }
        let (mut unused, mut are_all_published) = (Vec::new(), true);
        for (name, own) in self.own_bodies().iter_mut() {
            if needed.contains(name) {
                own.has_waited = true;
            } else if own.parts.strong_count() == 0 {
                are_all_published &= own.has_waited;
                let parts = Parts::new(archive.clone(), name.clone());
                own.parts = Arc::downgrade(&parts);
                let deleting = parts.deleting.clone().try_write_owned().expect("nobody else has these parts yet");
                unused.push((name.clone(), parts, deleting));
            }
        }
        drop(head);
        if !are_all_published {
            // This process may have been resumed from a snapshot, after one of these uploads had got its id. The log then has
            // entries that this term has not written.
            let tail = match archive.archive.probe().await {
                Ok(tail) => tail,
                Err(fault) => return Ok(Err(fault)),
            };
            let own_slot = self.head.lock().await.archived.as_ref().map(|level| level.slot);
            if tail.is_none_or(|tail| Some(tail.slot) > own_slot) {
                return Ok(Ok(()));
            }
        }
        for (name, parts, _deleting) in unused {
            if let Err(fault) = archive.delete_body(&name).await {
                return Ok(Err(fault));
            }
            let mut own = self.own_bodies();
            if Arc::strong_count(&parts) == 1 {
                own.remove(&name);
            }
        }
        Ok(Ok(()))
    }

    /// Takes over the bodies that other terms have left, so that [`Writer::delete_own_bodies`] deletes them.
    ///
    /// Another process may think that it leads, and be about to save one. But once this term has taken a slot after
    /// the listing, no term that began before the listing can take another.
    pub(super) async fn adopt_stray_bodies(&self, archive: &Shelf) -> Result<Result<(), Fault>, Error> {
        let mut strays = match archive.body_names().await {
            Ok(names) => names,
            Err(fault) => return Ok(Err(fault)),
        };
        strays.retain(|name| !self.own_bodies().contains_key(name) && !self.damaged.contains_key(&name.queue));
        if !strays.is_empty() {
            let mut head = self.head.lock().await;
            self.advance(&mut head, Transaction::default(), LastIds::default()).await?;
            for name in strays.into_iter().filter(|_| head.archived.is_some()) {
                self.own_bodies().entry(name).or_default();
            }
        }
        Ok(Ok(()))
    }

    fn parts(&self, archive: &Shelf, name: BodyName) -> Arc<Parts> {
        let mut own = self.own_bodies();
        own.get(&name).and_then(|own| own.parts.upgrade()).unwrap_or_else(|| {
            let parts = Parts::new(archive.clone(), name.clone());
            own.entry(name).or_default().parts = Arc::downgrade(&parts);
            parts
        })
    }

    fn own_bodies(&self) -> MutexGuard<'_, OwnBodies> {
        self.own_bodies.lock().expect("no holder of the lock panics")
    }
}
