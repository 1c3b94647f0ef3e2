//! Replies for groups of slices. A proof needs only the sum of most commitments, so a worker with many slices adds its own.
//!
//! The worker still reports each task as it ends, in a [`Done`](crate::Done) whose reply is left empty. That reply is then
//! *deferred*: the worker owes it until a [`Sum`] covers it. The worker keeps each slice's reply, and so can be asked for
//! each alone if the proof fails.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{JobId, SliceId, Tag, TaskId};

const IN_SUM: &[u8] = b"in sum";

/// What the combiner is given for a slice whose reply is in a sum. The sum itself is given as the reply of its `first` slice.
/// No worker can send this mark as a reply, since no task's reply has its length.
pub fn in_sum(first: SliceId) -> Bytes {
    [IN_SUM, &first.to_le_bytes()].concat().into()
}

/// The slice that an [`in_sum`] mark names. `None` for any other reply.
pub fn first_of_sum(reply: &[u8]) -> Option<SliceId> {
    Some(SliceId::from_le_bytes(reply.strip_prefix(IN_SUM)?.try_into().ok()?))
}

/// Divides so many slices into the smallest groups that cut no sum, given their replies. Each group can be checked by itself.
pub fn whole_groups<'a>(slices: u32, replies: impl Iterator<Item = (SliceId, &'a Bytes)>) -> Vec<Vec<SliceId>> {
    // Union-find, with path halving.
    fn root(parents: &mut [SliceId], mut slice: SliceId) -> SliceId {
        while parents[slice as usize] != slice {
            parents[slice as usize] = parents[parents[slice as usize] as usize];
            slice = parents[slice as usize];
        }
        slice
    }
    let mut parents = Vec::from_iter(0..slices);
    for (slice, reply) in replies {
        if let Some(first) = first_of_sum(reply).filter(|&first| first < slices) {
            let [own, other] = [slice, first].map(|it| root(&mut parents, it));
            parents[own as usize] = other;
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    (0..slices).for_each(|slice| groups.entry(root(&mut parents, slice)).or_default().push(slice));
    groups.into_values().collect()
}

/// How a worker may save bytes on a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grouping {
    /// A sum is sent once it covers this many slices, or once the worker has no other slice to add to it.
    pub slices_max: u32,
    /// Whether the batch's upload is still going on, so that the worker may yet be given slices to add.
    pub is_open: bool,
    /// How long a report may wait for others to share its packet, while the worker is far from the end of its round.
    pub hold_us: u32,
}

/// One reply for the same task of several slices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sum {
    /// The batch.
    pub job: JobId,
    /// The task.
    pub task: TaskId,
    /// The slices, in rising order.
    pub slices: Vec<SliceId>,
    /// [`Tag::of_group`], of the tags that the slices' own replies would have.
    pub tag: Tag,
    /// The sum of those replies.
    pub reply: Bytes,
}
