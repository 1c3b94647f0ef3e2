//! The leader's part in keeping old outcomes in the archive, besides pruning them.

use super::writer::Writer;
use crate::archive::{Found, SEGMENT_IDS};
use crate::schema::{self, encode};
use crate::store::Transaction;
use crate::{BatchId, Error, LastIds};

/// The most segments that one pruning copies early, so that a first pruning of millions is not held up by it.
const EARLY_SEGMENTS_MAX: usize = 16;

impl Writer {
    /// Copies the queue's whole segments, long before pruning needs each copy and checks it again. So an archive that
    /// goes back loses no outcome, unless it goes back further than the ledger keeps outcomes.
    pub(super) async fn copy_outcomes_early(&self, queue: &str, last_published: BatchId) -> Result<(), Error> {
        let Some(shelf) = &self.shelf else { return Ok(()) };
        let copied = || self.copied_outcomes.lock().expect("no holder of the lock panics");
        for _ in 0..EARLY_SEGMENTS_MAX {
            let last_copied = copied().get(queue).copied().unwrap_or(0);
            if last_copied + SEGMENT_IDS > last_published {
                break;
            }
            let first = last_copied.max(self.ledger.last_pruned(queue).await?) + 1;
            let last = first.next_multiple_of(SEGMENT_IDS);
            if last > last_published {
                break;
            }
            self.ledger.archive_outcomes(&shelf.archive, queue, first..=last).await?;
            copied().insert(queue.into(), last);
        }
        Ok(())
    }

    /// Lowers the queue's last id that is gone for good, past the outcomes that the archive has after all. A backup does not
    /// say which those are, and the second copies fill an archive that is new.
    pub(super) async fn take_back_what_is_not_gone(&self, queue: &str) -> Result<(), Error> {
        let Some(shelf) = &self.shelf else { return Ok(()) };
        let recorded = self.ledger.last_gone(queue).await?;
        let mut gone = recorded;
        while gone > 0
            && let Ok(Found::Sound(segment)) = shelf.segment(queue, gone).await
            && segment.contains_key(&schema::outcome(queue, gone))
        {
            gone = (0..gone).rfind(|&id| !segment.contains_key(&schema::outcome(queue, id))).unwrap_or(0);
        }
        if gone < recorded {
            let writes = Transaction::default().put(schema::gone(queue), encode(&gone));
            self.advance(&mut *self.head.lock().await, writes, LastIds::default()).await?;
        }
        Ok(())
    }
}
