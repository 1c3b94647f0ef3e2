//! `tutti export-verifier`: a key's verifier, in Solidity.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;

use crate::receipt::read_key;
use crate::{Circuits, files, keys};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    /// A verifying key as 0x and hex, instead of a key store. It does not tell whether it is an insecure test key
    #[arg(long, value_name = "KEY_FILE")]
    key: Option<PathBuf>,
    /// Where to write the contract. docs/on-chain.md says how to use it
    #[arg(long, value_name = "FILE", default_value = "TuttiVerifier.sol")]
    out: PathBuf,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let (key, warning) = match &self.key {
            Some(file) => (read_key(file)?, None),
            None => self.keys.open(circuits).await.map(|keys| (keys.verifying_key().to_vec(), keys.warning()))?,
        };
        let mut source = tutti_solidity::verifier(&key)?;
        if let Some(warning) = warning {
            eprintln!("{warning}");
            source.insert_str(0, &format!("// {warning}\n"));
        }
        files::write(&self.out, source.as_bytes())?;
        eprintln!("Wrote {}. Compile it with `solc --via-ir --optimize`.", self.out.display());
        Ok(())
    }
}
