//! Sixteen rollups want a proof in every slot, while machines fail: the experiment behind journal/slowest-batches.md.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chaos::pick;
use crate::churn::NOTICE;
use crate::target::{Fleet, GIGABIT, SLOT, ZONE};
use crate::{Batch, Departure, Fault, Filling, Keys, Record, Scenario, SlowPath, Target, When};

/// The slices of each smaller size of the largest rollup's keys. The other keys have the same shares.
const SMALLER_SIZES: [u32; 11] = [41, 71, 116, 181, 266, 371, 491, 631, 791, 966, 1161];
const LARGEST_SIZE: u32 = 1364;
/// The slices that hash the top of the tree, which wait for the seal.
const LATE_SLICES: u32 = 29;
const PEAK_SLOTS: u32 = 12;
/// The peak is followed by these, in which its backlog clears.
const LAST_SLOTS: u32 = 3;
const MINUTE: Duration = Duration::from_secs(60);

/// A run in which batches are mostly part full. Near its end comes a *peak*, in which all are full.
#[derive(Clone, Copy, Debug)]
pub struct Slots {
    /// The machines, and the largest rollup.
    pub fleet: Fleet,
    /// How many slots come before the peak. 142 give about 1,000 batches.
    pub before_peak: u32,
}

impl Slots {
    /// The load, with no fault. The largest rollup's batches come first, so each one's place is its slot.
    pub fn calm(&self, seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut scenario = self.fleet.sixteen_rollups(seed);
        for keys in &mut scenario.keys {
            let mut sizes = SMALLER_SIZES.map(|size| (size * keys.workload.slices()).div_ceil(LARGEST_SIZE)).to_vec();
            sizes.dedup();
            keys.workload.smaller_sizes = sizes.into();
        }
        for (queue, rollup) in scenario.queues.iter().enumerate() {
            let cadence = scenario.config.settings(&rollup.settings).cadence;
            let mut delay = Duration::from_secs(5) * queue.saturating_sub(4) as u32;
            let mut sealed_at = delay + cadence;
            while sealed_at <= SLOT * (self.peak().end + LAST_SLOTS) {
                let is_peak = SLOT * self.peak().start < sealed_at && sealed_at <= SLOT * self.peak().end;
                let fill = if is_peak { 1.0 } else { pick(rng, &[0.05, 0.5, 0.5]) * rng.random_range(0.3..1.7) };
                scenario.batches.push(Batch { queue, delay, ..filled(&scenario.keys[rollup.keys], fill, cadence) });
                (delay, sealed_at) = (cadence, sealed_at + cadence);
            }
        }
        scenario
    }

    /// Half the machines are spot machines, and one goes each minute. Every five minutes another crawls for a minute.
    /// The leader dies half way to the peak.
    pub fn with_small_faults(&self, seed: u64) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
        let mut scenario = Scenario { transient_workers: self.fleet.workers / 2, ..self.calm(seed) };
        for slot in (0..self.peak().end).step_by(5) {
            let target = Target::Worker(rng.random_range(0..scenario.transient_workers));
            let departure = if rng.random_bool(0.4) { Departure::Silent } else { Departure::Notice(NOTICE) };
            scenario.faults.push((during(rng, slot), Fault::Replace { target, departure, down: MINUTE }));
        }
        for slot in (0..=self.before_peak).rev().step_by(25) {
            let target = Target::Worker(rng.random_range(0..self.fleet.workers));
            scenario.faults.push((during(rng, slot), Fault::Slow { target, factor: 5.0, length: MINUTE }));
        }
        scenario.faults.push((during(rng, self.before_peak / 2), Fault::KillLeader { down: SLOT }));
        scenario
    }

    /// The same, and in the peak the leader's zone is slow for two slots, and is then cut off for a minute.
    pub fn with_every_fault(&self, seed: u64) -> Scenario {
        let mut scenario = self.with_small_faults(seed);
        let slows = during(&mut ChaCha8Rng::seed_from_u64(seed), self.before_peak + 2);
        let bytes_per_second = GIGABIT / 50.0 * f64::from(self.fleet.workers) / 128.0;
        let path = SlowPath { delay: Duration::from_millis(100), loss: 0.05, bytes_per_second };
        let loss = Fault::LoseZone { zone: ZONE, length: MINUTE, is_cut: true, has_leader: true };
        scenario.faults.push((slows, Fault::SlowZone { zone: ZONE, length: SLOT * 2, path }));
        scenario.faults.push((When { after: slows.after + SLOT * 2, ..slows }, loss));
        scenario
    }

    fn peak(&self) -> Range<u32> {
        self.before_peak..self.before_peak + PEAK_SLOTS
    }
}

/// The seconds from each seal in a queue to its outcome. They include any time for which the batch was refused.
pub fn waits(scenario: &Scenario, record: &Record, queue: usize) -> Vec<f64> {
    let batches = scenario.batches.iter().zip(&record.batches).filter(|(batch, _)| batch.queue == queue);
    batches.map(|(batch, record)| (record.wait - batch.filling.unwrap_or_default().time).as_secs_f64()).collect()
}

/// A batch of the smallest size that holds it. The slices that it leaves empty wait for the seal too.
fn filled(keys: &Keys, fill: f64, time: Duration) -> Batch {
    let largest = keys.workload.slices();
    let late = (LATE_SLICES * largest).div_ceil(LARGEST_SIZE);
    let early = (f64::from(largest - late) * fill).ceil() as u32;
    let size = keys.workload.smaller_sizes.iter().copied().find(|&size| size >= early + late);
    let late_share = 1.0 - f64::from(early) / f64::from(size.unwrap_or(largest));
    Batch { size, filling: Some(Filling { time, swing: 0.3, late_share, interruption: None }), ..Batch::default() }
}

fn during(rng: &mut ChaCha8Rng, slot: u32) -> When {
    When { batch: slot as usize, after: SLOT.mul_f64(rng.random()) }
}
