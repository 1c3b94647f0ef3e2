//! What the cluster looks like from outside.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_api::{BatchView, SliceView, Snapshot, Summary, Usage, WorkerState, WorkerView};
use tutti_protocol::SliceId;

use super::{Scheduler, Startup};
use crate::rounds::{ProvingBatch, SliceState, milliseconds};
use crate::workers::{Health, Worker, WorkerId};

/// The most workers that one problem names.
const NAMES_MAX: usize = 10;
/// The most different problems that are shown of those which workers report.
const REPORTED_MAX: usize = 16;
/// A worker that is this many times slower than the typical one is named as a problem. Nothing is decided by it.
const SLOWNESS_NAMED: f32 = 3.0;

impl Scheduler {
    /// Whether a worker of this name is connected.
    pub fn knows_worker(&self, name: &str) -> bool {
        self.workers.named(name).is_some_and(|id| self.workers[id].link.is_some())
    }

    /// The cluster in a few numbers.
    pub fn summary(&self) -> Summary {
        let alive = self.workers.ids().filter(|&id| self.workers[id].is_alive());
        let mut summary = Summary {
            alive: self.workers.alive(),
            needed: self.workers_needed(),
            for_cadence: self.workers_for_cadence(),
            expected: self.config.workers_expected,
            quarantined: self.workers.iter().filter(|worker| worker.quarantined_until.is_some()).count() as u32,
            ready: false,
            keys_missing: alive.map(|id| self.placement.keys_missing(id)).sum(),
            slices_unserved: self.slices_unserved(),
            slices_without_stand_in: self.slices_with_copies(1),
            backlog: self.queue.saved() as u32,
            msm_ms: self.workers.typical_pace().map(|seconds| seconds * 1e3),
            problems: Vec::new(),
        };
        let has_keys = self.startup == Startup::Complete && summary.keys_missing == 0 && summary.slices_unserved == 0;
        summary.ready = summary.alive >= summary.expected && has_keys && !self.placement.has_changed;
        summary.problems = self.problems(&summary);
        summary
    }

    /// The cluster in full.
    pub fn snapshot(&self, now: Duration) -> Snapshot {
        let workers = self.workers.ids().zip(self.placement.home_slices());
        Snapshot {
            summary: self.summary(),
            workers: workers.map(|(id, slices)| self.worker_view(id, slices)).collect(),
            batches: self.queue.proving().map(|batch| self.batch_view(batch, now)).collect(),
        }
    }

    fn problems(&self, summary: &Summary) -> Vec<String> {
        let mut problems = Vec::new();
        problems.extend(self.admission().err().map(|refused| format!("batches are refused: {}", refused.why)));
        let mut name = |what: &str, is_meant: &dyn Fn(WorkerId, &Worker) -> bool| {
            let meant = self.workers.ids().filter(|&id| is_meant(id, &self.workers[id]));
            let names: Vec<&str> = meant.map(|id| &*self.workers[id].name).collect();
            let (named, others) = names.split_at(names.len().min(NAMES_MAX));
            let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
            problems.extend((!names.is_empty()).then(|| format!("{}{more}: {what}", named.join(", "))));
        };
        if summary.alive < summary.expected {
            name("not connected; restart or replace", &|_, worker| worker.link.is_none());
        }
        name("connected but not answering; check the machine and its network", &|_, worker| {
            worker.health == Health::Down
        });
        name("hung in a task, though still answering; restart the worker", &|_, worker| worker.health == Health::Hung);
        name("in quarantine for a wrong reply; check the machine's memory and restart the worker", &|_, worker| {
            worker.quarantined_until.is_some()
        });
        name("less than a third of the usual speed; check what else runs there", &|id, worker| {
            worker.is_alive() && self.slowness(id) > SLOWNESS_NAMED
        });
        let connected = self.workers.iter().filter(|worker| worker.link.is_some());
        for problem in BTreeSet::from_iter(connected.flat_map(|worker| &worker.problems)).into_iter().take(REPORTED_MAX)
        {
            name(problem, &|_, worker| worker.link.is_some() && worker.problems.contains(problem));
        }
        if let Some(needed) = summary.for_cadence.filter(|&needed| needed > summary.expected) {
            let seconds = self.config.cadence.as_secs();
            problems.push(format!("a batch every {seconds} s takes {needed} workers like these; start more workers"));
        }
        problems
    }

    fn slowness(&self, id: WorkerId) -> f32 {
        self.workers.pace(id).usual / self.workers.task_time().as_secs_f32()
    }

    fn worker_view(&self, id: WorkerId, slices: Vec<SliceId>) -> WorkerView {
        let worker = &self.workers[id];
        let state = match worker.health {
            Health::Gone => WorkerState::Gone,
            _ if worker.quarantined_until.is_some() => WorkerState::Quarantined,
            Health::Suspected | Health::Down => WorkerState::Silent,
            Health::Hung => WorkerState::Hung,
            Health::Responsive if worker.is_draining => WorkerState::Draining,
            Health::Responsive if self.next_task(id).is_some() => WorkerState::Busy,
            Health::Responsive => WorkerState::Idle,
        };
        WorkerView {
            name: worker.name.clone(),
            host: worker.host.clone(),
            kernels: worker.kernels.clone(),
            release: worker.release.clone(),
            cores: worker.cores,
            state,
            slices,
            keys: self.placement.held_by(id).len() as u32,
            keys_missing: self.placement.keys_missing(id),
            slowness: self.slowness(id),
            usage: Usage { cpu_ms: worker.usage.cpu_ms, memory_peak_mib: worker.usage.memory_peak_mib },
        }
    }

    fn batch_view(&self, batch: &ProvingBatch, now: Duration) -> BatchView {
        let (table, due) = (&self.config.tasks, batch.due());
        let slice_view = |slice: &SliceState| SliceView {
            rounds_done: slice.missing.iter().map(|task| table[task].round).fold(table.rounds().len(), usize::min)
                as u8,
            replies: (table.replies() - slice.missing).iter().count() as u8,
            workers: Vec::new(),
            stand_in: slice.stand_in,
        };
        let mut slices: Vec<_> = batch.slices.iter().map(slice_view).collect();
        for id in self.workers.ids() {
            let runs = self.assignments.of(id).iter();
            for run in runs.filter(|run| run.id.job == batch.job && !(run.wanted & due).is_empty()) {
                slices[run.id.slice as usize].workers.push(id.0);
            }
        }
        let elapsed_ms = milliseconds(now.saturating_sub(batch.started_at));
        BatchView { job: batch.job, id: batch.id, round: batch.round_name().into(), elapsed_ms, slices }
    }
}
