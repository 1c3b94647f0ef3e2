//! A standby reads and splits the batches that are being proven, so that it has them in memory if it comes to lead.
//! journal/seal.md says what that gains and costs.

use std::sync::Arc;

use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;
use tracing::info;
use tutti_ledger::View;
use tutti_records::{BatchId, QueueName};

use super::TermContext;
use super::job::Loaded;
use super::readings::{BODY_BYTES_MAX, Read, Reading};

/// A new leader loads a smaller body while its workers are still joining it.
const BODY_BYTES_MIN: u64 = 1 << 20;

impl TermContext {
    /// Drops the batches that wait no longer. A standby also begins to read those that a new leader would start on.
    pub fn read_ahead(self: &Arc<Self>, view: &View, is_standby: bool) {
        let mut readings = self.read_ahead.readings.lock();
        readings.retain(|(queue, id), _| view.state().batch(queue, *id).is_some());
        if !is_standby {
            return;
        }
        for queue in view.state().busy_queues() {
            for (id, _) in view.state().batches(queue).take(self.config.tuning.batches_at_once) {
                readings.entry((queue.clone(), id)).or_insert_with(|| {
                    let (needs_room, is_wanted) = oneshot::channel();
                    let task = tokio::spawn(self.clone().read_within_room(view.clone(), queue.clone(), id, is_wanted));
                    Reading { task: AbortOnDropHandle::new(task), needs_room }
                });
            }
        }
    }

    async fn read_within_room(
        self: Arc<Self>,
        view: View,
        queue: QueueName,
        id: BatchId,
        is_wanted: oneshot::Receiver<()>,
    ) -> Option<Read> {
        let record = *view.state().batch(&queue, id).filter(|it| it.bytes >= BODY_BYTES_MIN && !it.is_cancelled())?;
        let permits = record.bytes.min(BODY_BYTES_MAX.into()) as u32;
        let room = tokio::select! {
            room = self.read_ahead.room.clone().acquire_many_owned(permits) => room.ok(),
            _ = is_wanted => None,
        };
        let sets = &view.state().queue(&queue)?.sets;
        let keys = self.keyring.open_soon(&sets[record.key_set]).await.ok()?;
        let head_start = self.head_starts.take(view.state().body(&queue, id)?.upload, &keys).await;
        let loaded = Loaded::read_from(head_start, &view, keys, (&queue, id, &record), false).await.ok()?;
        info!(%queue, batch = id, "read ahead");
        Some(Read { record, body: view.state().body(&queue, id), loaded, _room: room })
    }
}
