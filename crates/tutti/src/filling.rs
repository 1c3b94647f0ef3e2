//! A made-up batch that fills over time, at an uneven rate.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tutti_payments::Filled;

/// The rate changes this many times while a batch fills: every five seconds, if it takes ninety.
const PERIODS: usize = 18;
/// The busiest period may be this many times as busy as the quietest.
const RATE_RATIO_MAX: f64 = 10.0;
/// A batch that knows nothing of time is sent in this many parts.
const PARTS: u32 = 1000;

/// When a batch's contents arrive.
#[derive(Clone, Debug)]
pub struct Filling {
    /// How long it fills for.
    pub fill_time: Duration,
    /// How much arrives in each period. They add up to 1.
    shares: [f64; PERIODS],
}

impl Filling {
    /// The same seed gives the same rates.
    pub fn new(fill_time: Duration, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let rates = [(); PERIODS].map(|()| RATE_RATIO_MAX.powf(rng.random()));
        let total: f64 = rates.iter().sum();
        Filling { fill_time, shares: rates.map(|rate| rate / total) }
    }

    /// The share of the contents that has come, `elapsed` after the opening.
    pub fn share_by(&self, elapsed: Duration) -> f64 {
        if elapsed >= self.fill_time {
            return 1.0;
        }
        let periods = elapsed.div_duration_f64(self.fill_time) * PERIODS as f64;
        (0..).zip(self.shares).map(|(period, share)| share * (periods - f64::from(period)).clamp(0.0, 1.0)).sum()
    }

    /// A batch that is already packed, with its bytes arriving at these rates.
    pub fn spread(&self, batch: &Bytes) -> Filled {
        let mut parts = Vec::new();
        let mut sent = 0;
        for now in (1..=PARTS).map(|part| self.fill_time * part / PARTS) {
            let end = ((self.share_by(now) * batch.len() as f64) as usize).clamp(sent, batch.len());
            parts.push((now, batch.slice(sent..end)));
            sent = end;
        }
        Filled { parts }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_is_spread_is_whole_at_its_seal() {
        let batch = Bytes::from_iter((0..5000).map(|byte| byte as u8));
        for fill_time in [Duration::ZERO, Duration::from_secs(90)] {
            let Filled { parts } = Filling::new(fill_time, 1).spread(&batch);
            assert_eq!(parts.last().unwrap().0, fill_time);
            assert_eq!(Vec::from_iter(parts.into_iter().flat_map(|(_, part)| part)), batch);
        }
    }
}
