//! How many workers the queues need, and whether one more queue fits.
//!
//! Batches go earliest deadline first, so the test is that scheduler's *demand bound*: for each deadline, the work that
//! can fall due within it must fit, even if every queue sends a batch at the same instant. A queue that is alone is held
//! only to its cadence. Where batches are sent while they fill, only the work after the seal counts against the
//! deadline. Background queues reserve nothing.
//!
//! With keys of several sizes, a queue's demand follows the sizes that its batches have lately had. Only the test of a new
//! queue takes every queue at its largest.

use std::collections::BTreeMap;

use tutti_api::Fit;
use tutti_ledger::{KeySetRecord, QueueSettings};
use tutti_protocol::{NamedKeys, SrsId};

use super::Scheduler;
use crate::costs::Costs;
use crate::queue::Queue;
use crate::workers::WorkerId;
use crate::{Settings, Workload};

/// As a bound on a batch's slices, it bounds nothing.
pub(super) const ANY_SIZE: u32 = u32::MAX;

/// Which way a count of workers may err.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Estimate {
    /// So many will do. It goes by the workers' present speeds, with a margin, and gives each worker whole slices.
    /// It takes the largest of the recent batches.
    Enough,
    /// As `Enough`, even if every batch is full.
    EnoughWhenFull,
    /// Fewer will not do. It goes only by the speed that a proof has measured, and assumes perfect balance.
    /// It takes the mean of the recent batches.
    Least,
}

/// What one queue asks of the fleet. Times are in seconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    cadence: f32,
    deadline: f32,
    /// The time of one batch on a single worker like the live ones.
    pub worker_time: f32,
    /// The share of that time which comes before the seal, going by the queue's last proof.
    early_share: f32,
    /// A more urgent batch may have to wait this long for a worker, since a task is never interrupted.
    longest_task: f32,
    /// The workers that the queue would need for its cadence if it were alone. That allows for their memory.
    workers_alone: u32,
}

impl Scheduler {
    /// Whether the fleet could serve its queues if the one of this name were added, or changed, to be like this.
    pub fn fit(&self, name: &str, settings: &QueueSettings, keys: &KeySetRecord, workload: &Workload) -> Fit {
        let others = self.queues.iter().filter(|queue| **queue.name() != *name);
        let mut demands =
            Vec::from_iter(others.filter_map(|queue| self.demand_of(queue, Estimate::EnoughWhenFull, ANY_SIZE)));
        let keys = NamedKeys {
            name: keys.name.clone(),
            other_folders: Vec::new(),
            manifest: keys.manifest,
            srs: SrsId(keys.srs),
        };
        let learned = self.key_sets.costs(keys.id()).cloned();
        let costs = learned.unwrap_or_else(|| Costs::new(workload.clone()));
        let early_share = self.queues.named(name).map_or(0.0, |queue| queue.history.early_share);
        let own = self.demand(&self.config.settings(settings), &keys, &costs, costs.slices(), Estimate::EnoughWhenFull);
        demands.extend(own.map(|demand| Demand { early_share, ..demand }));

        let (workers, workers_needed) = (self.workers.alive(), workers_for(&demands).max(1));
        let (disk_bytes, disk_bytes_needed) = self.disk_for(keys.srs, workload);
        // A background queue takes no time from the others, even if the fleet is too small for them.
        let fits = (settings.is_background || workers_needed <= workers) && disk_bytes_needed <= disk_bytes;
        Fit { fits, workers, workers_needed, disk_bytes, disk_bytes_needed }
    }

    /// The workers that a queue needs, going by their speed. It is capped at the expected number, so a cluster with all
    /// its workers admits batches even if it is too slow for its cadence. The backlog's limit protects it.
    ///
    /// The queue's batches count as having at most `slices_max` slices.
    pub(super) fn workers_needed_as_measured(&self, queue: &Queue, slices_max: u32) -> u32 {
        if self.config.workers_min == 0 {
            return 0;
        }
        let measured = self.workers_up_to(queue, Estimate::Least, slices_max).unwrap_or(0);
        measured.min(self.config.workers_expected).max(self.config.workers_min)
    }

    /// How many workers like the live ones it takes to serve this queue and the older ones, once that is known.
    pub(super) fn workers_for_cadence(&self, queue: &Queue) -> Option<u32> {
        self.workers_up_to(queue, Estimate::Enough, ANY_SIZE)
    }

    /// What a queue asks of the fleet, if it has a deadline and its keys' pace has been measured.
    pub(super) fn measured_demand(&self, queue: &Queue, estimate: Estimate) -> Option<Demand> {
        self.measured_demand_up_to(queue, estimate, ANY_SIZE)
    }

    fn measured_demand_up_to(&self, queue: &Queue, estimate: Estimate, slices_max: u32) -> Option<Demand> {
        self.workers.typical_pace(self.key_sets[queue.current_set()].keys.srs)?;
        self.demand_of(queue, estimate, slices_max)
    }

    /// A queue counts the older ones and not the newer, so when workers are lost, the newest queues are refused first.
    fn workers_up_to(&self, queue: &Queue, estimate: Estimate, slices_max: u32) -> Option<u32> {
        let own = self.measured_demand_up_to(queue, estimate, slices_max)?;
        let older = self.queues.iter().filter(|other| other.record.rank < queue.record.rank);
        let demands = Vec::from_iter(older.filter_map(|other| self.measured_demand(other, estimate)).chain([own]));
        Some(workers_for(&demands))
    }

    fn demand_of(&self, queue: &Queue, estimate: Estimate, slices_max: u32) -> Option<Demand> {
        let set = &self.key_sets[queue.current_set()];
        let costs = set.costs.as_ref()?;
        let slices = recent_slices(queue, estimate).unwrap_or(costs.slices()).min(slices_max);
        let demand = self.demand(&queue.settings, &set.keys, costs, slices, estimate)?;
        Some(Demand { early_share: queue.history.early_share, ..demand })
    }

    /// A worker's usual pace. Keys that no batch has used yet are taken to be as quick, for their size, as keys that one
    /// has. With no such keys, it goes by the MSM that the worker timed when it started.
    fn likely_pace(&self, id: WorkerId, srs: SrsId, workload: &Workload) -> f32 {
        let measured = self.open_workloads().filter(|&(srs, _)| self.workers.typical_pace(srs).is_some());
        match measured.min_by_key(|&(other, _)| other != srs) {
            Some((other, its)) => self.workers.pace(id, other).usual * (workload.msm_points / its.msm_points),
            None => self.workers[id].point_ns as f32 / 1e9 * workload.msm_points,
        }
    }

    fn open_workloads(&self) -> impl Iterator<Item = (SrsId, &Workload)> {
        self.key_sets.list.iter().filter_map(|set| Some((set.keys.srs, &set.costs.as_ref()?.workload)))
    }

    fn demand(
        &self,
        settings: &Settings,
        keys: &NamedKeys,
        costs: &Costs,
        slices: u32,
        estimate: Estimate,
    ) -> Option<Demand> {
        let proven_pace = if estimate == Estimate::Least { Some(costs.proven_pace()?) } else { None };
        let (cadence, deadline) = (settings.cadence.as_secs_f32(), settings.deadline?.as_secs_f32());
        let (batch_cost, slices) = (costs.batch(slices as usize), slices as f32);
        let margin = if estimate == Estimate::Least { 1.0 } else { self.config.tuning.cadence_margin };
        // A fleet that is enough holds the keys of the largest size too, so only a part of a worker's are in this batch.
        let keys_in_use = if estimate == Estimate::Least { 1.0 } else { slices / costs.slices() as f32 };
        let keys_per_core_max = self.config.keys_per_core_max(costs.slices()) as f32 * keys_in_use;
        let (mut alive, mut cost_per_second, mut core_pace, mut slices_per_cadence) = (0.0, 0.0, 0.0, 0.0);
        for id in self.workers.live_ids() {
            let (cores, runs_max) = (self.workers[id].cores as f32, self.workers[id].runs_max(keys.id()) as f32);
            let pace = proven_pace.unwrap_or_else(|| self.likely_pace(id, keys.srs, &costs.workload));
            let by_speed = cadence / margin * cores / pace / (batch_cost / slices);
            // Slices that do not all fit in memory take about twice as long.
            let by_memory = by_speed.min(runs_max).max(by_speed / 2.0);
            let served = by_memory.min(keys_per_core_max * cores).max(1.0);
            alive += 1.0;
            cost_per_second += cores / pace;
            core_pace += pace;
            slices_per_cadence += if estimate == Estimate::Least { served } else { served.floor() };
        }
        (alive > 0.0).then(|| Demand {
            cadence,
            deadline,
            worker_time: margin * batch_cost / (cost_per_second / alive),
            early_share: 0.0,
            longest_task: costs.longest_task() * core_pace / alive,
            workers_alone: (slices / (slices_per_cadence / alive)).ceil() as u32,
        })
    }

    /// The disk that the worker with the least has for each core, and what it would need with one more SRS in service.
    fn disk_for(&self, srs: SrsId, workload: &Workload) -> (u64, u64) {
        let mut by_srs = BTreeMap::<SrsId, u64>::new();
        for (srs, workload) in self.open_workloads().chain([(srs, workload)]) {
            let bytes = by_srs.entry(srs).or_default();
            let copies = self.config.key_copies(workload.slices()).min(self.workers.alive() as usize) as u64;
            *bytes = (workload.key_bytes * u64::from(workload.slices()) * copies).max(*bytes);
        }
        let alive = self.workers.live();
        let cores: u64 = alive.clone().map(|worker| u64::from(worker.cores)).sum();
        let least = alive.map(|worker| worker.disk_bytes / u64::from(worker.cores)).min().unwrap_or(0);
        (least, by_srs.values().sum::<u64>().div_ceil(cores.max(1)))
    }
}

/// The slices of a batch of this queue, by those that were lately proven or are sealed. `None` means the largest size.
fn recent_slices(queue: &Queue, estimate: Estimate) -> Option<u32> {
    let set = queue.current_set();
    let sealed = queue.proving().filter(|batch| !batch.is_open && batch.set == set);
    let sizes = Vec::from_iter(queue.history.sizes.with(set).chain(sealed.map(|batch| batch.slices.len() as u32)));
    match estimate {
        Estimate::Enough => sizes.into_iter().max(),
        Estimate::EnoughWhenFull => None,
        Estimate::Least => sizes.iter().sum::<u32>().checked_div(sizes.len() as u32),
    }
}

/// The fewest workers that keep every cadence and, with several queues, every deadline.
fn workers_for(demands: &[Demand]) -> u32 {
    let alone = demands.iter().map(|demand| demand.workers_alone).max().unwrap_or(0);
    if demands.len() < 2 {
        return alone;
    }
    let mut workers: f32 = demands.iter().map(|demand| demand.worker_time / demand.cadence).sum();
    for window in demands.iter().map(|demand| demand.deadline) {
        let batches = |demand: &Demand| (((window - demand.deadline) / demand.cadence).floor() + 1.0).max(0.0);
        let due: f32 =
            demands.iter().map(|demand| batches(demand) * demand.worker_time * (1.0 - demand.early_share)).sum();
        let blocked = demands.iter().map(|demand| demand.longest_task).fold(0.0, f32::max);
        workers = workers.max(due / (window - blocked).max(f32::EPSILON));
    }
    alone.max(workers.ceil() as u32)
}
