//! What a leader and its workers say to each other, and the tasks that they say it about.
//!
//! A batch is cut into slices, and the work on each slice into [`Task`]s. The prover describes them in a
//! [`TaskTable`], which is all that the scheduler knows of the proof system. The leader sends [`Order`]s, workers send
//! [`Report`]s, and at the end of each round the combiner gives its [`Verdict`] on the replies.
//!
//! A task's reply is a pure function of the key, the slice's input and the challenges so far. So any worker can run
//! any task, and gets the same bytes.
//!
//! This crate knows nothing of curves, sockets or clocks: points and scalars are opaque bytes here.
//!
//! # Example
//!
//! A reply carries a [`Tag`] of all that it depends on, so that the leader can tell a stale one.
//!
//! ```
//! use tutti_protocol::{JobId, RunId, Tag};
//!
//! let first_round = Tag::first(RunId { job: JobId(1), slice: 0 });
//! assert_ne!(first_round, Tag::first(RunId { job: JobId(2), slice: 0 }));
//! assert_ne!(first_round.then(b"a challenge"), first_round.then(b"another challenge"));
//! ```

mod bundle;
mod delta;
mod group;
mod joined_name;
mod keys;
mod ledger;
mod message;
mod seed;
mod task;
mod verdict;
mod version;

use serde::{Deserialize, Serialize};

pub use crate::bundle::Bundle;
pub use crate::delta::{Delta, KnownTag, RecentReplies};
pub use crate::group::{Grouping, Sum, first_of_sum, in_sum, whole_groups};
pub use crate::joined_name::{joined_name, label_of};
pub use crate::keys::{KeyId, KeySetId, NamedKeys, SrsId};
pub use crate::ledger::LedgerId;
pub use crate::message::*;
pub use crate::seed::Seed;
pub use crate::task::{AddReplies, Reuse, Task, TaskId, TaskSet, TaskTable};
pub use crate::verdict::{Challenges, EarlyReply, SliceReplies, Verdict};
pub use crate::version::{PROTOCOL_VERSION, RELEASE};

/// A slice's index in its circuit.
pub type SliceId = u32;

/// A batch's name from the moment it is uploaded, before the ledger gives it an id. Random, and never used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

/// One slice of one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    /// The batch.
    pub job: JobId,
    /// The slice.
    pub slice: SliceId,
}
