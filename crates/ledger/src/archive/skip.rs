//! Going on from an archive that lacks some changes, because it was behind or is damaged. Their ids show as lost.
//!
//! The archive gets a state in which those ids are taken, as a restore would write it. The store then imports that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;

use super::state::State;
use super::{Entry, Fault, Shelf, Tail};
use crate::high_water::Mark;
use crate::pruning::Skipped;
use crate::revision::Revision;
use crate::schema::{
    self, BINDING, Binding, HALT, LastRestore, RESTORE, RESTORED_FROM, REVISION, SEAT, Seat, Standing, encode,
};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Error, LastIds, Ledger, QueueName};

/// Each id that is skipped gets an outcome, and a state is made in memory.
const SKIPPED_IDS_MAX: u64 = 200_000;

impl Ledger {
    /// Replays as much of the archive as can be read, and then goes on after `last_ids`. Returns the ids that the archive
    /// lacked, which show as lost, as in [`Ledger::restore`].
    pub async fn replay_archive_and_skip(
        &self,
        last_ids: &LastIds,
    ) -> Result<BTreeMap<QueueName, RangeInclusive<BatchId>>, Error> {
        let archive = self.archive()?;
        let Some(Tail { top, slot: last, .. }) = archive.probe().await.map_err(|fault| archive.error(fault))? else {
            return self.replay_archive().await.map(|()| BTreeMap::new());
        };
        let shelf = archive.shelf_in(top);
        let (slot, entry, state, seen) = shelf.last_whole_state().await.map_err(|fault| archive.error(fault))?;
        let last_ids = last_ids.clone().raised_to(&seen);
        let lost = last_ids.0.iter().map(|(queue, &id)| (queue.clone(), entry.mark.last_ids.of(queue) + 1..=id));
        let lost = BTreeMap::from_iter(lost.filter(|(_, ids)| !ids.is_empty()));
        if lost.values().fold(0_u64, |count, ids| count.saturating_add(ids.end() - ids.start() + 1)) > SKIPPED_IDS_MAX {
            return Err(Error::Unchanged(format!(
                "a restore skips at most {SKIPPED_IDS_MAX} ids; give a lower --last-id"
            )));
        }
        let keys = self.progress_keys().await?;
        if slot < last || !lost.is_empty() || keys.has(HALT) {
            let store = keys.mark()?;
            if matches!(self.record(BINDING).await?, Some(Binding::Bound { id, .. }) if id != entry.ledger) {
                return Err(archive.error(Fault::OtherLedger));
            }
            let age = |mark: &Mark| (mark.restore.epoch, mark.revision.number);
            if store.revision.number > 0 && age(&store) > age(&entry.mark) {
                let advice = "back it up, and restore that file with --from";
                return Err(Error::Unchanged(format!("this ledger holds more than its archive gives back; {advice}")));
            }
            // Beside a damaged log no coordinator can resign, so a seat that is held shows nothing.
            if slot == last
                && age(&store) == age(&entry.mark)
                && matches!(self.record(SEAT).await?, Some(Seat::Held(_)))
            {
                let advice = "To have ids show as lost all the same, first stop every coordinator with SIGTERM";
                return Err(Error::Unchanged(format!("this ledger is in use, and is left as it is. {advice}")));
            }
            let epoch = self.epoch_above(entry.epoch.max(entry.mark.restore.epoch).max(store.restore.epoch)).await?;
            self.skip_in_archive(&shelf, (last, &entry), state, LastRestore { epoch, last_ids }).await?;
        }
        self.replay_archive().await.map(|()| lost)
    }

    /// Appends a state after `slot` in which the ids up to those of `restore` are taken, and lost if `state` lacks them.
    /// `state` is that of `entry`.
    pub(super) async fn skip_in_archive(
        &self,
        archive: &Shelf,
        (slot, entry): (u64, &Entry),
        state: State,
        restore: LastRestore,
    ) -> Result<(), Error> {
        let restore = LastRestore { last_ids: restore.last_ids.raised_to(&entry.mark.last_ids), ..restore };
        let reader = state.as_ledger();
        let mut puts: Vec<(Key, Bytes)> = vec![(RESTORE.into(), encode(&restore))];
        for (queue, &last_id) in &restore.last_ids.0 {
            let mut standing: Standing = reader.record(&schema::standing(queue)).await?.unwrap_or_default();
            let lost = standing.progress.last_accepted + 1..=last_id;
            puts.extend(
                lost.clone()
                    .map(|id| (schema::outcome(queue, id), schema::append_checksum(&(archive.lost_outcome)(id)))),
            );
            let skipped: Skipped = reader.record(&schema::skipped(queue)).await?.unwrap_or_default();
            puts.extend(skipped.and(lost).map(|skipped| (schema::skipped(queue), encode(&skipped))));
            if standing.progress.last_published == standing.progress.last_accepted {
                standing.progress.last_published = last_id;
            }
            standing.progress.last_accepted = last_id;
            puts.push((schema::standing(queue), encode(&standing)));
        }
        let deletes = [only(REVISION), only(RESTORED_FROM)].into_iter().chain(schema::history()).collect();
        state.apply(Transaction { deletes, puts, ..Transaction::default() });

        let mark = Mark { last_ids: restore.last_ids.clone(), revision: Revision::default(), restore };
        let append = async {
            let content = archive.put_state(slot + 1, &state).await?;
            let entry = Entry { ledger: entry.ledger, epoch: mark.restore.epoch.max(entry.epoch), mark, content };
            archive.append(slot + 1, entry.checksummed(slot + 1)).await
        };
        match append.await {
            Ok(()) | Err(Fault::Overtaken) => Ok(()),
            Err(fault) => Err(archive.error(fault)),
        }
    }
}

impl Shelf {
    /// The last slot that can be replayed, with its entry and state, and the highest ids in any entry that can be read.
    async fn last_whole_state(&self) -> Result<(u64, Entry, State, LastIds), Fault> {
        let (mut seen, mut damage) = (LastIds::default(), Fault::Empty);
        for slot in self.slots_from(0).await?.into_iter().rev() {
            let whole = async {
                let entry = self.entry(slot).await?;
                seen = seen.clone().raised_to(&entry.mark.last_ids);
                Ok((entry, self.state_at(slot).await?))
            };
            match whole.await {
                Ok((entry, state)) => return Ok((slot, entry, state, seen)),
                Err(fault @ Fault::Damaged(_)) => damage = fault,
                Err(fault) => return Err(fault),
            }
        }
        Err(damage)
    }
}
