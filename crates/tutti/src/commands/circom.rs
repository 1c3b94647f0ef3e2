//! `tutti circom`: what a circuit needs of a cluster, and its batches.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circom::{Circom, Files, Limits, Lowered, PackError, RunBy};
use tutti_circuit::Recipe;
use tutti_files::{Access, Output, Sink, Transaction};

use crate::blocking::blocking;
use crate::circuits::curve_compiled_for;
use crate::keys::{self, Keys};
use crate::{Circuits, CurveName, circom, files, outputs, pipes};

/// What a plain circuit's wasm gets beyond a step's fuel. It is several times what circom's ECDSA would need, by its time.
const PLAIN_FUEL_PER_ROW: u64 = 2_000_000;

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
    /// Write the batch for a circuit's input, its witness, or its steps. docs/building/circom.md has the formats
    Pack {
        #[command(flatten)]
        keys: keys::Location,
        /// The circuit's input or witness. For keys made with --steps: the steps' inputs in JSON, or a .wtns for each
        /// step, in order. With - steps are packed as they come on the standard input, up to the line "end", in its quotes
        #[arg(value_name = "INPUT.json|WITNESS.wtns", required = true)]
        inputs: Vec<PathBuf>,
        /// Where to write the batch. With - each slice goes to the standard output as it fills
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        calculating: Calculating,
    },
}

/// The flags on running a circuit's witness calculator.
#[derive(clap::Args)]
pub struct Calculating {
    /// Run and check every step here, even if the steps give their states, so that the cluster could run them
    // Finds a bad step before the batch is saved, and serves steps that are too slow for a worker. Off, since it takes
    // hundreds of times the client's CPU, and 32 bytes of TMPDIR for each wire. Turn it on while developing a circuit:
    // journal/circom-in-the-cluster.md.
    #[arg(long)]
    pub run_steps: bool,
    /// Let the workers solve the steps from their constraints, which is faster than the wasm, but skips any `assert` on
    /// a signal
    // Takes a worker's witness from 12 s to 2 s for 2^21 rows, and the whole proof from 31 s to 19 s. Off, since a step
    // that breaks only an `assert` is then proven. Turn it on if the circuit checks its signals only by constraints, as
    // circomlib does: journal/circom-in-the-cluster.md.
    #[arg(long, conflicts_with_all = ["run_steps", "step_fuel", "step_memory"])]
    pub skip_asserts: bool,
    /// The most wasm instructions that one step, or a plain circuit, may run. Implies --run-steps [default: 10^11, and
    /// for a plain circuit two million more for each row]
    #[arg(long, value_name = "COUNT")]
    pub step_fuel: Option<u64>,
    /// The most memory that the wasm may have. Implies --run-steps [default: 4096]
    #[arg(long, value_name = "MIB")]
    pub step_memory: Option<u32>,
    /// The witness calculator for a plain circuit's INPUT.json [default: the one in the keys, if `tutti up` or `tutti
    /// setup --publish-wasm` made them]
    #[arg(long, value_name = "FILE")]
    pub wasm: Option<PathBuf>,
    /// Pack even for an earlier release's keys that setup would now refuse, whose proofs need not say what the circuit means
    // Keeps a rollup going until it has new keys. Off, since such proofs can be wrong. Turn it on only together with the
    // coordinators' flag of this name: journal/bugs/unsound-keys-still-served.md.
    #[arg(long)]
    pub allow_unsound_keys: bool,
}

impl Calculating {
    fn run_by(&self) -> RunBy {
        let is_here = self.run_steps || self.step_fuel.is_some() || self.step_memory.is_some();
        if is_here {
            RunBy::Packer(self.limits(Limits::default().fuel_max))
        } else if self.skip_asserts {
            RunBy::ClusterSkippingAsserts
        } else {
            RunBy::Cluster
        }
    }

    fn limits(&self, fuel_default: u64) -> Limits {
        let memory_mib_max = self.step_memory.unwrap_or(Limits::default().memory_mib_max);
        Limits { fuel_max: self.step_fuel.unwrap_or(fuel_default), memory_mib_max }
    }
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
            Command::Pack { keys, inputs, out, calculating } => {
                let out = Output::new(&out);
                outputs::check(&[(out.clone(), outputs::USUAL_BATCH)], &inputs)?;
                let keys = keys.open(circuits).await?;
                blocking(move || pack_to(&keys, &inputs, &out, &calculating)).await
            }
        }
    }
}

/// Writes the batch, and prints what it claims.
fn pack_to(keys: &Keys, inputs: &[PathBuf], out: &Output, calculating: &Calculating) -> Result<()> {
    let batch = pack(keys, inputs, out.open_for_batch()?, calculating)?;
    let public_inputs = keys.public_inputs(&batch)?;
    println!("{}", serde_json::json!({ "bytes": batch.len(), "public_inputs": public_inputs }));
    Ok(())
}

/// A batch from one file of JSON, or from `.wtns` files. It goes to `out` too.
pub fn pack(keys: &Keys, inputs: &[PathBuf], out: Sink, calculating: &Calculating) -> Result<Bytes> {
    ensure!(keys.recipe().kind == tutti_circom::KIND, "these keys are for {keys}, not a circom circuit");
    match keys.curve() {
        CurveName::Bn254 => pack_over::<ark_bn254::Fr>(keys.recipe(), inputs, out, calculating),
        CurveName::Bls12_381 => pack_over::<ark_bls12_381::Fr>(keys.recipe(), inputs, out, calculating),
    }
}

/// Whether a plain circuit takes this file as its input, and not as its witness.
pub fn is_json(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("json"))
}

fn pack_over<F: PrimeField>(
    recipe: &Recipe,
    inputs: &[PathBuf],
    out: Sink,
    calculating: &Calculating,
) -> Result<Bytes> {
    let circuit = Circom::<F>::new(recipe)?;
    let circuit = if calculating.allow_unsound_keys { circuit.allowing_unsound_keys() } else { circuit };
    let has_steps = circuit.params().steps.is_some();
    ensure!(!has_steps || calculating.wasm.is_none(), "keys for steps have their own wasm; drop --wasm");
    let batch = match inputs {
        [path] if has_steps && path.extension() != Some("wtns".as_ref()) => match pipes::reader(path)? {
            Some(pipe) => {
                return Ok(circuit.stream_steps_until(pipe, pipes::ending(path), out, calculating.run_by())?);
            }
            None => circuit.pack_steps(&files::read(path)?, calculating.run_by())?,
        },
        paths if has_steps => circuit.pack_step_witnesses(paths)?,
        [path] if is_json(path) => {
            let wasm = calculating.wasm.as_deref().map(files::read).transpose()?;
            let fuel = Limits::default().fuel_max + PLAIN_FUEL_PER_ROW * circuit.params().rows;
            circuit.pack_input(&files::read(path)?, wasm.map(Bytes::from), calculating.limits(fuel))?
        }
        [path] if path == Path::new("-") => bail!("only steps can come from a pipe; give a .wtns or a .json file"),
        [path] => circuit.pack_witness(path)?,
        _ => bail!(PackError::NotSteps),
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
