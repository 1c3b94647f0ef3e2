//! `tutti export-verifier`: a key's verifier, in Solidity.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tutti_keys::{INSECURE_WARNING, is_test_key};

use crate::receipt::read_key;
use crate::{Circuits, files, keys};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    /// A verifying key as 0x and hex, instead of a key store
    #[arg(long, value_name = "KEY_FILE")]
    key: Option<PathBuf>,
    /// Where to write the contract. docs/on-chain.md says how to use it
    #[arg(long, value_name = "FILE", default_value = "TuttiVerifier.sol")]
    out: PathBuf,
    /// Export an insecure test key all the same. Anyone can forge proofs that its contract accepts
    #[arg(long)]
    force: bool,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let key = match &self.key {
            Some(file) => read_key(file)?,
            None => self.keys.open(circuits).await?.verifying_key().to_vec(),
        };
        let mut source = tutti_solidity::verifier(&key)?;
        if is_test_key(&key) {
            ensure!(
                self.force,
                "{INSECURE_WARNING}. Make real keys with `tutti setup`, or give --force for a test chain"
            );
            eprintln!("{INSECURE_WARNING}");
            source.insert_str(0, &format!("// {INSECURE_WARNING}\n"));
        }
        files::write(&self.out, source.as_bytes())?;
        eprintln!("Wrote {}. Compile it with `solc --via-ir --optimize`.", self.out.display());
        Ok(())
    }
}
