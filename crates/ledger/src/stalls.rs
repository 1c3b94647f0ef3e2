//! When this process has itself stood still. It heard nobody then, so that time is held against no other coordinator, nor the archive.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// Between so many stalls, the process has run for longer than any silence that is timed.
const STALLS_MAX: usize = 32;

/// The stalls that a timer has shown by being late.
pub struct Stalls {
    /// A tick may come this long after the last, and still be on time.
    gap_max: Duration,
    ticked_at: Instant,
    latest: VecDeque<Range<Instant>>,
}

impl Stalls {
    /// Call [`Stalls::on_tick`] once in each `period`.
    pub fn new(period: Duration) -> Self {
        Stalls { gap_max: period * 3 / 2, ticked_at: Instant::now(), latest: VecDeque::new() }
    }

    pub fn on_tick(&mut self) {
        let stall = self.present();
        self.ticked_at = stall.end;
        if !stall.is_empty() {
            self.latest.push_front(stall);
            self.latest.truncate(STALLS_MAX);
        }
    }

    /// After a stall, any task may run before the timer's does.
    fn present(&self) -> Range<Instant> {
        self.ticked_at + self.gap_max..Instant::now()
    }

    /// For how long the process has run since then.
    pub fn awake_since(&self, since: Instant) -> Duration {
        let present = self.present();
        let stalls = [&present].into_iter().chain(&self.latest).take_while(|stall| stall.end > since);
        let stalled = stalls.map(|stall| stall.end.saturating_duration_since(stall.start.max(since))).sum();
        present.end.saturating_duration_since(since).saturating_sub(stalled)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stall_counts_as_a_period_and_a_half_whether_or_not_the_timer_has_run() {
        let ms = Duration::from_millis;
        let (mut stalls, began) = (Stalls::new(ms(100)), Instant::now());
        for (gap, awake) in [(100, 100), (5000, 250), (120, 370), (400, 520)] {
            advance(ms(gap)).await;
            assert_eq!(stalls.awake_since(began), ms(awake));
            stalls.on_tick();
            assert_eq!(stalls.awake_since(began), ms(awake));
        }
        assert_eq!(stalls.awake_since(began + ms(3000)), ms(270));
    }
}
