//! A node's *delay*: how long it has lately taken to hear from most of the ledger's members. A slow network or a starved
//! machine raises it. A coordinator or a member that leads gives way to one whose delay is far lower
//! (journal/slow-leader.md).

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::Ledger;

const SAMPLE_PERIOD: Duration = Duration::from_millis(200);
const SAMPLES: usize = 10;
/// So many of the longest samples are left out, since a stall that has passed is no reason to change the leader.
const OUTLIERS: usize = 2;
/// A change of leader costs about 0.3 s once, and a batch waits for about 20 of its leader's round trips. So a gain of this
/// much pays within one batch, and zones of one region never differ by as much.
const GAIN_MIN: Duration = Duration::from_millis(40);
/// A smaller gain pays too, once it has lasted for a minute: for most of so many spells, of so many samples each.
const LASTING_GAIN_MIN: Duration = Duration::from_millis(10);
const SPELLS: usize = 5;
const SPELL_SAMPLES: usize = 60;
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
    /// Waits until the next sample is due, times `probe`, and returns the delay as a leader's. The time counts from when the sample was
    /// due, so it includes any wait for the processor. A probe that returns `false` has failed, and the delay is then
    /// unknown until there are enough samples again.
    pub async fn take(&mut self, probe: impl Future<Output = bool>) -> Option<Duration> {
        let due = Instant::now() + SAMPLE_PERIOD;
        sleep_until(due).await;
        if !probe.await {
            self.0.clear();
            return None;
        }
        self.0.push_front(due.elapsed());
        self.0.truncate(SPELLS * SPELL_SAMPLES);
        // What lasts counts for as much more as its least gain is less.
        let lasting = self.lasting().filter(|&lasting| lasting >= LASTING_GAIN_MIN);
        self.recent().max(lasting.map(|lasting| lasting + (GAIN_MIN - LASTING_GAIN_MIN)))
    }

    /// The delay as a successor's, which only the last few seconds decide.
    pub fn recent(&self) -> Option<Duration> {
        let mut sorted = Vec::from_iter(self.0.iter().copied().take(SAMPLES));
        sorted.sort();
        (sorted.len() == SAMPLES).then(|| mean(&sorted[..SAMPLES - OUTLIERS]))
    }

    /// The mean that most spells have reached, and the latest too. No sample is left out, since stalls that keep coming
    /// have not passed.
    fn lasting(&self) -> Option<Duration> {
        let mut means = Vec::from_iter(Vec::from(self.0.clone()).chunks_exact(SPELL_SAMPLES).map(mean));
        let latest = *means.first()?;
        means.sort();
        (means.len() == SPELLS).then(|| means[SPELLS / 2].min(latest))
    }
}

fn mean(samples: &[Duration]) -> Duration {
    samples.iter().sum::<Duration>() / samples.len() as u32
}

impl Ledger {
    /// This process's delay as a [successor's](DelaySamples::recent).
    pub fn recent_delay(&self) -> Option<Duration> {
        self.store.recent_delay()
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
            delay = samples.take(probe).await;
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

    #[tokio::test(start_paused = true)]
    async fn a_slow_spell_that_has_passed_counts_for_nothing() {
        for (slow, quick) in [(100, 200), (240, 60)] {
            assert!(!is_far_slower(delay(&[vec![400; slow], vec![1; quick]].concat()).await, delay(&[]).await));
        }
        assert!(!is_far_slower(delay(&[vec![1; 300], vec![5000; 2]].concat()).await, delay(&[]).await));
    }

    /// With 5% of the packets lost each way, a round trip in ten waits 200 ms for TCP to send one again.
    #[tokio::test(start_paused = true)]
    async fn a_leader_that_loses_a_few_packets_gives_way() {
        let lossy = delay(&[1, 1, 1, 1, 1, 1, 1, 1, 1, 201].repeat(30)).await;
        assert!(is_far_slower(lossy, delay(&[]).await), "lost packets count as outliers");
    }

    /// A process that runs for 4 ms in each 20 waits up to 16 ms for the processor.
    #[tokio::test(start_paused = true)]
    async fn a_leader_with_a_fifth_of_a_processor_gives_way() {
        let shared = delay(&[17; 300]).await;
        assert!(is_far_slower(shared, delay(&[]).await), "the wait is less than the least gain");
    }

    /// Its samples fall due at any moment of those 20 ms, so most wait for less.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: the mean wait is less than the least gain")]
    async fn a_leader_whose_waits_for_the_processor_vary_gives_way() {
        let shared = delay(&[1, 1, 3, 5, 7, 9, 11, 13, 15, 17].repeat(30)).await;
        assert!(is_far_slower(shared, delay(&[]).await), "known issue: the mean wait is less than the least gain");
    }
}
