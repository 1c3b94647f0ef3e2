//! Every number that the scheduler is tuned by. None of them can make an answer wrong.
//!
//! `crates/simulator/tests/tuning.rs` has a test for each, under the same name, that fails without it.
//!
//! A *task time* is what a task of cost 1 takes a typical worker. It is learned from reports, so the same numbers serve
//! slices that take milliseconds and slices that take minutes.

use std::time::Duration;

/// The scheduler's tuning.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tuning {
    /// Tasks move only if they would end sooner by this share of the time left, since far forecasts are often wrong.
    pub gain_share_min: f32,
    /// A move must also gain this many seconds for each second of work that it makes the cluster repeat.
    pub repeated_work_price: f32,
    /// The share of a batch's work that workers on one host may repeat at that price. On a crowded host every worker
    /// looks late by turns, and repeated work only adds to the crowd.
    pub hedge_budget_share: f32,
    /// What it costs to send a worker a slice's input and have it read the key, in task times.
    pub recruiting_tasks: f32,
    /// How fast the leader is taken to send inputs. A worker that is waiting for its input is not late.
    pub input_bytes_per_second: f32,
    /// How often the leader looks for late workers during a proof, in task times.
    pub tick_gap_tasks: f32,
    /// A task that is a second overdue is expected to take this many seconds more.
    pub overdue_growth: f32,
    /// A worker that would end the whole proof later than the mean by this share gives up whole slices, even to busy workers.
    pub level_margin: f32,
    /// Once the queues' cadences take this share of the cores, even the next batch's early work counts as pressing.
    pub crowded_load: f32,
    /// Batches with more slices than this for each core fill the fleet. Early work waits for them, and even a crowded one has
    /// its last tasks of each round helped.
    pub wide_slices_per_core: f32,

    /// A worker with more slices of a batch than this replies for groups of them. With fewer, it sends few bytes anyway.
    pub ungrouped_slices_max: usize,
    /// The most slices in a group, unless its worker has several. A worker that is lost takes its unfinished groups' replies with it.
    pub group_slices_max: u32,
    /// How long a worker that replies for groups may hold a report back early in a round, in task times. It grows with the groups.
    pub long_hold_tasks: f32,

    /// How much work a worker's *recent* pace is averaged over, in task times. That pace forecasts the rest of a round.
    pub recent_pace_tasks: f32,
    /// How much work a worker's *usual* pace is averaged over, in task times of each of its cores. That pace forecasts the
    /// next batch, chooses the slices' homes, and decides how many workers the status advises.
    pub usual_pace_tasks: f32,
    /// How far each report moves a task's cost towards the cost that was observed. Costs differ between circuits and
    /// processors.
    pub cost_learning_rate: f32,
    /// After each batch, the pace of a worker that did no work moves this share of the way to the typical pace. So a
    /// worker that was once slow is tried again.
    pub unused_pace_decay: f32,

    /// How many workers hold each key. More copies give a late slice more places to go, and take more disk.
    /// With `None`, [`Config::key_copies`](crate::Config::key_copies) picks the number by the fleet.
    pub key_copies: Option<usize>,
    /// The most lanes for one SRS. Queues that share keys have homes of their own, unless they share a lane too.
    pub lanes_max: usize,
    /// A worker that has been away for less than this is expected back, unless others have taken its place, so its
    /// keys are not all copied elsewhere. A worker that has fetched none of its keys for this long is assumed to be
    /// unable to.
    pub absence_max: Duration,
    /// A slice changes its home only if that looks this many times better, so that noise moves nothing.
    pub home_gain_min: f32,

    /// A worker is probed once its task has taken this many times as long as expected.
    pub probe_overdue_factor: f32,
    /// A quiet worker is probed this often. During a proof the gap grows, to keep within the byte budget.
    pub probe_gap: Duration,
    /// The shortest timeout for the answer to a probe, in task times. A false alarm costs several task times of
    /// repeated work.
    pub probe_timeout_tasks_min: f32,
    /// A worker that keeps a probe waiting for this long no longer counts as alive.
    pub down_after: Duration,
    /// The hard limit on one task, as a multiple of a whole slice's time. A worker that passes it has hung.
    pub hung_after_slices: f32,
    /// The first quarantine of a worker that was proven wrong. Each later one is twice as long.
    pub quarantine: Duration,

    /// A new leader starts proving when the fleet has not grown for this long, unless all have come sooner.
    pub quiet_before_proving: Duration,
    /// A new leader tells workers to fetch keys when the fleet has not grown for this long. Sooner, the first few
    /// workers to connect would be told to fetch every key.
    pub quiet_before_keys: Duration,
    /// A batch does not start while the more urgent ones of all queues have this many slices for each core of the fleet.
    pub slices_ahead_per_core: usize,
    /// While more queues than this have batches, only ticks put the batches in order and plan them. Each pass looks at every
    /// batch, so one for each event would make a burst cost the square of its size.
    pub eager_queues_max: usize,
    /// How many of one queue's batches are proven at once. A worker that has done its part in the first goes on to the next.
    pub batches_at_once: usize,
    /// A proof is taken to last this many times as long as perfect balance would give, in the number of workers that
    /// the status advises, and when a queue is added. No batch is refused by it.
    pub cadence_margin: f32,
    /// How long an autoscaler may take to bring more workers. For this long, a fleet that has lost a zone, or whose
    /// batches have grown, admits what it can prove in time.
    pub growth_time: Duration,
    /// Only a proof measures the workers. So an idle cluster that has refused batches as too slow for this many cadences
    /// admits one, in case its workers have got faster.
    pub remeasure_after_cadences: f32,
    /// A client that is refused for want of workers is told to wait for this share of the time that they have been
    /// missing. Nobody can foresee their return, but the longer they have been away, the longer they are likely to be.
    pub hint_share_of_shortage: f32,
}

impl Tuning {
    /// The work that the usual pace of a worker with this many cores is averaged over.
    pub(crate) fn usual_cost(&self, cores: u32) -> f32 {
        self.usual_pace_tasks * cores as f32
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            gain_share_min: 0.05,
            repeated_work_price: 0.15,
            hedge_budget_share: 0.025,
            recruiting_tasks: 0.3,
            input_bytes_per_second: 100e6,
            tick_gap_tasks: 0.25,
            overdue_growth: 3.0,
            level_margin: 0.08,
            crowded_load: 0.97,
            wide_slices_per_core: 1.0,

            ungrouped_slices_max: 16,
            group_slices_max: 16,
            long_hold_tasks: 1.0,

            recent_pace_tasks: 2.0,
            usual_pace_tasks: 16.0,
            cost_learning_rate: 0.03,
            unused_pace_decay: 0.05,

            key_copies: None,
            lanes_max: 64,
            absence_max: Duration::from_secs(120),
            home_gain_min: 1.15,

            probe_overdue_factor: 1.4,
            probe_gap: Duration::from_millis(1500),
            probe_timeout_tasks_min: 0.3,
            down_after: Duration::from_millis(1500),
            hung_after_slices: 4.0,
            quarantine: Duration::from_secs(30),

            quiet_before_proving: Duration::from_millis(300),
            quiet_before_keys: Duration::from_secs(3),
            slices_ahead_per_core: 8,
            eager_queues_max: 128,
            batches_at_once: 2,
            cadence_margin: 1.25,
            growth_time: Duration::from_secs(300),
            remeasure_after_cadences: 0.5,
            hint_share_of_shortage: 0.125,
        }
    }
}
