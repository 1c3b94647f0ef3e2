//! `tutti circom`: what a circuit needs of a cluster, and its batches.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circom::{Circom, Files, Limits, Lowered};
use tutti_circuit::{Footprint, Recipe};

use crate::circuits::curve_compiled_for;
use crate::keys::{self, Keys};
use crate::{Circuits, CurveName, circom, files, shape};

/// `info` shows a line for each size of slice, from this many slices down to one.
const SLICES_SHOWN_MAX: u32 = 256;
const ROWS_LOG2_SHOWN_MAX: u32 = 22;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say how many rows a circuit takes, and what shapes and memory it needs
    Info {
        /// The circuit's .r1cs file
        circuit: PathBuf,
        /// Repeat it as a step, with room for this many. Its .wasm must be where circom put it
        #[arg(long, value_name = "CAPACITY")]
        steps: Option<u32>,
    },
    /// Check a witness, or run some steps, and write the batch. docs/circom.md has the formats
    Pack {
        #[command(flatten)]
        keys: keys::Location,
        /// What snarkjs or circom's calculator wrote; or, for keys made with --steps, the steps' inputs in JSON
        #[arg(value_name = "WITNESS.wtns|INPUTS.json")]
        witness: PathBuf,
        /// Where to write the batch
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// The most wasm instructions that one step may run
        #[arg(long, value_name = "COUNT", default_value_t = Limits::default().fuel_max)]
        step_fuel: u64,
        /// The most memory that one step's wasm may have
        #[arg(long, value_name = "MIB", default_value_t = Limits::default().memory_mib_max)]
        step_memory: u32,
    },
}

impl Command {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        match self {
            Command::Info { circuit, steps } => {
                let files = Files::find(&circuit);
                match curve_compiled_for(&circuit).unwrap_or(CurveName::Bn254) {
                    curve @ CurveName::Bn254 => info::<ark_bn254::Fr>(curve, &files, steps),
                    curve @ CurveName::Bls12_381 => info::<ark_bls12_381::Fr>(curve, &files, steps),
                }
            }
            Command::Pack { keys, witness, out, step_fuel, step_memory } => {
                let keys = keys.open(circuits).await?;
                let batch = pack(&keys, &witness, Limits { fuel_max: step_fuel, memory_mib_max: step_memory })?;
                files::write(&out, &batch)?;
                let public_inputs = keys.public_inputs(&batch)?;
                println!("{}", serde_json::json!({ "bytes": batch.len(), "public_inputs": public_inputs }));
                Ok(())
            }
        }
    }
}

/// A batch from a `.wtns` file, or from a JSON file of steps if the keys are for those.
pub fn pack(keys: &Keys, witness: &Path, limits: Limits) -> Result<Bytes> {
    ensure!(keys.recipe().kind == tutti_circom::KIND, "these keys are for {keys}, not a circom circuit");
    match keys.curve() {
        CurveName::Bn254 => pack_over::<ark_bn254::Fr>(keys.recipe(), witness, limits),
        CurveName::Bls12_381 => pack_over::<ark_bls12_381::Fr>(keys.recipe(), witness, limits),
    }
}

fn pack_over<F: PrimeField>(recipe: &Recipe, witness: &Path, limits: Limits) -> Result<Bytes> {
    let circuit = Circom::<F>::new(recipe)?;
    let is_wtns = witness.extension() == Some("wtns".as_ref());
    if is_wtns || circuit.params().steps.is_none() {
        Ok(circuit.pack_witness(witness)?)
    } else {
        Ok(circuit.pack_steps(&files::read(witness)?, limits)?)
    }
}

fn info<F: PrimeField>(curve: CurveName, files: &Files, steps: Option<u32>) -> Result<()> {
    let lowered = Lowered::<F>::new(files, steps)?;
    let constraints = lowered.constraints();
    let rows = lowered.rows();
    match steps {
        None => println!("On {curve} it takes {rows} rows, from {constraints} constraints."),
        Some(steps) => {
            println!("A step on {curve} takes {} rows, from {constraints} constraints.", lowered.body_rows());
            println!("Room for {steps} steps takes {rows} rows.");
        }
    }
    println!("A proof has {} public inputs. {}.\n", lowered.public_inputs(), circom::NO_PRIVACY_WARNING);

    println!("--rows-log2  --slices  in use  MiB a worker");
    let smallest = circom::smallest_rows_log2(&lowered, SLICES_SHOWN_MAX).min(ROWS_LOG2_SHOWN_MAX);
    for rows_log2 in smallest..=circom::smallest_rows_log2(&lowered, 1).min(ROWS_LOG2_SHOWN_MAX) {
        let shape = lowered.shape(rows_log2, None)?;
        let footprint = Footprint { own_templates: true, ..Footprint::typical(&shape) };
        let (least, most) = shape::worker_mib(curve, &shape, footprint, 2, 1).into_inner();
        println!("{rows_log2:>11}  {:>8}  {:>6}  about {least} to {most}", shape.slices, shape.active);
    }
    println!("\nThe memory is for a worker's own slice and one that it stands in for; more in that range is faster.");
    println!("`tutti setup` gives the exact figures, which also count each slice's gates and links.");
    Ok(())
}
