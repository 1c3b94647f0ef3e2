//! Sixteen rollups want a proof in every slot, while machines fail: `bench/scenarios/sixteen-rollups.toml`, in the shapes
//! and at the costs of its real run. journal/tail.md compares the two.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_records::QueueSettings;
use tutti_scheduler::Tuning;

use crate::chaos::pick;
use crate::churn::NOTICE;
use crate::target::{Fleet, GIGABIT, SLOT, ZONE};
use crate::world::NOISY_FACTOR;
use crate::{
    Batch, Departure, Fault, Filling, Keys, LeaderCosts, Machines, Queue, Record, Scaling, Scenario, SlowPath, Target,
    When,
};

/// The slices of each smaller size, for keys whose largest has [`LARGEST_SIZE`]. Keys with fewer sizes skip some.
const SMALLER_SIZES: [u32; 11] = [41, 71, 116, 181, 266, 371, 491, 631, 791, 966, 1161];
const LARGEST_SIZE: u32 = 1364;
/// What one core of the real fleet took for the largest rollup's full batch of [`Circuit::Payments`], with no work repeated.
const BATCH_CORE_SECONDS: f64 = 6200.0;
/// The bytes of that batch's inputs. Every circuit has as many for a payment.
const BATCH_BYTES: f64 = 39e6;
/// The leader's link has 5 Gbit/s. Each body leaves it four times: to the workers, the archive and two mirrors.
const LEADER_BYTES_PER_SECOND: f64 = 5.0 * GIGABIT / 4.0;
/// The leader of a larger load has a wider link, of at most 10 Gbit/s.
const LEADER_LINKS_MAX: f64 = 2.0;
/// The leader's zone is slow for this long, and is then cut off for a minute.
const SLOW_FOR: Duration = Duration::from_secs(30);
const MINUTE: Duration = Duration::from_secs(60);
const TRICKLE_GAP: Duration = Duration::from_millis(500);
const CUT_SECONDS_AFTER_SEAL: Range<f64> = 0.5..3.0;
/// When all the spot machines go, they do so within this time.
const SPOT_LOSS_TIME: Duration = Duration::from_secs(2);
/// A spot machine's successor starts after this.
const REPLACED_AFTER: Duration = Duration::from_secs(45);

/// The circuit that all sixteen rollups use.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Circuit {
    /// `payments`, which the real run had.
    Payments,
    /// `rollup`.
    Rollup,
}

/// What goes wrong. Beside the small faults and the zone's, a spot machine goes each minute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Faults {
    /// Nothing.
    None,
    /// At the peak a machine crawls for a minute, and the leader dies.
    Small,
    /// At the peak the leader's zone is slow, and is then lost.
    Zone,
    /// The leader's zone is cut off in the middle of a proof, and stays so. No other machine goes.
    Cut,
    /// The small faults, and then the zone's.
    Every,
    /// At the peak all the spot machines are given two seconds' notice.
    SpotWithNotice,
    /// At the peak all the spot machines lose their power.
    SpotInSilence,
}

/// A run in which batches are mostly part full. It ends with a *peak*, in which all are full.
#[derive(Clone, Copy, Debug)]
pub struct Slots {
    /// The circuit.
    pub circuit: Circuit,
    /// The machines, of eight cores each.
    pub workers: u32,
    /// How many rollups there are, the largest first. Beyond sixteen, the fifteen smaller ones repeat.
    pub rollups: usize,
    /// How many times the scenario's payments the largest rollup has.
    pub largest: f64,
    /// The share of the scenario's payments that each rollup has. A small fleet with its share of them is cheaper to simulate.
    pub load: f64,
    /// How many times as long as the real fleet's the cores take.
    pub slowness: f64,
    /// The share of the machines that are spot machines, and join with a token.
    pub spot_share: f64,
    /// How many slots come before the peak.
    pub before_peak: u32,
    /// Whether one more queue, with the same settings as the first, sends a tiny batch twice a second.
    pub has_trickle: bool,
    /// The scheduler's tuning.
    pub tuning: Tuning,
}

/// The slices of a full batch. *Hash* slices have fifth powers, *plain* ones have none, and *late* ones wait for the seal.
#[derive(Clone, Copy)]
struct Shape {
    hash: u32,
    plain: u32,
    late: u32,
    /// A slice's time, where 1 is that of 2^18 rows.
    slice_size: f64,
    sizes: usize,
    /// Against the largest rollup's.
    payments: f64,
}

impl Circuit {
    /// For 49,152, 3,000 and 1,024 payments.
    fn shapes(self) -> [Shape; 3] {
        let [large, medium, small] = match self {
            Circuit::Payments => [(1586, 1075, 61), (115, 79, 8), (82, 55, 8)],
            Circuit::Rollup => [(745, 459, 62), (60, 30, 5), (43, 22, 5)],
        };
        let shape = |(hash, plain, late), slice_size, sizes, payments: f64| Shape {
            hash,
            plain,
            late,
            slice_size,
            sizes,
            payments: payments / 49_152.0,
        };
        [shape(large, 1.0, 12, 49_152.0), shape(medium, 1.0, 6, 3000.0), shape(small, 0.55, 4, 1024.0)]
    }
}

impl Shape {
    fn times(self, load: f64) -> Shape {
        let [hash, plain, late] = [self.hash, self.plain, self.late].map(|it| (f64::from(it) * load).round() as u32);
        Shape { hash, plain, late: late.max(1), payments: self.payments * load, ..self }
    }

    fn slices(self) -> u32 {
        self.hash + self.plain + self.late
    }

    fn keys(self, srs: u8) -> Keys {
        let mut keys = Keys { srs, slice_size: self.slice_size, ..Keys::as_measured(self.slices(), self.plain) };
        let size = |index: usize| (SMALLER_SIZES[index * 12 / self.sizes - 1] * self.slices()).div_ceil(LARGEST_SIZE);
        let mut sizes = Vec::from_iter((1..self.sizes).map(size));
        sizes.dedup();
        (keys.workload.smaller_sizes, keys.workload.key_bytes) = (sizes.into(), 96 << 18);
        keys
    }

    /// A batch of the smallest size that holds it. The slices that it leaves empty wait for the seal too.
    fn filled(self, keys: &Keys, fill: f64, time: Duration) -> Batch {
        let early = (f64::from(self.hash + self.plain) * fill).ceil() as u32;
        let size = keys.workload.smaller_sizes.iter().copied().find(|&size| size >= early + self.late);
        let late_share = 1.0 - f64::from(early + self.late) / f64::from(size.unwrap_or(self.slices()));
        let filling = Filling { time, swing: 0.3, more_heads: self.late - 1, late_share, ..Filling::default() };
        Batch { size, filling: Some(filling), ..Batch::default() }
    }
}

impl Slots {
    /// The whole load on so many of the real run's machines, with two slots before the peak.
    pub fn new(circuit: Circuit, workers: u32) -> Slots {
        Slots {
            circuit,
            workers,
            rollups: 16,
            largest: 1.0,
            load: 1.0,
            slowness: 1.0,
            spot_share: 0.5,
            before_peak: 2,
            has_trickle: false,
            tuning: Tuning::default(),
        }
    }

    /// The largest rollup's batches come first, so each one's place is its slot.
    pub fn scenario(&self, seed: u64, faults: Faults) -> Scenario {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let peak = self.peak(faults);
        let mut scenario = self.calm(rng, seed, peak.clone());
        if faults == Faults::None {
            return scenario;
        }
        if faults == Faults::Cut {
            let after = SLOT + Duration::from_secs_f64(rng.random_range(CUT_SECONDS_AFTER_SEAL));
            let loss = Fault::LoseZone { zone: ZONE, length: MINUTE, is_cut: true, has_leader: true };
            scenario.faults.push((When { batch: peak.start as usize + 1, after }, loss));
            return scenario;
        }
        scenario.transient_workers = (f64::from(self.workers) * self.spot_share).round() as u32;
        if let Faults::SpotWithNotice | Faults::SpotInSilence = faults {
            let departure =
                if faults == Faults::SpotInSilence { Departure::Silent } else { Departure::Notice(SPOT_LOSS_TIME) };
            let first = during(rng, peak.start + 1);
            for target in (0..scenario.transient_workers).map(Target::Worker) {
                let when = When { after: first.after + SPOT_LOSS_TIME.mul_f64(rng.random()), ..first };
                scenario.faults.push((when, Fault::Replace { target, departure, down: REPLACED_AFTER }));
            }
            return scenario;
        }
        for slot in (0..peak.end).step_by(5) {
            let target = Target::Worker(rng.random_range(0..scenario.transient_workers));
            let departure = if rng.random_bool(0.4) { Departure::Silent } else { Departure::Notice(NOTICE) };
            scenario.faults.push((during(rng, slot), Fault::Replace { target, departure, down: REPLACED_AFTER }));
        }
        if faults != Faults::Zone {
            let target = Target::Worker(rng.random_range(0..self.workers));
            scenario.faults.push((during(rng, peak.start), Fault::Slow { target, factor: 5.0, length: MINUTE }));
            scenario.faults.push((during(rng, peak.start + 3), Fault::KillLeader { down: Duration::from_secs(20) }));
        }
        if faults != Faults::Small {
            let slows = during(rng, peak.end - 9);
            let bytes_per_second = GIGABIT / 50.0 * self.load;
            let path = SlowPath { delay: Duration::from_millis(100), loss: 0.05, bytes_per_second };
            let loss = Fault::LoseZone { zone: ZONE, length: MINUTE, is_cut: true, has_leader: false };
            scenario.faults.push((slows, Fault::SlowZone { zone: ZONE, length: SLOW_FOR, path, has_leader: true }));
            scenario.faults.push((When { after: slows.after + SLOW_FOR, ..slows }, loss));
        }
        scenario
    }

    /// The slots of the peak. It lasts until just after its last fault.
    pub fn peak(&self, faults: Faults) -> Range<u32> {
        let slots = match faults {
            Faults::None | Faults::SpotWithNotice | Faults::SpotInSilence => 5,
            Faults::Small | Faults::Cut => 6,
            Faults::Zone => 10,
            Faults::Every => 16,
        };
        self.before_peak..self.before_peak + slots
    }

    /// The largest rollup and three small ones have a batch in each slot, and twelve smaller ones in every fifth.
    fn calm(&self, rng: &mut ChaCha8Rng, seed: u64, peak: Range<u32>) -> Scenario {
        let mut shapes = self.circuit.shapes().map(|shape| shape.times(self.load));
        shapes[0] = shapes[0].times(self.largest);
        let fleet = Fleet { machines: self.machines(shapes[0]), tuning: self.tuning, ..Fleet::of(self.workers) };
        let mut scenario = fleet.scenario(seed, 0);
        scenario.network.delay = Duration::from_micros(700);
        scenario.network.bytes_per_second = LEADER_BYTES_PER_SECOND * self.load * self.largest.min(LEADER_LINKS_MAX);
        scenario.network.archive_round_trip_max = Duration::from_millis(60);
        // A real leader's scheduler took twice what it took with hollow workers.
        let costs = LeaderCosts::measured((2.0 / self.load).round() as u32);
        scenario.leader_costs = Some(LeaderCosts { round: Duration::from_millis(6), ..costs });
        scenario.keys = (0..).zip(shapes).map(|(srs, shape)| shape.keys(srs)).collect();
        (scenario.queues, scenario.batches) = (Vec::new(), Vec::new());
        let repeats = self.rollups.div_ceil(15) as f64;
        for queue in 0..self.rollups {
            let (repeat, place) = if queue == 0 { (0, 0) } else { ((queue - 1) / 15, (queue - 1) % 15 + 1) };
            let (keys, slots) = [(0, 1), (1, 1), (1, 1), (1, 1)].get(place).copied().unwrap_or((2, 5));
            let settings = QueueSettings { cadence_s: Some(12 * slots), deadline_s: Some(10), ..Default::default() };
            scenario.queues.push(Queue { keys, settings, added_after: None });
            // The twelve take turns to seal, so each one's first batch fills for less than its cadence.
            let turn = || Duration::from_secs(5).mul_f64(place as f64 - 3.0 - repeat as f64 / repeats);
            let mut time = if place < 4 { SLOT } else { turn() };
            let (mut delay, mut sealed_at) = (Duration::ZERO, time);
            while sealed_at <= SLOT * peak.end {
                let usual = pick(rng, &[0.05, 0.5, 0.5]) * rng.random_range(0.3..1.7);
                let fill = if sealed_at > SLOT * peak.start { 1.0 } else { usual };
                scenario.batches.push(Batch { queue, delay, ..shapes[keys].filled(&scenario.keys[keys], fill, time) });
                (delay, time, sealed_at) = (time, SLOT * slots, sealed_at + SLOT * slots);
            }
        }
        if let Circuit::Rollup = self.circuit {
            refine(&mut scenario);
        }
        if self.has_trickle {
            let batch = Batch { queue: self.rollups, delay: TRICKLE_GAP, ..Batch::default() };
            scenario.batches.extend(vec![batch; (SLOT * (peak.end + 1)).div_duration_f64(TRICKLE_GAP) as usize]);
            let settings = scenario.queues[0].settings;
            scenario.queues.push(Queue { keys: scenario.keys.len(), settings, added_after: None });
            scenario.keys.push(Keys { srs: 3, slice_size: 0.01, ..Keys::as_measured(2, 0) });
        }
        scenario
    }

    fn machines(&self, largest: Shape) -> Machines {
        let machines = Fleet::of(self.workers).machines;
        // Like a measurement, the batch's time includes what busy neighbours cost.
        let mean_speed = 1.0 - machines.noisy_share * (1.0 - 1.0 / NOISY_FACTOR);
        let msms = Circuit::Payments.shapes()[0].keys(0).batch_msms();
        let msm = Duration::from_secs_f64(BATCH_CORE_SECONDS * self.slowness * mean_speed / msms);
        let input_bytes = (BATCH_BYTES * largest.payments) as usize / largest.slices() as usize;
        Machines { msm, input_bytes, runs_max: 16, cost_error: 1.0, cold_slowness: 1.1, ..machines }
    }
}

/// Adds what the workers' logs of each task have shown. Only the runs of `rollup` had such logs.
fn refine(scenario: &mut Scenario) {
    let scaling = Scaling { witness: 0.1, msm: 0.9, other: 0.67 };
    scenario.machines =
        Machines { cold_slowness: 1.15, copies_msms: 20.0, away_msms: 0.15, scaling, ..scenario.machines };
    scenario.network.archive_round_trip_max = Duration::from_millis(40);
    scenario.network.sync_max = Duration::from_millis(200);
    scenario.names_ids = true;
    scenario.batches.iter_mut().flat_map(|batch| &mut batch.filling).for_each(|filling| filling.has_bursts = true);
}

/// The seconds from each seal in a queue to its outcome. They include any time for which the batch was refused.
pub fn waits(scenario: &Scenario, record: &Record, queue: usize) -> Vec<f64> {
    let batches = scenario.batches.iter().zip(&record.batches).filter(|(batch, _)| batch.queue == queue);
    batches.map(|(batch, record)| (record.wait - batch.filling.unwrap_or_default().time).as_secs_f64()).collect()
}

fn during(rng: &mut ChaCha8Rng, slot: u32) -> When {
    When { batch: slot as usize, after: SLOT.mul_f64(rng.random()) }
}
