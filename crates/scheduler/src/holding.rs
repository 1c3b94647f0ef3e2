//! How long a worker may hold a report back, so that later ones share its packet. A packet costs the leader several
//! times as much as a report. Nothing is held once the worker has done its part in a round, and the leader allows
//! for the hold in its forecasts.

use std::time::Duration;

use tutti_protocol::{Grouping, TaskSet};

/// A worker that ends tasks more often than this holds reports this long.
const QUICK_HOLD: Duration = Duration::from_millis(4);
const HOLD_MAX: Duration = Duration::from_millis(10);
/// A longer hold is at most the task's time over this, which is well within the noise that the leader expects.
const TASK_PER_HOLD: u32 = 8;
/// With fewer cores, a second task seldom ends within that time.
const CORES_MIN: u32 = 4;
/// A worker of few cores reports promptly on this many last runs of a round, or more of its work would be done twice.
const PROMPT_RUNS_MIN: u32 = 8;

/// Reports are prompt for a round's last this many replies of each core. With fewer, stale news makes slices move for nothing.
const PROMPT_REPLIES_PER_CORE: usize = 5;

/// The hold of a worker that replies for groups, while the round waits for these replies of each of its runs. It saves bytes,
/// since TLS adds more to a packet than a report with no reply takes. Balancing needs prompt news of the last runs.
pub(crate) fn long_hold(grouping: Grouping, awaited: impl Iterator<Item = TaskSet>, cores: u32) -> Duration {
    let count = |(runs, replies), tasks: TaskSet| (runs + u32::from(!tasks.is_empty()), replies + tasks.iter().count());
    let is_far_from_end = grouping.is_open || {
        let (runs, replies) = awaited.fold((0, 0), count);
        runs > cores.max(PROMPT_RUNS_MIN) && replies > cores as usize * PROMPT_REPLIES_PER_CORE
    };
    if is_far_from_end { Duration::from_micros(grouping.hold_us.into()) } else { Duration::ZERO }
}

/// The hold for a task that took `busy` of the cores' time, on a worker with this many.
pub(crate) fn hold(busy: Duration, cores: u32) -> Duration {
    match busy / cores {
        usual_gap if usual_gap <= QUICK_HOLD => QUICK_HOLD,
        usual_gap if cores >= CORES_MIN => usual_gap.min(busy / TASK_PER_HOLD).min(HOLD_MAX),
        _ => Duration::ZERO,
    }
}
