//! How many workers the queues need, and whether one more queue fits.
//!
//! A new queue must keep every deadline even if all queues seal at the same instant, but a queue that is alone is held only to
//! its cadence. Background queues reserve nothing.
//!
//! With keys of several sizes, a queue's demand follows the sizes that its batches have lately had. Only the test of a new
//! queue takes every queue at its largest.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use tutti_api::Fit;
use tutti_protocol::{NamedKeys, SrsId};
use tutti_records::{KeySetRecord, QueueSettings};

use super::counts::{Cadences, Demand, Speeds};
use super::deadlines::{blocking, workers_for_deadlines};
use super::{Scheduler, Survey};
use crate::costs::Costs;
use crate::queue::Queue;
use crate::recent_sizes::mean;
use crate::workers::WorkerId;
use crate::{Settings, Workload};

/// As a bound on a batch's slices, it bounds nothing.
pub(super) const ANY_SIZE: u32 = u32::MAX;

/// Which way a count of workers may err.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Estimate {
    /// So many will do. It goes by the workers' present speeds, with a margin, and gives each worker whole slices.
    /// It takes the largest of the recent batches.
    Enough,
    /// As `Enough`, even if every batch is full.
    EnoughWhenFull,
    /// Fewer will not do. It goes only by the speed that a proof has measured, and assumes perfect balance.
    /// It takes the mean of the recent batches, and only the cadences, since queues need not send at the same instant.
    Least,
    /// So many will do at this pace. The margin is not added on top of what whole slices, or a shortage of memory, call for.
    Wanted { pace: f32 },
}

impl Scheduler {
    /// Whether the fleet could serve its queues if the one of this name were added, or changed, to be like this.
    pub fn fit(&self, name: &str, settings: &QueueSettings, keys: &KeySetRecord, workload: &Workload) -> Fit {
        self.survey().fit(name, settings, keys, workload)
    }

    /// How often a queue's demand has been estimated in this term, which is most of what admission and the status cost.
    pub fn demands_estimated(&self) -> u64 {
        self.demands_estimated.get()
    }
}

impl Survey<'_> {
    fn fit(&self, name: &str, settings: &QueueSettings, keys: &KeySetRecord, workload: &Workload) -> Fit {
        let others = self.queues.iter().filter(|queue| **queue.name() != *name);
        let mut demands =
            Vec::from_iter(others.filter_map(|queue| self.demand_of(queue, Estimate::EnoughWhenFull, 0..=ANY_SIZE)));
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

        let for_cadences = demands.iter().fold(Cadences::default(), Cadences::with).workers();
        let for_deadlines = if demands.len() < 2 { 0.0 } else { workers_for_deadlines(&demands, blocking(&demands)) };
        let (workers, workers_needed) = (self.census().alive, for_cadences.max(for_deadlines.ceil() as u32).max(1));
        let (disk_bytes, disk_bytes_needed) = self.disk_for(keys.srs, workload);
        // A background queue takes no time from the others, even if the fleet is too small for them.
        let fits = (settings.is_background || workers_needed <= workers) && disk_bytes_needed <= disk_bytes;
        Fit { fits, workers, workers_needed, disk_bytes, disk_bytes_needed }
    }

    /// What a queue asks of the fleet, if it has a deadline and its keys' pace has been measured.
    fn measured_demand(&self, queue: &Queue, estimate: Estimate) -> Option<Demand> {
        self.measured_demand_within(queue, estimate, 0..=ANY_SIZE)
    }

    fn measured_demand_within(&self, queue: &Queue, estimate: Estimate, sizes: RangeInclusive<u32>) -> Option<Demand> {
        self.workers.typical_pace(self.key_sets[queue.current_set()].keys.srs)?;
        self.demand_of(queue, estimate, sizes)
    }

    fn demand_of(&self, queue: &Queue, estimate: Estimate, sizes: RangeInclusive<u32>) -> Option<Demand> {
        let set = &self.key_sets[queue.current_set()];
        let costs = set.costs.as_ref()?;
        let recent = match estimate {
            Estimate::Enough | Estimate::Wanted { .. } => sealed_and_proven_sizes(queue).max(),
            Estimate::EnoughWhenFull => None,
            Estimate::Least => self.settled_slices(queue),
        };
        let slices = recent.unwrap_or(ANY_SIZE).max(*sizes.start()).min(*sizes.end()).min(costs.slices());
        let demand = self.demand(&queue.settings, &set.keys, costs, slices, estimate)?;
        Some(Demand { early_share: queue.history.early_share, ..demand })
    }

    /// The mean size of a queue's recent batches. A rise counts only once the fleet has had time to grow with it.
    pub(super) fn settled_slices(&self, queue: &Queue) -> Option<u32> {
        let lowest = queue.history.sizes.lowest_mean(queue.current_set(), self.config.tuning.growth_time, self.now);
        let of_proven = mean(queue.history.sizes.with(queue.current_set()));
        [mean(sealed_and_proven_sizes(queue)), of_proven, lowest].into_iter().flatten().min()
    }

    /// The size of the largest batch that is being proven, if one more of `size` slices would be late behind it. A rise
    /// then counts at once, unless the fleet has followed the number that is wanted. No other can be expected to grow.
    fn overdue_slices(&self, queue: &Queue, size: u32) -> u32 {
        let sealed = queue.proving_sealed().filter(|batch| batch.set == queue.current_set());
        let largest = sealed.map(|batch| batch.slices.len() as u32).max();
        largest.filter(|_| !self.is_following_wanted() && !self.could_prove_in_time(queue, size)).unwrap_or(0)
    }

    /// The pace that proofs have shown, or the typical worker's if that is quicker: the proofs may have been held back by
    /// a slow zone, which has since been lost.
    pub(super) fn best_pace(&self, srs: SrsId, costs: &Costs) -> Option<f32> {
        Some((costs.batch_seconds()? / costs.whole_batch()).min(self.workers.typical_pace(srs)?))
    }

    /// It goes by each worker's usual pace. Keys that no batch has used yet are taken to be as quick, for their size, as keys
    /// that one has. With no such keys, it goes by the MSM that the worker timed when it started.
    fn speeds(&self, srs: SrsId) -> Rc<Speeds> {
        self.speeds.get(srs, || {
            let measured = self.open_workloads().filter(|&(srs, _)| self.workers.typical_pace(srs).is_some());
            let nearest = measured.min_by_key(|&(other, _)| other != srs);
            let of_worker = |id: WorkerId| {
                let pace = match nearest {
                    Some((other, its)) => self.workers.pace(id, other).usual / its.msm_points,
                    None => self.workers[id].point_ns as f32 / 1e9,
                };
                (self.workers[id].cores as f32, pace)
            };
            let sample = self.census().sample.iter().copied().map(of_worker).collect();
            let mut speeds = Speeds { sample, ..Speeds::default() };
            for (cores, pace) in self.workers.live_ids().map(of_worker) {
                speeds.points_per_second += cores / pace;
                speeds.mean_pace += pace / self.census().alive as f32;
            }
            speeds
        })
    }

    fn open_workloads(&self) -> impl Iterator<Item = (SrsId, &Workload)> {
        self.key_sets.list.iter().filter_map(|set| Some((set.keys.srs, &set.costs.as_ref()?.workload)))
    }

    pub(super) fn demand(
        &self,
        settings: &Settings,
        keys: &NamedKeys,
        costs: &Costs,
        slices: u32,
        estimate: Estimate,
    ) -> Option<Demand> {
        let proven_pace = match estimate {
            Estimate::Least => Some(self.best_pace(keys.srs, costs)?),
            Estimate::Wanted { pace } => Some(pace),
            Estimate::Enough | Estimate::EnoughWhenFull => None,
        };
        let (cadence, deadline) = (settings.cadence.as_secs_f32(), settings.deadline?.as_secs_f32());
        let (batch_cost, slices) = (costs.batch(slices as usize), slices as f32);
        let (census, speeds, points) = (self.census(), self.speeds(keys.srs), costs.workload.msm_points);
        let (alive, all_cores) = (census.alive as f32, census.cores as f32);
        let spare = self.config.tuning.cadence_margin - 1.0;
        let margin = 1.0
            + match estimate {
                Estimate::Least => 0.0,
                // Half of the margin is for imbalance. A machine's idle cores help its last tasks, so its proofs' time includes most of that.
                Estimate::Wanted { .. } => spare * (1.0 + alive / all_cores) / 2.0,
                Estimate::Enough | Estimate::EnoughWhenFull => spare,
            };
        // A fleet that is enough holds the keys of the largest size too, so only a part of a worker's are in this batch.
        let keys_in_use = if estimate == Estimate::Least { 1.0 } else { slices / costs.slices() as f32 };
        let keys_per_core_max = self.config.keys_per_core_max(costs.slices()) as f32 * keys_in_use;
        let (cost_per_second, core_pace) = match proven_pace {
            Some(pace) => (all_cores / pace, pace),
            None => (speeds.points_per_second / points, speeds.mean_pace * points),
        };
        let runs_max = |&id: &WorkerId| self.workers[id].runs_max(keys.id()) as f32;
        let runs_max = self.runs_max.get(keys.id(), || census.sample.iter().map(runs_max).collect());
        self.demands_estimated.update(|count| count + 1);
        let (mut slices_per_cadence, mut sample_cost_per_second) = (0.0, 0.0);
        for (&(cores, point_pace), &runs_max) in speeds.sample.iter().zip(&*runs_max) {
            let pace = proven_pace.unwrap_or(point_pace * points);
            let served_in = |time: f32| {
                let by_speed = time * cores / pace / (batch_cost / slices);
                // Slices that do not all fit in memory take about twice as long.
                let by_memory = by_speed.min(runs_max).max(by_speed / 2.0);
                by_memory.min(keys_per_core_max * cores).max(1.0)
            };
            sample_cost_per_second += cores / pace;
            slices_per_cadence += match estimate {
                Estimate::Least => served_in(cadence),
                Estimate::Wanted { .. } => served_in(cadence).floor(),
                Estimate::Enough | Estimate::EnoughWhenFull => served_in(cadence / margin).floor(),
            };
        }
        if speeds.sample.len() < census.alive as usize {
            slices_per_cadence *= cost_per_second / sample_cost_per_second;
        }
        (alive > 0.0).then(|| Demand {
            cadence,
            deadline,
            slices: slices as u32,
            worker_time: margin * batch_cost / (cost_per_second / alive),
            early_share: 0.0,
            longest_task: costs.longest_task() * core_pace,
            workers_alone: (slices / (slices_per_cadence / alive)).ceil() as u32,
            workers_for_keys: (slices / (keys_per_core_max * all_cores / alive)).ceil() as u32,
        })
    }

    /// The disk that the worker with the least has for each core, and what it would need with one more SRS in service.
    fn disk_for(&self, srs: SrsId, workload: &Workload) -> (u64, u64) {
        let mut by_srs = BTreeMap::<SrsId, u64>::new();
        let workers = self.census().alive as usize;
        for (srs, workload) in self.open_workloads().chain([(srs, workload)]) {
            let bytes = by_srs.entry(srs).or_default();
            let placed = self.key_sets.placements.get(&srs).map_or(0, |placement| placement.copies(&self.config));
            let copies = self.config.key_copies(workload.slices()).max(placed).min(workers) as u64;
            *bytes = (workload.key_bytes * u64::from(workload.slices()) * copies).max(*bytes);
        }
        let alive = self.workers.live();
        let cores: u64 = alive.clone().map(|worker| u64::from(worker.cores)).sum();
        let least = alive.map(|worker| worker.disk_bytes / u64::from(worker.cores)).min().unwrap_or(0);
        (least, by_srs.values().sum::<u64>().div_ceil(cores.max(1)))
    }

    /// The workers that a queue needs, going by their speed. It is capped at the expected number, so a cluster with all
    /// its workers admits batches even if it is too slow for its cadence. The backlog's limit protects it.
    ///
    /// The queue's batches count as having at most `slices_max` slices.
    pub(super) fn workers_needed_as_measured(&self, queue: &Queue, slices_max: u32) -> u32 {
        if self.config.workers_min == 0 {
            return 0;
        }
        let measured = self.least_workers_up_to(queue, slices_max).unwrap_or(0);
        measured.min(self.config.workers_expected).max(self.config.workers_min)
    }

    /// The fewest workers for this queue and the older ones, once that is known. A queue does not count the newer ones, so
    /// when workers are lost, the newest queues are refused first.
    pub(super) fn least_workers_up_to(&self, queue: &Queue, slices_max: u32) -> Option<u32> {
        let sizes = self.overdue_slices(queue, slices_max)..=slices_max;
        let own = self.measured_demand_within(queue, Estimate::Least, sizes)?;
        let (place, mut before) = (self.place_of(queue), self.least_before.borrow_mut());
        while before.len() <= place {
            let with_last = |sum: &Cadences| {
                self.measured_demand(&self.queues.list[before.len() - 1], Estimate::Least)
                    .map_or(*sum, |it| sum.with(&it))
            };
            let next = before.last().map(with_last).unwrap_or_default();
            before.push(next);
        }
        Some(before[place].with(&own).workers())
    }

    /// How many workers like the live ones it takes to keep the cadences of this queue and the older ones, once that is known.
    pub(super) fn workers_for_cadence(&self, queue: &Queue) -> Option<u32> {
        self.enough_for(queue).map(|(_, workers)| workers)
    }

    /// How many workers a queue keeps busy on average, once that is known.
    pub(super) fn workers_reserved(&self, queue: &Queue) -> Option<f32> {
        self.enough_for(queue).map(|(demand, _)| demand.workers_busy())
    }

    fn enough_for(&self, queue: &Queue) -> Option<(Demand, u32)> {
        let in_one_pass = || {
            let mut sum = Cadences::default();
            let add = |queue| {
                let demand = self.measured_demand(queue, Estimate::Enough)?;
                sum = sum.with(&demand);
                Some((demand, sum.workers()))
            };
            self.queues.iter().map(add).collect()
        };
        self.enough.get_or_init(in_one_pass)[self.place_of(queue)]
    }
}

/// The slices of each batch with the queue's current keys that was lately proven, or is sealed and being proven.
pub(super) fn sealed_and_proven_sizes(queue: &Queue) -> impl Iterator<Item = u32> {
    let set = queue.current_set();
    let sealed = queue.proving_sealed().filter(move |batch| batch.set == set);
    queue.history.sizes.with(set).chain(sealed.map(|batch| batch.slices.len() as u32))
}
