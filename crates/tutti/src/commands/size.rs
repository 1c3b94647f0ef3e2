//! `tutti size`: how many machines a job needs, the shape that `tutti setup` would pick for them, and what to expect.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tutti_ceremony::{Store, header_of};
use tutti_circuit::Recipe;
use tutti_kernels::Backend;

use super::ceremony::curve_at;
use crate::shape::{Cut, Forecast, Gas, Speed};
use crate::words::counted;
use crate::{Circuits, CurveName, Fleet, Request, Size, keys};

/// A worker's budget on a machine with 4 GiB for each core.
const THREAD_MIB_DEFAULT: usize = 3200;
/// A batch with a fault in it may take this many times as long as a calm one, with its upload. A fleet has that
/// many times the cores that its cadence keeps busy, so that it catches up afterwards.
const FAULT_MARGIN: f64 = 1.25;
const WORKERS_MAX: u32 = 1 << 14;

#[derive(clap::Args)]
#[command(after_help = "It makes nothing. Without --workers it finds the fewest that keep the deadline and the \
                        cadence, and without --curve it does both curves.")]
pub struct Options {
    /// The wait to stay under while machines fail
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = positive, conflicts_with = "workers")]
    deadline: f64,
    /// How often a full batch comes. With this, it also prints the cores that are busy, and the gas
    #[arg(long, value_name = "SECONDS", value_parser = |text: &str| positive(text).map(Duration::from_secs_f64))]
    cadence: Option<Duration>,
    /// Keep to the shapes that this ceremony's table serves
    #[arg(long, value_name = "CEREMONY")]
    ceremony: Option<String>,
    #[command(flatten, next_help_heading = "The fleet")]
    fleet: FleetOptions,
    #[command(flatten)]
    circuit: Request,
}

/// The flags that `size` and `setup` share.
#[derive(clap::Args)]
pub(super) struct FleetOptions {
    /// How many machines will prove. With the circuit's size, this picks the shape
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    workers: Option<u32>,
    /// Each worker's threads: one for each core of its machine
    #[arg(long, value_name = "T", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    threads: u32,
    /// Each worker's memory budget, which is four fifths of its machine's [default: 3200 for each thread]
    #[arg(long, value_name = "MIB")]
    worker_memory: Option<usize>,
    /// The time of a row on a worker's core, as `tutti size` measured it there. It changes only the forecast
    #[arg(long, value_name = "MICROSECONDS", value_parser = positive)]
    row_time: Option<f64>,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number| (1e-3..=1e6).contains(number)).ok_or("give a number from 0.001 to 1000000")
}

impl FleetOptions {
    pub fn fleet(&self) -> Option<Fleet> {
        self.workers.map(|workers| self.of(workers))
    }

    pub fn speed(&self) -> Option<Speed> {
        self.row_time.map(Speed::of_microseconds)
    }

    fn of(&self, workers: u32) -> Fleet {
        let memory_mib = self.worker_memory.unwrap_or(THREAD_MIB_DEFAULT * self.threads as usize);
        Fleet::of_machines(workers, self.threads, memory_mib)
    }
}

impl Options {
    /// Blocks.
    pub fn run(mut self, circuits: &dyn Circuits) -> Result<()> {
        if let Some(ceremony) = self.ceremony.as_deref().map(Store::open).transpose()? {
            let curve = curve_at(&ceremony)?;
            ensure!(*self.circuit.curve.get_or_insert(curve) == curve, "the ceremony is on {curve}; drop --curve");
            self.circuit.ceremony_header = Some(header_of(&ceremony)?);
        }
        if self.circuit.has_blobs() {
            self.circuit.curve.get_or_insert(CurveName::Bls12_381);
        }
        let has_curve = self.circuit.curve.is_some() || self.circuit.circom_path().is_some();
        ensure!(has_curve || self.fleet.row_time.is_none(), "a row's time is for one curve; give --curve");
        let curves = if has_curve { vec![self.circuit.curve()] } else { vec![CurveName::Bls12_381, CurveName::Bn254] };
        for (index, curve) in curves.into_iter().enumerate() {
            if index > 0 {
                println!();
            }
            self.size(&Request { curve: Some(curve), ..self.circuit.clone() }, circuits)?;
        }
        Ok(())
    }

    fn size(&self, job: &Request, circuits: &dyn Circuits) -> Result<()> {
        #[cfg(feature = "circom")]
        if let Some((path, _)) = job.circom_path().zip(job.steps) {
            return self.size_steps(&tutti_circom::Files::find(path), job, circuits);
        }
        let (fleet, speed) = self.find_fleet(|| cutter(job, circuits), job, circuits)?;
        let recipe = circuits.recipe(&Request { fleet: Some(fleet), ..job.clone() })?;
        let cut = keys::cut(job.curve(), &recipe, circuits)?;
        self.report(&recipe, cut, (fleet, speed), job, circuits)
    }

    /// Cutting thousands of steps takes many minutes and gigabytes, so this goes by a few of their slices.
    #[cfg(feature = "circom")]
    fn size_steps(&self, files: &tutti_circom::Files, job: &Request, circuits: &dyn Circuits) -> Result<()> {
        let estimate = crate::circom::estimator(files, job)?;
        let cut_for = |fleet| {
            let tutti_circom::Estimate { shape, footprint, plain_slices, steps_time, .. } = estimate(Some(fleet))?;
            Ok(Cut { curve: job.curve(), shape, footprint, plain_slices, extra_witness_time: steps_time })
        };
        let (fleet, speed) = self.find_fleet(|| Ok(Box::new(cut_for)), job, circuits)?;
        self.report(&Recipe::new(tutti_circom::KIND, &()), cut_for(fleet)?, (fleet, speed), job, circuits)?;
        let tutti_circom::Estimate { in_cluster, step_rows, shape, .. } = estimate(Some(fleet))?;
        println!("{}", crate::circom::who_runs_steps(in_cluster, step_rows, shape));
        Ok(())
    }

    /// The fleet of the flags. Or else the smallest that suffices, with the speed that it was found for.
    fn find_fleet<'a>(
        &self,
        cutter: impl FnOnce() -> Result<Cutter<'a>>,
        job: &Request,
        circuits: &dyn Circuits,
    ) -> Result<(Fleet, Option<Speed>)> {
        if let Some(fleet) = self.fleet.fleet() {
            return Ok((fleet, None));
        }
        let cut_for = cutter()?;
        // Flags that make no circuit should not have to wait for the measuring.
        cut_for(self.fleet.of(WORKERS_MAX))?;
        let speed = self.speed(job, circuits)?;
        Ok((self.fewest(cut_for, speed)?, Some(speed)))
    }

    fn report(
        &self,
        recipe: &Recipe,
        cut: Cut,
        (fleet, speed): (Fleet, Option<Speed>),
        job: &Request,
        circuits: &dyn Circuits,
    ) -> Result<()> {
        let curve = job.curve();
        let shape = cut.shape;
        if let Some(header) = job.ceremony_header {
            let too_large =
                tutti_ceremony::Error::TooLarge { slices: shape.slices, rows_log2: shape.rows_log2, header };
            ensure!(header.serves(&shape), too_large);
        }
        println!("The keys would be for {}.", keys::describe(curve, recipe, shape));
        let blobs = if job.blobs { " --blobs" } else { "" };
        println!("Its flags are --curve {curve}{blobs} --slices {} --rows-log2 {}.", shape.slices, shape.rows_log2);
        let speed = speed.map_or_else(|| self.speed(job, circuits), Ok)?;
        let forecast = Forecast::new(cut, fleet, speed);
        println!("{forecast}");
        if let Some(cadence) = self.cadence {
            println!("With a full batch every {} s, expect:", cadence.as_secs_f64());
            println!("  cores    {:.1} busy, of the fleet's {}", forecast.busy_cores(cadence), fleet.cores);
            println!("{}", Gas::new(curve, recipe, cadence));
            if !self.keeps_cadence(&forecast, fleet) {
                println!(
                    "warning: these workers are too few for that cadence. Drop --workers to learn how many it needs."
                );
            }
        }
        Ok(())
    }

    /// As given, or else this machine's.
    fn speed(&self, job: &Request, circuits: &dyn Circuits) -> Result<Speed> {
        if let Some(speed) = self.fleet.speed() {
            return Ok(speed);
        }
        // Threads that shared a core would seem slow.
        let (worker, cores) = (self.fleet.of(1), std::thread::available_parallelism()?.get() as u32);
        let threads = worker.threads.min(cores);
        if threads < worker.threads {
            println!(
                "This machine has only {}, so it times that many threads, and not {}.",
                counted(cores, "core"),
                worker.threads
            );
        }
        let speed = crate::timing::measure_speed(job, Fleet::of_machines(1, threads, worker.memory_mib), circuits)?;
        let (microseconds, kernels) = (speed.row_seconds * 1e6, Backend::current());
        println!("This machine has --row-time {microseconds:.1} on {}, with the {kernels} kernels.", job.curve());
        Ok(speed)
    }

    fn keeps_cadence(&self, forecast: &Forecast, fleet: Fleet) -> bool {
        self.cadence.is_none_or(|cadence| forecast.busy_cores(cadence) * FAULT_MARGIN <= f64::from(fleet.cores))
    }

    /// The smallest fleet that keeps the deadline and the cadence with no warning, by bisection.
    fn fewest(&self, cut_for: Cutter, speed: Speed) -> Result<Fleet> {
        let suffices = |workers| {
            let fleet = self.fleet.of(workers);
            let forecast = Forecast::new(cut_for(fleet)?, fleet, speed);
            let is_in_time = forecast.wait().mul_f64(FAULT_MARGIN) <= Duration::from_secs_f64(self.deadline);
            anyhow::Ok(is_in_time && self.keeps_cadence(&forecast, fleet) && forecast.warnings().is_empty())
        };
        let (mut too_few, mut enough) = (0, WORKERS_MAX);
        ensure!(
            suffices(enough)?,
            "no number of these machines is enough; give a later --deadline, a longer --cadence, or more memory"
        );
        while enough - too_few > 1 {
            let middle = too_few.midpoint(enough);
            if suffices(middle)? { enough = middle } else { too_few = middle }
        }
        println!(
            "To stay under {} s while some machines fail, the job needs {}.{}",
            self.deadline,
            counted(enough, "worker"),
            self.cadence.map_or("", |_| " To outlast the loss of a zone, have that many outside each zone.")
        );
        Ok(self.fleet.of(enough))
    }
}

/// Says how `tutti setup` would cut a job for a fleet.
type Cutter<'a> = Box<dyn Fn(Fleet) -> Result<Cut> + 'a>;

fn cutter<'a>(job: &'a Request, circuits: &'a dyn Circuits) -> Result<Cutter<'a>> {
    let cut_for = move |fleet| keys::cut(job.curve(), &circuits.recipe(&Request { fleet, ..job.clone() })?, circuits);
    if job.circom_path().is_none() {
        return Ok(Box::new(move |fleet| cut_for(Some(fleet))));
    }
    // Cutting a circom circuit can take minutes. So it is cut once, and other cuts are worked out from its rows.
    let known = cut_for(None)?;
    if job.has_shape() {
        return Ok(Box::new(move |_| Ok(known)));
    }
    let rows = u64::from(known.shape.active) << known.shape.rows_log2;
    let cuts = Size { own_templates: true, ..Size::rows(rows) }.cuts(job.curve());
    Ok(Box::new(move |fleet| {
        let rows_log2 = Request { fleet: Some(fleet), ..job.clone() }.best_of(&cuts, known.shape.rows_log2);
        cuts.iter().copied().find(|cut| cut.shape.rows_log2 == rows_log2).context("the circuit fits in no shape")
    }))
}
