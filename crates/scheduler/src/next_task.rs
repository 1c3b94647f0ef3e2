//! Which task a worker runs next. The worker's agenda decides by these rules, and the leader predicts by them.
//!
//! A worker serves the most urgent batch that has a task which it could start. So while one batch waits for a
//! challenge, the worker goes on with the next. Within a batch, the tasks that a round is waiting for come first.
//!
//! A task is never interrupted, so one that fills a gap too late would hold up the more urgent batch. As in a batch
//! system's *backfilling*, a gap is therefore left empty once the leader expects it to end within a task's time.

use tutti_protocol::{TaskId, TaskSet, TaskTable};

/// A task that a run could start. Among the runs of one batch, those with `is_due` go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NextTask {
    pub task: TaskId,
    /// Whether a round is waiting for it.
    pub is_due: bool,
}

/// The next task of a run that knows the challenges of `round` rounds, has yet to compute the `missing` replies, and
/// holds the results of the `computed` tasks.
pub(crate) fn next_task(table: &TaskTable, round: usize, missing: TaskSet, computed: TaskSet) -> Option<NextTask> {
    let due = missing & table.due_by(round);
    let goals = if due.is_empty() { missing } else { due };
    let to_run = (table.with_needs(goals) - computed) | goals;
    let task = (to_run & table.possible_with(round)).first()?;
    Some(NextTask { task, is_due: !due.is_empty() })
}
