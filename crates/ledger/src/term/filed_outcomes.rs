//! Outcomes from before a restore that the restore lacked, and that a file of outcomes has after all. No command can read
//! the coordinators' second copies, and any coordinator may bring its own at any time.
//!
//! A reader [looks behind each placeholder](crate::Ledger::behind_placeholders) by itself. The leader's part is to publish such
//! an outcome if its batch waits, and to have the chain go on from the last such proof. Either ends the term, since its
//! scheduler has begun from the queue as it was. The leader looks for them before each verdict that they could change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::head::Queue;
use super::outcomes::Publication;
use super::writer::Writer;
use crate::archive::{CALLS_IN_FLIGHT, Segment, SegmentName, Shelf};
use crate::pruning::Skipped;
use crate::schema::{self, Record, decode};
use crate::store::Transaction;
use crate::tip::LostSets;
use crate::{BatchId, Digest, Error, KeySetIndex, KeySets, QueueName, Tip};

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
            for queue in self.lately_restored().await? {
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

    /// The queues that have not pruned all the ids from before the last restore.
    async fn lately_restored(&self) -> Result<Vec<QueueName>, Error> {
        let mut queues = Vec::new();
        for (name, &last_id) in &self.restore.last_ids.0 {
            let head = self.head.lock().await;
            let is_served = head.archived.is_some() && self.queue(&head, name).is_ok();
            drop(head);
            if is_served && self.ledger.last_pruned(name).await? < last_id {
                queues.push(name.clone());
            }
        }
        Ok(queues)
    }

    /// Call it before the oldest waiting batch gets an outcome. It ends the term if a file has one for that batch, or has a
    /// later proof than the batch was judged by.
    pub(super) async fn check_files_before_outcome(&self, name: &str, id: BatchId) -> Result<(), Error> {
        let Some(archive) = self.archive_if_restored(name) else { return Ok(()) };
        let Some(record) = self.queue(&*self.head.lock().await, name)?.backlog.remove(&id) else { return Ok(()) };
        if self.filed_outcome(archive, name).await?.is_some() {
            return Err(self.end(Error::Unavailable(format!("an outcome of `{name}` has turned up"))));
        }
        if record.batch.link.is_some() {
            self.check_files_for_tip(name, record.batch.key_set).await?;
        }
        Ok(())
    }

    /// Ends the term if a file has a later proof than the tip of this set's chain.
    pub(super) async fn check_files_for_tip(&self, name: &str, set: KeySetIndex) -> Result<(), Error> {
        let Some(archive) = self.archive_if_restored(name) else { return Ok(()) };
        let sets = self.queue(&*self.head.lock().await, name)?.record.sets;
        let Some(set) = sets.all.get(set as usize) else { return Ok(()) };
        self.follow_chain(archive, name, set.chain, 0).await
    }

    fn archive_if_restored(&self, name: &str) -> Option<&Shelf> {
        self.shelf.as_ref().filter(|_| self.predates_restore(name, 1) && self.is_archiving.load(Relaxed))
    }

    async fn publish_filed(&self, archive: &Shelf, name: &QueueName) -> Result<(), Error> {
        while let Some(publication) = self.filed_outcome(archive, name).await? {
            self.publish(name.clone(), publication).await?;
        }
        Ok(())
    }

    /// The outcome that a file has for the queue's oldest waiting batch.
    async fn filed_outcome(&self, archive: &Shelf, name: &str) -> Result<Option<Publication>, Error> {
        let queue = self.queue(&*self.head.lock().await, name)?;
        let oldest = queue.backlog.first_key_value().filter(|&(&id, _)| self.predates_restore(name, id));
        let Some((&id, record @ Record { batch, .. })) = oldest else { return Ok(None) };
        let filed = Filed::find(archive, &archive.shared_segment(&SegmentName::of(name, id)).await?, name, id)?;
        let tip = queue.standing.tips.get(&queue.record.sets[batch.key_set].chain).copied().unwrap_or_default();
        let may_be_proven = !batch.is_cancelled() && batch.link.is_none_or(|link| tip.before(id).admits(link));
        let fits = |filed: &Filed| filed.record.is_same_batch(record) && (may_be_proven || !filed.is_proof);
        Ok(filed.filter(fits).map(|Filed { outcome, is_proof, .. }| Publication {
            id,
            outcome,
            is_proof,
            is_late: false,
        }))
    }

    /// Nothing waits for this look, so it leaves out the files of pruned ids, which may be thousands.
    async fn follow_filed_proofs(&self, archive: &Shelf) -> Result<(), Error> {
        for name in self.lately_restored().await? {
            let sets = self.queue(&*self.head.lock().await, &name)?.record.sets;
            for chain in BTreeSet::from_iter(sets.in_service().map(|set| sets[set].chain)) {
                self.follow_chain(archive, &name, chain, self.ledger.last_pruned(&name).await?).await?;
            }
        }
        Ok(())
    }

    /// Moves the chain's tip to the last filed proof above the id `after`, if the queue has published a placeholder for that
    /// proof, and no proof since.
    async fn follow_chain(&self, archive: &Shelf, name: &str, chain: Digest, after: BatchId) -> Result<(), Error> {
        let Queue { record, standing, .. } = self.queue(&*self.head.lock().await, name)?;
        let tip = standing.tips.get(&chain).copied().unwrap_or_default();
        let proven = if let Tip::Proof { id, .. } = tip { id } else { 0 };
        let first_ids = record.sets.all.iter().filter(|set| set.chain == chain).filter_map(|set| set.first_id);
        let first = first_ids.min().unwrap_or(BatchId::MAX).max(proven.max(after) + 1);
        let ids = first..=self.restore.last_ids.of(name).min(standing.progress.last_published);
        let (mut followed, mut lost_sets) = (tip, LostSets::default());
        for (id, Record { batch, .. }) in self.last_proofs(archive, name, ids, (&record.sets, chain)).await? {
            if record.sets.of_batch(id, batch.key_set).is_some() || lost_sets.is_of_chain(followed, &batch) {
                followed = Tip::Free.after(id, batch.link, true);
            }
        }
        if followed == tip {
            return Ok(());
        }
        let mut head = self.head.lock().await;
        let mut queue = self.queue(&head, name)?;
        if queue.standing.tips.insert(chain, followed).unwrap_or_default() == tip {
            self.advance_queue(&mut head, &queue, Transaction::default()).await?;
        }
        Err(self.end(Error::Unavailable(format!("`{name}` goes on from a proof that has turned up"))))
    }

    /// Of the filed proofs of the skipped ones among `ids`: the chain's last, and then those under unknown keys, in order.
    async fn last_proofs(
        &self,
        archive: &Shelf,
        name: &str,
        ids: RangeInclusive<BatchId>,
        (sets, chain): (&KeySets, Digest),
    ) -> Result<BTreeMap<BatchId, Record>, Error> {
        let mut proofs = BTreeMap::new();
        if ids.is_empty() {
            return Ok(proofs);
        }
        let Some(skipped) = self.ledger.record::<Skipped>(&schema::skipped(name)).await? else { return Ok(proofs) };
        let is_wanted = |id: &BatchId| ids.contains(id) && skipped.contains(*id);
        let mut files = archive.segments_of_both().await.map_err(|fault| archive.error(fault))?;
        files.retain(|file| *file.queue == *name && file.ids().any(|id| is_wanted(&id)));
        let read = |file: SegmentName| async move { Ok::<_, Error>((archive.shared_segment(&file).await?, file)) };
        let mut segments = stream::iter(files.into_iter().rev()).map(read).buffered(CALLS_IN_FLIGHT);
        while let Some((segment, file)) = segments.try_next().await? {
            for id in file.ids().rev().filter(is_wanted) {
                let Some(Filed { record, is_proof: true, .. }) = Filed::find(archive, &segment, name, id)? else {
                    continue;
                };
                let its_chain = sets.of_batch(id, record.batch.key_set).map(|set| set.chain);
                proofs.extend(its_chain.is_none_or(|it| it == chain).then_some((id, record)));
                if its_chain == Some(chain) {
                    return Ok(proofs);
                }
            }
        }
        Ok(proofs)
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
