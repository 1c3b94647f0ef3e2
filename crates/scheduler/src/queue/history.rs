//! A queue's recent past.

use std::time::Duration;

use crate::recent_sizes::RecentSizes;
use crate::rounds::ProvingBatch;

/// A queue's recent past, which says how long it has been short of workers, and what `Retry-After` to give.
#[derive(Debug, Default)]
pub(crate) struct History {
    /// Since when there have been too few workers.
    pub short_since: Option<Duration>,
    /// When the last batch was admitted.
    pub sealed_at: Option<Duration>,
    /// When the last proof ended.
    pub proven_at: Duration,
    /// How long the last few proofs took. Each is timed from its seal, or from the end of the proof before it if that
    /// was later.
    pub proof_times: [Duration; 4],
    /// The share of the last proof's work that was done before its seal. It is near 0 for a whole upload.
    pub early_share: f32,
    pub sizes: RecentSizes,
}

impl History {
    pub fn on_proof(&mut self, batch: &ProvingBatch, sealed_at: Duration, now: Duration) {
        self.early_share = (batch.account.stats.work_before_seal / batch.account.stats.work.max(1.0)) as f32;
        self.sizes.push(batch.set, batch.slices.len() as u32, now);
        self.proof_times.rotate_right(1);
        self.proof_times[0] = now.saturating_sub(self.turn_began_at(sealed_at, Some(batch), now));
        self.proven_at = now;
    }

    /// Since when a batch has been its queue's next to be proven. An earlier leader's time does not count.
    pub fn turn_began_at(&self, sealed_at: Duration, batch: Option<&ProvingBatch>, now: Duration) -> Duration {
        if self.proven_at.is_zero() { batch.map_or(now, |it| it.started_at) } else { sealed_at.max(self.proven_at) }
    }

    pub fn has_proof_within(&self, time: Duration, now: Duration) -> bool {
        !self.proven_at.is_zero() && now < self.proven_at + time
    }
}
