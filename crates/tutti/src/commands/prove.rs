//! `tutti prove`: from a circom circuit and its input or witness to a proof, in this one process.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tutti_circom::{Files, Sink};
use tutti_files::{Output, exists};
use tutti_keys::{KeyKind, Secrecy};

use super::circom::{Calculating, is_json, pack};
use crate::circom::PRIVACY_NOTE;
use crate::keys::{KEYS, Keys};
use crate::outputs::Kind;
use crate::receipt::to_hex;
use crate::{Circuits, CurveName, Request, files, outputs, progress, real_keys, secrecy};

const VERIFIER_FILE: &str = "TuttiVerifier.sol";
const CALL_DATA_FILE: &str = "calldata.hex";

#[derive(clap::Args)]
#[command(after_help = PRIVACY_NOTE)]
pub struct Options {
    /// The circuit
    #[arg(value_name = "CIRCUIT.r1cs")]
    r1cs: PathBuf,
    /// Its input, which needs the .wasm where circom put it, or its witness. With --steps: the steps' inputs in JSON,
    /// or a .wtns for each step, in order
    #[arg(value_name = "INPUT.json|WITNESS.wtns", required = true)]
    inputs: Vec<PathBuf>,
    /// Where the keys are kept for next time. `tutti up` can run on this folder [default: CIRCUIT.tutti]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Write the receipt here, instead of printing it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The number that the proof is bound to, beside its public inputs
    #[arg(long, value_name = "ID", default_value_t = 1)]
    batch_id: u64,
    /// Repeat the circuit as a step from step_in to step_out, with room for this many
    #[arg(long, value_name = "CAPACITY")]
    steps: Option<u32>,
    /// A slice has 2^K rows [default: what suits the circuit]
    #[arg(long, value_name = "K")]
    rows_log2: Option<u32>,
    /// The curve that the circuit was compiled for. On bn254, a verifier's contract is written only if this names it
    #[arg(long, value_name = "bn254|bls12-381")]
    curve: Option<CurveName>,
    /// The most wasm instructions that the circuit, or one step, may run [default: as for `tutti circom pack`]
    #[arg(long, value_name = "COUNT")]
    step_fuel: Option<u64>,
    #[command(flatten)]
    secrecy: secrecy::Options,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        // A mistyped name should not be found only after the keys are made.
        for input in &self.inputs {
            std::fs::File::open(input).with_context(|| format!("cannot read {}", input.display()))?;
        }
        let Files { r1cs, wasm, .. } = Files::find(&self.r1cs);
        let needs_wasm = self.steps.is_none() && is_json(&self.inputs[0]);
        ensure!(
            !needs_wasm || exists(&wasm)? || !exists(&r1cs)?,
            "an input in JSON needs the witness calculator {}; compile with --wasm, or give a .wtns file",
            wasm.display()
        );
        let calculating = Calculating {
            run_steps: true,
            skip_asserts: false,
            step_fuel: self.step_fuel,
            step_memory: None,
            wasm: needs_wasm.then_some(wasm),
            allow_unsound_keys: false,
        };
        let dir = self.dir.clone().unwrap_or_else(|| r1cs.with_extension("tutti"));
        let receipt = Vec::from_iter(self.out.iter().map(|out| (Output::new(out), Kind::Receipt)));
        outputs::check(&receipt, &[&[r1cs.clone(), dir.join(KEYS)], &self.inputs[..]].concat())?;
        let keys = self.keys(&r1cs, &dir, circuits).await?;

        let spinner = progress::spinner("Proving");
        let batch = pack(&keys, &self.inputs, Sink::Pipe(Box::new(std::io::sink())), &calculating)?;
        let receipt = keys.prove(self.batch_id, &batch).await?;
        drop(spinner);
        let json = serde_json::to_string(&receipt)?;
        match &self.out {
            Some(out) => files::replace(out, json.as_bytes())?,
            None => println!("{json}"),
        }

        eprintln!("Proved and verified: {keys}.\n{}.\n{PRIVACY_NOTE}.", keys.kind());
        if keys.kind() != KeyKind::Test {
            eprintln!("{}", real_keys::caution(keys.curve()));
        }
        let shown = dir.display();
        eprintln!("\n  Check it    tutti verify --key {shown}/keys/{} RECEIPT", keys.file_for_verifiers());
        // As with `export-verifier`, a contract that anyone could fool is never written unasked.
        if keys.kind() == KeyKind::Test {
            return Ok(());
        }
        if keys.sizes().is_some() {
            eprintln!("  On chain    tutti export-verifier --dir {shown} --curve {}", keys.curve());
            return Ok(());
        }
        // Nor is one on the weak curve. A folder that has a contract already must not be left with stale call data.
        let has_contract = exists(dir.join(VERIFIER_FILE))? || exists(dir.join(CALL_DATA_FILE))?;
        if keys.curve() == CurveName::Bn254 && self.curve.is_none() && !has_contract {
            eprintln!("  On chain    to get a contract on BN254 all the same, give --curve bn254");
        } else {
            let source = format!("// {}.\n{}", keys.kind(), tutti_solidity::verifier(keys.verifying_key())?);
            let written = [(VERIFIER_FILE, Kind::Verifier), (CALL_DATA_FILE, Kind::CallData)];
            outputs::check(&written.map(|(name, kind)| (Output::new(&dir.join(name)), kind)), &[])
                .context("the receipt was written, but the contract was not")?;
            files::replace(&dir.join(VERIFIER_FILE), source.as_bytes())?;
            files::replace(&dir.join(CALL_DATA_FILE), to_hex(&receipt.call_data()?).as_bytes())?;
            eprintln!("  On chain    deploy {shown}/{VERIFIER_FILE}, and call it with {shown}/{CALL_DATA_FILE}");
        }
        Ok(())
    }

    /// The keys in `dir`, which are made first if there are none.
    async fn keys(&self, r1cs: &Path, dir: &Path, circuits: &Arc<dyn Circuits>) -> Result<Keys> {
        let circuit = Some(r1cs.to_str().context("the circuit's name is not UTF-8")?.to_owned());
        let request =
            Request { circuit, curve: self.curve, steps: self.steps, rows_log2: self.rows_log2, ..Request::default() };
        let store = dir.join(KEYS);
        let location = store.to_str().context("the folder's name is not UTF-8")?;
        let has_keys = || exists(store.join("manifest.json"));
        // Of several first proofs at once, one makes the keys and the others wait for them. Where the file cannot be
        // locked, the key store refuses all but one set.
        let _turn = if has_keys()? { None } else { std::fs::File::open(r1cs).ok().filter(|it| it.lock().is_ok()) };
        if !has_keys()? {
            self.secrecy.protect_memory()?;
            return Keys::make(location, &request, Secrecy::Real, circuits).await;
        }
        let keys = Keys::open(location, circuits).await?;
        ensure!(
            keys.are_for(&request)?,
            "{location} holds keys for another circuit or other flags. Give another --dir, or delete that folder if \
             no verifier depends on its keys"
        );
        keys.vet()?;
        if Files::find(r1cs).has_other_wasm_than(keys.recipe())? {
            eprintln!(
                "{location} holds an earlier wasm. `prove` does not use it, but give `circom pack` yours as --wasm."
            );
        }
        Ok(keys)
    }
}
