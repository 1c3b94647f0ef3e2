//! Padding on a timer, so that a part-full batch waits no longer than a full one.
//!
//! A *slot* is the rows for one item: a payment, say, or a step. A slice can be started once its slots are filled.
//! Padding passes the state on, so padding at the end of a batch is not known before the seal, and all its work would
//! come after that. Any slot may be padding, though. So a packer that has too few items fills slots with padding
//! before the seal, and later items take the slots after those.
//!
//! That spends room which a burst might have used. So the timer pads as late as the cluster allows.

use std::time::Duration;

/// When to pad a batch that is filling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timer {
    /// How long after its opening the batch will be sealed.
    pub fill_time: Duration,
    /// Over this last part of that time, the slots that must be filled rise from none to all. Make it the time that the
    /// cluster needs for the early work of a whole batch, which is about two fifths of a whole upload's wait. With zero
    /// there is no padding.
    pub pad_over: Duration,
}

impl Timer {
    /// By default a timer pads over the last third of the time. That suits a cluster that only just keeps up.
    pub fn new(fill_time: Duration, pad_over: Option<Duration>) -> Self {
        Timer { fill_time, pad_over: pad_over.unwrap_or(fill_time / 3) }
    }

    /// How many of `capacity` slots should be filled by now: whole slices, and never the last one.
    pub fn slots_due(&self, elapsed: Duration, capacity: u32, per_slice: u32) -> u32 {
        let pad_over = self.pad_over.min(self.fill_time);
        if pad_over.is_zero() {
            return 0;
        }
        let share = elapsed.saturating_sub(self.fill_time - pad_over).div_duration_f64(pad_over);
        let slots = ((share * f64::from(capacity)) as u32).min(capacity.saturating_sub(1));
        slots - slots % per_slice
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whole_slices_fall_due_over_the_last_part_of_the_time() {
        let timer = Timer::new(Duration::from_secs(90), None);
        let due = |timer: Timer, seconds| timer.slots_due(Duration::from_secs(seconds), 300, 20);
        assert_eq!(
            [0, 60, 61, 63, 75, 89, 90, 500].map(|seconds| due(timer, seconds)),
            [0, 0, 0, 20, 140, 280, 280, 280]
        );
        assert_eq!(due(Timer { pad_over: Duration::ZERO, ..timer }, 500), 0);
        assert_eq!(due(Timer { pad_over: Duration::from_secs(500), ..timer }, 45), 140);
    }
}
