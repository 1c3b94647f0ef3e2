//! The crash of a worker that fails on valid batches too shows nothing about a batch. But that worker may have been mended, and
//! a batch may wait for its word. So it is given a [`Control`](crate::workers::Control), as the leader's checks are.

use tutti_protocol::{Assignment, JobId, Order, RunId, TaskSet};

use super::Scheduler;
use crate::workers::WorkerId;

impl Scheduler {
    /// A worker that keeps crashing could not build this run. Its control has the same limit, and less urgency than any batch.
    pub(super) fn send_control(&mut self, id: WorkerId, crashed: RunId) {
        let Some(batch) = self.queues.batch(crashed.job).filter(|batch| batch.is_on_trial(crashed.slice)) else {
            return;
        };
        let Some(streak) = self.workers[id].crash_streaks.get_mut(&batch.set) else { return };
        streak.control.was_sent = true;
        let (run, input) = (streak.control.run, streak.control.input.clone());
        let costs = self.key_sets.costs_in_use(batch.set);
        let task_time = self.workers.task_time_for_witness(id, batch.srs, costs.workload.msm_points);
        let limit = batch.tries.limit(costs.witness_limit(run.slice, task_time));
        let assignment = Assignment {
            run,
            set: batch.set,
            generation: 0,
            input: Some(input),
            resumes: None,
            challenges: Vec::new(),
            // A witness is built only on the way to some reply.
            tasks: batch.table.replies_of(0).iter().take(1).collect(),
            witness_ms_max: u32::try_from(limit.as_millis()).unwrap_or(u32::MAX),
            grouping: None,
            resend: TaskSet::NONE,
        };
        self.update_order();
        self.send_batches(id);
        self.out.send(&self.workers[id], Order::Assign(assignment));
    }

    /// The batches of the controls that a worker has been sent. A worker would drop the run of a batch that it is not told of.
    pub(super) fn jobs_of_controls(&self, id: WorkerId) -> impl Iterator<Item = JobId> {
        let streaks = self.workers[id].crash_streaks.values();
        streaks.filter(|streak| streak.control.was_sent).map(|streak| streak.control.run.job)
    }
}
