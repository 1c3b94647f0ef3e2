//! `tutti circom`: what a circuit needs of a cluster, and its batches.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circom::{Circom, Files, Limits, Lowered};
use tutti_circuit::Recipe;
use tutti_files::{Access, Output, Sink, Transaction};

use crate::blocking::blocking;
use crate::circuits::curve_compiled_for;
use crate::keys::{self, Keys};
use crate::{Circuits, CurveName, circom, files, outputs, pipes};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say how many rows a circuit takes, and whether it suits its curve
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
        /// What snarkjs or circom's calculator wrote; or, for keys made with --steps, the steps' inputs in JSON.
        /// With - steps are packed as they come on the standard input
        #[arg(value_name = "WITNESS.wtns|INPUTS.json")]
        witness: PathBuf,
        /// Where to write the batch. With - each slice goes to the standard output as it fills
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
                let out = Output::new(&out);
                outputs::check_packed(&out, false, std::slice::from_ref(&witness))?;
                let keys = keys.open(circuits).await?;
                let limits = Limits { fuel_max: step_fuel, memory_mib_max: step_memory };
                blocking(move || pack_to(&keys, &witness, &out, limits)).await
            }
        }
    }
}

/// Writes the batch, and prints what it claims.
fn pack_to(keys: &Keys, witness: &Path, out: &Output, limits: Limits) -> Result<()> {
    let batch = pack(keys, witness, out.open_for_batch()?, limits)?;
    let public_inputs = keys.public_inputs(&batch)?;
    println!("{}", serde_json::json!({ "bytes": batch.len(), "public_inputs": public_inputs }));
    Ok(())
}

/// A batch from a `.wtns` file, or from steps in JSON if the keys are for those. It goes to `out` too.
pub fn pack(keys: &Keys, witness: &Path, out: Sink, limits: Limits) -> Result<Bytes> {
    ensure!(keys.recipe().kind == tutti_circom::KIND, "these keys are for {keys}, not a circom circuit");
    match keys.curve() {
        CurveName::Bn254 => pack_over::<ark_bn254::Fr>(keys.recipe(), witness, out, limits),
        CurveName::Bls12_381 => pack_over::<ark_bls12_381::Fr>(keys.recipe(), witness, out, limits),
    }
}

fn pack_over<F: PrimeField>(recipe: &Recipe, witness: &Path, out: Sink, limits: Limits) -> Result<Bytes> {
    let circuit = Circom::<F>::new(recipe)?;
    let is_wtns = witness.extension() == Some("wtns".as_ref());
    let batch = if is_wtns || circuit.params().steps.is_none() {
        ensure!(witness != Path::new("-"), "only steps can come from a pipe; give a .wtns file");
        circuit.pack_witness(witness)?
    } else if let Some(pipe) = pipes::reader(witness)? {
        return Ok(circuit.stream_steps_to(pipe, out, limits)?);
    } else {
        circuit.pack_steps(&files::read(witness)?, limits)?
    };
    Transaction::begin(out, &[], Access::Private)?.seal(&batch)?;
    Ok(batch)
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
    circom::check_public_inputs(lowered.public_inputs())?;
    println!("A proof has {} public inputs. {}.\n", lowered.public_inputs(), circom::PRIVACY_NOTE);
    println!("`tutti size` says which shape, machines and memory it needs.");
    Ok(())
}
