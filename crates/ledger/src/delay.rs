//! A node's *delay*: how long it has lately taken to hear from the archive and most mirrors. A slow network or a starved
//! machine raises it. A coordinator that leads gives way to one whose delay is far lower
//! (journal/slow-leader.md).

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

const SAMPLES: usize = 10;
/// So many of the longest samples are left out, since a stall that has passed is no reason to change the leader.
const OUTLIERS: usize = 2;
/// A change of leader costs about 0.3 s once, and a batch waits for about 20 of its leader's round trips. So a gain of this
/// much pays within one batch, and zones of one region never differ by as much.
const GAIN_MIN: Duration = Duration::from_millis(40);
/// When every node is slow, their delays differ by chance, but not by this factor.
const RATIO_MIN: u32 = 4;

/// Whether a leader should give way to a successor, by their delays. A delay that is not known decides nothing.
pub fn is_far_slower(leader: Option<Duration>, successor: Option<Duration>) -> bool {
    leader.zip(successor).is_some_and(|(leader, successor)| leader >= successor * RATIO_MIN + GAIN_MIN)
}

/// The latest samples of a delay.
#[derive(Default)]
pub struct DelaySamples(VecDeque<Duration>);

impl DelaySamples {
    /// Waits until the next sample is due, times `probe`, and returns the delay. The time counts from when the sample was
    /// due, so it includes any wait for the processor. A probe that returns `false` has failed, and the delay is then
    /// unknown until there are enough samples again.
    pub async fn take(&mut self, period: Duration, probe: impl Future<Output = bool>) -> Option<Duration> {
        let due = Instant::now() + period;
        sleep_until(due).await;
        if !probe.await {
            self.0.clear();
            return None;
        }
        self.0.push_front(due.elapsed());
        self.0.truncate(SAMPLES);
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort();
        let kept = SAMPLES - OUTLIERS;
        (sorted.len() == SAMPLES).then(|| sorted[..kept].iter().sum::<Duration>() / kept as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn delay(last_ms: &[u64]) -> Option<Duration> {
        let (mut samples, mut delay) = (DelaySamples::default(), None);
        for &ms in [1; SAMPLES].iter().chain(last_ms) {
            let probe = async {
                tokio::time::sleep(Duration::from_millis(ms)).await;
                ms > 0
            };
            delay = samples.take(Duration::from_millis(200), probe).await;
        }
        delay
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_leader_that_stays_far_slower_gives_way() {
        let gives_way = async |leader: &[u64], other: &[u64]| is_far_slower(delay(leader).await, delay(other).await);
        assert!(gives_way(&[200; 4], &[]).await);
        assert!(gives_way(&[200, 1, 1, 200, 1, 1, 200, 1, 1, 200], &[]).await, "packets are lost");
        assert!(!gives_way(&[900, 900], &[]).await, "a stall");
        assert!(!gives_way(&[30; 10], &[]).await, "a small gain");
        assert!(!gives_way(&[300; 10], &[100; 10]).await, "all are slow");
        assert!(!gives_way(&[300; 10], &[0, 1]).await, "the other has just failed");
    }

    /// With 5% of the packets lost each way, a round trip in ten waits 200 ms for TCP to send one again.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: lost packets count as outliers")]
    async fn a_leader_that_loses_a_few_packets_gives_way() {
        let lossy = delay(&[1, 1, 1, 1, 1, 1, 1, 1, 1, 201].repeat(30)).await;
        assert!(is_far_slower(lossy, delay(&[]).await), "known issue: lost packets count as outliers");
    }

    /// A process that runs for 4 ms in each 20 waits up to 16 ms for the processor.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: the wait is less than the least gain")]
    async fn a_leader_with_a_fifth_of_a_processor_gives_way() {
        let shared = delay(&[17; 300]).await;
        assert!(is_far_slower(shared, delay(&[]).await), "known issue: the wait is less than the least gain");
    }
}
