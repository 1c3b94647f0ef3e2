//! The leader's check that the archive can be replayed.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::writer::Writer;
use crate::archive::{Fault, SEGMENT_IDS, Shelf};
use crate::{BatchId, Error};

/// How often the leader looks whether an audit is due.
const POLL_PERIOD: Duration = Duration::from_secs(1);
/// How soon an audit that failed is repeated.
const RETRY_PAUSE: Duration = Duration::from_secs(30);
/// How often the whole archive, but for its old outcomes, is read and checked.
const AUDIT_PERIOD: Duration = Duration::from_secs(600);
/// A checkpoint is made after this many entries. Every probe of a folder lists up to twice as many.
const CHECKPOINT_SLOTS: u64 = 256;

impl Writer {
    /// Replays the archive from time to time, as a restore would, and mends whatever would stop one.
    pub(super) async fn keep_auditing(&self, archive: Shelf) -> Result<(), Error> {
        let (mut due_at, mut due_slot) = (Instant::now(), 0);
        loop {
            sleep(POLL_PERIOD).await;
            let Some(slot) = self.head.lock().await.archived.as_ref().map(|level| level.slot) else { continue };
            if Instant::now() < due_at && slot < due_slot {
                continue;
            }
            (due_at, due_slot) = (Instant::now() + AUDIT_PERIOD, slot + CHECKPOINT_SLOTS);
            match self.audit(&archive, slot).await {
                Ok(Ok(())) => continue,
                Ok(Err(fault)) => {
                    tracing::warn!("{}", archive.describe(&fault));
                    archive.watch.known().is_broken |= matches!(fault, Fault::Damaged(_));
                }
                Err(error) => tracing::warn!(%error, "cannot check the archive yet"),
            }
            due_at = Instant::now() + RETRY_PAUSE;
        }
    }

    /// Copies the queue's last whole segment of outcomes, long before pruning needs the copy and checks it again. So an
    /// archive that goes back loses no outcome, unless it goes back further than the ledger keeps outcomes.
    pub(super) async fn copy_outcomes_early(&self, queue: &str, last_published: BatchId) -> Result<(), Error> {
        let (Some(shelf), end @ 1..) = (&self.shelf, last_published / SEGMENT_IDS * SEGMENT_IDS) else { return Ok(()) };
        let copied = || self.copied_outcomes.lock().expect("no holder of the lock panics");
        if copied().get(queue) < Some(&end) {
            let first = (end - SEGMENT_IDS).max(self.ledger.last_pruned(queue).await?) + 1;
            if first <= end {
                self.ledger.archive_outcomes(&shelf.archive, queue, (first, end)).await?;
            }
            copied().insert(queue.into(), end);
        }
        Ok(())
    }

    async fn audit(&self, archive: &Shelf, slot: u64) -> Result<Result<(), Fault>, Error> {
        let replay = async {
            let state = archive.state_at(slot).await?;
            let last_checkpoint = archive.checkpoints().await?.into_iter().rfind(|&at| at <= slot).unwrap_or(0);
            if slot - last_checkpoint >= CHECKPOINT_SLOTS {
                archive.put_checkpoint(slot, &state).await?;
            }
            archive.tidy().await?;
            archive.test_conditional_writes().await
        };
        if let Err(fault) = replay.await {
            return Ok(Err(fault));
        }
        // An archive that has gone back far lacks the latest pruned outcomes first. The read tells the status of that.
        let queues = self.uploads().queues();
        for queue in queues {
            let _ = self.ledger.outcome(&queue, self.ledger.last_pruned(&queue).await?).await;
        }
        match self.export_bodies(archive).await? {
            Ok(()) => self.adopt_stray_bodies(archive).await,
            failed => Ok(failed),
        }
    }
}
