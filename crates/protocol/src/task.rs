//! The work on one slice, as data.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Index, Sub, SubAssign};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A part of the work on one slice. Once a worker has begun a task, it runs it to the end.
#[derive(Clone, Debug, PartialEq)]
pub struct Task {
    /// Its name in logs and timelines.
    pub name: &'static str,
    /// The round that waits for it, counted from 0.
    pub round: usize,
    /// How many rounds' challenges it depends on. If that is less than `round`, a worker can run it early, while it
    /// would otherwise be waiting.
    pub challenges: usize,
    /// The tasks that the same worker must have run before it, because it uses what they leave in memory.
    pub needs: TaskSet,
    /// Whether it reads the slice's key.
    pub needs_key: bool,
    /// How long it takes, relative to the other tasks. A wrong figure costs time, never a right answer.
    pub cost: f32,
    /// The size of its reply. A task with no reply is run only when another needs it.
    pub reply_bytes: usize,
}

/// A task that is quicker on a worker that has run some others, though it does not need them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reuse {
    /// The task.
    pub task: TaskId,
    /// The tasks whose results it reuses.
    pub of: TaskSet,
    /// What it costs beyond its [`Task::cost`] on a worker that has not run all of those.
    pub cost_without: f32,
}

/// Adds up replies of one task. It gives `None` if one of them is malformed.
pub type AddReplies = fn(&[Bytes]) -> Option<Bytes>;

/// Every task of a slice, and the rounds that they fall into.
///
/// The first task builds the witness, and is the only one that can find a slice's input invalid.
///
/// ```
/// use tutti_protocol::{Task, TaskId, TaskSet, TaskTable};
///
/// let none = TaskSet::NONE;
/// let build = Task { name: "build", round: 0, challenges: 0, needs: none, needs_key: false, cost: 0.5, reply_bytes: 0 };
/// let commit = Task { name: "commit", needs: TaskId(0).into(), needs_key: true, reply_bytes: 64, ..build };
/// let table = TaskTable::new(vec!["only"], vec![build, commit]);
///
/// // The round waits for one reply, which takes both tasks.
/// assert_eq!(table.replies_of(0), TaskId(1).into());
/// assert_eq!(table.with_needs(table.replies_of(0)).iter().count(), 2);
/// ```
#[derive(Clone, Debug, Default)]
pub struct TaskTable {
    rounds: Vec<&'static str>,
    /// Here each task's `needs` includes what it needs indirectly.
    tasks: Vec<Task>,
    reuses: Vec<Reuse>,
    summable: TaskSet,
    add: Option<AddReplies>,
    /// The answers of the methods of these names, which the scheduler calls for every run. The lists are by round.
    replies: TaskSet,
    replies_of: Vec<TaskSet>,
    due_by: Vec<TaskSet>,
    possible_with: Vec<TaskSet>,
}

impl TaskTable {
    /// The table for rounds with these names.
    ///
    /// # Panics
    /// If there are more tasks than a [`TaskSet`] holds, or a task needs a later one, or names a round that is not there.
    pub fn new(rounds: Vec<&'static str>, mut tasks: Vec<Task>) -> TaskTable {
        assert!(tasks.len() <= TaskSet::CAPACITY, "too many tasks");
        for index in 0..tasks.len() {
            let (earlier, rest) = tasks.split_at_mut(index);
            let task = &mut rest[0];
            assert!(task.challenges <= task.round && task.round < rounds.len(), "{} is in no round", task.name);
            for needed in task.needs.iter() {
                let needed = earlier.get(needed.index()).expect("a task needs only earlier ones");
                assert!(needed.challenges <= task.challenges, "{} needs a task of a later round", task.name);
                task.needs |= needed.needs;
            }
        }
        let table = TaskTable { rounds, tasks, ..TaskTable::default() };
        let by_round = |test: fn(&Task, usize) -> bool| {
            (0..table.rounds.len()).map(|round| table.select(|task| test(task, round))).collect()
        };
        TaskTable {
            replies: table.select(|task| task.reply_bytes > 0),
            replies_of: by_round(|task, round| task.reply_bytes > 0 && task.round == round),
            due_by: by_round(|task, round| task.round <= round),
            possible_with: by_round(|task, challenges| task.challenges <= challenges),
            ..table
        }
    }

    /// The same table, with one more [`Reuse`].
    #[must_use]
    pub fn with_reuse(mut self, reuse: Reuse) -> TaskTable {
        self.reuses.push(reuse);
        self
    }

    /// The same table, for a proof that needs only the sum over all slices of each of these tasks' replies.
    #[must_use]
    pub fn with_sums(self, tasks: TaskSet, add: AddReplies) -> TaskTable {
        TaskTable { summable: tasks & self.replies, add: Some(add), ..self }
    }

    /// The tasks whose replies a worker may add up.
    pub fn summable(&self) -> TaskSet {
        self.summable
    }

    /// The sum of some replies to one [summable](TaskTable::summable) task, unless one of them is malformed.
    pub fn add(&self, replies: &[Bytes]) -> Option<Bytes> {
        self.add?(replies)
    }

    /// What `tasks` cost beyond their own costs, on a worker that has only them and the results of `done` to reuse.
    pub fn cost_without_reuse(&self, tasks: TaskSet, done: TaskSet) -> f32 {
        let is_missed = |reuse: &&Reuse| tasks.contains(reuse.task) && !(reuse.of - tasks - done).is_empty();
        self.reuses.iter().filter(is_missed).map(|reuse| reuse.cost_without).sum()
    }

    /// The rounds' names, in order.
    pub fn rounds(&self) -> &[&'static str] {
        &self.rounds
    }

    /// The tasks, in an order in which they can be run.
    pub fn tasks(&self) -> &[Task] {
        &self.tasks
    }

    /// The task with this id, which may have come from a peer.
    pub fn get(&self, id: TaskId) -> Option<&Task> {
        self.tasks.get(id.index())
    }

    /// The tasks that pass a test.
    pub fn select(&self, test: impl Fn(&Task) -> bool) -> TaskSet {
        (0..).zip(&self.tasks).filter(|(_, task)| test(task)).map(|(id, _)| TaskId(id)).collect()
    }

    /// The tasks whose replies make a proof.
    pub fn replies(&self) -> TaskSet {
        self.replies
    }

    /// The tasks whose replies one round waits for.
    pub fn replies_of(&self, round: usize) -> TaskSet {
        self.replies_of.get(round).copied().unwrap_or_default()
    }

    /// The tasks that this round and the earlier ones wait for.
    pub fn due_by(&self, round: usize) -> TaskSet {
        self.due_by.get(round).copied().unwrap_or_else(|| self.select(|_| true))
    }

    /// The tasks that can be run once the challenges of this many rounds are known.
    pub fn possible_with(&self, challenges: usize) -> TaskSet {
        self.possible_with.get(challenges).copied().unwrap_or_else(|| self.select(|_| true))
    }

    /// These tasks, and all that they need.
    pub fn with_needs(&self, tasks: TaskSet) -> TaskSet {
        tasks.iter().fold(tasks, |all, id| all | self[id].needs)
    }
}

impl Index<TaskId> for TaskTable {
    type Output = Task;
    fn index(&self, id: TaskId) -> &Task {
        &self.tasks[id.index()]
    }
}

/// A task's place in its [`TaskTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u8);

impl TaskId {
    /// The task that builds the witness.
    pub const WITNESS: TaskId = TaskId(0);

    /// The place as an index.
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// A set of tasks. One that came from a peer may name tasks that the table lacks.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskSet(u32);

impl TaskSet {
    /// The empty set.
    pub const NONE: TaskSet = TaskSet(0);

    const CAPACITY: usize = u32::BITS as usize;

    /// Whether the task is in the set.
    #[inline]
    pub fn contains(self, task: TaskId) -> bool {
        !(self & task).is_empty()
    }

    /// Whether the set has no task.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The task that comes first in the table.
    #[inline]
    pub fn first(self) -> Option<TaskId> {
        (!self.is_empty()).then(|| TaskId(self.0.trailing_zeros() as u8))
    }

    /// The tasks, in the table's order.
    pub fn iter(mut self) -> impl Iterator<Item = TaskId> + Clone {
        std::iter::from_fn(move || self.first().inspect(|&first| self -= first))
    }
}

impl From<TaskId> for TaskSet {
    #[inline]
    fn from(task: TaskId) -> Self {
        TaskSet(1u32.checked_shl(task.0.into()).unwrap_or(0))
    }
}

impl<T: Into<TaskSet>> FromIterator<T> for TaskSet {
    fn from_iter<I: IntoIterator<Item = T>>(tasks: I) -> Self {
        tasks.into_iter().fold(TaskSet::NONE, BitOr::bitor)
    }
}

impl<T: Into<TaskSet>> BitOr<T> for TaskSet {
    type Output = TaskSet;
    fn bitor(self, other: T) -> TaskSet {
        TaskSet(self.0 | other.into().0)
    }
}

impl<T: Into<TaskSet>> BitAnd<T> for TaskSet {
    type Output = TaskSet;
    fn bitand(self, other: T) -> TaskSet {
        TaskSet(self.0 & other.into().0)
    }
}

impl<T: Into<TaskSet>> Sub<T> for TaskSet {
    type Output = TaskSet;
    fn sub(self, other: T) -> TaskSet {
        TaskSet(self.0 & !other.into().0)
    }
}

impl<T: Into<TaskSet>> BitOrAssign<T> for TaskSet {
    fn bitor_assign(&mut self, other: T) {
        *self = *self | other;
    }
}

impl<T: Into<TaskSet>> SubAssign<T> for TaskSet {
    fn sub_assign(&mut self, other: T) {
        *self = *self - other;
    }
}

impl fmt::Debug for TaskSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|task| task.0)).finish()
    }
}
