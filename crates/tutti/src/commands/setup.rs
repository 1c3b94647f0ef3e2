//! `tutti setup`: a circuit's keys, and a cluster's credentials.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use procfs::Current;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use tutti_keys::Secrecy;

use crate::keys::Keys;
use crate::{Circuits, CurveName, Request, credentials, local};

#[derive(clap::Args)]
pub struct Options {
    /// Where to put keys/ and credentials/. `tutti up` can run on this folder
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Put the keys here instead: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "STORE")]
    keys: Option<String>,
    /// Put the credentials here instead. If there are some already, they are kept
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Derive the keys from a public seed: quick and small, but anyone can forge proofs
    #[arg(long)]
    insecure_test_keys: bool,
    #[command(flatten)]
    circuit: Request,
}

const CURVES: &str = "\
Which curve? It cannot be changed without new keys.
  bn254      about 100 bits of security; the faster to prove, and the cheaper to verify on Ethereum
  bls12-381  about 120 bits; about twice the proving time";

impl Options {
    pub async fn run(mut self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        if self.circuit.curve.is_none() {
            self.circuit.curve = Some(ask_for_curve()?);
        }
        let store = self.keys.unwrap_or_else(|| self.dir.join(local::KEYS).display().to_string());
        let credentials = self.credentials.unwrap_or_else(|| self.dir.join(local::CREDENTIALS));
        credentials::ensure(&credentials)?;
        let secrecy = if self.insecure_test_keys { Secrecy::TestSeed } else { Secrecy::Real };
        if secrecy == Secrecy::Real {
            keep_memory_private()?;
        }
        let keys = Keys::make(&store, &self.circuit, secrecy, circuits).await?;

        println!("Made keys for {keys}.");
        match keys.warning() {
            Some(warning) => println!("{warning}."),
            None => println!("Their secrets were never written, and are gone. Whoever ran this machine is trusted."),
        }
        println!("\n  keys           {store}  (public; every node reads them)");
        println!("  verifying key  {store}/verifying-key.hex  (give it to verifiers)");
        println!("  credentials    {}  (secret; docs/operations.md says which node gets what)", credentials.display());
        let (least, most) = keys.worker_mib(2, 1)?.into_inner();
        println!("\nA worker with one slice that also stands in needs --memory {least}, and is fastest with {most}.");
        Ok(())
    }
}

/// A crash or a SIGQUIT would write the secrets to a core dump. This also shuts out the user's other processes.
fn keep_memory_private() -> Result<()> {
    if procfs::Meminfo::current().is_ok_and(|memory| memory.swap_total > 0) {
        eprintln!(
            "This machine has swap, which could keep a copy of the secrets. To rule that out, `swapoff -a` first."
        );
    }
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot turn off core dumps")
}

fn ask_for_curve() -> Result<CurveName> {
    ensure!(stdin().is_terminal(), "give --curve bn254 or --curve bls12-381.\n{CURVES}");
    eprintln!("{CURVES}");
    loop {
        eprint!("curve: ");
        let mut answer = String::new();
        ensure!(stdin().read_line(&mut answer)? > 0, "no curve was chosen");
        if let Ok(curve) = answer.trim().parse() {
            return Ok(curve);
        }
    }
}
