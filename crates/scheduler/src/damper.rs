//! A count that rises at once and falls slowly: an autoscaler's stabilization window and its tolerance.

use std::collections::VecDeque;
use std::time::Duration;

/// The count falls only if the need is at most this share of one less. So neither noise in measured speeds, nor its
/// rounding to whole workers, stops a machine.
const TOLERANCE_SHARE: f32 = 0.9;

#[derive(Debug, Default)]
pub(crate) struct Damper {
    pub count: Option<u32>,
    /// The needs in the window that are above all the later ones, each with its time. The highest comes first.
    peaks: VecDeque<(Duration, u32)>,
}

impl Damper {
    /// The needs so far were guesses, and must not hold the count up.
    pub fn forget_needs(&mut self) {
        self.peaks.clear();
    }

    /// The count follows the highest need within the `window`, unless that is only a little lower.
    pub fn follow(&mut self, need: u32, window: Duration, now: Duration) -> u32 {
        self.peaks.retain(|&(at, peak)| peak > need && now < at + window);
        self.peaks.push_back((now, need));
        let highest = self.peaks[0].1;
        let is_near = |count: u32| highest as f32 > (count as f32 - 1.0) * TOLERANCE_SHARE;
        let kept = self.count.filter(|&count| highest <= count && is_near(count));
        *self.count.insert(kept.unwrap_or(highest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_rises_at_once_ignores_dips_and_noise_and_falls_after_its_window() {
        let (mut damper, window) = (Damper::default(), Duration::from_secs(3));
        let needs = [50, 100, 20, 20, 95, 91, 93, 92, 94, 3, 3, 3, 4, 3, 3, 3, 3];
        let counts = (0..).zip(needs).map(|(second, need)| damper.follow(need, window, Duration::from_secs(second)));
        assert_eq!(Vec::from_iter(counts), [50, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 3, 4, 4, 4, 4, 4]);
    }
}
