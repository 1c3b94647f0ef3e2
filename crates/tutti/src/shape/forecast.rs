//! The wait, memory and bytes to expect of one shape on one fleet.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use tutti_circuit::{Footprint, Shape};
use tutti_kernels::Backend;
use tutti_prover::{Bls12_381, Bn254};

use super::Fleet;
use crate::CurveName;
use crate::words::counted;

/// The most that a machine should send for one proof.
pub const MACHINE_BYTES_MAX: u64 = 32 << 10;
/// The busiest worker serves up to this many times an even share of the slices, counting those that it serves in part.
const BUSIEST_SHARES: f64 = 1.5;
/// Memory should hold this many times an even share, so that a worker has room for the slices of those that fail.
const MEMORY_SHARES: f64 = 1.25;
/// What balancing cannot even out at the ends of the rounds, in slices for each machine.
const TAIL_SLICES: f64 = 1.0;
/// The leader's own work for each slice, which no worker overlaps.
const COMBINING_SECONDS: f64 = 43e-6;
/// A shorter wait is mostly what the forecast leaves out, such as round trips and writes to the ledger.
const SECONDS_SHOWN_MIN: f64 = 1.0;

/// How fast one core proves.
#[derive(Clone, Copy, Debug)]
pub struct Speed {
    pub row_seconds: f64,
}

impl Speed {
    /// A core that runs these kernels. The figures are those of docs/operations.md.
    pub fn typical(backend: Backend, curve: CurveName) -> Speed {
        let [bn254, bls12_381] = match backend {
            Backend::Ifma => [7.2, 11.2],
            Backend::Avx512 => [13.1, 22.6],
            Backend::Avx2 => [23.4, 42.6],
            // NEON has never been timed.
            Backend::Portable | Backend::Neon => [59.1, 99.1],
        };
        let microseconds = if curve == CurveName::Bn254 { bn254 } else { bls12_381 };
        Speed { row_seconds: microseconds / 1e6 }
    }

    /// The core that shapes are picked for, whichever this machine has.
    pub fn reference(curve: CurveName) -> Speed {
        Speed::typical(Backend::Ifma, curve)
    }
}

/// What to expect of a proof while no machine fails.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    curve: CurveName,
    pub shape: Shape,
    footprint: Footprint,
    fleet: Fleet,
    speed: Speed,
}

impl Forecast {
    pub fn new(curve: CurveName, shape: Shape, footprint: Footprint, fleet: Fleet, speed: Speed) -> Self {
        Forecast { curve, shape, footprint, fleet, speed }
    }

    /// From a batch's arrival to its proof.
    pub fn wait(&self) -> Duration {
        let Fleet { workers, threads, cores, .. } = self.fleet;
        let slice_seconds = self.shape.rows() as f64 * self.speed.row_seconds;
        let slices = f64::from(self.shape.active);
        let balanced = slices * slice_seconds / f64::from(cores);
        let tail = TAIL_SLICES * slice_seconds / f64::from(threads.min(cores.div_ceil(workers)));
        Duration::from_secs_f64(balanced + tail + slices * COMBINING_SECONDS)
    }

    /// What the busiest worker sends, with framing and TLS.
    pub fn bytes(&self) -> u64 {
        let slice_bytes = match self.curve {
            CurveName::Bn254 => 1400,
            CurveName::Bls12_381 => 1560,
        };
        self.slices_of(BUSIEST_SHARES) as u64 * slice_bytes
    }

    /// From the memory that holds a worker's share with some slack, to the most that makes the busiest worker faster.
    pub fn memory_mib(&self) -> RangeInclusive<usize> {
        let least = *self.mib(self.slices_of(MEMORY_SHARES)).start();
        least..=*self.mib(self.slices_of(BUSIEST_SHARES)).end()
    }

    /// The memory without which a worker cannot hold another's slice beside one of its own.
    pub(super) fn memory_mib_for_two(&self) -> usize {
        *self.mib(2).start()
    }

    /// From the fewest such workers whose memory holds all the slices, to the most that each have one.
    pub fn workers_served(&self) -> RangeInclusive<u32> {
        let fit = |&slices: &u32| *self.mib(slices as usize).start() <= self.fleet.memory_mib;
        let slices_each = (1..=self.shape.active).take_while(fit).last().unwrap_or(1);
        self.shape.active.div_ceil(slices_each)..=self.shape.active
    }

    /// What is wrong with this shape on this fleet, and what to do.
    pub fn warnings(&self) -> Vec<String> {
        let (needed, given) = (*self.memory_mib().start(), self.fleet.memory_mib);
        let memory = format!(
            "a worker needs {needed} MiB to hold its share with some slack, and has {given}. What does not fit is \
             worked out again in each round, so add workers or memory"
        );
        let bytes = format!(
            "a worker will send more than {} KiB for a proof. More workers or larger slices would bring that down",
            MACHINE_BYTES_MAX >> 10
        );
        let warnings = [(needed > given, memory), (self.bytes() > MACHINE_BYTES_MAX, bytes)];
        warnings.into_iter().filter(|(applies, _)| *applies).map(|(_, warning)| warning).collect()
    }

    fn share(&self) -> f64 {
        f64::from(self.shape.active) / f64::from(self.fleet.workers)
    }

    /// That many even shares, in whole slices.
    fn slices_of(&self, shares: f64) -> usize {
        ((self.share() * shares).ceil() as usize).max(2).min(self.shape.active as usize)
    }

    fn mib(&self, slices: usize) -> RangeInclusive<usize> {
        worker_mib(self.curve, &self.shape, self.footprint, slices, self.fleet.threads as usize)
    }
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
        writeln!(f, "  memory   {least} MiB for a worker's {share:.1} slices, and up to {most} makes it faster")?;
        writeln!(f, "  bytes    up to {:.1} KiB from a worker for each proof", self.bytes() as f64 / 1024.0)?;
        let range = if fewest < busy { format!("from {fewest} to ") } else { String::new() };
        write!(f, "  fleet    the same keys serve {range}{}", counted(busy, "such worker"))?;
        self.warnings().iter().try_for_each(|warning| write!(f, "\nwarning: {warning}."))
    }
}

/// The least memory in which a worker holds `runs` slices at once, and the most that makes it any faster.
pub fn worker_mib(
    curve: CurveName,
    shape: &Shape,
    footprint: Footprint,
    runs: usize,
    threads: usize,
) -> RangeInclusive<usize> {
    match curve {
        CurveName::Bn254 => tutti_worker::useful_mib::<Bn254>(shape, footprint, runs, threads),
        CurveName::Bls12_381 => tutti_worker::useful_mib::<Bls12_381>(shape, footprint, runs, threads),
    }
}
