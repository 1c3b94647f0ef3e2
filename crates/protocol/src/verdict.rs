//! What passes between the scheduler and the combiner at the end of a round.

use bytes::Bytes;

use crate::{SliceId, TaskId};

/// One slice's replies, with a place for each task. A reply that has not come is empty.
pub type SliceReplies = Vec<Bytes>;

/// What each slice is told at the end of a round, by slice.
pub type Challenges = Vec<Bytes>;

/// What the combiner makes of a round's replies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The next round can start.
    Next(Challenges),
    /// The proof, which the verifier has accepted.
    Proven(Bytes),
    /// These replies are not even encodings of what was asked for, so whoever sent them is at fault.
    Malformed(Vec<(SliceId, TaskId)>),
    /// Each of these slices fails its own check, so at least one of its replies is wrong, or its input is.
    Suspect(Vec<SliceId>),
    /// Every slice passes its own check, but they do not fit together: the batch breaks a copy between two of them.
    Inconsistent,
}
