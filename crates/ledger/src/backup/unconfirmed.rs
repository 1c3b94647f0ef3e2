//! Noticing that a backup ends in a batch which the store has, and the archive lacks.
//!
//! No client has been told of such a batch, so its id goes to another if the disks are lost. A restore of that backup could then
//! give the id the wrong proof. But an archive that has just lost its last entry looks the same, so the batch is not left out.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::schema::{ARCHIVE_BEHIND, ARCHIVE_SLOT, HALT};
use crate::{BatchId, Error, LastIds, Ledger, QueueName};

/// How long a leader, or its successor, gets to archive the batch. An archive that is silent for as long holds up no backup.
const WAIT_MAX: Duration = Duration::from_secs(6);
const POLL_PERIOD: Duration = Duration::from_millis(100);

impl Ledger {
    /// The one among these `waiting` batches that the archive goes on lacking, if that can be seen.
    pub(super) async fn unconfirmed_batch(&self, waiting: &LastIds) -> Result<Option<(QueueName, BatchId)>, Error> {
        if waiting.0.is_empty() {
            return Ok(None);
        }
        let deadline = Instant::now() + WAIT_MAX;
        loop {
            let lacked = timeout(WAIT_MAX, self.last_change_if_unarchived(waiting)).await.unwrap_or(Ok(None))?;
            if lacked.is_none() || Instant::now() >= deadline {
                return Ok(lacked);
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Only the store's last change can be taken back, and not even that if the store went on without its archive.
    async fn last_change_if_unarchived(&self, waiting: &LastIds) -> Result<Option<(QueueName, BatchId)>, Error> {
        let keys = self.progress_keys().await?;
        let (Some(archive), Ok(Some(slot @ 2..))) = (&self.archive, keys.record::<u64>(ARCHIVE_SLOT)) else {
            return Ok(None);
        };
        if keys.has(ARCHIVE_BEHIND) || keys.has(HALT) {
            return Ok(None);
        }
        let (archive, own) = (archive.shelf(self.id_and_restore().await?.0), keys.mark()?);
        let (Ok(before), Ok(last)) = tokio::join!(biased; archive.entry(slot - 1), archive.entry_if_any(slot)) else {
            return Ok(None);
        };
        let is_unarchived = (&before.mark.restore, before.mark.revision.number + 1)
            == (&own.restore, own.revision.number)
            && last.is_none_or(|last| last.mark.revision != own.revision);
        Ok(waiting.first_beyond(&before.mark.last_ids).filter(|_| is_unarchived))
    }
}
