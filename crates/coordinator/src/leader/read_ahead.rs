//! A standby reads and splits the batches that are being proven, so that it has them in memory if it comes to lead.
//! journal/seal.md says what that gains and costs.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;
use tracing::info;
use tutti_ledger::{Batch, BatchId, Progress, QueueName};

use super::TermContext;
use super::job::Loaded;
use super::readings::{BODY_BYTES_MAX, Read, Reading};

/// A new leader loads a smaller body while its workers are still joining it.
const BODY_BYTES_MIN: u64 = 1 << 20;

impl TermContext {
    /// Drops the batches that wait no longer. A standby also begins to read those that a new leader would start on.
    pub fn read_ahead(self: &Arc<Self>, progress: &BTreeMap<QueueName, Progress>, is_standby: bool) {
        let waiting = |progress: &Progress| progress.last_published + 1..=progress.last_accepted;
        let mut readings = self.read_ahead.readings.lock();
        readings.retain(|(queue, id), _| progress.get(queue).is_some_and(|progress| waiting(progress).contains(id)));
        if !is_standby {
            return;
        }
        for (queue, progress) in progress {
            for id in waiting(progress).take(self.config.tuning.batches_at_once) {
                readings.entry((queue.clone(), id)).or_insert_with(|| {
                    let (needs_room, is_wanted) = oneshot::channel();
                    let task = tokio::spawn(self.clone().read_within_room(queue.clone(), id, is_wanted));
                    Reading { task: AbortOnDropHandle::new(task), needs_room }
                });
            }
        }
    }

    async fn read_within_room(
        self: Arc<Self>,
        queue: QueueName,
        id: BatchId,
        is_wanted: oneshot::Receiver<()>,
    ) -> Option<Read> {
        let is_worth_it = |record: &Batch| record.bytes >= BODY_BYTES_MIN && !record.is_cancelled();
        let record = self.ledger.batch(&queue, id).await.ok()?.filter(is_worth_it)?;
        let permits = record.bytes.min(BODY_BYTES_MAX.into()) as u32;
        let room = tokio::select! {
            room = self.read_ahead.room.clone().acquire_many_owned(permits) => room.ok(),
            _ = is_wanted => None,
        };
        let sets = self.ledger.queue(&queue).await.ok()?.sets;
        let keys = self.keyring.open_soon(&sets[record.key_set]).await.ok()?;
        let loaded = Loaded::read(&self.ledger, keys, (&queue, id, &record), record.seed?, false).await.ok()?;
        info!(%queue, batch = id, "read ahead");
        Some(Read { record, loaded, _room: room })
    }
}
