//! The operator, who adds, changes and removes queues, and cancels batches.

use std::time::Duration;

use tutti_records::{Cancel, Cancellation, KeyChange, KeySetRecord, QueueChange, Reply, Request};

use super::World;
use super::news::News;
use crate::{Operation, Queue, Scenario, model};

/// What the operator has in mind for one queue.
pub(super) struct Plan {
    /// From this time on, the queue is added whenever the leader lacks it.
    wanted_from: Duration,
    /// The keys that it is then added with.
    keys: usize,
    /// The largest backlog that any later settings have allowed it.
    backlog_max: u32,
}

impl Plan {
    pub fn new(queue: &Queue) -> Plan {
        let wanted_from = if queue.added_after.is_some() { Duration::MAX } else { Duration::ZERO };
        Plan { wanted_from, keys: queue.keys, backlog_max: 0 }
    }
}

impl World<'_> {
    /// The cluster is ready, so the queues that are added later now have their times.
    pub(super) fn plan_additions(&mut self) {
        for (queue, Queue { added_after, .. }) in self.scenario.queues.iter().enumerate() {
            if let Some(after) = added_after {
                self.plans[queue].wanted_from = self.last(*after);
            }
        }
    }

    pub(super) fn add_missing_queues(&mut self) {
        let Some(index) = self.awake_leader() else { return };
        for (queue, &Queue { settings, added_after, .. }) in self.scenario.queues.iter().enumerate() {
            let (Plan { wanted_from, keys, .. }, name) = (&self.plans[queue], model::queue_name(queue));
            let (keys, is_wanted) = (*keys, *wanted_from <= self.now);
            if is_wanted && self.leading(index).scheduler.queue(&name).is_none() {
                let (record, workload) = (key_set_record(self.scenario, keys), self.workload(keys));
                if added_after.is_some() {
                    let fit = self.leading(index).scheduler.fit(&name, &settings, &record, &workload);
                    self.trace(|| format!("queue {queue} is added: {fit:?}"));
                    self.referee.record.queues[queue].was_said_to_fit.get_or_insert(fit.fits);
                }
                self.change_queue(queue, QueueChange::Add { settings, keys: record });
            }
        }
    }

    pub(super) fn operate(&mut self, queue: usize, operation: Operation) {
        let change = match operation {
            Operation::Set(settings) => {
                let backlog_max = self.scenario.config.settings(&settings).backlog_max;
                self.plans[queue].backlog_max = self.plans[queue].backlog_max.max(backlog_max);
                QueueChange::Set(settings)
            }
            Operation::Remove { down, keys } => {
                (self.plans[queue].wanted_from, self.plans[queue].keys) = (self.last(down), keys);
                QueueChange::Remove
            }
            Operation::AddKeys(keys) => QueueChange::Keys(KeyChange::Add(key_set_record(self.scenario, keys))),
            Operation::SwitchKeys(keys) => QueueChange::Keys(KeyChange::Switch(keys.to_string())),
            Operation::RemoveKeys(keys) => QueueChange::Keys(KeyChange::Remove(keys.to_string())),
        };
        self.change_queue(queue, change);
    }

    /// Cancels a batch, if the leader has saved it.
    pub(super) fn cancel(&mut self, batch: usize) {
        let Some(index) = self.awake_leader() else { return };
        let Some(leading) = &self.coordinators[index].leading else { return };
        let mut jobs = leading.jobs.iter().filter(|(job, _)| self.referee.statement(**job).index == batch);
        let Some(id) = jobs.find_map(|(_, job)| job.id) else { return };
        let (term, queue) = (leading.term.clone(), model::queue_name(self.scenario.batches[batch].queue));
        self.referee.cancelled.insert(batch);
        self.spawn(index, async move {
            match term.submit(Request::Cancel { queue, id, reason: Cancel::Asked }).await.map(Reply::cancellation) {
                Ok(Ok(Cancellation::Recorded)) => News::Cancelled(batch),
                Ok(Ok(Cancellation::HasOutcome)) | Err(_) => News::Written,
                Ok(answer) => News::Broken("P1", format!("the ledger has lost batch {batch}: {answer:?}")),
            }
        });
    }

    pub(super) fn revoke(&mut self, worker: String) {
        let Some(index) = self.awake_leader() else { return };
        let term = self.leading(index).term.clone();
        self.spawn(index, async move {
            let reply = term.submit(Request::Revoke(worker.clone())).await;
            if matches!(reply, Ok(Reply::Changed(_))) { News::Revoked(worker) } else { News::Written }
        });
    }

    /// The most batches that a queue has ever been allowed.
    pub(super) fn backlog_max(&self, queue: usize) -> u32 {
        let at_first = self.scenario.config.settings(&self.scenario.queues[queue].settings).backlog_max;
        at_first.max(self.plans[queue].backlog_max)
    }

    fn change_queue(&mut self, queue: usize, change: QueueChange) {
        let Some(index) = self.awake_leader() else { return };
        let term = self.leading(index).term.clone();
        self.spawn(index, async move {
            _ = term.submit(Request::Queue { queue: model::queue_name(queue), change }).await;
            News::Written
        });
    }

    fn awake_leader(&self) -> Option<usize> {
        self.leader().filter(|&index| self.coordinators[index].frozen_until <= self.now)
    }
}

/// What the ledger holds of the set at this place in the scenario.
fn key_set_record(scenario: &Scenario, keys: usize) -> KeySetRecord {
    let set = &scenario.keys[keys];
    KeySetRecord {
        name: keys.to_string(),
        manifest: [keys as u8; 32],
        chain: set.chain.map_or([0xff; 32], |chain| [chain; 32]),
        srs: set.srs_id().0,
        slices: set.workload.slices(),
        ..KeySetRecord::default()
    }
}
