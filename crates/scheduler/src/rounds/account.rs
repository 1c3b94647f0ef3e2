//! What a batch has cost so far.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tutti_api::ProvingStats;
use tutti_protocol::{Done, SliceId, TaskId};

use super::{ProvingBatch, milliseconds};
use crate::Stats;
use crate::workers::WorkerId;

#[derive(Debug, Default)]
pub(crate) struct Account {
    pub stats: ProvingStats,
    /// The cost of all its reported tasks.
    pub work: f32,
    /// The seconds that they took, leaving out what a task took beyond a few times its forecast, as when it was paused.
    pub work_seconds: f32,
    /// All the time that they took, summed over the cores.
    pub core_time: Duration,
    /// What each worker has written for it.
    pub bytes_sent: BTreeMap<WorkerId, u64>,
    /// The slices that each worker has been given tasks of.
    pub slices_served: BTreeMap<WorkerId, BTreeSet<SliceId>>,
}

impl Account {
    pub(super) fn new(rounds: usize) -> Account {
        Account {
            stats: ProvingStats { rounds_ms: vec![0.0; rounds], ..ProvingStats::default() },
            ..Account::default()
        }
    }
}

impl ProvingBatch {
    /// Adds a finished task to the batch's statistics.
    pub fn record_work(&mut self, slice: SliceId, done: &Done, cost: f32, seconds: f32) {
        let (task, state) = (&self.table[done.task], &mut self.slices[slice as usize]);
        self.account.work += cost;
        self.account.work_seconds += seconds;
        self.account.core_time += Duration::from_micros(done.busy_us.into());
        self.account.stats.work += f64::from(task.cost);
        self.account.stats.msms += u32::from(task.needs_key);
        if state.reported.contains(done.task) {
            self.account.stats.work_duplicate += f64::from(task.cost);
            self.account.stats.msms_duplicate += u32::from(task.needs_key);
        }
        state.reported |= done.task;
        if done.task == TaskId::WITNESS {
            self.tries.longest_witness = self.tries.longest_witness.max(Duration::from_micros(done.busy_us.into()));
        }
        if let Some(usage) = done.usage {
            self.account.stats.cpu_ms = self.account.stats.cpu_ms.saturating_add(usage.cpu_ms);
            self.account.stats.memory_peak_mib = self.account.stats.memory_peak_mib.max(usage.memory_peak_mib);
        }
    }

    /// What a batch that has ended has cost a fleet of this many cores.
    pub fn final_stats(&self, cores: u32, now: Duration) -> Stats {
        let mut stats = Stats { proving: self.account.stats.clone(), ..Stats::default() };
        stats.proving.proving_ms = milliseconds(now.saturating_sub(self.started_at));
        stats.proving.balanced_ms = milliseconds(self.account.core_time) / f64::from(cores.max(1));
        for (id, &bytes) in &self.account.bytes_sent {
            let slices = self.account.slices_served.get(id).map_or(1, |slices| slices.len() as u64);
            stats.sent.bytes += bytes;
            stats.sent.bytes_per_worker_max = stats.sent.bytes_per_worker_max.max(bytes);
            stats.sent.bytes_per_slice_max = stats.sent.bytes_per_slice_max.max(bytes / slices);
        }
        stats
    }
}
