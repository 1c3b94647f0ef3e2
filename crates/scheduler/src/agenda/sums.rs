//! When a worker adds up the replies that it has deferred, and sends their sum.
//!
//! A sum waits only for tasks that the same worker is still asked for. The round needs those too, so a sum delays no round.
//! If the leader moves them to another worker, the sum is sent at once, even while every compute thread is stuck.

use tutti_protocol::{JobId, Report, Sum, Tag, TaskId, TaskSet};

use super::Agenda;
use super::run::Run;

impl<S> Agenda<S> {
    /// Sends each sum whose group is full, or can grow no more.
    pub(super) fn send_sums(&mut self, reports: &mut Vec<Report>) {
        let mut deferred = Vec::<(JobId, TaskSet)>::new();
        for run in self.runs.iter().filter(|run| !run.deferred().is_empty()) {
            match deferred.iter_mut().find(|(job, _)| *job == run.id.job) {
                Some((_, tasks)) => *tasks |= run.deferred(),
                None => deferred.push((run.id.job, run.deferred())),
            }
        }
        for (job, tasks) in deferred {
            for task in tasks.iter() {
                if self.is_sum_ready(job, task) {
                    self.send_sum(job, task, reports);
                }
            }
        }
    }

    fn is_sum_ready(&self, job: JobId, task: TaskId) -> bool {
        let runs = self.runs.iter().filter(|run| run.id.job == job);
        let group = runs.clone().filter(|run| run.deferred().contains(task));
        let size = group.clone().count();
        let mut groupings = group.filter_map(Run::grouping);
        let is_full = groupings.clone().any(|grouping| size >= grouping.slices_max as usize);
        let may_get_more = !self.is_draining && groupings.all(|grouping| grouping.is_open);
        is_full || !(may_get_more || runs.rev().any(|run| run.will_compute(task)))
    }

    fn send_sum(&mut self, job: JobId, task: TaskId, reports: &mut Vec<Report>) {
        let group = self.runs.iter_mut().filter(|run| run.id.job == job && run.deferred().contains(task));
        let mut group = Vec::from_iter(group);
        group.sort_unstable_by_key(|run| run.id.slice);
        let parts = Vec::from_iter(group.iter_mut().map(|run| run.take_deferred(task)));
        let replies = Vec::from_iter(parts.iter().map(|part| part.reply.clone()));
        match group[0].table.add(&replies) {
            Some(reply) => {
                let slices = group.iter().map(|run| run.id.slice).collect();
                let tag = Tag::of_group(parts.iter().map(|part| part.tag));
                reports.push(Report::Sum(Sum { job, task, slices, tag, reply }));
            }
            // This worker has gone wrong, as the leader will see from the malformed reply.
            None => reports.extend(parts.into_iter().map(Report::Done)),
        }
    }
}
