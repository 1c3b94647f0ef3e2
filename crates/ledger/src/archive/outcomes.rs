//! Outcomes that are pruned from the store, in *segments*. An id says which segment has it, so nothing is ever listed,
//! and no start or restore reads them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::state::without_seeds;
use super::{Archive, Chore, Fault, append_checksum, hex, missing, within};
use crate::schema;
use crate::store::{Key, only};
use crate::{BatchId, Error, Ledger};

/// Segment k has the ids from k times this, plus 1. A usual one has 230 kB, and a read of one old outcome fetches it all.
pub const SEGMENT_IDS: u64 = 64;

/// The outcomes and the batches' records, as the store had them, but with no seeds.
type Segment = BTreeMap<Key, Bytes>;

impl Ledger {
    /// Copies the segment that has the ids from `first` to `last`, unless the archive has it, and reads it back. After that the store may lose them.
    pub(crate) async fn archive_outcomes(
        &self,
        archive: &Arc<Archive>,
        queue: &str,
        (first, last): (BatchId, BatchId),
    ) -> Result<(), Error> {
        let keys = |key: fn(&str, BatchId) -> Key| key(queue, first)..only(&key(queue, last)).end;
        let seat = self.get(schema::SEAT).await?;
        let outcomes = self.read_all(keys(schema::outcome)).await?;
        if outcomes.len() as u64 != last + 1 - first {
            return Err(Error::Damaged(format!("an outcome of `{queue}` between {first} and {last} is missing")));
        }
        let entries = without_seeds([outcomes, self.read_all(keys(schema::batch)).await?].concat())?;
        let (archive, path) = (archive.shelf(self.id_and_restore().await?.0), path(queue, first));
        // An import takes the seat, and may have erased the records between the two reads.
        if self.get(schema::SEAT).await? != seat {
            return Err(Error::Deposed);
        }
        let copy = async {
            // A ledger that was pruned with no archive may lack the first ids of a segment that the archive has whole.
            let mut segment = match archive.get::<Segment>(&path).await {
                Ok(Some(segment)) => segment,
                Ok(None) | Err(Fault::Damaged(_)) => Segment::new(),
                Err(fault) => return Err(fault),
            };
            if entries.iter().all(|(key, value)| segment.get(key) == Some(value)) {
                return Ok(());
            }
            segment.extend(entries);
            let object = append_checksum(&path, &segment);
            archive.put(&path, object.clone()).await?;
            let is_whole = archive.get_bytes(&path).await? == Some(object);
            is_whole.then_some(()).ok_or_else(|| Fault::Damaged(format!("{path} does not read back")))
        };
        copy.await.map_err(|fault| archive.error(fault))
    }

    /// The entries of the segment that has the pruned id `id`, with that id's outcome among them. It is
    /// [`Error::Pruned`] if that was deleted for good.
    pub(crate) async fn pruned_entries(&self, queue: &str, id: BatchId) -> Result<BTreeMap<Key, Bytes>, Error> {
        let gone = self.last_gone(queue).await?;
        let Some(archive) = &self.archive else {
            let in_archive =
                || Error::Archive(format!("batch {id} is in the archive, and this coordinator was given none"));
            return Err(if id <= gone { Error::Pruned(gone) } else { in_archive() });
        };
        let (archive, path) = (archive.shelf(self.id_and_restore().await?.0), path(queue, id));
        let segment = within(archive.patience(), archive.get::<Segment>(&path)).await;
        let found = match segment {
            Ok(Some(segment)) if segment.contains_key(&schema::outcome(queue, id)) => Ok(segment),
            Ok(_) if id <= gone => return Err(Error::Pruned(gone)),
            Ok(_) => Err(missing(&path)),
            Err(fault) => Err(fault),
        };
        // No audit reads all the old outcomes, so the status has only a reader's word.
        match &found {
            Ok(_) => archive.note(Chore::Segment(path), None),
            Err(fault @ Fault::Damaged(_)) => archive.note(Chore::Segment(path), Some(fault.clone())),
            Err(_) => {}
        }
        found.map_err(|fault| archive.error(fault))
    }
}

fn path(queue: &str, id: BatchId) -> String {
    format!("outcomes/{queue}.{}", hex((id - 1) / SEGMENT_IDS))
}
