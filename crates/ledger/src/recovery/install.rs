//! Writing a plan's records to the store, with the bodies of its waiting batches. Nobody uses the store meanwhile.
//!
//! The store is erased first only if the archive has all that it holds. Otherwise it is rewritten in place: puts, then
//! deletes, then the keys that say how far it has got. So a crash at any point leaves every record in one of the two.
//!
//! Coordinators that find an import under way all join it, and make the same writes under the same fence. So they do not
//! depose each other. They leave an operator's restore alone, since they know neither its last ids nor its backup.

use std::ops::Range;

use bytes::Bytes;

use super::plan::{Sources, Target};
use super::records::Records;
use crate::archive::{Fault, Found, SINGLE_KEYS, Shelf};
use crate::backup::{BulkWrites, restore_fence};
use crate::revision::Revision;
use crate::rollback::ProgressKeys;
use crate::schema::{
    self, ARCHIVE_BEHIND, ARCHIVE_SLOT, BINDING, Binding, EPOCH, HALT, IMPORTING, REPLAYED, RESTORE, RESTORING,
    REVISION, Record, SEAT, Seat, Upload, decode, encode,
};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Error, Halt, Ledger, Seed, roster};

/// One try at writing a [`Target`].
pub struct Install<'a> {
    pub ledger: &'a Ledger,
    pub archive: &'a Shelf,
    pub sources: &'a Sources,
    /// A ledger that has the backup's bodies.
    pub backup: Option<&'a Ledger>,
}

impl ProgressKeys {
    /// Whether an operator's restore has begun to write the store, and has not ended.
    pub fn is_being_restored(&self) -> bool {
        self.get(IMPORTING) == Some(&importing_for_operator())
    }
}

/// No entry has slot 0.
fn importing_for_operator() -> Bytes {
    encode(&0_u64)
}

impl Install<'_> {
    /// It is [`Error::Deposed`] if the store has changed since it was read, or another has taken the work over or ended it.
    pub async fn run(&self, target: &Target, epoch: u64) -> Result<(), Error> {
        let erases = target.is_archived && !self.store_has_only_copy_of_a_body(&target.records).await?;
        let (fenced, epoch) = self.claim(&target.records, erases, epoch).await?;
        let nothing = Records::default();
        let held = if erases { &nothing } else { &self.sources.store.records };

        let mut records = target.records.clone();
        for (queue, id, record) in records.waiting()? {
            // The store may have other chunks under the old name.
            let upload = if erases { record.upload } else { Upload { epoch, sequence: id } };
            let own = held.record_of(&queue, id, &record)?;
            let record = self.write_body(&fenced, (&queue, id), record, upload, own).await?;
            records.put(schema::batch(&queue, id), &record);
        }
        let (mut writes, mut singles) = (BulkWrites::new(self.ledger, fenced), Vec::new());
        for (key, value) in records.0.clone() {
            if SINGLE_KEYS.contains(&key.as_str()) {
                singles.push((key, value));
            } else if held.0.get(&key) != Some(&value) {
                writes.put(key, value).await?;
            }
        }
        if !erases {
            writes.delete(surplus(held.0.keys().chain(&self.sources.store.damaged), &records)).await?;
        }

        let mut open = Transaction { puts: singles, ..writes.finish().await? };
        open.deletes.extend(SINGLE_KEYS.into_iter().filter(|key| !records.has(key)).map(only));
        open.deletes.extend([IMPORTING, ARCHIVE_BEHIND].map(only));
        open = open.put(REPLAYED, encode(&records.or_default::<Revision>(REVISION)?.number));
        if !self.ledger.is_embedded && !self.sources.keys.has(REVISION) {
            open = roster::note_loss(open);
        }
        // A coordinator whose mark is beyond these ids too halts the ledger again.
        let halt = self.ledger.record::<Halt>(HALT).await?;
        if halt.is_none_or(|halt| halt.last_ids.first_beyond(&target.last_ids).is_none()) {
            open = open.delete(only(HALT));
        }
        let is_open = self.ledger.commit(&open.put(ARCHIVE_SLOT, encode(&self.sources.slot))).await?;
        is_open.then_some(()).ok_or(Error::Deposed)
    }

    async fn store_has_only_copy_of_a_body(&self, records: &Records) -> Result<bool, Error> {
        for (queue, id, record) in records.waiting()? {
            let has_record = self.sources.store.records.record_of(&queue, id, &record)?.is_some();
            if (has_record || self.ledger.is_embedded)
                && !matches!(self.archive.sound_body(&queue, &record, self.sources.slot).await?, Some((Some(_), _)))
                && (has_record || self.ledger.stray_body(&queue, record).await?.is_some())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes the store's seat, or joins an import of the same records. Returns the fence, and the seat's epoch.
    async fn claim(&self, records: &Records, erases: bool, epoch: u64) -> Result<(Transaction, u64), Error> {
        let (ledger, Sources { keys, slot, order, .. }) = (self.ledger, self.sources);
        let revision = self.sources.archived().revision;
        let importing = if order.is_some() {
            importing_for_operator()
        } else if erases {
            encode(&(slot, revision))
        } else {
            encode(&(slot, revision, crate::checksum(&Vec::from_iter(records.0.keys()))))
        };
        let fence = |seat| restore_fence(seat).check(IMPORTING, Some(importing.clone()));
        // A late bid can take the seat of a store that has gone back to the middle of an import, which then begins again.
        if order.is_none()
            && keys.get(IMPORTING) == Some(&importing)
            && let Some(seat) = ledger.get(RESTORING).await?
            && ledger.get(SEAT).await?.as_ref() == Some(&seat)
        {
            let epoch = decode::<Seat>(SEAT, &seat)?.epoch();
            return Ok((fence(seat), epoch));
        }
        let mut claim = Transaction::default();
        for key in [REVISION, RESTORE, IMPORTING, ARCHIVE_BEHIND] {
            claim = claim.check(key, keys.get(key).cloned());
        }
        let binding = ledger.get(BINDING).await?;
        if order.is_none() && (binding == Some(encode(&Binding::Restoring))) != keys.has(IMPORTING) {
            return Err(Error::Deposed);
        }
        if erases {
            claim.deletes.extend(schema::contents());
            claim.deletes.extend(SINGLE_KEYS.into_iter().filter(|&key| key != BINDING).map(only));
            claim.deletes.extend([ARCHIVE_SLOT, ARCHIVE_BEHIND].map(only));
        }
        let mine = encode(&Seat::Vacant { epoch });
        let claim = claim.check(BINDING, binding).delete(schema::restore_steps());
        let claim = claim.put(BINDING, encode(&Binding::Restoring)).put(IMPORTING, importing.clone());
        let claim = claim.put(EPOCH, encode(&epoch)).put(SEAT, mine.clone()).put(RESTORING, mine.clone());
        ledger.commit(&claim).await?.then(|| (fence(mine), epoch)).ok_or(Error::Deposed)
    }

    /// Whether a body is all that a waiting batch lacks. With no seed, a restored batch would fail at once. If it lacks its
    /// body too, it is named, and waits for a backup.
    async fn can_be_proven(&self, queue: &str, Record { batch, .. }: Record) -> Result<bool, Error> {
        if batch.seed.is_some() || !self.sources.is_restore()? {
            return Ok(true);
        }
        let seed = self.archive.seed(queue, &batch).await.map_err(|fault| self.archive.error(fault))?;
        Ok(matches!(seed, Found::Sound(_)))
    }

    /// Gives the store a waiting batch's body as `upload`, unless it has that under its `own` record. Returns the record to write.
    async fn write_body(
        &self,
        fenced: &Transaction,
        (queue, id): (&str, BatchId),
        mut record: Record,
        upload: Upload,
        own: Option<Record>,
    ) -> Result<Record, Error> {
        record.batch.seed = record.batch.seed.or(own.and_then(|own| own.batch.seed));
        let body = match (self.archive.sound_body(queue, &record, self.sources.slot).await?, self.backup) {
            (Some((seed, body)), _) => {
                record.batch.seed = seed.or(record.batch.seed);
                Some(body)
            }
            (None, Some(backup)) if backup.get(&schema::batch(queue, id)).await?.is_some() => {
                backup.body(queue, id).await?
            }
            (None, _) if self.ledger.is_embedded && own.is_none() && self.can_be_proven(queue, record).await? => {
                self.ledger.stray_body(queue, record).await?
            }
            (None, _) => None,
        };
        Ok(match (body, own) {
            (Some(body), _) => {
                Record { chunks: self.ledger.put_body(fenced, queue, upload, body).await?, upload, ..record }
            }
            // Whatever the store has of the body stays where it is, so no member has to answer for that.
            (None, Some(own)) => Record { batch: record.batch, ..own },
            // A member's disk that is put back has the body under its old name.
            (None, None) if self.ledger.has_holders() => Record { chunks: 0, ..record },
            (None, None) => Record { chunks: 0, upload, ..record },
        })
    }
}

impl Shelf {
    /// `None` if two reads find it damaged or missing, in an archive that has reached `slot`. A ledger that still runs may
    /// have published the batch meanwhile.
    pub(super) async fn sound_body(
        &self,
        queue: &str,
        record: &Record,
        slot: u64,
    ) -> Result<Option<(Option<Seed>, Bytes)>, Error> {
        let found = match self.body(queue, &record.batch).await {
            Err(Fault::Damaged(_)) => self.body(queue, &record.batch).await,
            found => found,
        };
        match found {
            Ok(found) => Ok(Some(found)),
            Err(Fault::Damaged(_)) if self.has_reached(slot).await? => {
                tracing::warn!(queue, "the archive no longer has a sound body for a batch that waited");
                Ok(None)
            }
            Err(fault) => Err(self.error(fault)),
        }
    }
}

/// Ranges that hold each key of `held` that is not `wanted`, and no key that is. The single keys are left out.
fn surplus<'a>(held: impl Iterator<Item = &'a Key>, wanted: &Records) -> Vec<Range<Key>> {
    let mut unwanted = Vec::from_iter(held.filter(|key| !wanted.has(key) && !SINGLE_KEYS.contains(&key.as_str())));
    unwanted.sort();
    let folder = |key: &str| key.rsplit_once('/').map(|(folder, _)| folder.to_owned());
    let are_neighbours =
        |&one: &&Key, &next: &&Key| folder(one) == folder(next) && wanted.0.range::<Key, _>(one..next).next().is_none();
    unwanted.chunk_by(are_neighbours).map(|run| run[0].clone()..only(run[run.len() - 1]).end).collect()
}
