//! The one number that an autoscaler follows: how many workers the fleet should have. docs/operating/scaling.md explains it.
//!
//! It goes by the core-seconds that whole proofs have taken, which do not depend on the size of the fleet. So following
//! the number does not change it.

use std::collections::BTreeMap;
use std::time::Duration;

use tutti_protocol::KeySetId;
use tutti_records::{LoadRecord, QueueLoad};

use super::admission::left_after_zone_loss;
use super::capacity::{Estimate, sealed_and_proven_sizes};
use super::counts::Demand;
use super::deadlines::{at_busiest_moment, blocking, workers_for_deadlines};
use super::{Scheduler, Survey};
use crate::Settings;
use crate::damper::Damper;
use crate::key_sets::KeySet;
use crate::queue::Queue;

/// Batches that are behind are to be made up within this many cadences. No more than this many count, so a queue that
/// floods the cluster at most doubles its own share of the fleet.
const CATCH_UP_CADENCES: usize = 16;
/// The number falls only once less has been needed for this many of the shortest cadence, or for the time below.
const WINDOW_CADENCES: u32 = 16;
const WINDOW_MAX: Duration = Duration::from_secs(600);
/// While the number stays the same, the record for the next leader changes at most this often.
const RECORD_GAP_MIN: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Scaling {
    wanted: Damper,
    /// When the fleet last had all the workers that were wanted, and that number.
    followed: Option<(Duration, u32)>,
    record: Option<LoadRecord>,
    recorded_at: Duration,
    /// How many sets of keys had a measured pace when the number was last updated.
    sets_measured: usize,
    /// What an earlier leader measured: the seconds that one core takes for a full batch.
    inherited_seconds: BTreeMap<KeySetId, f32>,
}

impl Scheduler {
    /// How many workers the fleet should have. Until the cluster's first proof, it is the expected number.
    pub fn workers_wanted(&self) -> u32 {
        self.scaling.wanted.count.unwrap_or(self.config.workers_expected).max(self.workers_wanted_min())
    }

    /// What the next leader should be told. It seldom changes.
    pub fn load(&self) -> Option<&LoadRecord> {
        self.scaling.record.as_ref()
    }

    /// Takes up an earlier leader's [`load`](Self::load). Call it once the scheduler has the queues that it inherits.
    pub fn inherit_load(&mut self, record: LoadRecord) {
        for load in &record.queues {
            self.scaling.inherited_seconds.extend(load.batch_seconds.map(|seconds| (load.set, seconds)));
            let Some(queue) = self.queues.named_mut(&load.queue) else { continue };
            queue.history.sizes.push(load.set, load.slices_max, self.now);
            queue.history.sizes.push_low(load.set, load.slices_settled, self.now);
            queue.history.early_share = load.early_share;
        }
        self.scaling.wanted.follow(record.workers_wanted, Duration::ZERO, self.now);
        self.scaling.sets_measured = self.scaling.inherited_seconds.len();
        self.scaling.followed = record.followed;
        self.scaling.record = Some(record);
        self.scaling.recorded_at = self.now;
    }

    pub(super) fn update_workers_wanted(&mut self) {
        if self.workers.alive() >= self.workers_wanted() {
            self.scaling.followed = Some((self.now, self.workers_wanted()));
        }
        let Some(need) = self.survey().workers_for_now() else { return };
        let measured = self.key_sets.list.iter().filter(|set| self.batch_seconds(set).is_some()).count();
        if std::mem::replace(&mut self.scaling.sets_measured, measured) < measured {
            self.scaling.wanted.forget_needs();
        }
        let cadences = self.queues.iter().map(|queue| queue.settings.cadence * WINDOW_CADENCES);
        let workers_wanted = self.scaling.wanted.follow(need, cadences.fold(WINDOW_MAX, Duration::min), self.now);
        let numbers = |wanted, followed: Option<(Duration, u32)>| (wanted, followed.map(|(_, wanted)| wanted));
        let recorded = self.load().map(|record| numbers(record.workers_wanted, record.followed));
        let has_changed = recorded != Some(numbers(workers_wanted, self.scaling.followed));
        if has_changed || self.now >= self.scaling.recorded_at + RECORD_GAP_MIN {
            let survey = self.survey();
            let queues = self.queues.iter().filter_map(|queue| survey.load_of(queue)).collect();
            self.scaling.record = Some(LoadRecord { workers_wanted, followed: self.scaling.followed, queues });
            self.scaling.recorded_at = self.now;
        }
    }

    /// The seconds that one core takes for a full batch, by this leader's proofs or else by an earlier leader's.
    fn batch_seconds(&self, set: &KeySet) -> Option<f32> {
        let inherited = || self.scaling.inherited_seconds.get(&set.keys.id()).copied();
        set.costs.as_ref().and_then(|costs| costs.batch_seconds()).or_else(inherited)
    }

    /// One more than the floor of admission, so that losing one machine has nothing refused.
    fn workers_wanted_min(&self) -> u32 {
        match self.config.workers_min {
            0 => 0,
            floor => floor + u32::from(floor < self.config.workers_expected),
        }
    }
}

impl Survey<'_> {
    /// Whether the fleet had what was wanted until that rose, has not lost most of it, and may still be growing.
    pub(super) fn is_following_wanted(&self) -> bool {
        self.scaling.followed.is_some_and(|(at, wanted)| {
            self.now < at + self.config.tuning.growth_time && self.census().alive >= left_after_zone_loss(wanted)
        })
    }

    fn workers_for_now(&self) -> Option<u32> {
        self.workers_for_load().or_else(|| self.workers_without_measurement())
    }

    /// The workers that the queues need now. `None` while no proof, or no live worker, shows what a worker can do.
    fn workers_for_load(&self) -> Option<u32> {
        let (mut reserved, mut busy, mut least, mut slices) = (Vec::new(), 0.0, 0, 0);
        let mut timed = Vec::new();
        // Keys that have had no proof are taken to be as quick, for their size, as keys that have.
        let usual_pace = self.key_sets.list.iter().find_map(|set| self.point_pace(set))?;
        for queue in self.queues.iter().filter(|queue| self.wants_workers(queue)) {
            // Keys that the leader cannot open must not hide the load of the other queues.
            let Some(demand) = self.demand_at_peak(queue, usual_pace) else { continue };
            let is_background = queue.settings.deadline.is_none();
            let behind = queue.unfinished().saturating_sub(usize::from(!is_background)) + self.refused(queue).count();
            let catching_up = behind.min(CATCH_UP_CADENCES) as f32 / CATCH_UP_CADENCES as f32;
            busy += demand.workers_busy() * (f32::from(!is_background) + catching_up);
            least = least.max(demand.workers_for_keys).max(if is_background { 0 } else { demand.workers_alone });
            slices += demand.slices;
            if !is_background {
                reserved.push(demand);
                timed.extend(queue.history.sealed_at.map(|at| (demand, (self.now - at).as_secs_f32())));
            }
        }
        // No count of workers shortens a task, so one that takes most of a deadline must not call for all there are.
        let blocked = reserved.iter().map(|demand| demand.deadline / 2.0).fold(blocking(&reserved), f32::min);
        // Until this leader has seen when a queue seals, that queue's deadline counts only by itself.
        let alone = reserved.chunks(1).map(|demand| workers_for_deadlines(demand, blocked));
        let for_deadlines = alone.fold(workers_for_deadlines(&at_busiest_moment(&timed), blocked), f32::max);
        // A slice runs on one worker, so no more than that many can help with a deadline that is out of reach.
        let useful = (for_deadlines.max(busy).ceil() as u32).min(slices);
        (slices > 0).then_some(useful.max(least))
    }

    /// The last number stands. If that is 0 and work has come, there is no worker to go by, so all are called.
    fn workers_without_measurement(&self) -> Option<u32> {
        if !self.queues.iter().any(|queue| self.wants_workers(queue)) {
            return Some(0);
        }
        self.scaling.wanted.count.map(|last| if last == 0 { self.config.workers_expected } else { last })
    }

    /// An idle queue keeps its workers, unless batches are admitted with none.
    fn wants_workers(&self, queue: &Queue) -> bool {
        let has_work = queue.len() + queue.open() + self.refused(queue).count() > 0;
        self.config.workers_min > 0 || has_work || queue.history.has_proof_within(2 * queue.settings.cadence, self.now)
    }

    /// What a queue asks if each batch is like the largest recent one. A background queue's cadence stands for its deadline.
    fn demand_at_peak(&self, queue: &Queue, usual_pace: f32) -> Option<Demand> {
        let set = &self.key_sets[queue.current_set()];
        let costs = set.costs.as_ref()?;
        let slices = self.peak_slices(queue).unwrap_or(u32::MAX).min(costs.slices());
        let deadline = queue.settings.deadline.unwrap_or(queue.settings.cadence);
        let settings = Settings { deadline: Some(deadline), ..queue.settings };
        let estimate =
            Estimate::Wanted { pace: self.point_pace(set).unwrap_or(usual_pace) * costs.workload.msm_points };
        let demand = self.demand(&settings, &set.keys, costs, slices, estimate)?;
        Some(Demand { early_share: queue.history.early_share, ..demand })
    }

    /// The seconds for a point of an MSM, by the proofs with these keys.
    fn point_pace(&self, set: &KeySet) -> Option<f32> {
        let costs = set.costs.as_ref()?;
        Some(self.batch_seconds(set)? / costs.whole_batch() / costs.workload.msm_points)
    }

    fn peak_slices(&self, queue: &Queue) -> Option<u32> {
        sealed_and_proven_sizes(queue).chain(self.refused(queue)).max()
    }

    fn refused(&self, queue: &Queue) -> impl Iterator<Item = u32> {
        queue.history.sizes.refused(queue.current_set(), queue.settings.cadence, self.now)
    }

    fn load_of(&self, queue: &Queue) -> Option<QueueLoad> {
        let (set, slices_max) = (queue.current_set(), self.peak_slices(queue)?);
        Some(QueueLoad {
            queue: queue.name().clone(),
            set,
            slices_max,
            slices_settled: self.settled_slices(queue).unwrap_or(slices_max),
            batch_seconds: self.batch_seconds(&self.key_sets[set]),
            early_share: queue.history.early_share,
        })
    }
}
