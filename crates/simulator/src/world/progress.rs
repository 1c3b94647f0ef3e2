//! While a saved batch waits and enough able workers are alive, some work or some fetch for it is under way.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::KeyId;

use super::World;
use super::worker::{Process, Worker};
use crate::model::{self, Statement};

/// How long a leader may take to notice that workers have gone in silence, and to give their keys and slices to others.
const STALL_MAX: Duration = Duration::from_secs(60);

impl World<'_> {
    pub(super) fn check_progress(&mut self) {
        // Work on any batch counts, since another queue's may be more urgent.
        let is_excused = self.computing > 0 || self.now < self.client.disturbed_until;
        let mut waiting = (0..self.scenario.queues.len()).filter_map(|queue| self.referee.first_waiting(queue));
        let stalled = if is_excused { None } else { waiting.find(|batch| self.is_neglected(batch)) };
        match stalled.map(|batch| batch.index) {
            None => self.client.moved_at = self.now,
            Some(batch) => self.referee.require(self.now < self.client.moved_at + STALL_MAX, "progress", || {
                format!("batch {batch} is saved and enough able workers are alive, but none works or fetches for it")
            }),
        }
    }

    /// Whether the able workers have room for all of the batch's keys, and fetch none that they lack.
    fn is_neglected(&self, batch: &Statement) -> bool {
        let leading = self.leader().and_then(|index| self.coordinators[index].leading.as_ref());
        // A batch that has crashed the circuit is held between its tries, by design.
        let has_crashed = self.referee.record.batches[batch.index].crashes > 0;
        if has_crashed || !leading.is_some_and(|leading| leading.open_keys.contains(&batch.keys)) {
            return false;
        }
        let keys = &self.scenario.keys[batch.keys];
        let able = Vec::from_iter(self.able_workers(batch.keys));
        let cores: usize = able.iter().map(|(worker, _)| worker.threads as usize).sum();
        let room = cores * self.scenario.config.keys_per_core_max(keys.workload.slices());
        let needed = (0..batch.slices).map(|slice| KeyId { srs: model::srs_id(keys), slice });
        let lacking =
            BTreeSet::from_iter(needed.filter(|key| able.iter().all(|(worker, _)| !worker.disk.contains_key(key))));
        room >= batch.slices as usize && able.iter().all(|(_, process)| process.fetching.is_disjoint(&lacking))
    }

    fn able_workers(&self, keys: usize) -> impl Iterator<Item = (&Worker, &Process)> {
        (0..).zip(&self.workers).filter_map(move |(index, worker)| {
            let process = worker.process.as_ref().filter(|process| process.agenda.is_open(model::set_id(keys)))?;
            (worker.absence.1 <= self.now && !self.referee.liars.contains(&index)).then_some((worker, process))
        })
    }
}
