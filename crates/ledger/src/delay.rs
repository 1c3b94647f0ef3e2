//! Which other coordinators *lag*: their answers to this one's heartbeats take far longer than those of most mirrors. A slow or
//! lossy network and a starved machine all show so. A leader that lags for most coordinators is replaced (journal/slow-leader.md).
//!
//! The smaller a gap is, the longer it must last. So round trips are summed up over three spans of time, and are compared only
//! within one span. A coordinator that is slow itself finds all others equally slow, and so accuses none.
//! The delay that a leader's own bodies explain is left out beforehand (`outflow`).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::options::Periods;

/// The span of seconds has so many round trips. The longest fifth are left out, since a stall that has passed is no reason to
/// change the leader.
const SAMPLES: usize = 20;
const SAMPLES_KEPT: usize = 16;
/// The span of half a minute has so many blocks, of so many round trips. Lost packets show only in a mean of them all, so the
/// best block counts, and a stall spoils only one.
const BLOCKS: usize = 3;
const BLOCK_SAMPLES: u32 = 100;

/// When every node is slow, their round trips differ by chance, but not by this factor.
const RATIO_MIN: u32 = 4;
/// The least gap in each span. The first is beyond what a crowded machine adds to every answer. A batch waits for about 20 of its
/// leader's round trips, so the second pays for a change of leader within one batch. Zones of one region differ by less than the
/// third.
const GAP_MIN_AT_ONCE: Duration = Duration::from_millis(100);
const GAP_MIN_FOR_SECONDS: Duration = Duration::from_millis(40);
const GAP_MIN_FOR_LONG: Duration = Duration::from_millis(4);

/// How a coordinator lags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lag {
    /// By a little, for half a minute.
    Slight,
    /// By so much that each batch suffers.
    Grave,
}

/// The round trips of the heartbeats to one other coordinator, since the last that failed.
#[derive(Default)]
pub struct RoundTrips {
    /// When each ended, and how long it took, the latest first.
    latest: VecDeque<(Instant, Duration)>,
    /// When the heartbeat was sent that has no answer yet.
    pub unanswered_since: Option<Instant>,
    for_seconds: Option<Duration>,
    block_means: VecDeque<Duration>,
    /// The total and the count of the block that is filling.
    block: (Duration, u32),
}

impl RoundTrips {
    /// Each confirmation brings a heartbeat too. Those are left out, so that a span lasts as long for a busy ledger.
    pub fn add(&mut self, time: Duration, periods: Periods) {
        self.unanswered_since = None;
        let began = |&(ended, time): &(Instant, Duration)| ended - time;
        let sample = (Instant::now(), time);
        if self.latest.front().is_some_and(|last| began(&sample) < began(last) + periods.heartbeat * 3 / 4) {
            return;
        }
        self.latest.push_front(sample);
        self.latest.truncate(SAMPLES);
        if let Ok(mut times) = <[_; SAMPLES]>::try_from(Vec::from_iter(self.latest.iter().map(|&(_, time)| time))) {
            times.sort_unstable();
            self.for_seconds = Some(times[..SAMPLES_KEPT].iter().sum::<Duration>() / SAMPLES_KEPT as u32);
        }
        self.block = (self.block.0 + time, self.block.1 + 1);
        if self.block.1 == BLOCK_SAMPLES {
            self.block_means.push_front(std::mem::take(&mut self.block).0 / BLOCK_SAMPLES);
            self.block_means.truncate(BLOCKS);
        }
    }

    /// The quickest of those that have ended within `span`. If that is only one, it must be borne out by the one before it, or by
    /// the one under way. If it is none, the coordinator is not slow but silent.
    fn at_once(&self, span: Duration, age: &impl Fn(Instant) -> Duration) -> Option<Duration> {
        let recent = self.latest.iter().take_while(|&&(ended, _)| age(ended) < span).map(|&(_, time)| time);
        let quickest = recent.min()?;
        let neighbour = self.latest.get(1).map(|&(_, time)| time).max(self.unanswered_since.map(age))?;
        Some(quickest.min(neighbour))
    }

    fn for_long(&self) -> Option<Duration> {
        self.block_means.iter().copied().min().filter(|_| self.block_means.len() == BLOCKS)
    }
}

/// One coordinator's round trips to each other one.
pub struct Delays(pub BTreeMap<u8, RoundTrips>);

impl Delays {
    /// How long it has taken, for seconds, to hear from most mirrors.
    pub fn of_most(&self) -> Option<Duration> {
        self.to_hear_most(|trips| trips.for_seconds)
    }

    /// This coordinator's own mirror answers at once.
    fn to_hear_most(&self, span: impl Fn(&RoundTrips) -> Option<Duration>) -> Option<Duration> {
        let mut times = Vec::from_iter(self.0.values().filter_map(span).chain([Duration::ZERO]));
        times.sort_unstable();
        times.get(self.0.len().div_ceil(2)).copied()
    }

    /// Whether another coordinator lags. The shortest span is the `silence` after which a leader is replaced anyway, by the clock
    /// that gives `age`. `archive_times` are that coordinator's and this one's, and change only over seconds.
    pub fn lag_of(
        &self,
        other: u8,
        silence: Duration,
        age: impl Fn(Instant) -> Duration,
        archive_times: Option<(Duration, Duration)>,
    ) -> Option<Lag> {
        let is_far_slower = |span: &dyn Fn(&RoundTrips) -> Option<Duration>, (its_extra, own_extra), gap_min| {
            let times = self.0.get(&other).and_then(span).zip(self.to_hear_most(span));
            times.is_some_and(|(its, own)| its + its_extra >= (own + own_extra) * RATIO_MIN + gap_min)
        };
        let none = (Duration::ZERO, Duration::ZERO);
        if is_far_slower(&|trips| trips.at_once(silence, &age), none, GAP_MIN_AT_ONCE)
            || is_far_slower(&|trips| trips.for_seconds, archive_times.unwrap_or(none), GAP_MIN_FOR_SECONDS)
        {
            return Some(Lag::Grave);
        }
        is_far_slower(&RoundTrips::for_long, none, GAP_MIN_FOR_LONG).then_some(Lag::Slight)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::{sleep, timeout};

    use super::*;

    /// How the leader first lags within two minutes, and after how many ms. Its round trips and the other standby's are of these
    /// ms, over and over, after a minute of 1 ms.
    async fn lag(leader_ms: &[u64], other_ms: &[u64]) -> Option<(Lag, u128)> {
        let (periods, fault) = (Periods::default(), Instant::now() + Duration::from_secs(60));
        let delays = RefCell::new(Delays(BTreeMap::from([0, 1].map(|number| (number, RoundTrips::default())))));
        let beat = async |number: u8, ms: &[u64]| {
            let mut ms = ms.iter().copied().cycle();
            loop {
                let time = Duration::from_millis(if Instant::now() < fault { 1 } else { ms.next().unwrap() });
                delays.borrow_mut().0.get_mut(&number).unwrap().unanswered_since = Some(Instant::now());
                sleep(time).await;
                delays.borrow_mut().0.get_mut(&number).unwrap().add(time, periods);
                sleep(periods.heartbeat.saturating_sub(time)).await;
            }
        };
        let look = async {
            loop {
                if let Some(lag) = delays.borrow().lag_of(0, periods.silence, |at| at.elapsed(), None) {
                    return (lag, fault.elapsed().as_millis());
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            found = timeout(Duration::from_secs(180), look) => found.ok(),
            _ = futures::future::join(beat(0, leader_ms), beat(1, other_ms)) => unreachable!(),
        }
    }

    fn now_and_then(rare_ms: &[u64], one_in: usize) -> Vec<u64> {
        [rare_ms, &vec![1; one_in - 1]].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn the_slower_a_leader_is_the_sooner_it_lags() {
        assert!(matches!(lag(&[200], &[1]).await, Some((Lag::Grave, ..=350))));
        assert!(matches!(lag(&[60], &[1]).await, Some((Lag::Grave, 1000..=2000))));
        assert!(matches!(lag(&[300, 1, 1], &[1]).await, Some((Lag::Grave, 1000..=4000))), "it is often paused");
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_leader_that_stays_far_slower_lags() {
        assert_eq!(lag(&now_and_then(&[1900], 250), &[1]).await, None, "a stall");
        assert_eq!(lag(&now_and_then(&[90; 10], 250), &[1]).await, None, "a busy second");
        assert_eq!(lag(&[5], &[1]).await, None, "a small gain");
        assert_eq!(lag(&[300], &[100]).await, None, "all are slow");
        assert_eq!(lag(&now_and_then(&[201], 10), &now_and_then(&[201], 11)).await, None, "all lose packets");
    }

    /// With 5% of the packets lost each way, a round trip in ten waits 200 ms for TCP to send one again.
    #[tokio::test(start_paused = true)]
    async fn a_leader_that_loses_a_few_packets_gives_way() {
        assert!(matches!(lag(&now_and_then(&[201], 10), &[1]).await, Some((Lag::Slight, ..=40_000))));
    }

    /// A process that runs for 4 ms in each 20 waits up to 16 ms for the processor.
    #[tokio::test(start_paused = true)]
    async fn a_leader_with_a_fifth_of_a_processor_gives_way() {
        assert!(matches!(lag(&[17, 13, 9, 5, 1], &[1]).await, Some((Lag::Slight, ..=40_000))));
    }
}
