//! `tutti setup`: a circuit's keys, and a cluster's credentials.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tutti_ceremony::{Ceremony, Part, Store, header_of};
use tutti_kernels::Backend;
use tutti_keys::{KeyKind, Secrecy};
use tutti_prover::{Bls12_381, Bn254};

use super::ceremony::{Machines, PART_IS_DONE, curve_at};
use super::size::FleetOptions;
use crate::blocking::blocking;
use crate::keys::{self, Keys};
use crate::shape::{Forecast, Speed};
use crate::{Circuits, CurveName, Request, credentials, real_keys, secrecy};

#[derive(clap::Args)]
pub struct Options {
    /// Where to put keys/ and credentials/. `tutti up` can run on this folder
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Put the keys here instead: a folder, or s3://BUCKET/PREFIX. Those of another queue go in STORE/NAME
    #[arg(long, value_name = "STORE")]
    keys: Option<String>,
    /// Put the credentials here instead. If there are some already, they are kept
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Derive the keys from a public seed: quick and small, but anyone can forge proofs
    // Saves nineteen twentieths of setup's CPU, and room in the key store. Off, since anyone can forge proofs under
    // these. Turn it on only for tests and benchmarks: journal/bugs/setup-time.md.
    #[arg(long)]
    insecure_test_keys: bool,
    /// Make the keys from this ceremony's table, with no secret here. If it is killed, run it again to carry on
    #[arg(long, value_name = "CEREMONY", conflicts_with = "insecure_test_keys")]
    ceremony: Option<String>,
    /// Put a plain circom circuit's .wasm in the public key store, so that `circom pack` needs no --wasm
    // Spares each packer its own copy. Off, since a wasm can have private constants that are in no constraint. Turn it on
    // if the circuit's source is public: journal/bugs/setup-published-a-wasm.md.
    #[arg(long)]
    publish_wasm: bool,
    #[command(flatten)]
    secrecy: secrecy::Options,
    #[command(flatten, next_help_heading = "The fleet")]
    fleet: FleetOptions,
    #[command(flatten, next_help_heading = "With --ceremony")]
    sharing: Sharing,
    #[command(flatten)]
    circuit: Request,
}

#[derive(clap::Args)]
struct Sharing {
    /// Do only the K-th of N ranges of the jobs. Run one part on each machine, and then the command with no part
    #[arg(long, value_name = "K/N", requires = "ceremony", conflicts_with = "insecure_test_keys")]
    part: Option<Part>,
    /// Threads for making the keys [default: one for each core]
    #[arg(long, value_name = "T", requires = "ceremony", conflicts_with = "insecure_test_keys")]
    setup_threads: Option<NonZeroUsize>,
}

const NO_FLEET: &str = "Given --workers, `tutti setup` picks the shape. `tutti size` says how many a job needs.";

impl Options {
    pub async fn run(mut self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let store = self.keys.take().unwrap_or_else(|| self.dir.join(keys::KEYS).display().to_string());
        let credentials = self.credentials.take().unwrap_or_else(|| self.dir.join(credentials::CREDENTIALS));
        let dir = self.dir.clone();
        let ceremony = self.ceremony.as_deref().map(Store::open).transpose()?;
        let is_part = self.sharing.part.is_some();
        if let Some(ceremony) = ceremony.clone() {
            let (curve, header) = blocking(move || anyhow::Ok((curve_at(&ceremony)?, header_of(&ceremony)?))).await?;
            ensure!(*self.circuit.curve.get_or_insert(curve) == curve, "the ceremony is on {curve}; drop --curve");
            self.circuit.ceremony_header = Some(header);
        }
        #[cfg(feature = "circom")]
        ensure!(
            !self.publish_wasm
                || self
                    .circuit
                    .circom_path()
                    .map_or(Ok(false), |it| tutti_files::is_file(tutti_circom::Files::find(it).wasm))?,
            "--publish-wasm needs a circom --circuit that was compiled with --wasm"
        );
        self.circuit.keeps_wasm = self.publish_wasm;
        self.circuit.fleet = self.fleet.fleet();
        let fleet = self.circuit.fleet;
        let speed = self.fleet.speed();
        if !self.insecure_test_keys {
            real_keys::check(&self.circuit, circuits).await?;
        }
        if !is_part {
            credentials::ensure(&credentials)?;
        }
        match ceremony {
            Some(ceremony) => {
                let (store, circuits) = (store.clone(), circuits.clone());
                blocking(move || self.make_from_table(ceremony, &store, &*circuits)).await?;
            }
            None => self.make_alone(&store, circuits).await?,
        }
        if is_part {
            println!("{PART_IS_DONE}");
            return Ok(());
        }

        let keys = Keys::open(&store, circuits).await?;
        keys::note_new_set(&dir, &store)?;
        println!("Made keys for {keys}.\n{}.", keys.kind());
        if keys.kind() != KeyKind::Test {
            println!("{}", real_keys::caution(keys.curve()));
        }
        if let Ok(tutti_payments::Params { chain_id, .. }) = keys.payments_params() {
            let is_shared = chain_id == tutti_payments::CHAIN_ID_DEFAULT;
            let shared = if is_shared { ", so those that were signed for any test cluster are valid here" } else { "" };
            println!("Payments are signed for the chain id {chain_id}{shared}.");
        }
        if keys.sizes().is_some() {
            println!("A batch is proven at the smallest of these capacities that holds it: {:?}.", keys.capacities()?);
        }
        #[cfg(feature = "circom")]
        crate::circom::advice(keys.recipe()).iter().for_each(|advice| println!("{advice}"));
        println!("\n  keys           {store}  (public; every node reads them)");
        println!("  verifying key  {store}/{}  (give it to verifiers)", keys.file_for_verifiers());
        println!(
            "  credentials    {}  (secret; docs/start/production.md says which node gets what)",
            credentials.display()
        );
        match fleet {
            Some(fleet) => {
                let speed = speed.unwrap_or(Speed::typical(Backend::current(), keys.curve()));
                println!("\n{}", Forecast::new(keys.cut()?, fleet, speed));
            }
            None => {
                let (least, most) = keys.worker_mib(2, 1)?.into_inner();
                println!("\nA worker needs {least} MiB to hold two slices, and is fastest at those with {most}.");
                println!("{NO_FLEET}");
            }
        }
        Ok(())
    }

    async fn make_alone(&self, store: &str, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let secrecy = if self.insecure_test_keys { Secrecy::TestSeed } else { Secrecy::Real };
        if secrecy == Secrecy::Real {
            self.secrecy.protect_memory()?;
        }
        Keys::make(store, &self.circuit, secrecy, circuits).await.map(drop)
    }

    /// Blocks.
    fn make_from_table(self, ceremony: Store, store: &str, circuits: &dyn Circuits) -> Result<()> {
        let curve = self.circuit.curve();
        let recipe = keys::recipe_for_new_keys(&self.circuit, circuits)?;
        crate::example::check(curve, &recipe, circuits)?;
        let machines = Machines { part: self.sharing.part, threads: self.sharing.setup_threads };
        machines.run(|runner| match curve {
            CurveName::Bn254 => Ceremony::<Bn254>::open(ceremony)?.make_keys(store, &recipe, circuits, runner),
            CurveName::Bls12_381 => Ceremony::<Bls12_381>::open(ceremony)?.make_keys(store, &recipe, circuits, runner),
        })?;
        Ok(())
    }
}
