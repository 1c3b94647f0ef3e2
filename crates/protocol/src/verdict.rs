//! What passes between the scheduler and the combiner at the end of a round.

use bytes::Bytes;

use crate::{SliceId, TaskId};

/// One slice's replies, with a place for each task. A reply that has not come is empty.
pub type SliceReplies = Vec<Bytes>;

/// A reply that the combiner is shown before its round has ended.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub struct EarlyReply {
    pub slice: SliceId,
    pub task: TaskId,
    pub bytes: Bytes,
}

/// By slice: the encoded challenges that it is sent at the end of a round.
pub type Challenges = Vec<Bytes>;

/// What the combiner makes of a round's replies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The next round can start.
    Next(Challenges),
    /// The proof, which the verifier has accepted.
    Proven(Bytes),
    /// These replies cannot be decoded, so the workers that sent them are at fault.
    Malformed(Vec<(SliceId, TaskId)>),
    /// Each of these slices fails the equation that holds for one slice alone, so one of its replies is wrong, or its
    /// input is.
    Suspect(Vec<SliceId>),
    /// Every slice is right on its own, but the batch breaks a copy constraint between two of them.
    Inconsistent,
    /// A reply of one of these slices is wrong. Sums tie them together, so only their own replies can show which.
    Untraced(Vec<SliceId>),
}
