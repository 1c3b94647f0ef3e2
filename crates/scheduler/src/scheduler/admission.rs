//! Whether a new batch is admitted, and if not, when its client should try again.

use std::time::Duration;

use super::Scheduler;
use crate::{Refused, Shortage};

/// The longest `Retry-After` for a shortage of workers, so that a client learns of their return within this time.
const HINT_MAX: Duration = Duration::from_secs(30);

/// For this long after a term starts, or after a new worker joins, the leader assumes that the missing workers are
/// still connecting. A refusal then says so, instead of asking for more workers.
const CONNECTING_TIME: Duration = Duration::from_secs(10);

/// The recent past, from which a refusal's `Retry-After` is estimated.
#[derive(Debug, Default)]
pub(super) struct History {
    /// Since when there have been too few workers.
    short_since: Option<Duration>,
    /// When the last proof ended.
    proven_at: Duration,
    /// How long the last few proofs took. Each is timed from its start, or from the end of the proof before it if that
    /// was later.
    proof_times: [Duration; 4],
}

impl History {
    pub fn on_tick(&mut self, is_short: bool, now: Duration) {
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
    }

    pub fn on_proof(&mut self, started_at: Duration, now: Duration) {
        self.proof_times.rotate_right(1);
        self.proof_times[0] = now.saturating_sub(started_at.max(self.proven_at));
        self.proven_at = now;
    }
}

impl Scheduler {
    /// Whether a new batch may be offered now.
    pub fn admission(&self) -> Result<(), Refused> {
        let (alive, needed) = (self.workers.alive(), self.workers_needed());
        let slices = if needed == 0 { 0 } else { self.slices_unserved() };
        let batches = self.queue.len() as u32;
        let is_new = self.workers.len() < self.config.workers_expected as usize
            && self.now < self.last_newcomer_at + CONNECTING_TIME;
        let (why, wait) = if is_new && (alive < needed || slices > 0) {
            (Shortage::Connecting { alive, needed }, Duration::ZERO)
        } else if alive < needed && !self.is_time_to_remeasure() {
            let short_for = self.now - self.history.short_since.unwrap_or(self.now);
            let wait = short_for.mul_f32(self.config.tuning.hint_share_of_shortage).min(HINT_MAX);
            (Shortage::Workers { alive, needed }, wait)
        } else if slices > 0 {
            (Shortage::Keys { slices }, self.workers.task_time())
        } else if batches >= self.config.backlog_max {
            (Shortage::Backlog { batches }, self.wait_for_outcome())
        } else {
            return Ok(());
        };
        Err(Refused { why, retry_after: Duration::from_secs(wait.as_secs_f64().ceil().max(1.0) as u64) })
    }

    /// Whether to admit one batch although the workers were measured as too slow. Only a proof measures them, so a
    /// cluster that went on refusing would never learn that they have got faster.
    fn is_time_to_remeasure(&self) -> bool {
        let idle_since = self.history.short_since.unwrap_or(self.now).max(self.history.proven_at);
        let is_old = self.now > idle_since + self.config.cadence * self.config.tuning.remeasure_after_cadences;
        is_old && self.queue.len() == 0 && self.workers.alive() >= self.config.workers_min
    }

    /// The fewest live workers with which new batches are admitted. It is capped at the expected number, so a cluster
    /// with all its workers admits batches even if it is too slow for its cadence. It could never measure itself again
    /// otherwise, and the backlog's limit protects it.
    pub(super) fn workers_needed(&self) -> u32 {
        if self.config.workers_min == 0 {
            return 0;
        }
        let measured = self.workers_for_cadence().unwrap_or(0);
        measured.min(self.config.workers_expected).max(self.config.workers_min)
    }

    /// How many workers like the live ones it takes to prove a batch within the cadence, once that is known.
    pub(super) fn workers_for_cadence(&self) -> Option<u32> {
        self.workers.typical_pace()?;
        let slices = self.config.slices() as f32;
        let seconds = self.config.cadence.as_secs_f32() / self.config.tuning.cadence_margin;
        let slices_in_time = |id| {
            let (cores, runs_max) = (self.workers[id].cores as f32, self.workers[id].runs_max as f32);
            let by_speed = seconds * cores / self.workers.pace(id).usual / (self.costs.whole_batch() / slices);
            // Slices that do not all fit in memory take about twice as long.
            let by_memory = by_speed.min(runs_max).max(by_speed / 2.0);
            by_memory.min(self.config.keys_per_core_max() as f32 * cores).floor().max(1.0)
        };
        let alive = self.workers.ids().filter(|&id| self.workers[id].is_alive());
        let mean = alive.map(slices_in_time).sum::<f32>() / self.workers.alive() as f32;
        mean.is_finite().then(|| (slices / mean).ceil() as u32)
    }

    /// How many slices have a key that no live worker holds.
    pub(super) fn slices_unserved(&self) -> u32 {
        self.slices_with_copies(0)
    }

    pub(super) fn slices_with_copies(&self, copies: usize) -> u32 {
        let slices = 0..self.config.slices();
        slices.filter(|&slice| self.placement.live_copies(slice, &self.workers) == copies).count() as u32
    }

    /// The time until a place in the backlog is free, going by the last few proofs.
    fn wait_for_outcome(&self) -> Duration {
        let since = self.queue.proving().next().map_or(self.now, |batch| batch.started_at.max(self.history.proven_at));
        // Go by the quickest proof: one that stalled says little of the next, and a client that comes back too soon is
        // only refused again.
        let quickest = self.history.proof_times.into_iter().filter(|time| !time.is_zero()).min().unwrap_or_default();
        (since + quickest).saturating_sub(self.now)
    }
}
