//! The batches that a standby has read ahead, or is reading.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio_util::task::AbortOnDropHandle;
use tutti_records::{Batch, BatchId, BodyRef, QueueName};

use super::job::Loaded;

/// The bodies that a standby holds have this many bytes in all, or are a single one. Their inputs come on top.
pub(super) const BODY_BYTES_MAX: u32 = 256 << 20;

pub(crate) struct ReadAhead {
    pub(super) readings: Mutex<BTreeMap<(QueueName, BatchId), Reading>>,
    /// A permit for each byte.
    pub(super) room: Arc<Semaphore>,
}

pub(super) struct Reading {
    /// Gives `None` after any trouble. A leader then reads the batch itself, and deals with that.
    pub(super) task: AbortOnDropHandle<Option<Read>>,
    /// Once this is dropped the task waits for no room, since a leader's scheduler bounds what it loads.
    pub(super) needs_room: oneshot::Sender<()>,
}

pub(super) struct Read {
    pub(super) record: Batch,
    pub(super) body: Option<BodyRef>,
    pub(super) loaded: Arc<Loaded>,
    pub(super) _room: Option<OwnedSemaphorePermit>,
}

impl ReadAhead {
    pub fn new() -> Self {
        ReadAhead { readings: Mutex::default(), room: Semaphore::new(BODY_BYTES_MAX as usize).into() }
    }

    /// The batch with this record and this body, if it has been read ahead or is being read. A body that was sent again may
    /// have another seed.
    pub(super) async fn take(
        &self,
        queue: &QueueName,
        id: BatchId,
        record: &Batch,
        body: Option<BodyRef>,
    ) -> Option<Arc<Loaded>> {
        let Reading { task, needs_room } = self.readings.lock().remove(&(queue.clone(), id))?;
        drop(needs_room);
        task.await.ok()?.filter(|read| read.record == *record && read.body == body).map(|read| read.loaded)
    }
}
