//! `tutti bench --size`: how many machines like this one a job needs.
//!
//! It proves a few slices of the job's circuit on every core at once, as a worker would, and puts the time of a row
//! into the [`Forecast`] for ever larger fleets.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tutti_kernels::Backend;
use tutti_keys::NamedCurve;
use tutti_prover::bench::{Machine, Share};
use tutti_prover::{Bls12_381, Bn254};

use crate::keys::{self, GENERATOR_STATE};
use crate::shape::{Forecast, Speed};
use crate::{Circuits, CurveName, Fleet, Request, Traffic, local, progress};

/// From 2^16 rows to 2^21, the time of a row differs by under a tenth.
const SAMPLE_ROWS_LOG2: u32 = 18;
const SAMPLE_SLICES_PER_THREAD: u32 = 2;
const SAMPLE_BATCHES: u64 = 3;
/// No further batch is begun after this long, so that a slow machine is sized in minutes.
const SAMPLE_TIME_MAX: Duration = Duration::from_secs(30);
/// A batch with a fault in it may take this many times as long as a calm one, with its upload.
const FAULT_MARGIN: f64 = 1.25;
const WORKERS_MAX: u32 = 1 << 14;

/// Blocks.
pub fn run(options: &local::Options, deadline: Duration, circuits: &dyn Circuits) -> Result<()> {
    let job = &options.circuit;
    ensure!(
        job.circom_path().is_none() && (job.payments.is_some() || job.rows.is_some()),
        "--size needs the job's size: give --payments, or --circuit random and --rows. For a circom circuit, take \
         the rows from `tutti circom info`"
    );
    let threads = options.threads.unwrap_or(std::thread::available_parallelism()?.get() as u32);
    let memory_mib = options.worker_memory.map_or_else(|| tutti_worker::default_mib(threads as usize), Ok)?;
    let machine = Fleet::of_machines(1, threads, memory_mib);
    println!("A worker here has {threads} thread(s), {memory_mib} MiB and the {} kernels.", Backend::current());
    println!("To stay under {} s while some of them fail, the job needs:\n", deadline.as_secs_f64());
    println!("curve      µs a row  machines  --rows-log2  slices  calm wait s  MiB each  KiB sent");

    let curves = job.curve.map_or(vec![CurveName::Bn254, CurveName::Bls12_381], |curve| vec![curve]);
    for curve in curves {
        let job = Request { curve: Some(curve), ..job.clone() };
        let speed = match curve {
            CurveName::Bn254 => measure::<Bn254>(&job, machine, circuits)?,
            CurveName::Bls12_381 => measure::<Bls12_381>(&job, machine, circuits)?,
        };
        let forecast = |workers| {
            let fleet = Fleet::of_machines(workers, threads, memory_mib);
            let recipe = circuits.recipe(&Request { fleet: Some(fleet), ..job.clone() })?;
            let (shape, footprint) = keys::dimensions(curve, &recipe, circuits)?;
            Ok(Forecast::new(curve, shape, footprint, fleet, speed))
        };
        let suffices =
            |forecast: Forecast| forecast.wait().mul_f64(FAULT_MARGIN) <= deadline && forecast.warnings().is_empty();
        let workers = fewest(|workers| forecast(workers).map(suffices))?
            .context("no number of these machines is enough; give a later --deadline, or more memory")?;
        print(curve, speed, workers, &forecast(workers)?);
    }
    Ok(())
}

/// The median time of a row while every thread is busy. Each proof is verified.
fn measure<C: NamedCurve>(job: &Request, machine: Fleet, circuits: &dyn Circuits) -> Result<Speed> {
    let _spinner = progress::spinner("Proving a few slices");
    let slices = (SAMPLE_SLICES_PER_THREAD * machine.threads).next_power_of_two();
    let sample = Request {
        circuit: job.circuit.clone(),
        curve: job.curve,
        slices: Some(slices),
        rows_log2: Some(SAMPLE_ROWS_LOG2),
        ..Request::default()
    };
    let recipe = circuits.recipe(&sample)?;
    let circuit = C::circuit(circuits, &recipe)?;
    let pools = machine.threads as usize;
    let memory_bytes =
        tutti_worker::prover_bytes::<C>(&circuit.shape(), circuit.footprint(), pools, machine.memory_mib);
    let share = Share::<C>::new(circuit, Machine { memory_bytes, pools, threads_per_pool: 1 });
    ensure!(share.fits(), "{} MiB are too few for {pools} thread(s); give fewer --threads", machine.memory_mib);
    share.warm();

    let scratch = tempfile::tempdir()?;
    let start = Instant::now();
    let mut times = Vec::new();
    for seed in (0..SAMPLE_BATCHES).take_while(|_| start.elapsed() < SAMPLE_TIME_MAX) {
        let state = scratch.path().join(GENERATOR_STATE);
        let batch = circuits.generate(job.curve(), &recipe, &state, Traffic::full(seed))?;
        times.push(share.prove(&batch)?.by_task.values().sum::<Duration>());
    }
    times.sort();
    let rows = u64::from(slices) << SAMPLE_ROWS_LOG2;
    Ok(Speed { row_seconds: times[times.len() / 2].as_secs_f64() / rows as f64 })
}

/// The fewest workers that suffice, by bisection.
fn fewest(suffice: impl Fn(u32) -> Result<bool>) -> Result<Option<u32>> {
    let mut too_few = 0;
    let mut enough = WORKERS_MAX;
    if !suffice(enough)? {
        return Ok(None);
    }
    while enough - too_few > 1 {
        let middle = too_few.midpoint(enough);
        if suffice(middle)? { enough = middle } else { too_few = middle }
    }
    Ok(Some(enough))
}

fn print(curve: CurveName, speed: Speed, workers: u32, forecast: &Forecast) {
    println!(
        "{:<9} {:>9.1} {workers:>9} {:>12} {:>7} {:>12.1} {:>9} {:>9.1}",
        curve.to_string(),
        speed.row_seconds * 1e6,
        forecast.shape.rows_log2,
        forecast.shape.active,
        forecast.wait().as_secs_f64(),
        forecast.memory_mib().start(),
        forecast.bytes() as f64 / 1024.0,
    );
}
