//! Which task a worker runs next. The worker's agenda decides by these rules, and the leader predicts by them.
//!
//! A worker serves the most urgent batch that has a task which it could start. So while one batch waits for a
//! challenge, the worker goes on with the next. Within a batch, the tasks that a round is waiting for come first.
//!
//! A task is never interrupted, so one that fills a gap too late would hold up the more urgent batch. As in a batch
//! system's *backfilling*, a gap is therefore left empty once the leader expects it to end within a task's time.

use tutti_protocol::{TaskId, TaskSet, TaskTable};

/// A task that a run could start. Among the runs of one batch, the least [rank](NextTask::rank) goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NextTask {
    pub task: TaskId,
    /// Whether a round is waiting for it.
    pub is_due: bool,
    is_of_first_round: bool,
}

impl NextTask {
    /// Runs of equal rank are served one after the other, which leaves the last ones cheap to steal. But those then end on
    /// cores that help at a loss. So the runs of a crowded batch, which are seldom stolen, all go through a round task by task.
    /// They do not in the first round, where stealing a slice that nobody has begun repeats nothing.
    pub fn rank(self, is_crowded: bool) -> (bool, Option<TaskId>) {
        (!self.is_due, (is_crowded && self.is_due && !self.is_of_first_round).then_some(self.task))
    }
}

/// The next task of a run that knows the challenges of `round` rounds, has yet to compute the `missing` replies, and
/// holds the results of the `computed` tasks.
pub(crate) fn next_task(table: &TaskTable, round: usize, missing: TaskSet, computed: TaskSet) -> Option<NextTask> {
    let due = missing & table.due_by(round);
    let goals = if due.is_empty() { missing } else { due };
    let to_run = (table.with_needs(goals) - computed) | goals;
    let task = (to_run & table.possible_with(round)).first()?;
    Some(NextTask { task, is_due: !due.is_empty(), is_of_first_round: table[task].round == 0 })
}

#[cfg(test)]
mod tests {
    use tutti_protocol::Task;

    use super::*;

    #[test]
    fn a_run_that_is_behind_goes_first_only_in_the_later_rounds_of_a_crowded_fleet() {
        let task = |round, needs| Task {
            name: "",
            round,
            challenges: round,
            needs,
            needs_key: false,
            cost: 1.0,
            reply_bytes: 1,
        };
        let witness = TaskId::WITNESS.into();
        let tasks = vec![task(0, TaskSet::NONE), task(0, witness), task(1, witness), task(1, witness)];
        let table = TaskTable::new(vec!["first", "second"], tasks);
        for (round, is_crowded) in [(0, false), (0, true), (1, false), (1, true)] {
            let [behind, ahead] = [2 * round, 2 * round + 1].map(|tasks_done| {
                let done = TaskSet::from_iter((0..tasks_done).map(TaskId));
                next_task(&table, round.into(), table.replies() - done, done).unwrap().rank(is_crowded)
            });
            assert!(if round == 1 && is_crowded { behind < ahead } else { behind == ahead });
        }
    }
}
