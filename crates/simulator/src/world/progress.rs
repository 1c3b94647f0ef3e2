//! While a saved batch waits and enough able workers are alive, some work or some fetch for it is under way.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::KeyId;

use super::World;
use super::worker::{Process, Worker};
use crate::model;
use crate::statement::Statement;

/// How often the client looks at the cluster.
pub(super) const WATCH_GAP: Duration = Duration::from_millis(250);
/// How long a leader may take to notice that workers have gone in silence, and to give their keys and slices to others.
const STALL_MAX: Duration = Duration::from_secs(60);

/// For how long the whole fleet has been idle since the last task of a waiting batch began.
pub(super) struct Stall {
    /// All the work that has been begun on the batch.
    work: f64,
    idle_for: Duration,
}

impl World<'_> {
    pub(super) fn check_progress(&mut self) {
        let waiting = (0..self.scenario.queues.len()).filter_map(|queue| self.referee.first_waiting(queue));
        let neglected = waiting.filter(|batch| self.now >= self.client.disturbed_until && self.is_neglected(batch));
        let neglected = Vec::from_iter(neglected.map(|batch| batch.index));
        let mut before = std::mem::take(&mut self.client.stalls);
        for batch in neglected {
            let work = self.referee.record.batches[batch].work;
            let idle_for = before.remove(&batch).filter(|it| it.work == work).map_or(Duration::ZERO, |it| it.idle_for);
            // Another batch may be more urgent. But an open upload's trickle of work excuses only the time that it takes.
            let idle_for = idle_for + if self.computing == 0 { WATCH_GAP } else { Duration::ZERO };
            self.client.stalls.insert(batch, Stall { work, idle_for });
            self.referee.require(idle_for < STALL_MAX, "progress", || {
                format!("batch {batch} is saved and enough able workers are alive, but none works or fetches for it")
            });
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
        let needed = (0..batch.slices).map(|slice| KeyId { srs: keys.srs_id(), slice });
        let lacking =
            BTreeSet::from_iter(needed.filter(|key| able.iter().all(|(worker, _)| !worker.disk.contains_key(key))));
        // A download from a hidden set's folder hangs, and the other keys of its SRS wait behind it.
        let mut hidden = self.scenario.keys.iter().zip(&self.hidden_until).filter(|&(_, &until)| self.now < until);
        let can_fetch = lacking.is_empty() || hidden.all(|(other, _)| other.srs != keys.srs);
        let is_fetching = able.iter().any(|(_, process)| !process.fetching.is_disjoint(&lacking));
        room >= batch.slices as usize && can_fetch && !is_fetching
    }

    fn able_workers(&self, keys: usize) -> impl Iterator<Item = (&Worker, &Process)> {
        (0..).zip(&self.workers).filter_map(move |(index, worker)| {
            let process = worker.process.as_ref().filter(|process| process.agenda.is_open(model::set_id(keys)))?;
            (worker.absence.1 <= self.now && !self.referee.liars.contains(&index)).then_some((worker, process))
        })
    }
}
