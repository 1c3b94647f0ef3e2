//! Where a coordinator keeps its second copies of pruned outcomes, and how they give way on a disk that runs short.
//!
//! The place is laid out as an archive that has only `outcomes/`, so the same code reads and writes both.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::objects::{Objects, Space};
use super::segment::SegmentName;
use super::{Archive, Fault, Shelf};
use crate::{BatchId, QueueName};

/// The copies leave this much of their disk free, or half of a smaller disk. A lone coordinator's waiting bodies share the
/// disk, and take up to 2 GiB.
const RESERVED_BYTES: u64 = 2304 << 20;

impl Archive {
    /// Keeps a second copy of every pruned outcome in `objects`, which messages call `location`. Run
    /// [`crate::Ledger::keep_pruned_outcomes`] too.
    pub fn with_second_copies(self, objects: Arc<dyn Objects>, location: &str) -> Self {
        Self { second_copies: Some(Arc::new(Self::new(objects, location, self.lost_outcome, self.is_proof))), ..self }
    }

    /// A fault of the second copies, as it is told of their archive.
    pub(super) fn of_second_copies(&self, fault: Fault) -> Fault {
        let location = self.second_copies.as_ref().map_or("", |second| &second.location);
        Fault::OnlyCopy { which: "some pruned outcomes".into(), why: format!("{location} {fault}") }
    }
}

impl Shelf {
    /// This ledger's second copies, if any are kept.
    pub(crate) fn second_copies(&self) -> Option<Shelf> {
        self.second_copies.as_ref().map(|second| second.shelf_in(self.top.clone()))
    }

    /// How much more the copies may take. `None` if they must give way.
    pub(super) async fn spare_bytes(&self) -> Result<Option<u64>, Fault> {
        let Space { free_bytes, total_bytes } = self.space().await?;
        Ok(free_bytes.checked_sub(RESERVED_BYTES.min(total_bytes / 2)))
    }

    /// Deletes the oldest second copies until their disk is no longer short, and says whether that has succeeded. A copy
    /// goes only once the `archive`'s is seen to be the same.
    pub(super) async fn make_room(&self, archive: &Shelf) -> Result<bool, Fault> {
        if self.spare_bytes().await?.is_some() {
            return Ok(true);
        }
        for (queue, id) in oldest_first(self.segments().await?) {
            let path = SegmentName::of(&queue, id).path();
            match archive.get_small(&path).await {
                Ok(archived) if archived == self.get_small(&path).await? => self.delete(&path).await?,
                Ok(_) => continue,
                Err(_) => break, // The archive's own fault shows elsewhere.
            }
            if self.spare_bytes().await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Orders sorted segments by how many later ones their queue has, so that a busy queue does not push a quiet one's out.
fn oldest_first(segments: Vec<(QueueName, BatchId)>) -> Vec<(QueueName, BatchId)> {
    let (latest, mut segments) = (BTreeMap::from_iter(segments.clone()), segments);
    segments.sort_by_key(|(queue, id)| std::cmp::Reverse(latest[queue] - id));
    segments
}
