//! `tutti circom`: what a step circuit needs of a cluster, and its batches.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circom::{Circom, Files, Limits, LoadError, Params};
use tutti_circuit::{Circuit, Footprint, Recipe, Shape};

use crate::{Circuits, CurveName, files, keys, receipt};

const ROWS_LOG2_SHOWN: std::ops::RangeInclusive<u32> = 16..=22;
const ROWS_LOG2_MAX: u32 = 28;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say how many rows a step takes, and what shape and memory a batch needs
    Info {
        /// The step circuit's .r1cs file, with its .wasm where circom put it
        circuit: PathBuf,
        /// How many steps a batch must have room for
        #[arg(long, value_name = "CAPACITY", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
        steps: u32,
    },
    /// Turn the steps' JSON inputs into a batch. docs/circom.md has the format
    Pack {
        #[command(flatten)]
        keys: keys::Location,
        /// The first step_in, and each step's other inputs
        #[arg(value_name = "INPUTS.json")]
        inputs: PathBuf,
        /// Where to write the batch
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

impl Command {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        match self {
            Command::Info { circuit, steps } => {
                let files = Files::read(&circuit)?;
                match info::<ark_bn254::Fr>(CurveName::Bn254, &files, steps) {
                    Err(LoadError::OtherField) => Ok(info::<ark_bls12_381::Fr>(CurveName::Bls12_381, &files, steps)?),
                    result => Ok(result?),
                }
            }
            Command::Pack { keys, inputs, out } => {
                let (keys, inputs) = (keys.open(circuits).await?, files::read(&inputs)?);
                ensure!(keys.recipe().kind == tutti_circom::KIND, "these keys are for {keys}, not a circom circuit");
                let (batch, public_inputs) = match keys.curve() {
                    CurveName::Bn254 => pack::<ark_bn254::Fr>(keys.recipe(), &inputs)?,
                    CurveName::Bls12_381 => pack::<ark_bls12_381::Fr>(keys.recipe(), &inputs)?,
                };
                files::write(&out, &batch)?;
                println!("{}", serde_json::json!({ "bytes": batch.len(), "public_inputs": public_inputs }));
                Ok(())
            }
        }
    }
}

/// A batch, and the public inputs that its receipt must have.
fn pack<F: PrimeField>(recipe: &Recipe, inputs: &[u8]) -> Result<(Bytes, Vec<String>)> {
    let circuit = Circom::<F>::from_recipe(recipe)?;
    let batch = circuit.pack(inputs)?.into();
    let public_inputs = receipt::public_inputs(&circuit, &batch)?;
    Ok((batch, public_inputs))
}

fn info<F: PrimeField>(curve: CurveName, files: &Files, steps: u32) -> Result<(), LoadError> {
    let limits = Limits { memory_mib_max: u32::MAX, ..Limits::default() };
    let circuit = Circom::<F>::new(Params { rows_log2: ROWS_LOG2_MAX, slices: 1, steps: None, limits }, files)?;
    let (step, rows) = (circuit.step(), circuit.rows_per_step());
    let wasm_mib = step.wasm_memory_bytes().div_ceil(1 << 20);
    println!("A step on {curve} takes {rows} rows, from {} constraints.", step.constraints());
    println!("Its state is {} values, and it has {} other inputs.", step.state_length(), step.private_inputs());
    println!("Its wasm starts with {wasm_mib} MiB of memory.\n");

    println!("For batches of {steps} steps, with --curve {curve} --steps {steps}:");
    println!("--rows-log2  steps a slice  busy workers  --slices  MiB a worker");
    let step_mib = peak_mib() + wasm_mib;
    let smallest = (*ROWS_LOG2_SHOWN.start()..).find(|&k| circuit.fit(k) > 0).expect("it fits the largest slice");
    for rows_log2 in smallest..=smallest.max(*ROWS_LOG2_SHOWN.end()) {
        let active = steps.div_ceil(circuit.fit(rows_log2));
        let shape = Shape { rows_log2, slices: active.next_power_of_two(), active, ..circuit.shape() };
        let (least, most) = keys::worker_mib(curve, &shape, Footprint::typical(&shape), 2, 1).into_inner();
        let (each, slices, least, most) = (steps.div_ceil(active), shape.slices, least + step_mib, most + step_mib);
        println!("{rows_log2:>11}  {each:>13}  {active:>12}  {slices:>8}  {least} to {most}");
    }
    println!("\nThe memory is for a worker's own slice and one that it stands in for; more in that range is faster.");
    println!("Leave {step_mib} MiB of it out of a worker's --memory, which does not count the step circuit.");
    Ok(())
}

/// Every worker loads the step just as this process has.
fn peak_mib() -> usize {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.ok().and_then(|status| status.vmhwm).unwrap_or(0).div_ceil(1 << 10) as usize
}
