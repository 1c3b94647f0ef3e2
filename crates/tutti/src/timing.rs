//! Measuring how fast this machine proves.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tutti_keys::NamedCurve;
use tutti_payments::{RollupRules, Rules};
use tutti_prover::bench::{Machine, Share};
use tutti_prover::{Bls12_381, Bn254};

use crate::keys::GENERATOR_STATE;
use crate::shape::{Cut, Fleet, Forecast, SAMPLE_ROWS_LOG2, Speed};
use crate::{Circuits, CurveName, Request, Traffic, progress};

const SAMPLE_SLICES_PER_THREAD: u32 = 2;
/// One whole group of payments' slices.
const SAMPLE_SLICES_MIN: u32 = 4;
const SAMPLE_BATCHES: u64 = 3;
/// No further batch is begun after this long, so that a slow machine is sized in minutes.
const SAMPLE_TIME_MAX: Duration = Duration::from_secs(30);

/// Proves a few slices of the job's circuit on each of a machine's threads at once, as a worker would, and verifies
/// the proofs. A circom circuit has no made-up batches, so `random` stands in for it. So few slices of `rollup`
/// would be far from full, so `payments` stands in for that. Blocks.
pub fn measure_speed(job: &Request, machine: Fleet, circuits: &dyn Circuits) -> Result<Speed> {
    let _spinner = progress::spinner("Proving a few slices");
    let sample = Request {
        circuit: match job.circuit.as_deref() {
            _ if job.circom_path().is_some() => Some("random".into()),
            Some(RollupRules::KIND) => Some(tutti_payments::KIND.into()),
            _ => job.circuit.clone(),
        },
        curve: Some(job.curve()),
        slices: Some((SAMPLE_SLICES_PER_THREAD * machine.threads).max(SAMPLE_SLICES_MIN).next_power_of_two()),
        rows_log2: Some(SAMPLE_ROWS_LOG2),
        ..Request::default()
    };
    match job.curve() {
        CurveName::Bn254 => measure_sample::<Bn254>(&sample, machine, circuits),
        CurveName::Bls12_381 => measure_sample::<Bls12_381>(&sample, machine, circuits),
    }
}

fn measure_sample<C: NamedCurve>(sample: &Request, machine: Fleet, circuits: &dyn Circuits) -> Result<Speed> {
    let recipe = circuits.recipe(sample)?;
    let circuit = C::circuit(circuits, &recipe)?;
    let cut = Cut::of(sample.curve(), &*circuit);
    let pools = machine.threads as usize;
    let memory_bytes = tutti_worker::prover_bytes::<C>(&cut.shape, cut.footprint, pools, machine.memory_mib);
    let share = Share::<C>::new(circuit, Machine { memory_bytes, pools, threads_per_pool: 1 });
    ensure!(
        share.fits(),
        "{} MiB are too few to time {pools} thread(s); give fewer --threads, or --row-time",
        machine.memory_mib
    );
    share.warm();

    let scratch = tempfile::tempdir()?;
    let state = scratch.path().join(GENERATOR_STATE);
    let start = Instant::now();
    let mut times = Vec::new();
    for seed in (0..SAMPLE_BATCHES).take_while(|_| start.elapsed() < SAMPLE_TIME_MAX) {
        let batch = circuits.generate(sample.curve(), &recipe, &state, Traffic::full(seed))?;
        times.push(share.prove(&batch)?.by_task.values().sum::<Duration>());
    }
    times.sort();
    let median = times[(times.len() - 1) / 2];
    Ok(Speed { row_seconds: median.as_secs_f64() / Forecast::rows_of_work(cut, machine) })
}
