//! The store's note of each segment that has no sound copy. A backup reads no archive, and must still know that the file
//! which it would replace may have the last copy of those outcomes.

use super::{Chore, Fault, SegmentName, Shelf};
use crate::schema::{self, encode};
use crate::store::{Transaction, only};
use crate::{Error, Ledger};

impl Ledger {
    /// Records what is still wrong with a segment after its copies were reconciled, for the status and in the store.
    pub(super) async fn note_segment(&self, archive: &Shelf, name: &SegmentName, fault: Option<Fault>) {
        let key = schema::unfiled(&name.file());
        archive.note(Chore::Segment(name.clone()), fault.clone());
        let write = async {
            let note = match (fault, self.get(&key).await?) {
                (Some(Fault::Damaged(_)), None) => Transaction::default().put(&key, encode(&())),
                (None, Some(_)) => Transaction::default().delete(only(&key)),
                _ => return Ok::<_, Error>(()),
            };
            Ok(self.commit(&note).await.map(drop)?)
        };
        if let Err(error) = write.await {
            tracing::debug!(%error, "cannot note the state of {} yet", name.path());
        }
    }
}
