//! Outcomes from before a restore that the restore lacked, and that a file of outcomes has after all. No command can read
//! the coordinators' second copies, and any coordinator may bring its own at any time.
//!
//! A reader [looks behind each placeholder](crate::Ledger::behind_placeholders) by itself. The leader's part is to publish such
//! an outcome if its batch waits, and to have the chain go on from the last such proof. Either ends the term, since its
//! scheduler has begun from the queue as it was.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::outcomes::Publication;
use super::writer::Writer;
use crate::archive::{Segment, SegmentName, Shelf};
use crate::schema::{self, Record, decode};
use crate::store::Transaction;
use crate::{BatchId, Error, QueueName, Tip};

const LOOK_PERIOD: Duration = Duration::from_secs(10);
/// Each look lists all the files, so the pause doubles, up to this.
const LOOK_PERIOD_MAX: Duration = Duration::from_secs(600);

/// A batch with its outcome, as a file has them.
struct Filed {
    record: Record,
    outcome: Bytes,
    is_proof: bool,
}

impl Writer {
    /// The last step of a term's beginning. A file that cannot be read stops no term.
    pub(super) async fn adopt_filed_outcomes(&self, archive: &Shelf) -> Result<(), Error> {
        let before = self.head.lock().await.revision;
        let adopt = async {
            for (queue, _) in self.lately_restored().await? {
                self.publish_filed(archive, &queue).await?;
            }
            self.follow_filed_proofs(archive).await
        };
        adopt.await.unwrap_or_else(warn);
        if self.head.lock().await.revision == before && !self.over.is_cancelled() {
            Ok(())
        } else {
            Err(Error::Deposed)
        }
    }

    pub(super) async fn keep_following_filed_proofs(&self, archive: Shelf) -> Result<(), Error> {
        let mut pause = LOOK_PERIOD;
        loop {
            sleep(pause).await;
            pause = LOOK_PERIOD_MAX.min(2 * pause);
            self.follow_filed_proofs(&archive).await.unwrap_or_else(warn);
        }
    }

    /// The queues that have not pruned all the ids from before the last restore, each with the last of those.
    async fn lately_restored(&self) -> Result<Vec<(QueueName, BatchId)>, Error> {
        let mut queues = Vec::new();
        for (name, &last_id) in &self.restore.last_ids.0 {
            let head = self.head.lock().await;
            let is_served = head.archived.is_some() && self.queue(&head, name).is_ok();
            drop(head);
            if is_served && self.ledger.last_pruned(name).await? < last_id {
                queues.push((name.clone(), last_id));
            }
        }
        Ok(queues)
    }

    async fn publish_filed(&self, archive: &Shelf, name: &QueueName) -> Result<(), Error> {
        loop {
            let queue = self.queue(&*self.head.lock().await, name)?;
            let oldest = queue.backlog.first_key_value().filter(|&(&id, _)| self.predates_restore(name, id));
            let Some((&id, record @ Record { batch, .. })) = oldest else { return Ok(()) };
            let filed = Filed::find(archive, &archive.shared_segment(&SegmentName::of(name, id)).await?, name, id)?;
            let tip = queue.standing.tips.get(&queue.record.sets[batch.key_set].chain).copied().unwrap_or_default();
            let may_be_proven = !batch.is_cancelled() && batch.link.is_none_or(|link| tip.before(id).admits(link));
            let fits = |filed: &Filed| filed.record.is_same_batch(record) && (may_be_proven || !filed.is_proof);
            let Some(Filed { outcome, is_proof, .. }) = filed.filter(fits) else { return Ok(()) };
            self.publish(name.clone(), Publication { id, outcome, is_proof, is_late: false }).await?;
        }
    }

    async fn follow_filed_proofs(&self, archive: &Shelf) -> Result<(), Error> {
        for (name, last_id) in self.lately_restored().await? {
            let Some((id, Record { batch, .. })) = self.last_filed_proof(archive, &name, last_id).await? else {
                continue;
            };
            let mut head = self.head.lock().await;
            let mut queue = self.queue(&head, &name)?;
            let Some(set) = queue.record.sets.all.get(batch.key_set as usize) else { continue };
            let tip = queue.standing.tips.entry(set.chain).or_default();
            let followed = tip.after(id, batch.link, true);
            if std::mem::replace(tip, followed) != followed {
                self.advance_queue(&mut head, &queue, Transaction::default()).await?;
                return Err(
                    self.end(Error::Unavailable(format!("`{name}` goes on from its proof {id}, which has turned up")))
                );
            }
        }
        Ok(())
    }

    /// The last proof up to `last_id` that a file has, if the queue has published a placeholder for it and no proof since.
    async fn last_filed_proof(
        &self,
        archive: &Shelf,
        name: &str,
        last_id: BatchId,
    ) -> Result<Option<(BatchId, Record)>, Error> {
        let standing = self.queue(&*self.head.lock().await, name)?.standing;
        let proven = standing.tips.values().map(|tip| if let Tip::Proof { id, .. } = *tip { id } else { 0 });
        let ids = proven.fold(self.ledger.last_pruned(name).await?, u64::max) + 1
            ..=last_id.min(standing.progress.last_published);
        if ids.is_empty() || self.ledger.get(&schema::skipped(name)).await?.is_none() {
            return Ok(None);
        }
        let segments = archive.segments_of_both().await.map_err(|fault| archive.error(fault))?;
        let is_wanted = |it: &SegmentName| *it.queue == *name && it.ids().any(|id| ids.contains(&id));
        for file in Vec::from_iter(segments.into_iter().rev().filter(is_wanted)) {
            let segment = archive.shared_segment(&file).await?;
            for id in file.ids().rev().filter(|id| ids.contains(id)) {
                if let Some(Filed { record, is_proof: true, .. }) = Filed::find(archive, &segment, name, id)? {
                    return Ok(Some((id, record)));
                }
            }
        }
        Ok(None)
    }
}

impl Filed {
    fn find(archive: &Shelf, segment: &Segment, queue: &str, id: BatchId) -> Result<Option<Self>, Error> {
        let [batch, outcome] = [schema::batch, schema::outcome].map(|key| segment.get_key_value(&key(queue, id)));
        let Some((batch, outcome)) = batch.zip(outcome) else { return Ok(None) };
        let (record, outcome) = (decode(batch.0, batch.1)?, schema::verify_checksum(outcome.0, outcome.1)?);
        Ok(Some(Self { record, is_proof: (archive.is_proof)(&outcome), outcome }))
    }
}

fn warn(error: Error) {
    if error != Error::Deposed {
        tracing::warn!(%error, "cannot look for the outcomes that the restore lacked");
    }
}
