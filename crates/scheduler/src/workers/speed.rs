//! How fast a worker is. Nothing is configured: it is all learned from the worker's reports.

use crate::Tuning;
use crate::costs::TIME_RATIO_MAX;

/// The seconds that one of a worker's cores takes for a task of cost 1, as two moving averages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pace {
    /// Over its last few tasks.
    pub recent: f32,
    /// Over its last batch or so.
    pub usual: f32,
}

impl Pace {
    pub fn steady(seconds_per_cost: f32) -> Pace {
        Pace { recent: seconds_per_cost, usual: seconds_per_cost }
    }

    /// The pace once a task of this cost has taken this long.
    pub fn after(self, cost: f32, seconds: f32, tuning: &Tuning) -> Pace {
        let expected = cost * self.recent;
        let seconds = seconds.clamp(expected / TIME_RATIO_MAX, expected * TIME_RATIO_MAX);
        Pace {
            recent: average(self.recent, tuning.recent_pace_tasks, cost, seconds),
            usual: average(self.usual, tuning.usual_pace_tasks, cost, seconds),
        }
    }

    /// The recent pace, given that a task of this cost has been running for this long without ending. That can only
    /// show the worker to be slower than was thought.
    pub fn while_running(self, cost: f32, seconds: f32, tuning: &Tuning) -> f32 {
        self.recent.max(average(self.recent, tuning.recent_pace_tasks, cost, seconds))
    }
}

/// The pace over `past_cost` of work at `pace`, and then `cost` more that took `seconds`.
fn average(pace: f32, past_cost: f32, cost: f32, seconds: f32) -> f32 {
    (pace * past_cost + seconds) / (past_cost + cost)
}
