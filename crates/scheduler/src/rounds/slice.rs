//! One slice of a batch that is being proven: the replies that are in, and who gave them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tutti_protocol::{JobId, RunId, SliceReplies, Tag, Task, TaskId, TaskSet, TaskTable};

use crate::Cause;
use crate::forwarding::InputDigest;
use crate::workers::{Author, WorkerId};

#[derive(Debug, Default)]
pub(crate) struct SliceState {
    /// `None` until that part of the upload has come.
    pub input: Option<Bytes>,
    /// Whether any worker has been given its tasks. One that is given any after that is a stand-in.
    pub is_handed_out: bool,
    /// The replies that have not come, in any round.
    pub missing: TaskSet,
    /// Why the slice last needed a stand-in, if it has.
    pub stand_in: Option<Cause>,
    /// The workers that say they have built its witness.
    pub builders: BTreeSet<WorkerId>,
    /// The batch or upload whose replies it has inherited, and that is thus known to have had the same input.
    pub inherits_from: Option<JobId>,
    /// Every task that any worker has reported running for this slice, under this leader.
    pub(super) reported: TaskSet,
    /// The replies that have come as part of a sum.
    pub(super) summed: TaskSet,
    /// The replies that an earlier leader has forwarded. They have no authors.
    pub(super) inherited: TaskSet,
    input_digest: Option<InputDigest>,
    /// Whether it may be in no further sum, since a fault must be traced.
    pub(super) is_itemised: bool,
    /// Shared with the combiner while a round ends.
    pub(super) replies: Arc<SliceReplies>,
    /// By task: who sent the reply in `replies`.
    pub(super) authors: Vec<Author>,
    /// In a batch that is cross-checked: for each reply that two workers have sent alike, the one that is not in `authors`.
    pub(super) co_authors: BTreeMap<TaskId, Author>,
    /// What single workers have sent for its missing replies, in such a batch.
    pub(super) unconfirmed: Vec<UnconfirmedReply>,
    /// `tags[n]` is the tag of a task that depends on the first `n` challenges.
    tags: Vec<Tag>,
}

/// The worker that a reply has come from.
#[derive(Clone, Debug)]
pub(crate) struct Sender {
    pub author: Author,
    pub name: Arc<str>,
}

#[derive(Clone, Debug)]
pub(super) struct UnconfirmedReply {
    pub task: TaskId,
    pub reply: Bytes,
    pub sender: Sender,
}

impl UnconfirmedReply {
    pub fn worker(&self) -> WorkerId {
        self.sender.author.worker
    }
}

impl SliceState {
    pub(super) fn new(id: RunId, table: &TaskTable) -> SliceState {
        let tasks = table.tasks().len();
        SliceState {
            missing: table.replies(),
            replies: vec![Bytes::new(); tasks].into(),
            authors: vec![Author::default(); tasks],
            tags: vec![Tag::first(id)],
            ..SliceState::default()
        }
    }

    /// The tag that a report of this task must have, if its challenges are known.
    pub fn tag(&self, task: &Task) -> Option<Tag> {
        self.tags.get(task.challenges).copied()
    }

    /// Takes the challenge that ends a round, in place of any earlier one for that round or a later. Returns the new tag.
    pub(super) fn set_challenge(&mut self, round: usize, challenge: &[u8]) -> Tag {
        self.tags.truncate(round + 1);
        *self.tags.push_mut(self.tags[round].then(challenge))
    }

    pub(super) fn drop_replies(&mut self, tasks: TaskSet) {
        tasks.iter().for_each(|task| Arc::make_mut(&mut self.replies)[task.index()] = Bytes::new());
        self.missing |= tasks;
        self.summed -= tasks;
        self.inherited -= tasks;
        self.co_authors.retain(|&task, _| !tasks.contains(task));
        self.unconfirmed.retain(|it| !tasks.contains(it.task));
    }

    /// The replies that two workers have sent alike.
    pub(super) fn confirmed(&self) -> TaskSet {
        self.co_authors.keys().copied().collect()
    }

    pub(super) fn input_digest(&mut self) -> Option<InputDigest> {
        let input = self.input.as_ref()?;
        Some(*self.input_digest.get_or_insert_with(|| InputDigest::of(input)))
    }

    pub fn has_witness(&self) -> bool {
        !self.builders.is_empty()
    }
}
