//! The wait, memory and bytes to expect of one shape on one fleet. journal/shape.md has the fit.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use tutti_circuit::PLAIN_SLICE_COST;

use super::speed::SAMPLE_ROWS_LOG2;
use super::{Cut, Fleet, Speed};
use crate::CurveName;
use crate::words::counted;

/// The most that a machine may send for one proof.
const MACHINE_BYTES_MAX: u64 = 64 << 10;
/// The most in a large fleet, and in a small one unless more is clearly faster.
pub(super) const MACHINE_BYTES_AIM: u64 = 32 << 10;
/// The fewest workers of a large fleet.
const LARGE_FLEET: u32 = 128;
/// The busiest worker serves up to this many times an even share of the slices, counting those that it serves in part.
const BUSIEST_SHARES: f64 = 1.5;
/// A worker with more slices than this replies for groups of them.
const UNGROUPED_SLICES_MAX: u64 = 16;
/// What that leaves of a slice's bytes on either curve, if the worker has enough threads for its reports to share packets.
const GROUPED_SLICE_BYTES: u64 = 800;
const GROUPED_THREADS_MIN: u32 = 4;
/// What a slice adds to that if no other has its gates: seven selectors.
const SELECTOR_BYTES: u64 = 7 * 32;
/// Memory should hold this many times an even share, so that a worker has room for the slices of those that fail.
const MEMORY_SHARES: f64 = 1.25;
/// What balancing cannot even out at the ends of the rounds, in slices for each machine.
const TAIL_SLICES: f64 = 1.0;
/// The leader's own work for each slice, which no worker overlaps.
const COMBINING_SECONDS: f64 = 43e-6;
/// A shorter wait is mostly what the forecast leaves out, such as round trips and writes to the ledger.
const SECONDS_SHOWN_MIN: f64 = 1.0;

/// A longer MSM has wider windows, so below the sample's size a row costs this many times as much in a slice of half
/// the size. Above it, what the MSMs gain the NTTs lose.
const HALF_SIZE_COST: f64 = 1.05;
/// What a slice costs more if its templates' fixed polynomials are not cached. Spare memory goes to those first.
const NO_FIXED_CACHES_COST: f64 = 0.25;
/// What a slice costs more if it keeps only its witness and running product from task to task.
const NO_RUN_CACHES_COST: f64 = 0.08;
/// What a slice costs more if there is no room for it at all, so that it is built again for each round.
const REBUILDING_COST: f64 = 0.5;

/// What a slice costs less with all the shifted copies of its key.
const SHIFTED_KEYS_SAVING: f64 = 0.08;
/// What a slice costs more for each doubling of the threads that share it.
const SHARING_COST: f64 = 0.05;

/// What to expect of a proof while no machine fails.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    pub cut: Cut,
    fleet: Fleet,
    speed: Speed,
}

impl Forecast {
    pub fn new(cut: Cut, fleet: Fleet, speed: Speed) -> Self {
        Forecast { cut, fleet, speed }
    }

    /// A batch's work on this fleet, in the rows that a [`Speed`] is stated for.
    pub(crate) fn rows_of_work(cut: Cut, fleet: Fleet) -> f64 {
        Forecast::new(cut, fleet, Speed { row_seconds: 1.0 }).cpu_seconds()
    }

    /// From a batch's arrival to its proof.
    pub fn wait(&self) -> Duration {
        let Fleet { workers, threads, cores, .. } = self.fleet;
        let slices = f64::from(self.cut.shape.active);
        let cpu_seconds = self.core_time().as_secs_f64();
        let balanced = cpu_seconds / f64::from(cores);
        let slice_seconds = cpu_seconds / slices;
        // A lone worker waits for no other.
        let tail_slices = if workers == 1 { 0.0 } else { TAIL_SLICES };
        let tail = tail_slices * slice_seconds / f64::from(threads.min(cores.div_ceil(workers)));
        Duration::from_secs_f64(balanced + tail + slices * COMBINING_SECONDS)
    }

    /// What a full batch takes of all the workers' cores together.
    fn core_time(&self) -> Duration {
        let proving_seconds = self.cpu_seconds() * self.shifted_keys_cost() * self.sharing_cost();
        Duration::from_secs_f64(proving_seconds) + self.cut.extra_witness_time
    }

    /// How many cores a full batch at this cadence keeps busy.
    pub fn busy_cores(&self, cadence: Duration) -> f64 {
        self.core_time().div_duration_f64(cadence)
    }

    /// How many times as long a slice takes once its worker has had the idle time to make the shifted copies that fit.
    fn shifted_keys_cost(&self) -> f64 {
        let (none, all) = self.shifted_keys_mib().into_inner();
        let kept = 1.0 - missing(self.fleet.memory_mib as f64 - none as f64, (all - none) as f64);
        // The first copies save the most.
        1.0 - SHIFTED_KEYS_SAVING * kept.sqrt()
    }

    /// How many times as long the work takes because the slices that do not go round a worker's threads are shared by them.
    fn sharing_cost(&self) -> f64 {
        let (slices, threads) = (self.share().ceil(), f64::from(self.fleet.threads));
        let left_over = slices % threads;
        if left_over == 0.0 { 1.0 } else { 1.0 + SHARING_COST * (threads / left_over).log2() * left_over / slices }
    }

    /// What a batch takes, on all the workers together, with one thread for a slice and no shifted keys.
    fn cpu_seconds(&self) -> f64 {
        let Cut { shape, plain_slices, .. } = self.cut;
        let slices = f64::from(shape.active) - f64::from(plain_slices) * f64::from(1.0 - PLAIN_SLICE_COST);
        let size_cost = HALF_SIZE_COST.powf(SAMPLE_ROWS_LOG2.saturating_sub(shape.rows_log2).into());
        slices * shape.rows() as f64 * self.speed.row_seconds * size_cost * self.memory_cost()
    }

    /// How many times as long a slice takes in this fleet's memory as with every cache.
    fn memory_cost(&self) -> f64 {
        let share = self.share().ceil() as usize;
        let spare_mib = self.fleet.memory_mib.saturating_sub(*self.mib(share).start()) as f64;
        let caches_mib = |slices| (self.mib(slices).end() - self.mib(slices).start()) as f64;

        let footprint = self.cut.footprint;
        let templates = if footprint.own_templates { share } else { share.min(footprint.templates as usize) };
        let fixed_mib = caches_mib(templates.max(1));
        let fixed_missing = missing(spare_mib, fixed_mib);
        let runs_missing = missing(spare_mib - fixed_mib, caches_mib(share) - fixed_mib);
        let slices_missing = missing(f64::from(self.slices_held()), self.share());
        // The first of the fixed polynomials to be cached save the most.
        let no_fixed_caches = NO_FIXED_CACHES_COST * fixed_missing.powi(2);
        1.0 + no_fixed_caches + NO_RUN_CACHES_COST * runs_missing + REBUILDING_COST * slices_missing
    }

    /// What the busiest worker sends, with framing and TLS.
    pub fn bytes(&self) -> u64 {
        let slice_bytes = match self.cut.curve {
            CurveName::Bn254 => 1400,
            CurveName::Bls12_381 => 1560,
        };
        // If one of two workers fails, the other serves every slice.
        let shares = if self.fleet.workers == 2 { 2.0 } else { BUSIEST_SHARES };
        let slices = self.slices_of(shares) as u64;
        if slices <= UNGROUPED_SLICES_MAX || self.fleet.threads < GROUPED_THREADS_MIN {
            return slices * slice_bytes;
        }
        let selector_bytes = if self.cut.footprint.own_templates { SELECTOR_BYTES } else { 0 };
        (slices * (GROUPED_SLICE_BYTES + selector_bytes)).max(UNGROUPED_SLICES_MAX * slice_bytes)
    }

    /// The most that a machine of this fleet may send for one proof.
    pub fn bytes_max(&self) -> u64 {
        if self.fleet.workers < LARGE_FLEET { MACHINE_BYTES_MAX } else { MACHINE_BYTES_AIM }
    }

    /// From the memory that holds a worker's share with some slack, to the most that makes the busiest worker faster.
    pub fn memory_mib(&self) -> RangeInclusive<usize> {
        let least = *self.mib(self.slices_of(MEMORY_SHARES)).start();
        least..=*self.mib(self.slices_of(BUSIEST_SHARES)).end().max(self.shifted_keys_mib().end())
    }

    /// The memory without which a worker cannot hold another's slice beside one of its own.
    pub(super) fn memory_mib_for_two(&self) -> usize {
        *self.mib(2).start()
    }

    /// From the fewest such workers whose memory holds all the slices, to the most that each have one.
    pub fn workers_served(&self) -> RangeInclusive<u32> {
        let active = self.cut.shape.active;
        active.div_ceil(self.slices_held())..=active
    }

    /// What is wrong with this shape on this fleet, and what to do.
    pub fn warnings(&self) -> Vec<String> {
        let (needed, given) = (*self.memory_mib().start(), self.fleet.memory_mib);
        let mut warnings = Vec::new();
        if needed > given {
            warnings.push(format!(
                "a worker needs {needed} MiB to hold its share with some slack, and has {given}. What does not fit is \
                 worked out again in each round, so add workers or memory"
            ));
        }
        if self.bytes() > self.bytes_max() {
            warnings.push(format!(
                "a worker will send more than {} KiB for a proof. More workers or larger slices would bring that down",
                self.bytes_max() >> 10
            ));
        }
        warnings
    }

    fn share(&self) -> f64 {
        f64::from(self.cut.shape.active) / f64::from(self.fleet.workers)
    }

    /// That many even shares, in whole slices.
    fn slices_of(&self, shares: f64) -> usize {
        ((self.share() * shares).ceil() as usize).max(2).min(self.cut.shape.active as usize)
    }

    /// How many slices fit in a worker's memory at once, and at least one.
    fn slices_held(&self) -> u32 {
        let (mut held, mut too_many) = (1, self.cut.shape.active + 1);
        while too_many - held > 1 {
            let middle = held.midpoint(too_many);
            if *self.mib(middle as usize).start() <= self.fleet.memory_mib { held = middle } else { too_many = middle }
        }
        held
    }

    fn shifted_keys_mib(&self) -> RangeInclusive<usize> {
        self.cut.shifted_keys_mib(self.share().ceil() as usize, self.fleet.threads as usize)
    }

    fn mib(&self, slices: usize) -> RangeInclusive<usize> {
        self.cut.worker_mib(slices, self.fleet.threads as usize)
    }
}

/// The share of what is wanted that is not given.
fn missing(given: f64, wanted: f64) -> f64 {
    let given = given.max(0.0);
    if given >= wanted { 0.0 } else { 1.0 - given / wanted }
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Fleet { workers, threads, memory_mib, .. } = self.fleet;
        let (least, most) = self.memory_mib().into_inner();
        let (fewest, busy) = self.workers_served().into_inner();
        let row_microseconds = self.speed.row_seconds * 1e6;
        let seconds = self.wait().as_secs_f64();
        let wait =
            if seconds < SECONDS_SHOWN_MIN { "up to about a second".into() } else { format!("about {seconds:.1} s") };
        let share = self.share();
        let threads = counted(threads, "thread");
        writeln!(f, "On {}, each with {threads} and {memory_mib} MiB, expect:", counted(workers, "worker"))?;
        writeln!(f, "  wait     {wait} for a proof, at {row_microseconds:.1} µs a row on a core")?;
        if !self.cut.extra_witness_time.is_zero() {
            let without = Forecast { cut: Cut { extra_witness_time: Duration::ZERO, ..self.cut }, ..*self };
            let seconds = seconds - without.wait().as_secs_f64();
            writeln!(f, "  witness  {seconds:.1} s of that wait, in which the workers run the circuit's steps")?;
        }
        writeln!(f, "  memory   {least} MiB for a worker's {share:.1} slices, and up to {most} makes it faster")?;
        writeln!(f, "  bytes    up to {:.1} KiB from a worker for each proof", self.bytes() as f64 / 1024.0)?;
        let range = if fewest < busy { format!("from {fewest} to ") } else { String::new() };
        write!(f, "  fleet    the same keys serve {range}{}", counted(busy, "such worker"))?;
        self.warnings().iter().try_for_each(|warning| write!(f, "\nwarning: {warning}."))
    }
}
