//! The last step of gathering, which only a restore takes: looking for the bodies of batches that the records fall short of.

use std::collections::BTreeSet;

use super::plan::{Sources, Traces};
use super::records::Records;
use super::union::Known;
use crate::archive::{Fault, Shelf};
use crate::schema::{self, ARCHIVE_SLOT, Record};
use crate::{BatchId, Error, LastIds, Ledger, Seed};

impl Ledger {
    pub(super) async fn gather_traces(&self, archive: &Shelf, sources: &Sources) -> Result<Traces, Error> {
        let mut traces = Traces::default();
        let Ok((union, _)) = sources.union()? else { return Ok(traces) };
        for (name, queue) in &union.queues {
            for (id, record) in Vec::from_iter(queue.holes()) {
                if let Some(seed) = self.seed_beside_body(archive, sources, (name, id), record).await? {
                    traces.seeds.entry(name.clone()).or_default().insert(id, seed);
                }
            }
        }
        if !sources.is_tail_sound && sources.keys.record(ARCHIVE_SLOT)? < Some(sources.slot) {
            traces.unlogged_ids =
                unlogged_ids(archive, sources.slot, &union).await.map_err(|it| archive.refusal(it))?;
        }
        if let epoch @ 1.. = sources.keys.mark()?.restore.epoch {
            traces.is_refused = archive.is_refused(epoch).await.map_err(|fault| archive.error(fault))?;
        }
        Ok(traces)
    }

    /// The batch's seed, if some source has that and some source has its body.
    async fn seed_beside_body(
        &self,
        archive: &Shelf,
        sources: &Sources,
        (queue, id): (&str, BatchId),
        record: &Record,
    ) -> Result<Option<Seed>, Error> {
        if let Some((seed, _)) = archive.sound_body(queue, record, sources.slot).await? {
            return Ok(seed.or(record.batch.seed));
        }
        let waiting_in = |records: &Records| {
            Ok::<_, Error>(records.record_of(queue, id, record)?.filter(|_| !records.has(&schema::outcome(queue, id))))
        };
        let is_in_backup = sources.backup().map(waiting_in).transpose()?.flatten().is_some();
        let has_body = match waiting_in(&sources.store.records)? {
            Some(own) if !is_in_backup && sources.keys.has(&schema::standing(queue)) => {
                match self.stored_chunks(queue, id, own).await {
                    Err(Error::BodyLost(..) | Error::Damaged(_)) => false,
                    chunks => chunks?.is_some(),
                }
            }
            _ => is_in_backup,
        };
        Ok(record.batch.seed.filter(|_| has_body))
    }
}

/// See [`Traces::unlogged_ids`]. An entry gives out one id at most.
async fn unlogged_ids(archive: &Shelf, last_slot: u64, known: &Known) -> Result<LastIds, Fault> {
    let (bodies, mut damaged) = (archive.body_names().await?, 0);
    for slot in (1..=last_slot).rev().take(bodies.len()) {
        match archive.entry(slot).await {
            Ok(_) => break,
            Err(Fault::Damaged(_)) => damaged += 1,
            Err(fault) => return Err(fault),
        }
    }
    let mut last_ids = known.last_ids();
    for (name, last_id) in &mut last_ids.0 {
        let jobs = BTreeSet::from_iter(known.queues[name].batches.values().map(|record| record.batch.job));
        let strays = bodies.iter().filter(|body| body.queue == *name && !jobs.contains(&body.job));
        *last_id += strays.take(damaged).count() as u64;
    }
    Ok(last_ids)
}
