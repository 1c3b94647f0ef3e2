//! How fast a worker is. Nothing is configured: it is all learned from the worker's reports.

use std::time::Duration;

use tutti_protocol::SrsId;

use super::{WorkerId, Workers};
use crate::Tuning;
use crate::costs::TIME_RATIO_MAX;

/// The seconds that a task of cost 1 is assumed to take until any worker has reported one. It errs on the long
/// side, so that nobody is called late or hung on a guess.
const PACE_UNKNOWN: f32 = 1.0;
/// A task is expected to take no more processor time than this many times what the worker measured at its start.
const BENCHMARK_RATIO_MAX: f32 = 4.0;
/// A worker's reports cannot put its pace outside this range, in seconds for a task of cost 1, so that no forecast
/// overflows or divides by zero.
pub(super) const PACE_RANGE: (f32, f32) = (1e-6, 1e4);

impl Workers {
    /// A worker's pace, or the typical pace if it has not been measured yet.
    pub fn pace(&self, id: WorkerId, srs: SrsId) -> Pace {
        let typical = || Pace::steady(self.typical_pace(srs).unwrap_or(PACE_UNKNOWN));
        self[id].paces.get(&srs).copied().unwrap_or_else(typical)
    }

    /// The seconds that a typical worker's core takes for a task of cost 1, once that is known.
    pub fn typical_pace(&self, srs: SrsId) -> Option<f32> {
        self.typical_paces.get(&srs).copied()
    }

    /// The typical pace as a duration, or [`PACE_UNKNOWN`] before any task has been reported.
    pub fn task_time(&self, srs: SrsId) -> Duration {
        Duration::from_secs_f32(self.typical_pace(srs).unwrap_or(PACE_UNKNOWN))
    }

    /// The task time that a worker's limit for a witness goes by. Paces are by the clock, so one long pause can raise
    /// them a thousandfold. That must not let an endless witness keep the worker for an hour.
    pub fn task_time_for_witness(&self, id: WorkerId, srs: SrsId, msm_points: f32) -> Duration {
        let benchmark = self[id].point_ns as f32 / 1e9 * msm_points;
        let seconds = self.typical_pace(srs).unwrap_or(PACE_UNKNOWN);
        Duration::from_secs_f32(seconds.min((benchmark * BENCHMARK_RATIO_MAX).max(PACE_UNKNOWN)))
    }

    /// Learns from a finished task, and returns how many times longer it took than was forecast.
    pub fn observe(&mut self, id: WorkerId, srs: SrsId, cost: f32, seconds: f32, tuning: &Tuning) -> f32 {
        self.typical_paces.entry(srs).or_insert(in_range(seconds / cost));
        let before = self.pace(id, srs);
        let after = before.after(cost, seconds, self[id].cores, tuning);
        self[id].paces.insert(srs, after);
        seconds / (cost * before.recent)
    }

    pub fn update_typical_pace(&mut self, srs: SrsId) {
        let mut paces = Vec::from_iter(self.live().filter_map(|worker| Some(worker.paces.get(&srs)?.usual)));
        if let Some(last) = paces.len().checked_sub(1) {
            self.typical_paces.insert(srs, *paces.select_nth_unstable_by(last / 2, f32::total_cmp).1);
        }
    }

    /// Between batches: multiplies every pace by `scale`, and moves those of unused workers towards the typical one.
    pub fn age_paces(&mut self, srs: SrsId, scale: f32, tuning: &Tuning) {
        let Some(typical) = self.typical_pace(srs) else { return };
        for pace in self.list.iter_mut().filter_map(|worker| worker.paces.get_mut(&srs)) {
            let forgiven = if pace.is_fresh { 0.0 } else { tuning.unused_pace_decay };
            let aged = |pace: f32| (pace + (typical - pace) * forgiven) * scale;
            *pace = Pace { recent: aged(pace.recent), usual: aged(pace.usual), is_fresh: false };
        }
        self.update_typical_pace(srs);
    }
}

/// The seconds that one of a worker's cores takes for a task of cost 1, as two moving averages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pace {
    /// Over its last few tasks.
    pub recent: f32,
    /// Over its last batch or so.
    pub usual: f32,
    /// Whether it has finished a task since a batch last ended.
    is_fresh: bool,
}

impl Pace {
    pub fn steady(seconds_per_cost: f32) -> Pace {
        Pace { recent: seconds_per_cost, usual: seconds_per_cost, is_fresh: false }
    }

    /// The pace once a task of this cost has taken this long.
    pub fn after(self, cost: f32, seconds: f32, cores: u32, tuning: &Tuning) -> Pace {
        let expected = cost * self.recent;
        let seconds = seconds.clamp(expected / TIME_RATIO_MAX, expected * TIME_RATIO_MAX);
        let averaged = |pace, past_cost| in_range(average(pace, past_cost, cost, seconds));
        let recent = averaged(self.recent, recent_cost(cores, tuning));
        Pace { recent, usual: averaged(self.usual, tuning.usual_cost(cores)), is_fresh: true }
    }

    /// The recent pace, given that a task of this cost has been running for this long without ending. That can only
    /// show the worker to be slower than was thought.
    pub fn while_running(self, cost: f32, seconds: f32, tuning: &Tuning) -> f32 {
        self.recent.max(average(self.recent, tuning.recent_pace_tasks, cost, seconds))
    }
}

/// The work that a recent pace is averaged over. Many cores end several tasks in each task's time, which all tell the same.
fn recent_cost(cores: u32, tuning: &Tuning) -> f32 {
    tuning.recent_pace_tasks * (cores as f32 / 2.0).clamp(1.0, 4.0)
}

/// The pace over `past_cost` of work at `pace`, and then `cost` more that took `seconds`.
fn average(pace: f32, past_cost: f32, cost: f32, seconds: f32) -> f32 {
    (pace * past_cost + seconds) / (past_cost + cost)
}

fn in_range(pace: f32) -> f32 {
    pace.clamp(PACE_RANGE.0, PACE_RANGE.1)
}
