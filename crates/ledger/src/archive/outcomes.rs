//! Outcomes that are pruned from the store. Each [segment](super::segment) of them is in the archive, and has a *second
//! copy* on every coordinator's own disk.
//!
//! Pruning, a read that fails and the [scrub](super::scrub) all take the same step, [`Shelf::reconcile`]: read both
//! copies, merge them, and write the result wherever it is not yet.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;

use super::segment::{Merger, SEGMENT_IDS, Segment, SegmentName, Worth};
use super::state::without_seeds;
use super::{Archive, Chore, Fault, Found, Shelf, Tail, append_checksum, missing, within};
use crate::schema::{self, Record};
use crate::store::{Key, only};
use crate::{BatchId, Error, Ledger, QueueName};

/// The folder for a copy that had something which its replacement lacks. Nothing there is ever read or deleted.
const SET_ASIDE: &str = "set-aside";

/// What [`Shelf::reconcile`] has brought about.
pub(super) struct Reconciled {
    /// The best of all the copies that could be read.
    pub merged: Segment,
    /// Why the archive's copy is unknown, if it is.
    unread: Option<Fault>,
    /// Whether the archive now has `merged`.
    pub archived: Result<(), Fault>,
    /// Whether the second copy is `merged` now, unless none is kept or there is no room for it.
    pub copied: Result<(), Fault>,
}

impl Ledger {
    /// Gives both copies of a segment the outcomes with these `ids`, and reads them back. After that the store may lose them.
    pub(crate) async fn archive_outcomes(
        &self,
        archive: &Arc<Archive>,
        queue: &str,
        ids: RangeInclusive<BatchId>,
    ) -> Result<(), Error> {
        let (first, last) = (*ids.start(), *ids.end());
        let keys = |key: fn(&str, BatchId) -> Key| key(queue, first)..only(&key(queue, last)).end;
        let seat = self.get(schema::SEAT).await?;
        let entries = [self.read_all(keys(schema::outcome)).await?, self.read_all(keys(schema::batch)).await?].concat();
        let stored = Segment::from_iter(without_seeds(entries)?);
        let pruned = self.last_pruned(queue).await?;
        if ids.into_iter().any(|id| id > pruned && !stored.contains_key(&schema::outcome(queue, id))) {
            return Err(Error::Damaged(format!("an outcome of `{queue}` between {first} and {last} is missing")));
        }
        let archive = archive.shelf(self.id_and_restore().await?.0);
        // An import takes the seat, and may have erased the records between the two reads.
        if self.get(schema::SEAT).await? != seat {
            return Err(Error::Deposed);
        }
        let Reconciled { archived, copied, .. } = archive.reconcile(&SegmentName::of(queue, first), &stored).await;
        let filed = archived.and(copied);
        archive.note(Chore::Pruning(queue.into()), filed.clone().err());
        filed.map_err(|fault| archive.error(fault))
    }

    /// The ids that were pruned into files. The earlier ones were deleted on purpose, and the store has the later ones.
    pub(super) async fn filed_ids(&self, queue: &str) -> Result<RangeInclusive<BatchId>, Error> {
        let pruned = self.last_pruned(queue).await?;
        Ok(self.last_gone(queue).await? + 1..=pruned)
    }

    /// For each queue, the runs of pruned ids whose files the archive does not list. It reads no file, and no second copy.
    pub async fn outcomes_without_files(&self) -> Result<Vec<(QueueName, RangeInclusive<BatchId>)>, Error> {
        let mut wanted = Vec::new();
        for queue in self.all_last_pruned().await?.into_keys() {
            wanted.push((self.filed_ids(&queue).await?, queue));
        }
        wanted.retain(|(ids, _)| !ids.is_empty());
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let archive = self.archive()?.shelf(self.id_and_restore().await?.0);
        let listed = BTreeSet::from_iter(archive.segments().await.map_err(|fault| archive.error(fault))?);
        let mut runs = Vec::new();
        for (ids, queue) in wanted {
            let firsts =
                (*SegmentName::of(&queue, *ids.start()).ids().start()..=*ids.end()).step_by(SEGMENT_IDS as usize);
            let missing = Vec::from_iter(firsts.filter(|&first| !listed.contains(&(queue.clone(), first))));
            for run in missing.chunk_by(|one, next| one + SEGMENT_IDS == *next) {
                let last = run[run.len() - 1] + SEGMENT_IDS - 1;
                runs.push((queue.clone(), run[0].max(*ids.start())..=last.min(*ids.end())));
            }
        }
        Ok(runs)
    }

    /// The entries of the segment that has the pruned id `id`, with that id's outcome among them. It is
    /// [`Error::Pruned`] if that was deleted for good.
    pub(crate) async fn pruned_entries(&self, queue: &str, id: BatchId) -> Result<Segment, Error> {
        let gone = self.last_gone(queue).await?;
        let Some(archive) = &self.archive else {
            let in_archive =
                || Error::Archive(format!("batch {id} is in the archive, and this coordinator was given none"));
            return Err(if id <= gone { Error::Pruned(gone) } else { in_archive() });
        };
        let (archive, name) = (archive.shelf(self.id_and_restore().await?.0), SegmentName::of(queue, id));
        let rules = archive.merger(&name);
        if archive.check_not_down().is_ok()
            && let Ok(Found::Sound(segment)) = within(archive.patience(), archive.segment(queue, id)).await
            && rules.is_complete(&segment)
        {
            return Ok(segment);
        }
        let filed = self.filed_ids(queue).await?;
        let reconciled = archive.reconcile(&name, &Segment::new()).await;
        archive.note(Chore::Segment(name.clone()), reconciled.fault(&name, filed));
        let Reconciled { mut merged, unread, .. } = reconciled;
        if unread.is_some() {
            // The copy that is unknown may have a better outcome than these.
            for id in Vec::from_iter(name.ids().filter(|&id| rules.worth(&merged, id) < Some(Worth::Certain))) {
                merged.remove(&schema::outcome(queue, id));
            }
        }
        match unread {
            _ if rules.outcome(&merged, id).is_some() => Ok(merged),
            None if id <= gone => Err(Error::Pruned(gone)),
            unread => Err(archive.error(unread.unwrap_or_else(|| lost(&name)))),
        }
    }

    /// Replaces each placeholder among these outcomes with the real one, if a file has that after all.
    pub(crate) async fn behind_placeholders(
        &self,
        queue: &str,
        mut outcomes: Vec<(BatchId, Bytes)>,
    ) -> Result<Vec<(BatchId, Bytes)>, Error> {
        let Some(archive) = &self.archive else { return Ok(outcomes) };
        let mut placeholders =
            Vec::from_iter(outcomes.iter_mut().filter(|(id, it)| *it == (archive.lost_outcome)(*id)));
        let is_one_segment = |one: BatchId, next: BatchId| SegmentName::of(queue, one).ids().contains(&next);
        for run in Vec::from_iter(placeholders.chunk_by_mut(|one, next| is_one_segment(one.0, next.0))) {
            let segment = self.segment_behind(queue, run[0].0).await?;
            for (id, outcome) in run {
                if let Some((key, filed)) = segment.get_key_value(&schema::outcome(queue, *id)) {
                    *outcome = schema::verify_checksum(key, filed)?;
                }
            }
        }
        Ok(outcomes)
    }

    /// The record that a file has for an id that has a placeholder in the store.
    pub(crate) async fn record_behind_placeholder(&self, queue: &str, id: BatchId) -> Result<Option<Record>, Error> {
        let Some(archive) = &self.archive else { return Ok(None) };
        if self.get(&schema::outcome(queue, id)).await? != Some(schema::append_checksum(&(archive.lost_outcome)(id))) {
            return Ok(None);
        }
        let key = schema::batch(queue, id);
        self.segment_behind(queue, id).await?.get(&key).map(|value| schema::decode(&key, value)).transpose()
    }

    async fn segment_behind(&self, queue: &str, id: BatchId) -> Result<Segment, Error> {
        let archive = self.archive()?.shelf(self.id_and_restore().await?.0);
        // The second copy alone will not do, even in an outage: the archive may have a proof that it lacks.
        archive.shared_segment(&SegmentName::of(queue, id)).await
    }
}

impl Reconciled {
    /// What is still wrong with a segment, which must have those of its ids that are `filed`.
    pub fn fault(&self, name: &SegmentName, filed: RangeInclusive<BatchId>) -> Option<Fault> {
        let lacks = |id| filed.contains(&id) && !self.merged.contains_key(&schema::outcome(&name.queue, id));
        let fault = self.archived.clone().and(self.copied.clone()).err();
        fault.or_else(|| name.ids().any(lacks).then(|| lost(name)))
    }
}

impl Shelf {
    /// The best of a segment's two copies, once the archive has that too. So the leader can see all that a client was shown.
    pub(crate) async fn shared_segment(&self, name: &SegmentName) -> Result<Segment, Error> {
        let Reconciled { merged, unread, archived, .. } = self.reconcile(name, &Segment::new()).await;
        // An archive that no leader has begun has no files.
        let fault = unread.or(archived.err()).filter(|fault| *fault != Fault::Empty || !merged.is_empty());
        fault.map_or(Ok(merged), |fault| Err(self.error(fault)))
    }

    /// Gives both copies of a segment the best of what they have, and of what the store has, which is `stored`.
    pub(super) async fn reconcile(&self, name: &SegmentName, stored: &Segment) -> Reconciled {
        let (path, second) = (name.path(), self.second_copies());
        let read_second = async { if let Some(second) = &second { second.get_small(&path).await } else { Ok(None) } };
        let is_usable = self.check_is_own().await;
        let read_archive = async {
            is_usable.clone()?;
            self.get_small(&path).await
        };
        let (in_archive, in_second) = tokio::join!(biased; read_archive, read_second);
        let sound = |read: &Result<Option<Bytes>, Fault>| match read.clone().map(|object| Found::open(&path, object)) {
            Ok(Found::Sound(segment)) => segment,
            _ => Segment::new(),
        };
        let merged = self.merger(name).merge(&[stored, &sound(&in_archive), &sound(&in_second)]);
        let is_due = |read| sound(read) != merged;

        let unread = in_archive.clone().err();
        let archived = match is_usable.is_ok() && is_due(&in_archive) {
            true => self.replace(name, in_archive.clone(), &merged).await,
            false => in_archive.clone().map(drop),
        };
        let copy = async {
            match &second {
                Some(second) if is_due(&in_second) && second.make_room(self).await? => {
                    second.make().await?;
                    second.replace(name, in_second.clone(), &merged).await?;
                    second.make_room(self).await.map(drop)
                }
                _ => in_second.clone().map(drop),
            }
        };
        let copied = copy.await.map_err(|fault| self.of_second_copies(fault));
        Reconciled { merged, unread, archived, copied }
    }

    /// Writes `new` in place of the copy that was read as `old`, and reads it back.
    async fn replace(&self, name: &SegmentName, old: Result<Option<Bytes>, Fault>, new: &Segment) -> Result<(), Fault> {
        let (path, rules) = (name.path(), self.merger(name));
        // A store that checks what it reads gives an error for a damaged object, for good. A complete segment has all
        // that any copy can have, so replacing that object takes no knowledge of it.
        let old = if rules.is_complete(new) { old.unwrap_or_default() } else { old? };
        let is_covered = match Found::open(&path, old.clone()) {
            Found::Sound(old) => rules.covers(new, &old),
            Found::Absent | Found::Damaged(_) => rules.is_complete(new),
        };
        if let Some(old) = old.filter(|_| !is_covered) {
            let aside = format!("{SET_ASIDE}/{}.{}", name.file(), hex::encode(&crate::digest(&old)[..8]));
            tracing::warn!(
                "{path} in {} may have outcomes that its replacement lacks, and is kept as {aside}",
                self.location
            );
            self.put(&aside, old).await?;
        }
        let object = append_checksum(&path, new);
        self.put(&path, object.clone()).await?;
        let is_whole = self.get_small(&path).await? == Some(object);
        is_whole.then_some(()).ok_or_else(|| Fault::Damaged(format!("{path} does not read back")))
    }

    /// Fails unless this ledger's log is here. A disk that is not mounted has every file absent, and a bucket takes a
    /// write to any path.
    pub(crate) async fn check_is_own(&self) -> Result<(), Fault> {
        self.check_not_down()?;
        let own_restore = self.watch.known().store_restore;
        match self.archive.probe().await? {
            Some(tail) if tail.top != self.top => Err(Fault::OtherLedger),
            // A trial has the live ledger's id, but a restore of its own.
            Some(Tail { entry: Ok(last), .. }) if own_restore.is_some_and(|own| own != last.mark.restore.epoch) => {
                Err(Fault::Lagging)
            }
            Some(_) => Ok(()),
            None => Err(Fault::Empty),
        }
    }

    pub(crate) fn merger<'a>(&self, name: &'a SegmentName) -> Merger<'a> {
        Merger { name, lost_outcome: self.lost_outcome }
    }
}

pub(super) fn lost(name: &SegmentName) -> Fault {
    missing(&format!("a sound copy of {}", name.path()))
}
